//! The audit after the load: read every written row once more, then judge every kept answer.

use std::collections::{BTreeMap, HashSet};
use std::io::BufRead;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde_json::json;
use tokio::task::spawn_blocking;

use super::Findings;
use super::history::{Answer, Bounds, Dot, NEVER, Write};
use super::journal::{Attempt, Entry, Journal, Shard};
use super::ledger::judge;
use super::row::{Change, Row, RowId};
use super::scans::Scans;
use super::tides::Tides;
use crate::bench::fleet::Fleet;
use crate::bench::load::wire::ReadAnswer;
use crate::bench::preload::Preload;

/// Nearly all of these reads are cold, and each holds a connection to the store. The two numbers
/// keep that to a few thousand.
const LANES: usize = 12;
const ROWS_PER_READ: usize = 250;
const READ_ATTEMPTS: usize = 6;
/// Replicas go on rationing cold reads for some seconds after the store has stopped throttling.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(20);

/// What the audit found.
#[derive(Debug, Default)]
pub struct Verdict {
    pub answers_checked: u64,
    pub rows_read_back: u64,
    /// Written rows that no replica would return at the end.
    pub rows_unreadable: Findings,
    pub wrong: Findings,
    /// Saved writes that no tide ever had, and one for each row with saved writes that ended wrong.
    pub lost_writes: u64,
}

impl Verdict {
    fn merge(mut self, other: Verdict) -> Verdict {
        self.answers_checked += other.answers_checked;
        self.rows_read_back += other.rows_read_back;
        self.rows_unreadable.merge(other.rows_unreadable);
        self.wrong.merge(other.wrong);
        self.lost_writes += other.lost_writes;
        self
    }
}

/// All that the audit needs besides the journal.
pub struct Audit {
    pub fleet: Arc<Fleet>,
    pub tides: Arc<Tides>,
    pub scans: Scans,
    pub preload: Preload,
    /// The replicas to read from. They have shown every saved write.
    pub readers: Vec<usize>,
    pub read_back_one_in: u64,
}

/// All that is known about one row.
#[derive(Default)]
struct Case {
    writes: Vec<Write>,
    answers: Vec<Answer>,
    needs_reading: bool,
    /// Whether the last of the answers is the one read back at the end.
    read_back: bool,
}

type Cases = Vec<(RowId, Case)>;

impl Audit {
    pub async fn run(self, mut journal: Journal, progress: &ProgressBar) -> Result<Verdict> {
        let audit = Arc::new(self);
        if let Preload::File(path) = audit.preload.clone() {
            let audit = audit.clone();
            let add = move || audit.add_preloaded(&path, &mut journal).map(|()| journal);
            journal = spawn_blocking(add).await??;
        }
        let shards = journal.into_shards();
        progress.set_length(shards.len() as u64);
        stream::iter(shards.into_iter().enumerate())
            .map(|(index, shard)| tokio::spawn(audit.clone().audit_shard(index, shard)))
            .buffer_unordered(LANES)
            .inspect(|_| progress.inc(1))
            .map(|joined| joined?)
            .try_fold(Verdict::default(), async |total, verdict| Ok(total.merge(verdict)))
            .await
    }

    /// Streams a trace's rows, and keeps those that some request touched or should have.
    fn add_preloaded(&self, path: &Path, journal: &mut Journal) -> Result<()> {
        let touched: HashSet<u64> = journal.entries().map(|(id, _)| id.fingerprint()).collect();
        for line in std::io::BufReader::new(std::fs::File::open(path)?).lines() {
            let line = line?;
            let Ok(id) = serde_json::from_str::<RowId>(&line) else { continue };
            if touched.contains(&id.fingerprint()) || self.scans.omissions(&id).next().is_some() {
                journal.push(&id, &Entry::Preloaded(Row::parse(&line)?.1));
            }
        }
        Ok(())
    }

    async fn audit_shard(self: Arc<Self>, index: usize, shard: Shard) -> Result<Verdict> {
        let audit = self.clone();
        let (mut cases, mut verdict) = spawn_blocking(move || audit.unpack(&shard)).await?;
        self.read_back(index, &mut cases, &mut verdict).await;
        Ok(spawn_blocking(move || self.judge_all(cases, verdict)).await?)
    }

    fn unpack(&self, shard: &Shard) -> (Cases, Verdict) {
        let mut cases: BTreeMap<RowId, Case> = BTreeMap::new();
        let mut verdict = Verdict::default();
        for (id, entry) in shard.entries() {
            let is_sampled = id.fingerprint().is_multiple_of(self.read_back_one_in);
            let case = cases.entry(id).or_default();
            case.needs_reading |= is_sampled && matches!(entry, Entry::Wrote(..) | Entry::Refused);
            match entry {
                Entry::Preloaded(row) => case.writes.push(Write::preloaded(row)),
                Entry::Answered(answer) => case.answers.push(answer),
                Entry::Refused => {}
                Entry::Wrote(attempt, changes) => {
                    let write = self.place(&attempt, changes);
                    let is_lost = write.dot.is_some() && write.tide.latest == NEVER;
                    verdict.lost_writes += u64::from(is_lost && attempt.first_row);
                    case.writes.push(write);
                }
            }
        }
        for (id, case) in &mut cases {
            case.answers.extend(self.scans.omissions(id));
        }
        (cases.into_iter().collect(), verdict)
    }

    /// Bounds the tide that gathered a write, and the tide that the write had seen.
    fn place(&self, attempt: &Attempt, changes: Vec<Change>) -> Write {
        let mut tide = Bounds { earliest: 0, latest: NEVER };
        let mut seen = Bounds { earliest: attempt.after.tide, latest: NEVER };
        if let Some(dot) = attempt.saved {
            // Another log's segment can only have reached this replica in a tide.
            // Which log is the replica's own is not told for a write that is saved in a tide.
            let is_foreign =
                |other: &&Dot| other.is_tide() || other.log != dot.log && !dot.is_tide();
            let foreign = attempt.after.plus.iter().filter(is_foreign);
            let foreign = foreign.map(|&other| self.tides.of(other).earliest);
            seen.earliest = foreign.fold(seen.earliest, u64::max);
            tide = self.tides.of(dot);
            let replica = attempt.replica.map(|replica| &self.fleet.replicas[replica]);
            let shown = replica.and_then(|replica| replica.tide_shown_after(attempt.answered_at));
            seen.latest = shown.unwrap_or(NEVER).min(tide.latest.saturating_sub(1));
        }
        tide.earliest = tide.earliest.max(seen.earliest + 1);
        Write {
            replica: attempt.replica,
            dot: attempt.saved.filter(|dot| !dot.is_tide()),
            tide,
            seen,
            changes,
        }
    }

    async fn read_back(&self, turn: usize, cases: &mut Cases, verdict: &mut Verdict) {
        let mut wanted: Vec<_> = cases.iter_mut().filter(|(_, case)| case.needs_reading).collect();
        for batch in wanted.chunks_mut(ROWS_PER_READ) {
            let ids: Vec<&RowId> = batch.iter().map(|(id, _)| id).collect();
            match self.read_anywhere(turn, &ids).await {
                Ok(answers) => {
                    verdict.rows_read_back += answers.len() as u64;
                    for ((_, case), answer) in batch.iter_mut().zip(answers) {
                        case.answers.push(answer);
                        case.read_back = true;
                    }
                }
                Err(error) => {
                    let examples = vec![format!("{} and others: {error:#}", ids[0])];
                    verdict.rows_unreadable.merge(Findings { count: ids.len() as u64, examples });
                }
            }
        }
    }

    async fn read_anywhere(&self, turn: usize, ids: &[&RowId]) -> Result<Vec<Answer>> {
        let readers = &self.readers[..self.readers.len().min(LANES)];
        ensure!(!readers.is_empty(), "no replica caught up");
        let (mut attempt, began) = (0, tokio::time::Instant::now());
        loop {
            let result = self.read(readers[(turn + attempt) % readers.len()], ids).await;
            attempt += 1;
            let is_overloaded = |error: &anyhow::Error| error.to_string().contains("overloaded");
            let may_wait =
                result.as_ref().is_err_and(is_overloaded) && began.elapsed() < OVERLOAD_TIMEOUT;
            if result.is_ok() || attempt >= READ_ATTEMPTS && !may_wait {
                return result;
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }

    async fn read(&self, replica: usize, ids: &[&RowId]) -> Result<Vec<Answer>> {
        let address = self.fleet.replicas[replica].address;
        let url = format!("http://{address}/v1/read?vector=short&timeout_ms=30000");
        let request = self.fleet.http.post(url).timeout(Duration::from_secs(35));
        let body = request.json(&json!({"rows": ids})).send().await?.text().await?;
        let answer = ReadAnswer::parse(body.as_bytes()).with_context(|| body.clone())?;
        ensure!(answer.rows.len() == ids.len(), "replica {replica} left rows out of its answer");
        let rows = ids.iter().zip(&answer.rows);
        rows.map(|(id, row)| answer.about(id, *row, replica)).collect()
    }

    fn judge_all(&self, cases: Cases, mut verdict: Verdict) -> Verdict {
        for (id, mut case) in cases.into_iter().filter(|(_, case)| !case.answers.is_empty()) {
            if let Preload::Generated(shipments) = &self.preload {
                case.writes.extend(shipments.preloaded(&id).map(Write::preloaded));
            }
            verdict.answers_checked += case.answers.len() as u64;
            for (position, reason) in judge(&mut case.writes, &case.answers) {
                let is_final = case.read_back && position + 1 == case.answers.len();
                let has_saved = case.writes.iter().any(Write::was_saved);
                verdict.lost_writes += u64::from(is_final && has_saved);
                verdict.wrong.add(describe(&id, &case, position, &reason));
            }
        }
        verdict
    }
}

/// A wrong answer, with the writes that led up to it.
fn describe(id: &RowId, case: &Case, position: usize, reason: &str) -> String {
    let Answer { replica, version, row } = &case.answers[position];
    let known = case.writes.partition_point(|write| write.seen.earliest <= version.tide);
    let recent = &case.writes[known.saturating_sub(6)..known];
    format!(
        "{id} on replica {replica} at {version:?}: {reason}\n  answer: {:.600}\n  last writes: {:.3000}",
        format!("{row:?}"),
        format!("{recent:?}")
    )
}
