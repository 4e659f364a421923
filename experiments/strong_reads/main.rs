//! What strong reads cost in time and in requests, on the simulator's virtual time.
//!
//! ```sh
//! cargo run --profile sim -p tidemark-experiments --example strong_reads -- 3 30 300
//! ```
//!
//! A third of the replicas are in each region. A busy one gets 14 writes a second, which fill all
//! its segments. The reader is in US-East, and pauses between two reads or does not.
//! `journal/positive-facts.md` has the results.

use std::cell::Cell;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidemark_bucket::ObjectKey;
use tidemark_replica::Pull;
use tidemark_sim::{Failure, Level, Node, Plan, Request, RequestKind, World, simulate};
use tokio::time::{Instant, sleep};

const READS: usize = 20;

thread_local! {
    /// The gatherer's listings and other reads of the logs, while it serves the reads.
    static REQUESTS: Cell<(u32, u32)> = const { Cell::new((0, 0)) };
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fleet {
    Idle,
    Busy,
    IdleWithoutList,
}

fn main() {
    println!(
        "| Replicas | Fleet | Pause, s | Median, ms | Most, ms | LISTs a read | LISTs/s | GETs/s |"
    );
    for replicas in std::env::args().skip(1) {
        let replicas: usize = replicas.parse().expect("each argument is a number of replicas");
        for (fleet, pause) in
            [(Fleet::Idle, 2), (Fleet::Idle, 0), (Fleet::Busy, 0), (Fleet::IdleWithoutList, 0)]
        {
            let plan = Plan::default();
            let plan = Plan { replicas: plan.replicas.repeat(replicas / 3), compactors: 1, ..plan };
            let report = simulate(1, plan, Level::ERROR, async |world: &World| {
                measure(world, fleet, Duration::from_secs(pause)).await;
                Ok(())
            });
            assert!(report.violation.is_none(), "{report}");
        }
    }
}

async fn measure(world: &World, fleet: Fleet, pause: Duration) {
    sleep(Duration::from_secs(8)).await;
    let busy = world.replicas.iter().filter(|_| fleet == Fleet::Busy);
    let _writers = Vec::from_iter(busy.map(|it| world.spawn(keep_busy(world.clone(), it.clone()))));
    if fleet == Fleet::IdleWithoutList {
        world.fail_requests(RequestKind::List, Failure::Hang);
    }
    world.compactors[0].lose_requests(count);
    sleep(Duration::from_secs(2)).await;

    REQUESTS.set((0, 0));
    let (began, mut millis) = (Instant::now(), Vec::new());
    for _ in 0..READS {
        let sent = Instant::now();
        let read = world.client().read(&world.replicas[0], Vec::new(), Pull::Strong).await;
        read.expect("every replica runs");
        millis.push(sent.elapsed().as_millis());
        sleep(pause).await;
    }
    millis.sort_unstable();
    let ((lists, gets), seconds) = (REQUESTS.get(), began.elapsed().as_secs_f64());
    println!(
        "| {} | {fleet:?} | {} | {} | {} | {:.1} | {:.0} | {:.0} |",
        world.replicas.len(),
        pause.as_secs(),
        millis[READS / 2],
        millis[READS - 1],
        f64::from(lists) / READS as f64,
        f64::from(lists) / seconds,
        f64::from(gets) / seconds,
    );
}

/// Counts a request, and does not lose it.
fn count(request: &Request) -> bool {
    let (lists, gets) = REQUESTS.get();
    REQUESTS.set(match request {
        Request::List(prefix) if prefix.starts_with("logs/") && prefix != "logs/" => {
            (lists + 1, gets)
        }
        Request::Get { key: ObjectKey::Segment(_) | ObjectKey::SavedMark(_), .. } => {
            (lists, gets + 1)
        }
        _ => (lists, gets),
    });
    false
}

async fn keep_busy(world: World, replica: Node) {
    let write = async |()| drop(world.client().write(&replica, Vec::new()).await);
    stream::repeat(Duration::from_millis(70)).then(sleep).for_each_concurrent(None, write).await;
}
