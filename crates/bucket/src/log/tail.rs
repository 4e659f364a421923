//! Reading one log in order, as it grows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidemark_crdt::{LogId, Position};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};

use super::offset::Ms;
use super::schedule::{Ask, Probing, Schedule};
use crate::error::twice_if_corrupt;
use crate::format::{Entry, Seal, Slot};
use crate::{Bucket, Error, Key, Nonce, Result};

const RETRY_UNREACHABLE: Ms = 200.0;
const RETRY_CORRUPT: Ms = 1000.0;
/// A lookout that takes this much longer than usual may have looked late, and proves nothing.
const LOOKOUT_SLACK: Duration = Duration::from_millis(100);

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
    Probe { slot: u64, sent: Ms, result: Result<Option<Slot<T>>> },
    Scout { slot: u64, result: Result<Option<u64>> },
    Lookout { filled: bool },
}

/// Reads a log's slots in order.
pub struct Tail<T> {
    bucket: Bucket,
    log: Log,
    turns: Option<Arc<Semaphore>>,
    origin: Instant,
    schedule: Schedule,
    requests: FuturesUnordered<BoxFuture<'static, Answer<T>>>,
    /// Found, but not yet next.
    early: BTreeMap<u64, Slot<T>>,
    reported_clear_at: Ms,
}

impl<T: Entry> Tail<T> {
    /// Starts at slot `head`. To catch up, it asks for as many as `widest_window` slots at once.
    pub fn new(bucket: Bucket, log: Log, head: u64, probing: Probing, widest_window: u64) -> Self {
        Self {
            bucket,
            log,
            turns: None,
            origin: Instant::now(),
            schedule: Schedule::new(head, probing, widest_window),
            requests: FuturesUnordered::new(),
            early: BTreeMap::new(),
            reported_clear_at: Ms::NEG_INFINITY,
        }
    }

    /// Has each request wait for one of `turns`, so that many tails that fall behind together do
    /// not open thousands of connections.
    pub fn taking_turns(self, turns: Arc<Semaphore>) -> Self {
        Self { turns: Some(turns), ..self }
    }

    /// The first slot not yet returned.
    pub fn head(&self) -> u64 {
        self.schedule.head()
    }

    /// Asks for a [`Found::Nothing`], which a steady log would never give, from now or later.
    /// Returns the time that it will have reached.
    pub fn hurry(&mut self) -> Instant {
        let now = self.now();
        self.schedule.hurry(now);
        self.instant(now).unwrap_or(self.origin)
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
            let answer = tokio::select! {
                biased;
                Some(answer) = self.requests.next() => answer,
                () = sleep_until(wake) => continue,
            };
            if let Some(corrupt) = self.note(answer) {
                return Found::Corrupt(corrupt);
            }
        }
    }

    fn news(&mut self) -> Option<Found<T>> {
        match self.early.remove(&self.head()) {
            Some(Slot::Sealed(seal)) => Some(Found::Seal(seal)),
            Some(Slot::Filled(entry)) => {
                let sent = self.schedule.advance(entry.pulse());
                let last_until =
                    self.schedule.head_due().and_then(|due| self.instant(due.min(sent)));
                Some(Found::Entry(entry, last_until))
            }
            None if self.schedule.clear_at() > self.reported_clear_at => {
                self.reported_clear_at = self.schedule.clear_at();
                self.instant(self.reported_clear_at).map(Found::Nothing)
            }
            None => None,
        }
    }

    /// Sends what is due, and says when to look again.
    fn send_due(&mut self) -> Instant {
        let sent = self.now();
        let wake = self.schedule.poll(sent, |ask| {
            let (bucket, log, turns) = (self.bucket.clone(), self.log, self.turns.clone());
            let request = async move {
                let _turn = OptionFuture::from(turns.map(Semaphore::acquire_owned)).await;
                match ask {
                    Ask::Probe(slot) => Answer::Probe {
                        slot,
                        sent,
                        result: read_slot(&bucket, log.slot(slot)).await,
                    },
                    Ask::Scout(slot) => {
                        Answer::Scout { slot, result: bucket.head(log.slot(slot)).await }
                    }
                    Ask::Lookout(slot) => {
                        let limit = bucket.round_trip() + LOOKOUT_SLACK;
                        let answer = timeout(limit, bucket.head(log.slot(slot))).await;
                        Answer::Lookout { filled: matches!(answer, Ok(Ok(Some(_)))) }
                    }
                }
            };
            self.requests.push(request.boxed());
        });
        let wait = wake.map_or(Ms::INFINITY, |wake| wake - sent).clamp(0.001, 1000.0);
        Instant::now() + Duration::from_secs_f64(wait / 1000.0)
    }

    /// Takes in an answer. Returns the key of the next slot if that is damaged.
    fn note(&mut self, answer: Answer<T>) -> Option<Key> {
        match answer {
            Answer::Scout { slot, result: Ok(size) } => self.schedule.scouted(slot, size.is_some()),
            Answer::Lookout { filled: true } => self.schedule.overtaken(),
            Answer::Scout { .. } | Answer::Lookout { .. } => {}
            Answer::Probe { slot, .. } if slot < self.head() => {}
            Answer::Probe { slot, sent, result: Ok(Some(held)) } => {
                self.schedule.found(slot, sent, self.held_up(sent));
                self.early.entry(slot).or_insert(held);
            }
            Answer::Probe { slot, sent, result: Ok(None) } => self.schedule.missed(slot, sent),
            Answer::Probe { slot, result: Err(error @ Error::Corrupt { key, .. }), .. }
                if slot == self.head() =>
            {
                error.raise_alarm();
                self.schedule.failed(slot, self.now() + RETRY_CORRUPT);
                return Some(key);
            }
            Answer::Probe { slot, result: Err(error), .. } => {
                tracing::debug!(log = ?self.log, slot, %error, "a probe failed");
                self.schedule.failed(slot, self.now() + RETRY_UNREACHABLE);
            }
        }
        None
    }

    /// How much longer than the distance explains a request that was sent at `sent` has taken.
    fn held_up(&self, sent: Ms) -> Ms {
        (self.now() - sent - self.bucket.distance().as_secs_f64() * 1000.0).max(0.0)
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
