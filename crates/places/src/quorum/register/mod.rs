//! The manifest of a quorum: a register that is kept by CASPaxos (rules Q9 and Q10 in
//! `docs/protocol.md`).
//!
//! A bucket cannot run an acceptor's code. So the proposer reads a place's *vote*, decides as the
//! acceptor would, and stores the result by compare-and-swap. A swap has four steps:
//!
//! 1. [Read the votes](Quorum::read_votes), and pick a higher ballot.
//! 2. [Promise](Quorum::promise) it in every place but a silent one. Usual Paxos needs only two
//!    promises, but here one place may have forgotten its vote.
//! 3. Change the manifest with the highest ballot, and have two places accept it. It is then
//!    [chosen](Quorum::choose).
//! 4. [Publish](Quorum::publish) it under each place's manifest key. Readers look only there.
//!
//! Each list of places has votes of its own. They choose nothing after the manifest that names the
//! next list (rule Q22).
//!
//! `rules` has the decisions, without I/O, and `votes` sends them to one place.

mod moves;
mod recover;
mod rules;
#[cfg(test)]
mod tests;
mod votes;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_bucket::format::{Ballot, Manifest, Vote};
use tidemark_bucket::{Backoff, Bucket, Error, ObjectKey, Register, Result, Task};
use tokio::time::{Instant, timeout};

use self::rules::Request;
use self::votes::Held;
use super::fence::FENCE_DELAY;
use super::{Answers, Clients, Kind, Place, Purpose, Quorum};

/// The longest wait for a rival's swap. It is time for a few round trips to the other side of the
/// world, on new connections.
const RIVAL_TIMEOUT: Duration = Duration::from_millis(1500);
/// Any other swap waits this much longer for a takeover, since the tides have stopped meanwhile.
const TAKEOVER_HEAD_START: Duration = Duration::from_secs(2);
/// The pause before another look at a rival's swap, and after being outbid.
const RIVAL_BACKOFF: Backoff = Backoff::from_millis(100);
/// A ballot's priority, unless it is a takeover's.
const USUAL_PRIORITY: u8 = 0;
/// Hundreds of replicas may make swaps of up to this priority at once.
const CROWDED_PRIORITY: u8 = 1;
/// The most that the first place's promise is waited for alone, besides a round trip.
const FIRST_PROMISE_PATIENCE: Duration = Duration::from_secs(1);
/// The most that the nearest place's manifest is waited for, besides a round trip.
const NEARBY_PATIENCE: Duration = Duration::from_millis(300);

/// The votes, as they were read or stored at some time.
pub struct Votes {
    key: ObjectKey,
    /// What the process knew before it read them.
    known: Arc<Manifest>,
    held: Answers<Held>,
    /// The vote of a slow place that has been read, and has not answered since.
    earlier: Option<Vote>,
    /// A second read, which waits for the slow place that this one has left out.
    patient: Option<Task<Result<Votes>>>,
}

/// A ballot that every place of rule Q2 has promised.
pub struct Promise {
    ballot: Ballot,
    found: Arc<Manifest>,
    votes: Votes,
}

impl Votes {
    fn intact(&self) -> impl Iterator<Item = &Vote> {
        self.held.iter().filter_map(|(_, held)| held.vote.as_ref())
    }

    /// The manifest with the highest ballot. Halts the process if that does not follow the one that
    /// it knew (rule Q18).
    fn newest(&self, bucket: &Bucket) -> Result<Arc<Manifest>> {
        if self.intact().count() < self.held.majority() {
            let error = Error::corrupt(self.key, "it is damaged, and only one other place answers");
            return Err(error).inspect_err(Error::raise_alarm);
        }
        match rules::newest(self.intact().chain(&self.earlier), &self.known) {
            Err(_) if !self.held.is_complete() && self.earlier.is_none() => {
                let why = "two places have old votes, and the third does not answer";
                Err(Error::Unreachable(why.into()))
            }
            newest => newest.inspect_err(|error| bucket.halt_if_fatal(error)),
        }
    }
}

impl Quorum {
    /// A recent manifest. Usually only the nearest place is asked.
    pub async fn nearby_manifest(&self) -> Result<Arc<Manifest>> {
        let newest = self.newest();
        let nearest = newest.nearest(Kind::Read)[0];
        let read = nearest.bucket().published_manifest();
        match timeout(NEARBY_PATIENCE + nearest.distance(), read).await {
            Ok(Ok(Some(_))) => self.known_manifest(),
            _ => self.read_manifests(|_| false).await,
        }
    }

    /// Reads the manifests if no majority of these places is sound. Their marks may have been swept
    /// after a move that this process has missed, and then no 404 leads it to the manifest.
    pub async fn look_for_later_list(&self) {
        let sound = self.places().iter().filter(|it| !it.is_unsound());
        if sound.count() < self.majority() {
            self.read_manifests(|it| it.places.version > self.version).await.ok();
        }
    }

    /// The newest manifest that any place of rule Q2 has published, in the list that it names. For
    /// one that `suffices`, the first two answers are enough.
    pub async fn read_manifests(
        &self,
        suffices: impl Fn(&Manifest) -> bool,
    ) -> Result<Arc<Manifest>> {
        let suffice = |answers: &Answers<_>| {
            answers.are_majority() && self.known_manifest().is_ok_and(|it| suffices(&it))
        };
        let read = |place: Place| async move { place.bucket().published_manifest().await };
        loop {
            let asked = self.newest();
            let answers = asked.ask_for_absence(Kind::Read, Purpose::Observe, read, suffice).await;
            let known = self.known_manifest()?;
            if known.places.version == asked.version {
                return answers.map(|_| known);
            }
        }
    }

    pub(super) fn known_manifest(&self) -> Result<Arc<Manifest>> {
        self.own().bucket().known_manifest().map(|(known, _)| known).ok_or(Error::NoDatabase)
    }

    /// Step 1 of a swap. It disturbs nobody, and may be done early.
    pub async fn read_votes(&self) -> Result<Votes> {
        self.read_votes_to(Purpose::Prepare).await
    }

    /// As [`Self::read_votes`], but a slow place is waited for only before step 3. So the promise can be won
    /// during that wait. This is for a takeover, which other swaps do not outbid meanwhile.
    pub async fn read_votes_in_haste(&self) -> Result<Votes> {
        let (mut votes, quorum) = (self.read_votes_to(Purpose::Glance).await?, self.clone());
        if !votes.held.is_complete() {
            votes.patient = Some(self.env().spawn(async move { quorum.read_votes().await }));
        }
        Ok(votes)
    }

    async fn read_votes_to(&self, purpose: Purpose) -> Result<Votes> {
        let known = self.known_manifest()?;
        if known.places.version != self.version {
            return Err(Error::Unreachable("the database has moved to other places".into()));
        }
        let key = ObjectKey::Vote(self.version);
        let read = |place: Place| async move { Held::read(place.bucket(), key).await };
        Ok(Votes {
            key,
            known,
            held: self.ask_for_absence(Kind::Read, purpose, read, |_| false).await?,
            earlier: None,
            patient: None,
        })
    }

    /// Halts the process if the votes have gone back. A place that is behind is normal, but a
    /// rollback of all places must not be healed over.
    pub async fn check_votes(&self) -> Result<()> {
        self.read_votes().await?.newest(self.own().bucket()).map(drop)
    }

    /// Deals with a swap whose proposer may have died: publishes its manifest if that is chosen, and
    /// otherwise begins the wait that a later swap of this process owes it.
    pub async fn notice_abandoned_swap(&self) -> Result<()> {
        let votes = self.read_votes().await?;
        if let Some(rival) = rules::unfinished(votes.intact()) {
            self.first_seen(rival);
        }
        match self.chosen_if(&votes, |it| it.rank() > votes.known.rank()).await {
            Some(chosen) => self.learn_and_publish(chosen).await,
            None => Ok(()),
        }
    }

    /// When to give up on the swap of at least this `priority` that `votes` show between its steps.
    pub fn rival_deadline(&self, votes: &Votes, priority: u8) -> Option<Instant> {
        let rival = rules::unfinished(votes.intact()).filter(|it| it.priority >= priority)?;
        Some(self.first_seen(rival) + self.rival_timeout())
    }

    /// A takeover that does without a place also waits for its fence.
    fn rival_timeout(&self) -> Duration {
        let has_silent_place = self.places().iter().any(Place::is_silent_for_any);
        RIVAL_TIMEOUT + FENCE_DELAY * u32::from(has_silent_place)
    }

    /// The `usual` place, unless `votes` show that an unfinished swap has reached only others.
    pub fn reached_by_rival<'a>(&'a self, votes: &Votes, usual: &'a Place) -> &'a Place {
        let Some(rival) = rules::unfinished(votes.intact()) else { return usual };
        let promised = |it: &Place| Some(votes.held.get(it.index())?.vote.as_ref()?.promised);
        [usual]
            .into_iter()
            .chain(self.places())
            .find(|it| promised(it) == Some(rival))
            .unwrap_or(usual)
    }

    /// The manifest that `votes` show to be chosen (rule Q34), if it `matters`.
    async fn chosen_if<'a>(
        &self,
        votes: &'a Votes,
        matters: impl Fn(&Manifest) -> bool,
    ) -> Option<&'a Arc<Manifest>> {
        let firm = votes.held.iter().filter_map(|(index, held)| Some((index, held.firm_vote()?)));
        let (chosen, acceptors) =
            rules::chosen(firm, self.majority()).filter(|it| matters(it.0))?;
        let are_all = self.places().iter().all(|it| acceptors.contains(it.index()));
        let is_certain =
            are_all || *chosen == votes.known || self.confirm_sound(acceptors).await.is_ok();
        is_certain.then_some(chosen)
    }

    async fn learn_and_publish(&self, chosen: &Arc<Manifest>) -> Result<()> {
        self.own().bucket().learn_manifest(chosen)?;
        self.publish(chosen).await
    }

    /// When this process first saw the swap of `rival` between its steps.
    fn first_seen(&self, rival: Ballot) -> Instant {
        let mut seen = self.clients.unfinished_swap.lock();
        seen.take_if(|(ballot, _)| *ballot != rival);
        seen.get_or_insert((rival, Instant::now())).1
    }

    /// Step 2. Returns `None` if this swap is outbid, or if the votes already show a chosen manifest
    /// that it cannot `follow`. That one is then published, and no rival is disturbed.
    pub async fn promise(
        &self,
        votes: Votes,
        priority: u8,
        can_follow: impl Fn(&Manifest) -> bool,
    ) -> Result<Option<Promise>> {
        let is_ours = votes.key == ObjectKey::Vote(self.version);
        let votes = if is_ours { votes } else { self.read_votes().await? };
        let votes = self.wait_for_turn_to_swap(votes, priority).await?;
        self.promise_now(votes, priority, Duration::ZERO, can_follow, || ()).await
    }

    /// As [`Self::promise`], for a caller that has itself waited for any rival. The store is expected
    /// to hold each PUT up for `put_delay`. Calls `on_turn` unless a rival has won the first place.
    pub async fn promise_now(
        &self,
        mut votes: Votes,
        priority: u8,
        put_delay: Duration,
        can_follow: impl Fn(&Manifest) -> bool,
        on_turn: impl FnOnce(),
    ) -> Result<Option<Promise>> {
        if votes.intact().all(|vote| vote.accepted.is_none()) {
            self.announce_move(&votes.newest(self.own().bucket())?).await?;
        }
        let can_follow = |it: &Manifest| it.places.version == self.version && can_follow(it);
        if let Some(chosen) = self.chosen_if(&votes, |it| !can_follow(it)).await {
            return self.learn_and_publish(chosen).await.map(|()| None);
        }
        let ballot = rules::next_ballot(votes.intact(), priority, self.env().random());
        if priority <= CROWDED_PRIORITY && !self.promise_first(&mut votes, ballot, put_delay).await
        {
            return Ok(self.give_way().await);
        }
        on_turn();
        let is_lost = |answers: &Answers<Held>| answers.count(|it| it.outbids(ballot)) > 0;
        let promised = self.send(&votes, Request::Promise(ballot), is_lost).await?;
        votes.earlier = promised.unheard().and_then(|index| votes.held.get(index)?.vote.clone());
        votes.held = promised;
        if is_lost(&votes.held) {
            return Ok(self.give_way().await);
        }
        let found = votes.newest(self.own().bucket())?;
        Ok(Some(Promise { ballot, found, votes }))
    }

    /// Step 3. Returns the manifest that is chosen: what `change` makes of the current one, or else
    /// that one itself, since its own proposer may have died before publishing it.
    ///
    /// Returns `None`, after a pause, if this swap was outbid. Its change may be chosen all the same.
    pub async fn choose(
        &self,
        Promise { ballot, mut found, mut votes }: Promise,
        change: impl FnOnce(&Manifest) -> Option<Manifest>,
    ) -> Result<Option<Arc<Manifest>>> {
        // The promise may be from before a move.
        if votes.key != ObjectKey::Vote(self.version) {
            return Ok(None);
        }
        if let Some((patient, slow)) = votes.patient.take().zip(votes.held.unheard())
            && let Some(held) = patient.await?.held.get(slow)
        {
            if held.outbids(ballot) {
                return Ok(self.give_way().await);
            }
            votes.earlier.clone_from(&held.vote);
            found = votes.newest(self.own().bucket())?;
        }
        let changed = (found.places.version == self.version).then(|| change(&found));
        let new = changed.flatten().map_or(found, Arc::new);
        let request = Request::Accept(ballot, new.clone());
        let is_chosen = |answers: &Answers<Held>| {
            let acceptors = answers.iter().filter(|(_, held)| held.grants(&request));
            let sound = acceptors.filter(|&(index, _)| self.places()[index].seems_sound());
            sound.count() >= answers.majority()
        };
        let answers = self.send(&votes, request.clone(), is_chosen).await?;
        if !is_chosen(&answers) {
            return Ok(self.give_way().await);
        }
        self.own().bucket().learn_manifest(&new)?;
        for (index, damaged) in votes.held.into_pairs().filter(|(_, it)| it.vote.is_none()) {
            let bucket = self.places()[index].bucket().clone();
            let chosen = Vote { promised: ballot, accepted: Some((ballot, new.clone())) };
            let replace = async move { drop(damaged.raise_to(&bucket, votes.key, &chosen).await) };
            self.env().spawn_detached(replace);
        }
        Ok(Some(new))
    }

    /// Step 4. Returns once two places have the chosen `manifest`, or a later one.
    pub async fn publish(&self, manifest: &Arc<Manifest>) -> Result<()> {
        let publish = |place: Place| {
            let manifest = manifest.clone();
            async move { place.bucket().publish_manifest(&manifest).await }
        };
        self.store_in_two(Kind::Write, publish).await
    }

    async fn send(
        &self,
        votes: &Votes,
        request: Request,
        suffice: impl Fn(&Answers<Held>) -> bool,
    ) -> Result<Answers<Held>> {
        // A loser that went on raising its promise would make the winner's requests conflict.
        let waiting = Arc::new(());
        let send = |place: Place| {
            let (last_seen, request) = (votes.held.get(place.index()).cloned(), request.clone());
            let (key, waiting) = (votes.key, Arc::downgrade(&waiting));
            let is_wanted = move || waiting.strong_count() > 0;
            async move {
                let held = Held::apply(place.bucket(), key, last_seen, &request, is_wanted).await?;
                // A vote that was rolled back may have forgotten a higher promise (rule Q34).
                if matches!(request, Request::Accept(..)) && held.grants(&request) {
                    place.note_progress();
                    place.check().await?;
                }
                Ok(held)
            }
        };
        match request {
            // Rivals would outbid a promise that waited. The votes were read with that patience.
            Request::Promise(_) => {
                self.ask_for_absence(Kind::Promise, Purpose::Observe, send, suffice).await
            }
            Request::Accept(..) => self.ask_until(Kind::Write, send, suffice).await,
        }
    }

    /// Tries once to promise `ballot` in the first place that answers that. Of all who have read the
    /// same vote there, one wins, and the others then disturb no other place.
    async fn promise_first(&self, votes: &mut Votes, ballot: Ballot, put_delay: Duration) -> bool {
        let request = Request::Promise(ballot);
        for place in self.places().iter().filter(|it| !it.is_silent(Kind::Promise)) {
            let Some(held) = votes.held.get(place.index()).filter(|it| it.vote.is_some()) else {
                continue;
            };
            let once = held.clone().race(place.bucket(), votes.key, &request);
            let patience = FIRST_PROMISE_PATIENCE + place.distance() + 2 * put_delay;
            if let Ok(Ok((held, has_won))) = timeout(patience, once).await {
                votes.held.replace(place.index(), held);
                return has_won;
            }
        }
        true
    }

    /// Returns later votes if another swap, of at least this `priority`, is between its steps.
    async fn wait_for_turn_to_swap(&self, mut votes: Votes, priority: u8) -> Result<Votes> {
        let mut awaited = None::<(Ballot, Instant)>;
        while let Some(rival) =
            rules::unfinished(votes.intact()).filter(|it| it.priority >= priority)
        {
            awaited.take_if(|(ballot, _)| *ballot != rival);
            let yields = priority == USUAL_PRIORITY && rival.priority > priority;
            let limit = self.rival_timeout() + TAKEOVER_HEAD_START * u32::from(yields);
            let deadline =
                || (rival, self.first_seen(rival) + limit + self.env().jittered(limit / 4));
            if Instant::now() >= awaited.get_or_insert_with(deadline).1 {
                break;
            }
            RIVAL_BACKOFF.wait(self.env()).await;
            votes = self.read_votes().await?;
        }
        Ok(votes)
    }

    async fn give_way<T>(&self) -> Option<T> {
        metrics::counter!("tidemark_swaps_outbid_total").increment(1);
        RIVAL_BACKOFF.wait(self.env()).await;
        None
    }

    /// All four steps, for a manifest that replaces the generation before its own.
    async fn swap(&self, new: Manifest) -> Result<Option<Arc<Manifest>>> {
        let votes = self.read_votes().await?;
        let can_follow = |chosen: &Manifest| chosen.generation < new.generation;
        let Some(promise) = self.promise(votes, USUAL_PRIORITY, can_follow).await? else {
            return Ok(None);
        };
        let mut is_ours = false;
        let change =
            |found: &Manifest| rules::next_generation(found, new).inspect(|_| is_ours = true);
        let Some(chosen) = self.choose(promise, change).await? else { return Ok(None) };
        self.publish(&chosen).await?;
        Ok(is_ours.then_some(chosen))
    }
}

/// Every client of a database's places holds this.
pub(super) struct QuorumRegister(pub Arc<Clients>);

impl QuorumRegister {
    fn of(&self, caller: &Bucket) -> Quorum {
        let (known, _) = caller.known_manifest().expect("a manifest has named the quorum");
        self.0.quorum(&known.places, 0, caller)
    }
}

impl Register for QuorumRegister {
    fn read<'a>(&'a self, caller: &'a Bucket) -> BoxFuture<'a, Result<()>> {
        async move { self.of(caller).read_manifests(|_| false).await.map(drop) }.boxed()
    }

    fn check_votes<'a>(&'a self, caller: &'a Bucket) -> BoxFuture<'a, Result<()>> {
        async move { self.of(caller).check_votes().await }.boxed()
    }

    fn swap<'a>(
        &'a self,
        caller: &'a Bucket,
        new: Manifest,
    ) -> BoxFuture<'a, Result<Option<Arc<Manifest>>>> {
        async move { self.of(caller).swap(new).await }.boxed()
    }
}
