//! A tide's list of the operations that have lost within it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_crdt::LostOp;

use super::{Features, frame};
use crate::{Error, ObjectKey, Result};

/// A chunk ends once its operations have this many bytes, so that no list is too large to be read.
const CHUNK_SIZE: usize = 1 << 20;

/// Operations in the order of their rows. They stay compressed, since few readers need them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostOps(Vec<Arc<[u8]>>);

impl LostOps {
    /// Adds `ops`, whose rows come after all earlier ones.
    pub(super) fn extend(&mut self, mut ops: &[LostOp]) {
        while !ops.is_empty() {
            let mut size = 0;
            let has_room = |it: &&LostOp| {
                let is_full = size >= CHUNK_SIZE;
                size += it.op.size();
                !is_full
            };
            let (chunk, mut packed);
            ((chunk, ops), packed) =
                (ops.split_at(ops.iter().take_while(has_room).count()), vec![]);
            frame::compress(&frame::serialize(Features::NONE, &chunk), 1, &mut packed);
            self.0.push(packed.into());
        }
    }

    /// Adds `later`, whose rows come after all earlier ones.
    pub(super) fn append(&mut self, later: Self) {
        self.0.extend(later.0);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The operations, which were read from the object at `key`.
    pub fn unpack(&self, key: ObjectKey) -> Result<Vec<LostOp>> {
        let mut ops = Vec::new();
        for chunk in &self.0 {
            let plain = frame::decompress(chunk).map_err(|why| Error::corrupt(key, why))?;
            ops.extend(frame::deserialize::<Vec<LostOp>>(key, &plain)?);
        }
        Ok(ops)
    }
}
