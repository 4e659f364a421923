//! Reading one log in order, as it grows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidemark_crdt::{LogId, Position};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use super::delay::Ms;
use super::schedule::{Probe, Schedule};
use crate::error::twice_if_corrupt;
use crate::format::{Entry, Seal, Slot};
use crate::{Bucket, Error, Key, Nonce, Result};

const RETRY_UNREACHABLE: Duration = Duration::from_millis(200);
const RETRY_CORRUPT: Ms = 1000.0;

/// Names a sealed log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Log {
    /// A replica's segments.
    Replica(LogId),
    /// A gatherer's tides.
    Term(Nonce),
}

impl Log {
    /// The key of one of its slots.
    pub fn slot(self, slot: u64) -> Key {
        match self {
            Self::Replica(log) => Key::Segment(Position { log, seq: slot }),
            Self::Term(term) => Key::Tide(term, slot),
        }
    }
}

/// News from a [`Tail`].
pub enum Found<T> {
    /// The next entry, and the time until which it is known to have been the last.
    Entry(T, Option<Instant>),
    /// The log ends here, unless the seal is false. The tail has nothing more to say.
    Seal(Seal),
    /// Every entry that was acknowledged before this time has been returned, or else was swept.
    Nothing(Instant),
    /// The next slot is damaged. The tail keeps trying it, in case someone mends it.
    Corrupt(Key),
}

enum Answer<T> {
    Fetched { slot: u64, result: Result<Option<Slot<T>>> },
    Calibrated { slot: u64, result: Result<Option<u64>> },
}

/// Reads a log's slots in order.
pub struct Tail<T> {
    bucket: Bucket,
    log: Log,
    turns: Option<Arc<Semaphore>>,
    origin: Instant,
    schedule: Schedule,
    requests: FuturesUnordered<BoxFuture<'static, (Ms, Answer<T>)>>,
    /// Found, but not yet next.
    early: BTreeMap<u64, Slot<T>>,
    reported_end_at: Ms,
}

impl<T: Entry> Tail<T> {
    /// Starts at slot `head`. To catch up, it asks for as many as `max_window` slots at once.
    pub fn new(bucket: Bucket, log: Log, head: u64, max_window: u64) -> Self {
        Self {
            bucket,
            log,
            turns: None,
            origin: Instant::now(),
            schedule: Schedule::new(head, max_window),
            requests: FuturesUnordered::new(),
            early: BTreeMap::new(),
            reported_end_at: Ms::NEG_INFINITY,
        }
    }

    /// Has each request wait for one of `turns`, so that many tails that fall behind together do
    /// not open thousands of connections.
    pub fn taking_turns(self, turns: Arc<Semaphore>) -> Self {
        Self { turns: Some(turns), ..self }
    }

    /// Begins by asking for as many slots at once as `earlier` does, instead of one.
    pub fn with_window_of(self, earlier: &Self) -> Self {
        Self { schedule: self.schedule.with_window_of(&earlier.schedule), ..self }
    }

    /// The first slot not yet returned.
    pub fn head(&self) -> u64 {
        self.schedule.head()
    }

    /// Asks for a [`Found::Nothing`], which a steady log would never give, from now or later.
    /// Returns the time that it will have reached.
    pub fn hurry(&mut self) -> Instant {
        let now = self.now();
        self.schedule.find_end(now);
        self.instant(now).unwrap_or(self.origin)
    }

    /// Probes no more often than every `interval` while the log is quiet.
    pub fn set_quiet_interval(&mut self, interval: Duration) {
        self.schedule.min_interval = interval.as_secs_f64() * 1000.0;
    }

    /// Says whether the next entries may be so large that none should be downloaded twice.
    pub fn expect_large_entries(&mut self, are_large: bool) {
        self.schedule.expects_large_entries = are_large;
    }

    /// Asks for at most `slots` slots at once from now on.
    pub fn set_max_window(&mut self, slots: u64) {
        self.schedule.set_max_window(slots);
    }

    /// Goes on from the slot `head`.
    pub fn skip_to(&mut self, head: u64) {
        self.requests.clear();
        self.early.clear();
        self.schedule.skip_to(head);
    }

    /// Waits for news. Safe to cancel, but probes go out only while it is being awaited.
    pub async fn next(&mut self) -> Found<T> {
        loop {
            if let Some(found) = self.news() {
                return found;
            }
            let wake = self.send_due();
            let (sent, answer) = tokio::select! {
                biased;
                Some(answer) = self.requests.next() => answer,
                () = sleep_until(wake) => continue,
            };
            if let Some(corrupt) = self.note(sent, answer) {
                return Found::Corrupt(corrupt);
            }
        }
    }

    fn news(&mut self) -> Option<Found<T>> {
        match self.early.remove(&self.head()) {
            Some(Slot::Sealed(seal)) => Some(Found::Seal(seal)),
            Some(Slot::Filled(entry)) => {
                let sent = self.schedule.advance(entry.pulse());
                // Every write waits for the last replica to have its tide. One that is far away
                // cannot afford to learn first that its GET was early, slow or lost.
                self.schedule.sends_backups = matches!(self.log, Log::Term(_))
                    && self.bucket.is_far()
                    && self.bucket.is_erratic()
                    && entry.pulse().pressure == 0;
                let absent_until = self.schedule.head_absent_until();
                let last_until = absent_until.and_then(|until| self.instant(until.min(sent)));
                Some(Found::Entry(entry, last_until))
            }
            None if self.schedule.end_seen_at() > self.reported_end_at => {
                self.reported_end_at = self.schedule.end_seen_at();
                self.instant(self.reported_end_at).map(Found::Nothing)
            }
            None => None,
        }
    }

    /// Sends what is due, and says when to look again.
    fn send_due(&mut self) -> Instant {
        let sent = self.now();
        let wake = self.schedule.poll(sent, |probe| {
            let (bucket, log, turns) = (self.bucket.clone(), self.log, self.turns.clone());
            let request = async move {
                let _turn = OptionFuture::from(turns.map(Semaphore::acquire_owned)).await;
                let answer = match probe {
                    Probe::Fetch(slot) => {
                        Answer::Fetched { slot, result: read_slot(&bucket, log.slot(slot)).await }
                    }
                    Probe::Calibrate(slot) => {
                        Answer::Calibrated { slot, result: bucket.head(log.slot(slot)).await }
                    }
                };
                (sent, answer)
            };
            self.requests.push(request.boxed());
        });
        let wait = wake.map_or(Ms::INFINITY, |wake| wake - sent).clamp(0.001, 1000.0);
        Instant::now() + Duration::from_secs_f64(wait / 1000.0)
    }

    /// Takes in the answer to a probe sent at `sent`. Returns the next slot if that is damaged.
    fn note(&mut self, sent: Ms, answer: Answer<T>) -> Option<Key> {
        match answer {
            Answer::Calibrated { slot, result: Ok(size) } => {
                self.note_presence(Probe::Calibrate(slot), sent, size.is_some());
            }
            Answer::Calibrated { .. } => {}
            Answer::Fetched { slot, .. } if slot < self.head() => {}
            Answer::Fetched { slot, result: Ok(held) } => {
                self.note_presence(Probe::Fetch(slot), sent, held.is_some());
                self.early.extend(held.map(|held| (slot, held)));
            }
            Answer::Fetched { slot, result: Err(error @ Error::Corrupt { key, .. }) }
                if slot == self.head() =>
            {
                error.raise_alarm();
                self.schedule.failed(slot, self.now() + RETRY_CORRUPT);
                return Some(key);
            }
            Answer::Fetched { slot, result: Err(error) } => {
                tracing::debug!(log = ?self.log, slot, %error, "a probe failed");
                let pause = self.bucket.env().jittered(RETRY_UNREACHABLE);
                self.schedule.failed(slot, self.now() + pause.as_secs_f64() * 1000.0);
            }
        }
        None
    }

    fn note_presence(&mut self, probe: Probe, sent: Ms, is_present: bool) {
        // A request that was unusually slow may have reached the store late, for example after
        // opening a connection. It does not show that the entry could be had when it was sent.
        let usual = self.bucket.slow_read_time(self.log.slot(0)).as_secs_f64() * 1000.0;
        let is_slow_hit = is_present && self.now() - sent > usual;
        let latest = self.now() - self.bucket.distance().as_secs_f64() * 1000.0;
        self.schedule.answered(
            probe,
            if is_slow_hit { latest.max(sent) } else { sent },
            is_present,
        );
    }

    fn now(&self) -> Ms {
        self.origin.elapsed().as_secs_f64() * 1000.0
    }

    fn instant(&self, at: Ms) -> Option<Instant> {
        Duration::try_from_secs_f64(at / 1000.0).ok().map(|since| self.origin + since)
    }
}

/// What is in the slot `key`. Bytes that fail their checksum are fetched once more.
pub async fn read_slot<T: Entry>(bucket: &Bucket, key: Key) -> Result<Option<Slot<T>>> {
    let attempt =
        || async { bucket.get(key).await?.map(|bytes| Slot::decode(key, bytes)).transpose() };
    twice_if_corrupt(attempt).await.inspect_err(|error| bucket.halt_if_fatal(error))
}
