//! The timers that the manual gives for one replica, held exactly. On real processes,
//! `testing/promises` has to allow a second more for each.

use futures::future::join_all;
use tidemark_replica::{Error, Outcome, Pull};
use tidemark_sim::{Cut, Node, Plan, Violation, Workload, World};
use tokio::time::{Instant, sleep};

use crate::{all_ready, millis, run_scenario, secs, set, short_timers};

/// A task's steps take a little virtual time.
const STEPS_MS: u64 = 20;

/// Runs `check` on each replica from the moment at which all are cut off, in each layout of buckets.
fn after_a_cut(check: impl AsyncFn(&World, &Node) + Sync) {
    for (mirrors, quorum) in [(false, false), (true, false), (false, true)] {
        run_scenario(Plan { mirrors, quorum, ..short_timers() }, async |world| {
            all_ready(world).await?;
            let _clients = Workload::default().start(world);
            sleep(world.rng().millis(8_000..=9_000)).await;
            world.replicas.iter().for_each(|it| it.cut_off(Cut::BLACK_HOLE));
            join_all(world.replicas.iter().map(|it| check(world, it))).await;
            Ok::<_, Violation>(())
        });
    }
}

#[test]
fn answers_are_stale_a_second_into_a_cut() {
    after_a_cut(async |world, replica| {
        sleep(secs(1) + millis(STEPS_MS)).await;
        let answer = world.client().read(replica, Vec::new(), Pull::Recent).await.unwrap();
        assert!(answer.stale, "{} says {:?}", replica.name(), answer.age);
    });
}

#[test]
fn writes_are_refused_five_seconds_into_a_cut() {
    after_a_cut(async |world, replica| {
        sleep(secs(5)).await;
        assert!(!replica.is_ready(), "{} is ready", replica.name());
        let failure = world.client().write(replica, set("S1", "booked")).await.unwrap_err();
        assert_eq!(failure.outcome, Outcome::Refused);
    });
}

#[test]
fn no_call_outlasts_its_timeout() {
    after_a_cut(async |world, replica| {
        let (began, mut writer, mut reader) = (Instant::now(), world.client(), world.client());
        let (write, read) = tokio::join!(
            writer.write(replica, set("S1", "booked")),
            reader.read(replica, Vec::new(), Pull::Strong),
        );
        assert!(write.is_err() && matches!(read, Err(Error::Timeout | Error::BucketUnreachable)));
        assert!(began.elapsed() <= reader.timeout + millis(STEPS_MS), "{:?}", began.elapsed());
    });
}
