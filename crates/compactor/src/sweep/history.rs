//! What the epoch has published lately, which tells whether `keep` has passed. No I/O.
//!
//! This only ever delays a delete that the rules allow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tidemark_bucket::format::Manifest;
use tidemark_bucket::{FileName, Key};
use tidemark_crdt::TideNo;
use tokio::time::Instant;

pub(super) struct History {
    pub manifest: Arc<Manifest>,
    claimed_at: Instant,
    /// The last tide in each manifest, back to the newest manifest that is older than `keep`.
    covered: VecDeque<(TideNo, Instant)>,
    /// The files that left the manifest within the last `keep`.
    replaced: BTreeMap<FileName, Instant>,
}

impl History {
    /// Nothing is known of what came before, so all of it counts as having just happened.
    pub fn new(claimed: Arc<Manifest>, now: Instant) -> Self {
        let covered = [(claimed.header.tide, now)].into();
        Self { manifest: claimed, claimed_at: now, covered, replaced: BTreeMap::new() }
    }

    pub fn record(&mut self, manifest: Arc<Manifest>, now: Instant) {
        let is_old = |at: Instant| now - at >= manifest.settings.keep;
        self.covered.push_back((manifest.header.tide, now));
        while self.covered.get(1).is_some_and(|&(_, at)| is_old(at)) {
            self.covered.pop_front();
        }
        let named: BTreeSet<_> = manifest.files().map(|file| file.name).collect();
        let replaced = self.manifest.files().filter(|file| !named.contains(&file.name));
        self.replaced.extend(replaced.map(|file| (file.name, now)));
        self.replaced.retain(|_, at| !is_old(*at));
        self.manifest = manifest;
    }

    /// Whether a superseded object has been kept for long enough.
    pub fn has_kept(&self, key: Key, now: Instant) -> bool {
        let is_old = |at: Instant| now - at >= self.manifest.settings.keep;
        match key {
            Key::Tide(_, tide) => {
                let first_covered = self.covered.partition_point(|&(upto, _)| upto < tide);
                self.covered.get(first_covered).is_some_and(|&(_, at)| is_old(at))
            }
            Key::File(name) => match self.replaced.get(&name) {
                Some(&at) => is_old(at),
                // One of ours was replaced long ago, or merged away before any reader heard of it.
                None => name.epoch == self.manifest.epoch || is_old(self.claimed_at),
            },
            _ => true,
        }
    }
}
