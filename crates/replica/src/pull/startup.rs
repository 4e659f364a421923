//! Protection from a thundering herd: replicas that start together, or return together from an
//! outage, share one limit on their requests to the bucket. No I/O.

use std::time::Duration;

use tidemark_bucket::format::SendTiming;
use tidemark_crdt::{LogId, VersionVector};
use tokio::time::Instant;

/// For about this long a new replica's caches are cold, and it loads the indexes of the snapshot.
/// The period goes on while the fleet is short of CPU, since that work is then late.
const STARTUP_PERIOD: Duration = Duration::from_secs(30);
/// A replica that has not been current for this long may have been cut off with many others.
const MIN_ABSENCE: Duration = Duration::from_secs(3);
/// It cannot tell with how many, so for this long it takes only its share of the whole fleet's limit.
const RETURN_PERIOD: Duration = Duration::from_secs(10);

pub(super) struct Startup {
    /// This log and later ones were admitted after the snapshot that the replica started from.
    first_new_log: LogId,
    /// `None` once the startup is over.
    began: Option<Instant>,
    /// When the replica was last current, and how many logs there were.
    current: Option<(Instant, usize)>,
    is_absent: bool,
    /// When it last returned, and how many logs there were before it left.
    returned: Option<(Instant, usize)>,
}

impl Startup {
    /// For a replica that starts from a snapshot with `vector`.
    pub fn new(vector: &VersionVector) -> Self {
        let (first_new_log, began) = (vector.next_log, Some(Instant::now()));
        Self { first_new_log, began, current: None, is_absent: false, returned: None }
    }

    /// To be called whenever the bucket has answered, with the reader's `current_at` and `vector`.
    pub fn note_progress(&mut self, current_at: Option<Instant>, vector: &VersionVector) {
        let absence = self.current.filter(|(at, _)| at.elapsed() >= MIN_ABSENCE);
        if let Some((_, logs)) = absence.filter(|_| !self.is_absent) {
            self.returned = Some((Instant::now(), logs));
        }
        self.is_absent = absence.is_some();
        self.current = current_at.map(|at| (at, vector.logs.len())).or(self.current);
    }

    /// How many replicas this one shares the rate with, after a tide with `vector` and
    /// `send_timing`.
    pub fn sharing_replicas(&mut self, vector: &VersionVector, send_timing: SendTiming) -> usize {
        let is_short_of_cpu = send_timing.pressure & SendTiming::SHORT_OF_CPU != 0;
        self.began.take_if(|began| began.elapsed() >= STARTUP_PERIOD && !is_short_of_cpu);
        self.returned.take_if(|(at, _)| at.elapsed() >= RETURN_PERIOD);
        let started = self.began.map_or(1, |_| vector.logs.range(self.first_new_log..).count());
        started.max(self.returned.map_or(1, |(_, logs)| logs))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fleet(replicas: LogId) -> VersionVector {
        VersionVector { next_log: replicas, logs: (0..replicas).map(|log| (log, 0)).collect() }
    }

    #[tokio::test(start_paused = true)]
    async fn a_shortage_of_cpu_prolongs_the_sharing_but_does_not_bring_it_back() {
        let short = SendTiming { pressure: SendTiming::SHORT_OF_CPU, ..SendTiming::default() };
        let mut startup = Startup::new(&fleet(100));
        assert_eq!(startup.sharing_replicas(&fleet(300), SendTiming::default()), 200);
        tokio::time::sleep(STARTUP_PERIOD).await;
        assert_eq!(startup.sharing_replicas(&fleet(300), short), 200);
        assert_eq!(startup.sharing_replicas(&fleet(300), SendTiming::default()), 1);
        assert_eq!(startup.sharing_replicas(&fleet(300), short), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_replica_that_returns_shares_with_the_whole_fleet_for_a_while() {
        let mut startup = Startup::new(&fleet(300));
        let mut after = async |pause, current_at: Option<Instant>, logs| {
            tokio::time::sleep(pause).await;
            startup.note_progress(current_at.or(Some(Instant::now())), &fleet(logs));
            startup.sharing_replicas(&fleet(logs), SendTiming::default())
        };
        for _ in 0..60 {
            assert_eq!(after(Duration::from_secs(1), None, 300).await, 1);
        }
        let left = Some(Instant::now());
        assert_eq!(after(MIN_ABSENCE, left, 200).await, 300);
        assert_eq!(after(RETURN_PERIOD, left, 200).await, 1, "a long catch-up gets the full rate");
    }
}
