//! What a replica remembers of keyed writes, besides the receipts in the tides.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{LogId, Position, Receipt, RowKey, WriteKey};
use tokio::time::Instant;

/// A home is named again after this long, since a new gatherer knows of no earlier request.
const REQUEST_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct RecentKeys {
    /// The keys that took the fast path here, by the time at which that ends.
    fast: BTreeMap<u64, BTreeMap<RowKey, (Position, Receipt, Instant)>>,
    /// When each live home was last named in a segment.
    asked: BTreeMap<LogId, Instant>,
}

impl RecentKeys {
    /// The segment, the receipt and the time with which `key` took the fast path, if it did and that
    /// path is still open.
    pub fn in_own_log(&self, key: &WriteKey) -> Option<(Position, Receipt, Instant)> {
        self.fast.get(&key.fast_until_ms())?.get(key.receipt_row()).copied()
    }

    pub fn add_to_own_log(&mut self, key: &WriteKey, position: Position, receipt: Receipt) {
        let keys = self.fast.entry(key.fast_until_ms()).or_default();
        keys.insert(key.receipt_row().clone(), (position, receipt, Instant::now()));
    }

    /// Whether to name `home` in the next segment. If so, records the time. A client can invent any
    /// number of homes, so only those that are live in `header` are named.
    pub fn may_request(&mut self, home: LogId, header: &TideHeader, now: Instant) -> bool {
        let is_due = header.owners.contains_key(&home)
            && self.asked.get(&home).is_none_or(|at| now - *at >= REQUEST_INTERVAL);
        if is_due {
            self.asked.insert(home, now);
        }
        is_due
    }

    /// Forgets the keys whose fast path has ended at the tide with `header`, and the old requests
    /// for homes.
    pub fn advance_to(&mut self, header: &TideHeader, now: Instant) {
        self.fast.retain(|&fast_until_ms, _| header.clock_ms < fast_until_ms);
        self.asked.retain(|_, at| now - *at < REQUEST_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::Nonce;
    use tidemark_bucket::format::{JoinRequest, Owner};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_live_homes_are_named_and_remembered() {
        let (mut keys, mut header) = (RecentKeys::default(), TideHeader::first(Nonce(1)));
        header.owners.insert(7, Owner::new(1, Nonce(7), JoinRequest::default()));
        for _ in 0..2 {
            let homes = (1..1000).chain(1..1000);
            let named: Vec<_> =
                homes.filter(|&home| keys.may_request(home, &header, Instant::now())).collect();
            assert_eq!((named, keys.asked.len()), (vec![7], 1));
            tokio::time::advance(REQUEST_INTERVAL).await;
        }
    }
}
