//! Speculation: a term sends its first tides while it is still being chosen (rule Q36 in
//! `docs/protocol.md`). The backlog then crosses the oceans during the takeover's waits.
//!
//! Readers learn of a term only from the manifest, so nobody reads these tides unless it is chosen. Until
//! then they all stay *in flight*: the term takes no result of a PUT. So no tide acknowledges another, no
//! cut is stored, and no log ages towards its seal. If the term is never chosen, its tides are like those
//! that a replaced gatherer leaves behind its seal, and are swept with them.

use std::pin::pin;

use tokio::time::sleep_until;

use super::Term;
use crate::detector::Verdict;

impl Term<'_> {
    /// Cuts and sends tides, for as long as the pipeline has room, until the `choice` is made.
    pub async fn run_ahead<T>(&mut self, choice: impl Future<Output = T>) -> T {
        self.header_builder.doubt(&self.acknowledged);
        let mut choice = pin!(choice);
        loop {
            tokio::select! {
                biased;
                outcome = &mut choice => return outcome,
                () = sleep_until(self.schedule.next_tick()) => self.on_tick(Verdict::GoOn),
            }
        }
    }
}
