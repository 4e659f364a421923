//! The receipt of an idempotency key, as a line of a backup. No I/O.
//!
//! The line leaves out where the write was saved, and which attempt was the first. Neither means
//! anything in another database. There, the write is part of tide 1, and every attempt is a repeat.
//!
//! A receipt does not name the rows of its write. So if a backup lacks some rows, nobody can tell
//! whether it has a given write, and a repeat must be neither applied nor answered as saved. Its
//! receipts are imported as in doubt. They keep their checksums, so that no other write is in doubt.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use tidemark_crdt::{
    Decision, KeyWindow, LogId, Receipt, RequestHash, Row, RowKey, TideNo, WriteKey,
};

const LINE_START: &[u8] = br#"{"tidemark_receipt":"#;
/// The tide that stands for all that was imported.
const IMPORTED_TIDE: TideNo = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    /// The key, with one character for each of its bytes.
    tidemark_receipt: String,
    checksum: u64,
    /// Whether that is a [`RequestHash::Sha256`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    sha256: bool,
    /// Whether the receipt came from a backup that lacked some rows.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    in_doubt: bool,
    /// Only a plain key has this.
    #[serde(skip_serializing_if = "Option::is_none")]
    until: Option<u64>,
    /// If `if_exists` failed, the index of the required row that did not exist.
    #[serde(skip_serializing_if = "Option::is_none")]
    no_such_row: Option<u64>,
    /// If a strong write was refused, the index of the operation whose row was deleted.
    #[serde(skip_serializing_if = "Option::is_none")]
    row_deleted: Option<u64>,
    /// If a condition was false, its index.
    #[serde(skip_serializing_if = "Option::is_none")]
    condition_failed: Option<u64>,
}

/// Appends the line for the receipt `row`, unless it has expired in `window`.
pub(crate) fn write_line(key: &RowKey, row: &Row, window: &KeyWindow, out: &mut Vec<u8>) {
    let dated_key = || {
        let key = WriteKey::of_receipt(key).filter(|key| key.born() >= Some(window.horizon))?;
        Some(key.to_string().into_bytes())
    };
    let receipt = Receipt::from_row(row).filter(|receipt| !receipt.has_expired(window));
    let (Some(key), Some(Receipt { decision, checksum, hash, until, .. })) =
        (key.plain_key().or_else(dated_key), receipt)
    else {
        return;
    };
    let (no_such_row, row_deleted, condition_failed) = match decision {
        Decision::NoSuchRow(index) => (Some(index), None, None),
        Decision::RowDeleted(index) => (None, Some(index), None),
        Decision::ConditionFailed { index, .. } => (None, None, Some(index)),
        Decision::SavedAtHome(_) | Decision::SavedInTide(_) | Decision::InDoubt => {
            (None, None, None)
        }
    };
    let tidemark_receipt = key.into_iter().map(char::from).collect();
    let (sha256, in_doubt) = (hash != RequestHash::Xxh3, decision == Decision::InDoubt);
    let line = Line {
        tidemark_receipt,
        checksum,
        sha256,
        in_doubt,
        until,
        no_such_row,
        row_deleted,
        condition_failed,
    };
    serde_json::to_writer(&mut *out, &line).expect("a vector takes any bytes");
    out.push(b'\n');
}

/// Whether `line` is a receipt, and not a row.
pub(crate) fn is_line(line: &[u8]) -> bool {
    line.starts_with(LINE_START)
}

/// Turns the lines of one backup into rows, on any number of threads.
pub(crate) struct Parser {
    /// No plain key's receipt expires before this second of uptime.
    min_until: u64,
    has_all_rows: bool,
    last_home: AtomicU32,
}

impl Parser {
    /// For a database that begins with `window`. Every plain key gets a whole `remember` again, since
    /// a replay of the oldest writes can only begin some time after the restore.
    pub fn new(window: &KeyWindow, has_all_rows: bool) -> Self {
        Self { min_until: window.new_receipts_until(), has_all_rows, last_home: AtomicU32::new(0) }
    }

    /// The highest log that a key has named as its home, or 0.
    pub fn last_home(&self) -> LogId {
        self.last_home.load(Relaxed)
    }

    /// The row that an import stores for `line`.
    pub fn parse_line(&self, line: &[u8]) -> Result<(RowKey, Row), String> {
        let Line {
            tidemark_receipt,
            checksum,
            sha256,
            in_doubt,
            until,
            no_such_row,
            row_deleted,
            condition_failed,
        } = serde_json::from_slice(line).map_err(|why| why.to_string())?;
        let bytes: Option<Vec<u8>> =
            tidemark_receipt.chars().map(|it| it.try_into().ok()).collect();
        let key = bytes.and_then(|bytes| WriteKey::from_bytes(&bytes).ok());
        let key = key.filter(|key| key.born().is_none() == until.is_some());
        let key = key.ok_or("it is not the receipt of an idempotency key")?;
        self.last_home.fetch_max(key.home().unwrap_or(0), Relaxed);
        let until = until.map(|until| until.max(self.min_until));
        let refusal =
            no_such_row.map(Decision::NoSuchRow).or(row_deleted.map(Decision::RowDeleted));
        let failed =
            condition_failed.map(|index| Decision::ConditionFailed { index, tide: IMPORTED_TIDE });
        let has_write = self.has_all_rows && !in_doubt;
        let saved =
            if has_write { Decision::SavedInTide(IMPORTED_TIDE) } else { Decision::InDoubt };
        let decision = refusal.or(failed).unwrap_or(saved);
        let hash = if sha256 { RequestHash::Sha256 } else { RequestHash::Xxh3 };
        let receipt = Receipt { decision, checksum, hash, proposal: None, until };
        Ok((key.receipt_row().clone(), receipt.to_row(IMPORTED_TIDE)))
    }
}
