//! The memory that `h2` keeps for the streams of connections that have shown a token.
//!
//! `h2` has a table of streams for each connection. It holds the open ones, those whose last frames
//! wait for the socket, and those that the server has reset lately. That table never shrinks, so a
//! connection is charged for its largest size until it closes. Connections that may write have room
//! of their own, so that readers cannot get them closed.
//!
//! A connection whose table grows into the last quarter of the room is asked to close. When the room
//! is full, one of those that were asked is closed: the one that uses the least part of its table.
//! So a client that keeps tables that it does not use cannot get a busy connection closed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// How long `h2` remembers a stream that the server has reset.
pub const RESET_LIFETIME: Duration = Duration::from_secs(5);
/// The most such streams that it remembers for one connection.
pub const MAX_RESETS: usize = 4096;
/// The entries for which a connection is not charged. Each takes about 1 KiB.
const FREE_ENTRIES: usize = 32;

/// Room for the tables of many connections, counted in entries.
#[derive(Clone)]
pub struct TableRoom(Arc<Mutex<Room>>);

struct Room {
    limit: usize,
    used: usize,
    /// The connections that have been asked to close, by id.
    asked: BTreeMap<u64, Asked>,
}

struct Asked {
    paid: usize,
    open: Arc<AtomicUsize>,
    /// Dropping this closes the connection.
    _keep: oneshot::Sender<()>,
}

impl TableRoom {
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Mutex::new(Room { limit, used: 0, asked: BTreeMap::new() })))
    }
}

impl Room {
    /// Closes connections until the others fit. Those that were never asked always do.
    fn evict(&mut self) {
        let waste = |asked: &Asked| (asked.paid + FREE_ENTRIES) / (asked.open.load(Relaxed) + 1);
        while self.used > self.limit
            && let Some((&id, _)) = self.asked.iter().rev().max_by_key(|(_, it)| waste(it))
        {
            self.used -= self.asked.remove(&id).map_or(0, |asked| asked.paid);
        }
    }
}

/// An upper estimate of the size of one connection's table.
pub struct StreamTable {
    id: u64,
    room: TableRoom,
    largest: usize,
    /// The entries that `room` has been charged for.
    paid: usize,
    open: Arc<AtomicUsize>,
    /// Present once the connection has been asked to close. It completes when it must.
    evicted: Option<oneshot::Receiver<()>>,
    /// The streams that have ended since the socket last took all that `h2` had for it.
    unflushed: usize,
    resets: VecDeque<Instant>,
    /// The most streams that `h2` keeps open or unflushed.
    max_streams: usize,
}

impl StreamTable {
    /// The table of the connection with this `id`.
    pub fn new(id: u64, room: TableRoom, max_streams: usize) -> Self {
        let (paid, open, evicted, unflushed, resets) = Default::default();
        Self {
            id,
            room,
            largest: FREE_ENTRIES,
            paid,
            open,
            evicted,
            unflushed,
            resets,
            max_streams,
        }
    }

    /// Makes `room` pay for the whole table, from the next charge on.
    pub fn move_to(&mut self, room: &TableRoom) {
        if !Arc::ptr_eq(&self.room.0, &room.0) {
            self.release();
            self.room = room.clone();
        }
    }

    fn release(&mut self) {
        let mut room = self.room.0.lock();
        let was_evicted = self.evicted.take().is_some() && room.asked.remove(&self.id).is_none();
        room.used -= if was_evicted { 0 } else { self.paid };
        self.paid = 0;
    }

    /// Records that the server is done with a stream.
    pub fn end_stream(&mut self, is_reset: bool) {
        self.unflushed += 1;
        if is_reset {
            if self.resets.len() == MAX_RESETS {
                self.resets.pop_front();
            }
            self.resets.push_back(Instant::now());
        }
    }

    /// Records that `open` streams are being answered. Returns whether the connection must be closed
    /// at once, and otherwise wakes the task when it must.
    pub fn is_evicted(&mut self, context: &mut Context<'_>, open: usize) -> bool {
        self.open.store(open, Relaxed);
        self.evicted.as_mut().is_some_and(|evicted| evicted.poll_unpin(context).is_ready())
    }

    /// Charges for the table, now that `open` streams are being answered. Returns whether to ask the
    /// connection to close. A client that reconnects frees its table and loses nothing.
    pub fn charge(&mut self, open: usize, is_flushed: bool) -> bool {
        if is_flushed {
            self.unflushed = 0;
        }
        while self.resets.front().is_some_and(|at| at.elapsed() > RESET_LIFETIME) {
            self.resets.pop_front();
        }
        let size = (open + self.unflushed).min(self.max_streams) + self.resets.len();
        self.largest = self.largest.max(size);
        let more = self.largest - FREE_ENTRIES - self.paid;
        if more == 0 {
            return false;
        }
        self.open.store(open, Relaxed);
        let room = &mut *self.room.0.lock();
        let is_asked_now = self.evicted.is_none() && room.used + more > room.limit / 4 * 3;
        if is_asked_now {
            let (_keep, evicted) = oneshot::channel();
            room.asked.insert(self.id, Asked { paid: self.paid, open: self.open.clone(), _keep });
            self.evicted = Some(evicted);
        }
        match room.asked.get_mut(&self.id) {
            Some(asked) => asked.paid += more,
            None if self.evicted.is_some() => return false,
            None => {}
        }
        self.paid += more;
        room.used += more;
        room.evict();
        is_asked_now
    }
}

impl Drop for StreamTable {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    fn is_evicted(table: &mut StreamTable, open: usize) -> bool {
        table.is_evicted(&mut Context::from_waker(Waker::noop()), open)
    }

    #[tokio::test(start_paused = true)]
    async fn a_table_is_charged_for_its_largest_size_until_it_is_dropped() {
        let room = TableRoom::new(400);
        let used = || room.0.lock().used;
        let [mut first, mut second] = [1, 2].map(|id| StreamTable::new(id, room.clone(), 2048));
        for _ in 0..10 {
            (0..100).for_each(|_| first.end_stream(true));
            assert_eq!((first.charge(FREE_ENTRIES, true), used()), (false, 100));
            tokio::time::sleep(2 * RESET_LIFETIME).await;
        }
        assert_eq!((first.charge(0, true), used()), (false, 100));

        (0..250).for_each(|_| second.end_stream(false));
        assert!(second.charge(FREE_ENTRIES, false) && !is_evicted(&mut second, FREE_ENTRIES));
        second.charge(400, true);
        assert!(is_evicted(&mut second, 400) && !is_evicted(&mut first, 0));
        drop((first, second));
        assert_eq!(used(), 0);
    }

    #[tokio::test]
    async fn the_table_that_is_least_used_makes_room() {
        let room = TableRoom::new(400);
        let mut tables = [0, 1, 2, 3].map(|id| StreamTable::new(id, room.clone(), 2048));
        // The first is never asked to close. The second is older than the third, but still busy.
        for (table, (paid, open)) in tables.iter_mut().zip([(300, 0), (50, 60), (50, 2), (50, 82)])
        {
            table.charge(FREE_ENTRIES + paid, true);
            assert!(!is_evicted(table, open));
        }
        assert_eq!(tables.each_mut().map(|it| is_evicted(it, 0)), [false, false, true, false]);
        drop(tables);
        assert_eq!(room.0.lock().used, 0);
    }
}
