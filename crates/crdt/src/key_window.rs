//! The retention window of idempotency keys (rule K5 in `docs/protocol.md`).
//!
//! Each tide carries a [`KeyWindow`], which only the gatherer advances. Replicas check keys against
//! it, and merges drop receipts by it, so no answer depends on whether a receipt has been dropped
//! yet.
//!
//! - A dated key ages by the slowest clock. Once the *horizon* has passed it, the key is rejected.
//! - A plain key ages by the database's *uptime*, from the tide that accepts it. A clock is
//!   unsuitable, because it runs on in an outage, and clients send their writes again after that.
//!   Once its receipt has expired, the key counts as new.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Format3Receipts, LogId};

/// A plain key's receipt outlasts `remember` by this much, for the attempts that arrived in time
/// and are still waiting.
const RECEIPT_MARGIN: Duration = Duration::from_secs(60);

/// Which keys a database knows about, as of one tide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyWindow {
    /// How long keys are remembered: the database's setting, as the gatherer last read it.
    pub remember: Duration,
    /// The time for which tides have been stored, not counting outages. New receipts count from it.
    pub uptime: Duration,
    /// As much of the uptime as every clock has counted (rule T4). Receipts expire by it.
    pub confirmed_uptime: Duration,
    /// Dated keys that were born before this Unix second are rejected. The horizon never decreases.
    pub horizon: u64,
    /// Present until `remember` has passed since an upgrade from format 3.
    pub format_3: Option<Format3Receipts>,
}

impl KeyWindow {
    /// The default of `remember` in `init`.
    pub const DEFAULT_REMEMBER: Duration = Duration::from_secs(3600);
    /// A replica abandons an attempt with a plain key after this much confirmed uptime. The rest of
    /// the margin covers the uptime that can pass between cutting a tide and storing it.
    pub const MAX_ATTEMPT_WAIT: Duration = Duration::from_secs(30);

    /// The window of a new database.
    pub const fn new(remember: Duration) -> Self {
        Self::resumed(remember, Duration::ZERO, 0)
    }

    /// The window of a database that takes over receipts which were counted by `uptime`.
    pub const fn resumed(remember: Duration, uptime: Duration, horizon: u64) -> Self {
        Self { remember, uptime, confirmed_uptime: uptime, horizon, format_3: None }
    }

    /// The window of a tide of format 3, whose vector has `next_log`.
    pub fn of_format_3(
        remember: Duration,
        uptime: Duration,
        horizon: u64,
        next_log: LogId,
    ) -> Self {
        let window = Self::resumed(remember, uptime, horizon);
        let receipts = Format3Receipts { horizon, next_log, until: window.new_receipts_until() };
        Self { format_3: Some(receipts), ..window }
    }

    /// Moves the horizon to `remember` before `clock_ms`.
    pub fn advance_horizon(&mut self, clock_ms: u64) {
        let last_expired_ms = u128::from(clock_ms).checked_sub(self.remember.as_millis());
        self.horizon = last_expired_ms.map_or(0, |ms| ms as u64 / 1000 + 1).max(self.horizon);
        self.format_3 = self.format_3.filter(|receipts| !self.has_reached(receipts.until));
    }

    /// The receipts of dated keys that were born before this Unix second may be dropped.
    pub fn first_kept_born(&self) -> u64 {
        self.format_3.map_or(self.horizon, |receipts| receipts.horizon)
    }

    /// The second of uptime at which the receipts of the plain keys that this tide accepts expire.
    pub fn new_receipts_until(&self) -> u64 {
        let lifetime = self.remember.saturating_add(RECEIPT_MARGIN);
        self.uptime.saturating_add(lifetime).as_secs().saturating_add(1)
    }

    /// Whether a plain key's receipt with this `until` has expired.
    pub fn has_reached(&self, until: u64) -> bool {
        self.confirmed_uptime.as_secs() >= until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_horizon_follows_the_clock_and_never_falls() {
        let mut window = KeyWindow::new(Duration::ZERO);
        for (remember_ms, clock_ms, horizon) in [
            (1500, 1000, 0),
            (1500, 100_499, 99),
            (1500, 100_500, 100),
            (50_000, 110_000, 100),
            (50_000, 160_000, 111),
            (1000, 160_000, 160),
        ] {
            window.remember = Duration::from_millis(remember_ms);
            window.advance_horizon(clock_ms);
            assert_eq!(window.horizon, horizon, "at {clock_ms}");
        }
    }
}
