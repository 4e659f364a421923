//! Judges what replicas did while they were cut off from the bucket, and after.

use crate::torture::api::{Outcome, Pull};
use crate::torture::history::{Call, Cut, Event, Exchange, History, Micros, SECOND};
use crate::torture::promise::{Promise, Violation};

/// How long a replica has to notice that it has lost the bucket.
const DETECTION_DEADLINE: Micros = 5 * SECOND;
/// How long an immediate refusal may take, on a machine that is busy.
const MAX_REFUSAL_LATENCY: Micros = SECOND;
/// How long a replica has to save again.
const RECOVERY_DEADLINE: Micros = 10 * SECOND;

pub fn check(history: &History) -> Vec<Violation> {
    let judge = |event: &Event| match *event {
        Event::Cut(cut) => during(history, cut),
        Event::Healed { replica, at } => recovery(history, replica, at),
        _ => None,
    };
    history.events.iter().filter_map(judge).collect()
}

fn during(history: &History, cut: Cut) -> Option<Violation> {
    let within =
        |call: &Call| call.replica == cut.replica && call.sent > cut.from && !call.is_keyed;
    let mut calls = history.calls.iter().enumerate().filter(|(_, call)| within(call));
    calls.find_map(|(number, call)| {
        let (promise, what) = violation_during_cut(call, cut)?;
        let seconds = (call.sent - cut.from) as f64 / SECOND as f64;
        let detail = format!("{seconds:.1} s into a cut, replica {} {what}", cut.replica);
        Some(promise.broken(detail, [number]))
    })
}

fn violation_during_cut(call: &Call, cut: Cut) -> Option<(Promise, &'static str)> {
    let answered_while_cut = call.answered < cut.until;
    let noticed =
        call.sent > cut.from + DETECTION_DEADLINE && call.sent + MAX_REFUSAL_LATENCY < cut.until;
    let is_immediate = call.answered - call.sent <= MAX_REFUSAL_LATENCY;

    match &call.exchange {
        Exchange::Write(_, Outcome::Saved(_)) if cut.writes && answered_while_cut => {
            Some((Promise::Saved, "called a write saved that cannot be in the bucket"))
        }
        Exchange::Write(_, Outcome::Refused(_)) if is_immediate => None,
        Exchange::Write(..) if noticed => Some((Promise::CutOff, "did not refuse a write at once")),
        Exchange::Ready(true) if noticed && answered_while_cut => {
            Some((Promise::CutOff, "said that it was ready"))
        }
        Exchange::Read(_, pull, Ok(answer)) if cut.reads && answered_while_cut => match pull {
            Pull::Strong => Some((Promise::Strong, "answered a strong read")),
            Pull::Recent if noticed && !answer.stale => {
                Some((Promise::CutOff, "did not mark a read stale"))
            }
            _ => None,
        },
        _ => None,
    }
}

fn recovery(history: &History, replica: usize, healed: Micros) -> Option<Violation> {
    let mut attempts = Vec::new();
    for (number, call) in history.calls.iter().enumerate() {
        if call.replica != replica || call.sent < healed || call.sent > healed + RECOVERY_DEADLINE {
            continue;
        }
        match call.exchange {
            // Another replica may have saved it, and this one only repeated the answer.
            Exchange::Write(..) if call.is_keyed => {}
            Exchange::Write(_, Outcome::Saved(_))
                if call.answered <= healed + RECOVERY_DEADLINE =>
            {
                return None;
            }
            Exchange::Write(..) => attempts.push(number),
            _ => {}
        }
    }
    let at = healed as f64 / SECOND as f64;
    let detail = format!("replica {replica} saved nothing in the 10 s after healing at {at:.1} s");
    Some(Promise::Recovery.broken(detail, attempts.into_iter().rev().take(3)))
}
