//! Processes that are paused just before a request, and resume after its slot has been swept.
//!
//! The clients here wait for minutes. One that gives up sooner is told "unknown" whatever the
//! replica concludes when it resumes, and that answer is never wrong.

use std::time::Duration;

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Settings;
use tidemark_crdt::Position;
use tidemark_replica::Outcome;
use tidemark_sim::{FaultRates, Node, Plan, Request, Violation, Workload, World};
use tokio::time::sleep;

use crate::{all_ready, expect, gatherer, millis, regions, run_scenario, secs, set, short_timers};

/// Long enough for a silent log of the [`short_timers`] cluster to be retired and swept.
const PAUSED_FOR: Duration = Duration::from_secs(15);

fn is_segment(request: &Request) -> bool {
    matches!(request, Request::Put { key: ObjectKey::Segment(_), .. })
}

/// Writes the row `name` after `delay`. Returns the outcome if the write is not reported saved.
async fn write_with_long_timeout(
    world: &World,
    to: &Node,
    delay: Duration,
    name: &str,
) -> Option<Outcome> {
    let mut client = world.client();
    client.timeout = secs(300);
    sleep(delay).await;
    client.write(to, set(name, "booked")).await.err().map(|failure| failure.outcome)
}

/// Returns Sydney, with some history in its log and no heartbeat about to leave. From now on,
/// each slot that is swept gets a false seal with the chance `false_seal`.
async fn busy_sydney(world: &World, false_seal: f64) -> Result<&Node, Violation> {
    let [_, _, sydney] = regions(world);
    all_ready(world).await?;
    world.set_fault_rates(FaultRates { false_seal, ..FaultRates::default() });
    world.client().write(sydney, set("earlier", "booked")).await.unwrap();
    Ok(sydney)
}

#[test]
fn an_owner_that_resumes_with_an_unsent_segment_is_stopped_by_the_true_seal() {
    for false_seal in [0.0, 1.0] {
        run_scenario(short_timers(), async |world| {
            let sydney = busy_sydney(world, false_seal).await?;
            let log = sydney.replica_status().unwrap().log.unwrap();
            let pause = async {
                sydney.pause_at(false, is_segment).await;
                sleep(PAUSED_FOR).await;
                assert!(world.manifest().header.vector.is_retired(log));
                sydney.resume();
            };
            let ((), outcome) =
                futures::join!(pause, write_with_long_timeout(world, sydney, secs(0), "S1"));
            assert_eq!(outcome, Some(Outcome::Unknown));
            world.quiesce().await
        });
    }
}

/// Some of the writes still wait for their segment when the owner meets the seal.
#[test]
fn a_write_that_is_unsent_when_its_log_ends_is_not_moved_to_the_next_log() {
    run_scenario(short_timers(), async |world| {
        let sydney = busy_sydney(world, 0.0).await?;
        let log = sydney.replica_status().unwrap().log.unwrap();
        let names = Vec::from_iter((0..200).map(|number| format!("S{number}")));
        let writes = (0..).zip(&names).map(|(number, name)| {
            write_with_long_timeout(world, sydney, millis(10) * number, name)
        });
        let seal = async {
            sleep(millis(500)).await;
            world.seal(log);
        };
        let ((), outcomes) = futures::join!(seal, join_all(writes));
        assert!(outcomes.contains(&Some(Outcome::Refused)), "{outcomes:?}");
        world.quiesce().await
    });
}

/// Two segments are stored, but their owner is paused and misses the answers. When it tries them
/// again, both slots have been absorbed, swept and falsely sealed.
async fn false_seals_over_stored_segments(world: &World) -> Result<(), Violation> {
    let sydney = busy_sydney(world, 1.0).await?;
    sydney.delay_answers(secs(600), is_segment);
    let mut segments = 0;
    let is_second_segment = move |request: &Request| {
        segments += u32::from(is_segment(request));
        // The second PUT is the empty segment that carries the first.
        segments == 3
    };
    let pause = async {
        sydney.pause_at(true, is_second_segment).await;
        sydney.reconnect();
        sleep(PAUSED_FOR).await;
        sydney.resume();
    };
    let writes = [(0, "S1"), (50, "S2")]
        .map(|(delay, name)| write_with_long_timeout(world, sydney, millis(delay), name));
    let ((), outcomes) = futures::join!(pause, join_all(writes));
    assert!(!outcomes.contains(&Some(Outcome::Refused)), "{outcomes:?}");
    world.quiesce().await
}

#[test]
fn a_false_seal_in_a_live_log_refuses_no_write() {
    let settings = Settings { retire_after: 4 * PAUSED_FOR, ..short_timers().settings };
    run_scenario(Plan { settings, ..short_timers() }, false_seals_over_stored_segments);
}

#[test]
fn a_false_seal_in_a_retired_log_refuses_no_write() {
    run_scenario(short_timers(), false_seals_over_stored_segments);
}

#[test]
fn a_standby_that_resumes_and_seals_a_swept_slot_does_not_gather() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        let incumbent = gatherer(world);
        let standby = world.compactors.iter().find(|it| it.name() != incumbent.name()).unwrap();

        // The gatherer is silent just long enough for the standby to begin sealing.
        incumbent.pause();
        standby.pause_at(false, Request::is_seal).await;
        let last = world.newest_tide();
        let slot = ObjectKey::Tide(last.term, last.tide + 1);
        incumbent.resume();
        let is_swept =
            || world.manifest().header.tide > last.tide && !world.objects().contains(&slot);
        expect(world, secs(30), "the slot is filled and swept", is_swept).await?;

        standby.resume();
        world.flows_within(secs(3)).await?;
        assert!(world.objects().contains(&slot), "the false seal was never stored");
        world.quiesce().await
    });
}

#[test]
fn a_joining_replica_that_is_paused_for_the_whole_life_of_its_log_asks_again() {
    run_scenario(short_timers(), async |world| {
        let [_, _, sydney] = regions(world);
        let is_join =
            |request: &Request| matches!(request, Request::Put { key: ObjectKey::Join(_), .. });
        sydney.pause_at(true, is_join).await;
        sleep(PAUSED_FOR).await;
        assert_eq!(world.tally().retired_logs, 1);
        world.quiesce().await
    });
}

#[test]
fn a_new_log_gets_the_whole_of_retire_after() {
    run_scenario(short_timers(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        // The tide that admits it ends a quiet time, which must not count against it.
        sleep(world.rng().millis(2_000..=3_000)).await;
        let log = world.newest_tide().vector.next_log;
        us_east.restart();
        us_east.lose_requests(is_segment);
        expect(world, secs(5), "it is admitted", || us_east.home() == Some(log)).await?;
        let clients = Workload::default().start(world);
        sleep(world.plan().settings.retire_after - millis(300)).await;
        drop(clients);
        assert!(!world.is_seal(ObjectKey::Segment(Position { log, seq: 1 })));
        world.quiesce().await
    });
}
