//! What came in the tides while a write was waiting, or since the read from which it was computed.

use tidemark_bucket::sst::KeyHash;
use tidemark_crdt::{Delete, ElementRange, Past, RowKey, TideNo, Write, changed_rows};

use super::Layers;

impl Layers {
    /// Whether the tides after `since` are known to have no write to the row `key`.
    pub fn is_unchanged_since(&self, key: &RowKey, since: TideNo) -> bool {
        matches!(self.changes_since(key, since), (false, unknown_upto) if unknown_upto <= since)
    }

    /// Whether a tide in memory after `since` has a write to the row `key`. If not, the number is the
    /// last tide of which that is unknown.
    pub fn changes_since(&self, key: &RowKey, since: TideNo) -> (bool, TideNo) {
        let (hash, mut unknown_upto) = (KeyHash::of(key.as_bytes()), self.known_after());
        let tides = self.tides_after(since.max(unknown_upto)).into_iter().flatten();
        for (number, tide) in tides.filter(|(_, tide)| tide.may_contain(key, hash)) {
            match tide.resident_row(key, &ElementRange::EMPTY) {
                Some(Ok(Some(_))) => return (true, unknown_upto),
                Some(Ok(None)) => {}
                Some(Err(_)) | None => unknown_upto = number,
            }
        }
        (false, unknown_upto)
    }

    /// The deletes of the row `key` that a write with `past` has not seen, if the tides that can
    /// have any are in memory.
    pub fn unseen_deletes(&self, key: &RowKey, past: &Past) -> Option<Vec<Delete>> {
        let (bytes, mut unseen) = (key.as_bytes(), Vec::new());
        let hash = KeyHash::of(bytes);
        for (_, tide) in self.tides_after(past.seen)?.filter(|(_, it)| it.may_contain(key, hash)) {
            for (_, tombstone) in tide.resident_block_of(key)?.tombstones(|other| other == bytes) {
                unseen.extend(tombstone.unseen_by(past).cloned());
            }
        }
        Some(unseen)
    }

    /// A row in which a delete in a tide in memory overrules `write`.
    pub fn first_overruled(&self, write: &Write) -> Option<RowKey> {
        // Nearly every write is stamped before the next tide comes.
        self.tides_after(write.past.seen)?.next()?;
        let is_deleted = |row: &&RowKey| {
            let mut unseen = self.unseen_deletes(row, &write.past).into_iter().flatten();
            unseen.any(|it| it.overrules(write.needs_its_rows()))
        };
        changed_rows(&write.ops).into_iter().find(is_deleted).cloned()
    }
}
