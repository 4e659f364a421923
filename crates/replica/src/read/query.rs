//! Queries: finding, counting and adding up rows by a secondary index.
//!
//! The index, the layers and the own writes are taken under one hold of the lock. The index lacks
//! the own writes, so each query adds their changes for itself (rule I3 in `docs/protocol.md`).

use tidemark_api::{Groups, Query, Totals};
use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::{Invalid, RowKey};
use tidemark_index::{IndexDefinition, Indexes, Overlay, Reader, Selection};
use tokio::time::{Instant, timeout_at};

use super::page::{Collector, Page};
use super::pinned::{PinnedRows, ROWS_PER_LOOKUP};
use super::{RowList, answer, batch_estimate, read_when_fresh};
use crate::admission::memory::{Priority, charge_or_stop, refund};
use crate::index::projected_rows;
use crate::rows::read_view;
use crate::shared::Shared;
use crate::state::OwnOp;
use crate::{Error, ReadResult, Replica, RequestOptions};

impl Replica {
    /// One page of the rows that `query` asks for, at one version.
    pub async fn query(
        &self,
        query: &Query,
        options: &RequestOptions,
    ) -> Result<ReadResult<Page>, Error> {
        self.query_into(query, options).await
    }

    /// As [`Self::query`], with the rows in the form `R`.
    pub async fn query_into<R: RowList>(
        &self,
        query: &Query,
        options: &RequestOptions,
    ) -> Result<ReadResult<Page<R>>, Error> {
        let call = Call::new(&self.shared, query, Selection::new, options)?;
        let estimate = batch_estimate(query.page_size(), usize::MAX, Priority::Request);
        read_when_fresh(&self.shared, options, call.deadline, Some(estimate), || call.page()).await
    }

    /// The number of rows that `query` asks for, at one version. Its limit does not apply.
    pub async fn count(
        &self,
        query: &Query,
        options: &RequestOptions,
    ) -> Result<ReadResult<u64>, Error> {
        let call = Call::new(&self.shared, query, Selection::new, options)?;
        let estimate = batch_estimate(ROWS_PER_LOOKUP, usize::MAX, Priority::Request);
        read_when_fresh(&self.shared, options, call.deadline, Some(estimate), || call.count()).await
    }

    /// The same number, and the exact sums of the fields that `query` names with [`Query::sum`].
    pub async fn sum(
        &self,
        query: &Query,
        options: &RequestOptions,
    ) -> Result<ReadResult<Totals>, Error> {
        let call = Call::new(&self.shared, query, Selection::new, options)?;
        let estimate = batch_estimate(ROWS_PER_LOOKUP, usize::MAX, Priority::Request);
        read_when_fresh(&self.shared, options, call.deadline, Some(estimate), || call.sum()).await
    }

    /// One page of such totals, for each value of the first field that `query` leaves open.
    pub async fn groups(
        &self,
        query: &Query,
        options: &RequestOptions,
    ) -> Result<ReadResult<Groups>, Error> {
        let call = Call::new(&self.shared, query, Selection::of_groups, options)?;
        let estimate = batch_estimate(ROWS_PER_LOOKUP, usize::MAX, Priority::Request);
        read_when_fresh(&self.shared, options, call.deadline, Some(estimate), || call.groups())
            .await
    }

    /// Whether the replica was started with this index, be it ready or not.
    pub fn has_index(&self, table: &str, index: &str) -> bool {
        find_index(&self.shared, table, index).is_ok()
    }
}

/// The replica's indexes, and the definition of the one with this name.
pub(crate) fn find_index<'a>(
    shared: &'a Shared,
    table: &str,
    index: &str,
) -> Result<(&'a Indexes, &'a IndexDefinition), Error> {
    let found = shared.indexes.as_deref().and_then(|it| Some((it, it.definition(table, index)?)));
    found.ok_or_else(|| {
        Error::NoIndex(format!("this replica was not started with `--index {table}.{index}=…`"))
    })
}

/// A valid query for an index that this replica has.
struct Call<'a> {
    shared: &'a Shared,
    indexes: &'a Indexes,
    definition: &'a IndexDefinition,
    selection: Selection,
    /// The keys that the query's rows can have.
    keys: KeyRange,
    limit: usize,
    options: &'a RequestOptions,
    deadline: Instant,
}

/// The index and the rows at the version of an answer.
type Pinned<'a> = (Reader<'a>, PinnedRows, ReadResult<()>);

impl<'a> Call<'a> {
    fn new(
        shared: &'a Shared,
        query: &Query,
        select: fn(&IndexDefinition, &Query) -> Result<Selection, Invalid>,
        options: &'a RequestOptions,
    ) -> Result<Self, Error> {
        query.check()?;
        let Query { table, index, prefix, .. } = query;
        let (indexes, definition) = find_index(shared, table, index)?;
        Ok(Self {
            shared,
            indexes,
            definition,
            selection: select(definition, query)?,
            keys: KeyRange::with_prefix(RowKey::prefix(table, prefix)?.as_bytes()),
            limit: query.page_size(),
            options,
            deadline: options.deadline(),
        })
    }

    /// Here and below, `None` means that the query must begin again at a newer version.
    async fn page<R: RowList>(&self) -> Result<Option<ReadResult<Page<R>>>, Error> {
        let Some((reader, rows, answer)) = self.pin()? else { return Ok(None) };
        let own = Overlay::new(&self.selection, self.limit);
        let Some(own) = self.with_own_writes(own, &rows).await? else { return Ok(None) };
        let page = self.in_time(reader.first(own)).await?;
        let entries = page.in_order();
        let keys: Vec<_> = entries.iter().filter_map(|it| self.selection.row_of(it)).collect();

        let mut collector = Collector::<R>::new(self.limit, self.shared);
        let fetch = rows.visit(self.shared, &keys, &mut collector);
        let Some(has_all) = read_view(self.shared, &rows.view, self.deadline, fetch).await? else {
            return Ok(None);
        };
        if has_all && collector.len() < entries.len() {
            return Err(Error::NoIndex(reader.discard("it named a row that does not exist")));
        }
        let has_more = page.has_more || collector.len() < entries.len();
        let last = entries.iter().take(collector.len()).next_back().filter(|_| has_more);
        let next = last.map(|entry| self.selection.cursor_after(entry));
        Ok(Some(answer.map(|()| Page { next, ..collector.into_page() })))
    }

    async fn count(&self) -> Result<Option<ReadResult<u64>>, Error> {
        let Some((reader, rows, answer)) = self.pin()? else { return Ok(None) };
        let own = Overlay::new(&self.selection, 0);
        let Some(own) = self.with_own_writes(own, &rows).await? else { return Ok(None) };
        let count = self.in_time(reader.count(own)).await?;
        Ok(Some(answer.map(|()| count)))
    }

    async fn sum(&self) -> Result<Option<ReadResult<Totals>>, Error> {
        let Some((reader, rows, answer)) = self.pin()? else { return Ok(None) };
        let own = Overlay::for_totals(&self.selection);
        let Some(own) = self.with_own_writes(own, &rows).await? else { return Ok(None) };
        let totals = self.in_time(reader.totals(own)).await?.map_err(sum_too_large)?;
        Ok(Some(answer.map(|()| totals)))
    }

    async fn groups(&self) -> Result<Option<ReadResult<Groups>>, Error> {
        let Some((reader, rows, answer)) = self.pin()? else { return Ok(None) };
        let own = Overlay::for_totals(&self.selection);
        let Some(own) = self.with_own_writes(own, &rows).await? else { return Ok(None) };
        let groups = self.in_time(reader.groups(own, self.limit)).await?.map_err(sum_too_large)?;
        Ok(Some(answer.map(|()| groups)))
    }

    fn pin(&self) -> Result<Option<Pinned<'a>>, Error> {
        let state = self.shared.lock();
        let Some(answer) = answer(self.shared, &state, self.options, ()) else { return Ok(None) };
        let reader = self.indexes.reader(self.definition, state.header().id());
        Ok(Some((reader.map_err(Error::NoIndex)?, PinnedRows::new(&state, &self.keys), answer)))
    }

    async fn with_own_writes<'b>(
        &'b self,
        changes: Overlay<'b>,
        rows: &'b PinnedRows,
    ) -> Result<Option<Overlay<'b>>, Error> {
        read_view(self.shared, &rows.view, self.deadline, self.add_own_writes(changes, rows)).await
    }

    /// Adds what the own writes among `rows` change to `changes`.
    async fn add_own_writes<'b>(
        &'b self,
        mut changes: Overlay<'b>,
        rows: &'b PinnedRows,
    ) -> tidemark_bucket::Result<Overlay<'b>> {
        let recent = self.indexes.recent_rows();
        let fields = self.indexes.fields_of(self.definition.table());
        let mut own = rows.own.iter().peekable();
        while own.peek().is_some() {
            let with_layer = |(key, ops)| (key, OwnOp::layer(ops, rows.tide).projected(&fields));
            let mut layers: Vec<_> = own.by_ref().take(ROWS_PER_LOOKUP).map(with_layer).collect();
            layers.retain(|(_, layer)| !layer.is_empty());
            let keys: Vec<_> = layers.iter().map(|(key, _)| *key).collect();
            let old_rows = projected_rows(recent, (&rows.view, rows.tide), &keys, &fields).await?;
            for ((key, layer), old) in layers.into_iter().zip(old_rows) {
                let (old, was_recent) = old.await?;
                if !was_recent {
                    recent.insert(key, rows.tide, &old);
                }
                let mut new = old.clone();
                new.join(layer, 0);
                let before = changes.memory();
                changes.change(key, &old, &new);
                refund(before.saturating_sub(changes.memory()));
                charge_or_stop(changes.memory().saturating_sub(before)).await;
            }
            // A replica that is behind has many such rows, and its tides must not wait for them.
            if own.peek().is_some() {
                tokio::task::yield_now().await;
            }
        }
        Ok(changes)
    }

    async fn in_time<T>(
        &self,
        search: impl Future<Output = Result<T, String>>,
    ) -> Result<T, Error> {
        timeout_at(self.deadline, search).await.map_err(|_| Error::Timeout)?.map_err(Error::NoIndex)
    }
}

fn sum_too_large(why: Invalid) -> Error {
    Error::SumTooLarge(why.to_string())
}
