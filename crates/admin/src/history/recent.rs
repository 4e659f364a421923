//! The deltas of the latest tides, against which those of the next one are judged.
//!
//! A write can lose only to what it had not seen, and those writes only to what they had not seen. So
//! this much of a row's past shows which writes take effect, and no snapshot is needed. Only ranks need
//! [the whole row](WholeRows).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidemark_bucket::format::{Tide, TideHeader};
use tidemark_crdt::{ElementRange, Row, RowKey, Span, TideNo};
use tidemark_places::Places;

use super::changes::{for_each_block, row_key};
use super::tides::Tides;
use super::whole_rows::WholeRows;
use crate::{Error, Result, Selection};

pub(super) struct Recent<'a> {
    places: &'a Places,
    /// The newest tide of the database.
    head: Arc<TideHeader>,
    selection: &'a Selection,
    /// The deltas of all later tides so far are here. Earlier ones are read when they are needed.
    after: TideNo,
    deltas: BTreeMap<RowKey, BTreeMap<TideNo, Row>>,
    /// Oldest first.
    tides: VecDeque<Held>,
    /// The last tide that was pushed.
    last: TideNo,
    /// Opened by the first row with a rank.
    whole: Option<WholeRows>,
}

struct Held {
    tide: TideNo,
    tidemark: TideNo,
    keys: Vec<RowKey>,
}

impl<'a> Recent<'a> {
    pub fn after(
        after: TideNo,
        places: &'a Places,
        head: Arc<TideHeader>,
        selection: &'a Selection,
    ) -> Self {
        let (deltas, tides) = Default::default();
        Self { places, head, selection, after, deltas, tides, last: after, whole: None }
    }

    /// Fetches at once the whole rows that [`Self::beneath`] will need for the next tide's `deltas`.
    pub async fn prefetch(&mut self, deltas: &[(RowKey, Row)]) -> Result<()> {
        let keys =
            Vec::from_iter(deltas.iter().filter(|it| it.1.has_ranks()).map(|it| it.0.clone()));
        if keys.is_empty() { Ok(()) } else { self.whole_rows(self.last).await?.fetch(keys).await }
    }

    async fn whole_rows(&mut self, upto: TideNo) -> Result<&mut WholeRows> {
        // The tides after the last that was pushed have no rows.
        let tide = upto.min(self.last);
        let rows = match self.whole.take().filter(|it| it.tide == tide) {
            Some(rows) => rows,
            None => Box::pin(WholeRows::open(self.places, self.selection, tide)).await?,
        };
        Ok(self.whole.insert(rows))
    }

    /// As much of the row `key` at the tide `upto` as decides what becomes of the `deltas` after it.
    pub async fn beneath(&mut self, key: &RowKey, deltas: &[&Row], upto: TideNo) -> Result<Row> {
        if !deltas.iter().any(|it| it.has_ranks()) {
            let row = self.unseen(key, deltas, upto).await?;
            if !row.has_ranks() {
                return Ok(row);
            }
        }
        self.whole_rows(upto).await?.get(key).await
    }

    /// The part of that row which the `deltas` have not seen, and what that part had not seen.
    async fn unseen(&mut self, key: &RowKey, deltas: &[&Row], upto: TideNo) -> Result<Row> {
        let mut row = Row::default();
        let Some(seen) = deltas.iter().filter_map(|it| it.oldest_seen()).min() else {
            return Ok(row);
        };
        self.reach_back(seen, upto).await?;
        let unseen = self.deltas_of(key, Span { after: seen, upto });
        let after = unseen.filter_map(Row::oldest_seen).fold(seen, TideNo::min);
        self.reach_back(after, upto).await?;
        self.deltas_of(key, Span { after, upto }).for_each(|delta| row.join(delta.clone(), 0));
        Ok(row)
    }

    /// Takes the `deltas` of the next tide, and forgets what no later one can need.
    pub fn push(&mut self, header: &TideHeader, deltas: Vec<(RowKey, Row)>) {
        let current = self.whole.take().filter(|it| it.tide == self.last);
        (self.whole, self.last) = (current.and_then(|it| it.after(header, &deltas)), header.tide);
        let held = self.hold(header, deltas);
        self.tides.push_back(held);
        let seen_by_all = self.tides.iter().take_while(|it| it.tide <= header.tidemark).last();
        let unneeded = seen_by_all.map_or(0, |it| it.tidemark);
        while let Some(Held { tide, keys, .. }) = self.tides.pop_front_if(|it| it.tide <= unneeded)
        {
            for key in keys {
                let of_row = self.deltas.get_mut(&key).expect("a held tide's rows are here");
                of_row.remove(&tide);
                if of_row.is_empty() {
                    self.deltas.remove(&key);
                }
            }
            self.after = tide;
        }
    }

    fn hold(&mut self, header: &TideHeader, deltas: Vec<(RowKey, Row)>) -> Held {
        let mut held = Held { tide: header.tide, tidemark: header.tidemark, keys: Vec::new() };
        for (key, delta) in deltas {
            self.deltas.entry(key.clone()).or_default().insert(held.tide, delta);
            held.keys.push(key);
        }
        held
    }

    fn deltas_of(&self, key: &RowKey, span: Span) -> impl Iterator<Item = &Row> {
        let later = self.deltas.get(key).into_iter().flat_map(move |it| it.range(span.after + 1..));
        later.take_while(move |it| *it.0 <= span.upto).map(|it| it.1)
    }

    /// Reads the tides after `after` that are not here, for a write that follows the tide `upto`.
    async fn reach_back(&mut self, after: TideNo, upto: TideNo) -> Result<()> {
        // The first tide has no write.
        let after = after.max(1);
        if after >= self.after {
            return Ok(());
        }
        let mut tides = Tides::of_chain(self.places, &self.head, Span { after, upto: self.after });
        let explain = |error| match error {
            Error::NotKept(why) => Error::NotKept(format!(
                "a write may have lost to an earlier one, and {why}; begin with tide:{} or later",
                upto + 1
            )),
            other => other,
        };
        let mut earlier = VecDeque::new();
        while let Some(tide) = tides.next().await.map_err(explain)? {
            earlier.push_back(self.hold(&tide.header, deltas_in(&tide, self.selection)?));
        }
        earlier.append(&mut self.tides);
        (self.tides, self.after) = (earlier, after);
        Ok(())
    }
}

/// The delta of each of `rows` in `tide`.
pub(super) fn deltas_in(tide: &Tide, rows: &Selection) -> Result<Vec<(RowKey, Row)>> {
    let mut deltas = Vec::new();
    for_each_block(tide, rows, |sst, block| {
        for at in (0..block.count()).filter(|&at| rows.contains(block.key(at))) {
            let delta = sst.row(&block.value(at), &ElementRange::ALL)?;
            deltas.push((row_key(sst, block.key(at))?, delta));
        }
        Ok(())
    })?;
    Ok(deltas)
}

/// The whole `row`, with `delta` on top.
pub(super) fn joined(row: &Row, delta: &Row) -> Row {
    let mut joined = row.clone();
    joined.join(delta.clone(), 0);
    joined
}
