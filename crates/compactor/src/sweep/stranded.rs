//! Sweeping the segments behind the end of a retired log (rule S4 in `docs/protocol.md`).
//!
//! [`Stranded`] says whether they can have been saved. If so, they stay for `repair`, and the verdict
//! is remembered, so that they are not read again after each listing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidemark_bucket::format::{Manifest, TideHeader};
use tidemark_bucket::{Error, ObjectKey};
use tidemark_crdt::{LogId, Position, Seq};
use tidemark_log::{Stranded, WasSaved};

use super::{DELETE_CONCURRENCY, SweepTask, report_failure};

/// What the last listings of one epoch have shown of the retired logs, by the index of each place.
#[derive(Clone, Default)]
pub(super) struct RetiredLogs(Arc<Mutex<BTreeMap<usize, Listing>>>);

#[derive(Clone)]
struct Listing {
    /// The listing has shown all segments of the logs that this header has retired.
    header: Arc<TideHeader>,
    /// The stranded segments that are still there, and the verdict on them if there is one.
    left: BTreeMap<LogId, (BTreeSet<Seq>, Option<WasSaved>)>,
}

impl RetiredLogs {
    /// Whether none of so many `places` has a segment of `log` any more.
    pub fn is_swept(&self, log: LogId, places: usize) -> bool {
        let listings = self.0.lock();
        let is_clean =
            |it: &Listing| it.header.vector.is_retired(log) && !it.left.contains_key(&log);
        listings.len() == places && listings.values().all(is_clean)
    }

    fn verdict(&self, place: usize, log: LogId, slots: &BTreeSet<Seq>) -> Option<WasSaved> {
        let listings = self.0.lock();
        let (judged, verdict) = listings.get(&place)?.left.get(&log)?;
        verdict.filter(|_| judged == slots)
    }

    fn record(&self, place: usize, listing: Listing) {
        let mut listings = self.0.lock();
        listings.insert(place, listing);
        let left = listings.values().flat_map(|it| &it.left);
        let kept = left.filter(|(_, (_, verdict))| verdict.is_some()).map(|(log, _)| log);
        metrics::gauge!("tidemark_stranded_logs").set(BTreeSet::from_iter(kept).len() as f64);
    }
}

impl SweepTask {
    /// Deletes those stranded segments that were never saved, among the `keys` in all logs.
    /// `manifest` must be older than that listing, and have retired their logs.
    pub(super) async fn sweep_stranded(&self, manifest: &Manifest, keys: Vec<ObjectKey>) {
        let place = self.place_healer.as_ref().map_or(0, |it| it.place().index());
        let logs = Stranded::among(keys.iter().copied(), |log| manifest.gathered_of(log));
        let judge = |(log, slots)| async move {
            let verdict = match self.retired_logs.verdict(place, log, &slots) {
                Some(verdict) => Some(verdict),
                None => self.judge_stranded(manifest, log, &slots).await,
            };
            (log, (slots, verdict))
        };
        let judged = stream::iter(logs).map(judge).buffered(DELETE_CONCURRENCY);
        let mut left: BTreeMap<_, _> = judged.collect().await;
        for (&log, (slots, _)) in left.iter().filter(|(_, it)| it.1 == Some(WasSaved::Yes)) {
            let first = Position { log, seq: slots.first().copied().unwrap_or_default() };
            let why = "its log has ended without some saved writes, which are kept for `repair`";
            Error::corrupt(ObjectKey::Segment(first), why).raise_alarm();
        }
        let is_garbage = |key: &ObjectKey| {
            matches!(key, ObjectKey::Segment(at)
                if left.get(&at.log).is_some_and(|it| it.1 == Some(WasSaved::No)))
        };
        let garbage = Vec::from_iter(keys.into_iter().filter(is_garbage));
        if self.delete(garbage).await.is_ok() {
            left.retain(|_, (_, verdict)| *verdict != Some(WasSaved::No));
            self.retired_logs.record(place, Listing { header: manifest.header.clone(), left });
        }
    }

    /// There is no verdict while a silent place may show that the segments were saved.
    async fn judge_stranded(
        &self,
        manifest: &Manifest,
        log: LogId,
        slots: &BTreeSet<Seq>,
    ) -> Option<WasSaved> {
        let gathered = manifest.log_ends.of(log);
        let read = Stranded::read(&self.places, (log, gathered), slots.clone()).await;
        let stranded = read.inspect_err(|error| report_failure("segment", error)).ok()?;
        let verdict = stranded.is_complete.then(|| stranded.was_saved())?;
        if verdict == WasSaved::Perhaps {
            let why = "keeping writes that no tide has, and that may have been saved";
            tracing::warn!(log, writes = stranded.writes, "{why}; `tidemark verify` names them");
        }
        Some(verdict)
    }
}
