//! When a machine's wall clock objects to a step of the database's clock (rule T1 in
//! `docs/protocol.md`).

use crate::timing::MAX_SMALL_CLOCK_STEP;

const MAX_SMALL_STEP_MS: u64 = MAX_SMALL_CLOCK_STEP.as_millis() as u64;
/// A wall clock is ignored if it is further behind the database's clock. This is more than a small
/// step, so that a wrong small step does not disqualify the correct machines.
const MAX_CREDIBLE_LAG_MS: u64 = 2 * MAX_SMALL_STEP_MS;

/// Whether a machine that shows `wall_ms` has a say in a step from `clock_ms`.
pub fn is_credible(wall_ms: u64, clock_ms: u64) -> bool {
    clock_ms.saturating_sub(wall_ms) <= MAX_CREDIBLE_LAG_MS
}

/// How much of a step from `clock_ms` is left once a machine has shown `wall_ms`. If the step would
/// leave a credible wall clock far behind, it ends at that wall clock.
pub fn allowed_step_ms(step_ms: u64, clock_ms: u64, wall_ms: u64) -> u64 {
    let lead_ms = wall_ms.saturating_sub(clock_ms);
    let objects =
        is_credible(wall_ms, clock_ms) && step_ms.saturating_sub(lead_ms) > MAX_SMALL_STEP_MS;
    if objects { lead_ms } else { step_ms }
}
