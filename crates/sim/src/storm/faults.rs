//! Faults, drawn at random. Each undoes itself after a while.

use futures::future::join_all;
use tidemark_bucket::Key;
use tokio::time::{Duration, sleep, timeout};

use crate::{Cut, Damage, Failure, Node, Request, RequestKind, Weather, World};

/// A node that is to stop at a certain kind of request is spared if none comes for this long.
const LIE_IN_WAIT_FOR: Duration = Duration::from_secs(5);

/// What can happen to one node.
#[derive(Clone, Copy, Debug)]
enum NodeFault {
    Freeze,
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

/// The faults that a kind of storm leaves out, because they would excuse what it looks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Omit {
    Nothing,
    DamagedObjects,
    ClockJumps,
}

/// Inflicts faults until it is dropped.
pub(super) async fn rage(world: World, omit: Omit) {
    use {BucketFault::*, NodeFault::*};
    let dice = world.dice();
    let mut of_nodes =
        vec![Freeze, Freeze, Crash, Crash, Restart, CutOff, ClockJump, FullDisk, DamagedDisk];
    let mut of_bucket = vec![Outage, OutageOfOneKind, Throttling, DamagedObject, StraySeal];
    of_nodes.retain(|_| dice.chance(0.45));
    of_bucket.retain(|_| dice.chance(0.3));
    of_nodes.retain(|fault| !matches!((fault, omit), (ClockJump, Omit::ClockJumps)));
    of_bucket.retain(|fault| !matches!((fault, omit), (DamagedObject, Omit::DamagedObjects)));
    let (weather, longest_lull) = (Weather::any(dice), dice.pick(&[3_000, 8_000, 20_000]));
    tracing::info!(?of_nodes, ?of_bucket, longest_lull, "the storm begins");
    world.set_weather(weather);

    let (world, of_nodes) = (&world, &of_nodes);
    let lull = || sleep(dice.millis(100..=longest_lull));
    let plague = |node| async move {
        while !of_nodes.is_empty() {
            lull().await;
            dice.pick(of_nodes).inflict(node, world).await;
        }
    };
    let plague_bucket = async {
        while !of_bucket.is_empty() {
            lull().await;
            dice.pick(&of_bucket).inflict(weather, world).await;
        }
    };
    let plagues: Vec<_> = world.nodes().map(plague).collect();
    futures::join!(join_all(plagues), plague_bucket);
}

impl NodeFault {
    async fn inflict(self, node: &Node, world: &World) {
        let dice = world.dice();
        let for_a_while = || sleep(dice.long_or_short());
        match self {
            Self::Freeze => {
                stop_at_a_bad_moment(node, world).await;
                for_a_while().await;
                node.thaw();
            }
            Self::Crash => {
                stop_at_a_bad_moment(node, world).await;
                sleep(dice.millis(1..=50)).await;
                node.kill();
                match dice.below(6) {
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
                sleep(dice.millis(1..=1_000)).await;
                node.start();
            }
            Self::CutOff => {
                node.cut_off(Cut::any(dice));
                for_a_while().await;
                node.reconnect();
            }
            Self::ClockJump => {
                let (second, year) = (1_000, 31_536_000_000);
                let size = dice.pick(&[0, second, 60 * second, year, 100 * year]);
                node.skew_clock(dice.pick(&[size, -size]));
            }
            Self::FullDisk => {
                node.set_disk_full(true);
                for_a_while().await;
                node.set_disk_full(false);
            }
            Self::DamagedDisk => node.damage_disk(dice.pick(&[0.1, 1.0])),
        }
    }
}

/// Freezes `node` between any two steps, or at one of the requests that the protocol turns on.
async fn stop_at_a_bad_moment(node: &Node, world: &World) {
    let moments: [fn(&Request) -> bool; 6] = [
        Request::is_write,
        Request::is_seal,
        |request| matches!(request, Request::Put { key: Key::Manifest, .. }),
        |request| matches!(request, Request::Get { key: Key::Manifest, .. }),
        |request| matches!(request, Request::Delete(_)),
        |request| matches!(request, Request::List(_)),
    ];
    let dice = world.dice();
    let trap = node.freeze_at(dice.chance(0.3), dice.pick(&moments));
    if dice.chance(0.4) || timeout(LIE_IN_WAIT_FOR, trap).await.is_err() {
        node.freeze_after(dice.below(20));
    }
}

impl BucketFault {
    async fn inflict(self, weather: Weather, world: &World) {
        let dice = world.dice();
        match self {
            Self::Outage => {
                let cut = Cut::any(dice);
                world.nodes().for_each(|node| node.cut_off(cut));
                let retire_after = world.plan().settings.retire_after;
                sleep(dice.pick(&[dice.long_or_short(), retire_after * 3 / 2])).await;
                world.nodes().for_each(Node::reconnect);
            }
            Self::OutageOfOneKind => {
                use RequestKind::*;
                world.fail_requests(dice.pick(&[Get, Put, List, List, Delete]), Failure::any(dice));
                sleep(dice.pick(&[dice.long_or_short(), dice.millis(5_000..=20_000)])).await;
                world.serve_all_requests();
            }
            Self::Throttling => {
                world.set_weather(Weather { unavailable: dice.pick(&[0.3, 0.8]), ..weather });
                sleep(dice.long_or_short()).await;
                world.set_weather(weather);
            }
            Self::DamagedObject => {
                for _ in 0..=dice.below(8) {
                    world.damage(dice.pick(&world.objects()), Damage::any(dice));
                }
                sleep(dice.long_or_short()).await;
                world.restore_damaged_objects();
            }
            Self::StraySeal => {
                let logs: Vec<_> = world.newest_tide().owners.keys().copied().collect();
                if !logs.is_empty() {
                    world.seal(dice.pick(&logs));
                }
            }
        }
    }
}
