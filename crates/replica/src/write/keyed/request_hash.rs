//! The hash that tells a repeat of a keyed write from another write with the same key.
//!
//! Many JSON libraries order an object's members differently on each run, and libraries differ in
//! which characters they escape, and in how they spell a decimal: a number with a point or an
//! exponent. None of that changes this hash. An integer differs from every decimal, since programs
//! read it as another type.
//!
//! A fast hash covers the request, and a client can make up a request for any value of that. So
//! SHA-256 binds it to the rows that the request names. A limited token can then match only writes
//! that it could have sent itself.

use std::collections::BTreeMap;

use aws_lc_rs::digest::{Context, SHA256};
use serde::Serialize;
use tidemark_crdt::{
    Batch, Change, Condition, Json, Precondition, Receipt, RequestHash, Test, WriteHash, WriteKey,
};
use tidemark_index::{encode_number, plain_spelling};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The checksums that a receipt of one write may have.
#[derive(Clone, Copy)]
pub(super) enum Checksums {
    /// A new receipt has the first of `sha256`. The others are by further [`Spelling`]s.
    OfWrite { sha256: [u64; 3], xxh3: [u64; 2], conditions: u8 },
    /// Every write under the key is the same. This is its [`tidemark_crdt::WriteKey::load_checksum`].
    OfLoad(u64),
    /// The write is [restored](WriteKey::restoring), and had this checksum.
    Restored(u64, RequestHash),
}

impl Checksums {
    /// Those of the write `batch`, if it is sent with `key`.
    pub fn under(key: &WriteKey, batch: &Batch) -> Self {
        match key.restored() {
            Some(receipt) => Self::Restored(receipt.checksum, receipt.hash),
            None => key.load_checksum().map_or_else(|| Self::of(batch), Self::OfLoad),
        }
    }

    pub fn of(batch: &Batch) -> Self {
        let (mut has_decimal, mut has_half) = (false, false);
        let as_sent = request_hash(batch, &mut |token| {
            has_decimal |= is_decimal(token);
            Spelling::AsSent.hash(token, &mut has_half)
        });
        let by_decimals =
            if has_decimal { Spelling::DecimalsAsSent.hash_of(batch) } else { as_sent };
        let bound = |xxh3| {
            u64::from_le_bytes(
                *bind_to_rows(batch, xxh3).first_chunk().expect("a digest is longer"),
            )
        };
        let stored = bound(as_sent);
        let conditions = match batch.precondition() {
            Precondition::Conditions(all) => all.len().try_into().expect("a write has few"),
            _ => 0,
        };
        let respelled = |it: Spelling| if has_half { bound(it.hash_of(batch)) } else { stored };
        let sha256 = [stored, respelled(Spelling::Plain), respelled(Spelling::Ascii)];
        Self::OfWrite { sha256, xxh3: [as_sent, by_decimals], conditions }
    }

    /// What a new receipt stores.
    pub fn stored(self) -> (u64, RequestHash) {
        match self {
            Self::OfWrite { sha256, conditions: 0, .. } => (sha256[0], RequestHash::Sha256),
            Self::OfWrite { sha256, conditions, .. } => {
                (sha256[0], RequestHash::Sha256WithConditions(conditions))
            }
            Self::OfLoad(checksum) => (checksum, RequestHash::Xxh3),
            Self::Restored(checksum, hash) => (checksum, hash),
        }
    }

    /// Whether `receipt` is of this write.
    pub fn matches(self, Receipt { checksum, hash, .. }: Receipt) -> bool {
        match (self, hash) {
            (Self::OfWrite { sha256, .. }, RequestHash::Sha256) => sha256.contains(&checksum),
            (
                Self::OfWrite { sha256, conditions, .. },
                RequestHash::Sha256WithConditions(count),
            ) => count == conditions && sha256.contains(&checksum),
            (Self::OfWrite { xxh3, .. }, RequestHash::Xxh3) => xxh3.contains(&checksum),
            (Self::OfLoad(_), _) => checksum != Receipt::NO_WRITE,
            // Only some receipts of a write have the number of its conditions.
            (Self::Restored(own, own_hash), _) => {
                own == checksum && (own_hash == RequestHash::Xxh3) == (hash == RequestHash::Xxh3)
            }
        }
    }
}

/// The hashes that every attempt of the write `batch` has.
pub fn write_hash(batch: &Batch) -> WriteHash {
    let xxh3 = Spelling::AsSent.hash_of(batch);
    WriteHash { sha256: bind_to_rows(batch, xxh3), xxh3 }
}

/// The text by which a string with half of a surrogate pair is hashed. Every program must store the same
/// checksum, so a repeat is also tried in the spellings that JSON libraries give such a string.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Spelling {
    AsSent,
    /// With no more escapes than JSON needs, as from JavaScript.
    Plain,
    /// With an escape for all but printable ASCII, as from Python.
    Ascii,
    /// Decimals count by their text too, as in the first receipts of format 4.
    DecimalsAsSent,
}

fn escape_to_ascii(json: &str) -> String {
    let escape = |unit: u16| match u8::try_from(unit) {
        Ok(byte @ ..=b'~') => char::from(byte).to_string(),
        _ => format!("\\u{unit:04x}"),
    };
    json.encode_utf16().map(escape).collect()
}

impl Spelling {
    fn hash_of(self, batch: &Batch) -> u64 {
        request_hash(batch, &mut |token| self.hash(token, &mut false))
    }

    /// The hash of a scalar. Notes in `has_half` if that has half of a surrogate pair.
    fn hash(self, token: &str, has_half: &mut bool) -> u64 {
        if is_decimal(token) && self != Self::DecimalsAsSent {
            return decimal_hash(token);
        }
        if !token.contains('\\') {
            return xxh3_64(token.as_bytes());
        }
        if let Ok(text) = serde_json::from_str::<String>(token) {
            return xxh3_64(format!("\"{text}\"").as_bytes());
        }
        *has_half = true;
        let respelled = match self {
            Self::Plain => plain_spelling(token).map(|it| it.as_str().to_owned()),
            Self::Ascii => plain_spelling(token).map(|it| escape_to_ascii(it.as_str())),
            Self::AsSent | Self::DecimalsAsSent => None,
        };
        // The seed tells such a string from text that looks the same.
        xxh3_64_with_seed(respelled.as_deref().unwrap_or(token).as_bytes(), 1)
    }
}

fn bind_to_rows(batch: &Batch, xxh3: u64) -> [u8; 32] {
    let mut digest = Context::new(&SHA256);
    digest.update(&xxh3.to_le_bytes());
    for row in batch.named_rows().map(|row| row.as_bytes()) {
        digest.update(&(row.len() as u64).to_le_bytes());
        digest.update(row);
    }
    digest.finish().as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn request_hash(batch: &Batch, hash_scalar: &mut impl FnMut(&str) -> u64) -> u64 {
    let start = match batch.precondition() {
        Precondition::None => 0,
        Precondition::AllExist => 1,
        Precondition::Exist(rows) => extend(2, rows),
        Precondition::Conditions(conditions) => {
            conditions.iter().fold(3, |hash, Condition { row, test }| match test {
                Test::Equals { field, value } => {
                    extend(hash, &(true, row, field, value_hash(value, hash_scalar)))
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
            extend(hash, &(true, &op.row, field, value_hash(value, hash_scalar)))
        }
        Change::SetRanked { field, ranked } => {
            let value = value_hash(&ranked.value, hash_scalar);
            extend(hash, &(2_u8, &op.row, field, value, ranked.rank))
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
fn value_hash(value: &Json, hash_scalar: &mut impl FnMut(&str) -> u64) -> u64 {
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
            scalar => hash_scalar(scalar),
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn hash(text: &str) -> u64 {
        let mut hash_scalar = |token: &str| Spelling::AsSent.hash(token, &mut false);
        value_hash(&serde_json::from_str(text).unwrap(), &mut hash_scalar)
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

    fn checksums(key: &str, value: &str) -> Checksums {
        Checksums::of(&batch(key, value))
    }

    fn batch(key: &str, value: &str) -> Batch {
        let op = format!(r#"{{"op":"set","table":"t","key":"{key}","field":"f","value":{value}}}"#);
        tidemark_api::parse_batch([serde_json::from_str(&op).unwrap()]).unwrap()
    }

    fn receipt((checksum, hash): (u64, RequestHash)) -> Receipt {
        let decision = tidemark_crdt::Decision::SavedInTide(1);
        Receipt { decision, checksum, hash, proposal: None, until: None }
    }

    #[test]
    fn every_spelling_of_a_decimal_matches_a_new_receipt() {
        let receipt = receipt(checksums("k", r#"{"a":[5e-05,1e+21]}"#).stored());
        assert!(checksums("k", r#"{"a":[0.000050,1E21]}"#).matches(receipt));
        assert!(!checksums("k", r#"{"a":[0.0005,1e21]}"#).matches(receipt));
    }

    #[test]
    fn escapes_beside_half_of_a_surrogate_pair_change_nothing_and_earlier_receipts_match() {
        let [raw, escaped] = [r#""é \ud83d""#, r#""\u00e9 \ud83d""#];
        assert!(checksums("k", escaped).matches(receipt(checksums("k", raw).stored())));
        assert!(checksums("k", raw).matches(receipt(checksums("k", escaped).stored())));
        assert!(!checksums("k", r#""é \ud83e""#).matches(receipt(checksums("k", raw).stored())));
        for text in [raw, escaped] {
            let row = tidemark_crdt::RowKey::new("t", "k").unwrap();
            let by_text = extend(0, &(true, &row, "f", xxh3_64_with_seed(text.as_bytes(), 1)));
            let digest = bind_to_rows(&batch("k", text), by_text);
            let earlier = u64::from_le_bytes(*digest.first_chunk().unwrap());
            assert_eq!(checksums("k", text).stored(), (earlier, RequestHash::Sha256));
        }
    }

    #[test]
    fn a_condition_differs_from_the_operation_that_has_its_bytes() {
        let [first, second] = [1, 2].map(|conditions| {
            let row = tidemark_crdt::RowKey::new("t", "k").unwrap();
            let value = |n| Json::of(&n).unwrap();
            let test = |n| Test::Equals { field: "f".into(), value: value(n) };
            let tests = (0..conditions).map(|n| Condition { row: row.clone(), test: test(n) });
            let set = |n| Change::set("f".into(), value(n), None);
            let ops =
                (conditions..3).map(|n| tidemark_crdt::Op { row: row.clone(), change: set(n) });
            let batch = Batch::new(ops.collect()).unwrap();
            Checksums::of(&batch.only_if(Precondition::Conditions(tests.collect())).unwrap())
        });
        assert!(first.matches(receipt(first.stored())));
        assert!(
            !first.matches(receipt(second.stored())) && !second.matches(receipt(first.stored()))
        );
        assert!(first.matches(receipt((first.stored().0, RequestHash::Sha256))));
    }

    #[test]
    fn writes_to_different_rows_differ_although_their_fast_hashes_agree() {
        let [own, other] = ["acme/[22Hrp,-more", "bolt/[22Hrp,-more"].map(|key| {
            let ops = [("acme/1", 117_929), (key, 1)].map(|(key, by)| {
                format!(r#"{{"op":"incr","table":"t","key":"{key}","field":"n","by":{by}}}"#)
            });
            let ops = ops.each_ref().map(|op| serde_json::from_str(op).unwrap());
            tidemark_api::parse_batch(ops).unwrap()
        });
        assert_eq!(write_hash(&own).xxh3, write_hash(&other).xxh3);
        assert_ne!(write_hash(&own).sha256, write_hash(&other).sha256);
        assert!(!Checksums::of(&own).matches(receipt(Checksums::of(&other).stored())));
    }

    #[test]
    fn both_checksums_of_format_4_match_and_neither_matches_a_new_receipt() {
        let row = tidemark_crdt::RowKey::new("t", "k").unwrap();
        for of_value in [xxh3_64(b"5e-05"), decimal_hash("0.00005")] {
            let old = extend(0, &(true, &row, "f", of_value));
            assert!(checksums("k", "5e-05").matches(receipt((old, RequestHash::Xxh3))));
            assert!(!checksums("k", "5e-05").matches(receipt((old, RequestHash::Sha256))));
        }
    }
}
