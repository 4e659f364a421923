//! The tides of one term in a quorum (rules Q6, Q10 and Q11 in `docs/protocol.md`).
//!
//! A probe asks two places. The nearest gets a GET, and the next, the *witness*, a HEAD. The GET is
//! sent later, so that both answers come at about the same time. Each is asked for the twin too.
//! Four tides are a proof, and four 404s a miss.
//! The third place is asked when those fail or disagree for long, or no tide comes.
//!
//! An overdue probe is one GET in the nearest place, and so is one in a backlog. Later tides prove those, so
//! a reader that falls behind sends fewer requests.
//! While probes are slow, the nearest place is asked alone first, and the witness then gets a GET.
//!
//! A few probes a second also send the third place a HEAD, and do not wait for it. Its 404 makes the
//! miss an [`Absence`], on which the reader's age rests.
//!
//! `sightings` has the rules. This file decides whom to ask, and `requests` how. Both affect only time.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_bucket::format::{Slot, Tide, TideId, Writer, may_be_seal};
use tidemark_bucket::timing::{SLOW_READ, VERIFY_404_AFTER};
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Result};
use tidemark_crdt::TideNo;
use tidemark_places::{Answers, Kind, Place, Quorum, Subset, put_back};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::absences::{Absences, Extent, Probed};
use super::detour::Detour;
use super::download::{download, download_settled, probe_beyond, unless_late};
use super::requests::{Answer, Expected, Lease, Request};
use super::sightings::{Held, Sighting, Sightings, settled_term, successor_at};
use super::{Absence, TermSource};
use crate::burst::wait_until;
use crate::schedule::Timed;
use crate::source::SlotSource;

/// A tide that one place has had for this long is no longer expected in another.
const MAX_LAG: Duration = Duration::from_millis(300);
/// The time between two GETs of a tide that the witness has and the nearest place lacks.
const RETRY_DELAY: Duration = Duration::from_millis(15);
/// The nearest place gets at least this long to catch up with the witness.
const MIN_PATIENCE: Duration = Duration::from_millis(100);
/// The time between two searches for a proof. It doubles up to the maximum.
const PROOF_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PROOF_INTERVAL: Duration = Duration::from_millis(800);
/// The least time between two fetches that ask the third place only for the reader's age.
const CONFIRM_INTERVAL: Duration = Duration::from_millis(200);
/// The least time between two reads of the witness's manifest, once a slot has a seal.
const SUCCESSOR_INTERVAL: Duration = Duration::from_millis(150);
/// So many tides in a row that were neither timed nor waited for are a backlog.
const MIN_BACKLOG: TideNo = 24;
/// After a tide that only a slow third place has, so many more are asked for there too.
const TIDES_BEYOND_PAIR: TideNo = 32;

pub(super) struct QuorumTides {
    quorum: Quorum,
    term: Nonce,
    /// One for each place.
    detours: Arc<[Detour]>,
    sightings: Mutex<Sightings>,
    expected: Mutex<Expected>,
    /// When the last tide came, or else when the reading began.
    last_fetched: Mutex<Instant>,
    /// When a fetch may next ask the third place for the reader's age.
    next_confirming: Mutex<Instant>,
    /// When the witness's manifest was last read, or else when the reading began.
    witness_read: Mutex<Instant>,
    /// Whether the last probe was slow. Connections then run short, so the far places get few requests.
    is_slow: AtomicBool,
    /// The last tide that was overdue, and has been downloaded with no request for its proof.
    last_overdue: AtomicU64,
    /// The probes of the tides up to this one wait for the third place.
    asks_all_up_to: AtomicU64,
    /// Whether the term has acknowledged none of its tides so far. It may have sent many ahead.
    is_new: AtomicBool,
    /// The tides that have been fetched since a probe was last on time, or found the end.
    in_a_row: Mutex<Range<TideNo>>,
    absences: Absences,
    /// The tides that no slot had. Each is put back once it is known to count.
    out_of_slot: Mutex<BTreeSet<TideNo>>,
}

impl QuorumTides {
    pub fn new(
        quorum: Quorum,
        term: Nonce,
        detours: Arc<[Detour]>,
        absences: mpsc::Sender<Absence>,
    ) -> Self {
        // A term's first tide has all that was written since the last term stopped.
        let (sightings, expected) = (Mutex::default(), Expected::Large.into());
        let [last_fetched, next_confirming, witness_read] = [Instant::now(); 3].map(Mutex::new);
        let absences = Absences::new(quorum.clone(), absences);
        Self {
            is_new: true.into(),
            in_a_row: Mutex::default(),
            quorum,
            term,
            detours,
            sightings,
            expected,
            last_fetched,
            next_confirming,
            witness_read,
            is_slow: false.into(),
            last_overdue: 0.into(),
            asks_all_up_to: 0.into(),
            absences,
            out_of_slot: Mutex::default(),
        }
    }

    fn id(&self, tide: TideNo) -> TideId {
        TideId { term: self.term, tide }
    }

    /// The nearest place and the witness.
    fn pair(&self) -> [&Place; 2] {
        let mut places = self.quorum.nearest(Kind::TideRead);
        // A place that gives no lease gets no probes, and only a check shows when it does again.
        let lacks_lease = |it: &Place| it.gives_no_lease() && !it.is_throttling();
        places.iter().filter(|it| lacks_lease(it)).for_each(|it| it.renew_lease());
        places.sort_by_key(|it| {
            // The nearest place is still worth its bytes while its checks are only slow.
            let is_own_and_sound = it.index() == self.quorum.own().index() && it.seems_sound();
            let is_avoided = self.is_avoided(it) || lacks_lease(it) && !is_own_and_sound;
            (it.is_silent(Kind::TideRead), is_avoided, it.is_throttling())
        });
        [places[0], places[1]]
    }

    fn is_avoided(&self, place: &Place) -> bool {
        self.detours[place.index()].is_avoided()
    }

    /// Whether the next tides are probably stored, and will be acknowledged by those that follow them.
    fn is_in_backlog(&self) -> bool {
        let Range { start, end } = *self.in_a_row.lock();
        end - start >= MIN_BACKLOG && !self.is_new.load(Relaxed)
    }

    fn end_backlog(&self) {
        let mut in_a_row = self.in_a_row.lock();
        in_a_row.start = in_a_row.end;
    }

    /// Whether the manifest shows that `tide` of this term counts.
    fn is_settled(&self, tide: TideNo) -> bool {
        let known = self.quorum.own().bucket().known_manifest();
        known.is_some_and(|(manifest, _)| settled_term(&manifest, tide) == Some(self.term))
    }

    /// Sends `request` to the `first` places, and to the others if that does not `suffice`. Records
    /// the answers about `tide`.
    async fn ask(
        &self,
        tide: TideNo,
        first: Subset,
        request: impl Fn(usize) -> Request,
        lease: impl Fn(usize) -> Lease,
        suffice: impl Fn(&Answers<Answer>) -> bool,
    ) -> Result<Answers<Answer>> {
        let (sent, slot) = (Instant::now(), self.id(tide));
        let extent = match *self.expected.lock() {
            _ if first != Subset::ALL => Extent::Pair,
            Expected::Rare => Extent::AllRarely,
            _ => Extent::All,
        };
        let request = |place: Place| {
            let lease = lease(place.index());
            lease.around(place.clone(), request(place.index()).send(place, slot))
        };
        let (answers, rest) =
            self.quorum.ask_with_rest(Kind::TideRead, first, request, suffice).await?;
        self.is_slow.store(sent.elapsed() > SLOW_READ, Relaxed);
        let held = Vec::from_iter(answers.iter().map(|(place, answer)| (place, answer.both())));
        self.record(tide, &held, sent);
        self.absences.await_rest(Probed { slot, sent, extent }, &answers, rest);
        Ok(answers)
    }

    fn record(&self, tide: TideNo, answers: &[(usize, [Held; 2])], sent: Instant) {
        self.absences.note_holders(tide, answers);
        let mut sightings = self.sightings.lock();
        sightings.record(tide, answers, sent, Instant::now());
        sightings.date(tide, |index| self.quorum.places()[index].now());
    }

    fn writer(&self) -> Writer {
        self.quorum.writer_of(self.id(0).key())
    }

    /// The places whose objects in `sighting` can be part of a proof (rule Q30).
    fn vouching(&self, sighting: Sighting) -> Subset {
        let (places, writer) = (self.quorum.places(), self.writer());
        let vouching =
            sighting.holders().filter(|&(index, at)| places[index].vouches_for(writer, at));
        vouching.map(|(index, _)| index).collect()
    }

    /// Whether `tide` is proven, after a short wait if only the checks of its holders are missing.
    async fn is_proven_once_checked(&self, tide: TideNo) -> bool {
        let sighting = self.sightings.lock().of(tide);
        let holders = sighting.holders().filter(|_| sighting.is_proof(Subset::ALL));
        let mut checks = FuturesUnordered::from_iter(holders.map(|(index, at)| {
            let place = &self.quorum.places()[index];
            timeout(MAX_LAG + place.distance(), place.until_covered(at))
        }));
        while !self.is_proven(tide) {
            if checks.next().await.is_none() {
                return false;
            }
        }
        true
    }

    /// Reads the manifest of `witness` in the background, if that is due. A far place gets the next
    /// term's manifest up to three round trips after the place of its gatherer.
    fn look_for_successor(&self, witness: &Place) {
        let mut read = self.witness_read.lock();
        if read.elapsed() >= SUCCESSOR_INTERVAL {
            *read = Instant::now();
            let witness = self.quorum.newest().places()[witness.index()].clone();
            self.quorum.env().spawn_detached(async move {
                let patience = MAX_LAG + witness.distance();
                timeout(patience, witness.bucket().published_manifest()).await.ok();
            });
        }
    }

    /// Whether a fetch that may well miss should ask the third place too.
    fn take_turn_to_confirm(&self) -> bool {
        let (mut next, now) = (self.next_confirming.lock(), Instant::now());
        let is_due = *next <= now;
        if is_due {
            *next = now + CONFIRM_INTERVAL;
        }
        is_due
    }

    /// Asks the `pair` about `tide`, and the third place if need be. The tide `counts` if it has a
    /// proof already. A place of the pair that the hedge has overtaken is avoided from then on.
    async fn ask_pair(
        &self,
        tide: TideNo,
        pair @ [near, witness]: [&Place; 2],
        counts: bool,
        timed: Option<Timed>,
    ) -> Result<Answers<Answer>> {
        let before = self.sightings.lock().of(tide);
        if before.first_sealed.is_some() {
            self.look_for_successor(witness);
        }
        // Both of the pair may lack a tide that is stored, if one has forgotten it.
        let is_overdue = self.last_fetched.lock().elapsed() > VERIFY_404_AFTER
            || tide <= self.asks_all_up_to.load(Relaxed);
        let (expected, indexes) =
            (if counts { Expected::Rare } else { *self.expected.lock() }, pair.map(Place::index));
        let [to_near, to_witness, to_third] =
            expected.requests(pair, timed.filter(|_| !is_overdue));
        let to_witness = if self.is_slow.load(Relaxed) { to_third } else { to_witness };
        let confirms = !counts && !is_overdue && timed.is_none() && self.take_turn_to_confirm();
        let to_third = if confirms { Request::Head } else { to_third };
        let request = move |index| match index {
            _ if index == indexes[0] => to_near,
            _ if index == indexes[1] => to_witness,
            _ => to_third,
        };
        let suffice = move |answers: &Answers<Answer>| {
            let tides = answers.count(Answer::is_tide);
            counts && answers.count(|it| it.tide.is_some()) > 0
                || answers.are_majority() && (tides > 0 || !counts && !is_overdue)
        };
        let first = if is_overdue || confirms { Subset::ALL } else { Subset::from_iter(indexes) };
        let is_idle = matches!(expected, Expected::Rare) && !near.bucket().is_far();
        // The third place may answer before the witness, if it is about as near.
        let may_be_second = |it: &Place| !confirms || it.distance() < 2 * witness.distance();
        let lease = |index| match index {
            _ if counts => Lease::Unused,
            _ if is_idle && index == near.index() => Lease::AfterHit,
            _ if indexes.contains(&index) || may_be_second(&self.quorum.places()[index]) => {
                Lease::Kept
            }
            _ => Lease::Unused,
        };
        if confirms && matches!(expected, Expected::Rare) {
            self.absences.make_up_for_checks(self.id(tide));
        }
        let asked = self.ask(tide, first, request, lease, suffice);
        let (answers, ()) = futures::join!(asked, async {
            if before.first_sealed.is_some() {
                // A place that is leaving gets no more manifests.
                let near = self.quorum.newest().places()[near.index()].clone();
                timeout(MAX_LAG + near.distance(), near.bucket().published_manifest()).await.ok();
            }
        });
        let answers = answers?;
        // A slow place never joins the pair, so each of its tides would be found only once that is overdue.
        let is_beyond_pair = |(index, answer): (usize, &Answer)| {
            let is_slow = self.quorum.places()[index].gives_no_lease();
            answer.is_tide() && is_slow && !indexes.contains(&index)
        };
        if answers.count(Answer::is_tide) == 1 && answers.iter().any(is_beyond_pair) {
            self.asks_all_up_to.fetch_max(tide + TIDES_BEYOND_PAIR, Relaxed);
        }
        for place in pair.into_iter().filter(|it| !self.is_avoided(it)) {
            match answers.get(place.index()) {
                Some(answer) if answer.is_tide() => self.detours[place.index()].record(true),
                None if !counts && !confirms && answers.are_majority() => {
                    self.detours[place.index()].avoid();
                }
                _ => {}
            }
        }
        Ok(answers)
    }

    /// See [`SlotSource::fetch_on_time`] for `timed`.
    async fn probe(&self, tide: TideNo, timed: Option<Timed>) -> Result<Option<Tide>> {
        let (pair @ [near, witness], id, counts) =
            (self.pair(), self.id(tide), self.is_proven(tide));
        if counts && let Some(tide) = Box::pin(download_settled(near, id)).await {
            return Ok(Some(tide));
        }
        // A later tide will prove it.
        if !counts && self.is_in_backlog() {
            if let Some((_, tide)) = download(near, id).await {
                return Ok(Some(tide));
            }
        } else if !counts
            && (self.is_slow.load(Relaxed) || self.is_new.load(Relaxed))
            && let Some(tide) = self.download_from(near, id).await
        {
            return Ok(Some(tide));
        }
        let answers = self.ask_pair(tide, pair, counts, timed).await;
        if answers.is_err() {
            Box::pin(self.quorum.look_for_later_list()).await;
        }
        let answers = answers?;
        let at_near = answers.get(near.index()).map(|it| it.held);
        let first_held = self.sightings.lock().of(tide).first_held;
        let Some(first_held) = first_held else {
            if tide <= self.in_a_row.lock().end {
                self.end_backlog();
            }
            // An adopted tide may be left only as its copy.
            return if counts { self.probe_beyond(near, id).await.0 } else { Ok(None) };
        };
        let is_coming = !counts && first_held.elapsed() < MAX_LAG && !self.is_avoided(near);
        match (answers.into_pairs().find_map(|(_, answer)| answer.tide), at_near) {
            (Some(tide), Some(Held::Nothing)) => {
                self.detours[near.index()].record(false);
                Ok(Some(tide))
            }
            (Some(tide), _) => Ok(Some(tide)),
            (None, Some(Held::Nothing)) if is_coming => {
                self.wait_for(near, id, witness.distance().max(MIN_PATIENCE)).await
            }
            (None, Some(Held::Tide(_) | Held::Nothing)) => {
                self.wait_for(near, id, Duration::ZERO).await
            }
            (None, _) => self.probe_beyond(near, id).await.0,
        }
    }

    /// Downloads the tide `id`, which some place has. For as long as `patience`, only `near` is asked.
    async fn wait_for(&self, near: &Place, id: TideId, patience: Duration) -> Result<Option<Tide>> {
        let began = Instant::now();
        loop {
            if let Some(tide) = self.download_from(near, id).await {
                return Ok(Some(tide));
            }
            if began.elapsed() >= patience {
                count_fallback(near);
                let (tide, has_arrived) = self.probe_beyond(near, id).await;
                self.detours[near.index()].record(has_arrived);
                return tide;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// See [`probe_beyond`].
    async fn probe_beyond(&self, near: &Place, id: TideId) -> (Result<Option<Tide>>, bool) {
        let (found, has_arrived) = probe_beyond(&self.quorum, near, id).await;
        if matches!(&found, Ok(Some(found)) if !found.is_in_slot) {
            self.out_of_slot.lock().insert(id.tide);
        }
        (found.map(|found| Some(found?.tide)), has_arrived)
    }

    /// The tide `id`, if `place` has it in its slot and is not late.
    async fn download_from(&self, place: &Place, id: TideId) -> Option<Tide> {
        let (sent, get) = (Instant::now(), Request::Get(Duration::ZERO).send(place.clone(), id));
        let answer = unless_late(place, place.with_lease(Box::pin(get)).map(Result::ok)).await?;
        let held = answer.both();
        answer.tide.inspect(|_| self.record(id.tide, &[(place.index(), held)], sent))
    }

    async fn search_for_proof(&self, tide: TideNo) {
        let (mut interval, writer) = (PROOF_INTERVAL, self.writer());
        if tide <= self.last_overdue.load(Relaxed) || self.is_in_backlog() {
            // The tide that acknowledges it is being fetched. A pause can use up only one of these.
            sleep(self.pair()[1].distance() + MIN_PATIENCE).await;
            sleep(PROOF_INTERVAL).await;
        }
        while !self.is_proven_once_checked(tide).await {
            // Often only the twin in the nearest place was too late for the probe.
            let (sent, before) = (Instant::now(), self.sightings.lock().of(tide));
            let is_stored = |answers: &Answers<Answer>| {
                let usable = self
                    .quorum
                    .places()
                    .iter()
                    .filter(|it| it.seems_sound() && !it.has_fenced(writer));
                let mut seen = before;
                answers.iter().for_each(|(place, it)| seen.add(place, it.both(), sent));
                seen.is_proof(usable.map(Place::index).collect())
            };
            let asked = self.ask(tide, Subset::ALL, |_| Request::Head, |_| Lease::Kept, is_stored);
            if let Ok(answers) = asked.await {
                let lacking = answers.iter().filter(|(_, it)| it.both() == Held::FREE);
                lacking.for_each(|(place, _)| self.detours[place].record(false));
            }
            let is_ending = self.sightings.lock().of(tide).first_sealed.is_some()
                || self.quorum.places().iter().any(|it| it.has_fenced(writer));
            if is_ending && !self.is_proven(tide) {
                self.quorum.nearby_manifest().await.ok();
            }
            if self.successor_at(tide).is_some() || self.is_proven_once_checked(tide).await {
                return;
            }
            sleep(interval).await;
            interval = MAX_PROOF_INTERVAL.min(2 * interval);
        }
    }
}

fn count_fallback(place: &Place) {
    super::count_fallback(place.name(), "missing_tide");
}

fn number_of(key: ObjectKey) -> TideNo {
    let ObjectKey::Tide(_, tide) = key else { panic!("{key} is not a tide") };
    tide
}

impl SlotSource<Tide> for QuorumTides {
    fn pacing_place(&self) -> Bucket {
        self.pair()[1].bucket().clone()
    }

    fn backlog_place(&self) -> Bucket {
        self.pair()[0].bucket().clone()
    }

    fn ends_at_any_seal(&self) -> bool {
        false
    }

    fn fetch(self: Arc<Self>, key: ObjectKey) -> BoxFuture<'static, Result<Option<Slot<Tide>>>> {
        async move { Ok(self.probe(number_of(key), None).await?.map(Slot::Filled)) }.boxed()
    }

    fn fetch_on_time(
        self: Arc<Self>,
        key: ObjectKey,
        timed: Timed,
    ) -> BoxFuture<'static, Result<Option<Slot<Tide>>>> {
        self.end_backlog();
        async move { Ok(self.probe(number_of(key), Some(timed)).await?.map(Slot::Filled)) }.boxed()
    }

    /// A reader that is behind needs one request for a tide, since a later one will prove it.
    fn fetch_overdue(
        self: Arc<Self>,
        key: ObjectKey,
        late_by: Duration,
    ) -> BoxFuture<'static, Result<Option<Slot<Tide>>>> {
        async move {
            let ([near, witness], tide) = (self.pair(), number_of(key));
            let is_usual = matches!(*self.expected.lock(), Expected::Usual { .. });
            if is_usual {
                let lag = witness.distance().saturating_sub(near.distance());
                wait_until(Instant::now() + lag.saturating_sub(late_by)).await;
                if let Some((_, found)) = download(near, self.id(tide)).await {
                    self.last_overdue.fetch_max(tide, Relaxed);
                    return Ok(Some(Slot::Filled(found)));
                }
            }
            Ok(self.probe(tide, None).await?.map(Slot::Filled))
        }
        .boxed()
    }

    fn bursts(&self) -> bool {
        true
    }

    fn load(&self, tide: &Tide) -> Option<(usize, usize)> {
        super::load_of(tide)
    }

    /// A probe misses only if two places lack the tide. One that has missed or forgotten old tides
    /// would make them seem new, and they would be read at the pace at which they were written.
    ///
    /// One object is no hit. The fetches are timed by these probes, and would come too soon for a proof.
    fn size_of(self: Arc<Self>, key: ObjectKey) -> BoxFuture<'static, Result<Option<u64>>> {
        let probe = async move {
            if self.is_slow.load(Relaxed) && !self.take_turn_to_confirm() {
                return Err(Error::Unreachable("the far places are slow".into()));
            }
            let id = self.id(number_of(key));
            let (request, lease) = (|_| Request::Head, |_| Lease::Unused);
            let answers =
                self.ask(id.tide, Subset::ALL, request, lease, Answers::are_majority).await?;
            let objects = answers.iter().flat_map(|(_, it)| it.both());
            let is_hit = objects.filter(|&it| it != Held::Nothing).count() >= 2;
            let size = answers.iter().find_map(|(_, answer)| answer.size);
            Ok(size.filter(|&it| is_hit || may_be_seal(it) || self.is_proven(id.tide)))
        };
        probe.boxed()
    }
}

impl TermSource for QuorumTides {
    fn on_fetched(&self, tide: &Tide) {
        self.sightings.lock().acknowledge(tide.header.acknowledged);
        if tide.header.term_of(tide.header.acknowledged) == Some(self.term) {
            self.is_new.store(false, Relaxed);
        }
        let (mut in_a_row, number) = (self.in_a_row.lock(), tide.header.tide);
        *in_a_row = if in_a_row.end == number { in_a_row.start } else { number }..number + 1;
        *self.last_fetched.lock() = Instant::now();
        *self.expected.lock() = Expected::after(tide);
        // The probe that has found this tide may have used the turn, and the next ones are rare.
        if super::is_idle_after(tide) {
            *self.next_confirming.lock() = Instant::now();
        }
    }

    fn is_proven(&self, tide: TideNo) -> bool {
        let sightings = self.sightings.lock();
        sightings.is_stored(tide, self.vouching(sightings.of(tide))) || self.is_settled(tide)
    }

    fn find_proof(self: Arc<Self>, tide: TideNo) -> BoxFuture<'static, ()> {
        async move { self.search_for_proof(tide).await }.boxed()
    }

    fn on_returned(&self, tide: &Tide) {
        self.sightings.lock().passed(tide.header.tide);
        if self.out_of_slot.lock().remove(&tide.header.tide) {
            put_back(self.pair()[0].bucket(), tide.header.id());
        }
        for (place, detour) in self.quorum.places().iter().zip(&*self.detours) {
            detour.try_again(place.bucket(), tide.header.id().key(), place.distance() + MAX_LAG);
        }
    }

    fn was_absent(&self, slot: TideNo, sent_at: Instant) -> bool {
        self.sightings.lock().was_absent(slot, sent_at) && !self.is_settled(slot)
    }

    fn first_sealed(&self, slot: TideNo) -> Option<Instant> {
        self.sightings.lock().of(slot).first_sealed
    }

    fn successor_at(&self, tide: TideNo) -> Option<Nonce> {
        successor_at(&self.quorum.own().bucket().known_manifest()?.0, self.id(tide))
    }
}
