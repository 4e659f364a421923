//! The receipts that format 3 stored under another key than today's format would.
//!
//! Format 3 took a UUIDv7 and a bare `BORN.NAME` for dated keys, and ignored zeros before `BORN`.
//! A write that counted just before the upgrade may be sent again just after it. So the dated
//! receipts of format 3 are kept, and looked for, for as long as a plain key's would be.

use serde::{Deserialize, Serialize};

use crate::write_key::{DATED_PREFIX, decimal};
use crate::{LogId, WriteKey};

/// Which dated receipts a database had when it left format 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Format3Receipts {
    /// The earliest `BORN` that was accepted.
    pub horizon: u64,
    /// The first log that was admitted after the upgrade.
    pub next_log: LogId,
    /// The second of uptime at which they expire.
    pub until: u64,
}

impl Format3Receipts {
    /// The other key that format 3 took `key` for, if that may have a receipt.
    pub fn former_key(&self, key: &WriteKey) -> Option<WriteKey> {
        let text = key.to_string();
        let former = match uuid_v7_millis(&text) {
            Some(millis) => WriteKey::new(millis / 1000, &text.to_ascii_lowercase()),
            None => {
                let (born, name) =
                    text.strip_prefix(DATED_PREFIX).unwrap_or(&text).split_once('.')?;
                WriteKey::new(decimal(born)?, name)
            }
        };
        former.ok().filter(|former| former != key && former.born() >= Some(self.horizon))
    }

    /// Whether a receipt that `log` wrote is one of these. An imported one may name no log. A
    /// later receipt belongs only to the key that is spelled exactly like it.
    pub fn includes(&self, log: Option<LogId>) -> bool {
        log < Some(self.next_log)
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_has_a_former_one_only_if_format_3_took_it_for_that_and_accepted_it() {
        let receipts = Format3Receipts { horizon: 2000, next_log: 5, until: 0 };
        let uuid = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";
        let of_uuid = format!("tidemark:1645557742.{uuid}");
        for (key, former) in [
            ("1800000000.order.17", Some("tidemark:1800000000.order.17")),
            ("002000.x@3", Some("tidemark:2000.x@3")),
            ("tidemark:02000.x", Some("tidemark:2000.x")),
            (uuid, Some(&of_uuid)),
            (&uuid.to_ascii_uppercase(), Some(&of_uuid)),
            ("tidemark:2000.x", None),
            ("1042.3", None),
            ("2000.me@example.org", None),
            ("order-17", None),
        ] {
            let found = receipts.former_key(&key.parse().unwrap());
            assert_eq!(found.map(|it| it.to_string()).as_deref(), former, "{key}");
        }
    }
}
