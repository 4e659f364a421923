//! A query's result that is kept current: the query, and then a watch from its tide on.

use std::collections::{BTreeMap, BTreeSet};

use tokio::task::JoinSet;

use crate::{Change, Client, Error, Event, Pull, Query, Row, Watch};

const PAGE_SIZE: usize = 1000;

/// The rows that match a query, as of the last event. It moves to another replica when its own
/// fails, and misses nothing.
///
/// Its client's later calls see all that it has shown. But it may be behind those calls, and show
/// the client's own write only a tide later.
#[derive(Debug)]
pub struct LiveQuery {
    client: Client,
    query: Query,
    state: State,
    /// The next state, after a reset. It is a task of its own, or a caller who keeps cancelling
    /// `next` would restart it each time.
    restarting: JoinSet<Result<State, Error>>,
    must_restart: bool,
}

#[derive(Debug)]
struct State {
    rows: BTreeMap<String, Row>,
    too_large: BTreeSet<String>,
    watch: Watch,
}

impl Client {
    /// Reads every row that `query` selects, and then follows them. The query's order, limit and
    /// cursor do not apply, and `pull` concerns only the start.
    pub async fn live_query(&self, query: &Query, pull: Pull) -> Result<LiveQuery, Error> {
        let mut query = query.clone().limit(PAGE_SIZE);
        query.after = None;
        let state = State::load(self.in_same_session(), query.clone(), pull).await?;
        let client = self.in_same_session();
        Ok(LiveQuery { client, query, state, restarting: JoinSet::new(), must_restart: false })
    }

    fn in_same_session(&self) -> Self {
        Self { fleet: self.fleet.clone(), session: self.session.clone() }
    }
}

impl LiveQuery {
    /// The rows that match, by their keys.
    pub fn rows(&self) -> &BTreeMap<String, Row> {
        &self.state.rows
    }

    /// The keys of the other rows that match, which are too large to be sent.
    pub fn too_large(&self) -> &BTreeSet<String> {
        &self.state.too_large
    }

    /// Waits until the rows have changed, and says how. Safe to cancel.
    ///
    /// A change without a row means that the row no longer matches. After [`Event::Reset`] all rows
    /// have been read again. After an error, calling it again goes on from the same place.
    pub async fn next(&mut self) -> Result<Event, Error> {
        while !self.must_restart {
            match self.state.watch.next().await? {
                Event::Reset => self.must_restart = true,
                event if self.state.apply(&event) => return Ok(event),
                _ => {}
            }
        }
        if self.restarting.is_empty() {
            let (client, query) = (self.client.in_same_session(), self.query.clone());
            self.restarting.spawn(State::load(client, query, Pull::Recent));
        }
        let ended = self.restarting.join_next().await.expect("a restart is under way");
        self.state =
            ended.map_err(|why| Error::Usage(format!("the query was stopped: {why}")))??;
        self.must_restart = false;
        Ok(Event::Reset)
    }
}

impl State {
    async fn load(mut client: Client, query: Query, pull: Pull) -> Result<Self, Error> {
        let (mut rows, mut too_large) = (BTreeMap::new(), BTreeSet::new());
        let first = client.first_page(&query, pull).await?;
        let (since, (mut page, bookmark)) = (first.version.tide, first.value);
        loop {
            // A row that moves between two pages may be on both.
            for row in page.rows {
                too_large.remove(&row.key);
                rows.insert(row.key.clone(), row);
            }
            for key in page.too_large {
                rows.remove(&key);
                too_large.insert(key);
            }
            let Some(next) = page.next else { break };
            let rest = query.clone().after(&next);
            page = client.query_page(&rest, pull.for_later_pages()).await?.value;
        }
        let watch = Watch::of_query(&client, &query, since, bookmark.as_deref()).await?;
        Ok(Self { rows, too_large, watch })
    }

    /// Returns false if `event` only says that a row does not match, which had not matched before.
    fn apply(&mut self, event: &Event) -> bool {
        match event {
            Event::Change(Change { key, row: Some(row), .. }) => {
                self.too_large.remove(key);
                self.rows.insert(key.clone(), row.clone());
                true
            }
            Event::Change(Change { key, .. }) => {
                self.rows.remove(key).is_some() || self.too_large.remove(key)
            }
            Event::TooLarge(row) => {
                self.rows.remove(&row.key);
                self.too_large.insert(row.key.clone());
                true
            }
            Event::Key(_) | Event::Reset => false,
        }
    }
}
