//! Flow control for the own log (rule W7d in `docs/protocol.md`): a congestion window, as in TCP, whose
//! acknowledgements are the tides. No I/O.
//!
//! The log may have as many bytes in no tide as the tides have taken from it in the last
//! [`TARGET_AGE`], and its share of an allowance for the fleet. So the backlog of all logs together is
//! what the tides carry in that time, and the allowance, whatever limits the tides.
//!
//! Unlike TCP, it does not take silence for congestion. The window grows while nobody gathers, so
//! that writes go on at their rate. Tokens share it [fairly](HeldBytes::is_fairly_under).

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_bucket::RecentSum;
use tidemark_crdt::{Op, Position, VersionVector};
use tokio::time::Instant;

use super::held_bytes::HeldBytes;
use crate::Caller;

/// A backlog whose first write has waited longer than this is old. Each further second halves the
/// log's share, at most so many times.
const TARGET_AGE: Duration = Duration::from_secs(2);
const MAX_HALVINGS: u64 = 4;
/// The live logs share this many bytes, which the tides carry in about a second.
const FLEET_ALLOWANCE: usize = 64 << 20;
const MIN_SHARE: usize = 256 << 10;
const MAX_SHARE: usize = 4 << 20;
/// Without tides, a share counts as at most this much for the window's growth. A gatherer with a slow
/// link is silent for seconds too, and could not carry more.
const MAX_GROWING_SHARE: usize = 512 << 10;
/// Writes of up to this size have so many shares for themselves, which large ones cannot use up.
pub(crate) const SMALL_WRITE: usize = 1 << 10;
const SHARES_FOR_SMALL_WRITES: usize = 4;
/// The bytes that a write adds to a tide besides its operations, mostly for a receipt.
const WRITE_OVERHEAD: usize = 32;

/// The size of a write with `ops`, as the window counts it.
pub(crate) fn size_in_window(ops: &[Op]) -> usize {
    ops.iter().map(Op::size).sum::<usize>() + WRITE_OVERHEAD
}

/// The writes of one segment that is in no tide.
struct Ungathered {
    position: Position,
    since: Instant,
    bytes: HeldBytes,
    small_bytes: HeldBytes,
}

pub(crate) struct SendWindow {
    backlog: VecDeque<Ungathered>,
    /// The sums over `backlog`.
    bytes: HeldBytes,
    small_bytes: HeldBytes,
    gathered: RecentSum,
    /// What the tides of a takeover have included. It is added to `gathered` at their end.
    just_gathered: usize,
    share: usize,
    /// The window that the last tide has set, and when that was due.
    window: f64,
    set_at: Instant,
    /// What each [`TARGET_AGE`] without a tide adds to the window. It is zero after an old backlog.
    growth: f64,
    /// When a tide last took from the backlog, or found none.
    served_at: Instant,
}

impl SendWindow {
    pub fn new(now: Instant) -> Self {
        Self {
            backlog: VecDeque::new(),
            bytes: HeldBytes::default(),
            small_bytes: HeldBytes::default(),
            gathered: RecentSum::new(TARGET_AGE, now),
            just_gathered: 0,
            share: MIN_SHARE,
            window: MIN_SHARE as f64,
            set_at: now,
            growth: MIN_SHARE as f64,
            served_at: now,
        }
    }

    /// Whether a write of `size` bytes may be stamped. It may overfill the window, so that none is
    /// too large for it.
    pub fn has_room_for(&self, caller: Option<Caller>, size: usize, now: Instant) -> bool {
        let periods = |since: Instant| (now - since).div_duration_f64(TARGET_AGE);
        let window = self.window + self.growth * periods(self.set_at);
        let reserve =
            (SHARES_FOR_SMALL_WRITES * self.share) as f64 * (1.0 + periods(self.served_at));
        self.bytes.is_fairly_under(window, caller, size)
            || size <= SMALL_WRITE && self.small_bytes.is_fairly_under(reserve, caller, size)
    }

    /// Whether the backlog was old `at` that time. A write that came then does not wait for room.
    pub fn is_old(&self, at: Instant) -> bool {
        self.backlog.front().is_some_and(|first| at - first.since > TARGET_AGE)
    }

    /// Counts a write of `size` bytes in the segment at `position`.
    pub fn on_stamp(
        &mut self,
        position: Position,
        caller: Option<Caller>,
        size: usize,
        now: Instant,
    ) {
        if self.backlog.back().is_none_or(|last| last.position != position) {
            let (bytes, small_bytes) = Default::default();
            self.backlog.push_back(Ungathered { position, since: now, bytes, small_bytes });
        }
        let last = self.backlog.back_mut().expect("the segment is in the backlog");
        self.bytes.add(caller, size);
        last.bytes.add(caller, size);
        if size <= SMALL_WRITE {
            self.small_bytes.add(caller, size);
            last.small_bytes.add(caller, size);
        }
    }

    /// Releases what a tide with `vector` includes, and sets the window. A small tide counts `at` the
    /// time when it was due, so that neither its delay nor a takeover makes the backlog old.
    pub fn on_tide(&mut self, vector: &VersionVector, at: Instant) {
        while let Some(first) = self.backlog.pop_front_if(|it| vector.includes(it.position)) {
            self.bytes.release(&first.bytes);
            self.small_bytes.release(&first.small_bytes);
            self.just_gathered += first.bytes.total();
            self.served_at = at;
        }
        if self.backlog.is_empty() {
            self.served_at = at;
        }
        if at != self.set_at {
            self.gathered.add(std::mem::take(&mut self.just_gathered), at);
        }
        let excess = self.backlog.front().and_then(|it| (at - it.since).checked_sub(TARGET_AGE));
        self.share = (FLEET_ALLOWANCE / vector.logs.len().max(1)).clamp(MIN_SHARE, MAX_SHARE);
        let halvings = excess.unwrap_or_default().as_secs().min(MAX_HALVINGS);
        let gathered = self.gathered.at(at) + self.just_gathered as f64;
        (self.window, self.set_at) = ((self.share >> halvings) as f64 + gathered, at);
        let growth = self.share.min(MAX_GROWING_SHARE) as f64 + gathered;
        self.growth = if excess.is_some() { 0.0 } else { growth };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of so many `logs` offers any number of writes of 64 KB for a minute, and the tides take
    /// `rate` bytes a second from them in turn. Returns the longest time that the backlog would have
    /// needed, and the share of `rate` that was used.
    fn flood(logs: u32, rate: usize) -> (f64, f64) {
        const SIZE: usize = 64_000;
        let (start, mut vector) = (Instant::now(), VersionVector::default());
        (vector.logs, vector.next_log) = ((1..=logs).map(|log| (log, 0)).collect(), logs + 1);
        let mut windows = Vec::from_iter((1..=logs).map(|log| (log, 0, SendWindow::new(start))));
        let (mut turns, mut longest) = ((0..windows.len()).cycle(), 0);
        for tick in 0..600 {
            let now = start + Duration::from_millis(100) * tick;
            let mut room = rate / 10 / SIZE;
            for turn in turns.by_ref().take(room * windows.len()) {
                let (log, sent, _) = &windows[turn];
                let taken = vector.logs.get_mut(log).unwrap();
                if *taken < *sent {
                    (*taken, room) = (*taken + 1, room - 1);
                }
                if room == 0 {
                    break;
                }
            }
            for (log, seq, window) in &mut windows {
                window.on_tide(&vector, now);
                while window.has_room_for(None, SIZE, now) {
                    *seq += 1;
                    window.on_stamp(Position { log: *log, seq: *seq }, None, SIZE, now);
                }
                assert!(window.has_room_for(None, 100, now), "a small write must pass");
            }
            longest = longest.max(windows.iter().map(|it| it.2.bytes.total()).sum());
        }
        assert!(windows.iter().all(|it| it.2.is_old(start + Duration::from_secs(60))));
        let taken = vector.logs.values().sum::<u64>() as usize * SIZE;
        (longest as f64 / rate as f64, taken as f64 / (60 * rate) as f64)
    }

    fn limited(token: u64) -> Option<Caller> {
        Some(Caller { token, must_share: true })
    }

    /// Stamps writes of `size` for `caller` while they have room, and returns their bytes.
    fn fill(window: &mut SendWindow, caller: Option<Caller>, size: usize, now: Instant) -> usize {
        let before = window.bytes.total();
        while window.has_room_for(caller, size, now) {
            window.on_stamp(Position { log: 1, seq: 1 }, caller, size, now);
        }
        window.bytes.total() - before
    }

    #[test]
    fn one_limited_token_cannot_keep_others_out() {
        let now = Instant::now();
        for greedy_size in [100, 64_000, 8 << 20] {
            let window = &mut SendWindow::new(now);
            assert!(fill(window, limited(1), greedy_size, now) >= MIN_SHARE);
            for size in [100, 64_000, 8 << 20] {
                assert!(window.has_room_for(limited(2), size, now), "{greedy_size}, {size}");
                assert!(window.has_room_for(None, size, now), "{greedy_size}, {size}");
            }
        }
    }

    #[test]
    fn many_tokens_together_keep_the_backlog_short() {
        let now = Instant::now();
        for (size, most) in [(2_000, 5 * MIN_SHARE), (64_000, 3 * MIN_SHARE), (8 << 20, 16 << 20)] {
            let window = &mut SendWindow::new(now);
            let taken: usize = (0..100).map(|token| fill(window, limited(token), size, now)).sum();
            assert!(taken <= most, "{size}: {taken}");
        }
    }

    #[test]
    fn any_number_of_logs_keep_the_tides_full_and_their_backlog_short() {
        for (logs, mb_a_second) in [(1, 16), (10, 16), (10, 64), (300, 16), (300, 64), (1000, 64)] {
            let (longest_s, used) = flood(logs, mb_a_second * 1_000_000);
            // P5 allows 10 s, of which a write needs about one on its way.
            assert!(longest_s < 9.0 && used > 0.98, "{logs}, {mb_a_second}: {longest_s}, {used}");
        }
    }
}
