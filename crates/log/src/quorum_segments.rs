//! Reading and ending a replica's log in a quorum (rules Q3 and Q4 in `docs/protocol.md`).
//!
//! A segment counts from any one place, and each segment names the places of the next. So a probe
//! normally goes to one place, the nearest of those. It goes to all while that is not known or does
//! not answer, and from when a segment was found elsewhere until the named place has one. If the other place is
//! silent, the probes wait for it as the search did.
//! Otherwise they would never read the segment, and the log could not end.
//!
//! One place's 404 or seal decides nothing. The end of the log takes the answers of Q2 about two slots,
//! since the second carries the first (rule X8).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_bucket::format::{Seal, Segment, Slot, Writer, may_be_seal};
use tidemark_bucket::timing::LATE_MARGIN;
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Prefix, Result};
use tidemark_crdt::{LogId, Position, Seq};
use tidemark_places::{Answers, Kind, Place, Purpose, Quorum, Subset, Verdict};
use tokio::time::{Instant, sleep};

use super::log_end::MAX_LISTED;
use super::saved_mark::read_own_mark;
use super::source::SlotSource;
use super::{Carried, LogEnd, Search, read_slot};

/// After so many late probes in a row, a place that still answers is passed over for [`AVOID_FOR`].
/// It may be too quick to count as silent, and yet too slow to follow a log in.
const MAX_LATE_PROBES: u32 = 3;
const AVOID_FOR: Duration = Duration::from_secs(5);
/// The owner notices within this time that a place does not get its segments.
const ASK_ALL_FOR: Duration = Duration::from_secs(2);
/// While a slow place is waited for, the segment may reach another. It is looked for this often.
const REPROBE_INTERVAL: Duration = Duration::from_millis(600);
/// A busy log fills at least two slots fewer than this in a round trip to the farthest place.
const SLOTS_AHEAD: Seq = 6;

/// One reader's view of one log.
pub(crate) struct QuorumSegments {
    quorum: Quorum,
    owner: Nonce,
    known: Mutex<Known>,
}

/// Where the probes of a log go.
#[derive(Clone, Copy, Default, PartialEq)]
enum Route {
    /// To the reader's own place, which has most logs, and to all if that lacks the segment.
    #[default]
    First,
    /// To the nearest of the places that the last segment names.
    Named,
    /// To every place, since the segment `from` was elsewhere. It may only have been on its way, so this ends
    /// once the named place has it or a later one. It also ends with the log, at a probe after `until`. A false
    /// 404 would make a backlog seem new, and it would be read at the pace at which it was written.
    All { from: Seq, until: Instant },
}

#[derive(Default)]
struct Known {
    /// The last segment that was read, and the places that it names.
    newest: (Seq, Subset),
    /// The last slot that the segment before it has announced as empty.
    empty: Seq,
    /// The last slot that any segment shows to have been stored.
    acknowledged: Seq,
    route: Route,
    /// Probes of the slots before this one wait for a silent place, since it has had the last segment.
    awaits_silent_before: Seq,
    /// For each place, how many probes in a row were late although it answers, and when the last was.
    late: [Option<(u32, Instant)>; 3],
    /// The slots that a probe has found sealed in every place that has answered.
    sealed: BTreeSet<ObjectKey>,
    /// Whether this reader may have put a seal beside a segment, has fenced the owner, or must seal now.
    has_begun_to_seal: bool,
}

impl QuorumSegments {
    pub fn new(quorum: Quorum, owner: Nonce) -> Self {
        Self { quorum, owner, known: Mutex::default() }
    }

    pub fn has_begun_to_seal(&self) -> bool {
        self.known.lock().has_begun_to_seal
    }

    pub fn was_found_sealed(&self, slot: Position) -> bool {
        self.known.lock().sealed.contains(&ObjectKey::Segment(slot))
    }

    /// The one place to which a probe should go now, unless it should go to all.
    fn expected_place(&self) -> Option<&Place> {
        let route = self.known.lock().route;
        self.named_place().filter(|_| !matches!(route, Route::All { .. }))
    }

    /// The best of the places that the last segment names.
    fn named_place(&self) -> Option<&Place> {
        let known = self.known.lock();
        if known.newest.0 + 1 < known.awaits_silent_before {
            return None;
        }
        let is_avoided =
            |(count, at): (u32, Instant)| count >= MAX_LATE_PROBES && at.elapsed() < AVOID_FOR;
        let is_named = |place: &&Place| {
            known.newest.1.contains(place.index())
                && !known.late[place.index()].is_some_and(is_avoided)
        };
        let own = Some(self.quorum.own()).filter(is_named);
        if own.is_some_and(|own| !own.is_silent(Kind::SegmentRead)) {
            return own;
        }
        let mut named = self.quorum.nearest(Kind::SegmentRead).into_iter().filter(is_named);
        let nearest = named.next().filter(|it| !it.is_silent(Kind::SegmentRead))?;
        // Only a request to all can show that a silent place answers again.
        (!named.any(|it| it.wants_trial(Kind::SegmentRead))).then_some(nearest)
    }

    async fn fetch_segment(&self, key: ObjectKey) -> Result<Option<Slot<Segment>>> {
        let ask_all = async || match self.probe_all(key).await? {
            Verdict::Entry(index, segment, _) => {
                self.note_found_by_all(key, index, &segment);
                Ok(Some(Slot::Filled(segment)))
            }
            Verdict::Free => {
                self.note_end();
                Ok(None)
            }
            Verdict::PartlySealed => Ok(Some(Slot::Sealed(Seal::FINAL))),
            Verdict::Sealed => {
                self.known.lock().sealed.insert(key);
                Ok(Some(Slot::Sealed(Seal::FINAL)))
            }
            Verdict::Damaged(error) => Err(error),
        };
        let is_first = self.known.lock().route == Route::First;
        let own = Some(self.quorum.own()).filter(|it| is_first && !it.is_silent(Kind::SegmentRead));
        let Some(place) = own.or_else(|| self.expected_place()) else { return ask_all().await };
        let sent = Instant::now();
        let late = async {
            sleep(place.late_after()).await;
            while place.bucket().is_downloading() {
                sleep(LATE_MARGIN).await;
            }
            self.quorum.until_may_ask_others(Kind::SegmentRead, place).await;
        };
        tokio::select! {
            biased;
            held = read_slot(place.bucket(), key) => {
                if matches!(held, Ok(Some(Slot::Filled(_)))) || matches!(held, Ok(None)) && !is_first {
                    self.known.lock().late[place.index()] = None;
                    return held;
                }
            }
            () = late => self.note_late(place, sent),
        }
        Box::pin(ask_all()).await
    }

    async fn probe_all(&self, key: ObjectKey) -> Result<Verdict<Segment>> {
        let ObjectKey::Segment(Position { seq, .. }) = key else { panic!("{key} is no segment") };
        if seq >= self.known.lock().awaits_silent_before {
            return self.quorum.probe_slot(key).await;
        }
        let verdict = Box::pin(self.quorum.read_slot(key)).await?;
        if !matches!(verdict, Verdict::Entry(..)) {
            let before = &mut self.known.lock().awaits_silent_before;
            *before = seq.min(*before);
        }
        Ok(verdict)
    }

    fn note_late(&self, place: &Place, sent: Instant) {
        let bucket = place.bucket();
        // Under throttling, other places must not get this one's probes too.
        if bucket.last_read() > Some(sent + LATE_MARGIN / 2) && !place.is_throttling() {
            let late = &mut self.known.lock().late[place.index()];
            *late = Some((late.map_or(1, |(count, _)| count.saturating_add(1)), Instant::now()));
        }
    }

    /// Notes that of all places, the one at `index` has given the `segment` of `key`.
    fn note_found_by_all(&self, key: ObjectKey, index: Option<usize>, segment: &Segment) {
        let ObjectKey::Segment(Position { seq, .. }) = key else { panic!("{key} is no segment") };
        let route = self.known.lock().route;
        if route == Route::First {
            self.note_segment(seq, segment);
        }
        let is_named = self.named_place().map(|named| Some(named.index()) == index);
        self.known.lock().route = match route {
            // The named place may have lost the whole backlog.
            Route::First if is_named == Some(false) => {
                Route::All { from: seq, until: Instant::now() }
            }
            Route::All { from, .. } if seq < from || is_named != Some(true) => route,
            _ => Route::Named,
        };
    }

    fn note_end(&self) {
        let route = &mut self.known.lock().route;
        if !matches!(*route, Route::All { until, .. } if Instant::now() < until) {
            *route = Route::Named;
        }
    }

    async fn size_anywhere(&self, key: ObjectKey) -> Result<Option<u64>> {
        if let Some(place) = self.expected_place() {
            return place.bucket().head(key).await;
        }
        let sizes = self.quorum.ask_until(Kind::SegmentRead, |it| it.slot_size(key), has_size);
        let size = Box::pin(sizes).await?.into_pairs().find_map(|(_, size)| size);
        if size.is_none() {
            self.note_end();
        }
        Ok(size)
    }

    /// The first of the few slots after `head` from which on all are absent, and at least two. One
    /// before a segment may be a hole.
    pub async fn first_absent_after(&self, head: Position) -> Option<Seq> {
        let probe = |seq| async move {
            let head = |place: Place| place.slot_size(ObjectKey::Segment(Position { seq, ..head }));
            let sizes = self
                .quorum
                .ask_for_absence(Kind::SegmentRead, Purpose::Decide, head, has_size)
                .await;
            sizes.is_ok_and(|it| !has_size(&it)).then_some(seq)
        };
        let slots = head.seq + 1..=head.seq + SLOTS_AHEAD;
        let first = join_all(slots.map(probe)).await.into_iter().rev().map_while(|it| it).last();
        first.filter(|&seq| seq < head.seq + SLOTS_AHEAD && seq > self.known.lock().acknowledged)
    }

    fn note_segment(&self, seq: Seq, segment: &Segment) {
        let mut known = self.known.lock();
        known.acknowledged = known.acknowledged.max(segment.acknowledged);
        if known.route == Route::First {
            known.route = Route::Named;
        }
        if segment.is_next_empty {
            known.empty = known.empty.max(seq + 1);
        }
        if seq > known.newest.0 {
            known.newest = (seq, Subset(segment.next_places));
        }
    }

    /// Notes that the place at `index` has the segment of `slot`, for which the probes wait.
    fn note_found_in(&self, slot: Position, index: Option<usize>) -> LogEnd {
        if self.expected_place().is_none_or(|expected| Some(expected.index()) != index) {
            let until = Instant::now() + ASK_ALL_FOR;
            self.known.lock().route = Route::All { from: slot.seq, until };
        }
        if index.is_some_and(|index| self.quorum.places()[index].is_silent(Kind::SegmentRead)) {
            self.known.lock().awaits_silent_before = Seq::MAX;
        }
        LogEnd::Filled
    }

    /// Whether most places have room for requests that only save time.
    pub fn has_room(&self) -> bool {
        let places = self.quorum.places().iter();
        places.filter(|it| it.bucket().has_room()).count() >= self.quorum.majority()
    }

    /// Looks in every place for the segment of `slot`. Only a loss makes it wait for a slow one.
    pub async fn check_quiet(&self, slot: Position) -> Result<LogEnd> {
        let was_stored = self.known.lock().acknowledged >= slot.seq;
        let probe = |at| self.quorum.probe_slot::<Segment>(ObjectKey::Segment(at));
        let mut verdicts = FuturesOrdered::from_iter([slot, slot.next()].map(probe));
        match verdicts.next().await.expect("two slots are probed")? {
            Verdict::Entry(index, ..) => Ok(self.note_found_in(slot, index)),
            Verdict::Free
                if !was_stored && matches!(verdicts.next().await, Some(Ok(Verdict::Free))) =>
            {
                Ok(LogEnd::Open)
            }
            _ => self.examine(slot, Search::NextSlot).await,
        }
    }

    /// Examines `slot`, at which the log seems to end.
    pub async fn examine(&self, slot: Position, search: Search) -> Result<LogEnd> {
        // The evidence must be older than the answers about the slot.
        let mut stored = self.known.lock().acknowledged;
        if search == Search::Listing {
            let (listed, marked) =
                futures::try_join!(self.last_acknowledged_after(slot), self.last_marked(slot.log))?;
            stored = stored.max(listed).max(marked.map_or(0, |saved| saved + 1));
        }
        let arrival = async {
            loop {
                sleep(REPROBE_INTERVAL).await;
                let probe = self.quorum.probe_slot::<Segment>(ObjectKey::Segment(slot));
                if let Ok(Verdict::Entry(index, ..)) = probe.await {
                    return index;
                }
            }
        };
        tokio::select! {
            biased;
            found = Box::pin(self.judge(slot, stored, |key| self.quorum.read_slot(key))) => found,
            index = Box::pin(arrival) => Ok(self.note_found_in(slot, index)),
        }
    }

    /// What the verdicts of `ask` on `slot` and on the next show. The slots up to `stored` were stored.
    async fn judge<F: Future<Output = Result<Verdict<Segment>>>>(
        &self,
        slot: Position,
        stored: Seq,
        ask: impl Fn(ObjectKey) -> F,
    ) -> Result<LogEnd> {
        use Verdict::{Damaged, Entry, Free, PartlySealed, Sealed};
        let keys @ [key, _] = [slot, slot.next()].map(ObjectKey::Segment);
        let mut verdicts = FuturesOrdered::from_iter(keys.map(ask));
        let this = match verdicts.next().await.expect("two slots are asked for")? {
            Entry(index, ..) => return Ok(self.note_found_in(slot, index)),
            verdict => verdict,
        };
        let next = verdicts.next().await.expect("two slots are asked for")?;
        let is_plain = stored < slot.seq && !matches!(next, Entry(..));
        if !is_plain
            && matches!(this, Sealed | PartlySealed)
            && self.is_ended_by_repair(key).await?
        {
            return Ok(if matches!(this, Sealed) { LogEnd::Closed } else { LogEnd::Open });
        }
        if let Entry(index, carrier, _) = &next
            && let Some(segment) = carrier.previous(slot.next())?
        {
            self.note_found_in(slot.next(), *index);
            return self.carried(slot, [segment, carrier.clone()]).await;
        }
        // A segment without its carrier was not saved. One lost object and a silent place can hide it.
        let hears_all = !self.quorum.places().iter().any(|it| it.is_silent(Kind::SegmentRead));
        let loss = match (this, next) {
            _ if stored > slot.seq => Error::lost(key),
            (Free, Free) if stored == slot.seq && hears_all => Error::lost(key),
            (_, Entry(_, later, _)) if later.acknowledged >= slot.seq => Error::lost(key),
            // A segment that carries nothing is from `repair`, and keeps the owner out as a seal does.
            (Sealed, Sealed | Entry(..) | Damaged(_)) | (Damaged(_), Sealed) => {
                return Ok(LogEnd::Closed);
            }
            (Damaged(_), Free) if self.is_announced_empty(slot).await? => {
                // The announcement will be swept, and then only a seal lets another gatherer end the log.
                self.known.lock().has_begun_to_seal = true;
                return Ok(LogEnd::Open);
            }
            (Damaged(error), Free | Entry(..) | Damaged(_)) | (Free, Damaged(error)) => error,
            _ => return Ok(LogEnd::Open),
        };
        Ok(if self.is_swept(slot).await? { LogEnd::Filled } else { LogEnd::Lost(loss) })
    }

    /// Whether the segment before `slot` shows that this has no writes (rule Q4c).
    async fn is_announced_empty(&self, slot: Position) -> Result<bool> {
        if self.known.lock().empty == slot.seq {
            return Ok(true);
        }
        let before = ObjectKey::Segment(Position { seq: slot.seq - 1, ..slot });
        let verdict = self.quorum.probe_slot::<Segment>(before).await?;
        Ok(matches!(verdict, Verdict::Entry(_, before, _) if before.is_next_empty))
    }

    async fn is_swept(&self, slot: Position) -> Result<bool> {
        Ok(self.quorum.own().bucket().manifest().await?.value.header.vector.includes(slot))
    }

    /// Raises an alarm if the carrier shows that the places have lost the segment of `slot`.
    async fn carried(&self, slot: Position, both: Carried) -> Result<LogEnd> {
        let key = ObjectKey::Segment(slot);
        if both[1].acknowledged >= slot.seq
            && !matches!(self.quorum.probe_slot::<Segment>(key).await?, Verdict::Entry(..))
            && !self.is_swept(slot).await?
        {
            Error::lost(key).raise_alarm();
        }
        self.note_segment(slot.seq + 1, &both[1]);
        Ok(LogEnd::Carried(both.into()))
    }

    /// The segment of `slot`, if some place has the next, and that carries it.
    pub async fn read_carried(&self, slot: Position) -> Result<Option<Carried>> {
        match self.quorum.probe_slot::<Segment>(ObjectKey::Segment(slot.next())).await? {
            Verdict::Entry(_, carrier, _) => {
                Ok(carrier.previous(slot.next())?.map(|it| [it, carrier]))
            }
            Verdict::Damaged(error) => Err(error),
            Verdict::Free | Verdict::PartlySealed | Verdict::Sealed => Ok(None),
        }
    }

    /// The last slot that the owner has marked as saved in any place (rule X2c).
    async fn last_marked(&self, log: LogId) -> Result<Option<Seq>> {
        let owner = self.owner;
        let read = |place: Place| async move { read_own_mark(place.bucket(), log, owner).await };
        let marks = self.quorum.ask_all(Kind::read_of(ObjectKey::SavedMark(log)), read).await?;
        Ok(marks.into_pairs().filter_map(|(_, saved)| saved).max())
    }

    /// Whether `repair` has sealed the slot `key`. It has then reported all that lies behind as lost.
    async fn is_ended_by_repair(&self, key: ObjectKey) -> Result<bool> {
        let get = |place: Place| async move { place.bucket().get_if(key, may_be_seal).await };
        let seal = Seal::BY_REPAIR.encode(key);
        let has_seal = |held: &Answers<_>| held.count(|it| *it == Some(seal.clone())) > 0;
        let held = self.quorum.ask_for_absence(Kind::SegmentRead, Purpose::Observe, get, has_seal);
        Ok(has_seal(&held.await?))
    }

    /// The last slot that a segment after `slot` says was stored, or 0 (rule X2). A seal shows nothing, since
    /// the slot before it may have been read in a place that is gone.
    async fn last_acknowledged_after(&self, slot: Position) -> Result<Seq> {
        let list = |place: Place| async move {
            let (log, key) = (Prefix::Log(slot.log), ObjectKey::Segment(slot));
            place.bucket().list_after(log, key, MAX_LISTED).await
        };
        let listed =
            self.quorum.ask_for_absence(Kind::List, Purpose::Observe, list, |_| false).await?;
        let later = listed.into_pairs().flat_map(|(_, objects)| objects);
        let last = later.filter(|it| !may_be_seal(it.size)).map(|it| it.key).max();
        let Some(last) = last else { return Ok(0) };
        let verdict = self.quorum.read_slot::<Segment>(last).await?;
        Ok(if let Verdict::Entry(_, last, _) = verdict { last.acknowledged } else { 0 })
    }

    /// Lets the wait for the owner's leases begin before the log's turn to be sealed.
    pub fn prepare_seal(&self, log: LogId) {
        self.known.lock().has_begun_to_seal |= self.quorum.begin_fence(Writer::Log(log));
    }

    /// Seals `slot` and the next if the log may end there. If it goes on, it must be sealed later.
    pub async fn seal(&self, slot: Position) -> Result<LogEnd> {
        let found = self.examine(slot, Search::Listing).await?;
        if !matches!(found, LogEnd::Open | LogEnd::Closed) {
            return Ok(found);
        }
        self.known.lock().has_begun_to_seal = true;
        match found {
            // Whoever has stored these seals may have died before it fenced the owner.
            LogEnd::Closed => self.judge(slot, 0, |key| self.quorum.read_end(key)).await,
            _ => self.judge(slot, 0, |key| self.quorum.seal_slot(key, Seal::FINAL)).await,
        }
    }
}

fn has_size(sizes: &Answers<Option<u64>>) -> bool {
    sizes.count(Option::is_some) > 0
}

impl SlotSource<Segment> for QuorumSegments {
    fn pacing_place(&self) -> Bucket {
        let nearest = || self.quorum.nearest(Kind::SegmentRead)[0];
        self.expected_place().unwrap_or_else(nearest).bucket().clone()
    }

    fn fetch(self: Arc<Self>, key: ObjectKey) -> BoxFuture<'static, Result<Option<Slot<Segment>>>> {
        let fetch = async move {
            let held = self.fetch_segment(key).await?;
            if let (ObjectKey::Segment(at), Some(Slot::Filled(segment))) = (key, &held) {
                self.note_segment(at.seq, segment);
            }
            Ok(held)
        };
        fetch.boxed()
    }

    fn size_of(self: Arc<Self>, key: ObjectKey) -> BoxFuture<'static, Result<Option<u64>>> {
        async move { self.size_anywhere(key).await }.boxed()
    }
}
