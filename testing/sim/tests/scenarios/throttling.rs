//! The defences against a throttling store act on a shortage that lasts, and on nothing else.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Settings;
use tidemark_bucket::timing::MIN_TIDE_GAP;
use tidemark_lsm::CompactionOptions;
use tidemark_replica::{Error, Hold, Pull};
use tidemark_sim::{
    Cut, FaultRates, Node, Partition, Plan, Region, ReplicaPlan, Request, Violation, Workload,
    World,
};
use tokio::time::{Instant, sleep, timeout_at};

use crate::cold_reads::{cold_row, hot_replicas, hundred_blocks};
use crate::{all_ready, gatherer, key, millis, run_scenario, secs, set};

/// Runs `scenario` while one replica writes all the time, with rows that no cache can hold.
fn run_with_writes(scenario: impl AsyncFn(&World) + Sync) {
    run_scenario(hot_replicas(20_000), async |world| -> Result<(), Violation> {
        hundred_blocks(world).await?;
        let write = async {
            loop {
                if world.client().write(&world.replicas[0], set("z", "sailing")).await.is_err() {
                    sleep(millis(10)).await;
                }
            }
        };
        tokio::select! { biased; () = scenario(world) => {}, never = write => never }
        world.heal();
        world.converge().await
    });
}

/// Makes `rate` cold reads a second for `seconds`, at all replicas. Returns the errors, each with
/// the time at which its read began.
async fn cold_reads(world: &World, rate: u64, seconds: u64) -> Vec<(Duration, Error)> {
    cold_reads_at(world, &[0, 1, 2], rate, seconds).await
}

/// As `cold_reads`, at these `replicas` only.
async fn cold_reads_at(
    world: &World,
    replicas: &[usize],
    rate: u64,
    seconds: u64,
) -> Vec<(Duration, Error)> {
    let first = world.rng().millis(0..=1 << 30).as_millis() as u64;
    let read = async |number: u64| {
        let at = millis(number * 1000 / rate);
        let replica = &world.replicas[replicas[number as usize % replicas.len()]];
        sleep(at).await;
        let result = world.client().read(replica, vec![cold_row(first + number)], Pull::None).await;
        result.err().map(|error| (at, error))
    };
    join_all((0..rate * seconds).map(read)).await.into_iter().flatten().collect()
}

/// The tides of the next two seconds.
async fn count_tides(world: &World) -> u64 {
    let first = world.newest_tide().tide;
    sleep(secs(2)).await;
    world.newest_tide().tide - first
}

/// As `count_tides`, as the standard for a later count. Two seconds have 40 ticks, but the times of
/// the PUTs vary, so a count can be one too high or too low. The comparisons allow for the second.
async fn usual_tides(world: &World) -> u64 {
    count_tides(world).await.min(secs(2).div_duration_f64(MIN_TIDE_GAP) as u64)
}

#[test]
fn short_bursts_of_503s_have_no_lasting_effect_although_they_repeat() {
    run_with_writes(async |world| {
        sleep(secs(1)).await;
        let usual = usual_tides(world).await;
        for (length, unavailable) in [(100, 1.0), (1000, 1.0), (1000, 0.5), (300, 1.0), (1000, 1.0)]
        {
            let burst = async {
                world.set_fault_rates(FaultRates { unavailable, ..FaultRates::default() });
                sleep(millis(length)).await;
                world.set_fault_rates(FaultRates::default());
                sleep(secs(2)).await;
                count_tides(world).await
            };
            let (tides, errors) = tokio::join!(burst, cold_reads(world, 150, 5));
            assert!(errors.iter().all(|(at, _)| *at < millis(length) + secs(1)), "{errors:?}");
            assert!(tides + 1 >= usual, "{tides} tides after the burst, and {usual} before");
        }
    });
}

#[test]
fn two_short_bursts_that_count_as_one_shortage_set_no_limit_on_a_few_cold_reads() {
    run_with_writes(async |world| {
        let bursts = async {
            for pause in [2000, 1500] {
                sleep(millis(pause)).await;
                world.set_fault_rates(FaultRates { unavailable: 1.0, ..FaultRates::default() });
                sleep(secs(1)).await;
                world.set_fault_rates(FaultRates::default());
            }
        };
        let ((), errors) = tokio::join!(bursts, cold_reads(world, 60, 15));
        assert!(errors.iter().all(|(at, _)| *at < millis(6500)), "{errors:?}");
    });
}

#[test]
fn an_occasional_503_causes_no_refusal() {
    run_with_writes(async |world| {
        world.set_fault_rates(FaultRates { unavailable: 0.0005, ..FaultRates::default() });
        assert_eq!(cold_reads(world, 300, 20).await, []);
    });
}

#[test]
fn a_store_that_fails_two_requests_in_a_hundred_slows_nobody() {
    run_with_writes(async |world| {
        sleep(secs(1)).await;
        let usual = count_tides(world).await;
        world.set_fault_rates(FaultRates { unavailable: 0.02, ..FaultRates::default() });
        let later = async {
            sleep(secs(18)).await;
            count_tides(world).await
        };
        let (tides, errors) = tokio::join!(later, cold_reads(world, 300, 20));
        assert!(tides >= usual * 3 / 4, "{tides} tides, and {usual} before");
        assert_eq!(errors, []);
    });
}

#[test]
fn a_gatherer_that_alone_gets_503s_stretches_no_gap_and_refuses_no_read() {
    run_with_writes(async |world| {
        sleep(secs(1)).await;
        let usual = count_tides(world).await;
        world.compactors.iter().for_each(|compactor| compactor.refuse_requests(0.05));
        let later = async {
            sleep(secs(18)).await;
            count_tides(world).await
        };
        let (tides, errors) = tokio::join!(later, cold_reads(world, 300, 20));
        assert!(tides >= usual / 2, "{tides} tides, and {usual} before");
        assert_eq!(errors, []);
    });
}

#[test]
fn compactors_that_alone_are_severely_throttled_cause_no_refusal_of_a_read() {
    for share in [0.3, 0.6] {
        run_with_writes(async |world| {
            world.compactors.iter().for_each(|compactor| compactor.refuse_requests(share));
            let errors = cold_reads(world, 100, 20).await;
            assert!(errors.iter().all(|(_, error)| *error != Error::Overloaded), "{errors:?}");
        });
    }
}

#[test]
fn a_replica_that_alone_gets_503s_slows_no_other() {
    run_with_writes(async |world| {
        sleep(secs(1)).await;
        let usual = usual_tides(world).await;
        world.replicas[1].refuse_requests(0.3);
        let later = async {
            sleep(secs(18)).await;
            count_tides(world).await
        };
        let (tides, errors) = tokio::join!(later, cold_reads_at(world, &[0, 2], 100, 20));
        assert!(tides + 1 >= usual, "{tides} tides, and {usual} before");
        assert_eq!(errors, []);
    });
}

#[test]
fn a_limit_on_writes_stretches_the_gaps_and_refuses_no_cold_read() {
    run_with_writes(async |world| {
        sleep(secs(1)).await;
        let usual = count_tides(world).await;
        world.throttle(Partition { writes: 25, reads: 10_000 });
        let later = async {
            sleep(secs(10)).await;
            count_tides(world).await
        };
        let (tides, errors) = tokio::join!(later, cold_reads(world, 150, 12));
        assert!(tides <= usual / 2, "{tides} tides with the limit, and {usual} before");
        assert_eq!(errors, []);
    });
}

#[test]
fn backpressure_is_released_when_a_long_shortage_ends() {
    run_with_writes(async |world| {
        sleep(secs(1)).await;
        let usual = usual_tides(world).await;
        world.throttle(Partition { writes: 1000, reads: 150 });
        let errors = cold_reads(world, 300, 30).await;
        assert!(errors.len() > 3000);
        assert!(errors.iter().all(|(_, error)| *error == Error::Overloaded));

        world.heal();
        let healed = Instant::now();
        let errors = cold_reads(world, 300, 12).await;
        assert!(errors.iter().all(|(at, _)| *at < secs(10)));
        sleep(secs(15).saturating_sub(healed.elapsed())).await;
        assert!(count_tides(world).await + 1 >= usual);
    });
}

#[test]
fn a_few_random_503s_do_not_keep_backpressure_alive_after_a_shortage() {
    run_with_writes(async |world| {
        sleep(secs(1)).await;
        let usual = usual_tides(world).await;
        world.throttle(Partition { writes: 1000, reads: 150 });
        assert!(cold_reads(world, 300, 10).await.len() > 1000);

        world.heal();
        world.set_fault_rates(FaultRates { unavailable: 0.01, ..FaultRates::default() });
        cold_reads(world, 300, 25).await;
        let (tides, errors) = tokio::join!(count_tides(world), cold_reads(world, 300, 5));
        assert!(tides >= usual * 3 / 4, "{tides} tides, and {usual} before");
        assert_eq!(errors, []);
    });
}

#[test]
fn a_digest_waits_for_its_turn_while_other_cold_reads_are_refused() {
    run_with_writes(async |world| {
        world.throttle(Partition { writes: 1000, reads: 250 });
        let digests = async {
            sleep(secs(5)).await;
            for replica in &world.replicas {
                let mut client = world.client();
                client.timeout = secs(30);
                assert_eq!(client.digest(replica, Pull::None).await.err(), None);
            }
        };
        let (errors, ()) = tokio::join!(cold_reads(world, 600, 12), digests);
        assert!(!errors.is_empty());
    });
}

#[test]
fn a_store_that_is_only_slow_refuses_nothing_and_stretches_no_gap() {
    run_with_writes(async |world| {
        world.set_fault_rates(FaultRates { slow_answer: 0.1, ..FaultRates::default() });
        let errors = cold_reads(world, 300, 10).await;
        assert!(errors.iter().all(|(_, error)| *error != Error::Overloaded), "{errors:?}");
        world.set_fault_rates(FaultRates::default());
        sleep(secs(1)).await;
        assert!(count_tides(world).await > 20);
    });
}

/// From `faults` random run 40002704. The limit on fetches outlasts the shortage by some seconds.
#[test]
fn watches_cause_no_refusal_of_a_client_that_reads_one_row_after_another() {
    run_with_writes(async |world| {
        world.throttle(Partition { writes: 1000, reads: 150 });
        cold_reads(world, 300, 10).await;
        world.heal();
        let _watchers = [(); 6].map(|()| world.watcher(key("row")));
        sleep(secs(2)).await;

        let end = Instant::now() + secs(4);
        let change_all_rows = async {
            while Instant::now() < end {
                let rows = (0..200).flat_map(|row| set(&format!("row{row:03}"), "sailing"));
                world.client().write(&world.replicas[0], rows.collect()).await.unwrap();
            }
        };
        let read_in_turn = async |replica| {
            for row in (1 << 40..).take_while(|_| Instant::now() < end).map(cold_row) {
                assert_eq!(world.client().read(replica, vec![row], Pull::None).await.err(), None);
            }
        };
        tokio::join!(change_all_rows, join_all(world.replicas.iter().map(read_in_turn)));
    });
}

/// With a full pipeline of tides, the retries alone were several times the store's limit.
#[test]
fn a_throttled_gatherer_does_not_flood_the_store_with_tides() {
    run_with_writes(async |world| {
        sleep(secs(3)).await;
        world.throttle(Partition { writes: 25, reads: 10_000 });
        sleep(secs(5)).await;
        let throttled = world.tally().throttled;
        assert!(throttled < 200, "{throttled} requests were throttled");
        world.catches_up_within(secs(10)).await.unwrap();
    });
}

/// Seven replicas, which share the store's limit with two compactors.
pub(crate) fn seven_replicas() -> Plan {
    let plan = Plan::default();
    Plan { replicas: plan.replicas.iter().copied().cycle().take(7).collect(), ..plan }
}

/// Kills both compactors when the last tides have copies but are not in their slots, and restarts
/// five replicas. Every process then examines those copies, on a store that stays throttled.
async fn stop_with_unconfirmed_tides(world: &World) -> Result<(), Violation> {
    all_ready(world).await?;
    let clients = Workload::default().start(world);
    sleep(secs(3)).await;
    gatherer(world).lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::Tide(..), .. }));
    sleep(millis(200)).await;
    drop(clients);
    world.compactors.iter().for_each(Node::kill);
    world.compactors.iter().for_each(Node::reconnect);
    world.throttle(Partition { writes: 80, reads: 300 });
    world.replicas[2..].iter().for_each(Node::restart);
    Ok(())
}

/// From the audit's round `throttled-1`, in which no tide came for 85 s.
#[test]
fn a_compactor_takes_over_after_unconfirmed_tides_while_the_store_throttles() {
    run_scenario(seven_replicas(), async |world| {
        stop_with_unconfirmed_tides(world).await?;
        world.compactors.iter().for_each(Node::start);
        world.converge().await
    });
}

#[test]
fn a_replica_takes_over_after_unconfirmed_tides_while_the_store_throttles() {
    run_scenario(seven_replicas(), async |world| {
        stop_with_unconfirmed_tides(world).await?;
        world.converge().await
    });
}

/// The search for holes sent hundreds of probes after a takeover, and whenever a LIST got a 503.
#[test]
fn strong_reads_do_not_flood_a_throttled_store_with_probes_after_a_takeover() {
    thread_local!(static PROBES: Cell<u64> = const { Cell::new(0) });
    run_scenario(seven_replicas(), async |world| {
        all_ready(world).await?;
        let read = async |replica| {
            loop {
                world.client().read(replica, vec![key("z")], Pull::Strong).await.ok();
                sleep(millis(200)).await;
            }
        };
        let take_over = async {
            sleep(secs(8)).await;
            for node in world.nodes() {
                node.lose_requests(|it| {
                    let is_probe =
                        matches!(it, Request::Get { key: ObjectKey::Segment(_), head: true, .. });
                    PROBES.set(PROBES.get() + u64::from(is_probe));
                    false
                });
            }
            PROBES.set(0);
            gatherer(world).kill();
        };
        let writes = write_everywhere(world, Partition { writes: 80, reads: 130 }, secs(18));
        tokio::select! {
            biased;
            _ = async { tokio::join!(take_over, writes) } => {}
            _ = join_all(world.replicas[..3].iter().map(read)) => {}
        }
        assert!(world.tally().throttled > 0);
        assert!(PROBES.get() < 200, "{} probes in ten seconds", PROBES.get());
        recovers(world).await
    });
}

/// A tenth of the target fleet, in three regions.
pub(crate) fn thirty_replicas() -> Plan {
    let regions = [Region::UsEast, Region::London, Region::Sydney].into_iter().cycle();
    let replicas = regions.take(30).map(|it| ReplicaPlan::roomy(it, Hold::Auto)).collect();
    Plan { replicas, compaction: CompactionOptions::COMPACTOR, ..Plan::default() }
}

/// That fleet's share of a new S3 bucket.
const TENTH_OF_A_PARTITION: Partition = Partition { writes: 350, reads: 550 };

/// Limits the store for good, and makes two writes a second at each replica for `time`.
pub(crate) async fn write_everywhere(world: &World, limit: Partition, time: Duration) {
    world.throttle(limit);
    let end = Instant::now() + time;
    let write = async |replica: &Node| {
        while Instant::now() < end {
            let pause = sleep(world.rng().millis(250..=750));
            let mut client = world.client();
            let _ = tokio::join!(client.write(replica, set(replica.name(), "sailing")), pause);
        }
    };
    timeout_at(end, join_all(world.replicas.iter().map(write))).await.ok();
}

/// Checks that within 10 s a new write is saved, and every replica has it and all earlier ones.
pub(crate) async fn recovers(world: &World) -> Result<(), Violation> {
    let deadline = Instant::now() + secs(10);
    let mut client = world.client();
    while client.write(&world.replicas[0], set("after", "sailing")).await.is_err() {
        assert!(Instant::now() < deadline, "no write is saved");
        sleep(millis(100)).await;
    }
    world.catches_up_within(deadline - Instant::now()).await
}

/// The checks of thirty waiting replicas left no room for the takeover that they waited for.
#[test]
fn a_fleet_at_the_limit_of_its_store_replaces_its_dead_compactors() {
    run_scenario(thirty_replicas(), async |world| {
        write_everywhere(world, TENTH_OF_A_PARTITION, secs(18)).await;
        // Copies without their tides make each check of the free slot five times as large.
        gatherer(world)
            .lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::Tide(..), .. }));
        world.client().write(&world.replicas[0], set("last", "sailing")).await.unwrap();
        sleep(millis(250)).await;
        world.compactors.iter().for_each(Node::kill);
        recovers(world).await
    });
}

#[test]
fn a_fleet_at_the_limit_of_its_store_recovers_from_an_outage() {
    run_scenario(thirty_replicas(), async |world| {
        write_everywhere(world, TENTH_OF_A_PARTITION, secs(18)).await;
        world.nodes().for_each(|node| node.cut_off(Cut::BLACK_HOLE));
        world.replicas[20..].iter().for_each(Node::kill);
        world.replicas[20..].iter().for_each(Node::wipe_disk);
        sleep(secs(20)).await;
        world.nodes().for_each(Node::reconnect);
        world.nodes().for_each(Node::start);
        recovers(world).await
    });
}

/// The store has little more than half of the reads of the fleet's share, and a third of its writes.
#[test]
fn a_fleet_that_restarts_together_on_a_small_store_recovers() {
    run_scenario(thirty_replicas(), async |world| {
        write_everywhere(world, Partition { writes: 100, reads: 300 }, secs(13)).await;
        world.replicas.iter().for_each(Node::restart);
        let (recovered, ready) = tokio::join!(recovers(world), all_ready(world));
        recovered.and(ready)
    });
}

#[test]
fn a_fleet_that_restarts_just_before_a_snapshot_on_a_small_store_gets_fewer_tides() {
    run_scenario(thirty_replicas(), async |world| {
        write_everywhere(world, Partition { writes: 100, reads: 300 }, millis(19_800)).await;
        world.replicas.iter().for_each(Node::restart);
        let tides = async {
            sleep(secs(2)).await;
            count_tides(world).await + count_tides(world).await
        };
        let (caught_up, tides) = tokio::join!(world.catches_up_within(secs(10)), tides);
        assert!(tides <= 10, "{tides} tides");
        caught_up
    });
}

#[test]
fn the_sweeper_keeps_up_with_a_busy_fleet_whose_gaps_stay_stretched() {
    let settings = Settings { keep: secs(0), snapshot_every: secs(2), ..Settings::DEFAULT };
    run_scenario(Plan { settings, ..seven_replicas() }, async |world| {
        all_ready(world).await?;
        world.replicas.iter().for_each(|replica| replica.refuse_requests(0.3));
        let write = async |replica: &Node| {
            loop {
                let (mut client, pause) = (world.client(), sleep(millis(250)));
                let _ = tokio::join!(client.write(replica, set(replica.name(), "sailing")), pause);
            }
        };
        let most_objects = async |seconds| {
            let mut most = 0;
            for _ in 0..seconds {
                sleep(secs(1)).await;
                most = most.max(world.objects().len());
            }
            most
        };
        let watch = async {
            let (early, late) = (most_objects(30).await, most_objects(60).await);
            assert!(late < early * 3 / 2, "{early} objects have become {late}");
            assert!(count_tides(world).await < 10, "the gaps are not stretched");
        };
        let writes = join_all(world.replicas.iter().map(write));
        tokio::select! { biased; () = watch => {}, _ = writes => {} }
        world.heal();
        world.converge().await
    });
}
