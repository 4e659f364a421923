//! Until when each superseded object is kept. No I/O.
//!
//! This only ever delays a delete that the rules allow. Every manifest carries it as a
//! [`Retention`], so a new epoch goes on counting where the last one stopped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{File, Manifest, Retained, Retention};
use tidemark_bucket::{FileName, Key};
use tidemark_crdt::TideNo;
use tokio::time::Instant;

/// Replaced files are the traffic times the write amplification, which for a small, busy database
/// is many times its size. Beyond this share of the snapshot, the oldest go before `keep` is up.
const REPLACED_SHARE: f64 = 0.4;
const REPLACED_ALWAYS_KEPT: u64 = 32 << 20;
/// Whatever `keep` says. A distant reader who starts from a manifest needs a few round trips to
/// reach the newest tide, and would start over for ever if the tides on its way went sooner.
const LEAST_KEEP: Duration = Duration::from_secs(2);
/// These two bound the size of a [`Retention`], since every replica fetches every manifest.
const MAX_TIDE_DEADLINES: u32 = 32;
const MAX_REPLACED_FILES: usize = 1024;

#[derive(Clone)]
pub(super) struct History {
    pub manifest: Arc<Manifest>,
    /// In order: the tides up to each number are kept until its deadline.
    covered: VecDeque<(TideNo, Instant)>,
    /// The files that left the manifest and are still being kept, with their deadlines and sizes.
    replaced: BTreeMap<FileName, (Instant, u64)>,
}

impl History {
    pub fn new(claimed: Arc<Manifest>, now: Instant) -> Self {
        let Manifest { retention, header, settings, .. } = &*claimed;
        let longest = settings.keep.max(LEAST_KEEP);
        let deadline = |remaining_ms| now + Duration::from_millis(remaining_ms).min(longest);
        let tides = retention.tides.iter().filter(|tides| tides.what <= header.tide);
        let files = retention.files.iter().map(|file| (file.what, deadline(file.remaining_ms)));
        let mut history = Self {
            covered: tides.map(|tides| (tides.what, deadline(tides.remaining_ms))).collect(),
            replaced: files.map(|((name, size), deadline)| (name, (deadline, size))).collect(),
            manifest: claimed.clone(),
        };
        history.record(claimed, now);
        history
    }

    /// Notes that `manifest` is published `now`.
    pub fn record(&mut self, manifest: Arc<Manifest>, now: Instant) {
        let keep = manifest.settings.keep;
        self.cover(manifest.header.tide, keep.max(LEAST_KEEP), now);
        let named: BTreeSet<_> = manifest.files().map(|file| file.name).collect();
        let replaced = self.manifest.files().filter(|file| !named.contains(&file.name));
        self.replaced.extend(replaced.map(|file| (file.name, (now + keep, file.size()))));
        self.replaced.retain(|_, (deadline, _)| *deadline > now);
        self.manifest = manifest;
        self.limit_replaced(now);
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

    fn limit_replaced(&mut self, now: Instant) {
        let snapshot: u64 = self.manifest.files().map(File::size).sum();
        let allowed = REPLACED_ALWAYS_KEPT.max((snapshot as f64 * REPLACED_SHARE) as u64);
        let mut newest_first: Vec<_> =
            self.replaced.iter().map(|(&name, &kept)| (kept, name)).collect();
        newest_first.sort_unstable_by(|a, b| b.cmp(a));
        // Replicas look at the manifest twice a beat, so by then they have all moved on.
        let grace = self.manifest.settings.snapshot_every.mul_f64(1.5);
        let mut total = 0;
        for (newer, ((deadline, size), name)) in newest_first.into_iter().enumerate() {
            total += size;
            let grace_is_over = deadline + grace <= now + self.manifest.settings.keep;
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
    pub fn has_kept(&self, key: Key, now: Instant) -> bool {
        match key {
            Key::Tide(_, tide) => {
                let first_covered = self.covered.partition_point(|&(upto, _)| upto < tide);
                self.covered.get(first_covered).is_some_and(|&(_, deadline)| deadline <= now)
            }
            // A file without a deadline has had its time, or no reader ever heard of it.
            Key::File(name) => {
                self.replaced.get(&name).is_none_or(|&(deadline, _)| deadline <= now)
            }
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::Nonce;
    use tidemark_bucket::format::{Header, Settings};

    use super::*;

    #[test]
    fn a_long_keep_needs_few_deadlines_however_often_the_epoch_changes() {
        let (second, keep) = (Duration::from_secs(1), 3200);
        let settings =
            Settings { keep: keep * second, snapshot_every: second, ..Settings::default() };
        let (mut manifest, began) = (Manifest::new(Nonce(0), Nonce(0), settings), Instant::now());
        for tide in 2..3 * keep {
            let now = began + tide * second;
            let mut history = History::new(Arc::new(manifest.clone()), now - second);
            manifest.header = Arc::new(Header { tide: tide.into(), ..Header::first(Nonce(0)) });
            history.record(Arc::new(manifest.clone()), now);
            manifest.retention = history.retention(now);

            assert!(manifest.retention.tides.len() <= MAX_TIDE_DEADLINES as usize + 2);
            let has_kept = |age| history.has_kept(Key::Tide(Nonce(0), u64::from(tide - age)), now);
            assert!(tide < keep || !has_kept(keep - 1));
            assert!(tide < 2 * keep || has_kept(keep + keep / MAX_TIDE_DEADLINES));
        }
    }
}
