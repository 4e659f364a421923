//! A client's queries, scans of a range and lists of tables, and the liveness of indexes.

use std::time::Duration;

use tidemark_crdt::{RowValue, Text};
use tidemark_replica::{
    Error, Group, Groups, IndexDefinition, IndexState, Page, Pull, Query, RangeScan, ReadResult,
    Replica, Totals,
};

use super::{Client, Node, World};
use crate::oracle::{Oracle, WriteSet, first_page, is_same_value};
use crate::{Promise, Violation};

/// A page of a query. The oracle does not know how cursors are made, so all count as equal.
#[derive(Clone, Debug)]
pub struct QueryPage {
    /// The page's rows.
    pub rows: Vec<RowValue>,
    /// The cursor, if another page follows.
    pub next: Option<Text>,
}

impl PartialEq for QueryPage {
    fn eq(&self, other: &Self) -> bool {
        self.rows == other.rows && self.next.is_some() == other.next.is_some()
    }
}

/// A page of groups. Equal values count as the same, and so do all cursors.
#[derive(Clone, Debug)]
pub struct GroupPage {
    /// The page's groups.
    pub groups: Vec<Group>,
    /// The cursor, if another page follows.
    pub next: Option<String>,
}

impl PartialEq for GroupPage {
    fn eq(&self, other: &Self) -> bool {
        let is_same = |(a, b): (&Group, &Group)| {
            is_same_value(&a.value, &b.value) && *a == Group { value: a.value.clone(), ..b.clone() }
        };
        (self.groups.len(), self.next.is_some()) == (other.groups.len(), other.next.is_some())
            && self.groups.iter().zip(&other.groups).all(is_same)
    }
}

impl Client {
    /// Reads the first page of `query` from `index`, or the one that follows `previous`.
    pub async fn query(
        &mut self,
        node: &Node,
        (index, mut query): (&IndexDefinition, Query),
        previous: Option<&QueryPage>,
        pull: Pull,
    ) -> Result<ReadResult<QueryPage>, Error> {
        query.after = previous.and_then(|page| page.next.clone());
        let after = previous.and_then(|page| page.rows.last().cloned());
        let (wanted, fields) = (query.clone(), index.fields().to_vec());
        let max_size = self.max_page_size;
        let expect = move |oracle: &Oracle, writes: &WriteSet| {
            let all = oracle.matches((&wanted, &fields), after.as_ref(), writes);
            let (rows, has_more) = first_page(all, wanted.page_size(), max_size);
            QueryPage { rows, next: has_more.then(Text::default) }
        };
        let read = move |replica: Replica, call| async move {
            tracing::debug!("a {pull:?} {query:?}");
            let answer = replica.query(&query, &call).await?;
            Ok(answer.map(|Page { rows, next, .. }| QueryPage { rows, next }))
        };
        let answer = self.send_read(node, pull, read, expect).await?;
        self.oracle.lock().tally.queried_rows += answer.value.rows.len() as u64;
        Ok(answer)
    }

    /// Counts the rows of `query` in `index`.
    pub async fn count(
        &mut self,
        node: &Node,
        (index, query): (&IndexDefinition, Query),
        pull: Pull,
    ) -> Result<ReadResult<u64>, Error> {
        let (wanted, fields) = (query.clone(), index.fields().to_vec());
        let expect = move |oracle: &Oracle, writes: &WriteSet| {
            oracle.matches((&wanted, &fields), None, writes).len() as u64
        };
        let read = move |replica: Replica, call| async move {
            tracing::debug!("a {pull:?} count of {query:?}");
            replica.count(&query, &call).await
        };
        self.send_read(node, pull, read, expect).await
    }

    /// Adds up the rows of `query` in `index`.
    pub async fn sum(
        &mut self,
        node: &Node,
        (index, query): (&IndexDefinition, Query),
        pull: Pull,
    ) -> Result<ReadResult<Totals>, Error> {
        let (wanted, fields) = (query.clone(), index.fields().to_vec());
        let expect =
            move |oracle: &Oracle, writes: &WriteSet| oracle.totals((&wanted, &fields), writes);
        let read = move |replica: Replica, call| async move {
            tracing::debug!("a {pull:?} sum of {query:?}");
            replica.sum(&query, &call).await
        };
        let answer = self.send_read(node, pull, read, expect).await?;
        self.oracle.lock().tally.summed_rows += answer.value.count;
        Ok(answer)
    }

    /// Reads the first page of the groups of `query`, or the one that follows `previous`.
    pub async fn groups(
        &mut self,
        node: &Node,
        (index, mut query): (&IndexDefinition, Query),
        previous: Option<&GroupPage>,
        pull: Pull,
    ) -> Result<ReadResult<GroupPage>, Error> {
        query.after = previous.and_then(|page| page.next.as_deref()).map(Text::from);
        let after = previous.and_then(|page| page.groups.last()).map(|last| last.value.clone());
        let (wanted, fields) = (query.clone(), index.fields().to_vec());
        let expect = move |oracle: &Oracle, writes: &WriteSet| {
            let mut groups = oracle.groups((&wanted, &fields), after.as_ref(), writes);
            let next = (groups.len() > wanted.page_size()).then(String::new);
            groups.truncate(wanted.page_size());
            GroupPage { groups, next }
        };
        let read = move |replica: Replica, call| async move {
            tracing::debug!("{pull:?} groups of {query:?}");
            let answer = replica.groups(&query, &call).await?;
            Ok(answer.map(|Groups { groups, next }| GroupPage { groups, next }))
        };
        let answer = self.send_read(node, pull, read, expect).await?;
        let rows: u64 = answer.value.groups.iter().map(|group| group.count).sum();
        self.oracle.lock().tally.summed_rows += rows;
        Ok(answer)
    }

    /// Reads a page of a range of a table.
    pub async fn scan_range(
        &mut self,
        node: &Node,
        range: RangeScan,
        pull: Pull,
    ) -> Result<ReadResult<Page>, Error> {
        let wanted = range.clone();
        let max_size = self.max_page_size;
        let expect =
            move |oracle: &Oracle, writes: &WriteSet| oracle.range_page(&wanted, writes, max_size);
        let read = move |replica: Replica, call| async move {
            tracing::debug!("a {pull:?} {range:?}");
            replica.scan_range(&range, &call).await
        };
        self.send_read(node, pull, read, expect).await
    }

    /// Lists the tables that have a key with `prefix`.
    pub async fn tables(
        &mut self,
        node: &Node,
        prefix: &'static str,
        pull: Pull,
    ) -> Result<ReadResult<Vec<Text>>, Error> {
        let read = move |replica: Replica, call| async move { replica.tables(prefix, &call).await };
        self.send_read(node, pull, read, |oracle, writes| oracle.tables(prefix, writes)).await
    }
}

impl World {
    /// Checks that within `limit` every index of every running replica is ready.
    pub async fn indexes_ready_within(&self, limit: Duration) -> Result<(), Violation> {
        let all_ready = || {
            let statuses = self.replicas.iter().filter_map(Node::replica_status);
            let late = statuses.flat_map(|it| it.indexes).find(|it| it.state != IndexState::Ready);
            late.map_or(Ok(()), |index| Err(format!("an index is not ready: {index:?}")))
        };
        self.within(limit, Promise::Progress, all_ready).await
    }
}
