//! A line of DynamoDB's export to S3, such as `{"Item": {"kg": {"N": "6.5"}}}`.

use std::collections::BTreeMap;

use serde::de::{Error, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;

use crate::layout::Field;

#[derive(Deserialize)]
struct Line {
    #[serde(rename = "Item")]
    item: Option<BTreeMap<String, Value>>,
}

/// It is read with its type, and written without. Binary values stay Base64.
#[derive(Deserialize)]
enum Value {
    #[serde(rename = "S", alias = "B")]
    Text(String),
    #[serde(rename = "N")]
    Number(Number),
    #[serde(rename = "BOOL")]
    Bool(bool),
    #[serde(rename = "NULL")]
    Null(IgnoredAny),
    #[serde(rename = "L")]
    List(Vec<Value>),
    #[serde(rename = "M")]
    Map(BTreeMap<String, Value>),
    #[serde(rename = "SS", alias = "BS")]
    Texts(Vec<String>),
    #[serde(rename = "NS")]
    Numbers(Vec<Number>),
}

impl Serialize for Value {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Text(it) => it.serialize(to),
            Self::Number(it) => it.serialize(to),
            Self::Bool(it) => it.serialize(to),
            Self::Null(_) => to.serialize_unit(),
            Self::List(it) => it.serialize(to),
            Self::Map(it) => it.serialize(to),
            Self::Texts(it) => it.serialize(to),
            Self::Numbers(it) => it.serialize(to),
        }
    }
}

/// Up to 38 digits, which a float would round.
#[derive(Serialize)]
struct Number(Box<RawValue>);

impl<'de> Deserialize<'de> for Number {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let text = String::deserialize(from)?;
        let is_number = text.starts_with(|it: char| it == '-' || it.is_ascii_digit());
        let number = RawValue::from_string(text).ok().filter(|_| is_number);
        number.map(Self).ok_or_else(|| D::Error::custom("a value of the type N is no number"))
    }
}

pub(crate) fn item(line: &str) -> serde_json::Result<Vec<Field<'_>>> {
    let field = |(name, value): (String, Value)| {
        let is_set = matches!(value, Value::Texts(_) | Value::Numbers(_));
        Ok(Field { name: name.into(), json: serde_json::to_string(&value)?.into(), is_set })
    };
    let why = "it has no `Item`; give only the files in `data/` of a full export in DynamoDB JSON";
    let Line { item } = if line.trim_start().starts_with("{\"") || line.contains("\"Item\"") {
        serde_json::from_str(line)?
    } else {
        Line { item: None }
    };
    item.ok_or_else(|| serde_json::Error::custom(why))?.into_iter().map(field).collect()
}
