//! The hash that tells a repeat of a keyed write from another write with the same key.
//!
//! Many JSON libraries order an object's members differently on each run, and libraries differ in
//! which characters they escape. Neither changes this hash. Numbers are compared as text, as they
//! are stored.

use std::collections::BTreeMap;

use serde::Serialize;
use tidemark_crdt::{Batch, Change, Condition, Json, Precondition, Test};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A hash that is equal for any two requests with the same meaning.
pub(super) fn request_hash(batch: &Batch) -> u64 {
    let start = match batch.precondition() {
        Precondition::None => 0,
        Precondition::AllExist => 1,
        Precondition::Exist(rows) => extend(2, rows),
        Precondition::Conditions(conditions) => {
            conditions.iter().fold(3, |hash, Condition { row, test }| match test {
                Test::Equals { field, value } => {
                    extend(hash, &(true, row, field, value_hash(value)))
                }
                _ => extend(hash, &(false, row, test)),
            })
        }
    };
    batch.ops().iter().fold(start, |hash, op| match &op.change {
        Change::Set { field, value } => extend(hash, &(true, &op.row, field, value_hash(value))),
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
fn value_hash(value: &Json) -> u64 {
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
        value_hash(&serde_json::from_str(text).unwrap())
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
        let values = r#"1 "1" null "" [] {} [[]] [{}] [1,2] [2,1] [[1],2] [1,[2]] [12] ["a",1]
            {"a":1} {"a":1,"b":2} {"a":2,"b":1} {"a":"b"} {"b":"a"} {"a":{"b":1}} {"b":{"a":1}}
            {"a":1,"a":2} {"a":2,"a":1} "\ud800" "\\ud800" "\ud801" "\n" "\\n""#;
        let hashes: BTreeSet<_> = values.split_whitespace().map(hash).collect();
        assert_eq!(hashes.len(), values.split_whitespace().count());
    }
}
