//! Writing the JSON line of a row that comes in chunks. No I/O.

use std::collections::BTreeMap;

use serde::Serialize;
use tidemark_crdt::{FieldKind, Rank, RowValue, Text};

/// Produces the same bytes as serializing the whole row would.
#[derive(Default)]
pub(super) struct LineWriter {
    /// The map that is open, once the line has started.
    map: Option<FieldKind>,
    /// The last field written in that map. If it is a set, its list is still open.
    field: Option<Text>,
    /// The ranks so far. They end the line.
    ranks: BTreeMap<Text, Rank>,
}

impl LineWriter {
    /// Appends the next elements of the row to `out`.
    pub fn push(&mut self, chunk: &RowValue, out: &mut Vec<u8>) -> serde_json::Result<()> {
        if self.map.is_none() {
            write(out, r#"{"table":"#, &chunk.table)?;
            write(out, r#","key":"#, &chunk.key)?;
            out.extend(br#","registers":{"#);
            self.map = Some(FieldKind::Register);
        }
        for (name, value) in &chunk.registers {
            self.start_field(FieldKind::Register, name, out)?;
            write(out, ":", value)?;
        }
        self.ranks.extend(chunk.ranks.clone());
        for (name, sum) in &chunk.counters {
            self.start_field(FieldKind::Counter, name, out)?;
            write(out, ":", sum)?;
        }
        for (name, members) in &chunk.sets {
            let mut separator = ",";
            if (self.map, self.field.as_ref()) != (Some(FieldKind::Set), Some(name)) {
                self.start_field(FieldKind::Set, name, out)?;
                separator = ":[";
            }
            for member in members {
                write(out, std::mem::replace(&mut separator, ","), member)?;
            }
        }
        Ok(())
    }

    /// Ends the line. Says whether there is one, which is whether anything was pushed.
    pub fn finish(mut self, out: &mut Vec<u8>) -> bool {
        if self.map.is_some() {
            self.open_map(FieldKind::Set, out);
            out.extend(if self.field.is_some() { &b"]}"[..] } else { b"}" });
            if !self.ranks.is_empty() {
                write(out, r#","ranks":"#, &self.ranks).expect("a vector takes any bytes");
            }
            out.extend(b"}\n");
        }
        self.map.is_some()
    }

    fn start_field(
        &mut self,
        kind: FieldKind,
        name: &Text,
        out: &mut Vec<u8>,
    ) -> serde_json::Result<()> {
        self.open_map(kind, out);
        let separator = match (self.field.replace(name.clone()), kind) {
            (None, _) => "",
            (Some(_), FieldKind::Set) => "],",
            (Some(_), _) => ",",
        };
        write(out, separator, name)
    }

    /// Closes the maps before that of `kind`. All three are always written.
    fn open_map(&mut self, kind: FieldKind, out: &mut Vec<u8>) {
        let later = [(FieldKind::Counter, r#"},"counters":{"#), (FieldKind::Set, r#"},"sets":{"#)];
        for (next, text) in later {
            if self.map < Some(next) && next <= kind {
                out.extend(text.as_bytes());
                (self.map, self.field) = (Some(next), None);
            }
        }
    }
}

fn write(out: &mut Vec<u8>, before: &str, value: &impl Serialize) -> serde_json::Result<()> {
    out.extend(before.as_bytes());
    serde_json::to_writer(out, value)
}
