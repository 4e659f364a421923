//! Making a row of named values.

use std::borrow::Cow;

use tidemark_crdt::{FieldKind, Invalid, check_name};

use crate::earlier::Reading;
use crate::names::field_name;
use crate::{Notes, json_string};

/// Which values of a record are the row's key, its counters and its sets. All others are registers,
/// and so are those of the key: a row without a field would not exist.
#[derive(Clone, Debug)]
pub struct Layout {
    table: String,
    pub(crate) key: Vec<String>,
    counters: Vec<String>,
    sets: Vec<String>,
    pub(crate) trusts_quotes: bool,
    pub(crate) header_line: Option<u64>,
    has_noted_escape: bool,
    pub(crate) reading: Reading,
}

/// One named value of a record.
pub(crate) struct Field<'a> {
    pub name: Cow<'a, str>,
    pub json: Cow<'a, str>,
    /// Whether the file itself says that this is a set.
    pub is_set: bool,
}

impl Layout {
    /// The values of several `key` fields are joined with `/`, which is escaped in all but the last.
    pub fn new(
        table: String,
        key: Vec<String>,
        counters: Vec<String>,
        sets: Vec<String>,
    ) -> Result<Self, Invalid> {
        assert!(!key.is_empty(), "a row needs a key");
        check_name("table", &table)?;
        let as_field = |name: String| {
            Some(field_name(&name).into_owned()).filter(|it| !it.is_empty()).unwrap_or(name)
        };
        let [key, counters, sets] =
            [key, counters, sets].map(|it| it.into_iter().map(as_field).collect());
        let layout = Self {
            table,
            key,
            counters,
            sets,
            trusts_quotes: false,
            header_line: None,
            has_noted_escape: false,
            reading: Reading::default(),
        };
        for (index, name) in layout.named().enumerate() {
            check_name("field", name)?;
            if layout.named().take(index).any(|earlier| earlier == name) {
                return Err(Invalid::Malformed(format!("the field `{name}` is named twice")));
            }
        }
        Ok(layout)
    }

    /// Whether a quoted cell of a CSV file may have several lines.
    #[must_use]
    pub fn trusting_quotes(self, trusts_quotes: bool) -> Self {
        Self { trusts_quotes, ..self }
    }

    /// The line of a CSV file's header, which is otherwise searched for.
    #[must_use]
    pub fn with_header_line(self, header_line: Option<u64>) -> Self {
        Self { header_line, ..self }
    }

    pub(crate) fn has_counters(&self) -> bool {
        !self.counters.is_empty()
    }

    pub(crate) fn named(&self) -> impl Iterator<Item = &str> {
        self.key.iter().chain(&self.counters).chain(&self.sets).map(String::as_str)
    }

    pub(crate) fn kind(&self, name: &str) -> FieldKind {
        let is_in = |names: &[String]| names.iter().any(|it| it == name);
        match (is_in(&self.counters), is_in(&self.sets)) {
            (true, _) => FieldKind::Counter,
            (_, true) => FieldKind::Set,
            _ => FieldKind::Register,
        }
    }

    /// The line of the row with these `fields`.
    pub(crate) fn row(
        &mut self,
        fields: &[Field<'_>],
        notes: &mut Notes,
    ) -> Result<String, String> {
        let mut line = String::with_capacity(512);
        let key = json_string(&self.key_of(fields, notes)?);
        line.extend([r#"{"table":""#, &self.table, r#"","key":"#, &key]);
        for (kind, start) in [
            (FieldKind::Register, r#","registers":{"#),
            (FieldKind::Counter, r#","counters":{"#),
            (FieldKind::Set, r#","sets":{"#),
        ] {
            line.push_str(start);
            let has_kind = |it: &&Field<'_>| match self.kind(&it.name) {
                FieldKind::Register if it.is_set => kind == FieldKind::Set,
                named => kind == named,
            };
            for (index, field) in fields.iter().filter(has_kind).enumerate() {
                check_name("field", &field.name).map_err(|why| why.to_string())?;
                line.extend([
                    if index == 0 { "\"" } else { ",\"" },
                    &field.name,
                    "\":",
                    &field.json,
                ]);
            }
            line.push('}');
        }
        line.push('}');
        Ok(line)
    }

    fn key_of(&mut self, fields: &[Field<'_>], notes: &mut Notes) -> Result<String, String> {
        let part = |name: &String| {
            let field = fields.iter().find(|field| field.name == *name);
            let json = &*field.ok_or_else(|| format!("it has no value for the key `{name}`"))?.json;
            match json.starts_with(|it: char| it == '-' || it.is_ascii_digit()) {
                true => Ok(json.to_owned()),
                false => serde_json::from_str(json)
                    .map_err(|_| format!("the key `{name}` must be a string or a number")),
            }
        };
        let mut parts = self.key.iter().map(part).collect::<Result<Vec<String>, _>>()?;
        for (part, name) in parts.iter_mut().zip(&self.key).rev().skip(1) {
            let escaped = escape(part);
            if escaped != *part && !std::mem::replace(&mut self.has_noted_escape, true) {
                notes(format!(
                    "In a row's key, `{part:.50}` from `{name}` is written `{escaped:.60}`, since `/` \
                     separates the key's parts. So are other such values."
                ));
            }
            *part = self.reading.choose(escaped, std::mem::take(part));
        }
        Ok(parts.join("/"))
    }
}

/// `part` without a `/`. Different parts stay different, and any other `%` is left as it is.
fn escape(part: &str) -> String {
    part.replace("%25", "%2525").replace("%2F", "%252F").replace('/', "%2F")
}
