//! Register values.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::value::RawValue;

use crate::{Invalid, Text, limits};

/// Any JSON value, kept as the text it came in, without white space.
///
/// The text is never parsed into numbers and maps, so even a 30-digit integer is returned
/// unchanged.
#[derive(Clone, PartialEq, Eq)]
pub struct Json(Text);

impl Json {
    /// The JSON form of `value`.
    pub fn of(value: &impl Serialize) -> Result<Self, Invalid> {
        let raw = serde_json::value::to_raw_value(value);
        Ok(Self::compact(&raw.map_err(|error| Invalid::Malformed(error.to_string()))?))
    }

    /// The string `text`, in which no character may need an escape.
    pub(crate) fn quoted(text: fmt::Arguments<'_>) -> Self {
        Self(compact_str::format_compact!("\"{text}\""))
    }

    /// The value as compact JSON.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether the value is a number.
    pub fn is_number(&self) -> bool {
        matches!(self.0.as_bytes(), [b'-' | b'0'..=b'9', ..])
    }

    pub(crate) fn check(&self) -> Result<(), Invalid> {
        if self.0.len() <= limits::VALUE {
            return Ok(());
        }
        Err(Invalid::Malformed(format!(
            "a register value may have {} bytes as compact JSON, and this one has {}",
            limits::VALUE,
            self.0.len()
        )))
    }

    fn compact(raw: &RawValue) -> Self {
        let text = raw.get();
        if !text.starts_with(['[', '{']) {
            return Self(text.into());
        }
        let (mut in_string, mut escaped) = (false, false);
        let significant = text.chars().filter(|&c| {
            let keep = in_string || !c.is_ascii_whitespace();
            in_string ^= c == '"' && !escaped;
            escaped = c == '\\' && !escaped;
            keep
        });
        Self(significant.collect())
    }
}

/// Why one line of JSON Lines is refused. The parser sees each line alone, and would call it line 1.
pub fn describe_bad_line(error: &serde_json::Error) -> String {
    let why = error.to_string().replace(" at line 1 column ", " at column ");
    match error.is_data() {
        true => why,
        false => why + "; each line must be one JSON object, and end with LF or CRLF",
    }
}

/// A line of JSON Lines without its end, and without the byte order mark that begins a file. Files
/// that were joined have one for each.
pub fn line_content(line: &[u8]) -> &[u8] {
    line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii_end()
}

impl fmt::Debug for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

// In JSON the value is embedded as it is. In a stored object it is a string.
impl Serialize for Json {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return self.0.serialize(serializer);
        }
        let raw: &RawValue = serde_json::from_str(&self.0).map_err(ser::Error::custom)?;
        raw.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Json {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Text::deserialize(deserializer).map(Self);
        }
        let value = Self::compact(&Box::<RawValue>::deserialize(deserializer)?);
        value.check().map_err(de::Error::custom)?;
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_white_space_outside_strings_is_lost() {
        let text = r#"{ "z": [1e400, 123456789012345678901234567890], "a \" \\": " b " }"#;
        let value: Json = serde_json::from_str(text).unwrap();
        assert_eq!(
            serde_json::to_string(&value).unwrap(),
            r#"{"z":[1e400,123456789012345678901234567890],"a \" \\":" b "}"#
        );
    }
}
