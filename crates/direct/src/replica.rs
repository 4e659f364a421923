//! One replica: it pushes its own log, and tails all the others.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tidemark_bucket::format::{Join, Pulse, Seal, Segment};
use tidemark_bucket::log::{Found, Log, Probing, Tail, fill};
use tidemark_bucket::{Bucket, Env, Folder, Key, Nonce};
use tidemark_crdt::{LogId, Position};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::Options;
use crate::workload::Workload;

const PUSH_GAP_MS: u64 = 100;
/// Segments being stored at once.
const PIPELINE: usize = 32;
const WIDEST_WINDOW: u64 = 16;
/// Listing is dear, so it only finds new logs, and rarely.
const LIST_EVERY: Duration = Duration::from_secs(3);
/// What has not arrived this long after the last write never did.
const PATIENCE: Duration = Duration::from_secs(10);

/// What a replica saw, in milliseconds from the start of the load.
#[derive(Default, Serialize, Deserialize)]
pub struct Notes {
    /// For each of its own segments, when each write in it was due.
    pub due: Vec<Vec<u64>>,
    /// For each log, when each segment arrived. Its own arrive when they are saved.
    pub arrived: BTreeMap<LogId, Vec<u64>>,
    /// The size of all its own segments.
    pub bytes: usize,
}

struct Replica<'a> {
    options: &'a Options,
    bucket: Bucket,
    log: LogId,
    start: Instant,
    load_ms: u64,
    notes: RefCell<Notes>,
}

/// Runs until every log has ended or patience has, and prints its [`Notes`].
pub async fn live(options: &Options, log: LogId, start: Instant) -> Result<()> {
    let bucket = Bucket::connect("s3://direct/db", Env::system(1))?;
    let nonce = Nonce(log.into());
    bucket.put(Key::Join(nonce), Join::default().encode(nonce)).await?;
    sleep_until(start).await;

    let load_ms = (options.warm_up + options.seconds) * 1000;
    let replica = Replica { options, bucket, log, start, load_ms, notes: RefCell::default() };
    let work = async { futures::join!(replica.push(), replica.pull()) };
    timeout_at(replica.instant(load_ms) + PATIENCE, work).await.ok();
    println!("{}", serde_json::to_string(&replica.notes)?);
    Ok(())
}

impl Replica<'_> {
    /// Cuts a segment at every beat, and seals the log when the load is over.
    async fn push(&self) {
        let seed = self.options.seed << 32 | u64::from(self.log);
        // A tail probes most while it learns a log's rhythm, so the logs do not all begin at once.
        let mut beat = self.bucket.env().random() % (self.options.warm_up * 500 + PUSH_GAP_MS);
        let mut workload = Workload::new(seed, self.options.rate, beat);
        let (mut storing, mut store_times) = (FuturesOrdered::new(), Vec::new());
        let mut position = Position { log: self.log, seq: 1 };
        while beat < self.load_ms + PUSH_GAP_MS || !storing.is_empty() {
            let may_push = beat < self.load_ms + PUSH_GAP_MS && storing.len() < PIPELINE;
            tokio::select! {
                biased;
                Some(sent) = storing.next() => store_times.push(self.note_arrival(self.log) - sent),
                () = sleep_until(self.instant(beat)), if may_push => {
                    let (due, writes) = workload.due_by(beat);
                    let pulse = pulse(beat, &store_times, self.options.margin);
                    let bytes = Segment { pulse, floor: 0, wants_drain: false, writes }.encode(position);
                    let mut notes = self.notes.borrow_mut();
                    notes.due.push(due);
                    notes.bytes += bytes.len();
                    let sent = beat;
                    storing.push_back(fill(&self.bucket, Key::Segment(position), bytes).map(move |_| sent));
                    position.seq += 1;
                    beat += PUSH_GAP_MS;
                }
            }
        }
        let key = Key::Segment(position);
        fill(&self.bucket, key, Seal::FINAL.encode(key)).await;
    }

    /// Tails each log that a listing reveals, until all the others have been read to their seals.
    async fn pull(&self) {
        let (mut known, mut tails) = (vec![self.log], FuturesUnordered::new());
        let mut listing = self.list_after(Duration::ZERO).boxed_local();
        let mut unsealed = self.options.replicas - 1;
        while unsealed > 0 {
            tokio::select! {
                biased;
                Some(()) = tails.next() => unsealed -= 1,
                logs = &mut listing => {
                    for log in logs {
                        if !known.contains(&log) {
                            known.push(log);
                            tails.push(self.tail(log));
                        }
                    }
                    listing = self.list_after(LIST_EVERY).boxed_local();
                }
            }
        }
    }

    async fn list_after(&self, wait: Duration) -> Vec<LogId> {
        sleep(wait).await;
        let joins = self.bucket.list(Folder::Joins, usize::MAX).await.unwrap_or_default();
        let log_of = |key| if let Key::Join(Nonce(log)) = key { Some(log as LogId) } else { None };
        joins.into_iter().filter_map(|join| log_of(join.key)).collect()
    }

    async fn tail(&self, log: LogId) {
        let probing = if self.options.creeping { Probing::Creeping } else { Probing::Scouted };
        let mut tail =
            Tail::<Segment>::new(self.bucket.clone(), Log::Replica(log), 1, probing, WIDEST_WINDOW);
        loop {
            match tail.next().await {
                Found::Entry(..) => _ = self.note_arrival(log),
                Found::Seal(_) => return,
                Found::Nothing(_) | Found::Corrupt(_) => {}
            }
        }
    }

    fn note_arrival(&self, log: LogId) -> u64 {
        let now = self.start.elapsed().as_millis() as u64;
        self.notes.borrow_mut().arrived.entry(log).or_default().push(now);
        now
    }

    fn instant(&self, ms: u64) -> Instant {
        self.start + Duration::from_millis(ms)
    }
}

/// Tells readers how uneven the recent pushes were, as the gatherer does for its tides.
fn pulse(beat: u64, store_times: &[u64], margin_ms: u16) -> Pulse {
    let mut recent = store_times[store_times.len().saturating_sub(200)..].to_vec();
    recent.sort_unstable();
    let at = |permille: usize| recent.get(recent.len() * permille / 1000).copied().unwrap_or(0);
    let spread_ms = (at(990) - at(500)).min(120) as u16 + margin_ms;
    Pulse { at_ms: beat, gap_ms: PUSH_GAP_MS as u16, steady: true, spread_ms }
}
