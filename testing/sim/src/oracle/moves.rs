//! The oracle's model of a home that becomes one place of a quorum. Its old terms, and each log up to
//! the first segment whose floor is a tide of the quorum, go on counting by the home's rules.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_bucket::format::{Entry, Manifest, MirrorManifest, Seal, Segment, Terms, Tide};
use tidemark_bucket::{Nonce, ObjectKey};
use tidemark_crdt::{LogId, Position, TideNo};

use super::{Oracle, Violation};
use crate::Region;
use crate::store::BucketId;

const HOME: BucketId = (Region::UsEast, 0);

#[derive(Clone)]
pub(super) struct FormerHome {
    /// The manifest that has named the quorum.
    last: Arc<Manifest>,
    quorum_terms: BTreeSet<Nonce>,
    /// The quorum's first tide.
    since: TideNo,
}

impl Oracle {
    /// Returns whether the home's manifest names a quorum.
    pub fn note_if_home_has_left(&mut self) -> bool {
        let has_left = self.is_quorum();
        if has_left {
            let (last, quorum_terms) = (self.manifest().clone(), [Terms::AFTER_HOME].into());
            self.copies.former_home = Some(FormerHome { last, quorum_terms, since: TideNo::MAX });
        }
        has_left
    }

    pub(super) fn note_terms(&mut self, chosen: &Manifest) {
        let Some(home) = &mut self.copies.former_home else { return };
        for term in chosen.terms.list.iter().filter(|it| it.version >= home.last.places.version) {
            home.quorum_terms.insert(term.id);
            home.since = home.since.min(term.first);
        }
    }

    pub(super) fn was_named_at_home(&self, file: ObjectKey) -> bool {
        self.copies.former_home.as_ref().is_some_and(|home| home.last.names(file))
    }

    pub(super) fn last_folded_at_home(&self) -> TideNo {
        self.copies.former_home.as_ref().map_or(0, |home| home.last.header.tide)
    }

    /// Records what the home's rules make of a PUT in `place`. Returns whether that is all.
    pub(super) fn stored_by_rules_of_home(
        &mut self,
        place: BucketId,
        key: ObjectKey,
        bytes: &Bytes,
    ) -> Result<bool, Violation> {
        let Some(home) = &mut self.copies.former_home else { return Ok(false) };
        // A term of the quorum may send tides before it is chosen.
        if let ObjectKey::Tide(term, _) = key
            && !home.quorum_terms.contains(&term)
            && Tide::decode(key, bytes.clone())
                .is_ok_and(|it| it.header.placement.version >= home.last.places.version)
        {
            home.quorum_terms.insert(term);
        }
        match key {
            ObjectKey::Tide(term, _) | ObjectKey::TideCopy(_, term)
                if !home.quorum_terms.contains(&term) =>
            {
                if place == HOME && matches!(key, ObjectKey::Tide(..)) {
                    self.stored_tide(key, bytes)?;
                }
                return Ok(true);
            }
            // A healer of the mirror may not have heard of the quorum yet.
            ObjectKey::Manifest if place != HOME => return Ok(MirrorManifest::is_kind_of(bytes)),
            ObjectKey::Segment(at) if let (HOME, Ok(seal)) = (place, Seal::decode(key, bytes)) => {
                self.logs.entry(at.log).or_default().seals.insert(at.seq, seal);
            }
            _ => {}
        }
        Ok(false)
    }

    /// Whether the next slot of `log` is the home's, and its segment counts if it is known.
    pub(super) fn next_segment_counts_at_home(&self, log: LogId) -> bool {
        let (Some(home), Some(known)) = (&self.copies.former_home, self.logs.get(&log)) else {
            return false;
        };
        let (next, key) = (known.next_slot(), |seq| ObjectKey::Segment(Position { log, seq }));
        let is_at_home = match known.first.get(&(next - 1)) {
            Some(bytes) => {
                Segment::decode(key(next - 1), bytes.clone()).is_ok_and(|it| it.floor < home.since)
            }
            None => self.tide(home.since - 1).is_none_or(|it| log < it.header.vector.next_log),
        };
        let holder = if known.first.contains_key(&next) { next } else { next + 1 };
        is_at_home && !self.copies.has_passed_by(key(holder), HOME)
    }
}
