//! Sending a command's request to the places of a quorum (rule Q2f in `docs/protocol.md`).
//!
//! A command acts on every absence, since a backup that lacks a write looks like any other. So it does
//! without a late place only if both others have the object, or if that place is down (rule Q2d).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::{Result, Task};
use tidemark_places::{Answers, Kind, Place, Quorum, Subset};

use super::Store;

/// No region is this far away, so the only place that never answers sooner counts as late.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);

/// Whether the places that have shown an absence were sound.
pub(super) type Check = Task<Result<()>>;

/// The places that have left some request unanswered.
#[derive(Default)]
pub(super) struct Unheard {
    names: BTreeSet<String>,
    /// Whether one of them was down, and not only late.
    has_down: bool,
    /// Whether one was only late, and may have had what the others lacked.
    has_late: bool,
}

/// How long a store waits for a late place, if fewer than two others have the object.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Patience {
    UntilDown,
    /// See [`Store::impatient`].
    UntilLate,
    /// It does not wait for the place at this index at all, and shows no absence.
    Without(usize),
}

impl Store {
    /// The names of the places that have left some request unanswered.
    pub fn unreached(&self) -> BTreeSet<String> {
        self.unheard.lock().names.clone()
    }

    /// Whether some absence rests on the word of only two places.
    pub(crate) fn has_met_outage(&self) -> bool {
        self.unheard.lock().has_down
    }

    /// The names of the unreached places that are unsound, in any list that this store reads.
    pub fn gone_back(&self) -> BTreeSet<String> {
        let (lists, unreached) = (self.each_list(), self.unreached());
        let places = lists.iter().filter_map(Self::quorum).flat_map(Quorum::places);
        let unsound = places.filter(|it| it.is_unsound() && unreached.contains(it.name()));
        unsound.map(|it| it.name().into()).collect()
    }

    /// Finds out which places of a quorum are unsound or silent, so that no step has to.
    pub(crate) async fn check_places(&self) -> Result<()> {
        let Some(quorum) = self.quorum() else { return Ok(()) };
        // An earlier format has no marks, so each of its places would seem to have been emptied.
        if let Some((manifest, _)) = self.home().known_manifest() {
            manifest.features.require_present_format()?;
        }
        self.retry(|| quorum.unfit_places()).await?;
        let silent = quorum.places().iter().filter(|it| it.is_silent(Kind::Read));
        if let [silent] = Vec::from_iter(silent)[..] {
            self.leave_out(silent);
        }
        Ok(())
    }

    /// Runs `read` with a store that does not wait for the check after each absence, since beside a place
    /// that is down those waits add up to seconds. Runs it again with this store if any check fails.
    pub(crate) async fn checking_later<T, F: Future<Output = T>>(
        &self,
        read: impl Fn(Self) -> F,
    ) -> T {
        let later = Arc::default();
        let hasty = Self { later_checks: Some(Arc::clone(&later)), ..self.clone() };
        let result = Box::pin(read(hasty)).await;
        let checks = std::mem::take(&mut *later.lock());
        match futures::future::try_join_all(checks).await {
            Ok(_) => result,
            Err(_) => Box::pin(read(self.clone())).await,
        }
    }

    /// The same store, for a step of such a `read` that writes what it has found missing.
    pub(crate) fn checking_at_once(&self) -> Self {
        Self { later_checks: None, ..self.clone() }
    }

    async fn confirm_sound(&self, quorum: &Quorum, heard: Subset) -> Result<()> {
        let Some(later) = &self.later_checks else { return quorum.confirm_sound(heard).await };
        let quorum = quorum.clone();
        later.lock().push(self.env().spawn(async move { quorum.confirm_sound(heard).await }));
        Ok(())
    }

    /// The same store, which leaves a late place out. If [`Self::may_have_missed`], nothing that it has
    /// found absent may be reported or acted on.
    pub(crate) fn impatient(&self) -> Self {
        Self { patience: Patience::UntilLate, ..self.clone() }
    }

    /// Whether an [impatient](Self::impatient) store has left out a place that was not down.
    pub(crate) fn may_have_missed(&self) -> bool {
        self.unheard.lock().has_late
    }

    /// If a place is late and not down, a store that never waits for it. That store shows no absence.
    pub(super) fn without_late_place(&self, kind: Kind) -> Option<Self> {
        let is_late = |it: &&Place| it.is_silent_for_any() || self.is_left_out(it);
        let quorum = self.quorum().filter(|_| self.patience == Patience::UntilDown)?;
        let late = quorum.places().iter().filter(is_late).find(|it| !it.is_down(kind))?;
        Some(Self { patience: Patience::Without(late.index()), ..self.clone() })
    }

    /// Waits for a `place` again that has been refilled.
    pub(crate) fn take_back(&self, place: &Place) {
        self.unheard.lock().names.remove(place.name());
        self.left_out.lock().take_if(|index| *index == place.index());
    }

    /// Until another place is silent, only an absence waits for this `place`.
    pub(super) fn leave_out(&self, place: &Place) {
        self.unheard.lock().names.insert(place.name().into());
        *self.left_out.lock() = Some(place.index());
    }

    pub(crate) fn is_left_out(&self, place: &Place) -> bool {
        *self.left_out.lock() == Some(place.index())
    }

    /// Sends `request` to each place of `quorum`, and returns the answers of all but one that is down.
    pub(crate) async fn ask<T, F>(
        &self,
        quorum: &Quorum,
        kind: Kind,
        request: impl Fn(Place) -> F,
    ) -> Result<Vec<(Place, T)>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.ask_for(quorum, kind, request, |_| false).await
    }

    /// As [`Self::ask`]. If any answer `is_found`, the answers need no check. If two are, a late place is
    /// left out too.
    pub(super) async fn ask_for<T, F>(
        &self,
        quorum: &Quorum,
        kind: Kind,
        request: impl Fn(Place) -> F,
        is_found: impl Fn(&T) -> bool,
    ) -> Result<Vec<(Place, T)>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let places = quorum.places();
        let slow = places.iter().filter(|it| it.bucket().min_rtt() > MAX_ROUND_TRIP);
        if let [slow] = Vec::from_iter(slow)[..] {
            self.leave_out(slow);
        }
        let (late, shows_absence) = match self.patience {
            Patience::Without(index) => (Some(index), false),
            _ => (*self.left_out.lock(), true),
        };
        let is_prompt = |place: &Place| late != Some(place.index());
        let patiently = |place: Place| {
            // A command sends hundreds of requests at once, and no client waits for it.
            if is_prompt(&place) && !place.is_silent(kind) && !place.bucket().was_read_throttled() {
                place.note_progress();
            }
            request(place)
        };
        let suffice = |answers: &Answers<T>| {
            places.iter().filter(|it| is_prompt(it)).all(|it| answers.get(it.index()).is_some())
        };
        // The requests to a place that is down keep its outage in mind, so that is waited for only once.
        let (mut answers, mut rest) =
            quorum.ask_with_rest(kind, Subset::ALL, patiently, suffice).await?;
        let found = answers.count(is_found);
        let needs_last = found < quorum.majority() && shows_absence;
        let last = answers.unheard().filter(|_| needs_last).map(|index| &places[index]);
        let is_hurried =
            self.patience == Patience::UntilLate && last.is_some_and(|it| !it.is_down(kind));
        if let Some(last) = last.filter(|it| !is_hurried && !it.is_unsound())
            && let Some(answer) = Box::pin(rest.answer_unless_down(last, &request)).await
        {
            answers.replace(last.index(), answer);
        }
        // The request in flight must go on, since another to that place may wait for its check.
        rest.finish(drop);
        if let Some(last) = last.filter(|_| !answers.is_complete()) {
            if found == 0
                && let Err(why) = self.confirm_sound(quorum, answers.heard()).await
            {
                answers.replace(last.index(), request(last.clone()).await.or(Err(why))?);
            } else if is_hurried {
                self.unheard.lock().has_late = true;
            } else {
                self.unheard.lock().has_down = true;
            }
        }
        if let Some(index) = answers.unheard() {
            self.leave_out(&places[index]);
        }
        Ok(answers.into_pairs().map(|(index, answer)| (places[index].clone(), answer)).collect())
    }
}
