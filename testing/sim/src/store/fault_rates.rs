//! Network faults, and their probabilities.

use std::time::Duration;

use object_store::PutMode;

use super::Request;
use crate::SimRng;

/// The probability of each network fault, for one request.
#[derive(Clone, Copy, Debug, Default)]
pub struct FaultRates {
    /// The request is rejected with a 503, as it is when the store throttles.
    pub unavailable: f64,
    /// A conditional write gets a 409, though nothing is stored.
    pub conflict: f64,
    /// The request lands, and its answer is lost.
    pub lost_answer: f64,
    /// The request lands, and its answer takes a long time.
    pub slow_answer: f64,
    /// The request lands after a long time, whether or not its sender still waits.
    pub late: f64,
    /// A write lands, and a duplicate lands later.
    pub twice: f64,
    /// The bytes of an answer are damaged on their way.
    pub garbled: f64,
    /// The chance that a slot, once swept, is at once sealed by a process that was paused.
    pub false_seal: f64,
    /// How much longer than a rejection it takes to answer a PUT that was stored. So the rejection
    /// of a hedge can come before the success of its original.
    pub sync_time: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NetworkFault {
    Unavailable,
    Conflict,
    LostAnswer,
    SlowAnswer,
    Late,
    Twice,
    Garbled,
}

impl FaultRates {
    /// A few kinds of fault, some mild and some severe. With all kinds at once the cluster would
    /// hardly move, and the rarer paths would never be reached.
    pub(crate) fn any(rng: &SimRng) -> Self {
        let severity = rng.pick(&[0.0, 0.3, 1.0, 1.0, 3.0]);
        let rate = || severity * rng.pick(&[0.0, 0.0, 0.01, 0.04]);
        let rates = Self {
            unavailable: rate(),
            conflict: rate(),
            lost_answer: rate(),
            slow_answer: rate(),
            late: rate(),
            twice: 3.0 * rate(),
            garbled: rate(),
            false_seal: rng.pick(&[0.0, 0.0, 0.1, 0.6]),
            sync_time: Duration::ZERO,
        };
        // Writes to one key conflict in a store that takes long to finish each of them.
        Self {
            sync_time: Duration::from_millis(if rates.conflict > 0.0 { 250 } else { 0 }),
            ..rates
        }
    }

    pub(super) fn draw_fault(&self, request: &Request, rng: &SimRng) -> Option<NetworkFault> {
        let conditional =
            matches!(request, Request::Put { mode, .. } if *mode != PutMode::Overwrite);
        // Seals are few, and the protocol depends on them.
        let weight = if request.is_seal() { 6.0 } else { 1.0 };
        let possible = [
            (NetworkFault::Unavailable, self.unavailable, true),
            (NetworkFault::Conflict, self.conflict, conditional),
            (NetworkFault::LostAnswer, self.lost_answer, true),
            (NetworkFault::SlowAnswer, self.slow_answer, true),
            (NetworkFault::Late, self.late, true),
            (NetworkFault::Twice, self.twice, request.is_write()),
            (NetworkFault::Garbled, self.garbled, matches!(request, Request::Get { .. })),
        ];
        let occurs = |&(_, rate, applies): &(_, f64, bool)| applies && rng.chance(rate * weight);
        possible.into_iter().find(occurs).map(|(fault, ..)| fault)
    }
}

/// A network partition between a node and the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cut {
    /// Whether GET, HEAD and LIST are cut.
    pub reads: bool,
    /// Whether PUT and DELETE are cut.
    pub writes: bool,
    /// Whether requests vanish, rather than fail at once.
    pub silent: bool,
}

impl Cut {
    /// Every request vanishes.
    pub const BLACK_HOLE: Self = Self { reads: true, writes: true, silent: true };

    pub(crate) fn any(rng: &SimRng) -> Self {
        let (reads, writes) = rng.pick(&[(true, true), (true, false), (false, true)]);
        Self { reads, writes, silent: rng.chance(0.5) }
    }

    pub(super) fn stops(&self, request: &Request) -> bool {
        if request.is_write() { self.writes } else { self.reads }
    }
}
