//! One mirror fails in every way, and nothing else does.
//!
//! Then no call may fail, and writes are saved and shown everywhere as quickly as ever. Only the
//! reads beside that mirror may be slower, and the other mirror keeps up with the home.

use std::time::Duration;

use futures::future::try_join_all;
use tidemark_replica::{Hold, Pull};
use tokio::time::{Instant, sleep};

use super::faults::fail_mirror;
use crate::oracle::{bail, ensure};
use crate::{Damage, Node, Plan, Promise, Region, ReplicaPlan, SimRng, Violation, Workload, World};

/// By now every replica is ready, and the compactors have settled who does what.
const WARM_UP: Duration = Duration::from_secs(6);
/// A mirror is listed at least every 18 s, with these settings.
const REFILL_TIMEOUT: Duration = Duration::from_secs(30);
/// These limits are between a fifth and a half above the longest times that runs have shown.
const MAX_SAVE_TIME: Duration = Duration::from_millis(500);
const MAX_SHOW_TIME: Duration = Duration::from_millis(1_000);
const MAX_READ_TIME: Duration = Duration::from_millis(1_000);
const MAX_COPY_TIME: Duration = Duration::from_millis(3_750);

pub(super) fn plan(plan: Plan, rng: &SimRng) -> Plan {
    let replica = |region| ReplicaPlan {
        memory: rng.pick(&[20_000, 200_000]),
        ..ReplicaPlan::roomy(region, rng.pick(&[Hold::Hot, Hold::Hot, Hold::All]))
    };
    Plan { replicas: Region::ALL.map(replica).into(), push_gap: None, tide_gap: None, ..plan }
}

pub(super) async fn scenario(world: &World) -> Result<(), Violation> {
    use Region::{London, Sydney};
    let rng = world.rng();
    let workload = Workload { rows: 100, ..Workload::default() };
    let clients = workload.start(world);
    sleep(WARM_UP).await;

    let (bad, good) = rng.pick(&[(London, Sydney), (Sydney, London)]);
    let (faults, before) = (world.spawn(fail_mirror(world.clone(), bad)), world.tally());
    let probes = try_join_all(world.replicas.iter().map(|it| probe(world, it, workload, bad)));
    tokio::select! {
        biased;
        () = sleep(rng.millis(6_000..=24_000)) => {}
        violation = probes => return violation.map(drop),
        violation = keeps_up(world, good) => return violation,
    }
    let after = world.tally();
    let is_calm = (after.terms, after.epochs) == (before.terms, before.epochs);
    ensure!(is_calm, Progress, "the faults of {bad:?} have caused a takeover");
    drop((faults, clients));
    world.quiesce().await?;
    refills_when_idle(world, bad).await
}

/// Merges soon replace every file of a busy database, which hides whether lost ones are copied again.
/// Some of them are damaged at home too, and must come from their twins.
async fn refills_when_idle(world: &World, mirror: Region) -> Result<(), Violation> {
    let rng = world.rng();
    for file in world.manifest().files().filter(|_| rng.chance(0.5)) {
        world.bucket(mirror).lose(file.key());
        if rng.chance(0.2) {
            world.damage(file.key(), Damage::any(rng));
        }
    }
    world.mirrors_recover_within(REFILL_TIMEOUT).await
}

/// Times writes and reads at `replica`. Returns only if a promise is broken.
async fn probe(
    world: &World,
    replica: &Node,
    workload: Workload,
    bad: Region,
) -> Result<(), Violation> {
    let (rng, name) = (world.rng(), replica.name());
    let check_time = |what: &str, began: Instant, limit: Duration| {
        let took = began.elapsed();
        ensure!(took <= limit, Progress, "while {bad:?} fails, {name} takes {took:?} to {what}");
        Ok(())
    };
    loop {
        let began = Instant::now();
        if let Err(error) = world.client().read(replica, workload.any_keys(rng), Pull::Recent).await
        {
            bail!(Available, "while {bad:?} fails, a read at {name} fails: {error:?}");
        }
        if replica.region() != bad {
            check_time("read", began, MAX_READ_TIME)?;
        }

        let (began, mut client) = (Instant::now(), world.client());
        if let Err(error) = client.write(replica, workload.any_write(rng)).await {
            bail!(Available, "while {bad:?} fails, a write to {name} fails: {error:?}");
        }
        check_time("save", began, MAX_SAVE_TIME)?;
        // The session's token makes the other replica wait for the write.
        let failure = client.read(&rng.pick(&world.replicas), Vec::new(), Pull::None).await.err();
        ensure!(failure.is_none(), Available, "a write to {name} is not shown: {failure:?}");
        check_time("spread", began, MAX_SHOW_TIME)?;
    }
}

/// Checks that each tide soon is in a snapshot that the mirror in `region` has. Returns only if not.
async fn keeps_up(world: &World, region: Region) -> Result<(), Violation> {
    let limit = world.plan().settings.snapshot_every + MAX_COPY_TIME;
    loop {
        let tide = world.newest_tide().tide + 1;
        let has_tide = || match world.bucket(region).snapshot() {
            Some(snapshot) if snapshot.header.tide >= tide => Ok(()),
            _ => Err(format!("the snapshot in {region:?} lacks tide {tide}")),
        };
        world.within(limit, Promise::Progress, has_tide).await?;
    }
}
