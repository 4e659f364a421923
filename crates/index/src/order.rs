//! An order-preserving encoding of JSON values.
//!
//! The order is `null`, `false`, `true`, numbers, strings, arrays, objects (see `docs/queries.md`).
//! Equal values have equal bytes, however they were written. No encoding has a zero byte, so a zero
//! can end each value of an entry.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde::Deserialize;
use serde_bytes::ByteBuf;
use serde_json::value::RawValue;

/// Ends a string, a list or a number's digits. It sorts before all that could continue them.
pub(crate) const END: u8 = 1;
/// Arrays and objects that are nested deeper than this are compared as text in one spelling, which bounds
/// the stack.
const MAX_DEPTH: usize = 32;
/// An exponent of up to this size takes one byte.
const MAX_SHORT_EXPONENT: i64 = 100;

/// The first byte of a value.
#[derive(Clone, Copy, strum::FromRepr)]
#[repr(u8)]
pub(crate) enum Tag {
    Null = 2,
    False,
    True,
    Negative,
    Zero,
    Positive,
    String,
    Array,
    Object,
    Unparsed,
}

/// Appends the encoding of the compact `json` to `out`.
pub(crate) fn encode(json: &str, out: &mut Vec<u8>) {
    let start = out.len();
    if encode_next(json, 0, out) != Some("") {
        out.truncate(start);
        encode_text(Tag::Unparsed, json.as_bytes(), out);
    }
}

/// Whether two compact JSON texts are the same value, however each was written.
pub fn are_equal(a: &str, b: &str) -> bool {
    a == b || compare(a, b).is_eq()
}

/// The order of two compact JSON texts. Numbers are compared by their exact values.
pub fn compare(a: &str, b: &str) -> Ordering {
    let encoded = |json| {
        let mut out = Vec::new();
        encode(json, &mut out);
        out
    };
    encoded(a).cmp(&encoded(b))
}

/// Encodes the value with which `json` begins, and returns what follows it. Each byte is parsed
/// once, however deeply it is nested.
fn encode_next<'a>(json: &'a str, depth: usize, out: &mut Vec<u8>) -> Option<&'a str> {
    let rest = match json.as_bytes().first()? {
        b'[' if depth < MAX_DEPTH => {
            out.push(Tag::Array as u8);
            for_each_item(&json[1..], ']', |item| encode_next(item, depth + 1, out))?
        }
        b'{' if depth < MAX_DEPTH => {
            let mut members = BTreeMap::new();
            let rest = for_each_item(&json[1..], '}', |member| {
                let ((name, rest), mut value) = (split_value(member)?, Vec::new());
                let rest = encode_next(rest.strip_prefix(':')?, depth + 1, &mut value)?;
                members.insert(serde_json::from_str::<ByteBuf>(name).ok()?, value);
                Some(rest)
            })?;
            out.push(Tag::Object as u8);
            for (name, value) in members {
                encode_text(Tag::String, &name, out);
                out.extend(value);
            }
            rest
        }
        _ => {
            let (value, rest) = split_value(json)?;
            return encode_leaf(value, out).map(|()| rest);
        }
    };
    out.push(END);
    Some(rest)
}

/// Lets `take` consume each item of a list that ends with `close`. Returns what follows the list.
fn for_each_item<'a>(
    mut json: &'a str,
    close: char,
    mut take: impl FnMut(&'a str) -> Option<&'a str>,
) -> Option<&'a str> {
    while !json.starts_with(close) {
        json = take(json.strip_prefix(',').unwrap_or(json))?;
    }
    Some(&json[1..])
}

/// The value with which `json` begins, and what follows it.
pub(crate) fn split_value(json: &str) -> Option<(&str, &str)> {
    let value = <&RawValue>::deserialize(&mut serde_json::Deserializer::from_str(json)).ok()?;
    json.split_at_checked(value.get().len())
}

fn encode_leaf(json: &str, out: &mut Vec<u8>) -> Option<()> {
    match json.as_bytes() {
        b"null" => out.push(Tag::Null as u8),
        b"false" => out.push(Tag::False as u8),
        b"true" => out.push(Tag::True as u8),
        [b'-' | b'0'..=b'9', ..] => encode_number(json, out),
        [b'"', text @ .., b'"'] if !text.contains(&b'\\') => encode_text(Tag::String, text, out),
        // As bytes, since JSON may escape half of a surrogate pair, which no `String` can hold.
        [b'"', ..] => encode_text(Tag::String, &serde_json::from_str::<ByteBuf>(json).ok()?, out),
        _too_deep => encode_text(Tag::Unparsed, crate::deep::respell(json)?.as_bytes(), out),
    }
    Some(())
}

fn encode_text(tag: Tag, utf8: &[u8], out: &mut Vec<u8>) {
    out.push(tag as u8);
    // UTF-8 has no byte above 0xf4, so this does not overflow.
    out.extend(utf8.iter().map(|byte| byte + END + 1));
    out.push(END);
}

/// Encodes a number exactly, as `0.DIGITS` times a power of ten. A float could not tell large
/// integers apart.
pub fn encode_number(json: &str, out: &mut Vec<u8>) {
    let magnitude = json.trim_start_matches('-');
    let (mantissa, power) = magnitude.split_once(['e', 'E']).unwrap_or((magnitude, "0"));
    let digits = mantissa.trim_matches(['0', '.']);
    let Some(first_digit) = mantissa.find(|it| !matches!(it, '0' | '.')) else {
        return out.push(Tag::Zero as u8);
    };
    let point = mantissa.find('.').unwrap_or(mantissa.len());
    let shift = point as i64 - first_digit as i64 + i64::from(first_digit > point);
    let power = power.parse().unwrap_or(if power.starts_with('-') { i64::MIN } else { i64::MAX });

    let is_negative = magnitude.len() < json.len();
    out.push(if is_negative { Tag::Negative } else { Tag::Positive } as u8);
    let start = out.len();
    encode_exponent(power.saturating_add(shift), out);
    out.extend(digits.bytes().filter(u8::is_ascii_digit));
    out.push(END);
    if is_negative {
        out[start..].iter_mut().for_each(|byte| *byte = byte.wrapping_neg());
    }
}

fn encode_exponent(exponent: i64, out: &mut Vec<u8>) {
    let short = exponent.clamp(-MAX_SHORT_EXPONENT - 1, MAX_SHORT_EXPONENT + 1);
    out.push((128 + short) as u8);
    if short.abs() > MAX_SHORT_EXPONENT {
        out.extend(format!("{:020}", exponent.abs_diff(i64::MIN)).bytes());
    }
}

/// An encoded number: `0.DIGITS` times ten to the power of `exponent`.
pub(crate) struct Number<'a> {
    pub is_negative: bool,
    pub exponent: i64,
    digits: &'a [u8],
    /// What follows the number.
    pub rest: &'a [u8],
}

impl<'a> Number<'a> {
    /// The value with which `encoded` begins, if that is a number.
    pub fn of(encoded: &'a [u8]) -> Option<Self> {
        let (&tag, mut rest) = encoded.split_first()?;
        let is_negative = match Tag::from_repr(tag)? {
            Tag::Zero => return Some(Self { is_negative: false, exponent: 0, digits: &[], rest }),
            Tag::Negative => true,
            Tag::Positive => false,
            _ => return None,
        };
        let plain = |byte: &u8| if is_negative { byte.wrapping_neg() } else { *byte };
        let mut exponent = i64::from(plain(rest.split_off_first()?)) - 128;
        if exponent.abs() > MAX_SHORT_EXPONENT {
            let text = Vec::from_iter(rest.split_off(..20)?.iter().map(plain));
            exponent = i64::MIN.checked_add_unsigned(str::from_utf8(&text).ok()?.parse().ok()?)?;
        }
        let digits = rest.split_off(..rest.iter().position(|byte| plain(byte) == END)?)?;
        Some(Self { is_negative, exponent, digits, rest: &rest[1..] })
    }

    /// The significant digits, each from 0 to 9. Zero has none.
    pub fn digits(&self) -> impl Iterator<Item = u8> {
        self.digits.iter().map(|&it| if self.is_negative { it.wrapping_neg() } else { it } & 0xf)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn encoded(json: &str) -> Vec<u8> {
        let mut out = Vec::new();
        encode(json, &mut out);
        assert!(!out.contains(&0), "{json}");
        let mut again = Vec::new();
        encode(crate::decode::decode(&out).unwrap().as_str(), &mut again);
        assert_eq!(again, out, "{json} is not decoded to an equal value");
        out
    }

    #[test]
    fn values_sort_in_the_documented_order() {
        // Spaces separate ascending values, and `=` joins equal ones.
        let ascending = r#"null false true -1e400 -1e101 -10=-1e1 -9.5 -9 -0.011 -0.01 -1e-400
            0=-0=0.0=0e99 1e-400 1e-102 0.01=1E-2 0.1 1=1.0=10e-1=0.001e+3 1.5 2 10 10.01 100=1e2
            9007199254740992 9007199254740993 1e99 1e100 1e400 1e99999999999999999999
            "" "\u0000" "\u0001" "1" "10" "2" "A" "a"="\u0061" "a\u0000" "ab" "é"="\u00e9" "\ud800"
            "\uffff" "🌊"="\ud83c\udf0a" [] [null] [1]=[1.0] [1,2] [2] [10] ["a"] ["a",1] ["ab"] [[]]
            {} {"":1} {"a":1}={"a":2,"a":1} {"a":1,"b":2}={"b":2,"a":1} {"a":2} {"b":0}"#;
        let mut previous = Vec::new();
        for equal in ascending.split_whitespace() {
            let all: Vec<_> = equal.split('=').map(encoded).collect();
            assert!(all.iter().all(|it| *it == all[0] && *it > previous), "{equal}");
            previous.clone_from(&all[0]);
        }
    }

    #[test]
    fn the_deepest_value_that_a_register_can_hold_is_encoded() {
        let deep = |inner| format!("{}{inner}{}", "[".repeat(32_000), "]".repeat(32_000));
        assert!(encoded(&deep(1)) < encoded(&deep(2)));
    }

    proptest! {
        #[test]
        fn floats_sort_by_value(a: f64, b: f64) {
            let by_bytes = encoded(&format!("{a:e}")).cmp(&encoded(&format!("{b}")));
            prop_assert_eq!(Some(by_bytes), a.partial_cmp(&b));
            prop_assert_eq!(encoded(&format!("{a:e}")), encoded(&format!("{a}")));
        }

        #[test]
        fn integers_sort_by_value(a: i128, step in -1000..1000i128) {
            let b = a.saturating_add(step);
            prop_assert_eq!(encoded(&a.to_string()).cmp(&encoded(&b.to_string())), a.cmp(&b));
        }
    }
}
