//! What a log remembers of keyed writes, besides the receipts in the tides (rule K4 in
//! `docs/protocol.md`).
//!
//! A home takes a key by the fast path only while the key's `BORN` is *open*. Its segments say how
//! far it has closed. The clocks decide when it closes, but safety needs only that it never reopens.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_bucket::format::TideHeader;
use tidemark_bucket::timing::MAX_TIMER_DRIFT;
use tidemark_crdt::{LogId, Position, Receipt, RowKey, WriteKey};
use tokio::time::Instant;

use super::times::Times;

/// A home is named again after this long, since a new gatherer knows of no earlier request.
const REQUEST_INTERVAL: Duration = Duration::from_millis(400);

/// The segment, the receipt and the time with which a key took the fast path.
type FastWrite = (Position, Receipt, Instant);

#[allow(clippy::disallowed_types, reason = "it is never iterated")]
type FastWrites = std::collections::HashMap<RowKey, FastWrite, foldhash::fast::RandomState>;

#[derive(Default)]
pub(crate) struct RecentKeys {
    /// The earliest `BORN` that is open.
    open_from: u64,
    /// The time by which keys are closed. It goes on if the clocks are set back, since resent writes
    /// may be waiting for the keys that were made before that.
    closing_time: Duration,
    /// The timer and the store's time when that last advanced.
    advanced_at: Option<(Instant, u64)>,
    /// The open keys that took the fast path here, by their `BORN`.
    fast: BTreeMap<Option<u64>, FastWrites>,
    /// When each home was last named in a segment.
    asked: BTreeMap<LogId, Instant>,
}

impl RecentKeys {
    /// For a log that was admitted with `open_from`.
    pub fn new(open_from: u64) -> Self {
        Self { open_from, ..Self::default() }
    }

    pub fn open_from(&self) -> u64 {
        self.open_from
    }

    /// How `key` took the fast path, if it did and that path is still open. `is_same` knows the
    /// request's checksums.
    pub fn in_own_log(
        &self,
        key: &WriteKey,
        is_same: impl Fn(Receipt) -> bool,
    ) -> Option<FastWrite> {
        let keys = self.fast.get(&key.born())?;
        let found = || key.receipt_rows().map(|(row, _)| keys.get(row));
        let (index, receipt) = key.choose_receipt(found().map(|it| Some(it?.1)), is_same)?;
        // A copy may be in a later segment.
        let position = found().flatten().map(|it| it.0).max()?;
        found().nth(index)?.map(|&(_, _, at)| (position, receipt, at))
    }

    /// Whether the fast path has stored a receipt in `row`, which is one of the open `key`'s.
    pub fn has_receipt(&self, key: &WriteKey, row: &RowKey) -> bool {
        self.fast.get(&key.born()).is_some_and(|keys| keys.contains_key(row))
    }

    pub fn add_to_own_log(
        &mut self,
        key: &WriteKey,
        rows: Vec<RowKey>,
        position: Position,
        receipt: Receipt,
    ) {
        let write = (position, receipt, Instant::now());
        self.fast.entry(key.born()).or_default().extend(rows.into_iter().map(|row| (row, write)));
    }

    /// The log for the next segment to name, because a write waits for `home`, unless that was done
    /// recently. A client can invent any number of homes, so the next log stands for all that
    /// `header` has not admitted.
    pub fn name_for(&mut self, home: LogId, header: &TideHeader, now: Instant) -> Option<LogId> {
        let log = home.min(header.vector.next_log);
        let is_due = self.asked.get(&log).is_none_or(|at| now - *at >= REQUEST_INTERVAL);
        if is_due {
            self.asked.insert(log, now);
        }
        is_due.then_some(log)
    }

    pub fn forget_old_requests(&mut self, now: Instant) {
        self.asked.retain(|_, at| now - *at < REQUEST_INTERVAL);
    }

    /// Closes and forgets the keys whose fast path has ended by `times`.
    pub fn close_old_keys(&mut self, times: Times, header: &TideHeader, now: Instant) {
        if let Some((at, store_ms)) = self.advanced_at.replace((now, times.store_ms)) {
            // It runs slow, so that a lead over the clocks ends.
            let by_store = Duration::from_millis(times.store_ms.saturating_sub(store_ms));
            self.closing_time += by_store.min(now - at).mul_f64(1.0 - MAX_TIMER_DRIFT);
        }
        self.closing_time = self.closing_time.max(Duration::from_millis(times.for_keys_ms(header)));
        let by_clocks = WriteKey::open_from(self.closing_time.as_millis() as u64);
        self.open_from = self.open_from.max(by_clocks);
        self.fast.retain(|&born, _| born >= Some(self.open_from));
    }
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::Nonce;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_live_homes_and_the_next_log_are_named_and_remembered() {
        let (mut keys, mut header) = (RecentKeys::default(), TideHeader::first(Nonce(1)));
        header.vector.next_log = 8;
        for _ in 0..2 {
            let homes = (7..1000).chain(7..1000);
            let named: Vec<_> =
                homes.filter_map(|home| keys.name_for(home, &header, Instant::now())).collect();
            assert_eq!((named, keys.asked.len()), (vec![7, 8], 2));
            tokio::time::advance(REQUEST_INTERVAL).await;
        }
    }

    #[test]
    fn keys_go_on_closing_at_their_pace_after_the_store_is_set_back() {
        let (mut keys, header) = (RecentKeys::default(), TideHeader::first(Nonce(1)));
        let began = Instant::now();
        let closed =
            [(0, 1000), (10, 1010), (20, 1020), (21, 21), (31, 31)].map(|(second, store_s)| {
                let times = Times {
                    wall_ms: (1000 + second) * 1000,
                    store_ms: store_s * 1000,
                    ..Times::default()
                };
                keys.close_old_keys(times, &header, began + Duration::from_secs(second));
                keys.open_from()
            });
        assert_eq!(closed, [998, 1008, 1018, 1018, 1027]);
    }
}
