//! What a replica does with its own log, wherever that is stored (rules L1 to L5, and Q3, in
//! `docs/protocol.md`).

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join};
use tidemark_bucket::format::{Seal, Segment, TideHeader};
use tidemark_bucket::{Bucket, Error, ObjectKey};
use tidemark_crdt::{Position, Seq, TideNo};
use tidemark_places::{Filled, Kind, Place, Places, Subset};
use tokio::time::sleep;

use super::seal::{DELETE_BACKOFF, delete_seals, delete_seals_once};
use super::{LogPlaces, PutOutcome, put_slot};

/// How often a PUT that has not ended looks whether its places are still in use. That sends no request.
const LIST_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Stores the segments of one log.
pub struct SegmentWriter {
    slots: LogPlaces,
    /// The places of the next slot.
    places: Places,
    /// The place in which the gatherer will read the next segment.
    pacing_place: Bucket,
    /// In a quorum, the two places that new segments go to.
    chosen: Subset,
    /// The places that the last segment has named for the next.
    announced: Subset,
}

impl SegmentWriter {
    /// A writer of the log that has these `slots`.
    pub fn new(slots: LogPlaces) -> Self {
        let (places, (chosen, announced)) = (slots.newest(), Default::default());
        Self { slots, pacing_place: places.home().clone(), places, chosen, announced }
    }

    /// The places of the log's slots.
    pub fn slots(&self) -> &LogPlaces {
        &self.slots
    }

    /// The places of the next segment.
    pub fn places(&self) -> &Places {
        &self.places
    }

    /// Notes that the segment `seq` has been cut with this `floor`, which decides where the next
    /// slot lies. `last` is the last tide that has been applied.
    pub fn on_cut(&mut self, (seq, floor): (Seq, TideNo), last: &TideHeader) {
        let version = last.placement.version_at(floor);
        if version > self.places.version()
            && let Some(places) = self.places.at(version)
        {
            self.slots.move_at(seq + 1, places.clone());
            self.places = places;
            self.choose_places(last);
        }
    }

    /// Chooses where the next segments go, given the `last` tide: to the gatherer's place if it
    /// answers, and to the nearest others.
    pub fn choose_places(&mut self, last: &TideHeader) {
        let Some(quorum) = self.places.quorum() else { return };
        let mut order = quorum.nearest(Kind::SegmentWrite);
        order.sort_by_key(|it| {
            (
                it.is_silent(Kind::SegmentWrite),
                it.index() != last.placement.home,
                it.is_throttling(),
            )
        });
        self.chosen = order.iter().take(quorum.majority()).map(|it| it.index()).collect();
        self.pacing_place = order[0].bucket().clone();
    }

    /// Lets the next segments race, as far as so many writes `per_second` pay for that.
    pub fn race_at(&self, per_second: f64) {
        let Some(quorum) = self.places.quorum() else {
            return self.places.home().race_segments_at(per_second);
        };
        for place in quorum.places() {
            let is_chosen = self.chosen.contains(place.index());
            place.bucket().race_segments_at(if is_chosen { per_second } else { 0.0 });
        }
    }

    /// The first of those places. Its distance and its throttling set the pace.
    pub fn pacing_place(&self) -> &Bucket {
        &self.pacing_place
    }

    /// In a quorum, whether this process is beside the place of the gatherer of the `last` tide.
    pub fn is_beside_gatherer(&self, last: &TideHeader) -> Option<bool> {
        Some(self.places.quorum()?.own().index() == last.placement.home)
    }

    /// What the next segment must have as [`Segment::next_places`].
    pub fn next_places(&self) -> u8 {
        self.chosen.0
    }

    /// Stores the next segment, and retries until it knows the outcome.
    pub fn put(&mut self, position: Position, bytes: Bytes) -> BoxFuture<'static, PutOutcome> {
        let key = ObjectKey::Segment(position);
        let [before, places] = [position.seq - 1, position.seq].map(|seq| self.slots.of(seq));
        // The gatherer looks where the last segment has told it to.
        let first = self.chosen.union(std::mem::replace(&mut self.announced, self.chosen));
        let carries_over = before.version() != places.version();
        let version = places.version();
        let own = store(places, key, bytes.clone(), first);
        if !carries_over && self.places.quorum().is_none() {
            return own.boxed();
        }
        let known = self.places.home().clone();
        let own = unless_left(known.clone(), version, position, own);
        if !carries_over {
            return own.boxed();
        }
        // The first segment in new places is also the carrier of the last one in the old.
        let (version, carrier) = (before.version(), store(before, key, bytes, Subset::ALL));
        let carried = Position { seq: position.seq - 1, ..position };
        let both = join(own, unless_left(known, version, carried, carrier));
        both.map(|(new, old)| if new == PutOutcome::Ours { old } else { new }).boxed()
    }

    /// Ends the log at its first free slot, `end`, once all its segments are stored.
    pub async fn seal(&self, end: Position) {
        let seal = async |key| {
            let Some(quorum) = self.places.quorum() else {
                put_slot(self.places.home(), key, Seal::BY_OWNER.encode(key)).await;
                return;
            };
            while quorum.seal_own_slot::<Segment>(key, Seal::BY_OWNER).await.is_err() {
                DELETE_BACKOFF.wait(quorum.env()).await;
            }
        };
        join(seal(ObjectKey::Segment(end)), seal(ObjectKey::Segment(end.next()))).await;
    }

    /// Deletes the log's seals, and retries until that succeeds.
    ///
    /// A seal exists to stop the owner, which may call this once it has stopped acknowledging writes,
    /// and has seen a tide that retires the log. `end` is the log's last segment according to the
    /// tides, if that is known.
    pub async fn delete_seals(&self, last_saved: Position, end: Option<Seq>) {
        let Some(quorum) = self.places.quorum() else {
            return delete_seals(self.places.home(), last_saved, end).await;
        };
        if end.is_some_and(|end| end < last_saved.seq) {
            let why = "it was saved in two places, and its log was retired without it";
            Error::corrupt(ObjectKey::Segment(last_saved), why).raise_alarm();
        }
        let delete =
            |place: Place| async move { delete_seals_once(place.bucket(), last_saved.log).await };
        // A list that the database has left has no marks, and so takes no request.
        while quorum.newest().ask_all(Kind::Delete, delete).await.is_err() {
            DELETE_BACKOFF.wait(quorum.env()).await;
        }
    }
}

/// The outcome of a `put` that stores or carries the segment at `position` in the list `version`, unless the manifest that `known`
/// has shows the move from there to be over (rule Q23b).
///
/// That list's marks are then swept, so the PUT would never end. Nor is it needed: the snapshot has every
/// slot that a live log has there. Of a retired log, only the tides can tell whether the segment has counted.
async fn unless_left(
    known: Bucket,
    version: u32,
    position: Position,
    put: impl Future<Output = PutOutcome>,
) -> PutOutcome {
    let left = async {
        loop {
            if let Some((manifest, _)) = known.known_manifest()
                && manifest.places.version > version
                && manifest.places.at(version).is_none()
            {
                let covered = manifest.header.vector.logs.get(&position.log);
                let is_covered = covered.is_some_and(|&last| last >= position.seq);
                return if is_covered { PutOutcome::Ours } else { PutOutcome::Other };
            }
            sleep(LIST_CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        outcome = left => outcome,
        outcome = put => outcome,
    }
}

/// Fills the slot `key`, at first in the places `first` if there are several.
async fn store(places: Places, key: ObjectKey, bytes: Bytes, first: Subset) -> PutOutcome {
    let Some(quorum) = places.quorum() else { return put_slot(places.home(), key, bytes).await };
    match quorum.fill_slot(key, bytes, first, || ()).await {
        Filled::Stored => PutOutcome::Ours,
        Filled::Sealed(seal) => PutOutcome::Sealed(seal),
        Filled::Damaged => PutOutcome::Other,
    }
}
