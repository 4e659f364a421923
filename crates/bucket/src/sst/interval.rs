//! A delta-interval: consecutive tides, as the input of a fold.

use std::sync::Arc;

use tidemark_crdt::{Span, TideNo};

use super::{Layer, Source};
use crate::ObjectKey;
use crate::format::Tide;

/// The rows of every tide in a span, each tide exactly once (rule G1 in `docs/protocol.md`).
///
/// Joining is not idempotent: a tide that is folded twice counts its increments twice, and no later
/// check can detect that. So every fold takes its tides in this form, and the methods that add a
/// tide panic, in release builds too, unless it is the next one.
#[derive(Clone)]
pub struct TideInterval {
    span: Span,
    layers: Vec<Layer>,
}

impl TideInterval {
    /// An empty interval. The first tide to add is the one after `tide`.
    pub fn after(tide: TideNo) -> Self {
        Self { span: Span { after: tide, upto: tide }, layers: Vec::new() }
    }

    /// The tides added so far.
    pub fn span(&self) -> Span {
        self.span
    }

    /// One layer for each added tide that has rows, oldest first.
    pub fn layers(&self) -> &[Layer] {
        &self.layers
    }

    /// The stored bytes of all layers.
    pub fn size(&self) -> u64 {
        let sources = self.layers.iter().flat_map(|layer| layer.sources.iter());
        sources.map(|source| source.sst().meta.size()).sum()
    }

    /// Adds the next tide.
    pub fn push(&mut self, tide: &Tide) {
        match &tide.rows {
            Some(rows) => self.push_rows(rows.clone()),
            None => self.push_empty(Span { after: tide.header.tide - 1, upto: tide.header.tide }),
        }
    }

    /// Adds a later tide. Those in between must have no rows.
    pub fn push_after_empty(&mut self, tide: &Tide) {
        self.push_empty(Span { after: self.span.upto, upto: tide.header.tide - 1 });
        self.push(tide);
    }

    /// Adds the rows of the next tide. The tide's number is taken from the SST's key, which the
    /// SST's checksums cover.
    pub fn push_rows(&mut self, rows: Arc<dyn Source>) {
        let key = rows.sst().key;
        let ObjectKey::Tide(_, tide) = key else { panic!("{key} is not a tide") };
        self.extend(Span { after: tide - 1, upto: tide });
        self.layers.push(Layer::of_sst(rows));
    }

    /// Adds the next tides, none of which has rows.
    pub fn push_empty(&mut self, tides: Span) {
        self.extend(tides);
    }

    fn extend(&mut self, tides: Span) {
        let (first, next) = (tides.after + 1, self.span.upto + 1);
        assert!(first >= next, "tide {first} would be folded twice; the next is {next}");
        assert!(first <= next, "tide {next} would be skipped; tide {first} came in its place");
        assert!(tides.after <= tides.upto, "{tides:?} goes backward");
        self.span.upto = tides.upto;
    }
}
