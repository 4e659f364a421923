//! The timer of a hedged request, which does not blame the store for this process's own lateness.
//!
//! In a process that is short of CPU every request is late, and hedging them would take more CPU. The
//! timer is then late too. So a timer that fires late is set again, and only one that fires on time
//! sends a hedge.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// A timer is on time within this.
const MAX_LATENESS: Duration = Duration::from_millis(20);
/// A request waits for the CPU about this many times between its start and its answer.
const WAITS_PER_REQUEST: u32 = 4;
/// A pause says nothing about the time after it, so one late timer adds at most this.
const MAX_STEP: Duration = Duration::from_millis(250);
/// The request may also have been lost, so a hedge is put off by about this at most.
const MAX_DELAY: Duration = Duration::from_secs(2);

/// Returns at `due`, or later if this process is too short of CPU to tell that a request is late.
pub async fn until_hedge_is_due(due: Instant) {
    let mut next = due;
    loop {
        sleep_until(next).await;
        let lateness = next.elapsed();
        if lateness <= MAX_LATENESS || next - due >= MAX_DELAY {
            return;
        }
        next = Instant::now() + MAX_STEP.min(WAITS_PER_REQUEST * lateness);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::advance;

    use super::*;

    /// When a hedge that is due after 100 ms is sent, if the process runs once in each `lag_ms`.
    async fn hedged_after_ms(lag_ms: u64) -> u128 {
        let began = Instant::now();
        let mut timer = Box::pin(until_hedge_is_due(began + Duration::from_millis(100)));
        while timer.as_mut().now_or_never().is_none() {
            advance(Duration::from_millis(lag_ms)).await;
        }
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_process_that_is_short_of_cpu_hedges_late_and_not_for_ever() {
        assert_eq!(hedged_after_ms(10).await, 100);
        assert_eq!(hedged_after_ms(200).await, 2600);
    }
}
