//! A change feed that fails over between replicas.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use reqwest::Response;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::client::table_path;
use crate::events::{Decoder, Message};
use crate::fleet::{Access, Attempt, ExpectedLatency, Fleet, check_token};
use crate::outdated::{Pending, Reader};
use crate::session::Session;
use crate::{Client, Error, Query, Row, Version};

/// A replica sends a heartbeat every five seconds. A replica that has missed two is paused or dead.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(12);
/// Keeps a replica that accepts a watch and drops it at once from being asked in a tight loop.
const MIN_RECONNECT_INTERVAL: Duration = Duration::from_millis(250);
/// How long to collect further events, so that one read serves them all.
const COLLECT_TIME: Duration = Duration::from_millis(2);

/// An event of a [`Watch`].
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly every event is the large one")]
pub enum Event {
    /// A row was written to. Quick changes may come as one, and one may come twice.
    Change(Change),
    /// A row was written to that is over 64 MiB, or too large to fetch in time. Read it with
    /// [`Client::fields`](crate::Client::fields).
    TooLarge(TooLarge),
    /// A row was written to. [`Client::watch_keys`] returns this in place of the two above.
    Key(KeyChange),
    /// Changes were missed. Read the rows again, in the watch's session or with
    /// [`Pull::Strong`](crate::Pull::Strong); the watch goes on from here.
    Reset,
}

/// A row, as it is after a change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    /// The row's table.
    pub table: String,
    /// The row's key.
    pub key: String,
    /// The row as it is now, or `None` if it no longer exists.
    pub row: Option<Row>,
    /// The version at which the row was read.
    pub version: Version,
}

/// Names a row that has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyChange {
    /// The row's table.
    pub table: String,
    /// The row's key.
    pub key: String,
    /// A version that includes the change.
    pub version: Version,
}

/// Names a row that has changed, and is too large to be sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TooLarge {
    /// The row's table.
    pub table: String,
    /// The row's key.
    pub key: String,
    /// The version at which the row is too large.
    pub version: Version,
}

/// A stream of changes that moves to another replica when its own fails, and misses nothing.
#[derive(Debug)]
pub struct Watch {
    subscription: Arc<Subscription>,
    bookmark: Option<String>,
    connection: Option<Connection>,
    /// The session's token that the latest connection's replica has caught up with.
    sent: Option<String>,
    /// Where the next search for a replica starts: after the one that last had the watch.
    next_replica: usize,
    /// The search for a replica, if one is under way. It is a task of its own, or a caller who
    /// keeps cancelling `next` would restart it each time, and never get past a paused replica.
    connecting: JoinSet<Result<Connected, Error>>,
    next_connect: Instant,
    /// The messages after the bookmark that have been taken from the connection.
    pending: VecDeque<Pending>,
    reader: Reader,
}

/// What the events of a watch carry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Content {
    Rows,
    Keys,
    /// The rows that match a query. They are never read again, since a read does not say that.
    Matches,
}

/// All that can be chosen about a watch.
#[derive(Clone, Debug, Default)]
pub struct WatchOptions {
    /// Only the rows whose keys start with this.
    pub prefix: String,
    /// The [`Watch::bookmark`] of an earlier watch of the same rows. Without it, the watch starts now.
    pub bookmark: Option<String>,
    /// As in [`Client::watch_keys`], which says what it gains.
    pub keys_only: bool,
    /// `(i, n)` gives only the keys in share `i` of `n` disjoint ones, for `i` from 0.
    pub shard: Option<(u32, u32)>,
}

impl Client {
    /// As [`Self::watch`], with options.
    pub async fn watch_with(&self, table: &str, options: WatchOptions) -> Result<Watch, Error> {
        let WatchOptions { prefix, bookmark, keys_only, shard } = options;
        let content = if keys_only { Content::Keys } else { Content::Rows };
        let shard = shard.map(|(index, count)| ("shard", format!("{index}/{count}")));
        let params = [("prefix", prefix)].into_iter().chain(shard).collect();
        Watch::open_with(self, table, params, content, bookmark.as_deref()).await
    }
}

/// What is watched, and where.
#[derive(Debug)]
struct Subscription {
    fleet: Arc<Fleet>,
    session: Arc<Session>,
    path: String,
    params: Vec<(&'static str, String)>,
    content: Content,
}

#[derive(Debug)]
struct Connection {
    replica: usize,
    response: Response,
    decoder: Decoder,
    /// Kept here, so that a caller who keeps cancelling `next` still notices a paused replica.
    heartbeat_deadline: Option<Instant>,
}

/// The result of a search for a replica.
#[derive(Debug)]
struct Connected {
    connection: Connection,
    /// The session's token in the request.
    sent: Option<String>,
    /// For a watch without a bookmark, the stream's first `id`, which says where it began.
    start: Option<String>,
}

impl Watch {
    pub(crate) async fn open(
        client: &Client,
        table: &str,
        prefix: &str,
        content: Content,
        bookmark: Option<&str>,
    ) -> Result<Self, Error> {
        Self::open_with(client, table, vec![("prefix", prefix.into())], content, bookmark).await
    }

    /// Watches the rows that `query` selects, from the `bookmark` of its first page. If the page had
    /// none, the watch begins at the end of its tide, `since`.
    pub(crate) async fn of_query(
        client: &Client,
        query: &Query,
        since: u64,
        bookmark: Option<&str>,
    ) -> Result<Self, Error> {
        let Query { table, index, equals, from, to, prefix, .. } = query;
        let equals = serde_json::to_string(equals).expect("the values are JSON");
        let mut params = vec![("index", index.to_string()), ("equals", equals)];
        params.extend([("prefix", prefix.to_string()), ("since", since.to_string())]);
        let bounds = [("from", from), ("to", to)].into_iter();
        params.extend(bounds.filter_map(|(name, it)| Some((name, it.as_ref()?.as_str().into()))));
        // Another replica's index may have other fields, and would answer with a reset each time.
        let host = client.fleet.index_hosts.get(&format!("{table}.{index}"));
        Self::open_at(client, host, table, params, Content::Matches, bookmark).await
    }

    async fn open_with(
        client: &Client,
        table: &str,
        params: Vec<(&'static str, String)>,
        content: Content,
        bookmark: Option<&str>,
    ) -> Result<Self, Error> {
        Self::open_at(client, None, table, params, content, bookmark).await
    }

    /// Asks the replica `first` before the others.
    async fn open_at(
        client: &Client,
        first: Option<usize>,
        table: &str,
        params: Vec<(&'static str, String)>,
        content: Content,
        bookmark: Option<&str>,
    ) -> Result<Self, Error> {
        let (fleet, session) = (client.fleet.clone(), client.session.clone());
        let path = table_path(table, "watch")?;
        check_token(session.token().as_deref()).and(check_token(bookmark))?;
        let mut watch = Self {
            next_replica: first.unwrap_or_else(|| fleet.current()),
            subscription: Arc::new(Subscription { fleet, session, path, params, content }),
            // HTTP would drop the spaces, and the stream would then seem to begin elsewhere.
            bookmark: bookmark.map(|it| it.trim().into()),
            connection: None,
            sent: None,
            connecting: JoinSet::new(),
            next_connect: Instant::now(),
            pending: VecDeque::new(),
            reader: Reader::default(),
        };
        watch.connect().await?;
        // No event tells of what lies before the bookmark, so the session's reads must have it. This
        // waits until a replica has accepted the bookmark, since a bad one would fail every call.
        watch.move_to(watch.bookmark.clone());
        Ok(watch)
    }

    /// Where [`Client::watch_from`](crate::Client::watch_from) can go on after the last event.
    /// There is one from the start, before any event has come.
    pub fn bookmark(&self) -> Option<&str> {
        self.bookmark.as_deref()
    }

    /// Waits for the next event. Safe to cancel.
    ///
    /// It fails when no replica has taken the watch for [`retry_for`](crate::Options::retry_for).
    /// Calling it again goes on from the same place.
    pub async fn next(&mut self) -> Result<Event, Error> {
        let token_at_call = self.subscription.session.token();
        loop {
            self.reader.finish(&mut self.pending).await?;
            let Some(first) = self.pending.front() else {
                if !self.receive().await {
                    self.connect().await?;
                }
                continue;
            };
            // The calls that return during this one must not hold the event up for ever.
            let token = match first.was_read_again {
                true => token_at_call.clone(),
                false => self.subscription.session.token(),
            };
            if self.subscription.content == Content::Rows
                && first.outdated_row(token.as_deref()).is_some()
            {
                self.start_reading_again().await;
            } else if let Some(Pending { id, event, .. }) = self.pending.pop_front() {
                self.move_to(id);
                if let Some(event) = event {
                    self.reader.count_event();
                    return Ok(event);
                }
            }
        }
    }

    /// Adds the next message to `pending`. Returns false if the connection has ended.
    async fn receive(&mut self) -> bool {
        let Some(connection) = &mut self.connection else { return false };
        let Some(message) = connection.next_message().await else {
            // Only this watch moves. It may have ended because it was read too slowly.
            self.next_replica = connection.replica + 1;
            self.connection = None;
            return false;
        };
        let event = self.decode_event(&message);
        self.pending.push_back(Pending { id: message.id, event, was_read_again: false });
        true
    }

    async fn start_reading_again(&mut self) {
        let deadline = Instant::now() + COLLECT_TIME;
        while self.pending.len() < self.reader.limit()
            && timeout_at(deadline, self.receive()).await == Ok(true)
        {}
        let Subscription { fleet, session, .. } = &*self.subscription;
        let client = Client { fleet: fleet.clone(), session: session.clone() };
        let (sent, bookmark) = (self.sent.as_deref(), self.bookmark.as_deref());
        self.reader.start(client, &self.pending, |id| session.advance_to_id(sent, bookmark, id));
    }

    fn decode_event(&self, message: &Message) -> Option<Event> {
        match message.event.as_str() {
            // A change that cannot be read is a change missed.
            "change" if self.subscription.content == Content::Keys => {
                Some(serde_json::from_str(&message.data).map_or(Event::Reset, Event::Key))
            }
            "change" => {
                Some(serde_json::from_str(&message.data).map_or(Event::Reset, Event::Change))
            }
            "too_large" => {
                Some(serde_json::from_str(&message.data).map_or(Event::Reset, Event::TooLarge))
            }
            "reset" => Some(Event::Reset),
            _ => None,
        }
    }

    async fn connect(&mut self) -> Result<(), Error> {
        if self.connecting.is_empty() {
            let start = self.next_connect.max(Instant::now());
            self.next_connect = start + MIN_RECONNECT_INTERVAL;
            let (subscription, bookmark) = (self.subscription.clone(), self.bookmark.clone());
            let first = self.next_replica;
            self.connecting.spawn(async move {
                sleep_until(start).await;
                subscription.connect(first, bookmark.as_deref()).await
            });
        }
        let ended = self.connecting.join_next().await.expect("a search is under way");
        let stopped = |why| Error::Usage(format!("the search for a replica was stopped: {why}"));
        let Connected { connection, sent, start } = ended.map_err(stopped)??;
        (self.connection, self.sent) = (Some(connection), sent);
        self.move_to(start);
        Ok(())
    }

    /// Moves the bookmark, and with it the session, if a message had an `id`.
    fn move_to(&mut self, id: Option<String>) {
        if let Some(id) = id {
            let (sent, bookmark) = (self.sent.as_deref(), self.bookmark.as_deref());
            self.subscription.session.advance_to_id(sent, bookmark, &id);
            self.bookmark = Some(id);
        }
    }
}

impl Subscription {
    /// Finds a replica that takes the watch, from `bookmark` or else from now.
    async fn connect(&self, first: usize, bookmark: Option<&str>) -> Result<Connected, Error> {
        let attempt = |attempt| {
            let sent = self.session.token();
            let request = Attempt::stream(attempt, &self.path, sent.as_deref());
            let mut request = request.query(&self.params);
            if self.content == Content::Keys {
                request = request.query(&[("rows", "false")]);
            }
            if let Some(bookmark) = bookmark {
                request = request.header("Last-Event-ID", bookmark);
            }
            async move {
                let (replica, response) = (attempt.replica, attempt.send(request).await?);
                let mut connection = Connection {
                    replica,
                    response,
                    decoder: Decoder::default(),
                    heartbeat_deadline: None,
                };
                let mut start = None;
                while bookmark.is_none() && start.is_none() {
                    let ended = || attempt.broken(&io::Error::from(io::ErrorKind::UnexpectedEof));
                    start = connection.next_message().await.ok_or_else(ended)?.id;
                }
                Ok(Connected { connection, sent, start })
            }
        };
        let rounds = self.fleet.begin(Some(first), Access::Read, ExpectedLatency::Slow);
        Ok(self.fleet.retry_with(rounds.better_first(), attempt, |_, _| {}).await?.0)
    }
}

impl Connection {
    /// `None` once the connection has ended, broken or missed its heartbeats.
    async fn next_message(&mut self) -> Option<Message> {
        loop {
            if let Some(message) = self.decoder.next_message() {
                return Some(message);
            }
            let heartbeat_deadline =
                *self.heartbeat_deadline.get_or_insert_with(|| Instant::now() + HEARTBEAT_TIMEOUT);
            let chunk =
                timeout_at(heartbeat_deadline, self.response.chunk()).await.ok()?.ok()??;
            self.heartbeat_deadline = None;
            self.decoder.feed(&chunk);
        }
    }
}
