//! For how long nobody has gathered (rule R2d in `docs/protocol.md`). Saved writes are in no tide
//! meanwhile, so a replica that has the newest tide may still lack them.

use std::time::Duration;

use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Announcements, TideHeader};
use tidemark_bucket::timing::HEARTBEAT_TIDE_INTERVAL;
use tokio::time::Instant;

/// The time between two tides' sending counts this many times, so that an earlier delay, or a slow
/// timer of the gatherer, is soon made up.
const CATCH_UP_SPEED: u32 = 3;

pub(super) struct Gathering {
    /// When the last tide would have come without an unusual delay. A tide counts only if its gatherer
    /// has read every log since it took over.
    last_at: Instant,
    /// The term and the send time of that tide.
    last_sent: Option<(Nonce, Duration)>,
    /// How far the gatherer was behind some log when it cut that tide.
    unread: Duration,
}

impl Gathering {
    pub fn new(now: Instant) -> Self {
        Self { last_at: now, last_sent: None, unread: Duration::ZERO }
    }

    /// Notes a tide that is applied `now`. It counts from its sending, since a dead
    /// gatherer's last tides can come seconds late, when its successor stores them from their copies.
    pub fn on_tide(&mut self, header: &TideHeader, announcements: &Announcements, now: Instant) {
        if header.lineage.last().is_some_and(|ended| header.caught_up <= ended.tide) {
            return;
        }
        self.unread = Duration::from_millis(announcements.unread_ms.into());
        let sent = Duration::from_millis(announcements.send_timing.at_ms);
        let before = self.last_sent.replace((header.term, sent)).filter(|it| it.0 == header.term);
        let later =
            before.map(|(_, before)| sent.saturating_sub(before).saturating_mul(CATCH_UP_SPEED));
        self.last_at += later.unwrap_or(Duration::MAX).min(now - self.last_at);
    }

    /// The time by which a tide with the writes of every log is overdue.
    pub fn overdue(&self, now: Instant) -> Duration {
        (now - self.last_at + self.unread).saturating_sub(HEARTBEAT_TIDE_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::format::SendTiming;

    use super::*;

    fn sent(at_ms: u64) -> Announcements {
        SendTiming { at_ms, ..SendTiming::default() }.into()
    }

    #[test]
    fn neither_a_dead_gatherers_late_tide_nor_its_successors_first_ends_the_wait() {
        let (start, old) = (Instant::now(), TideHeader { tide: 9, ..TideHeader::first(Nonce(1)) });
        let (mut gathering, later) = (Gathering::new(start), start + Duration::from_secs(4));
        gathering.on_tide(&old, &sent(1000), start);
        gathering.on_tide(&old, &sent(1100), later);
        let new = old.succeeded_by(Nonce(2), old.gatherer.clone());
        gathering.on_tide(&new, &sent(0), later);
        assert_eq!(gathering.overdue(later), Duration::from_millis(2700));
        gathering.on_tide(&TideHeader { caught_up: new.tide, ..new }, &sent(500), later);
        assert_eq!(gathering.overdue(later), Duration::ZERO);
    }
}
