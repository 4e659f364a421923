//! Finding out which term a damaged seal in the tide log named.
//!
//! It has to be the very same term. Its gatherer may be frozen, and some readers may already be
//! waiting for its tides, so a seal that named a new one could fork the history.

use std::collections::BTreeSet;

use tidemark_bucket::format::Seal;
use tidemark_bucket::{Key, Nonce};

use crate::verify::{Content, History};

/// Where in a seal the successor lies.
const PAYLOAD: usize = 10;
/// The seals of two terms that differ in one bit differ in many more bits of their checksums.
const FLIPS_FORGIVEN: u32 = 2;

/// The successor, if the slot at which the tides end held a seal and that can be told.
pub(super) fn successor(history: &History, damaged: &[u8]) -> Option<Nonce> {
    let copied = history.copied_successor().filter(|term| !history.walk.terms.contains(term));
    copied.or_else(|| from_bytes(history.walk.end(), damaged)).or_else(|| from_terms(history))
}

/// The term whose seal is all but the same as the `damaged` bytes.
fn from_bytes(key: Key, damaged: &[u8]) -> Option<Nonce> {
    let stored = u64::from_le_bytes(*damaged.get(PAYLOAD..)?.first_chunk()?);
    let mut candidates = (0..64).map(|bit| stored ^ (1 << bit)).chain([stored]).map(Nonce);
    let flips = |successor| {
        let whole = Seal { successor }.encode(key);
        whole.iter().zip(damaged).map(|(a, b)| (a ^ b).count_ones()).sum::<u32>()
    };
    if (damaged.len() as u64) < Seal::SIZE {
        return Some(Nonce(stored)).filter(|&term| flips(term) == 0);
    }
    candidates.find(|&term| flips(term) <= FLIPS_FORGIVEN)
}

/// The one term that begins at this slot and that no other seal leads to.
fn from_terms(history: &History) -> Option<Nonce> {
    let slot = history.walk.head.tide + 1;
    let mut accounted: BTreeSet<_> = history.walk.terms.iter().copied().collect();
    let mut terms = BTreeSet::new();
    for (key, content) in history.tides.iter().chain(&history.copies) {
        if content.header().is_some_and(|header| header.diverges_from(&history.walk.head)) {
            continue;
        }
        match *key {
            Key::Tide(term, tide) if tide < slot => drop(accounted.insert(term)),
            Key::Tide(term, tide) | Key::TideCopy(tide, term) if tide == slot => {
                terms.insert(term);
            }
            _ => {}
        }
        if let Content::Seal { successor } = content {
            accounted.insert(*successor);
        }
    }
    terms.retain(|term| !accounted.contains(term));
    terms.pop_first().filter(|_| terms.is_empty())
}
