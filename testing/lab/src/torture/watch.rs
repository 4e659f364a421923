//! A client that keeps a mirror of a table by watching it, over short-lived connections.
//!
//! The client disconnects after a random number of events, and resumes on another replica. Each
//! change goes into the history as a read of its row, so the checker judges it by its version. A
//! change that never came shows in the end, as a mirror that differs from the table.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use reqwest::Response;
use serde::Deserialize;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::api::{Answer, Pull, Query, Row, RowId, Version};
use super::history::{Event, Exchange, Micros};
use super::promise::Promise;
use super::recorder::Recorder;
use super::session::Session;
use super::test_run::TestRun;

/// How long a replica may be silent before the client tries another.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const CATCH_UP_DEADLINE: Duration = Duration::from_secs(10);

/// A running watcher of one table. Dropping this handle stops it.
#[derive(Debug)]
pub struct Watcher {
    table: String,
    mirror: Arc<Mutex<Mirror>>,
    _stop: DropGuard,
}

/// What a watcher has received so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct WatchCounts {
    /// The `change` events.
    pub changes: usize,
    /// The `reset` events, after each of which the watcher read the whole table.
    pub resets: usize,
    /// The streams that the watcher opened with a `Last-Event-ID`.
    pub resumes: usize,
}

#[derive(Debug, Default)]
struct Mirror {
    rows: BTreeMap<String, Row>,
    counts: WatchCounts,
}

impl TestRun<'_> {
    /// Starts to watch a table, which must still be empty.
    pub async fn watch(&self, table: &str) -> Result<Watcher> {
        let client = Client {
            recorder: self.recorder.clone(),
            table: table.to_owned(),
            mirror: Arc::default(),
            rng: self.rng(),
            last_id: None,
            must_scan: false,
        };
        let (mirror, stop) = (client.mirror.clone(), CancellationToken::new());
        let first = client.connect(0).await.context("cannot begin to watch")?;
        tokio::spawn(stop.clone().run_until_cancelled_owned(client.run(first)));
        Ok(Watcher { table: table.to_owned(), mirror, _stop: stop.drop_guard() })
    }

    /// Demands that the watcher's mirror comes to equal the table. The replicas must have
    /// converged.
    pub async fn watcher_is_current(&self, watcher: &Watcher) -> Result<WatchCounts> {
        let replica = *self.running_replicas().first().context("no replica is running")?;
        let is_current = async || {
            let rows = self.session().scan_table(replica, &watcher.table, Pull::Recent).await?;
            let mirror = watcher.mirror.lock();
            let wrong = rows.iter().find(|row| mirror.rows.get(&row.key) != Some(row));
            let held = wrong.and_then(|row| mirror.rows.get(&row.key));
            ensure!(wrong.is_none(), "the table has {wrong:?}, and the watcher {held:?}");
            ensure!(rows.len() == mirror.rows.len(), "the watcher has missed a delete");
            Ok(mirror.counts)
        };
        let counts = self.demand(Promise::Watch, self.now(), CATCH_UP_DEADLINE, is_current).await?;
        self.note(format!("the watcher of {} is current: {counts:?}", watcher.table));
        Ok(counts)
    }
}

struct Client {
    recorder: Arc<Recorder>,
    table: String,
    mirror: Arc<Mutex<Mirror>>,
    rng: StdRng,
    last_id: Option<String>,
    must_scan: bool,
}

#[derive(Deserialize)]
struct Change {
    table: String,
    key: String,
    row: Option<Row>,
    version: Version,
}

impl Client {
    /// Faults break connections and scans all the time. After each failure, the client tries
    /// another replica.
    async fn run(mut self, first: Stream) {
        drop(self.follow(first).await);
        loop {
            let replica = self.rng.random_range(0..self.recorder.replicas.len());
            if self.resume_at(replica).await.is_err() {
                sleep(Duration::from_millis(50)).await;
            }
        }
    }

    async fn resume_at(&mut self, replica: usize) -> Result<()> {
        if self.must_scan {
            // Only a strong read is sure to be no older than the reset, on whichever replica.
            let mut session = Session::new(self.recorder.clone());
            let rows = session.scan_table(replica, &self.table, Pull::Strong).await?;
            self.mirror.lock().rows = rows.into_iter().map(|row| (row.key.clone(), row)).collect();
            self.must_scan = false;
        }
        let stream = self.connect(replica).await?;
        self.mirror.lock().counts.resumes += 1;
        self.follow(stream).await
    }

    async fn connect(&self, replica: usize) -> Result<Stream> {
        let url =
            self.recorder.replicas[replica].join(&format!("/v1/tables/{}/watch", self.table))?;
        let mut request = self.recorder.http.get(url);
        if let Some(id) = &self.last_id {
            request = request.header("Last-Event-ID", id);
        }
        let opened = self.recorder.now();
        let response = timeout(3 * IDLE_TIMEOUT, request.send()).await??.error_for_status()?;
        Ok(Stream { replica, opened, response, unread: Vec::new() })
    }

    async fn follow(&mut self, mut stream: Stream) -> Result<()> {
        let mut left = self.rng.random_range(1..20_u32);
        // The deadline is for a client that takes its backlog in a few streams, so only some of
        // them may end within their first round.
        let (resumed_from, is_impatient) = (self.last_tide(), self.rng.random_bool(0.4));
        while !self.must_scan && left > 0 {
            let message = match self.last_id {
                Some(_) => timeout(IDLE_TIMEOUT, stream.next_message()).await??,
                None => stream.next_message().await?,
            };
            if let Some(id) = field(&message, "id") {
                self.last_id = Some(id.to_owned());
            }
            match field(&message, "event") {
                Some("change") => self.take_change(&stream, &message),
                Some("reset") => {
                    self.must_scan = true;
                    self.mirror.lock().counts.resets += 1;
                }
                _ => continue,
            }
            if is_impatient || self.last_tide() != resumed_from {
                left -= 1;
            }
        }
        Ok(())
    }

    /// The tide up to which the last id says that every change has come.
    fn last_tide(&self) -> Option<u64> {
        self.last_id.as_ref()?.split(['.', '_']).next()?.parse().ok()
    }

    fn take_change(&self, stream: &Stream, message: &str) {
        let change = serde_json::from_str::<Change>(field(message, "data").unwrap_or_default());
        let Some(Change { table, key, row, version }) =
            change.ok().filter(|change| change.table == self.table)
        else {
            let detail = format!("a watcher of {} was sent {message}", self.table);
            return self.recorder.record(Event::Broken(Promise::Interface.broken(detail, [])));
        };

        let query = Query::Get(RowId::new(&table, &key));
        let rows = vec![row.clone()];
        let answer = Answer { version, stale: false, rows, next: None, digest: None };
        let read = Exchange::Read(query, Pull::None, Ok(answer));
        Session::new(self.recorder.clone()).record(stream.replica, stream.opened, read);

        let mut mirror = self.mirror.lock();
        mirror.counts.changes += 1;
        match row {
            Some(row) => mirror.rows.insert(key, row),
            None => mirror.rows.remove(&key),
        };
    }
}

/// One connection's server-sent events.
struct Stream {
    replica: usize,
    opened: Micros,
    response: Response,
    unread: Vec<u8>,
}

impl Stream {
    async fn next_message(&mut self) -> Result<String> {
        loop {
            if let Some(end) = self.unread.windows(2).position(|pair| pair == b"\n\n") {
                return Ok(String::from_utf8(self.unread.drain(..end + 2).collect())?);
            }
            self.unread.extend(self.response.chunk().await?.context("the stream has ended")?);
        }
    }
}

fn field<'a>(message: &'a str, name: &str) -> Option<&'a str> {
    message.lines().find_map(|line| Some(line.strip_prefix(name)?.strip_prefix(':')?.trim_start()))
}
