//! Random runs in which the bucket loses objects.
//!
//! One loss is overcome before the next is drawn, since two can destroy each other's evidence. The
//! manifest is lost only once it has a copy. Only `TideAndCopy` and `TwoSegments` take both
//! objects that have the same data.

use std::time::Duration;

use tidemark_bucket::ObjectKey;
use tokio::time::sleep;

use super::Workload;
use super::faults::{self, Omit};
use crate::{Damage, Node, Violation, World};

/// The processes get this long without faults to overcome a loss, before an operator steps in.
const SELF_REPAIR_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
enum Target {
    /// A segment that the gatherer has probably not read yet.
    UnreadSegment,
    /// Such a segment, and the next.
    TwoSegments,
    /// A tide, or a term's seal, that the snapshot lacks.
    RecentTide,
    /// A tide that the snapshot lacks, and its copy.
    TideAndCopy,
    TermSeal,
    LogSeal,
    Manifest,
    /// A file of the snapshot, or its twin.
    File,
    /// The same, but it is damaged and not lost.
    DamagedFile,
    Anything,
}

pub(super) async fn scenario(world: &World) -> Result<(), Violation> {
    use Target::*;
    let rng = world.rng();
    let workload = Workload::any(rng);
    let all = [
        UnreadSegment,
        TwoSegments,
        RecentTide,
        TideAndCopy,
        TermSeal,
        LogSeal,
        Manifest,
        Anything,
    ];
    let mut targets = vec![rng.pick(&all), rng.pick(&all), rng.pick(&[UnreadSegment, RecentTide])];
    targets.extend([File, DamagedFile].into_iter().filter(|_| rng.chance(0.4)));
    tracing::info!(?targets, "{workload:?}");
    let clients = workload.start(world);
    let faults = world.spawn(faults::inject_faults(world.clone(), Omit::DamagedObjects));
    tokio::select! {
        biased;
        () = sleep(rng.millis(6_000..=24_000)) => {}
        violation = lose_objects(world, &targets) => return violation,
    }
    drop(faults);

    super::heal(world);
    sleep(SELF_REPAIR_TIMEOUT).await;
    match rng.pick(&[0, 0, 1, 2, 3, 4]) {
        0 => world.recover_from_losses().await?,
        puts => world.recover_despite_interruption(puts).await?,
    }
    drop(clients);
    world.converge().await?;
    world.sweep().await?;
    world.files_are_restored().await?;
    world.nothing_was_lost_silently()?;
    world.is_intact().await
}

/// Returns only if a promise is broken.
async fn lose_objects(world: &World, targets: &[Target]) -> Result<(), Violation> {
    let rng = world.rng();
    loop {
        sleep(rng.millis(500..=4_000)).await;
        if world.needed_losses().is_empty() {
            rng.pick(targets).inject(world).await;
            if rng.chance(0.3) {
                world.verify_names_losses().await?;
            }
        }
    }
}

impl Target {
    async fn inject(self, world: &World) {
        let rng = world.rng();
        // A loss matters only to processes that have yet to read the object, so some are paused.
        let mut held: Vec<&Node> = match self {
            Self::UnreadSegment | Self::TwoSegments => world.compactors.iter().collect(),
            _ => world.nodes().filter(|_| rng.chance(0.3)).collect(),
        };
        held.iter().for_each(|node| node.pause());
        sleep(rng.millis(100..=2_000)).await;

        let mut candidates = world.objects();
        candidates.retain(|&key| self.matches(key, world));
        if !candidates.is_empty() {
            let key = rng.pick(&candidates);
            match self {
                Self::DamagedFile => world.damage_for_good(key, Damage::any(rng)),
                _ => world.lose(key),
            }
            if let (Self::TideAndCopy, ObjectKey::Tide(term, tide)) = (self, key) {
                world.lose(ObjectKey::TideCopy(tide, term));
            }
            if let (Self::TwoSegments, ObjectKey::Segment(at)) = (self, key) {
                world.lose(ObjectKey::Segment(at.next()));
            }
            // Some processes that could store it again are paused too, or restarted so that they
            // have read nothing.
            for node in world.nodes().filter(|_| rng.chance(0.4)) {
                if rng.chance(0.3) {
                    node.pause();
                    held.push(node);
                } else {
                    node.restart();
                }
            }
        }
        for node in held {
            sleep(rng.pick(&[Duration::ZERO, rng.long_or_short()])).await;
            node.resume();
        }
    }

    fn matches(self, key: ObjectKey, world: &World) -> bool {
        let is_recent = |tide| tide > world.manifest().header.tide;
        match (self, key) {
            (Self::TideAndCopy, ObjectKey::Tide(_, tide)) => {
                is_recent(tide) && world.is_attested_by_later_copy(key)
            }
            (_, ObjectKey::Tide(..) | ObjectKey::TideCopy(..) | ObjectKey::Manifest)
                if !world.is_attested(key) =>
            {
                false
            }
            (_, ObjectKey::File(_) | ObjectKey::FileTwin(_)) if !world.has_equal_twin(key) => false,
            (Self::File | Self::DamagedFile, _) => world.manifest().names(key),
            (Self::RecentTide, ObjectKey::Tide(_, tide)) => is_recent(tide),
            (Self::TermSeal, ObjectKey::Tide(_, tide)) => is_recent(tide) && world.is_seal(key),
            (Self::LogSeal, ObjectKey::Segment(_)) => world.is_seal(key),
            (Self::UnreadSegment | Self::TwoSegments, ObjectKey::Segment(at)) => {
                !world.newest_tide().vector.includes(at)
            }
            (Self::Manifest, ObjectKey::Manifest) | (Self::Anything, _) => true,
            _ => false,
        }
    }
}
