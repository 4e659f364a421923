//! Finding deadlines in stored rows, without decoding the rows that have none.

use std::sync::LazyLock;

use memchr::memmem::Finder;
use tidemark_crdt::DEADLINE_FIELD;

use super::Value;

static FIELD: LazyLock<Finder<'static>> = LazyLock::new(|| Finder::new(DEADLINE_FIELD));

/// The [possible deadlines](tidemark_crdt::Row::possible_deadlines_ms) in the `value` of a block's
/// entry. The result is empty for a row that is stored in parts.
pub fn possible_deadlines_ms(value: &[u8]) -> Vec<u64> {
    match FIELD.find(value).map(|_| Value::decode(value)) {
        Some(Ok(Value::Whole(row))) => row.possible_deadlines_ms().collect(),
        _ => Vec::new(),
    }
}
