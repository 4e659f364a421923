//! What the epoch has published lately, which tells whether `keep` has passed. No I/O.
//!
//! This only ever delays a delete that the rules allow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{File, Manifest};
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

pub(super) struct History {
    pub manifest: Arc<Manifest>,
    claimed_at: Instant,
    /// The last tide in each manifest, back to the newest manifest that is older than `keep`.
    covered: VecDeque<(TideNo, Instant)>,
    /// The files that left the manifest and are still being kept, with when that was and their size.
    replaced: BTreeMap<FileName, (Instant, u64)>,
}

impl History {
    /// Nothing is known of what came before, so all of it counts as having just happened.
    pub fn new(claimed: Arc<Manifest>, now: Instant) -> Self {
        let covered = [(claimed.header.tide, now)].into();
        Self { manifest: claimed, claimed_at: now, covered, replaced: BTreeMap::new() }
    }

    pub fn record(&mut self, manifest: Arc<Manifest>, now: Instant) {
        let is_old = |at: Instant| now - at >= manifest.settings.keep.max(LEAST_KEEP);
        self.covered.push_back((manifest.header.tide, now));
        while self.covered.get(1).is_some_and(|&(_, at)| is_old(at)) {
            self.covered.pop_front();
        }
        let named: BTreeSet<_> = manifest.files().map(|file| file.name).collect();
        let replaced = self.manifest.files().filter(|file| !named.contains(&file.name));
        self.replaced.extend(replaced.map(|file| (file.name, (now, file.size()))));
        self.replaced.retain(|_, (at, _)| !is_old(*at));
        self.manifest = manifest;
        self.limit_replaced(now);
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
        for ((at, size), name) in newest_first {
            total += size;
            if total > allowed && now - at >= grace {
                self.replaced.remove(&name);
            }
        }
    }

    /// Whether a superseded object has been kept for long enough.
    pub fn has_kept(&self, key: Key, now: Instant) -> bool {
        let is_old = |at: Instant| now - at >= self.manifest.settings.keep;
        match key {
            Key::Tide(_, tide) => {
                let first_covered = self.covered.partition_point(|&(upto, _)| upto < tide);
                let covered = self.covered.get(first_covered);
                covered.is_some_and(|&(_, at)| is_old(at) && now - at >= LEAST_KEEP)
            }
            Key::File(name) => match self.replaced.get(&name) {
                Some(&(at, _)) => is_old(at),
                // It has had its time, or was merged away before any reader heard of it.
                None => name.epoch == self.manifest.epoch || is_old(self.claimed_at),
            },
            _ => true,
        }
    }
}
