//! The steps of [`State`] that concern the own log, in the order of its life.

use tidemark_bucket::Nonce;
use tidemark_bucket::format::SendTiming;
use tidemark_crdt::{CommitMode, Dot, LogId, Op, Position, Receipt, Seq, Timestamp, WriteKey};
use tokio::time::Instant;

use super::own_log::CutSegment;
use super::{OwnLog, Past, Stamped, State};

impl State {
    /// Starts the own log, if a tide has admitted the join request with `nonce`.
    ///
    /// It first waits for the tides to include what the previous log showed. A write has seen only
    /// the tides and its own log, and must have seen all that its replica has shown.
    pub fn open_log(&mut self, nonce: Nonce) -> Option<LogId> {
        assert!(self.own.is_none() && self.retired.is_none(), "the previous log is still open");
        let log = self.header.log_of(nonce).filter(|_| self.ended.is_none())?;
        self.own = Some(OwnLog::new(log));
        self.log_ends.insert(log, None);
        self.admitted_in.get_or_insert(self.header.owners[&log].floor);
        self.wake.waiters = true;
        Some(log)
    }

    /// Adds a write to the own log, if there is one, as having seen the last tide applied.
    /// `commit_mode` is given the write's place in the log. `past` is the state when the write
    /// arrived, and `value_timestamp` is from [`State::overtaken`].
    pub fn stamp_write(
        &mut self,
        ops: Vec<Op>,
        commit_mode: impl FnOnce(Dot) -> CommitMode,
        past: &Past,
        value_timestamp: Option<Timestamp>,
    ) -> Option<Stamped> {
        assert!(!self.closing, "a write was stamped during shutdown");
        let own = self.own.as_mut()?;
        // If something is unsent already, the pusher is waiting for the end of the push gap.
        self.wake.pusher |= !own.has_unsent();
        let timestamp = self.clock.stamp_after_wait(own.id(), past.timestamp, &self.header);
        self.last_stamped_arrival = self.last_stamped_arrival.max(past.number);
        let rows = Vec::from_iter(ops.iter().map(|op| op.row.clone()));
        let value_lag = value_timestamp.map_or(0, |it| timestamp.saturating_sub(it));
        let stamped = own.append(ops, commit_mode, &self.header, timestamp, value_lag, past.number);
        self.recent_rows.add(stamped.dot.position, rows);
        Some(stamped)
    }

    /// Records that the write with `key` was just stamped by the fast path.
    pub fn record_fast_path(&mut self, key: &WriteKey, position: Position, receipt: Receipt) {
        self.keys.add_to_own_log(key, position, receipt);
    }

    /// Makes the next segment ask for a drain. Returns its position, if there is an own log.
    pub fn request_drain(&mut self) -> Option<Position> {
        let position = self.own.as_mut()?.request_drain();
        self.wake.pusher = true;
        Some(position)
    }

    /// Makes the next segment name `home`, unless that was done recently. The gatherer then asks
    /// that log to raise its floor, and seals the log if it does not.
    pub fn request_home(&mut self, home: LogId, now: Instant) {
        if let Some(own) = &mut self.own
            && self.keys.may_request(home, &self.header, now)
        {
            own.request_home(home);
            self.wake.pusher = true;
        }
    }

    /// Closes the first unsent segment of the own log, if there is an own log.
    pub fn cut_segment(
        &mut self,
        send_timing: SendTiming,
        wall_clock_ms: u64,
        now: Instant,
    ) -> Option<CutSegment> {
        let own = self.own.as_mut()?;
        self.clock.note_segment(own.next_position());
        Some(own.cut(&self.header, send_timing, wall_clock_ms, now))
    }

    /// Records that the own log is stored up to `position`, and answers the writes that this saves.
    pub fn acknowledge(&mut self, position: Position) {
        let Some(own) = &mut self.own else { return };
        assert_eq!(own.id(), position.log, "a segment of another log was acknowledged");
        own.acknowledge(position.seq);
        self.wake.waiters = true;
    }

    /// Takes the own log out of the state, so that it takes no more writes. Reads go on showing its
    /// saved segments. The caller completes the writes that are still waiting.
    pub fn close_log(&mut self) -> Option<OwnLog> {
        if let Some(own) = &mut self.own {
            self.ended = own.take_shown();
        }
        self.own.take().or(self.retired.take())
    }

    /// Forgets a closed log. Returns its last segment according to the tides, if that is known.
    pub fn forget_log(&mut self, log: LogId) -> Option<Seq> {
        self.log_ends.remove(&log).flatten()
    }

    /// Refuses all further writes. The pusher saves those that are stamped, and seals the log.
    pub fn begin_shutdown(&mut self) {
        self.closing = true;
        self.wake.waiters = true;
        self.wake.pusher = true;
    }
}
