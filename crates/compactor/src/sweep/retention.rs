//! The retention period: until when each superseded object is kept. No I/O.
//!
//! This only ever delays a delete that the rules allow. Every manifest carries it as a
//! [`Retention`], so a new epoch goes on counting where the last one stopped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{File, Manifest, Retained, Retention};
use tidemark_bucket::timing::MIN_TIDE_RETENTION;
use tidemark_bucket::{FileName, ObjectKey};
use tidemark_crdt::TideNo;
use tokio::time::Instant;

/// Replaced files are the traffic times the write amplification, which for a small, busy database
/// is many times its size. Beyond this share of the snapshot, the oldest are deleted before `keep`.
const REPLACED_SHARE: f64 = 0.4;
const REPLACED_ALWAYS_KEPT: u64 = 32 << 20;
/// Replaced files are kept this long even if `keep` is shorter. A distant read can take seconds,
/// and restarts if one of its files is deleted. This is the default timeout of a read.
const MIN_FILE_RETENTION: Duration = Duration::from_secs(5);
/// These two bound the size of a [`Retention`], since every replica fetches every manifest.
const MAX_TIDE_DEADLINES: u32 = 32;
const MAX_REPLACED_FILES: usize = 1024;

#[derive(Clone)]
pub(super) struct RetentionTracker {
    pub manifest: Arc<Manifest>,
    /// In order: the tides up to each number are kept until its deadline.
    covered: VecDeque<(TideNo, Instant)>,
    /// The files that left the manifest and are still being kept, with their deadlines and sizes.
    replaced: BTreeMap<FileName, (Instant, u64)>,
}

impl RetentionTracker {
    pub fn new(claimed: Arc<Manifest>, now: Instant) -> Self {
        let Manifest { retention, header, settings, .. } = &*claimed;
        let max_retention = settings.keep.max(MIN_FILE_RETENTION);
        let deadline = |remaining_ms| now + Duration::from_millis(remaining_ms).min(max_retention);
        let tides = retention.tides.iter().filter(|tides| tides.what <= header.tide);
        let files = retention.files.iter().map(|file| (file.what, deadline(file.remaining_ms)));
        let mut tracker = Self {
            covered: tides.map(|tides| (tides.what, deadline(tides.remaining_ms))).collect(),
            replaced: files.map(|((name, size), deadline)| (name, (deadline, size))).collect(),
            manifest: claimed.clone(),
        };
        tracker.record(claimed, now);
        tracker
    }

    /// Notes that `manifest` is published `now`.
    pub fn record(&mut self, manifest: Arc<Manifest>, now: Instant) {
        // The sweeper's rules hold only for the manifests of its own epoch, in order (rule S2).
        assert_eq!(manifest.epoch, self.manifest.epoch, "a manifest of another epoch");
        assert!(manifest.generation >= self.manifest.generation, "an older manifest");
        let keep = manifest.settings.keep;
        self.cover(manifest.header.tide, keep.max(MIN_TIDE_RETENTION), now);
        let keep = keep.max(MIN_FILE_RETENTION);
        let named: BTreeSet<_> = manifest.files().map(|file| file.name).collect();
        let replaced = self.manifest.files().filter(|file| !named.contains(&file.name));
        self.replaced.extend(replaced.map(|file| (file.name, (now + keep, file.size()))));
        self.replaced.retain(|_, (deadline, _)| *deadline > now);
        self.manifest = manifest;
        self.limit_replaced(keep, now);
    }

    fn cover(&mut self, upto: TideNo, keep: Duration, now: Instant) {
        while self.covered.get(1).is_some_and(|&(_, deadline)| deadline <= now) {
            self.covered.pop_front();
        }
        if self.covered.back().is_some_and(|&(last, _)| last >= upto) {
            return;
        }
        // An entry that is close to the one before it becomes part of the new one.
        if let [.., (_, earlier), (_, last)] = *self.covered.make_contiguous()
            && last - earlier < keep / MAX_TIDE_DEADLINES
        {
            self.covered.pop_back();
        }
        self.covered.push_back((upto, now + keep));
    }

    fn limit_replaced(&mut self, keep: Duration, now: Instant) {
        let snapshot: u64 = self.manifest.files().map(File::size).sum();
        let allowed = REPLACED_ALWAYS_KEPT.max((snapshot as f64 * REPLACED_SHARE) as u64);
        let mut newest_first: Vec<_> =
            self.replaced.iter().map(|(&name, &kept)| (kept, name)).collect();
        newest_first.sort_unstable_by(|a, b| b.cmp(a));
        // Replicas read the manifest twice in each `snapshot_every`, so by then none uses the file.
        let grace = self.manifest.settings.snapshot_every.mul_f64(1.5).max(MIN_FILE_RETENTION);
        let mut total = 0;
        for (newer, ((deadline, size), name)) in newest_first.into_iter().enumerate() {
            total += size;
            let grace_is_over = deadline + grace <= now + keep;
            if grace_is_over && (total > allowed || newer >= MAX_REPLACED_FILES) {
                self.replaced.remove(&name);
            }
        }
    }

    /// What a manifest that is written `now` should carry.
    pub fn retention(&self, now: Instant) -> Retention {
        let left = |deadline: Instant| (deadline - now).as_millis() as u64;
        let tides = |&(upto, deadline)| Retained { what: upto, remaining_ms: left(deadline) };
        let file = |(&name, &(deadline, size))| Retained {
            what: (name, size),
            remaining_ms: left(deadline),
        };
        Retention {
            tides: self.covered.iter().map(tides).collect(),
            files: self.replaced.iter().map(file).collect(),
        }
    }

    /// Whether a superseded object has been kept for long enough.
    pub fn is_expired(&self, key: ObjectKey, now: Instant) -> bool {
        match key {
            ObjectKey::Tide(_, tide) => {
                let first_covered = self.covered.partition_point(|&(upto, _)| upto < tide);
                self.covered.get(first_covered).is_some_and(|&(_, deadline)| deadline <= now)
            }
            // A file without a deadline has been kept for long enough, or was never published.
            ObjectKey::File(name) | ObjectKey::FileTwin(name) => {
                self.replaced.get(&name).is_none_or(|&(deadline, _)| deadline <= now)
            }
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::Nonce;
    use tidemark_bucket::format::{Settings, TideHeader};

    use super::*;

    #[test]
    fn a_long_keep_needs_few_deadlines_however_often_the_epoch_changes() {
        let (second, keep) = (Duration::from_secs(1), 3200);
        let settings =
            Settings { keep: keep * second, snapshot_every: second, ..Settings::default() };
        let (mut manifest, began) = (Manifest::new(Nonce(0), Nonce(0), settings), Instant::now());
        for tide in 2..3 * keep {
            let now = began + tide * second;
            let mut tracker = RetentionTracker::new(Arc::new(manifest.clone()), now - second);
            manifest.header =
                Arc::new(TideHeader { tide: tide.into(), ..TideHeader::first(Nonce(0)) });
            tracker.record(Arc::new(manifest.clone()), now);
            manifest.retention = tracker.retention(now);

            assert!(manifest.retention.tides.len() <= MAX_TIDE_DEADLINES as usize + 2);
            let is_expired =
                |age| tracker.is_expired(ObjectKey::Tide(Nonce(0), u64::from(tide - age)), now);
            assert!(tide < keep || !is_expired(keep - 1));
            assert!(tide < 2 * keep || is_expired(keep + keep / MAX_TIDE_DEADLINES));
        }
    }
}
