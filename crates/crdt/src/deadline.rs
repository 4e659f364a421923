//! Time to live (TTL). A row's deadline is the Unix second in its register `_expires`.
//!
//! `_expires` is an ordinary register, and reads do not hide expired rows. The reaper deletes them.
//!
//! The operation `expire` gives a duration in place of a time. It is a `set` whose value is the
//! placeholder `[SECONDS]`, which no client may set, until stamping replaces that with a deadline.

use std::ops::RangeInclusive;

use crate::{Change, ElementKey, FieldKind, Invalid, Json, Row, Text, Timestamp};

/// The register that holds a row's deadline.
pub const DEADLINE_FIELD: &str = "_expires";
/// The years 2001 to 5138. A lower number is probably a duration or means "never", and a higher one
/// is probably in milliseconds. A write with any other value is invalid, but an import may have
/// one.
const VALID_SECONDS: RangeInclusive<f64> = 1_000_000_000.0..=99_999_999_999.0;
/// The longest duration of an `expire`, in seconds. It is over 300 years.
const MAX_DURATION_S: u64 = 10_000_000_000;

impl Change {
    /// The operation `expire`, before it is stamped.
    pub(crate) fn expire(after_s: u64) -> Result<Self, Invalid> {
        if after_s > MAX_DURATION_S {
            return Err(Invalid::Malformed(format!("`after_s` may be {MAX_DURATION_S} at most")));
        }
        Ok(Self::Set { field: DEADLINE_FIELD.into(), value: Json::of(&[after_s])? })
    }

    /// Whether this is an `expire` that is not stamped yet.
    pub fn is_expire(&self) -> bool {
        matches!(self, Self::Set { field, value }
            if field == DEADLINE_FIELD && value.as_str().starts_with('['))
    }

    /// If this is an `expire`, turns its duration into a deadline that counts from `timestamp`.
    pub(crate) fn resolve_deadline(&mut self, timestamp: Timestamp) {
        if let Self::Set { field, value } = self
            && field == DEADLINE_FIELD
            && let Ok([after_s]) = serde_json::from_str::<[u64; 1]>(value.as_str())
        {
            *value = Json::of(&(timestamp.div_ceil(1000) + after_s)).expect("a number is JSON");
        }
    }
}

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

    /// Each deadline in this layer that a read may show, whatever the other layers hold.
    pub fn possible_deadlines_ms(&self) -> impl Iterator<Item = u64> {
        let register = self.registers.get(&ElementKey::DEADLINE.field);
        register.into_iter().flat_map(|register| register.candidates()).filter_map(millis)
    }
}

impl Json {
    /// Whether a row expires if its [`DEADLINE_FIELD`] has this value.
    pub fn is_deadline(&self) -> bool {
        millis(self).is_some()
    }

    pub(crate) fn check_deadline(&self) -> Result<(), Invalid> {
        if self.is_deadline() {
            return Ok(());
        }
        Err(Invalid::Malformed(format!(
            "`{DEADLINE_FIELD}` takes a time in Unix seconds, a number from {} to {}; \
             use the operation `expire` for a duration, and `unset` to cancel a deadline",
            VALID_SECONDS.start(),
            VALID_SECONDS.end()
        )))
    }
}

fn millis(seconds: &Json) -> Option<u64> {
    let seconds = seconds.as_str().parse().ok().filter(|it| VALID_SECONDS.contains(it))?;
    Some((seconds * 1000.0).ceil() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_number_that_can_be_a_unix_second_is_a_deadline() {
        for (json, expected) in [
            ("1000000000", Some(1_000_000_000_000)),
            ("1800000000.5", Some(1_800_000_000_500)),
            ("99999999999", Some(99_999_999_999_000)),
            ("999999999", None),
            ("100000000000", None),
            ("-1", None),
            ("1e400", None),
            ("\"1800000000\"", None),
            ("null", None),
            ("[1]", None),
        ] {
            assert_eq!(millis(&serde_json::from_str(json).unwrap()), expected, "{json}");
        }
    }
}
