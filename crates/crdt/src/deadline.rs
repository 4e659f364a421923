//! A row's deadline: the Unix second in its register `_expires`.
//!
//! It is an ordinary register, and reads hide nothing. A reaper deletes the rows that are due.

use crate::{ElementKey, FieldKind, Json, Row, Text};

/// The register that holds a row's deadline.
pub const DEADLINE_FIELD: &str = "_expires";

impl ElementKey {
    /// The element that holds a row's deadline.
    pub const DEADLINE: Self = Self {
        kind: FieldKind::Register,
        field: Text::const_new(DEADLINE_FIELD),
        member: Text::const_new(""),
    };
}

impl Row {
    /// The deadline that a read shows, in milliseconds since 1970.
    pub fn deadline_ms(&self) -> Option<u64> {
        self.registers.get(&ElementKey::DEADLINE.field)?.value().and_then(millis)
    }

    /// Each deadline in this layer that a read may show, whatever lies in the other layers.
    pub fn possible_deadlines_ms(&self) -> impl Iterator<Item = u64> {
        let register = self.registers.get(&ElementKey::DEADLINE.field);
        register.into_iter().flat_map(|register| register.candidates()).filter_map(millis)
    }
}

/// Only a number is a deadline. The cast saturates, so a negative one is long past.
fn millis(seconds: &Json) -> Option<u64> {
    seconds.as_str().parse::<f64>().ok().map(|seconds| (seconds * 1000.0).ceil() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_number_is_a_deadline() {
        for (json, expected) in [
            ("1800000000", Some(1_800_000_000_000)),
            ("1.5", Some(1500)),
            ("-1", Some(0)),
            ("1e400", Some(u64::MAX)),
            ("\"1800000000\"", None),
            ("null", None),
            ("[1]", None),
        ] {
            assert_eq!(millis(&serde_json::from_str(json).unwrap()), expected, "{json}");
        }
    }
}
