//! Turns the probes of a quorum that every place has missed into [`Absence`]s, on which a reader's age
//! rests (rule Q25 in `docs/protocol.md`).

use tidemark_bucket::format::TideId;
use tidemark_bucket::timing::IDLE_PROBE_INTERVAL;
use tidemark_places::{Answers, Kind, Quorum, Rest, Subset};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::Absence;
use super::requests::{Answer, Request};
use super::sightings::Held;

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
    pub quorum: Quorum,
    pub sender: mpsc::Sender<Absence>,
}

impl Absences {
    /// Judges a probe by its `answers`, once the `rest` of them has come.
    pub fn await_rest(&self, probed: Probed, answers: &Answers<Answer>, rest: Rest<Answer>) {
        let Probed { slot, sent, extent } = probed;
        let mut held = Vec::from_iter(answers.iter().flat_map(|(_, it)| it.both()));
        let (this, heard, unheard) = (self.clone(), answers.heard(), answers.unheard());
        rest.finish(move |further| {
            held.extend(further.iter().flat_map(Answer::both));
            let absence = Absence { slot, at: sent, is_extra: extent == Extent::Extra };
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
                Some(_) if extent != Extent::Pair => env.spawn_detached(async move {
                    if this.quorum.confirm_sound(heard).await.is_ok() {
                        this.sender.try_send(absence).ok();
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
