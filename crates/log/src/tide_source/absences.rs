//! Turns the probes of a quorum that every place has missed into [`Absence`]s, on which a reader's age
//! rests (rule Q25 in `docs/protocol.md`).
//!
//! A slow place cannot be waited for, or it would make every answer stale. But one of the other two may
//! have forgotten a tide that only the slow one has. So their word counts for good only once both have
//! got that tide.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_bucket::format::TideId;
use tidemark_bucket::timing::IDLE_PROBE_INTERVAL;
use tidemark_crdt::TideNo;
use tidemark_places::{Answers, Kind, Quorum, Rest, Subset};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::requests::{Answer, Request};
use super::sightings::Held;
use super::{Absence, Basis};

/// The checks of an absence are over before this many further tides have come.
const MAX_RECENT_SLOTS: usize = 128;

/// A probe whose first answers have come.
#[derive(Clone, Copy)]
pub(super) struct Probed {
    pub slot: TideId,
    pub sent: Instant,
    pub extent: Extent,
}

/// Whom a probe was meant for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Extent {
    /// Two places.
    Pair,
    /// All three.
    All,
    /// All three, and the reader's next probe is far off.
    AllRarely,
    /// All three, and the reader does not know of it.
    Extra,
}

#[derive(Clone)]
pub(super) struct Absences {
    quorum: Quorum,
    sender: mpsc::Sender<Absence>,
    recent: Arc<Mutex<Recent>>,
}

#[derive(Default)]
struct Recent {
    /// The places that have shown each tide.
    holders: BTreeMap<TideNo, Subset>,
    /// The absences that have left a slow place out, each with the two places that have answered.
    unproven: VecDeque<(Absence, Subset)>,
}

impl Recent {
    fn have_all(&self, places: Subset, tide: TideNo) -> bool {
        self.holders.get(&tide).is_some_and(|&holders| holders.union(places) == holders)
    }
}

impl Absences {
    pub fn new(quorum: Quorum, sender: mpsc::Sender<Absence>) -> Self {
        Self { quorum, sender, recent: Arc::default() }
    }

    /// Notes what some places have shown of `tide` and its twin, and passes on the absences that waited for that.
    pub fn note_holders(&self, tide: TideNo, answers: &[(usize, [Held; 2])]) {
        let has_tide = |held: &[Held; 2]| held.iter().any(|it| matches!(it, Held::Tide(_)));
        let new = Subset::from_iter(answers.iter().filter(|it| has_tide(&it.1)).map(|it| it.0));
        let recent = &mut *self.recent.lock();
        let before = recent.holders.get(&tide).copied().unwrap_or_default();
        let holders = before.union(new);
        if holders == before {
            return;
        }
        recent.holders.insert(tide, holders);
        if recent.holders.len() > MAX_RECENT_SLOTS {
            recent.holders.pop_first();
        }
        recent.unproven.retain(|&(absence, heard)| {
            let have_got_it = holders.union(heard) == holders && before.union(heard) != before;
            let is_upheld = have_got_it && absence.slot.tide == tide;
            if is_upheld {
                let upheld = Absence { is_extra: false, basis: Basis::Upheld, ..absence };
                self.sender.try_send(upheld).ok();
            } else if have_got_it && absence.slot.tide == tide + 1 {
                self.sender.try_send(Absence { basis: Basis::Pair, ..absence }).ok();
            }
            !is_upheld
        });
    }

    /// Passes on an `absence` that the two sound places which were `heard` have shown without the `third`.
    fn send_without(&self, third: usize, absence: Absence, heard: Subset) {
        let (mut recent, tide) = (self.recent.lock(), absence.slot.tide);
        if self.quorum.places()[third].is_down(Kind::TideRead) || recent.have_all(heard, tide) {
            self.sender.try_send(absence).ok();
            return;
        }
        if recent.have_all(heard, tide.saturating_sub(1)) {
            self.sender.try_send(Absence { basis: Basis::Pair, ..absence }).ok();
        }
        if recent.unproven.len() == MAX_RECENT_SLOTS {
            recent.unproven.pop_front();
        }
        recent.unproven.push_back((absence, heard));
    }

    /// Judges a probe by its `answers`, once the `rest` of them has come.
    pub fn await_rest(&self, probed: Probed, answers: &Answers<Answer>, rest: Rest<Answer>) {
        let Probed { slot, sent, extent } = probed;
        let mut held = Vec::from_iter(answers.iter().flat_map(|(_, it)| it.both()));
        let (this, heard, unheard) = (self.clone(), answers.heard(), answers.unheard());
        rest.finish(move |further| {
            held.extend(further.iter().flat_map(Answer::both));
            let is_extra = extent == Extent::Extra;
            let absence = Absence { slot, at: sent, is_extra, basis: Basis::Everyone };
            let env = this.quorum.env().clone();
            if held.iter().any(|&it| it != Held::Nothing) {
                // A tide that was just landing takes the reader another round trip, in which its age
                // would pass a second.
                let is_landing = held.contains(&Held::Nothing) && !held.contains(&Held::Seal);
                if is_landing && extent == Extent::AllRarely {
                    env.spawn_detached(this.probe(TideId { tide: slot.tide + 1, ..slot }));
                }
                return;
            }
            match unheard.filter(|_| further.is_empty()) {
                None => drop(this.sender.try_send(absence)),
                Some(third) if extent != Extent::Pair => env.spawn_detached(async move {
                    if this.quorum.confirm_sound(heard).await.is_ok() {
                        this.send_without(third, absence, heard);
                    }
                }),
                Some(_) => {}
            }
        });
    }

    /// While a place is silent, an absence also waits for its checks. An idle reader's age would then pass
    /// a second, so its probe of `slot` is followed by more before the next is due. Those ask for
    /// the next slot too, since `slot` may be filled in some place by the time that they arrive.
    pub fn make_up_for_checks(&self, slot: TideId) {
        if !self.quorum.places().iter().any(|it| it.is_silent(Kind::TideRead)) {
            return;
        }
        for delay in [0, 1, 2].map(|third| IDLE_PROBE_INTERVAL * third / 3) {
            let (this, next) = (self.clone(), TideId { tide: slot.tide + 1, ..slot });
            self.quorum.env().spawn_detached(async move {
                sleep(delay).await;
                futures::join!(this.clone().probe(slot), this.probe(next));
            });
        }
    }

    /// Finds out whether every place lacks `slot`.
    async fn probe(self, slot: TideId) {
        let probed = Probed { slot, sent: Instant::now(), extent: Extent::Extra };
        let head = |place| Request::Head.send(place, slot);
        let asked =
            self.quorum.ask_with_rest(Kind::TideRead, Subset::ALL, head, Answers::are_majority);
        if let Ok((answers, rest)) = asked.await {
            self.await_rest(probed, &answers, rest);
        }
    }
}
