//! Inferring the columns of a table from its rows. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use parquet::basic::{LogicalType, Repetition, Type as Physical};
use parquet::errors::Result;
use parquet::schema::types::{Type as Node, TypePtr};
use tidemark_crdt::{FieldKind, RowValue, Text};

/// Each row costs some work for each column, whether or not it has that field.
const MAX_FIELDS: usize = 2000;
const KEY_COLUMN: &str = "key";

/// The narrowest type that holds some values without loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Type {
    /// Only `null` so far.
    Null,
    Bool,
    /// Whole numbers that a double would hold too.
    SmallInteger,
    Integer,
    Double,
    Text,
    /// Anything, as JSON text.
    Json,
    /// The members of a set.
    List,
}

impl Type {
    fn of_json(json: &str) -> Self {
        match json.as_bytes()[0] {
            b'n' => Self::Null,
            b't' | b'f' => Self::Bool,
            b'"' => Self::Text,
            b'[' | b'{' => Self::Json,
            _ => match json.parse() {
                Ok(whole) => Self::of_whole(whole),
                Err(_) if is_double(json) => Self::Double,
                Err(_) => Self::Json,
            },
        }
    }

    fn of_whole(number: i128) -> Self {
        match i64::try_from(number) {
            Ok(number) if number.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS => Self::SmallInteger,
            Ok(_) => Self::Integer,
            Err(_) => Self::Json,
        }
    }

    fn join(self, other: Self) -> Self {
        match (self, other) {
            _ if self == other => self,
            (Self::Null, wider) | (wider, Self::Null) => wider,
            (Self::SmallInteger, wider @ (Self::Integer | Self::Double))
            | (wider @ (Self::Integer | Self::Double), Self::SmallInteger) => wider,
            _ => Self::Json,
        }
    }

    fn to_parquet(self, name: &str) -> Result<TypePtr> {
        let (physical, logical) = match self {
            Self::Bool => (Physical::BOOLEAN, None),
            Self::SmallInteger | Self::Integer => (Physical::INT64, None),
            Self::Double => (Physical::DOUBLE, None),
            Self::Null | Self::Text => (Physical::BYTE_ARRAY, Some(LogicalType::String)),
            Self::Json => (Physical::BYTE_ARRAY, Some(LogicalType::Json)),
            Self::List => {
                let members = Node::group_type_builder("list")
                    .with_repetition(Repetition::REPEATED)
                    .with_fields(vec![Self::Text.to_parquet("element")?]);
                let list = Node::group_type_builder(name)
                    .with_repetition(Repetition::OPTIONAL)
                    .with_logical_type(Some(LogicalType::List))
                    .with_fields(vec![members.build()?.into()]);
                return list.build().map(Arc::new);
            }
        };
        Node::primitive_type_builder(name, physical)
            .with_logical_type(logical)
            .build()
            .map(Arc::new)
    }
}

/// Whether `json` escapes half of a surrogate pair, which UTF-8 cannot hold.
fn has_half_of_a_pair(json: &str) -> bool {
    let mut chars = json.chars();
    // Only the surrogates matter, so any other character counts as a zero.
    let units = std::iter::from_fn(|| match chars.next()? {
        '\\' if chars.next()? == 'u' => {
            u16::from_str_radix(&String::from_iter(chars.by_ref().take(4)), 16).ok()
        }
        _ => Some(0),
    });
    json.contains("\\u") && char::decode_utf16(units).any(|it| it.is_err())
}

/// Whether the nearest double prints with the same digits as `number`.
fn is_double(number: &str) -> bool {
    let digits = |text: &str| {
        let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
        mantissa.trim_matches(['-', '0', '.']).replace('.', "")
    };
    let is_short = number.len() <= f64::DIGITS as usize && !number.contains(['e', 'E']);
    is_short || number.parse().is_ok_and(|it: f64| digits(&format!("{it:e}")) == digits(number))
}

/// Which part of a row a column holds.
pub(super) enum Source {
    Key,
    Field(Text, FieldKind),
}

#[derive(Default)]
pub(super) struct Schema {
    fields: BTreeMap<(Text, FieldKind), Type>,
}

impl Schema {
    /// Makes the columns hold `row` too.
    pub fn widen_for(&mut self, row: &RowValue) -> Result<(), String> {
        let mut widen = |name: &Text, kind, needed: Type| {
            let known = self.fields.entry((name.clone(), kind)).or_insert(needed);
            *known = known.join(needed);
        };
        for (name, value) in &row.registers {
            if has_half_of_a_pair(value.as_str()) {
                return Err(format!(
                    "the field `{name}` of the row {:?} has half of a surrogate pair, as from a text \
                     that was cut within an emoji, and Parquet cannot hold that; correct the value, \
                     or export JSON Lines",
                    row.key
                ));
            }
            widen(name, FieldKind::Register, Type::of_json(value.as_str()));
        }
        for (name, &count) in &row.counters {
            widen(name, FieldKind::Counter, Type::of_whole(count));
        }
        row.sets.keys().for_each(|name| widen(name, FieldKind::Set, Type::List));
        match self.fields.len() {
            ..=MAX_FIELDS => Ok(()),
            _ => Err(format!(
                "the table has more than {MAX_FIELDS} different fields by the row {:?}; export it \
                 as JSON Lines",
                row.key
            )),
        }
    }

    /// The key, and then the fields by name.
    pub fn columns(&self) -> impl Iterator<Item = (Source, Type)> {
        let fields = self.fields.iter();
        let fields = fields.map(|((name, kind), &it)| (Source::Field(name.clone(), *kind), it));
        [(Source::Key, Type::Text)].into_iter().chain(fields)
    }

    pub fn to_parquet(&self) -> Result<TypePtr> {
        let names = numbered_if_alike(self.columns().map(|it| self.name_of(&it.0)).collect());
        let columns = self.columns().zip(&names).map(|((_, it), name)| it.to_parquet(name));
        let root = Node::group_type_builder("schema").with_fields(columns.collect::<Result<_>>()?);
        root.build().map(Arc::new)
    }

    /// A field whose name an earlier column has gets its kind added. No field's name has a space.
    fn name_of(&self, source: &Source) -> String {
        let Source::Field(name, kind) = source else { return KEY_COLUMN.into() };
        let previous = self.fields.range(..(name.clone(), *kind)).next_back();
        let is_taken = name == KEY_COLUMN || previous.is_some_and(|((other, _), _)| other == name);
        match kind {
            _ if !is_taken => name.to_string(),
            FieldKind::Register => format!("{name} register"),
            FieldKind::Counter => format!("{name} counter"),
            FieldKind::Set => format!("{name} set"),
        }
    }
}

/// SQL ignores the case of a name, so `a` could silently mean the column `A`. The first name stays.
fn numbered_if_alike(mut names: Vec<String>) -> Vec<String> {
    let mut alike = BTreeMap::<_, Vec<usize>>::new();
    for (index, name) in names.iter().enumerate() {
        alike.entry(name.to_lowercase()).or_default().push(index);
    }
    for indexes in alike.into_values().filter(|indexes| indexes.len() > 1) {
        for (index, number) in indexes.into_iter().zip(1..).filter(|&(index, _)| index > 0) {
            names[index] += &format!(" {number}");
        }
    }
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_differ_only_in_case_are_numbered() {
        let names = ["key", "A", "Key", "a", "b"].map(String::from);
        assert_eq!(numbered_if_alike(names.into()), ["key", "A 1", "Key 2", "a 2", "b"]);
    }

    #[test]
    fn a_text_that_was_cut_within_an_emoji_is_found_at_any_depth() {
        let cut = [r#""late \ud83d""#, r#"["\ude9a"]"#, r#"{"\ud83d\n\ude9a":1}"#];
        let whole = [r#""\ud83d\ude9a \u00e9""#, r#""\\ud83d""#];
        assert!(
            cut.into_iter().all(has_half_of_a_pair) && !whole.into_iter().any(has_half_of_a_pair)
        );
    }

    #[test]
    fn a_column_gets_a_type_that_loses_nothing() {
        for (values, expected) in [
            (&["1", "null", "-2"][..], Type::SmallInteger),
            (&["1", "6.50", "1e3", "0.30000000000000004", "-0.0"], Type::Double),
            (&["1", "9007199254740993"], Type::Integer),
            (&["0.5", "9007199254740993"], Type::Json),
            (&["9223372036854775808"], Type::Json),
            (&["0.12345678901234567890123"], Type::Json),
            (&["1e400"], Type::Json),
            (&["1e-400"], Type::Json),
            (&[r#""a""#, r#""\u00e9""#], Type::Text),
            (&[r#""1""#, "1"], Type::Json),
        ] {
            let found = values.iter().map(|it| Type::of_json(it)).fold(Type::Null, Type::join);
            assert_eq!(found, expected, "{values:?}");
        }
    }
}
