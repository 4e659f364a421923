//! The tides of one term in a quorum (rules Q6, Q10 and Q11 in `docs/protocol.md`).
//!
//! A probe asks two places. The nearest gets a GET, and the next, the *witness*, a HEAD. The GET is
//! sent later, so that both answers come at about the same time. Each is asked for the twin too.
//! Four tides are a proof, and four 404s a miss.
//! The third place is asked when those fail or disagree for long, or no tide comes.
//!
//! A *glance* is one GET in the nearest place, whose tide a later one proves. That is all that a reader sends
//! for a tide while it is behind, so it then sends fewer requests.
//!
//! A few probes a second also send the third place a HEAD, and do not wait for it. Its 404 makes the
//! miss an [`Absence`], on which the reader's age rests.
//!
//! `sightings` has the rules. `pace` decides how many places to ask, this file which, and `requests` how.
//! Those three affect only time. `proof` looks for what a probe has left open.

mod proof;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_bucket::format::{Slot, Tide, TideId, Writer, may_be_seal};
use tidemark_bucket::timing::SLOW_READ;
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Result};
use tidemark_crdt::TideNo;
use tidemark_places::{Answers, Kind, Place, Quorum, Subset, put_back};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::absences::{Absences, Extent, Probed};
use super::detour::Detour;
use super::download::{download_settled, probe_beyond, read_in, unless_late};
use super::pace::{Calibration, Pace, Phase, Reach};
use super::requests::{Answer, Expected, Lease, Request};
use super::sightings::{Held, Shown, Sighting, Sightings, settled_term, successor_at};
use super::{Absence, TermSource};
use crate::burst::wait_until;
use crate::schedule::Timed;
use crate::source::SlotSource;

/// A tide that one place has had for this long is no longer expected in another.
const MAX_LAG: Duration = Duration::from_millis(300);
/// The time between two GETs of a tide that the witness has and the nearest place lacks, if that has room.
const RETRY_DELAY: Duration = Duration::from_millis(15);
/// The nearest place gets at least this long to catch up with the witness.
const MIN_PATIENCE: Duration = Duration::from_millis(100);

/// The outcome of a glance.
enum Glance {
    Found(Box<Tide>),
    Missed,
    /// The place has failed, is late, or has something else in the slot.
    Failed,
}

pub(super) struct QuorumTides {
    quorum: Quorum,
    term: Nonce,
    /// One for each place.
    detours: Arc<[Detour]>,
    sightings: Mutex<Sightings>,
    expected: Mutex<Expected>,
    pace: Mutex<Pace>,
    /// When the witness's manifest was last read, or else when the reading began.
    witness_read: Mutex<Instant>,
    /// Whether the last probe was slow. Connections then run short, so the far places get few requests.
    is_slow: AtomicBool,
    /// The last tide that a glance has found, with no request for its proof.
    last_glanced: AtomicU64,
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
        let absences = Absences::new(quorum.clone(), absences);
        Self {
            quorum,
            term,
            detours,
            sightings: Mutex::default(),
            // A term's first tide has all that was written since the last term stopped.
            expected: Expected::Large.into(),
            pace: Pace::new(Instant::now()).into(),
            witness_read: Instant::now().into(),
            is_slow: false.into(),
            last_glanced: 0.into(),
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

    /// Whether a 404 of `place` alone may time the probes. One that lacks old tides would make them seem new, and
    /// they would be read at the pace at which they were written.
    fn may_time_by(&self, place: &Place, tide: TideNo) -> bool {
        let (is_stored, pace) = (self.is_proven(tide), self.pace.lock());
        let has_had_tide = pace.phase() != Phase::NewTerm || self.last_glanced.load(Relaxed) > 0;
        has_had_tide
            && self.detours[place.index()].is_complete()
            && !pace.doubts(tide)
            && !is_stored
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

    /// Asks the `pair` about `tide`, and the third place by the `reach`, or if need be. The tide `counts` if it
    /// has a proof already. A place of the pair that the hedge has overtaken is avoided from then on.
    async fn ask_pair(
        &self,
        tide: TideNo,
        pair @ [near, witness]: [&Place; 2],
        counts: bool,
        reach: Reach,
        timed: Option<Timed>,
    ) -> Result<Answers<Answer>> {
        let (asks_all, confirms) = (reach == Reach::All, reach == Reach::Confirming);
        let (expected, indexes) =
            (if counts { Expected::Rare } else { *self.expected.lock() }, pair.map(Place::index));
        let [to_near, to_witness, to_third] =
            expected.requests(pair, timed.filter(|_| reach == Reach::Pair));
        let to_witness = if self.is_slow.load(Relaxed) { to_third } else { to_witness };
        let to_third = if confirms { Request::Head } else { to_third };
        let request = move |index| match index {
            _ if index == indexes[0] => to_near,
            _ if index == indexes[1] => to_witness,
            _ => to_third,
        };
        let suffice = move |answers: &Answers<Answer>| {
            let tides = answers.count(Answer::is_tide);
            counts && answers.count(|it| it.tide.is_some()) > 0
                || answers.are_majority() && (tides > 0 || !counts && !asks_all)
        };
        let first = if asks_all || confirms { Subset::ALL } else { Subset::from_iter(indexes) };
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
        let answers = self.ask(tide, first, request, lease, suffice).await?;
        // A slow place never joins the pair, so each of its tides would be found only once that is overdue.
        let is_beyond_pair = |(index, answer): (usize, &Answer)| {
            let is_slow = self.quorum.places()[index].gives_no_lease();
            answer.is_tide() && is_slow && !indexes.contains(&index)
        };
        if answers.count(Answer::is_tide) == 1 && answers.iter().any(is_beyond_pair) {
            self.pace.lock().on_found_beyond_pair(tide);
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

    async fn glance(&self, near: &Place, tide: TideNo) -> Glance {
        match unless_late(near, async { read_in(near, self.id(tide)).await.ok() }).await {
            Some((_, Some(found))) => {
                self.last_glanced.fetch_max(tide, Relaxed);
                Glance::Found(found.into())
            }
            Some((Held::Nothing, None)) => Glance::Missed,
            _ => Glance::Failed,
        }
    }

    /// See [`SlotSource::fetch_on_time`] for `timed`.
    async fn probe(&self, tide: TideNo, timed: Option<Timed>) -> Result<Option<Tide>> {
        let pair @ [near, _] = self.pair();
        if self.is_proven(tide) {
            return match Box::pin(download_settled(near, self.id(tide))).await {
                None => self.fetch_from(pair, tide, true, Reach::Pair, timed).await,
                found => Ok(found),
            };
        }
        let is_behind = self.pace.lock().phase() != Phase::InStep || self.is_slow.load(Relaxed);
        let glanced = if is_behind { Some(self.glance(near, tide).await) } else { None };
        self.probe_after(glanced, tide, timed).await
    }

    /// Goes on with a probe of `tide`, given what it has `glanced`, if anything.
    async fn probe_after(
        &self,
        glanced: Option<Glance>,
        tide: TideNo,
        timed: Option<Timed>,
    ) -> Result<Option<Tide>> {
        if let Some(Glance::Found(found)) = glanced {
            return Ok(Some(*found));
        }
        let pair @ [near, _] = self.pair();
        let reach = self.pace.lock().reach(tide, timed.is_some(), Instant::now());
        let may_glance = self.may_time_by(near, tide) && !matches!(glanced, Some(Glance::Failed));
        if reach == Reach::Nearest && may_glance {
            // The probes are timed by the witness, which gets a tide earlier.
            let lag = self.expected.lock().lag(pair);
            wait_until(Instant::now() + lag).await;
            let may_have_come = !lag.is_zero() && self.pace.lock().may_come_within(tide, lag);
            let is_needless = glanced.is_some() && !may_have_come;
            match if is_needless { Glance::Missed } else { self.glance(near, tide).await } {
                Glance::Found(found) => return Ok(Some(*found)),
                Glance::Missed => return Ok(None),
                Glance::Failed => {}
            }
        }
        Box::pin(self.fetch_from(pair, tide, false, reach, timed)).await
    }

    /// As [`Self::ask_pair`], and downloads the tide if some place has it.
    async fn fetch_from(
        &self,
        pair @ [near, witness]: [&Place; 2],
        tide: TideNo,
        counts: bool,
        reach: Reach,
        timed: Option<Timed>,
    ) -> Result<Option<Tide>> {
        let (id, answers) = (self.id(tide), self.ask_pair(tide, pair, counts, reach, timed).await);
        if answers.is_err() {
            Box::pin(self.quorum.look_for_later_list()).await;
        }
        let answers = answers?;
        let at_near = answers.get(near.index()).map(|it| it.held);
        let first_held = self.sightings.lock().of(tide).first_held;
        let Some(first_held) = first_held else {
            self.pace.lock().on_miss(tide);
            // An adopted tide may be left only as its copy.
            return if counts { self.probe_beyond(near, id).await.0 } else { Ok(None) };
        };
        let is_coming = !counts && first_held.elapsed() < MAX_LAG && !self.is_avoided(near);
        match (answers.into_pairs().find_map(|(_, answer)| answer.tide), at_near) {
            (Some(tide), Some(Held::Nothing)) => {
                self.detours[near.index()].record(false);
                self.pace.lock().on_found_elsewhere(tide.header.tide);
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
            sleep(if near.bucket().has_room() { RETRY_DELAY } else { MIN_PATIENCE }).await;
        }
    }

    /// The size of `tide`, unless two places lack it.
    ///
    /// One object is no hit. The fetches are timed by these probes, and would come too soon for a proof.
    async fn size_in_majority(&self, tide: TideNo) -> Result<Option<u64>> {
        let (request, lease) = (|_| Request::Head, |_| Lease::Unused);
        let answers = self.ask(tide, Subset::ALL, request, lease, Answers::are_majority).await?;
        let objects = answers.iter().flat_map(|(_, it)| it.both());
        let is_hit = objects.filter(|&it| it != Held::Nothing).count() >= 2;
        let size = answers.iter().find_map(|(_, answer)| answer.size);
        if size.is_none() {
            self.pace.lock().on_end_seen();
        }
        Ok(size.filter(|&it| is_hit || may_be_seal(it) || self.is_proven(tide)))
    }

    /// See [`probe_beyond`].
    async fn probe_beyond(&self, near: &Place, id: TideId) -> (Result<Option<Tide>>, bool) {
        let (found, has_arrived) = probe_beyond(&self.quorum, near, id).await;
        if !has_arrived && matches!(found, Ok(Some(_))) {
            self.pace.lock().on_found_elsewhere(id.tide);
        }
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
        self.pace.lock().end_backlog();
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
            if !is_usual {
                return Ok(self.probe(tide, None).await?.map(Slot::Filled));
            }
            let lag = witness.distance().saturating_sub(near.distance());
            wait_until(Instant::now() + lag.saturating_sub(late_by)).await;
            let found = match self.glance(near, tide).await {
                Glance::Found(found) => Some(*found),
                _ if self.is_proven(tide) => self.probe(tide, None).await?,
                glanced => self.probe_after(Some(glanced), tide, None).await?,
            };
            Ok(found.map(Slot::Filled))
        }
        .boxed()
    }

    fn bursts(&self) -> bool {
        true
    }

    fn load(&self, tide: &Tide) -> Option<(usize, usize)> {
        super::load_of(tide)
    }

    fn size_of(self: Arc<Self>, key: ObjectKey) -> BoxFuture<'static, Result<Option<u64>>> {
        let probe = async move {
            if self.is_slow.load(Relaxed) && !self.pace.lock().take_turn_to_confirm(Instant::now())
            {
                return Err(Error::Unreachable("the far places are slow".into()));
            }
            self.size_in_majority(number_of(key)).await
        };
        probe.boxed()
    }

    /// Most of these ask only the place that sets the pace.
    fn calibrate(self: Arc<Self>, key: ObjectKey) -> BoxFuture<'static, Result<Option<u64>>> {
        let probe = async move {
            let (pair @ [near, witness], tide) = (self.pair(), number_of(key));
            let first = if self.expected.lock().lag(pair).is_zero() { near } else { witness };
            let is_usable = self.may_time_by(first, tide) && !self.is_slow.load(Relaxed);
            let calibration = self.pace.lock().calibration(tide, Instant::now());
            match calibration {
                Some(Calibration::InOnePlace) if is_usable => {}
                None if is_usable => {
                    return Err(Error::Unreachable("it is not this probe's turn".into()));
                }
                _ => return self.size_of(key).await,
            }
            let answer = Request::Head.send(first.clone(), self.id(tide)).await?;
            Ok(answer.size.filter(|_| !answer.both().contains(&Held::Nothing)))
        };
        probe.boxed()
    }
}

impl TermSource for QuorumTides {
    fn pace_at(&self, head: TideNo) -> Duration {
        let mut pace = self.pace.lock();
        pace.set_head(head);
        pace.probe_interval(Instant::now())
    }

    fn on_fetched(&self, tide: &Tide) {
        self.sightings.lock().acknowledge(tide.header.acknowledged);
        let (mut pace, now) = (self.pace.lock(), Instant::now());
        pace.on_fetched(&tide.header, tide.announcements.send_timing, now);
        *self.expected.lock() = Expected::after(tide);
        // The probe that has found this tide may have used the turn, and the next ones are rare.
        if super::is_idle_after(tide) {
            pace.renew_turn_to_confirm(now);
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

    fn shown_by_miss(&self, slot: TideNo, sent_at: Instant) -> Shown {
        match self.sightings.lock().shown_since(slot, sent_at) {
            Shown::Absent if self.is_settled(slot) => Shown::InDoubt,
            shown => shown,
        }
    }

    fn look_for_successor(self: Arc<Self>) -> BoxFuture<'static, ()> {
        async move { self.read_manifests().await }.boxed()
    }

    fn first_sealed(&self, slot: TideNo) -> Option<Instant> {
        self.sightings.lock().of(slot).first_sealed
    }

    fn successor_at(&self, tide: TideNo) -> Option<Nonce> {
        successor_at(&self.quorum.own().bucket().known_manifest()?.0, self.id(tide))
    }
}
