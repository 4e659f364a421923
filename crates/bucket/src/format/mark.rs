//! What shows that a bucket is a place of a quorum, and has forgotten nothing (rule Q27 in
//! `docs/protocol.md`).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::frame::{self, Kind};
use super::{Features, Fences};
use crate::{ListId, Nonce, ObjectKey, Result};

/// Older addresses are forgotten.
const MAX_ADDRESSES: usize = 24;
/// The counts of the pairs follow the counters of the three places.
const FIRST_PAIR: usize = 3;

/// One place's mark, for one list of places. Its key has that list's id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The place's index in the list.
    pub place: usize,
    /// Random, so that no late swap of an earlier mark under this key matches this one.
    pub creator: Nonce,
    /// A counter for each place. The place's own is 0 in a new mark, and rises while it keeps all that
    /// it has acknowledged. The others are values that those places once had.
    ///
    /// The [counts of the pairs](Self::pair_count) may follow. A program that does not know them keeps them.
    pub counters: Vec<u64>,
    /// The [addresses](crate::Bucket::address_hash) at which the list's places were found sound,
    /// oldest first.
    pub addresses: Vec<u64>,
    /// The writers for which the place no longer counts.
    pub fences: Fences,
}

impl Mark {
    /// The counter of the place at `index`, as far as this mark knows it.
    pub fn counter(&self, index: usize) -> u64 {
        self.counters.get(index).copied().unwrap_or(0)
    }

    /// Makes the counter of the place at `index` at least `value`.
    pub fn raise(&mut self, index: usize, value: u64) {
        self.counters.resize(self.counters.len().max(index + 1), 0);
        self.counters[index] = self.counters[index].max(value);
    }

    /// The highest counter of any place.
    pub fn last_round(&self) -> u64 {
        self.counters.iter().take(FIRST_PAIR).copied().max().unwrap_or(0)
    }

    /// How many rounds this place has made with the one at `other`, while the third was not heard.
    pub fn pair_count(&self, other: usize) -> u64 {
        self.counter(FIRST_PAIR + other)
    }

    /// Makes that count at least `value`.
    pub fn raise_pair_count(&mut self, other: usize, value: u64) {
        if value > self.pair_count(other) {
            self.raise(FIRST_PAIR + other, value);
        }
    }

    /// Notes that a place was found sound at `address`.
    pub fn note_address(&mut self, address: u64) {
        if !self.addresses.contains(&address) {
            self.addresses.push(address);
            self.addresses.drain(..self.addresses.len().saturating_sub(MAX_ADDRESSES));
        }
    }

    /// The object to store under the key of the mark of `list`, and under its twin's.
    pub fn encode(&self, list: ListId) -> Bytes {
        frame::pack(ObjectKey::Mark(list), Kind::Mark, Features::NONE, self)
    }

    /// Checks and decodes that object.
    pub fn decode(list: ListId, bytes: &[u8]) -> Result<Self> {
        frame::unpack(ObjectKey::Mark(list), Kind::Mark, bytes)
    }

    /// The inverse of [`Self::decode_format_4`], for tests of the upgrade.
    pub fn encode_format_4(version: u32, counters: [u64; 3]) -> Bytes {
        frame::pack(ObjectKey::Continuity(version), Kind::Continuity, Features::NONE, &counters)
    }

    /// The counters in the object that format 4 had in place of a mark, under this `version` of the list.
    pub fn decode_format_4(version: u32, bytes: &[u8]) -> Result<[u64; 3]> {
        frame::unpack(ObjectKey::Continuity(version), Kind::Continuity, bytes)
    }
}
