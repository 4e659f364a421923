//! The audit log: which token wrote which rows, as JSON Lines.
//!
//! It is a write-ahead log. A write goes on only once its `attempt` line is on the disk, so neither a
//! crash nor a loss of power can hide a write. A second line has the outcome.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::SystemTime;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use tidemark_api::{Code, Outcome};
use tidemark_crdt::{Batch, Change, Op, Position, RowKey};
use tidemark_http::{Budget, Permit, Problem};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::audit_denials::Denials;
use crate::audit_writer::{Health, Job, count_failure, end_torn_line, run_jobs};
use crate::tokens::Grant;

/// The most bytes of lines that may wait for the disk.
const MAX_QUEUED_SIZE: usize = 32 << 20;
/// If the rows of a refused write take more bytes than this, its line has only one operation.
const MAX_REFUSED_SIZE: usize = 4 << 10;
/// About the bytes of a line, without its rows and its token's name.
const LINE_OVERHEAD: usize = 160;
/// No token can have this name, since it has spaces.
const NO_TOKEN: &str = "no valid token";
/// On a disk that is nearly full, all denials together have the share of one token, under this id.
const DENIALS: u64 = 0;

/// A file of audit records.
pub struct AuditLog {
    path: PathBuf,
    jobs: mpsc::Sender<Job>,
    queued: Budget,
    health: Arc<Health>,
    denials: Mutex<Denials>,
}

/// A write whose outcome is logged when this is dropped. That is `unknown` unless it was set, since
/// a write goes on when its client disconnects.
pub struct AuditedWrite<'a> {
    log: &'a AuditLog,
    id: String,
    grant: &'a Grant,
    rows: Box<RawValue>,
    /// What a `refused` line has in place of large `rows`, and how many operations that omits.
    excerpt: Option<(Box<RawValue>, usize)>,
    has_attempt: bool,
    /// Whether the attempt is on the disk, so that the write has gone on.
    is_tried: bool,
    outcome: Event,
}

#[derive(Clone, Copy, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event {
    Attempt,
    Saved { saved: Position, replayed: bool },
    Refused { code: Code },
    Unknown,
}

#[derive(Serialize)]
struct Line<'a> {
    time: String,
    id: &'a str,
    token: &'a str,
    #[serde(flatten)]
    event: Event,
    rows: &'a RawValue,
    #[serde(skip_serializing_if = "Option::is_none")]
    omitted_ops: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    omitted_requests: Option<u64>,
}

impl Line<'_> {
    fn encode(&self) -> Vec<u8> {
        let mut text = serde_json::to_vec(self).expect("these are strings and numbers");
        text.push(b'\n');
        text
    }
}

#[derive(Serialize)]
struct Row<'a> {
    table: &'a str,
    key: &'a str,
    ops: Vec<String>,
}

impl AuditLog {
    /// Appends to the file at `path`, which is created if need be.
    pub fn open(path: &Path) -> Result<Self> {
        let (file, (jobs, queue)) = (open_file(path)?, mpsc::channel());
        end_torn_line(&file, path);
        let health = Arc::<Health>::default();
        health.measure_space(&file);
        let reported = health.clone();
        std::thread::Builder::new()
            .name("audit".into())
            .spawn(move || run_jobs(file, &queue, &reported))?;
        let queued = Budget::new(MAX_QUEUED_SIZE);
        Ok(Self { path: path.into(), jobs, queued, health, denials: Mutex::default() })
    }

    /// Fails while the file hangs, or its last line could not be written.
    pub fn check(&self) -> Result<(), Problem> {
        if self.health.is_failing() || self.health.is_hanging() { Err(refusal()) } else { Ok(()) }
    }

    /// Opens the path again, after the file has been rotated. If that fails, the old file stays.
    pub fn reopen(&self) -> Result<()> {
        self.send(Job::Switch(open_file(&self.path)?, self.path.clone()));
        Ok(())
    }

    /// Waits until all lines so far have been written, or have failed.
    pub async fn flush(&self) {
        self.append(Vec::new(), self.queued.empty()).await.ok();
    }

    /// Notes a write that was refused with `code` before its body was read, since it had no `grant`, or
    /// one that may only read. Anyone can send those, so each token gets one line a second, and so do
    /// all requests without one together.
    pub fn record_denial(&self, grant: Option<&Grant>, code: Code) {
        let Some(omitted) = self.denials.lock().admit(grant.map(|it| it.id), Instant::now()) else {
            return;
        };
        let line = Line {
            time: now(),
            id: &new_id(),
            token: grant.map_or(NO_TOKEN, |it| &it.name),
            event: Event::Refused { code },
            rows: &encode_rows([], []),
            omitted_ops: None,
            omitted_requests: Some(omitted).filter(|&count| count > 0),
        };
        let line = line.encode();
        let has_room = self.health.space.lock().take(DENIALS, line.len() as u64);
        if has_room && let Some(permit) = self.queued.take(line.len()) {
            drop(self.append(line, permit));
        }
    }

    /// Starts the record of the write of `batch`. It names rows and fields, but no values. Fails if the
    /// token has used its share of a disk that is nearly full.
    pub fn record<'a>(
        &'a self,
        grant: &'a Grant,
        batch: &Batch,
    ) -> Result<AuditedWrite<'a>, Problem> {
        let tested = batch.named_rows().skip(batch.ops().len());
        let forbidden = Vec::from_iter(tested.filter(|row| grant.scope.check(row).is_err()));
        let (ops, rows) = (batch.ops(), encode_rows(batch.ops(), forbidden.iter().copied()));
        let size = 2 * (LINE_OVERHEAD + grant.name.len() + rows.get().len());
        if grant.must_share() && !self.health.space.lock().take(grant.id, size as u64) {
            self.check()?;
            return Err(Problem::too_many("writes of this token are in a nearly full audit log"));
        }
        Ok(AuditedWrite {
            log: self,
            id: new_id(),
            grant,
            excerpt: (rows.get().len() > MAX_REFUSED_SIZE)
                .then(|| excerpt(grant, ops, forbidden.first().copied())),
            rows,
            has_attempt: false,
            is_tried: false,
            outcome: Event::Unknown,
        })
    }

    fn append(&self, line: Vec<u8>, permit: Permit) -> oneshot::Receiver<()> {
        let (sender, written) = oneshot::channel();
        self.send(Job::Append(line, permit, sender));
        written
    }

    fn send(&self, job: Job) {
        self.jobs.send(job).expect("the thread runs for as long as there is a sender");
    }
}

impl AuditedWrite<'_> {
    /// Logs that the write is about to be tried. If this fails, it must not be.
    pub async fn log_attempt(&mut self, deadline: Instant) -> Result<(), Problem> {
        if self.log.health.is_hanging() {
            count_failure();
            return Err(refusal());
        }
        let (line, permit) = self.line(Event::Attempt)?;
        let written = self.log.append(line, permit);
        self.has_attempt = true;
        let Ok(written) = timeout_at(deadline, written).await else {
            if self.log.health.is_hanging() {
                count_failure();
            }
            self.log.check()?;
            let detail = "the time was up before the write was tried; raise `timeout_ms`";
            return Err(Problem::new(Code::Timeout, detail));
        };
        self.is_tried = written.is_ok();
        written.map_err(|_| refusal())
    }

    /// Sets the outcome: the write was saved, by an earlier attempt if it is `replayed`.
    pub fn saved(mut self, saved: Position, replayed: bool) {
        self.outcome = Event::Saved { saved, replayed };
    }

    /// Sets the outcome: the write got this `problem`.
    pub fn failed(mut self, problem: &Problem) {
        if problem.outcome != Some(Outcome::Unknown) {
            self.outcome = Event::Refused { code: problem.code };
        }
    }

    /// The line of `event`, with its room in the queue.
    fn line(&self, event: Event) -> Result<(Vec<u8>, Permit), Problem> {
        let (rows, omitted_ops) = match (event, &self.excerpt) {
            (Event::Refused { .. }, Some((rows, omitted))) => (rows, Some(*omitted)),
            _ => (&self.rows, None),
        };
        let (time, id, token) = (now(), &self.id, &self.grant.name);
        let line =
            Line { time, id, token, event, rows, omitted_ops, omitted_requests: None }.encode();
        let permit = self.room_in_queue(line.len())?;
        Ok((line, permit))
    }

    /// The outcome of an attempt is never dropped. The attempts bound how many of those wait.
    fn room_in_queue(&self, size: usize) -> Result<Permit, Problem> {
        let all = &self.log.queued;
        let own = self.grant.must_share().then(|| self.grant.usage.share_of_audit_bytes(all));
        match own.as_ref().unwrap_or(all).take(size) {
            Some(permit) => Ok(permit),
            None if self.has_attempt => Ok(all.empty()),
            None if all.has_room_for(size) => {
                Err(Problem::too_many("writes of this token wait for the audit log"))
            }
            None => {
                count_failure();
                Err(refusal())
            }
        }
    }
}

impl Drop for AuditedWrite<'_> {
    fn drop(&mut self) {
        match self.line(self.outcome) {
            Ok((line, permit)) if self.is_tried => self.log.send(Job::Outcome(line, permit)),
            Ok((line, permit)) => drop(self.log.append(line, permit)),
            Err(_) => {}
        }
    }
}

fn refusal() -> Problem {
    Problem::new(Code::NotReady, "this replica cannot write its audit log; use another")
}

fn now() -> String {
    humantime::format_rfc3339_millis(SystemTime::now()).to_string()
}

fn new_id() -> String {
    format!("{:016x}", rand::random::<u64>())
}

/// The rows of `ops`, and some that the write has `tested`.
fn encode_rows<'a>(
    ops: impl IntoIterator<Item = &'a Op>,
    tested: impl IntoIterator<Item = &'a RowKey>,
) -> Box<RawValue> {
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    for op in ops {
        rows.entry(&op.row).or_default().push(describe(&op.change));
    }
    for row in tested {
        rows.entry(row).or_default().push("if".into());
    }
    let rows = rows.into_iter().map(|(row, ops)| Row { table: row.table(), key: row.key(), ops });
    to_raw_value(&Vec::from_iter(rows)).expect("these are strings")
}

/// The first operation that is beyond the token's limits, or else the first of all, and a row that
/// was `tested` beyond them.
fn excerpt(grant: &Grant, ops: &[Op], tested: Option<&RowKey>) -> (Box<RawValue>, usize) {
    let forbidden = ops.iter().find(|op| grant.scope.check(&op.row).is_err());
    (encode_rows(forbidden.or(ops.first()), tested), ops.len() - 1)
}

fn describe(change: &Change) -> String {
    match change {
        Change::Set { field, .. } | Change::SetRanked { field, .. } => format!("set {field}"),
        Change::Unset { field } => format!("unset {field}"),
        Change::Incr { field, .. } => format!("incr {field}"),
        Change::UnsetCounter { field } => format!("unset_counter {field}"),
        Change::Add { field, .. } => format!("add {field}"),
        Change::Remove { field, .. } => format!("remove {field}"),
        Change::Delete => "delete".into(),
    }
}

fn open_file(path: &Path) -> Result<File> {
    let file = File::options().append(true).create(true).mode(0o600).open(path);
    file.with_context(|| format!("cannot open the audit log {}", path.display()))
}
