//! Files with one JSON object a line.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, BufRead, Read};

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use tidemark_crdt::{describe_bad_line, line_content};

use crate::layout::{Field, Layout};
use crate::names::field_name;
use crate::{MAX_RECORD_SIZE, Notes, Source, Text, bad_line};

/// Beyond this many, names that need no change are not remembered. They may be ids.
const MAX_PLAIN_NAMES: usize = 100_000;

type Parse = fn(&str) -> serde_json::Result<Vec<Field<'_>>>;

pub(crate) struct Objects {
    input: Text,
    layout: Layout,
    parse: Parse,
    line: u64,
    /// The property that each field has come from.
    properties: BTreeMap<String, String>,
    notes: Notes,
}

impl Objects {
    pub fn new(input: Text, layout: Layout, parse: Parse, notes: Notes) -> Self {
        Self { input, layout, parse, line: 0, properties: BTreeMap::new(), notes }
    }

    fn row(&mut self, bytes: &[u8]) -> Result<String, String> {
        let text = str::from_utf8(bytes).map_err(|_| "it is not UTF-8")?;
        let mut fields = (self.parse)(text).map_err(|error| describe_bad_line(&error))?;
        fields.iter_mut().try_for_each(|field| self.rename(&mut field.name))?;
        for named in self.layout.named().filter(|&named| fields.iter().all(|it| it.name != named)) {
            if let Some(Field { name, .. }) =
                fields.iter().find(|it| it.name.eq_ignore_ascii_case(named))
                && self.layout.named().all(|other| other != name)
            {
                return Err(format!(
                    "it has `{name}`, but a flag names `{named}`; spell them alike"
                ));
            }
        }
        self.layout.row(&fields, &mut self.notes)
    }

    /// Makes the name of a `property` that of its field.
    fn rename(&mut self, property: &mut Cow<'_, str>) -> Result<(), String> {
        let field = field_name(property);
        match self.properties.get(&*field) {
            Some(other) if other != property => {
                return Err(format!(
                    "`{other}` and `{property}` would both be the field `{field}`"
                ));
            }
            // The layout refuses an empty name, and then quotes the one that the file has.
            _ if field.is_empty() => return Ok(()),
            None if field != *property
                || self.properties.len() < MAX_PLAIN_NAMES
                || self.layout.named().any(|it| it == field) =>
            {
                if field != *property {
                    (self.notes)(format!("The property `{property}` is the field `{field}`."));
                }
                self.properties.insert(field.to_string(), property.to_string());
            }
            _ => {}
        }
        if let Cow::Owned(field) = field {
            *property = field.into();
        }
        Ok(())
    }

    /// Fails if a flag has named a field that no record had, unless there was no record.
    fn check_end(&self) -> io::Result<()> {
        let missing = self.layout.named().find(|&name| !self.properties.contains_key(name));
        match missing.filter(|_| !self.properties.is_empty()) {
            Some(name) => {
                Err(io::Error::other(format!("no record has `{name}`, which a flag names")))
            }
            None => Ok(()),
        }
    }
}

impl Source for Objects {
    fn next_row(&mut self) -> io::Result<Option<(u64, String)>> {
        let mut bytes = Vec::new();
        while line_content(&bytes).is_empty() {
            bytes.clear();
            self.line += 1;
            match self.input.by_ref().take(MAX_RECORD_SIZE as u64).read_until(b'\n', &mut bytes)? {
                0 => return self.check_end().map(|()| None),
                MAX_RECORD_SIZE => return Err(bad_line(self.line, "it is longer than 4 MiB")),
                _ => {}
            }
        }
        let row = self.row(line_content(&bytes)).map_err(|why| bad_line(self.line, why))?;
        Ok(Some((self.line, row)))
    }
}

/// The properties of an object. One that comes twice is kept twice, so that the row is refused.
pub(crate) fn flat(line: &str) -> serde_json::Result<Vec<Field<'_>>> {
    let mut parser = serde_json::Deserializer::from_str(line);
    let fields = parser.deserialize_map(Properties)?;
    parser.end().map(|()| fields)
}

struct Properties;

impl<'de> Visitor<'de> for Properties {
    type Value = Vec<Field<'de>>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("one JSON object on each line")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut fields = Vec::new();
        while let Some((name, value)) = map.next_entry::<Cow<'_, str>, &RawValue>()? {
            fields.push(Field { name, json: value.get().into(), is_set: false });
        }
        Ok(fields)
    }
}
