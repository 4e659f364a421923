//! The checker's findings, as text.

use std::fmt::{self, Write as _};

use super::api::Outcome;
use super::check::check;
use super::history::{Call, Exchange, History, SECOND};
use super::promise::Violation;

const MAX_VIOLATIONS_PER_PROMISE: usize = 4;
const MAX_CALLS_PER_VIOLATION: usize = 4;
const MAX_CHARACTERS_PER_CALL: usize = 900;

/// How much happened in a history, and which promises it breaks.
#[derive(Debug, Default)]
pub struct Verdict {
    /// Writes that were reported saved.
    pub saved: usize,
    /// Writes that were refused, or could not connect.
    pub refused: usize,
    /// Writes of unknown outcome.
    pub unknown: usize,
    /// Reads that were answered, all of which were checked.
    pub reads: usize,
    /// Reads that failed.
    pub failed_reads: usize,
    /// Every violation, grouped by promise.
    pub violations: Vec<Violation>,
    /// The first few violations of each promise, with their calls written out.
    explanation: String,
}

impl Verdict {
    /// Checks a history.
    pub fn on(history: &History) -> Self {
        let violations = check(history);
        let mut verdict =
            Self { explanation: explain(history, &violations), violations, ..Self::default() };
        for call in &history.calls {
            match call.exchange {
                Exchange::Write(_, Outcome::Saved(_)) => verdict.saved += 1,
                Exchange::Write(_, Outcome::Refused(_)) => verdict.refused += 1,
                Exchange::Write(_, Outcome::Unknown(_)) => verdict.unknown += 1,
                Exchange::Read(.., Ok(_)) => verdict.reads += 1,
                Exchange::Read(.., Err(_)) => verdict.failed_reads += 1,
                Exchange::Ready(_) => {}
            }
        }
        verdict
    }

    /// Whether every promise held.
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { saved, refused, unknown, reads, failed_reads, .. } = self;
        writeln!(f, "Writes: {saved} saved, {refused} refused, {unknown} unknown.")?;
        writeln!(f, "Reads: {reads} answered and checked, {failed_reads} failed.")?;
        if self.is_clean() {
            f.write_str("The history breaks no promise.")
        } else {
            f.write_str(&self.explanation)
        }
    }
}

fn explain(history: &History, violations: &[Violation]) -> String {
    let mut text = String::new();
    for group in violations.chunk_by(|a, b| a.promise == b.promise) {
        let _ = writeln!(text, "\nBROKEN ({} found): {}", group.len(), group[0].promise);
        for violation in group.iter().take(MAX_VIOLATIONS_PER_PROMISE) {
            let _ = writeln!(text, "  - {}", violation.detail);
            for &number in violation.calls.iter().take(MAX_CALLS_PER_VIOLATION) {
                let call = describe(&history.calls[number]);
                let _ = writeln!(text, "      line {} of calls.jsonl: {call}", number + 1);
            }
        }
    }
    text
}

fn describe(call: &Call) -> String {
    let Call { session, replica, .. } = call;
    let [sent, answered] = [call.sent, call.answered].map(|time| time as f64 / SECOND as f64);
    // The answer goes first, as the end of the text may be cut off.
    let text = match &call.exchange {
        Exchange::Write(write, outcome) => serde_json::to_string(&(outcome, write)),
        Exchange::Read(query, pull, result) => serde_json::to_string(&(pull, result, query)),
        Exchange::Ready(_) => serde_json::to_string(&call.exchange),
    };
    let text: String = text.unwrap_or_default().chars().take(MAX_CHARACTERS_PER_CALL).collect();
    format!("session {session} at replica {replica}, {sent:.3} s to {answered:.3} s: {text}")
}
