//! Watches: a resumable change feed for a key prefix.
//!
//! A watch is a reader with a position in the tides. It is pull-based: it works only when it is
//! polled, and the replica keeps no queue of events for it, so a slow client delays nobody else.
//! Tides that the replica does not have are read from the bucket (`catch_up` and `old_keys`). Only if
//! they are gone from there too does the client get a reset.
//!
//! `backlog` finds the changed keys and prefetches their rows. This module reads those rows, a few
//! at a time, and makes events of them. A watch of keys alone reads no rows. A `live` query is a watch
//! with another source of keys. Idle watches wait among the `sleepers`.
//!
//! A watch that cannot stay current ends, so that its client resumes on another replica. That
//! happens when the replica has stopped pulling, when no row can be read, or when the watch keeps
//! falling behind.

mod backlog;
mod catch_up;
mod event;
mod live;
mod old_keys;
mod outranked;
mod shard;
mod sleepers;
mod start;

use std::collections::VecDeque;
use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select;
use tidemark_bucket::Backoff;
use tidemark_crdt::{RowKey, TideNo};
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::xxh3_128;

use self::backlog::{Backlog, DeliveredEarly};
use self::catch_up::NotListed;
pub use self::event::{Bookmark, Event};
pub(crate) use self::old_keys::OldKeys;
pub use self::shard::Shard;
use self::sleepers::Sleep;
pub(crate) use self::sleepers::Sleepers;
use crate::admission::cpu::Background;
use crate::admission::memory::Priority;
use crate::read::{Found, TYPICAL_ROW_MEMORY, batch_estimate, read_rows, row_memory};
use crate::state::State;
use crate::{Error, Pull, ReadResult, Replica, RequestOptions, Reservation, Session};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
const RETRY: Backoff = Backoff::from_millis(250);
/// A watch ends when the replica's last successful pull is older than this.
const MAX_PULL_AGE: Duration = Duration::from_secs(5);
/// A watch ends when it has been unable to list the next keys, or to read any row, for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for the keys of old tides. A round waits for those of other watches and for spare CPU, and
/// a watch that resumed would begin it again.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);
/// A watch ends when it has not finished with a tide that the replica applied this long ago,
/// unless it was resumed and has come closer meanwhile.
const MAX_LAG: Duration = Duration::from_secs(15);
/// Listing goes first, so that many rows are prefetched at once. But it delays rows that are ready
/// by only this long, and one more round.
const MAX_LISTING_AHEAD: Duration = Duration::from_millis(100);
const MAX_ROWS_PER_READ: usize = 64;
const MAX_KEYS_PER_BATCH: usize = 256;
/// The memory that the rows of one read should take. A read of twice as much is split.
const READ_MEMORY: usize = 256 << 10;
/// A row that needs more memory than [`MAX_SLOW_ROW_MEMORY`], and has not been read after this
/// long, is named as too large. Otherwise every resumed watch would stall at the same row.
const SLOW_ROW_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_SLOW_ROW_MEMORY: usize = 1 << 20;
/// For this long afterwards such rows are named at once, or one that keeps changing would delay
/// every round.
const SLOW_ROW_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A read of one row that takes this long starts that delay too, if the watch is already
/// [`SLOW_ROW_TIMEOUT`] behind.
const SLOW_ROW_WHILE_BEHIND: Duration = Duration::from_secs(1);
/// The maximum number of rows that are delivered ahead of their tide at one time.
const MAX_DELIVERED_EARLY: usize = 256;

/// What the events of a watch carry.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    Rows,
    Keys,
}

/// A stream of changes to the rows with one prefix.
pub struct Watch {
    replica: Replica,
    content: Content,
    backlog: Backlog,
    sleepers: Arc<Sleepers>,
    /// Present while the watch is among them.
    sleep: Option<Sleep>,
    delivered: Bookmark,
    delivered_early: DeliveredEarly,
    events: VecDeque<Event>,
    /// Covers the rows in `events`.
    memory: Reservation,
    /// About the memory that each of the latest rows took.
    row_memory: usize,
    next_heartbeat: Instant,
    /// Since when the watch has been trying to read the next rows.
    reading_since: Option<Instant>,
    /// When a row last took too long to read.
    slow_row_at: Option<Instant>,
    /// Since when the watch has been trying to list the next keys.
    listing_since: Option<Instant>,
    /// A tide that is still to be delivered, and when the watch first saw it.
    pending_tide: Option<(TideNo, Instant)>,
    /// How many tides the watch was behind at that time.
    lag_then: u64,
    /// The replica's tide when the watch began.
    first_tide: TideNo,
    is_resumed: bool,
    ended: bool,
}

fn has_pulled_within(state: &State, max_age: Duration) -> bool {
    state.pull_age(Instant::now()).is_some_and(|age| age <= max_age)
}

fn must_end(state: &State) -> bool {
    state.is_closing() || !has_pulled_within(state, MAX_PULL_AGE)
}

/// Returns once the last pull is too old for a watch. Nothing else wakes one on a cut-off replica.
async fn wait_until_pulls_stop(shared: &crate::shared::Shared) {
    let time_left = || MAX_PULL_AGE.checked_sub(shared.lock().pull_age(Instant::now())?);
    while let Some(left) = time_left() {
        tokio::time::sleep(left + Duration::from_millis(1)).await;
    }
}

impl Watch {
    /// Limits a new watch to the keys of `shard`. Resume it with the same one.
    #[must_use]
    pub fn in_shard(mut self, shard: Shard) -> Self {
        self.backlog.shard = shard;
        self.backlog.begin_after(self.delivered.partial.as_ref());
        self
    }

    /// The next event. Safe to cancel.
    ///
    /// `None` means that the watch cannot stay current here, or that the replica is shutting down.
    /// Resume from the last bookmark, on another replica if there is one.
    pub async fn next(&mut self) -> Option<Event> {
        self.fill().await;
        self.events.pop_front()
    }

    /// As [`Self::next`], but all the events that are ready, and the reservation that covers them.
    /// The changes among them all have the same version.
    pub async fn next_batch(&mut self) -> Option<(Vec<Event>, Reservation)> {
        self.fill().await;
        let (events, memory) = (self.events.drain(..).collect::<Vec<_>>(), self.take_memory());
        (!events.is_empty()).then_some((events, memory))
    }

    fn take_memory(&mut self) -> Reservation {
        std::mem::replace(&mut self.memory, self.replica.shared.answers.empty(Priority::Background))
    }

    /// Works until there are events, or until the watch has ended.
    async fn fill(&mut self) {
        while self.events.is_empty() && !self.ended {
            drop(self.take_memory());
            tokio::task::consume_budget().await;
            if Instant::now() >= self.next_heartbeat {
                if let Some(tide) = self.sleep.as_ref().and_then(Sleep::quiet_upto) {
                    self.skip_to(tide);
                }
                self.check_health();
                if !self.ended {
                    self.events.push_back(Event::Progress { bookmark: self.delivered.clone() });
                }
            } else {
                // Whatever a step waits for, it must not delay the heartbeat.
                let (shared, heartbeat) = (self.replica.shared.clone(), self.next_heartbeat);
                let (step, stopped) = (pin!(self.step()), pin!(wait_until_pulls_stop(&shared)));
                timeout_at(heartbeat, select(step, stopped)).await.ok();
            }
            if !self.events.is_empty() {
                self.next_heartbeat = Instant::now() + HEARTBEAT_INTERVAL;
            }
        }
    }

    /// Ends the watch if it cannot stay current.
    fn check_health(&mut self) {
        let shared = self.replica.shared.clone();
        let state = shared.lock();
        let (must_end, is_closing) = (must_end(&state), state.is_closing());
        drop(state);
        let listing = if self.backlog.is_in_a_round() { CATCH_UP_TIMEOUT } else { STALL_TIMEOUT };
        let waits = [(self.reading_since, STALL_TIMEOUT), (self.listing_since, listing)];
        if must_end {
            self.end((!is_closing).then_some("not_pulling"));
        } else if waits.iter().any(|&(since, limit)| since.is_some_and(|at| at.elapsed() >= limit))
        {
            self.end(Some("stalled"));
        }
    }

    /// Lists more keys, reads more rows, or waits until it can do one of those. Safe to cancel.
    async fn step(&mut self) {
        self.check_health();
        if self.ended {
            return;
        }
        if let Some(sleep) = &mut self.sleep {
            let quiet_upto = sleep.woken().await;
            self.sleep = None;
            return self.skip_to(quiet_upto);
        }
        let shared = self.replica.shared.clone();
        let (has_changes, has_room) =
            (self.backlog.has_unlisted_changes(), self.backlog.has_room(self.row_memory));
        let can_list = {
            let state = shared.lock();
            if self.pending_tide.is_none() && state.header().tide > self.delivered.tide {
                self.pending_tide = Some((state.header().tide, Instant::now()));
                self.lag_then = state.header().tide - self.delivered.tide;
            }
            self.sleep = self.backlog.sleep(&self.sleepers, &state);
            has_room && has_changes(&state)
        };
        if self.sleep.is_some() {
            self.listing_since = None;
            return;
        }
        if self.backlog.front().is_some() {
            let waited = self.reading_since.get_or_insert_with(Instant::now).elapsed();
            if (!can_list || waited >= MAX_LISTING_AHEAD) && self.backlog.is_front_ready() {
                self.listing_since = None;
                return self.read().await;
            }
        }
        if can_list {
            return self.list().await;
        }

        self.listing_since = None;
        let batch = self.backlog.front();
        let prefetched = pin!(async {
            let Some(batch) = batch else { return pending().await };
            if let Some(prefetch) = &mut batch.prefetch {
                prefetch.await;
            }
            batch.prefetch = None;
        });
        let wake =
            |state: &mut State| (must_end(state) || has_room && has_changes(state)).then_some(());
        select(prefetched, pin!(shared.wait(wake))).await;
    }

    /// Notes that no tide up to `tide` has had a change for the sleeping watch.
    fn skip_to(&mut self, tide: TideNo) {
        self.backlog.skip_to(tide);
        self.complete(tide);
    }

    fn end(&mut self, reason: Option<&'static str>) {
        (self.ended, self.sleep) = (true, None);
        self.backlog.restart(self.delivered.tide);
        if let Some(reason) = reason {
            metrics::counter!("tidemark_watches_ended_total", "reason" => reason).increment(1);
        }
    }

    fn rows_per_read(&self) -> usize {
        (READ_MEMORY / self.row_memory).clamp(1, MAX_ROWS_PER_READ)
    }

    async fn list(&mut self) {
        self.listing_since.get_or_insert_with(Instant::now);
        self.replica.shared.cpu.background_turn(Background::Watch).await;
        let max_keys = match self.content {
            Content::Rows => self.rows_per_read(),
            Content::Keys => MAX_KEYS_PER_BATCH,
        };
        // Own writes do not move the bookmark, so they must not come first at every resume.
        if self.backlog.lists_own_writes() && self.backlog.has_listed(self.first_tide) {
            let room = MAX_DELIVERED_EARLY.saturating_sub(self.delivered_early.len());
            self.backlog.list_own(max_keys.min(room), &mut self.delivered_early);
        }
        match self.backlog.list_tides(max_keys, &mut self.delivered_early).await {
            Ok(()) => {}
            Err(NotListed::TidesLost) => self.reset(),
            Err(NotListed::NotLogged) => self.end(Some("not_logged")),
            Err(NotListed::TryAgain) => return RETRY.wait(self.replica.shared.bucket.env()).await,
        }
        self.listing_since = None;
    }

    /// A token for what the replica shows now, which includes all that has been delivered.
    fn current_session(&self) -> Session {
        let shared = &self.replica.shared;
        shared.session_at(&shared.lock().version())
    }

    fn reset(&mut self) {
        let session = self.current_session();
        let (tide, subject) = (session.tide().tide, self.delivered.subject);
        self.delivered = Bookmark { tide, session, partial: None, subject };
        self.delivered_early.clear();
        self.backlog.restart(self.delivered.tide);
        (self.reading_since, self.pending_tide) = (None, None);
        self.events.push_back(Event::Reset { bookmark: self.delivered.clone() });
    }

    /// Reads and delivers the next rows of the first batch.
    async fn read(&mut self) {
        self.replica.shared.cpu.background_turn(Background::Watch).await;
        let max_rows = self.rows_per_read();
        let Some(batch) = self.backlog.front() else { return };
        let keys = &batch.keys[..max_rows.min(batch.keys.len())].to_vec()[..];
        let count = keys.len();
        if count > 0 {
            let options = RequestOptions {
                session: Some(self.delivered.session),
                pull: Pull::None,
                ..RequestOptions::default()
            };
            // A read of no rows still gives a version that is no older than those delivered before.
            let keys = if self.content == Content::Rows { keys } else { &[] };
            let mut estimate = batch_estimate(keys.len(), 2 * READ_MEMORY, Priority::Background);
            let is_slow = self.reading_since.is_some_and(|at| at.elapsed() >= SLOW_ROW_TIMEOUT);
            if is_slow || self.slow_row_at.is_some_and(|at| at.elapsed() < SLOW_ROW_RETRY_DELAY) {
                estimate.max = estimate.max.min(MAX_SLOW_ROW_MEMORY);
            }
            // The heartbeat cancels a read that is too slow. The next read then has fewer rows.
            let row_memory = self.row_memory;
            self.row_memory = row_memory.max(READ_MEMORY / count.div_ceil(2));
            let (shared, began) = (&self.replica.shared, Instant::now());
            // Boxed, or the future's type is nested too deeply for a caller to spawn it.
            let mut answer = read_rows(shared, keys, &options, estimate).boxed().await;
            if keys.len() == 1
                && began.elapsed() >= SLOW_ROW_WHILE_BEHIND
                && self.pending_tide.is_some_and(|(_, since)| since.elapsed() >= SLOW_ROW_TIMEOUT)
            {
                self.slow_row_at = Some(Instant::now());
            }
            if keys.len() == 1 && matches!(answer, Err(Error::TooLarge)) {
                self.slow_row_at = is_slow.then(Instant::now).or(self.slow_row_at);
                let no_rows = read_rows(shared, &[], &options, estimate).boxed().await;
                answer = no_rows.map(|it| ReadResult { value: vec![Found::TooLarge], ..it });
            }
            if let (Some(live), Ok(found)) = (&self.backlog.live, &mut answer)
                && let Err(error) = live.filter(shared, keys, &mut found.value).boxed().await
            {
                answer = Err(Error::Unavailable(error.to_string()));
            }
            self.row_memory = row_memory;
            match answer {
                Ok(answer) if self.content == Content::Keys => self.deliver_keys(&answer),
                Ok(answer) => self.deliver_rows(answer),
                Err(Error::TooLarge | Error::Overloaded | Error::Timeout) if count > 1 => {
                    self.row_memory = READ_MEMORY / (count / 2);
                    return;
                }
                Err(_) => return RETRY.wait(self.replica.shared.bucket.env()).await,
            }
        }
        self.reading_since = None;
        if let Some(tide) = self.backlog.pop_delivered() {
            self.complete(tide);
        }
    }

    /// Makes events of the rows in `answer`, which are the first of the first batch.
    fn deliver_rows(&mut self, answer: ReadResult<Vec<Found>>) {
        let Some(batch) = self.backlog.front() else { return };
        let rows = answer.value;
        let average =
            rows.iter().filter_map(Found::row).map(row_memory).sum::<usize>() / rows.len();
        self.row_memory = self.row_memory.midpoint(average.max(TYPICAL_ROW_MEMORY));
        (self.delivered.session, self.memory) = (answer.session, answer.memory);
        let (upto, keys) = (batch.upto, Vec::from_iter(batch.keys.drain(..rows.len())));
        for (key, row) in keys.into_iter().zip(rows) {
            let bookmark = self.pass(&key, upto);
            if self.is_outranked(&key, &row) {
                continue;
            }
            let hash = || xxh3_128(&postcard::to_stdvec(&row).expect("a vector takes any bytes"));
            let previous_hash = if upto.is_none() {
                self.delivered_early.insert(key.clone(), hash())
            } else {
                self.delivered_early.remove(&key)
            };
            // The hash of a row that is too large does not show whether it has changed.
            if matches!(row, Found::TooLarge)
                || previous_hash.is_none_or(|delivered| delivered != hash())
            {
                let version = answer.version.clone();
                self.events.push_back(match row {
                    Found::Row(row) => Event::Change { key, row, version, bookmark },
                    Found::TooLarge => Event::TooLarge { key, version, bookmark },
                });
            }
        }
    }

    /// Makes events of all the keys of the first batch, at the version of `answer`.
    fn deliver_keys(&mut self, answer: &ReadResult<Vec<Found>>) {
        let Some(batch) = self.backlog.front() else { return };
        self.delivered.session = answer.session;
        let upto = batch.upto;
        for key in std::mem::take(&mut batch.keys) {
            let bookmark = self.pass(&key, upto);
            if self.is_cached_row_outranked(&key) {
                continue;
            }
            self.events.push_back(Event::Key { key, version: answer.version.clone(), bookmark });
        }
    }

    /// Moves the bookmark past `key`, of a batch with the given `upto`, and returns it.
    fn pass(&mut self, key: &RowKey, upto: Option<TideNo>) -> Bookmark {
        if let Some(upto) = upto {
            self.delivered.partial = Some(self.backlog.place_after(upto, key));
        }
        self.delivered.clone()
    }

    /// Notes that every change up to `tide` has been delivered, and ends a watch that lags.
    fn complete(&mut self, tide: TideNo) {
        assert!(tide >= self.delivered.tide, "a bookmark must not go back");
        (self.delivered.tide, self.delivered.partial) = (tide, None);
        // The replica on which the client resumes must have this tide, even if it changed no row.
        if self.delivered.session.tide().tide < tide {
            self.delivered.session = self.current_session();
        }
        if let Some(event) = self.events.back_mut() {
            *event.bookmark_mut() = self.delivered.clone();
        }
        self.pending_tide.take_if(|(pending, _)| *pending <= tide);
        let is_late = self.pending_tide.take_if(|(_, since)| since.elapsed() > MAX_LAG).is_some();
        let is_closer = || self.replica.shared.lock().header().tide - tide < self.lag_then;
        if is_late && !(self.is_resumed && is_closer()) {
            self.events.push_back(Event::Progress { bookmark: self.delivered.clone() });
            self.end(Some("lagging"));
        }
    }
}
