//! The nemesis: injects random faults, and undoes each after a while.

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tokio::time::{Duration, sleep, timeout};

use crate::{Cut, Damage, Failure, FaultRates, Node, Request, RequestKind, World};

/// How long to wait for the kind of request at which a node is to be paused. After that, the node
/// is paused at a random step.
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(5);

/// What can happen to one node.
#[derive(Clone, Copy, Debug)]
enum NodeFault {
    Pause,
    Crash,
    Restart,
    CutOff,
    ClockJump,
    FullDisk,
    DamagedDisk,
}

/// What can happen to the bucket.
#[derive(Clone, Copy, Debug)]
enum BucketFault {
    Outage,
    OutageOfOneKind,
    Throttling,
    DamagedObject,
    StraySeal,
}

/// The faults that a kind of random run leaves out, because they would excuse what it looks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Omit {
    Nothing,
    DamagedObjects,
    ClockJumps,
    /// All that can make one place of a quorum seem silent, or lose something.
    Silence,
}

/// Injects faults until it is dropped.
pub(super) async fn inject_faults(world: World, omit: Omit) {
    use {BucketFault::*, NodeFault::*};
    let rng = world.rng();
    let mut of_nodes =
        vec![Pause, Pause, Crash, Crash, Restart, CutOff, ClockJump, FullDisk, DamagedDisk];
    let mut of_bucket = vec![Outage, OutageOfOneKind, Throttling, DamagedObject, StraySeal];
    of_nodes.retain(|_| rng.chance(0.45));
    of_bucket.retain(|_| rng.chance(0.3));
    of_nodes.retain(|fault| !matches!((fault, omit), (ClockJump, Omit::ClockJumps)));
    of_bucket.retain(|fault| !matches!((fault, omit), (DamagedObject, Omit::DamagedObjects)));
    let (fault_rates, max_fault_gap_ms) = (FaultRates::any(rng), rng.pick(&[3_000, 8_000, 20_000]));
    let fault_rates = if omit == Omit::Silence { FaultRates::default() } else { fault_rates };
    of_nodes.retain(|fault| !matches!((fault, omit), (CutOff, Omit::Silence)));
    of_bucket.retain(|fault| omit != Omit::Silence || matches!(fault, StraySeal));
    tracing::info!(?of_nodes, ?of_bucket, max_fault_gap_ms, "the faults begin");
    world.set_fault_rates(fault_rates);

    let (world, of_nodes) = (&world, &of_nodes);
    let wait_between_faults = || sleep(rng.millis(100..=max_fault_gap_ms));
    let node_faults = |node| async move {
        while !of_nodes.is_empty() {
            wait_between_faults().await;
            rng.pick(of_nodes).inject(node, world).await;
        }
    };
    let bucket_faults = async {
        while !of_bucket.is_empty() {
            wait_between_faults().await;
            rng.pick(&of_bucket).inject(fault_rates, world).await;
        }
    };
    let all_node_faults: Vec<_> = world.nodes().map(node_faults).collect();
    futures::join!(join_all(all_node_faults), bucket_faults, super::keyed::change_remember(world));
}

impl NodeFault {
    async fn inject(self, node: &Node, world: &World) {
        let rng = world.rng();
        let for_a_while = || sleep(rng.long_or_short());
        match self {
            Self::Pause => {
                pause_at_a_critical_point(node, world).await;
                for_a_while().await;
                node.resume();
            }
            Self::Crash => {
                pause_at_a_critical_point(node, world).await;
                sleep(rng.millis(1..=50)).await;
                node.kill();
                match rng.below(6) {
                    0 => node.wipe_disk(),
                    1 => node.roll_back_disk(),
                    2 => node.damage_disk(0.3),
                    _ => node.back_up_disk(),
                }
                for_a_while().await;
                node.start();
            }
            Self::Restart => {
                node.shut_down().await;
                sleep(rng.millis(1..=1_000)).await;
                node.start();
            }
            Self::CutOff => {
                node.cut_off(Cut::any(rng));
                for_a_while().await;
                node.reconnect();
            }
            Self::ClockJump => {
                let (second, year) = (1_000, 31_536_000_000);
                let size = rng.pick(&[0, second, 60 * second, year, 100 * year]);
                node.skew_clock(rng.pick(&[size, -size]));
            }
            Self::FullDisk => {
                node.set_disk_full(true);
                for_a_while().await;
                node.set_disk_full(false);
            }
            Self::DamagedDisk => node.damage_disk(rng.pick(&[0.1, 1.0])),
        }
    }
}

/// Pauses `node` between any two steps, or at one of the requests that the protocol depends on.
async fn pause_at_a_critical_point(node: &Node, world: &World) {
    let moments: [fn(&Request) -> bool; 6] = [
        Request::is_write,
        Request::is_seal,
        |request| matches!(request, Request::Put { key: ObjectKey::Manifest, .. }),
        |request| matches!(request, Request::Get { key: ObjectKey::Manifest, .. }),
        |request| matches!(request, Request::Delete(_)),
        |request| matches!(request, Request::List(_)),
    ];
    let rng = world.rng();
    let trigger = node.pause_at(rng.chance(0.3), rng.pick(&moments));
    if rng.chance(0.4) || timeout(TRIGGER_TIMEOUT, trigger).await.is_err() {
        node.pause_after(rng.below(20));
    }
}

impl BucketFault {
    async fn inject(self, fault_rates: FaultRates, world: &World) {
        let rng = world.rng();
        match self {
            Self::Outage => {
                let cut = Cut::any(rng);
                world.nodes().for_each(|node| node.cut_off(cut));
                let retire_after = world.plan().settings.retire_after;
                sleep(rng.pick(&[rng.long_or_short(), retire_after * 3 / 2])).await;
                world.nodes().for_each(Node::reconnect);
            }
            Self::OutageOfOneKind => {
                use RequestKind::*;
                world.fail_requests(rng.pick(&[Get, Put, List, List, Delete]), Failure::any(rng));
                sleep(rng.pick(&[rng.long_or_short(), rng.millis(5_000..=20_000)])).await;
                world.serve_all_requests();
            }
            Self::Throttling => {
                world.set_fault_rates(FaultRates {
                    unavailable: rng.pick(&[0.3, 0.8]),
                    ..fault_rates
                });
                sleep(rng.long_or_short()).await;
                world.set_fault_rates(fault_rates);
            }
            Self::DamagedObject => {
                for _ in 0..=rng.below(8) {
                    world.damage(rng.pick(&world.objects()), Damage::any(rng));
                }
                sleep(rng.long_or_short()).await;
                world.restore_damaged_objects();
            }
            Self::StraySeal => {
                let logs: Vec<_> = world.newest_tide().owners.keys().copied().collect();
                if !logs.is_empty() {
                    world.seal(rng.pick(&logs));
                }
            }
        }
    }
}
