//! Queries of secondary indexes, and the list of tables.

use futures::stream;
use reqwest::Method;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::client::{Needs, json_body};
use crate::{Answer, Client, Error, Groups, Page, Pull, Query, Row, Rows, Totals};

/// What a query is answered with.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wanted {
    Rows,
    Count,
    Sum,
    Groups,
}

/// The first [`Page`] of a query, and where a live query of its rows begins.
#[derive(Deserialize)]
struct FirstPage {
    rows: Vec<Row>,
    #[serde(default)]
    too_large: Vec<String>,
    next: Option<String>,
    bookmark: Option<String>,
}

impl Client {
    /// As [`Self::query_page`], with the page's bookmark.
    pub(crate) async fn first_page(
        &mut self,
        query: &Query,
        pull: Pull,
    ) -> Result<Answer<(Page, Option<String>)>, Error> {
        let answer = self.send_query(query.clone(), Wanted::Rows, pull).await?;
        Ok(answer.map(|FirstPage { rows, too_large, next, bookmark }| {
            (Page { rows, too_large, next }, bookmark)
        }))
    }

    /// One page of the rows that `query` asks for, at one version. It goes to the nearest replica
    /// that has the index.
    pub async fn query_page(&mut self, query: &Query, pull: Pull) -> Result<Answer<Page>, Error> {
        self.send_query(query.clone(), Wanted::Rows, pull).await
    }

    /// Every row that `query` asks for, fetched a page at a time, as [`Self::scan`] does. A row whose
    /// indexed values change between two pages may come twice, or not at all.
    pub fn query(&mut self, query: Query, pull: Pull) -> Rows<'_> {
        let start = (self, Some(query), pull);
        Rows::new(stream::try_unfold(start, |(client, query, pull)| async move {
            let Some(query) = query else { return Ok(None) };
            let page = client.query_page(&query, pull).await?;
            let rest = page.value.next.as_deref().map(|cursor| query.after(cursor));
            let rows = page.map(|page| page.into_rows_by(|_, _| true));
            Ok(Some((rows, (client, rest, pull.for_later_pages()))))
        }))
    }

    /// The number of rows that `query` asks for, at one version.
    pub async fn count(&mut self, query: &Query, pull: Pull) -> Result<Answer<u64>, Error> {
        #[derive(Deserialize)]
        struct Counted {
            count: u64,
        }
        Ok(self
            .send_query(query.clone(), Wanted::Count, pull)
            .await?
            .map(|Counted { count }| count))
    }

    /// That number, and the exact sums of the fields that `query` names with [`Query::sum`].
    pub async fn sum(&mut self, query: &Query, pull: Pull) -> Result<Answer<Totals>, Error> {
        if query.sum.is_none() {
            return Err(Error::Usage("name the fields to add up with `Query::sum`".into()));
        }
        self.send_query(query.clone(), Wanted::Sum, pull).await
    }

    /// One page of counts, and of any sums, for each value of the first field that `query` leaves open.
    pub async fn groups(&mut self, query: &Query, pull: Pull) -> Result<Answer<Groups>, Error> {
        self.send_query(query.clone(), Wanted::Groups, pull).await
    }

    /// The names of the tables that have any row, in order.
    pub async fn tables(&mut self, pull: Pull) -> Result<Answer<Vec<String>>, Error> {
        #[derive(Deserialize)]
        struct Listed {
            tables: Vec<String>,
        }
        let answer = self.send_read(Method::GET, "/v1/tables", pull, |request| request).await?;
        Ok(answer.map(|Listed { tables }| tables))
    }

    async fn send_query<T: DeserializeOwned>(
        &mut self,
        mut query: Query,
        wanted: Wanted,
        pull: Pull,
    ) -> Result<Answer<T>, Error> {
        query.check_values().map_err(|why| Error::Usage(why.to_string()))?;
        (query.count, query.group) = (wanted != Wanted::Rows, wanted == Wanted::Groups);
        query.sum.take_if(|_| matches!(wanted, Wanted::Rows | Wanted::Count));
        let index = format!("{}.{}", query.table, query.index);
        let needs = match wanted {
            Wanted::Rows | Wanted::Count => Needs::Index(&index),
            Wanted::Sum | Wanted::Groups => Needs::Totals(&index),
        };
        self.send_read_of(needs, Method::POST, "/v1/query", pull, json_body(&query)).await
    }
}
