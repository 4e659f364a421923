//! How many requests a reader of a quorum sends for each tide.

use std::cell::Cell;
use std::time::Duration;

use tidemark_bucket::format::Settings;
use tidemark_bucket::{ObjectKey, Task};
use tidemark_sim::{Cut, Latency, Node, Plan, Region, Request, Violation, World};
use tokio::time::sleep;

use crate::quorum_takeovers::settle;
use crate::{expect, millis, run_scenario, secs, set};

thread_local! {
    /// The requests for tides and their twins, and those of them that ask for a whole tide.
    static SENT: Cell<[u32; 2]> = const { Cell::new([0; 2]) };
}

fn count_and_keep(request: &Request) -> bool {
    if let Request::Get { key, head, range, .. } = request
        && matches!(key.original(), ObjectKey::Tide(..))
    {
        let [all, whole] = SENT.get();
        SENT.set([all + 1, whole + u32::from(!head && range.is_none())]);
    }
    false
}

/// Those two counts for each tide, while `work` runs.
async fn for_each_tide(world: &World, work: impl Future<Output = ()>) -> [f64; 2] {
    let (first, _) = (world.newest_tide().tide, SENT.take());
    work.await;
    SENT.get().map(|count| f64::from(count) / (world.newest_tide().tide - first) as f64)
}

#[test]
fn the_farthest_reader_downloads_a_tide_once_and_sends_no_more_requests_when_it_is_late() {
    run_scenario(
        Plan { quorum: true, latency: Latency::Cloud, ..Plan::default() },
        async |world| {
            settle(world).await?;
            let (shared, [writer, _, sydney]) =
                (world.clone(), [0, 1, 2].map(|it| &world.replicas[it]));
            let writer = writer.clone();
            let _writing = world.spawn(async move {
                let write = async |turn| {
                    sleep(turn * millis(20)).await;
                    shared
                        .client()
                        .write(&writer, set("row", "booked"))
                        .await
                        .expect("nothing fails");
                };
                futures::future::join_all((0..2_500).map(write)).await;
            });
            sleep(secs(10)).await;
            sydney.lose_requests(count_and_keep);
            let [healthy, downloads] = for_each_tide(world, sleep(secs(20))).await;
            assert!((1.0..1.3).contains(&downloads), "{downloads} downloads for each tide");

            let stalls = async {
                for _ in 0..30 {
                    sydney.pause();
                    sleep(millis(450)).await;
                    sydney.resume();
                    sleep(millis(50)).await;
                }
            };
            let [late, _] = for_each_tide(world, stalls).await;
            assert!(late <= healthy, "{late} requests for each tide, against {healthy}");
            Ok(())
        },
    );
}

/// Loses US-East under steady writes from London. Returns the task of those.
async fn lose_us_east(world: &World) -> Result<Task<()>, Violation> {
    settle(world).await?;
    let shared = world.clone();
    let writing = world.spawn(async move {
        let write = async |turn| {
            sleep(turn * millis(40)).await;
            shared.client().write(&shared.replicas[1], set("row", "booked")).await.ok();
        };
        futures::future::join_all((0..1_500).map(write)).await;
    });
    sleep(secs(3)).await;
    world.bucket(Region::UsEast).link().cut_off(Cut { silent: false, ..Cut::BLACK_HOLE });
    world.nodes().filter(|it| it.region() == Region::UsEast).for_each(Node::kill);
    Ok(writing)
}

fn folding_every(snapshot_every: Duration) -> Plan {
    let settings = Settings { snapshot_every, ..Settings::default() };
    Plan { quorum: true, latency: Latency::Cloud, settings, ..Plan::default() }
}

/// A standby would otherwise wait for two snapshots, which is 24 s.
#[test]
fn the_epoch_of_a_lost_region_is_claimed_as_soon_as_the_tides_go_on() {
    run_scenario(folding_every(secs(10)), async |world| {
        let _writing = lose_us_east(world).await?;
        let london = world.compactors[1].name();
        expect(world, secs(10), "London compacts", || world.manifest().compactor == london).await
    });
}
