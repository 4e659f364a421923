//! Storms in which the bucket loses objects.
//!
//! One loss is overcome before the next is drawn, since two can destroy each other's evidence. A
//! tide, a term's seal or the manifest is lost only once a copy has been stored that shows it.

use std::time::Duration;

use tidemark_bucket::Key;
use tokio::time::sleep;

use super::Workload;
use super::faults::{self, Omit};
use crate::{Broken, Node, World};

/// The processes get this long without faults to overcome a loss, before an operator steps in.
const SELF_REPAIR_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
enum Target {
    /// A segment that the gatherer has probably not read yet.
    UnreadSegment,
    /// A tide, or a term's seal, that the snapshot lacks.
    RecentTide,
    /// Such a tide, and its copy.
    TideAndCopy,
    TermSeal,
    LogSeal,
    Manifest,
    Anything,
}

pub(super) async fn story(world: &World) -> Result<(), Broken> {
    use Target::*;
    let dice = world.dice();
    let workload = Workload::any(dice);
    let all = [UnreadSegment, RecentTide, TideAndCopy, TermSeal, LogSeal, Manifest, Anything];
    let targets = [dice.pick(&all), dice.pick(&all), dice.pick(&[UnreadSegment, RecentTide])];
    tracing::info!(?targets, "{workload:?}");
    let clients = workload.start(world);
    let faults = world.spawn(faults::rage(world.clone(), Omit::DamagedObjects));
    tokio::select! {
        biased;
        () = sleep(dice.millis(6_000..=24_000)) => {}
        broken = lose_objects(world, &targets) => return broken,
    }
    drop(faults);

    super::heal(world);
    sleep(SELF_REPAIR_TIMEOUT).await;
    world.recover_from_losses().await?;
    drop(clients);
    world.converge().await?;
    world.sweep().await?;
    world.nothing_was_lost_silently()?;
    world.is_sound().await
}

/// Returns only if a promise is broken.
async fn lose_objects(world: &World, targets: &[Target]) -> Result<(), Broken> {
    let dice = world.dice();
    loop {
        sleep(dice.millis(500..=4_000)).await;
        if world.needed_losses().is_empty() {
            dice.pick(targets).strike(world).await;
            if dice.chance(0.3) {
                world.verify_names_losses().await?;
            }
        }
    }
}

impl Target {
    async fn strike(self, world: &World) {
        let dice = world.dice();
        // A loss matters only to those who have yet to read the object, so some are held back.
        let mut held: Vec<&Node> = match self {
            Self::UnreadSegment => world.compactors.iter().collect(),
            _ => world.nodes().filter(|_| dice.chance(0.3)).collect(),
        };
        held.iter().for_each(|node| node.freeze());
        sleep(dice.millis(100..=2_000)).await;

        let mut candidates = world.objects();
        candidates.retain(|&key| self.matches(key, world));
        if !candidates.is_empty() {
            let key = dice.pick(&candidates);
            world.lose(key);
            if let (Self::TideAndCopy, Key::Tide(term, tide)) = (self, key) {
                world.lose(Key::TideCopy(tide, term));
            }
            // So are those who could store it again, and a new process has read nothing.
            for node in world.nodes().filter(|_| dice.chance(0.4)) {
                if dice.chance(0.3) {
                    node.freeze();
                    held.push(node);
                } else {
                    node.restart();
                }
            }
        }
        for node in held {
            sleep(dice.pick(&[Duration::ZERO, dice.long_or_short()])).await;
            node.thaw();
        }
    }

    fn matches(self, key: Key, world: &World) -> bool {
        let is_recent = |tide| tide > world.manifest().header.tide;
        match (self, key) {
            (Self::TideAndCopy, Key::Tide(_, tide)) => {
                is_recent(tide) && world.is_attested_by_later_copy(key)
            }
            (_, Key::Tide(..) | Key::Manifest) if !world.is_attested(key) => false,
            (Self::RecentTide, Key::Tide(_, tide)) => is_recent(tide),
            (Self::TermSeal, Key::Tide(_, tide)) => is_recent(tide) && world.is_seal(key),
            (Self::LogSeal, Key::Segment(_)) => world.is_seal(key),
            (Self::UnreadSegment, Key::Segment(at)) => !world.newest_tide().vector.includes(at),
            (Self::Manifest, Key::Manifest) | (Self::Anything, _) => true,
            _ => false,
        }
    }
}
