//! A row reduced to some of its registers, as a secondary index needs it.
//!
//! Given the tombstones, the join treats each register on its own. So joining the projections of a
//! row's layers gives the projection of the joined row.

use crate::fields::Fields;
use crate::register::Register;
use crate::{Json, Row, Text, Undecodable};

/// How an encoded row without a tombstone begins. Its registers follow.
const NO_TOMBSTONE: &[u8] = &[0];

impl Row {
    /// The value that a read shows for the register `name`, if this delta is the row's whole state.
    pub fn register(&self, name: &Text) -> Option<&Json> {
        self.registers.get(name)?.value()
    }

    /// The delta with only its tombstone and the registers `names`, which must ascend.
    pub fn projected(&self, names: &[Text]) -> Self {
        let named = |name: &Text| Some((name.clone(), self.registers.get(name)?.clone()));
        let registers = Fields::sorted(names.iter().filter_map(named));
        Self { registers, ..Self::of_tombstone(self.tombstone()) }
    }

    /// As [`Self::decode`] and then [`Self::projected`], without decoding counters and sets.
    pub fn decode_projected(bytes: &[u8], names: &[Text]) -> Result<Self, Undecodable> {
        let Some(registers) = bytes.strip_prefix(NO_TOMBSTONE) else {
            return Ok(Self::decode(bytes)?.projected(names));
        };
        let kept = decode_registers(registers, names).map_err(|_| Undecodable)?;
        if !kept.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(Undecodable);
        }
        Ok(Self { registers: Fields::sorted(kept.into_iter()), ..Self::default() })
    }
}

fn decode_registers(bytes: &[u8], names: &[Text]) -> postcard::Result<Vec<(Text, Register)>> {
    let (count, mut rest) = postcard::take_from_bytes::<usize>(bytes)?;
    let mut kept = Vec::with_capacity(count.min(names.len()));
    for _ in 0..count {
        let (name, register): (&[u8], Register);
        ((name, register), rest) = postcard::take_from_bytes(rest)?;
        if let Some(name) = names.iter().find(|wanted| wanted.as_bytes() == name) {
            kept.push((name.clone(), register));
            if kept.len() == names.len() {
                break;
            }
        }
    }
    Ok(kept)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RowKey, RowValue};

    #[test]
    fn decoding_a_projection_equals_projecting_the_decoded_row() {
        let mut value = RowValue::empty(&RowKey::new("t", "k").unwrap());
        value.registers.extend(["a", "b", "c"].map(|it| (it.into(), Json::of(&it).unwrap())));
        value.counters.insert("d".into(), 1);
        let (row, names, mut encoded) = (Row::from(value), ["a", "c", "d"].map(Text::from), vec![]);
        row.encode(&mut encoded);
        assert!(encoded.starts_with(NO_TOMBSTONE));

        let projected = Row::decode_projected(&encoded, &names).unwrap();
        assert_eq!(projected, row.projected(&names));
        let values = ["a", "b", "d"].map(|it| projected.register(&it.into()).map(Json::as_str));
        assert_eq!(values, [Some("\"a\""), None, None]);
    }
}
