//! Reads every written row once more after the load, and then judges every recorded answer.

use std::collections::{BTreeMap, HashSet};
use std::io::BufRead;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::task::spawn_blocking;

use crate::bench::check::Findings;
use crate::bench::check::conflicts::judge;
use crate::bench::check::history::{Answer, Bounds, NEVER, Write};
use crate::bench::check::journal::{Entry, Journal, Shard, WriteRecord};
use crate::bench::check::row::{Change, Row, RowId};
use crate::bench::check::scans::Scans;
use crate::bench::check::tides::Tides;
use crate::bench::fleet::Fleet;
use crate::bench::load::wire::ReadAnswer;
use crate::bench::preload::Preload;

/// Nearly every row that is read back is cold, and holds a connection to the store. This number
/// times [`ROWS_PER_READ`] limits those connections to a few thousand.
const SHARD_CONCURRENCY: usize = 12;
const ROWS_PER_READ: usize = 250;
const READ_ATTEMPTS: usize = 6;
/// Replicas go on limiting cold reads for some seconds after the store has stopped throttling.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(20);

/// What the verification of rows found.
#[derive(Debug, Default, Serialize, Deserialize)]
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
    pub fn merge(mut self, other: Verdict) -> Verdict {
        self.answers_checked += other.answers_checked;
        self.rows_read_back += other.rows_read_back;
        self.rows_unreadable.merge(other.rows_unreadable);
        self.wrong.merge(other.wrong);
        self.lost_writes += other.lost_writes;
        self
    }
}

/// All that the verification of rows needs besides the journal.
pub struct RowVerifier {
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
struct RowHistory {
    writes: Vec<Write>,
    answers: Vec<Answer>,
    needs_reading: bool,
    /// Whether the last of the answers is the one read back at the end.
    read_back: bool,
}

type RowHistories = Vec<(RowId, RowHistory)>;

impl RowVerifier {
    pub async fn run(self, mut journal: Journal, progress: &ProgressBar) -> Result<Verdict> {
        let verifier = Arc::new(self);
        if let Preload::File(path) = verifier.preload.clone() {
            let verifier = verifier.clone();
            let add = move || verifier.add_preloaded(&path, &mut journal).map(|()| journal);
            journal = spawn_blocking(add).await??;
        }
        // Another share has the writes to the rows of the other shards.
        let shards = journal.into_shards().into_iter().enumerate();
        let shards = shards.filter(|&(index, _)| verifier.fleet.share.has(index));
        let shards: Vec<Shard> = shards.map(|(_, shard)| shard).collect();
        progress.set_length(shards.len() as u64);
        stream::iter(shards.into_iter().enumerate())
            .map(|(index, shard)| tokio::spawn(verifier.clone().verify_shard(index, shard)))
            .buffer_unordered(SHARD_CONCURRENCY)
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

    async fn verify_shard(self: Arc<Self>, index: usize, shard: Shard) -> Result<Verdict> {
        let verifier = self.clone();
        let (mut histories, mut verdict) = spawn_blocking(move || verifier.unpack(&shard)).await?;
        self.read_back(index, &mut histories, &mut verdict).await;
        Ok(spawn_blocking(move || self.judge_all(histories, verdict)).await?)
    }

    fn unpack(&self, shard: &Shard) -> (RowHistories, Verdict) {
        let mut histories: BTreeMap<RowId, RowHistory> = BTreeMap::new();
        let mut verdict = Verdict::default();
        for (id, entry) in shard.entries() {
            let is_sampled = id.fingerprint().is_multiple_of(self.read_back_one_in);
            let history = histories.entry(id).or_default();
            history.needs_reading |=
                is_sampled && matches!(entry, Entry::Wrote(..) | Entry::Refused);
            match entry {
                Entry::Preloaded(row) => history.writes.push(Write::preloaded(row)),
                Entry::Answered(answer) => history.answers.push(answer),
                Entry::Refused => {}
                Entry::Wrote(record, changes) => {
                    let write = self.bound_write(&record, changes);
                    let is_lost = write.dot.is_some() && write.tide.latest == NEVER;
                    verdict.lost_writes += u64::from(is_lost && record.first_row);
                    history.writes.push(write);
                }
            }
        }
        for (id, history) in &mut histories {
            history.answers.extend(self.scans.omissions(id));
        }
        (histories.into_iter().collect(), verdict)
    }

    /// Bounds the tide that gathered a write, and the tide that the write had seen.
    fn bound_write(&self, record: &WriteRecord, changes: Vec<Change>) -> Write {
        let mut tide = Bounds { earliest: 0, latest: NEVER };
        let mut seen = Bounds { earliest: record.after.tide, latest: NEVER };
        let mut token = None;
        if let Some(dot) = record.saved {
            let (in_tides, in_token) = record.foreign_past(dot);
            let in_tides = in_tides.into_iter().map(|other| self.tides.of(other).earliest);
            seen.earliest = in_tides.fold(seen.earliest, u64::max);
            token = in_token;
            tide = self.tides.of(dot);
            let replica = record.replica.map(|replica| &self.fleet.replicas[replica]);
            let shown = replica.and_then(|replica| replica.tide_shown_after(record.answered_at));
            seen.latest = shown.unwrap_or(NEVER).min(tide.latest.saturating_sub(1));
        }
        let waited_for = token.map_or(0, |token| self.tides.of(token).earliest);
        tide.earliest = tide.earliest.max(seen.earliest.max(waited_for) + 1);
        Write {
            replica: record.replica,
            dot: record.saved.filter(|dot| !dot.is_tide()),
            tide,
            seen,
            token,
            sent_at: record.sent_at,
            known_saved_at: record.known_saved_at(),
            changes,
        }
    }

    async fn read_back(
        &self,
        first_reader: usize,
        histories: &mut RowHistories,
        verdict: &mut Verdict,
    ) {
        let mut wanted: Vec<_> =
            histories.iter_mut().filter(|(_, history)| history.needs_reading).collect();
        for batch in wanted.chunks_mut(ROWS_PER_READ) {
            let ids: Vec<&RowId> = batch.iter().map(|(id, _)| id).collect();
            match self.read_anywhere(first_reader, &ids).await {
                Ok(answers) => {
                    verdict.rows_read_back += answers.len() as u64;
                    for ((_, history), answer) in batch.iter_mut().zip(answers) {
                        history.answers.push(answer);
                        history.read_back = true;
                    }
                }
                Err(error) => {
                    let examples = vec![format!("{} and others: {error:#}", ids[0])];
                    verdict.rows_unreadable.merge(Findings { count: ids.len() as u64, examples });
                }
            }
        }
    }

    async fn read_anywhere(&self, first_reader: usize, ids: &[&RowId]) -> Result<Vec<Answer>> {
        let readers = &self.readers[..self.readers.len().min(SHARD_CONCURRENCY)];
        ensure!(!readers.is_empty(), "no replica caught up");
        let (mut attempt, began) = (0, tokio::time::Instant::now());
        loop {
            let result = self.read(readers[(first_reader + attempt) % readers.len()], ids).await;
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

    fn judge_all(&self, histories: RowHistories, mut verdict: Verdict) -> Verdict {
        for (id, mut history) in
            histories.into_iter().filter(|(_, history)| !history.answers.is_empty())
        {
            if let Preload::Generated(shipments) = &self.preload {
                history.writes.extend(shipments.preloaded(&id).map(Write::preloaded));
            }
            verdict.answers_checked += history.answers.len() as u64;
            for (position, reason) in judge(&mut history.writes, &history.answers) {
                let is_final = history.read_back && position + 1 == history.answers.len();
                let has_saved = history.writes.iter().any(Write::was_saved);
                verdict.lost_writes += u64::from(is_final && has_saved);
                verdict.wrong.add(describe(&id, &history, position, &reason));
            }
        }
        verdict
    }
}

/// A wrong answer, with the writes that led up to it.
fn describe(id: &RowId, history: &RowHistory, position: usize, reason: &str) -> String {
    let Answer { replica, version, row } = &history.answers[position];
    let known = history.writes.partition_point(|write| write.seen.earliest <= version.tide);
    let recent = &history.writes[known.saturating_sub(6)..known];
    format!(
        "{id} on replica {replica} at {version:?}: {reason}\n  answer: {:.600}\n  last writes: {:.3000}",
        format!("{row:?}"),
        format!("{recent:?}")
    )
}
