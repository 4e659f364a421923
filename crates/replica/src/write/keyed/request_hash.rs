//! The hash that tells a repeat of a keyed write from another write with the same key.
//!
//! Many JSON libraries order an object's members differently on each run, and libraries differ in
//! which characters they escape, and in how they spell a decimal: a number with a point or an
//! exponent. None of that changes this hash. An integer differs from every decimal, since programs
//! read it as another type.

use std::collections::BTreeMap;

use serde::Serialize;
use tidemark_crdt::{Batch, Change, Condition, Json, Precondition, Receipt, Test};
use tidemark_index::encode_number;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The checksums that a receipt of one write may have.
#[derive(Clone, Copy)]
pub(super) struct Checksums {
    /// For a new receipt.
    pub stored: u64,
    /// What a replica would store if the feature "decimals by value" were the other way. `None` if
    /// every write under the key is the same.
    other: Option<u64>,
}

impl Checksums {
    /// Until the database `has_decimals_by_value`, some replica may compare only the hash by text.
    pub fn of(batch: &Batch, has_decimals_by_value: impl FnOnce() -> bool) -> Self {
        let mut has_decimal = false;
        let by_text = request_hash(batch, &mut |decimal| {
            has_decimal = true;
            scalar_hash(decimal)
        });
        let by_value = if has_decimal { request_hash(batch, &mut decimal_hash) } else { by_text };
        match has_decimal && has_decimals_by_value() {
            true => Self { stored: by_value, other: Some(by_text) },
            false => Self { stored: by_text, other: Some(by_value) },
        }
    }

    /// For a key whose [`tidemark_crdt::WriteKey::load_checksum`] is `stored`.
    pub fn of_load(stored: u64) -> Self {
        Self { stored, other: None }
    }

    pub fn contains(self, checksum: u64) -> bool {
        match self.other {
            Some(other) => checksum == self.stored || checksum == other,
            None => checksum != Receipt::NO_WRITE,
        }
    }
}

/// A checksum that every attempt of the write `batch` has, whatever the database's features.
pub fn write_checksum(batch: &Batch) -> u64 {
    request_hash(batch, &mut decimal_hash)
}

fn request_hash(batch: &Batch, hash_decimal: &mut impl FnMut(&str) -> u64) -> u64 {
    let start = match batch.precondition() {
        Precondition::None => 0,
        Precondition::AllExist => 1,
        Precondition::Exist(rows) => extend(2, rows),
        Precondition::Conditions(conditions) => {
            conditions.iter().fold(3, |hash, Condition { row, test }| match test {
                Test::Equals { field, value } => {
                    extend(hash, &(true, row, field, value_hash(value, hash_decimal)))
                }
                Test::RegisterAtLeast { field, bound } => {
                    extend(hash, &(2_u8, row, field, decimal_hash(bound.as_str())))
                }
                Test::RegisterAtMost { field, bound } => {
                    extend(hash, &(3_u8, row, field, decimal_hash(bound.as_str())))
                }
                _ => extend(hash, &(false, row, test)),
            })
        }
    };
    batch.ops().iter().fold(start, |hash, op| match &op.change {
        Change::Set { field, value } => {
            extend(hash, &(true, &op.row, field, value_hash(value, hash_decimal)))
        }
        _ => extend(hash, &(false, op)),
    })
}

fn extend(hash: u64, part: &impl Serialize) -> u64 {
    xxh3_64_with_seed(&postcard::to_stdvec(part).expect("a vector takes any bytes"), hash)
}

/// An array or an object whose end has not been reached, with the hash of its contents so far.
enum Open {
    Array {
        hash: u64,
    },
    /// One hash for each name. If a name repeats, the order of its values matters.
    Object {
        members: BTreeMap<u64, u64>,
        name: Option<u64>,
    },
}

/// Takes one pass and no recursion, since a value may be nested 32,768 deep.
fn value_hash(value: &Json, hash_decimal: &mut impl FnMut(&str) -> u64) -> u64 {
    let combine = |first: u64, second: u64| xxh3_64_with_seed(&second.to_le_bytes(), first);
    let (mut rest, mut open) = (value.as_str(), Vec::new());
    loop {
        let token;
        (token, rest) = rest.split_at(token_length(rest.as_bytes()));
        let finished = match token {
            "," | ":" => continue,
            "[" => {
                open.push(Open::Array { hash: 0 });
                continue;
            }
            "{" => {
                open.push(Open::Object { members: BTreeMap::new(), name: None });
                continue;
            }
            "]" | "}" => match open.pop().expect("a `Json` is well formed") {
                Open::Array { hash } => combine(b'['.into(), hash),
                Open::Object { members, .. } => members.into_values().fold(b'{'.into(), combine),
            },
            decimal if is_decimal(decimal) => hash_decimal(decimal),
            scalar => scalar_hash(scalar),
        };
        match open.last_mut() {
            None => return finished,
            Some(Open::Array { hash }) => *hash = combine(*hash, finished),
            Some(Open::Object { members, name }) => match name.take() {
                None => *name = Some(finished),
                Some(name) => {
                    let hash = members.entry(name).or_insert(name);
                    *hash = combine(*hash, finished);
                }
            },
        }
    }
}

/// The length of the first token of compact JSON.
fn token_length(text: &[u8]) -> usize {
    let is_punctuation = |byte: &u8| b"[]{},:".contains(byte);
    if text[0] != b'"' {
        return text.iter().position(is_punctuation).unwrap_or(text.len()).max(1);
    }
    let mut end = 1;
    while text[end] != b'"' {
        end += if text[end] == b'\\' { 2 } else { 1 };
    }
    end + 1
}

fn is_decimal(token: &str) -> bool {
    matches!(token.as_bytes(), [b'-' | b'0'..=b'9', ..]) && token.contains(['.', 'e', 'E'])
}

fn decimal_hash(token: &str) -> u64 {
    // The encoding drops the sign of zero, which a float keeps.
    let mut value = vec![u8::from(token.starts_with('-'))];
    encode_number(token, &mut value);
    xxh3_64_with_seed(&value, 2)
}

fn scalar_hash(token: &str) -> u64 {
    let decoded = token.contains('\\').then(|| serde_json::from_str::<String>(token).ok());
    match decoded {
        Some(Some(text)) => xxh3_64(format!("\"{text}\"").as_bytes()),
        // Half of a surrogate pair cannot be decoded. The seed tells it from text that looks the same.
        Some(None) => xxh3_64_with_seed(token.as_bytes(), 1),
        None => xxh3_64(token.as_bytes()),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn hash(text: &str) -> u64 {
        value_hash(&serde_json::from_str(text).unwrap(), &mut decimal_hash)
    }

    #[test]
    fn the_order_of_members_and_the_choice_of_escapes_change_nothing() {
        assert_eq!(
            hash(r#"{"a": [{"x": 1, "y": {"p": "é/", "q": "\"}\\"}}], "b": 1e400}"#),
            hash(r#"{"\u0062": 1e400, "a": [{"y": {"q": "\"}\\", "p": "\u00e9\/"}, "x": 1}]}"#),
        );
        let nested = |inner| format!("{}{inner}{}", "[".repeat(32_000), "]".repeat(32_000));
        assert_eq!(hash(&nested(r#"{"a":1,"b":2}"#)), hash(&nested(r#"{"b":2,"a":1}"#)));
    }

    #[test]
    fn different_values_have_different_hashes() {
        let values = r#"1.0 1.5 "1.5" -1.5 0.0 -0.0 0.1 0.10000000000000000001 true false
            1 "1" null "" [] {} [[]] [{}] [1,2] [2,1] [[1],2] [1,[2]] [12] ["a",1]
            {"a":1} {"a":1,"b":2} {"a":2,"b":1} {"a":"b"} {"b":"a"} {"a":{"b":1}} {"b":{"a":1}}
            {"a":1,"a":2} {"a":2,"a":1} "\ud800" "\\ud800" "\ud801" "\n" "\\n""#;
        let hashes: BTreeSet<_> = values.split_whitespace().map(hash).collect();
        assert_eq!(hashes.len(), values.split_whitespace().count());
    }

    fn checksums(value: &str, has_feature: bool) -> Checksums {
        let op = format!(r#"{{"op":"set","table":"t","key":"k","field":"f","value":{value}}}"#);
        let batch = tidemark_api::parse_batch([serde_json::from_str(&op).unwrap()]);
        Checksums::of(&batch.unwrap(), || has_feature)
    }

    #[test]
    fn every_spelling_of_a_decimal_matches_a_new_receipt() {
        let receipt = checksums(r#"{"a":[5e-05,1e+21]}"#, true).stored;
        for has_seen_feature in [false, true] {
            assert!(checksums(r#"{"a":[0.000050,1E21]}"#, has_seen_feature).contains(receipt));
            assert!(!checksums(r#"{"a":[0.0005,1e21]}"#, has_seen_feature).contains(receipt));
        }
    }

    #[test]
    fn a_receipt_has_the_hash_of_the_text_until_the_upgrade_and_matches_after_it() {
        let row = tidemark_crdt::RowKey::new("t", "k").unwrap();
        let by_text = extend(0, &(true, &row, "f", xxh3_64(b"5e-05")));
        assert_eq!(checksums("5e-05", false).stored, by_text);
        assert!(checksums("5e-05", true).contains(by_text));
    }
}
