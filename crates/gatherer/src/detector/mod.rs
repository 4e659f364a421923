//! The failure detector. It takes measurements, and does no I/O. Only progress depends on it, and
//! never safety.
//!
//! A standby takes over when the tides stop. But a successor has the same work to do, so it would
//! also be replaced if the work alone caused the silence. And a gatherer whose reads fail can go on
//! cutting empty tides. So the detector has a part on each side:
//!
//! - [`Fitness`] tells the gatherer to go on, to *offer* its place, or to stop.
//! - [`Standing`] and [`Liveness`] tell a standby how long a silence may last. A gatherer gets more
//!   time only while it shows by [heartbeats](crate::signals) that it is working.
//! - [`Offers`] tells a standby when to accept an offer.
//! - [`Distance`] lets a standby see that it is much nearer to the home.
//! - [`StayOut`] lets all others go first after a process has failed as a gatherer.
//!
//! A gatherer that finds itself replaced counts a [false takeover](FalseTakeovers). Each doubles the
//! time that later gatherers may claim, as in Chandra and Toueg's eventually perfect failure
//! detector. So someone finishes in the end.

mod distance;
mod fitness;
mod offers;
mod stay_out;
mod timeouts;

use std::time::Duration;

use tidemark_bucket::timing::MAX_DOUBLED_TIMEOUT;

pub(crate) use self::distance::{Distance, announced_ms};
pub(crate) use self::fitness::{Ending, Fitness, MAX_OFFERED_LOGS, Measurements, Put, Verdict};
pub(crate) use self::offers::{Offers, Response};
pub(crate) use self::stay_out::StayOut;
pub(crate) use self::timeouts::{Liveness, MAX_USUAL_LOGS, Silence, Standing, stops_at_once};

/// False takeovers double the timeouts this many times at most.
const MAX_DOUBLINGS: u16 = 7;

/// How many gatherers were replaced although they were alive, since a term last read every log to
/// its end or to its damage.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct FalseTakeovers {
    all: u16,
    /// Those that had given up on an upload and stay out. Waiting longer would not have helped them.
    failed: u16,
}

impl FalseTakeovers {
    pub fn decode(signal: u32) -> Self {
        Self { all: signal as u16, failed: (signal >> 16) as u16 }
    }

    /// The signal after one more, whose upload `has_failed` or not.
    pub fn encode_next(self, has_failed: bool) -> u32 {
        u32::from(self.failed.saturating_add(has_failed.into())) << 16
            | u32::from(self.all.saturating_add(1))
    }

    /// The time that a gatherer may claim for work that would `usually` get this long.
    pub fn allow(self, usually: Duration) -> Duration {
        usually * (1 << self.all.min(MAX_DOUBLINGS))
    }

    /// How long to wait for a sign of life, in place of the `usual` timeout. Heartbeats can be late,
    /// but a dead gatherer must be replaced in time whatever has happened before.
    pub fn lengthen(self, usual: Duration) -> Duration {
        let silent = Self { all: self.all.saturating_sub(self.failed), failed: 0 };
        silent.allow(usual).min(usual.max(MAX_DOUBLED_TIMEOUT))
    }
}
