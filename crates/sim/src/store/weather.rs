//! What the network may do to a request.

use object_store::PutMode;

use super::Request;
use crate::Dice;

/// How often each mishap befalls a request, as a probability.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// It is turned away with a 503, as it is when the store throttles.
    pub unavailable: f64,
    /// A conditional write gets a 409, though nothing is stored.
    pub conflict: f64,
    /// It lands, and its answer is lost.
    pub lost_answer: f64,
    /// It lands, and its answer takes a long time.
    pub slow_answer: f64,
    /// It lands after a long time, whether or not its sender still waits.
    pub late: f64,
    /// A write lands, and a copy of it lands again later.
    pub twice: f64,
    /// The bytes of an answer are damaged on their way.
    pub garbled: f64,
    /// The chance that a slot, once swept, is at once sealed by a sealer who has been asleep.
    pub false_seal: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mishap {
    Unavailable,
    Conflict,
    LostAnswer,
    SlowAnswer,
    Late,
    Twice,
    Garbled,
}

impl Weather {
    /// A few kinds of mishap, some mild and some severe. With all kinds at once the cluster would
    /// hardly move, and the rarer paths would never be reached.
    pub(crate) fn any(dice: &Dice) -> Self {
        let severity = dice.pick(&[0.0, 0.3, 1.0, 1.0, 3.0]);
        let rate = || severity * dice.pick(&[0.0, 0.0, 0.01, 0.04]);
        Self {
            unavailable: rate(),
            conflict: rate(),
            lost_answer: rate(),
            slow_answer: rate(),
            late: rate(),
            twice: 3.0 * rate(),
            garbled: rate(),
            false_seal: dice.pick(&[0.0, 0.0, 0.1, 0.6]),
        }
    }

    pub(super) fn mishap(&self, request: &Request, dice: &Dice) -> Option<Mishap> {
        let conditional =
            matches!(request, Request::Put { mode, .. } if *mode != PutMode::Overwrite);
        // Seals are few, and the protocol turns on them.
        let weight = if request.is_seal() { 6.0 } else { 1.0 };
        let possible = [
            (Mishap::Unavailable, self.unavailable, true),
            (Mishap::Conflict, self.conflict, conditional),
            (Mishap::LostAnswer, self.lost_answer, true),
            (Mishap::SlowAnswer, self.slow_answer, true),
            (Mishap::Late, self.late, true),
            (Mishap::Twice, self.twice, request.is_write()),
            (Mishap::Garbled, self.garbled, matches!(request, Request::Get { .. })),
        ];
        let strikes = |&(_, rate, applies): &(_, f64, bool)| applies && dice.chance(rate * weight);
        possible.into_iter().find(strikes).map(|(mishap, ..)| mishap)
    }
}

/// A break between a node and the bucket.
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

    pub(crate) fn any(dice: &Dice) -> Self {
        let (reads, writes) = dice.pick(&[(true, true), (true, false), (false, true)]);
        Self { reads, writes, silent: dice.chance(0.5) }
    }

    pub(super) fn stops(&self, request: &Request) -> bool {
        if request.is_write() { self.writes } else { self.reads }
    }
}
