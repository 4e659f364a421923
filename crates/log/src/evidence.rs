//! Evidence that a slot of a log once held an entry, from cumulative acknowledgements in later
//! entries (rule X2 in `docs/protocol.md`).
//!
//! A later object alone proves nothing, because a log has several PUTs in flight and its owner may
//! have died between them. So each entry says which earlier slots its owner knew to be stored.
//!
//! Later objects are looked for by their keys, so that the search works while LIST does not.

use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_bucket::format::{Seal, Segment, Slot, Tide, TideId, may_be_seal};
use tidemark_bucket::timing::EVIDENCE_WINDOW;
use tidemark_bucket::{Bucket, Error, ObjectKey, Result};

use tidemark_places::read_intact;

/// The header of a tide with a few thousand logs lies within this many bytes of its start.
const HEADER_READ_SIZE: u64 = 128 << 10;

/// Which slots after a free slot of the tides are probed. Every reader probes them whenever no tide
/// comes, so they are few. The far probes find a log that continues after a long hole.
const TIDE_PROBE_DISTANCES: [u64; 4] = [1, 4, 16, 64];

/// What an object shows about the slots of one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witness {
    /// The object is an entry, whose writer knew that the slots up to this one held entries.
    Acknowledged(u64),
    /// The object is a term's seal in this slot. Whoever seals a log has read every slot before the
    /// seal. Nothing after it counts.
    Seal(u64),
    /// The object is a seal in this slot of a replica's log. It may be the second of a pair, so it
    /// shows nothing about the slot before it. It may have landed in a hole, so later objects count.
    LogSeal(u64),
    /// The object is a seal by `repair`, which also seals behind slots that it cannot read. It shows
    /// nothing, and nothing after it counts.
    RepairSeal,
}

impl Witness {
    /// What `seal` shows, in this `slot` of a replica's log.
    pub fn of_log_seal(seal: Seal, slot: u64) -> Self {
        if seal == Seal::BY_REPAIR { Self::RepairSeal } else { Self::LogSeal(slot) }
    }
}

/// The last slot that `witnesses` show to have held an entry that counts, or 0. Witnesses from the
/// log itself must come in slot order, since some seals hide what follows them.
pub fn last_stored(witnesses: impl IntoIterator<Item = Witness>) -> u64 {
    let mut last = 0;
    for witness in witnesses {
        match witness {
            Witness::Acknowledged(slot) => last = last.max(slot),
            Witness::Seal(slot) => return last.max(slot.saturating_sub(1)),
            Witness::LogSeal(slot) => last = last.max(slot.saturating_sub(2)),
            Witness::RepairSeal => break,
        }
    }
    last
}

/// The objects that were found in the slots after a given one, or among the copies of those slots.
pub(super) struct LaterObjects<'a, K> {
    bucket: &'a Bucket,
    key_of: K,
    slot: u64,
    /// The slots that were probed, in order, with the size of each object.
    probed: Vec<(u64, Option<u64>)>,
}

impl<'a, K: Fn(u64) -> ObjectKey> LaterObjects<'a, K> {
    /// Probes the slots at these `distances` after `slot`.
    pub async fn probe(
        bucket: &'a Bucket,
        key_of: K,
        slot: u64,
        distances: Vec<u64>,
    ) -> Result<Self> {
        let mut later = Self { bucket, key_of, slot, probed: Vec::new() };
        later.probe_more(distances).await.map(|()| later)
    }

    /// Adds the slots that a listing has found, each with the size of its object.
    pub fn add(&mut self, listed: Vec<(u64, u64)>) {
        self.probed.retain(|(probed, _)| listed.iter().all(|(slot, _)| slot != probed));
        self.probed.extend(listed.into_iter().map(|(slot, size)| (slot, Some(size))));
        self.probed.sort_unstable();
    }

    /// Probes the slots at these `distances` too, unless that has been done.
    pub async fn probe_more(&mut self, distances: Vec<u64>) -> Result<()> {
        let mut slots = Vec::from_iter(distances.into_iter().map(|distance| self.slot + distance));
        slots.retain(|slot| self.probed.iter().all(|(probed, _)| probed != slot));
        let heads: Vec<_> = slots.iter().map(|&it| self.bucket.head((self.key_of)(it))).collect();
        let sizes = try_join_all(heads).await?;
        self.probed.extend(slots.into_iter().zip(sizes));
        self.probed.sort_unstable();
        Ok(())
    }

    /// The slots in which something was found, in order, and the size of each object.
    pub fn found(&self) -> Vec<(u64, u64)> {
        self.probed.iter().filter_map(|&(slot, size)| Some((slot, size?))).collect()
    }

    /// The first slot that was found free behind all the objects that were found.
    pub fn first_free(&self) -> Option<u64> {
        let free = self.probed.iter().rev().take_while(|(_, size)| size.is_none());
        free.last().map(|&(slot, _)| slot)
    }

    /// Whether the later objects show that the slot held an entry.
    pub async fn show_stored(&mut self) -> Result<bool> {
        Ok(self.last_stored().await? >= self.slot)
    }

    /// The last slot that a later entry acknowledges, or 0. Seals neither show nor hide anything.
    pub async fn last_acknowledged(&mut self) -> Result<u64> {
        let entries = |it: &Self| it.found().into_iter().filter(|&(_, size)| !may_be_seal(size));
        if entries(self).next().is_some() {
            self.probe_more((1..=EVIDENCE_WINDOW).collect()).await?;
        }
        for (slot, size) in Vec::from_iter(entries(self).rev()) {
            let witness = read_witness(self.bucket, (self.key_of)(slot), slot, size).await?;
            if let Some(Witness::Acknowledged(last)) = witness {
                return Ok(last);
            }
        }
        Ok(0)
    }

    /// The last slot that the later objects show to have held an entry, or 0. If the first probes
    /// found anything, this probes all slots that can have been in flight.
    pub async fn last_stored(&mut self) -> Result<u64> {
        if self.found().is_empty() {
            return Ok(0);
        }
        self.probe_more((1..=EVIDENCE_WINDOW).collect()).await?;
        let read = |(slot, size)| read_witness(self.bucket, (self.key_of)(slot), slot, size);
        let mut earlier = self.found();
        let Some(last) = earlier.pop() else { return Ok(0) };
        // The last entry, if intact, acknowledges all that the earlier ones do, unless a seal hides it.
        let last = read(last).await?;
        let has_seal = earlier.iter().any(|&(_, size)| may_be_seal(size));
        if !has_seal && !matches!(last, None | Some(Witness::RepairSeal)) {
            earlier.clear();
        }
        let earlier = try_join_all(Vec::from_iter(earlier.into_iter().map(read))).await?;
        Ok(last_stored(earlier.into_iter().flatten().chain(last)))
    }
}

/// Probes a few of the slots after `slot`, in the same term.
pub(super) async fn later_slots(
    bucket: &Bucket,
    slot: TideId,
) -> Result<LaterObjects<'_, impl Fn(u64) -> ObjectKey>> {
    let key_of = move |tide| ObjectKey::Tide(slot.term, tide);
    LaterObjects::probe(bucket, key_of, slot.tide, TIDE_PROBE_DISTANCES.into()).await
}

/// What the object of `size` bytes at `key` shows, if it is intact. `key` is `slot` or its copy.
async fn read_witness(
    bucket: &Bucket,
    key: ObjectKey,
    slot: u64,
    size: u64,
) -> Result<Option<Witness>> {
    let tide_key = match key {
        ObjectKey::Tide(term, tide) | ObjectKey::TideCopy(tide, term) => {
            Some(ObjectKey::Tide(term, tide))
        }
        _ => None,
    };
    let decode = |bytes: Bytes| match tide_key {
        Some(key) if may_be_seal(bytes.len() as u64) => {
            Seal::decode(key, &bytes).map(|_| Witness::Seal(slot))
        }
        Some(key) => Ok(Witness::Acknowledged(Tide::decode_header(key, &bytes)?.0.acknowledged)),
        None => Slot::<Segment>::decode(key, bytes).map(|segment| match segment {
            Slot::Filled(segment) => Witness::Acknowledged(segment.acknowledged),
            Slot::Sealed(seal) => Witness::of_log_seal(seal, slot),
        }),
    };
    // Every reader does this while no tide comes, so the rows of a large tide are not fetched.
    if tide_key.is_some() && size > HEADER_READ_SIZE {
        match bucket.get_range(key, 0..HEADER_READ_SIZE).await.and_then(decode) {
            Err(Error::Gone(_) | Error::Corrupt { .. }) => {}
            witness => return witness.map(Some),
        }
    }
    Ok(read_intact(bucket, key, decode).await?.map(|(witness, _)| witness))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tidemark_bucket::format::{SendTiming, TideHeader};
    use tidemark_bucket::{Env, Nonce};
    use tokio::time::Instant;

    use super::Witness::*;
    use super::*;

    #[tokio::test]
    async fn a_damaged_answer_to_a_probe_does_not_hide_a_witness() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let header = TideHeader { tide: 3, acknowledged: 2, ..TideHeader::first(Nonce(1)) };
        let key = header.id().key();
        bucket
            .put(key, Tide::encode(&header, SendTiming::default(), [].into_iter()))
            .await
            .unwrap();
        let wrong_size = 5;
        assert_eq!(read_witness(&bucket, key, 3, wrong_size).await.unwrap(), Some(Acknowledged(2)));
    }

    #[tokio::test(start_paused = true)]
    async fn later_objects_that_show_nothing_do_not_take_a_round_trip_each() {
        let store = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        let bucket = Bucket::new(store.clone(), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let key_of = |tide| ObjectKey::Tide(Nonce(1), tide);
        let keys = Vec::from_iter((2..=1 + EVIDENCE_WINDOW).map(key_of));
        try_join_all(keys.iter().map(|&key| bucket.put(key, vec![0; 100].into()))).await.unwrap();
        let distances = (1..=EVIDENCE_WINDOW).collect();
        let mut later = LaterObjects::probe(&bucket, key_of, 1, distances).await.unwrap();
        bucket.delete(&keys).await.unwrap();

        let (round_trip, began) = (Duration::from_millis(300), Instant::now());
        store.config_mut(|config| config.wait_get_per_call = round_trip);
        assert!(!later.show_stored().await.unwrap());
        assert!(began.elapsed() < 3 * round_trip, "{:?}", began.elapsed());
    }

    #[tokio::test]
    async fn a_segment_behind_a_seal_of_repair_hides_no_witness_before_that_seal() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let at = |seq| tidemark_crdt::Position { log: 1, seq };
        let key_of = |seq| ObjectKey::Segment(at(seq));
        let applied = TideHeader::first(Nonce(1)).id();
        let witness = Segment { acknowledged: 1, ..Segment::empty(applied) };
        for seq in [2, 4] {
            bucket.put(key_of(seq), witness.encode(at(seq))).await.unwrap();
        }
        bucket
            .put(key_of(3), tidemark_bucket::format::Seal::BY_REPAIR.encode(key_of(3)))
            .await
            .unwrap();
        let mut later = LaterObjects::probe(&bucket, key_of, 1, vec![1]).await.unwrap();
        assert!(later.show_stored().await.unwrap());
    }

    #[test]
    fn a_seal_is_evidence_for_every_slot_before_it_and_hides_all_after_it() {
        assert_eq!(last_stored([]), 0);
        assert_eq!(last_stored([Acknowledged(4), Acknowledged(3)]), 4);
        assert_eq!(last_stored([Acknowledged(4), Seal(8), Acknowledged(9), Seal(11)]), 7);
    }

    #[test]
    fn a_seal_of_a_replicas_log_hides_nothing_unless_repair_stored_it() {
        assert_eq!(last_stored([Acknowledged(4), LogSeal(8), LogSeal(9), Acknowledged(6)]), 7);
        assert_eq!(last_stored([LogSeal(8), Acknowledged(9)]), 9);
        assert_eq!(last_stored([Acknowledged(4), RepairSeal, Acknowledged(9)]), 4);
    }
}
