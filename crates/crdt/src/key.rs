//! Row keys, and the validation of names.

use std::borrow::Borrow;
use std::fmt;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::{Invalid, Undecodable, limits};

/// A string that needs no allocation when it is short, as most names and values are.
pub type Text = compact_str::CompactString;

/// Sorts before every character of a table name, so that a table's rows are contiguous.
const SEPARATOR: char = '\0';
/// The key prefix of all receipts. It is not a valid table name, and sorts after every valid one.
const RECEIPTS: &str = "~\0";
/// The key prefix of the receipts of plain keys. The receipts of dated keys have a digit in place
/// of the `!`, and sort later.
const PLAIN_RECEIPTS: &str = "~\0!";
/// The key prefix of all intents. It is not a valid table name, and sorts before every valid one.
const INTENTS: &str = "!\0";

/// A table and a key, as one string whose byte order is the order of all stored rows.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowKey(Text);

impl RowKey {
    /// Names the row `key` of `table`.
    pub fn new(table: &str, key: &str) -> Result<Self, Invalid> {
        if key.is_empty() {
            return Err(Invalid::Malformed("a key must not be empty".into()));
        }
        Self::prefix(table, key)
    }

    /// The first bytes of every row of `table` whose key starts with `prefix`.
    pub fn prefix(table: &str, prefix: &str) -> Result<Self, Invalid> {
        check_name("table", table)?;
        check_length("key", prefix)?;
        let mut text = Text::new(table);
        text.push(SEPARATOR);
        text.push_str(prefix);
        Ok(Self(text))
    }

    /// Sorts after every row of a table, and before every receipt.
    pub const FIRST_RECEIPT: &[u8] = RECEIPTS.as_bytes();

    /// The size of the longest stored key, which is that of an intent.
    pub const MAX_SIZE: usize = INTENTS.len() + limits::NAME + 1 + limits::KEY;

    /// Sorts after every intent, and before every row of a table.
    pub const FIRST_ROW: &[u8] = b"-";

    /// The hidden row whose tombstones announce deletes of this one (rule W11 in `docs/protocol.md`).
    #[must_use]
    pub fn intent(&self) -> Self {
        Self(Text::new(INTENTS) + &self.0)
    }

    /// Whether the stored `key` names an [intent](Self::intent).
    pub fn is_intent(key: &[u8]) -> bool {
        key.starts_with(INTENTS.as_bytes())
    }

    /// Whether the stored `key` names an intent or a receipt, and so no row of a table.
    pub fn is_hidden(key: &[u8]) -> bool {
        Self::is_intent(key) || Self::is_receipt(key)
    }

    pub(crate) fn of_dated_receipt(key: fmt::Arguments<'_>) -> Self {
        Self(compact_str::format_compact!("{RECEIPTS}{key}"))
    }

    /// A plain key need not be UTF-8, so each of its bytes becomes one character.
    pub(crate) fn of_plain_receipt(key: &[u8]) -> Self {
        Self(PLAIN_RECEIPTS.chars().chain(key.iter().copied().map(char::from)).collect())
    }

    /// The plain key whose receipt this is, if it is one.
    pub fn plain_key(&self) -> Option<Vec<u8>> {
        self.0.strip_prefix(PLAIN_RECEIPTS)?.chars().map(|it| u8::try_from(it).ok()).collect()
    }

    /// Whether the stored `key` names the receipt of a plain key.
    pub fn is_plain_receipt(key: &[u8]) -> bool {
        key.starts_with(PLAIN_RECEIPTS.as_bytes())
    }

    /// Whether the stored `key` names the receipt of a dated key.
    pub fn is_dated_receipt(key: &[u8]) -> bool {
        Self::is_receipt(key) && !Self::is_plain_receipt(key)
    }

    /// Whether the stored `key` names a receipt, which no read returns.
    pub fn is_receipt(key: &[u8]) -> bool {
        key.starts_with(Self::FIRST_RECEIPT)
    }

    /// The bytes that `key` shares with every row of its table, if it is long enough to name one.
    pub fn table_prefix(key: &[u8]) -> Option<&[u8]> {
        key.iter().position(|&byte| byte == SEPARATOR as u8).map(|end| &key[..=end])
    }

    /// The inverse of [`Self::as_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Undecodable> {
        Text::from_utf8(bytes).map(Self).map_err(|_| Undecodable)
    }

    /// The stored form.
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    /// The row's table.
    pub fn table(&self) -> &str {
        self.parts().0
    }

    /// The row's key within its table.
    pub fn key(&self) -> &str {
        self.parts().1
    }

    fn parts(&self) -> (&str, &str) {
        self.0.split_once(SEPARATOR).unwrap_or((&self.0, ""))
    }
}

// Lets a map of rows be searched with stored bytes. For that, a key must hash as its bytes do.
impl Borrow<[u8]> for RowKey {
    fn borrow(&self) -> &[u8] {
        self.as_bytes()
    }
}

impl Hash for RowKey {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.as_bytes().hash(state);
    }
}

impl fmt::Debug for RowKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.table(), self.key().escape_debug())
    }
}

/// Checks the name of a table or a field; `what` says which.
///
/// Only a field's name may have `.` and `:`. A table's is part of a URL's path, in which clients
/// and proxies give dots a meaning.
pub fn check_name(what: &str, name: &str) -> Result<(), Invalid> {
    let is_field = what == "field";
    let allowed = |byte: u8| match byte {
        b'.' | b':' => is_field,
        _ => byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'-',
    };
    if (1..=limits::NAME).contains(&name.len()) && name.bytes().all(allowed) {
        return Ok(());
    }
    let signs = if is_field { "`_`, `-`, `.` or `:`" } else { "`_` or `-`" };
    Err(Invalid::Malformed(format!(
        "a {what} name must be 1 to {} letters, digits, {signs}, and `{}` is not",
        limits::NAME,
        name[..name.floor_char_boundary(2 * limits::NAME)].escape_debug(),
    )))
}

pub(crate) fn check_length(what: &str, text: &str) -> Result<(), Invalid> {
    if text.len() <= limits::KEY {
        return Ok(());
    }
    Err(Invalid::Malformed(format!(
        "a {what} may have {} bytes, and this one has {}",
        limits::KEY,
        text.len()
    )))
}
