//! The grammar of one line of an import, for short and long lines alike.
//!
//! It accepts what other tools write for a value that has only one meaning: `3.0` or `"3"` for a
//! count, a number for a key or a member, and `null` for a counter, a set or a map that is absent.

use std::fmt;
use std::ops::Deref;

use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use tidemark_crdt::{ElementKey, FieldKind, Json, Rank, RowKey, Text};

const KEYS: [&str; 6] = ["table", "key", "registers", "counters", "sets", "ranks"];
/// Increments could make a larger count wrap. A backup may have any count, since increments may
/// have taken it past this limit.
const MAX_COUNT: u128 = 10u128.pow(38);

/// What a line says about one field.
pub(super) enum Item {
    Register(Json),
    /// The rank of the register with that name.
    Rank(Rank),
    Counter(i128),
    /// The start of a set, which its members follow.
    Set,
    Member(Text),
}

impl Item {
    pub fn kind(&self) -> FieldKind {
        match self {
            Self::Register(_) | Self::Rank(_) => FieldKind::Register,
            Self::Counter(_) => FieldKind::Counter,
            Self::Set | Self::Member(_) => FieldKind::Set,
        }
    }
}

/// Takes the items of a row, in the order of the input.
pub(super) trait Sink {
    /// Holds the text of a JSON value. It can borrow from a line that is in memory.
    type Raw<'de>: Deserialize<'de> + Deref<Target = RawValue>;

    /// The error says why the line is refused.
    fn add(&mut self, field: &Text, item: Item) -> Result<(), String>;
}

/// Parses a whole line into `sink`, and returns the row's key.
pub(super) fn parse<'de>(
    input: impl serde_json::de::Read<'de>,
    sink: &mut impl Sink,
    is_backup: bool,
) -> serde_json::Result<RowKey> {
    let mut parser = serde_json::Deserializer::new(input);
    let key = parser.deserialize_map(Line { sink, is_backup })?;
    parser.end().map(|()| key)
}

/// Why a line that has `field` twice is refused. To keep either value would drop the other.
pub(super) fn repeated(field: &str) -> String {
    format!("the field `{field}` comes twice")
}

struct Line<'a, S> {
    sink: &'a mut S,
    is_backup: bool,
}

impl<S: Sink> Line<'_, S> {
    fn add<E: Error>(&mut self, field: &Text, item: Item) -> Result<(), E> {
        let member = if let Item::Member(member) = &item { member } else { "" };
        ElementKey::new(item.kind(), field, member).map_err(E::custom)?;
        self.sink.add(field, item).map_err(E::custom)
    }
}

impl<'de, S: Sink> Visitor<'de> for Line<'_, S> {
    type Value = RowKey;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a row as a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<RowKey, A::Error> {
        let (mut table, mut key, mut seen) = (None, None, [false; KEYS.len()]);
        while let Some(name) = map.next_key::<Text>()? {
            let index = KEYS.iter().position(|known| *known == name);
            let index = index.ok_or_else(|| A::Error::unknown_field(&name, &KEYS))?;
            if std::mem::replace(&mut seen[index], true) {
                return Err(A::Error::duplicate_field(KEYS[index]));
            }
            let mut next_text = || {
                let why = || A::Error::custom(format!("the {name} must be a string or a number"));
                text_of(&map.next_value::<S::Raw<'de>>()?).ok_or_else(why)
            };
            match KEYS[index] {
                "table" => table = Some(next_text()?),
                "key" => key = Some(next_text()?),
                "registers" => map.next_value_seed(Fields(&mut self, Map::Registers))?,
                "counters" => map.next_value_seed(Fields(&mut self, Map::Counters))?,
                "ranks" => map.next_value_seed(Fields(&mut self, Map::Ranks))?,
                _ => map.next_value_seed(Fields(&mut self, Map::Sets))?,
            }
        }
        let table = table.ok_or_else(|| A::Error::missing_field("table"))?;
        let key = key.ok_or_else(|| A::Error::missing_field("key"))?;
        RowKey::new(&table, &key).map_err(A::Error::custom)
    }
}

enum Map {
    Registers,
    Counters,
    Sets,
    Ranks,
}

/// Parses one of a row's maps.
struct Fields<'l, 'a, S>(&'l mut Line<'a, S>, Map);

impl<'de, S: Sink> DeserializeSeed<'de> for Fields<'_, '_, S> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de, S: Sink> Visitor<'de> for Fields<'_, '_, S> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object of fields")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let Self(line, kind) = self;
        while let Some(field) = map.next_key::<Text>()? {
            match kind {
                Map::Registers => line.add(&field, Item::Register(map.next_value()?))?,
                Map::Ranks => {
                    let Some(raw) = map.next_value::<Option<S::Raw<'de>>>()? else { continue };
                    let rank = text_of(&raw).and_then(|text| whole_number(&text)?.try_into().ok());
                    let rank = rank.ok_or_else(|| {
                        A::Error::custom(format!(
                            "the rank of `{field}` must be a whole number from -2^63 to 2^63 - 1, \
                             and not {:.50}",
                            raw.get()
                        ))
                    })?;
                    line.add(&field, Item::Rank(rank))?;
                }
                Map::Counters => {
                    let Some(raw) = map.next_value::<Option<S::Raw<'de>>>()? else { continue };
                    let count = text_of(&raw).and_then(|text| whole_number(&text));
                    let count = count.filter(|it| line.is_backup || it.unsigned_abs() <= MAX_COUNT);
                    let count = count.ok_or_else(|| {
                        A::Error::custom(format!(
                            "the counter `{field}` must be a whole number from -10^38 to 10^38, \
                             and not {:.50}",
                            raw.get()
                        ))
                    })?;
                    line.add(&field, Item::Counter(count))?;
                }
                Map::Sets => map.next_value_seed(Members(line, &field))?,
            }
        }
        Ok(())
    }
}

/// Parses the members of the set with this name.
struct Members<'l, 'a, S>(&'l mut Line<'a, S>, &'l Text);

impl<'de, S: Sink> DeserializeSeed<'de> for Members<'_, '_, S> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de, S: Sink> Visitor<'de> for Members<'_, '_, S> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the set `{}` as an array", self.1)
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        let Self(line, field) = self;
        line.add(field, Item::Set)?;
        let why =
            || A::Error::custom(format!("a member of `{field}` must be a string or a number"));
        while let Some(raw) = members.next_element::<S::Raw<'de>>()? {
            line.add(field, Item::Member(text_of(&raw).ok_or_else(why)?))?;
        }
        Ok(())
    }
}

/// A string's text, or a number exactly as it is written.
fn text_of(value: &RawValue) -> Option<Text> {
    let json = value.get();
    match json.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(text) if !text.contains('\\') => Some(text.into()),
        Some(_) => serde_json::from_str(json).ok(),
        None => json.starts_with(|it: char| it == '-' || it.is_ascii_digit()).then(|| json.into()),
    }
}

/// The exact value of a whole number such as `3`, `3.0` or `1.5e3`. A float would round it.
fn whole_number(text: &str) -> Option<i128> {
    if let Ok(number) = text.parse() {
        return Some(number);
    }
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let fraction = fraction.trim_end_matches('0');
    let digits: i128 = whole.parse::<i128>().and([whole, fraction].concat().parse()).ok()?;
    let shift = exponent.parse::<i32>().ok()?.checked_sub(fraction.len().try_into().ok()?)?;
    let scale = 10i128.checked_pow(shift.unsigned_abs())?;
    if shift < 0 {
        (digits % scale == 0).then(|| digits / scale)
    } else {
        digits.checked_mul(scale)
    }
}

#[cfg(test)]
mod tests {
    use super::whole_number;

    #[test]
    fn a_whole_number_is_read_exactly_in_any_notation() {
        for (text, number) in [
            ("-3.00", -3),
            ("1.5E+3", 1500),
            ("300e-2", 3),
            ("9007199254740993.0", 9_007_199_254_740_993),
        ] {
            assert_eq!(whole_number(text), Some(number), "{text}");
        }
        for text in ["", "1.5", "1e-1", "3.0000000000000000001", "1e39", "1,000", ".-5e2", "NaN"] {
            assert_eq!(whole_number(text), None, "{text}");
        }
    }
}
