//! The inverse of the order-preserving encoding, which gives a group its value.
//!
//! Equal values have one encoding, so they come back in one spelling: `1.0` as `1`, and an object
//! with its members in order.

use std::fmt::Write;

use serde_json::value::RawValue;
use tidemark_crdt::Json;

use crate::order::{END, Number, Tag};

/// A number is written with an exponent if it would otherwise need more zeros than this.
const MAX_PADDING: i64 = 20;
/// `serde_json` refuses an object that begins with this member, so it comes last. No stored object has
/// only this one.
pub(crate) const RESERVED_MEMBER: &str = r#""$serde_json::private::RawValue":"#;

/// The compact `json` in the one spelling that all equal values have.
pub fn plain_spelling(json: &str) -> Option<Json> {
    let mut encoded = Vec::new();
    crate::order::encode(json, &mut encoded);
    decode(&encoded)
}

/// The value with which `encoded` begins, unless that is malformed.
pub(crate) fn decode(mut encoded: &[u8]) -> Option<Json> {
    let mut json = String::new();
    decode_next(&mut encoded, &mut json)?;
    Json::of(&RawValue::from_string(json).ok()?).ok()
}

fn decode_next(encoded: &mut &[u8], out: &mut String) -> Option<()> {
    let whole = *encoded;
    match Tag::from_repr(*encoded.split_off_first()?)? {
        Tag::Null => out.push_str("null"),
        Tag::False => out.push_str("false"),
        Tag::True => out.push_str("true"),
        Tag::Negative | Tag::Zero | Tag::Positive => {
            let number = Number::of(whole)?;
            write_number(&number, out);
            *encoded = number.rest;
        }
        Tag::String => write_string(&take_text(encoded)?, out)?,
        Tag::Unparsed => out.push_str(str::from_utf8(&take_text(encoded)?).ok()?),
        Tag::Array => decode_list(encoded, ['[', ',', ',', ']'], out)?,
        Tag::Object => decode_list(encoded, ['{', ':', ',', '}'], out)?,
    }
    Some(())
}

/// The second and third of `marks` follow the items in turn.
fn decode_list(encoded: &mut &[u8], marks: [char; 4], out: &mut String) -> Option<()> {
    let [open, after_odd, after_even, close] = marks;
    out.push(open);
    let (mut items, start, mut first_pair_end) = (0, out.len(), None);
    while *encoded.first()? != END {
        first_pair_end = first_pair_end.or((items == 2).then_some(out.len()));
        out.extend((items > 0).then_some(if items % 2 == 1 { after_odd } else { after_even }));
        decode_next(encoded, out)?;
        items += 1;
    }
    if let Some(end) = first_pair_end.filter(|_| out[start..].starts_with(RESERVED_MEMBER)) {
        let reserved = String::from_iter(out.drain(start..=end));
        write!(out, ",{}", reserved.strip_suffix(',')?).ok()?;
    }
    out.push(close);
    encoded.split_off_first().map(drop)
}

fn take_text(encoded: &mut &[u8]) -> Option<Vec<u8>> {
    let text = encoded.split_off(..memchr::memchr(END, encoded)?)?;
    encoded.split_off_first();
    Some(text.iter().map(|byte| byte.wrapping_sub(END + 1)).collect())
}

/// `text` is UTF-8, but may have halves of surrogate pairs, of three bytes each.
fn write_string(mut text: &[u8], out: &mut String) -> Option<()> {
    out.push('"');
    while let Some(chunk) = text.utf8_chunks().next() {
        let quoted = serde_json::to_string(chunk.valid()).ok()?;
        out.push_str(&quoted[1..quoted.len() - 1]);
        text = &text[chunk.valid().len()..];
        if !text.is_empty() {
            let &[_, high, low] = text.split_off(..3)? else { return None };
            let half = 0xd000 | u16::from(high & 0x3f) << 6 | u16::from(low & 0x3f);
            write!(out, "\\u{half:04x}").ok()?;
        }
    }
    out.push('"');
    Some(())
}

fn write_number(number: &Number<'_>, out: &mut String) {
    let digits = String::from_iter(number.digits().map(|digit| char::from(b'0' + digit)));
    let (point, length) = (number.exponent, digits.len() as i64);
    out.extend(number.is_negative.then_some('-'));
    out.push_str(&match point {
        _ if digits.is_empty() => "0".into(),
        _ if !(-MAX_PADDING..=length + MAX_PADDING).contains(&point) => {
            format!("0.{digits}e{point}")
        }
        ..=0 => format!("0.{}{digits}", "0".repeat(-point as usize)),
        _ if point < length => {
            format!("{}.{}", &digits[..point as usize], &digits[point as usize..])
        }
        _ => digits + &"0".repeat((point - length) as usize),
    });
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_value_comes_back_in_its_plain_spelling() {
        for (written, decoded) in [
            ("1.50e3", "1500"),
            ("-12.5", "-12.5"),
            ("-0.0", "0"),
            ("1E-3", "0.001"),
            ("1e400", "0.1e401"),
            (r#""\u0041\n\ud800é""#, r#""A\n\ud800é""#),
            (r#"{"b":[1.0,null,{}],"a":true}"#, r#"{"a":true,"b":[1,null,{}]}"#),
            (
                r#"[{"b":{"a":1,"\u0024serde_json::private::RawValue":2},"$serde_json::private::RawValue":[3,4],"a":5}]"#,
                r#"[{"a":5,"b":{"a":1,"$serde_json::private::RawValue":2},"$serde_json::private::RawValue":[3,4]}]"#,
            ),
        ] {
            assert_eq!(plain_spelling(written).unwrap().as_str(), decoded);
        }
    }

    fn odd_json() -> impl Strategy<Value = String> {
        let pieces = r#"$serde_json::private::RawValue $serde_json::private::Number \ud83d \ude9a
            \u0000 \" \\ é ! a"#;
        let piece = prop::sample::select(Vec::from_iter(pieces.split_whitespace()));
        let string =
            prop::collection::vec(piece, 0..3).prop_map(|it| format!("\"{}\"", it.concat()));
        let number = "-?(0|[1-9][0-9]{0,30})(\\.[0-9]{1,30})?([eE][-+]?[0-9]{1,22})?";
        prop_oneof![string.clone(), number, "null"].prop_recursive(4, 24, 4, move |inner| {
            let member =
                (string.clone(), inner.clone()).prop_map(|(name, it)| format!("{name}:{it}"));
            prop_oneof![
                prop::collection::vec(member, 0..4).prop_map(|it| format!("{{{}}}", it.join(","))),
                (inner, 1..40usize).prop_map(|(it, n)| "[".repeat(n) + &it + &"]".repeat(n)),
            ]
        })
    }

    proptest! {
        #[test]
        fn every_value_that_a_write_accepts_can_be_a_group(json in odd_json()) {
            if serde_json::from_str::<Json>(&json).is_ok() {
                let group = serde_json::to_string(&plain_spelling(&json).unwrap()).unwrap();
                prop_assert!(crate::are_equal(&group, &json), "{group}");
            }
        }
    }
}
