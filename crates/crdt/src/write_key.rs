//! Idempotency keys, and how long they are remembered.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Invalid, LogId, RowKey, limits};

/// For this long after a key is born, its home stores the write without asking the gatherer.
pub const FAST_PATH_MS: u64 = 3000;
/// `BORN` is stored with this many digits, so that receipts sort by it.
const BORN_DIGITS: usize = 10;
const MAX_BORN: u64 = 10u64.pow(BORN_DIGITS as u32) - 1;

/// Names one write, so that it takes effect once however often it is sent.
///
/// Its text is a UUIDv7, or `BORN.NAME`, where `BORN` is the Unix second of its first sending. A
/// client library ends `NAME` with `@HOME`, the log of the replica that it tries first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteKey {
    born: u64,
    home: Option<LogId>,
    receipt_row: RowKey,
}

impl WriteKey {
    /// The key `BORN.NAME`.
    pub fn new(born: u64, name: &str) -> Result<Self, Invalid> {
        let malformed = |why: &str| Invalid::Malformed(format!("an idempotency key {why}"));
        if born > MAX_BORN {
            return Err(malformed("starts with a time in Unix seconds, not in milliseconds"));
        }
        let is_visible = name.bytes().all(|byte| byte.is_ascii_graphic());
        if !(1..=limits::WRITE_KEY).contains(&name.len()) || !is_visible {
            return Err(malformed("has 1 to 128 visible ASCII characters after its time"));
        }
        let home = name.split_once('@').map(|(_, home)| {
            let home = decimal(home).and_then(|home| LogId::try_from(home).ok());
            let reserved = || malformed("must not contain `@`, which client libraries use");
            home.filter(|&home| home != 0).ok_or_else(reserved)
        });
        let receipt_row = RowKey::of_receipt(format_args!("{born:0BORN_DIGITS$}.{name}"));
        Ok(Self { born, home: home.transpose()?, receipt_row })
    }

    /// The Unix second of its first sending.
    pub fn born(&self) -> u64 {
        self.born
    }

    /// The only log that may store its write without asking the gatherer.
    pub fn home(&self) -> Option<LogId> {
        self.home
    }

    /// The time on the database's clock from which its home must ask the gatherer too.
    pub fn fast_until_ms(&self) -> u64 {
        self.born * 1000 + FAST_PATH_MS
    }

    /// The hidden row that records what became of its write.
    pub fn receipt_row(&self) -> &RowKey {
        &self.receipt_row
    }
}

impl FromStr for WriteKey {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        if let Some(millis) = uuid_v7_millis(text) {
            return Self::new(millis / 1000, &text.to_ascii_lowercase());
        }
        match text.split_once('.').and_then(|(born, name)| Some((decimal(born)?, name))) {
            Some((born, name)) => Self::new(born, name),
            None => Err(Invalid::Malformed(
                "an idempotency key must carry the time of its first sending: use a UUIDv7, or \
                 the Unix second, a dot and a name, as in `1800000000.order-17`"
                    .into(),
            )),
        }
    }
}

impl fmt::Display for WriteKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.born, &self.receipt_row.key()[BORN_DIGITS..])
    }
}

fn decimal(text: &str) -> Option<u64> {
    text.parse().ok().filter(|_| text.bytes().all(|byte| byte.is_ascii_digit()))
}

/// The time in `text`, if that is a UUID of version 7 (RFC 9562).
fn uuid_v7_millis(text: &str) -> Option<u64> {
    let is_in_place = |(at, byte): (usize, u8)| match at {
        8 | 13 | 18 | 23 => byte == b'-',
        14 => byte == b'7',
        _ => byte.is_ascii_hexdigit(),
    };
    if text.len() != 36 || !text.bytes().enumerate().all(is_in_place) {
        return None;
    }
    let hex = |digits| u64::from_str_radix(digits, 16).ok();
    Some(hex(&text[..8])? << 16 | hex(&text[9..13])?)
}

/// Which keys a database still knows about. It never changes once the database is in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyWindow {
    /// A key is turned away, and its receipt may be dropped, this long after it was born.
    pub remember: Duration,
    /// Keys born before this second are turned away too. A database that was imported from a backup
    /// has their writes, but not their receipts.
    pub first_born: u64,
}

impl KeyWindow {
    /// One hour.
    pub const DEFAULT: Self = Self::of(Duration::from_secs(3600));

    /// That of a new database.
    pub const fn of(remember: Duration) -> Self {
        Self { remember, first_born: 0 }
    }

    /// The earliest `BORN` that is accepted when the database's clock shows `clock_ms`.
    pub fn oldest_born(&self, clock_ms: u64) -> u64 {
        let last_expired_ms = u128::from(clock_ms).checked_sub(self.remember.as_millis());
        last_expired_ms.map_or(0, |ms| ms as u64 / 1000 + 1).max(self.first_born)
    }

    /// Sorts after the receipts of the keys that are turned away at `clock_ms`, and before all others.
    pub fn first_kept_receipt(&self, clock_ms: u64) -> RowKey {
        let born = self.oldest_born(clock_ms).min(MAX_BORN);
        RowKey::of_receipt(format_args!("{born:0BORN_DIGITS$}"))
    }
}

impl Default for KeyWindow {
    fn default() -> Self {
        Self::DEFAULT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_carries_its_time_and_perhaps_its_home() {
        for (text, born, home) in [
            ("1800000000.order.17", 1_800_000_000, None),
            ("7.x-1@12", 7, Some(12)),
            ("017F22E2-79B0-7CC3-98C4-DC0C0C07398F", 1_645_557_742, None),
        ] {
            let key: WriteKey = text.parse().unwrap();
            assert_eq!((key.born(), key.home()), (born, home));
            assert_eq!(key.to_string().parse(), Ok(key));
        }
    }

    #[test]
    fn malformed_keys_are_turned_away() {
        let (too_long, uuid_v4) =
            (format!("1.{}", "x".repeat(129)), "017f22e2-79b0-4cc3-98c4-dc0c0c07398f");
        let texts = ["", "x", "1.", ".x", "+1.x", "1.a b", "1.é", "1.a@b.org", "1.a@0", "1.a@1@2"];
        for text in texts.into_iter().chain(["1800000000000.x", &too_long, uuid_v4]) {
            assert!(text.parse::<WriteKey>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_receipt_is_kept_for_exactly_as_long_as_its_key_is_accepted() {
        let (window, key) =
            (KeyWindow::of(Duration::from_millis(1500)), WriteKey::new(99, "x").unwrap());
        for (clock_ms, is_kept) in [(0, true), (100_499, true), (100_500, false), (u64::MAX, false)]
        {
            assert_eq!(key.born() >= window.oldest_born(clock_ms), is_kept);
            assert_eq!(*key.receipt_row() >= window.first_kept_receipt(clock_ms), is_kept);
        }
        assert!(RowKey::new("zzz", "\u{10ffff}").unwrap() < window.first_kept_receipt(0));
    }
}
