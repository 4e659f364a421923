//! Protection from a thundering herd: replicas that start together share one limit on cold fetches.
//! No I/O.

use std::time::Duration;

use tidemark_bucket::format::SendTiming;
use tidemark_crdt::{LogId, VersionVector};
use tokio::time::Instant;

/// For about this long a new replica's caches are cold, and it loads the indexes of the snapshot.
/// The period goes on while the fleet is short of CPU, since that work is then late.
const STARTUP_PERIOD: Duration = Duration::from_secs(30);

pub(super) struct Startup {
    /// This log and later ones were admitted after the snapshot that the replica started from.
    first_new_log: LogId,
    /// `None` once the startup is over.
    began: Option<Instant>,
}

impl Startup {
    /// For a replica that starts from a snapshot with `vector`.
    pub fn new(vector: &VersionVector) -> Self {
        Self { first_new_log: vector.next_log, began: Some(Instant::now()) }
    }

    /// How many replicas this one shares the rate with, after a tide with `vector` and
    /// `send_timing`.
    pub fn sharing_replicas(&mut self, vector: &VersionVector, send_timing: SendTiming) -> usize {
        let is_short_of_cpu = send_timing.pressure & SendTiming::SHORT_OF_CPU != 0;
        self.began.take_if(|began| began.elapsed() >= STARTUP_PERIOD && !is_short_of_cpu);
        self.began.map_or(1, |_| vector.logs.range(self.first_new_log..).count())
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
}
