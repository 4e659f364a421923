//! Waiting until every mirror has the snapshot.
//!
//! The compactor copies the files, since it is next to the home. That also proves that it can reach
//! each mirror. The command copies them itself only if no compactor runs, or if the compactor has
//! given that proof and has not yet noticed that files are missing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use futures::future::join_all;
use tidemark_bucket::format::{File, Manifest, PlaceInfo};
use tidemark_bucket::{Error as BucketError, FileName, Task};
use tidemark_places::{Healer, Mirror, Places};
use tokio::time::{Instant, sleep};

use crate::mirrors::Contents;
use crate::{Error, Progress, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// The longest wait for a sign of a compactor, however rarely it publishes.
const MAX_COMPACTOR_TIMEOUT: Duration = Duration::from_secs(30);
/// The command gives up on a mirror that gets no file for this much longer than that wait, plus a
/// second for each megabyte that may be on its way.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_BYTES_IN_FLIGHT: u64 = 200 << 20;

/// One mirror that is being filled.
struct Filling {
    mirror: Arc<Mirror>,
    /// The command's own healer, if it needs one.
    healer: Option<(Arc<Healer>, Task<()>)>,
    files: BTreeSet<FileName>,
    /// The bytes of the newest snapshot that the mirror lacks.
    missing_bytes: u64,
    progressed_at: Instant,
    is_full: bool,
}

/// Waits until each mirror has all of the snapshot `first`, or of a later one.
pub(super) async fn fill(
    places: &Places,
    first: Arc<Manifest>,
    had_compactor: bool,
    progress: &dyn Progress,
) -> Result<()> {
    fill_some(places, &places.mirrors(), first, had_compactor, progress).await
}

/// As [`fill`], but does not wait for a silent mirror to return. The others are filled before it fails.
pub(super) async fn fill_answering(
    places: &Places,
    first: Arc<Manifest>,
    progress: &dyn Progress,
) -> Result<()> {
    let mirrors = places.mirrors();
    let reads = Vec::from_iter(mirrors.iter().map(|it| it.read_root()));
    let (mut answering, mut result) = (Vec::new(), Ok(()));
    for (mirror, answer) in mirrors.iter().zip(join_all(reads).await) {
        match answer {
            Ok(_) => answering.push(mirror.clone()),
            Err(why) => {
                result =
                    Err(Error::NotFilled { mirror: mirror.name().into(), why: why.to_string() });
            }
        }
    }
    let had_compactor = !first.is_vacant();
    fill_some(places, &answering, first, had_compactor, progress).await.and(result)
}

async fn fill_some(
    places: &Places,
    mirrors: &[Arc<Mirror>],
    first: Arc<Manifest>,
    had_compactor: bool,
    progress: &dyn Progress,
) -> Result<()> {
    let size: u64 = first.files().map(File::size).sum();
    let mut all = Vec::from_iter(mirrors.iter().map(|it| Filling::new(it.clone(), size)));
    let total = size * all.len() as u64;
    progress.begin("filling", Some(total));
    let patience = compactor_timeout(&first);
    let mut compactor_until = had_compactor.then(|| Instant::now() + patience);
    let (mut newest, mut reported, mut reported_at) = (first.clone(), 0, Instant::now());
    loop {
        if newest.places != first.places {
            return Err(super::moves::OVERTAKEN);
        }
        let has_compactor = compactor_until > Some(Instant::now());
        let steps = all.iter_mut().map(|it| it.step(places, &first, &newest, has_compactor));
        let steps = Vec::from_iter(steps);
        join_all(steps).await.into_iter().collect::<Result<()>>()?;
        all.retain(|it| !it.is_full);
        let done = total.saturating_sub(all.iter().map(|it| it.missing_bytes).sum()).max(reported);
        progress.advance(done - std::mem::replace(&mut reported, done));
        if all.is_empty() {
            return Ok(());
        }
        if reported_at.elapsed() >= REPORT_INTERVAL {
            reported_at = Instant::now();
            progress.report(&format!(
                "The mirrors have {} of {}.",
                ByteSize(done),
                ByteSize(total)
            ));
        }
        sleep(POLL_INTERVAL).await;
        match places.home().manifest().await {
            Ok(read) if read.value.generation > newest.generation => {
                newest = read.value;
                let until = (!newest.is_vacant()).then(|| Instant::now() + patience);
                compactor_until = compactor_until.max(until);
            }
            Ok(_) | Err(BucketError::Unreachable(_)) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

/// With no new manifest for this long, no compactor is at work.
fn compactor_timeout(manifest: &Manifest) -> Duration {
    MAX_COMPACTOR_TIMEOUT.min(2 * manifest.settings.snapshot_every + Duration::from_secs(3))
}

impl Filling {
    fn new(mirror: Arc<Mirror>, missing_bytes: u64) -> Self {
        let (files, progressed_at) = (BTreeSet::new(), Instant::now());
        Self { mirror, healer: None, files, missing_bytes, progressed_at, is_full: false }
    }

    /// Looks at the mirror once. Fails if it has made no progress for too long.
    async fn step(
        &mut self,
        places: &Places,
        first: &Manifest,
        newest: &Arc<Manifest>,
        has_compactor: bool,
    ) -> Result<()> {
        let contents = match Contents::read(&self.mirror).await {
            Ok(contents) => contents,
            Err(BucketError::Unreachable(_)) if !self.has_stalled(first, 0) => return Ok(()),
            Err(error) => return Err(self.not_filled(error.to_string())),
        };
        if contents.files.keys().any(|name| !self.files.contains(name)) {
            self.progressed_at = Instant::now();
        }
        self.files = contents.files.keys().copied().collect();
        self.missing_bytes = contents.missing_of(newest).map(File::size).sum();
        let snapshot = contents.snapshot.as_ref().filter(|it| it.generation >= first.generation);
        // A snapshot that is ahead of `newest` may be left from before a restore of the home.
        self.is_full = snapshot.is_some_and(|it| match it.generation < newest.generation {
            true => contents.missing_of(it).next().is_none(),
            false => self.missing_bytes == 0,
        });
        if self.is_full {
            return Ok(());
        }
        if self.healer.is_none() && (!has_compactor || snapshot.is_some()) {
            let healer = Arc::new(Healer::new(places.clone(), self.mirror.clone(), newest.clone()));
            let running = healer.clone();
            self.healer = Some((healer, places.env().spawn(async move { running.run(()).await })));
        }
        self.healer.iter().for_each(|(healer, _)| healer.published(newest.clone()));
        let why = match &self.healer {
            Some((healer, _)) if self.has_stalled(first, 0) => {
                healer.failure_since(self.progressed_at + STALL_TIMEOUT).map(|it| it.to_string())
            }
            None if self.has_stalled(first, self.missing_bytes) => Some(format!(
                "the compactor {} copies nothing to it. Its log says why: it may lack access, or \
                 the variables {}*",
                newest.compactor,
                PlaceInfo::variable_prefix(self.mirror.name())
            )),
            _ => None,
        };
        why.map_or(Ok(()), |why| Err(self.not_filled(why)))
    }

    fn has_stalled(&self, manifest: &Manifest, bytes: u64) -> bool {
        let transfer = Duration::from_micros(bytes.min(MAX_BYTES_IN_FLIGHT));
        self.progressed_at.elapsed() > compactor_timeout(manifest) + STALL_TIMEOUT + transfer
    }

    fn not_filled(&self, why: String) -> Error {
        Error::NotFilled { mirror: self.mirror.name().into(), why }
    }
}
