//! Speculation: a term sends its first tides while it is still being chosen (rule Q36 in
//! `docs/protocol.md`). The backlog then crosses the oceans during the takeover's waits.
//!
//! Readers learn of a term only from the manifest, so nobody reads these tides unless it is chosen. Until
//! then they all stay *in flight*: the term takes no result of a PUT. So no tide acknowledges another, no
//! cut is stored, and no log ages towards its seal. If the term is never chosen, its tides are like those
//! that a replaced gatherer leaves behind its seal, and are swept with them.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::Term;
use crate::detector::Verdict;

/// At this gap, the tides that may be in flight last as long as the wait for a silent place.
const MIN_GAP: Duration = Duration::from_millis(100);

impl Term<'_> {
    /// Cuts and sends tides, for as long as the pipeline has room, until the `choice` is made.
    pub async fn run_ahead<T>(&mut self, choice: impl Future<Output = T>) -> T {
        self.header_builder.doubt(&self.acknowledged);
        let (mut choice, mut earliest) = (pin!(choice), Instant::now());
        loop {
            tokio::select! {
                biased;
                outcome = &mut choice => return outcome,
                () = sleep_until(self.schedule.next_tick().max(earliest)) => {}
            }
            earliest = Instant::now() + MIN_GAP;
            self.on_tick(Verdict::GoOn);
        }
    }
}
