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
    let mut items = 0;
    while *encoded.first()? != END {
        out.extend((items > 0).then_some(if items % 2 == 1 { after_odd } else { after_even }));
        decode_next(encoded, out)?;
        items += 1;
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
        ] {
            let mut encoded = Vec::new();
            crate::order::encode(written, &mut encoded);
            assert_eq!(decode(&encoded).unwrap().as_str(), decoded);
        }
    }
}
