//! Keeping the shortest-lived SSTs of a view in memory, so that a sweep cannot stop its walk.
//!
//! A walk fetches blocks as it reaches them, and tides and young runs may be swept before then. A
//! walk that this keeps happening to therefore begins by fetching those SSTs whole, all at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use tidemark_bucket::sst::{InMemorySst, KeyRange, Layer, Source};
use tidemark_bucket::{ObjectKey, Result};

use crate::Reservation;
use crate::admission::memory::{Held, Priority, buffer_or_stop};
use crate::cache::{Metered, View};
use crate::shared::Shared;

/// The most bytes to preload after two restarts. Each further restart allows four times as many.
const FIRST_ALLOWANCE: u64 = 8 << 20;
/// They stop growing here, or at half of the memory for answers if that is more.
const MAX_ALLOWANCE: u64 = 32 << 20;
/// After this many restarts a walk tries again without preloading, in case the link is too slow.
const CYCLE: u32 = 8;

pub(super) struct Preloaded {
    ssts: BTreeMap<ObjectKey, Arc<InMemorySst>>,
    _memory: (Reservation, Option<Held>),
}

impl Preloaded {
    /// Fetches SSTs of `view` that may have any of `keys`, youngest first, for a walk that has had
    /// to begin again `restarts` times. A walk that `is_metered` waits for the memory, as for that
    /// of its rows. Any other takes only what is free now.
    pub async fn fetch(
        shared: &Shared,
        view: &View,
        keys: &KeyRange,
        restarts: u32,
        is_metered: bool,
    ) -> Result<Self> {
        let (mut memory, mut total) = (shared.answers.empty(Priority::Request), 0);
        // One restart may be chance, as when the view was old already.
        let Some(growth) = (restarts % CYCLE).checked_sub(2) else {
            return Ok(Self { ssts: BTreeMap::new(), _memory: (memory, None) });
        };
        let most = MAX_ALLOWANCE.max(shared.config.answer_memory / 2);
        let allowance = (FIRST_ALLOWANCE << (2 * growth)).min(most);
        let youngest_first = view.tides.iter().rev().chain(view.snapshot.youngest_files(keys));
        let mut fetches = Vec::new();
        for sst in youngest_first.filter(|sst| !sst.is_on_disk()) {
            let with_this = total + sst.object_size();
            if with_this <= allowance && (is_metered || memory.resize(with_this as usize)) {
                total = with_this;
                fetches.push(sst.whole());
            }
        }
        let held = buffer_or_stop(total as usize).await;
        let ssts = try_join_all(fetches).await?.into_iter().map(|it| (it.sst().key, it)).collect();
        Ok(Self { ssts, _memory: (memory, Some(held)) })
    }

    /// `layer`, with the preloaded SSTs in place of its own.
    pub fn apply(&self, layer: Layer) -> Layer {
        if self.ssts.is_empty() {
            return layer;
        }
        let source = |source: &Arc<dyn Source>| match self.ssts.get(&source.sst().key) {
            Some(sst) if source.is_metered() => Metered::source(sst.clone()),
            Some(sst) => sst.clone(),
            None => source.clone(),
        };
        Layer { sources: layer.sources.iter().map(source).collect(), ..layer }
    }
}
