//! Idempotency keys: their syntax, and the keys of their receipts.

use std::fmt;
use std::str::FromStr;

use crate::{Decision, Invalid, LogId, Receipt, RowKey, limits};

/// For this long after a key's `BORN`, its home stores the write without a proposal (rule K4 in
/// `docs/protocol.md`).
pub const FAST_PATH_MS: u64 = 3000;
/// A key with this prefix must be a valid dated key, or one of `tidemark load`.
pub(crate) const DATED_PREFIX: &str = "tidemark:";
/// `BORN` is stored with this many digits, so that receipts sort by it.
const BORN_DIGITS: usize = 10;
const MAX_BORN: u64 = 10u64.pow(BORN_DIGITS as u32) - 1;
/// The [`WriteKey::load_checksum`] of a load without `--add`.
const FIRST_LOAD: u64 = 1;

/// Identifies one write, so that it takes effect once however often it is sent.
///
/// A *dated* key is `tidemark:BORN.NAME`, where `BORN` is the Unix second of its first sending. A
/// client library ends `NAME` with `@HOME`, the log of the replica that it tries first. Any string
/// of bytes without that prefix is a *plain* key. Two different strings are never the same key.
///
/// `tidemark load` sends `tidemark:load.NAME`, which is plain, or `tidemark:add.BORN.NAME`, which is
/// dated. See [`Self::load_checksum`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteKey {
    born: Option<u64>,
    home: Option<LogId>,
    receipt_row: RowKey,
    is_of_load: bool,
    /// See [`Self::restoring`].
    restored: Option<Receipt>,
    aliases: Vec<(RowKey, AliasKind)>,
    notices: Vec<(RowKey, NoticeFrom)>,
}

/// The hashes of a write's request. They name the aliases that only the very same write shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteHash {
    /// See [`RequestHash::Sha256`](crate::RequestHash::Sha256).
    pub sha256: [u8; 32],
    /// What format 4 used.
    pub xxh3: u64,
}

/// Whose receipts are stored under an alias of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AliasKind {
    /// Only this client's. One counts as if it were under the key itself.
    Own,
    /// Those of the very same write, by clients that may or may not be this one. It is then in doubt.
    Foreign,
    /// As [`Self::Foreign`], but it guards no proposal: it has their other writes too, or only
    /// format 4 has written it.
    Unrelated,
    /// Those of all loads of one file. One counts unless it is from a run with `--add`.
    Loads,
}

/// Which writes leave a *notice*: a copy of their receipt that only other clients look for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoticeFrom {
    /// Every write.
    AnyWrite,
    /// Only a proposal, since the notice only serves to have a concurrent proposal dropped.
    Proposal,
}

fn malformed(why: &str) -> Invalid {
    Invalid::Malformed(format!("an idempotency key that starts with `{DATED_PREFIX}` {why}"))
}

impl WriteKey {
    /// The dated key `tidemark:BORN.NAME`.
    pub fn new(born: u64, name: &str) -> Result<Self, Invalid> {
        Self::padded("", born, name)
    }

    /// The dated key that has `zeros` before `BORN`. The key of its receipt has them after `BORN`,
    /// where they do not disturb the order.
    fn padded(zeros: &str, born: u64, name: &str) -> Result<Self, Invalid> {
        if born > MAX_BORN {
            return Err(malformed("has a time in Unix seconds, not in milliseconds"));
        }
        let is_visible = name.bytes().all(|byte| byte.is_ascii_graphic());
        if !(1..=limits::DATED_KEY_NAME).contains(&name.len()) || !is_visible {
            return Err(malformed("has 1 to 128 visible ASCII characters after its time"));
        }
        let home = name.split_once('@').map(|(_, home)| {
            let home = decimal(home).and_then(|home| LogId::try_from(home).ok());
            let reserved = || malformed("must not contain `@`, which client libraries use");
            home.filter(|&home| home != 0).ok_or_else(reserved)
        });
        let receipt_row =
            RowKey::of_dated_receipt(format_args!("{born:0BORN_DIGITS$}{zeros}.{name}"));
        Ok(Self { born: Some(born), home: home.transpose()?, ..Self::plain(receipt_row) })
    }

    fn plain(receipt_row: RowKey) -> Self {
        let (aliases, notices) = Default::default();
        Self {
            born: None,
            home: None,
            receipt_row,
            is_of_load: false,
            restored: None,
            aliases,
            notices,
        }
    }

    /// The key of either kind that a client has sent as `bytes`.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        if !(1..=limits::WRITE_KEY).contains(&bytes.len()) {
            let (max, length) = (limits::WRITE_KEY, bytes.len());
            let why = format!("an idempotency key has 1 to {max} bytes, and this one has {length}");
            return Err(Invalid::Malformed(why));
        }
        let Some(rest) = bytes.strip_prefix(DATED_PREFIX.as_bytes()) else {
            return Ok(Self::plain(RowKey::of_plain_receipt(bytes)));
        };
        let rest = String::from_utf8_lossy(rest);
        let of_load = match rest.split_once('.') {
            Some(("load", _)) => Self::plain(RowKey::of_plain_receipt(bytes)),
            Some(("add", dated)) if !dated.contains('@') => Self::parse_dated(dated)?,
            _ => return Self::parse_dated(&rest),
        };
        Ok(Self { is_of_load: true, ..of_load })
    }

    /// The key whose receipt is `row`, if there is such a key.
    pub fn of_receipt(row: &RowKey) -> Option<Self> {
        Self::from_bytes(&spelling(row)?).ok().filter(|key| key.receipt_row == *row)
    }

    fn parse_dated(text: &str) -> Result<Self, Invalid> {
        match text.split_once('.').and_then(|(digits, name)| Some((digits, decimal(digits)?, name)))
        {
            Some((digits, born, name)) => {
                let significant = digits.trim_start_matches('0').len().max(1);
                Self::padded(&digits[..digits.len() - significant], born, name)
            }
            None => Err(malformed(
                "goes on with the Unix second of its first sending, a dot and a name, as in \
                 `tidemark:1800000000.order-17`",
            )),
        }
    }

    /// The Unix second at which the write was first sent, if the key is dated.
    pub fn born(&self) -> Option<u64> {
        self.born
    }

    /// A time clearly after the write's first sending, if the key tells. `BORN` is rounded down, and
    /// its clock may be a second behind. All the writes of a load have the time of its start. A
    /// [restored](Self::restoring) write is a new one under an old key.
    pub fn sent_by_ms(&self) -> Option<u64> {
        self.born
            .filter(|_| !self.is_of_load && self.restored.is_none())
            .map(|born| (born + 2) * 1000)
    }

    /// The only log that may store the write without a proposal.
    pub fn home(&self) -> Option<LogId> {
        self.home
    }

    /// The earliest `BORN` whose fast path has not ended at `now_ms`.
    pub fn open_from(now_ms: u64) -> u64 {
        now_ms.checked_sub(FAST_PATH_MS).map_or(0, |ms| ms / 1000 + 1)
    }

    /// The hidden row that records the write's outcome.
    pub fn receipt_row(&self) -> &RowKey {
        &self.receipt_row
    }

    /// What the receipt has in place of the request's checksum, if `tidemark load` has sent the key.
    ///
    /// Such a key stands for some rows of a file, which runs write with different conditions. So any
    /// request is a repeat of the one that was saved, and a refusal leaves no receipt.
    pub fn load_checksum(&self) -> Option<u64> {
        self.is_of_load.then(|| self.born.map_or(FIRST_LOAD, |born| FIRST_LOAD + 1 + born))
    }

    /// This key, for sending the operations of a stored write again. Its conditions are not stored, so
    /// the new receipt takes the checksum of its client's request from the old `receipt`.
    #[must_use]
    pub fn restoring(self, receipt: Receipt) -> Self {
        Self { restored: Some(receipt), ..self }
    }

    /// The receipt that was given to [`Self::restoring`].
    pub fn restored(&self) -> Option<Receipt> {
        self.restored
    }

    /// A key of the same kind, time and home, with another name.
    pub fn with_name(&self, name: &str) -> Result<Self, Invalid> {
        let key = match (self.born, self.home) {
            (Some(born), Some(home)) => Self::new(born, &format!("{name}@{home}")),
            (Some(born), None) => Self::new(born, name),
            (None, _) => name.parse(),
        };
        Ok(Self { is_of_load: self.is_of_load, ..key? })
    }

    /// Adds a key under which an earlier attempt of the same write may have been stored. It must have
    /// the same home.
    #[must_use]
    pub fn with_alias(mut self, alias: &Self, kind: AliasKind) -> Self {
        assert_eq!(self.home, alias.home, "one wait covers all aliases");
        self.aliases.push((alias.receipt_row.clone(), kind));
        self
    }

    /// Adds a key under which other clients look for this write.
    #[must_use]
    pub fn with_notice(mut self, notice: &Self, from: NoticeFrom) -> Self {
        self.notices.push((notice.receipt_row.clone(), from));
        self
    }

    /// The rows in which a write leaves a notice.
    pub fn notice_rows(&self, is_proposal: bool) -> impl Iterator<Item = &RowKey> {
        let applies = move |from| is_proposal || from == NoticeFrom::AnyWrite;
        self.notices.iter().filter(move |(_, from)| applies(*from)).map(|(row, _)| row)
    }

    /// The receipt's row, and then those of the aliases.
    pub fn receipt_rows(&self) -> impl Iterator<Item = (&RowKey, AliasKind)> {
        let aliases = self.aliases.iter().map(|(row, kind)| (row, *kind));
        std::iter::once((&self.receipt_row, AliasKind::Own)).chain(aliases)
    }

    /// Of the receipts `found` in [`Self::receipt_rows`], the one that answers a request, and its
    /// index. `is_same` tells whether a receipt has that request's checksum. One that may or may not
    /// be of this write gets the checksum [`Receipt::NO_WRITE`], and goes before that of a different write.
    pub fn choose_receipt(
        &self,
        found: impl Iterator<Item = Option<Receipt>>,
        is_same: impl Fn(Receipt) -> bool,
    ) -> Option<(usize, Receipt)> {
        let (mut in_doubt, mut different) = (None, None);
        for (index, ((_, kind), receipt)) in self.receipt_rows().zip(found).enumerate() {
            let Some(receipt) = receipt else { continue };
            let is_of_this_write = match kind {
                AliasKind::Loads => receipt.checksum == FIRST_LOAD,
                _ => is_same(receipt),
            };
            let is_of_this_client = matches!(kind, AliasKind::Own | AliasKind::Loads);
            if is_of_this_write && is_of_this_client && receipt.decision != Decision::InDoubt {
                return Some((index, receipt));
            }
            // Format 4 imported the receipts of a partial backup without their checksums.
            if is_of_this_write || receipt.checksum == Receipt::NO_WRITE {
                in_doubt.get_or_insert((index, Receipt { checksum: Receipt::NO_WRITE, ..receipt }));
            } else if kind == AliasKind::Own {
                different.get_or_insert((index, receipt));
            }
        }
        in_doubt.or(different)
    }

    /// Sorts after the receipts of the dated keys that were born before `born`, and before those
    /// of all other dated keys.
    pub fn first_receipt_born_at(born: u64) -> RowKey {
        RowKey::of_dated_receipt(format_args!("{:0BORN_DIGITS$}", born.min(MAX_BORN)))
    }
}

impl FromStr for WriteKey {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        Self::from_bytes(text.as_bytes())
    }
}

impl fmt::Display for WriteKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&String::from_utf8_lossy(&spelling(&self.receipt_row).unwrap_or_default()))
    }
}

/// The bytes that a client sends for the key whose receipt is `row`.
fn spelling(row: &RowKey) -> Option<Vec<u8>> {
    row.plain_key().or_else(|| {
        let (digits, name) = row.key().split_once('.')?;
        let (born, zeros) = digits.split_at_checked(BORN_DIGITS)?;
        Some(format!("{DATED_PREFIX}{zeros}{}.{name}", decimal(born)?).into_bytes())
    })
}

pub(crate) fn decimal(text: &str) -> Option<u64> {
    text.parse().ok().filter(|_| text.bytes().all(|byte| byte.is_ascii_digit()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_dated_key_has_a_time_and_perhaps_a_home() {
        for (text, born, home) in [
            ("tidemark:1800000000.order.17", Some(1_800_000_000), None),
            ("tidemark:7.x-1@12", Some(7), Some(12)),
            ("tidemark:007.x-1@12", Some(7), Some(12)),
            ("tidemark:00.x", Some(0), None),
            ("1042.3", None, None),
            ("10.0.0.7-req-1", None, None),
            ("1800000000.x@12", None, None),
            ("017f22e2-79b0-7cc3-98c4-dc0c0c07398f", None, None),
            ("7.me@example.org", None, None),
            ("1800000000000.x", None, None),
            ("017f22e2-79b0-4cc3-98c4-dc0c0c07398f", None, None),
            ("Tidemark: é", None, None),
            (&"x".repeat(255), None, None),
        ] {
            let key: WriteKey = text.parse().unwrap();
            assert_eq!((key.born(), key.home()), (born, home));
            assert_eq!(key.to_string(), text);
            assert_eq!(WriteKey::of_receipt(key.receipt_row()), Some(key));
        }
    }

    #[test]
    fn every_spelling_of_a_time_is_a_key_of_its_own() {
        let uuid = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";
        let (upper, prefixed) = (uuid.to_ascii_uppercase(), format!("tidemark:1645557742.{uuid}"));
        let dated = ["tidemark:7.x", "tidemark:07.x", "tidemark:007.x", "tidemark:70.x"];
        let keys = [&dated[..], &["7.x", "07.x", uuid, &upper, &prefixed]].concat();
        let rows = keys.iter().map(|key| key.parse::<WriteKey>().unwrap().receipt_row);
        assert_eq!(std::collections::BTreeSet::from_iter(rows).len(), keys.len());
    }

    #[test]
    fn a_receipt_sorts_by_its_time_however_that_is_padded() {
        for key in ["tidemark:7.x", "tidemark:07.x", "tidemark:0000000000007.x"] {
            let second = WriteKey::first_receipt_born_at(7)..WriteKey::first_receipt_born_at(8);
            assert!(second.contains(key.parse::<WriteKey>().unwrap().receipt_row()), "{key}");
        }
    }

    #[test]
    fn a_receipt_from_a_partial_backup_leaves_only_its_own_write_in_doubt() {
        let [key, alias] = ["a", "b"].map(|it| it.parse::<WriteKey>().unwrap());
        let (decision, hash) = (Decision::InDoubt, crate::RequestHash::Sha256);
        let found = Receipt { decision, checksum: 7, hash, proposal: None, until: None };
        for (kind, for_other_write) in [(AliasKind::Unrelated, None), (AliasKind::Own, Some(7))] {
            let key = key.clone().with_alias(&alias, kind);
            let chosen = |checksum| {
                let is_same = |it: Receipt| it.checksum == checksum;
                key.choose_receipt([None, Some(found)].into_iter(), is_same).map(|it| it.1.checksum)
            };
            assert_eq!((chosen(7), chosen(8)), (Some(Receipt::NO_WRITE), for_other_write));
        }
    }

    #[test]
    fn malformed_keys_are_rejected() {
        let too_long = format!("1.{}", "x".repeat(129));
        let too_padded = format!("{}1.x", "0".repeat(255));
        let dated = ["", "x", "1.", ".x", "+1.x", "1.a b", "1.é", "1.a@b.org", "1.a@0", "1.a@1@2"];
        let dated = dated.into_iter().chain(["1800000000000.x", &too_long, &too_padded]);
        for text in dated.map(|it| format!("tidemark:{it}")).chain(["".into(), "x".repeat(256)]) {
            assert!(text.parse::<WriteKey>().is_err(), "{text}");
        }
    }

    #[test]
    fn plain_keys_that_differ_in_any_byte_have_different_receipts() {
        let keys: [&[u8]; 6] = [b"a", b"A", b"\xe9", b"\xe8", "é".as_bytes(), b"\xef\xbf\xbd"];
        let rows = keys.map(|key| WriteKey::from_bytes(key).unwrap().receipt_row);
        assert_eq!(std::collections::BTreeSet::from(rows).len(), keys.len());
    }

    #[test]
    fn plain_receipts_sort_between_the_rows_and_the_dated_receipts() {
        let [lowest, highest] = [b"\0", b"\xff"].map(|key| WriteKey::from_bytes(key).unwrap());
        assert!(RowKey::new("zzz", "\u{10ffff}").unwrap() < lowest.receipt_row);
        assert!(highest.receipt_row < WriteKey::first_receipt_born_at(0));
    }
}
