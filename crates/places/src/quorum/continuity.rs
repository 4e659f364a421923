//! The counters that show whether a place has been emptied or rolled back (rule Q27 in
//! `docs/protocol.md`).
//!
//! Each *round* raises the counter in each sound place's mark, and records there the counters that the
//! others had. A place that was only down is still sound, and counts at once when it returns.
//!
//! A round that has heard only two places raises no counter. The third may have the only record that shows
//! a rollback, and the counter would pass that. Such a round raises a count of that *pair* instead, which
//! no round with another place touches.

use std::collections::BTreeMap;
use std::fmt;

use futures::future::{join_all, try_join_all};
use tidemark_bucket::format::Mark;
use tidemark_bucket::timing::DOWN_AFTER;
use tidemark_bucket::{Error, Result};
use tokio::time::timeout;

use super::marks::Marks;
use super::{Kind, Place, Quorum, Subset};

/// A place whose counter is further behind another's takes no writes.
const MAX_MISSED_ROUNDS: u64 = 2;

/// Why a place that answers reads could not stand in for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfit {
    /// It has been emptied or rolled back, and is not sound.
    GoneBack,
    /// Its counter has missed several rounds in a row.
    TakesNoWrites,
}

impl fmt::Display for Unfit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::GoneBack => "it has been emptied or rolled back, and has yet to catch up",
            Self::TakesNoWrites => "it does not take the compactor's writes",
        })
    }
}

impl Quorum {
    /// Fails unless all of these `places` answer.
    pub(super) async fn read_marks(&self, places: Subset) -> Result<Vec<Marks>> {
        let asked = self.places().iter().filter(|it| places.contains(it.index()));
        let all = try_join_all(Vec::from_iter(asked.cloned().map(Marks::read))).await?;
        Marks::judge(all).await
    }

    /// Makes the `places` of a list that is not in use yet sound. Returns whether they all are.
    ///
    /// It may be repeated at any time: a place that another has a record of gets no new mark.
    pub async fn begin_marks(&self, places: Subset) -> Result<bool> {
        let mut all = self.read_marks(places).await?;
        let begin = async |marks: &Marks| {
            let place = marks.place();
            marks.create().await?;
            place.update_mark(|mark| mark.raise(place.index(), 1)).await
        };
        let new =
            Vec::from_iter(all.iter().filter(|it| it.place().view().record() == 0).map(begin));
        if !try_join_all(new).await?.is_empty() {
            // The second round records counters above 1, which a paused rival may yet store.
            for _ in 0..2 {
                all = self.read_marks(places).await?;
                raise_counters(&all).await?;
            }
        }
        Ok(all.iter().all(Marks::is_sound))
    }

    /// Whether every place is sound. Fails unless all answer.
    pub async fn are_all_sound(&self) -> Result<bool> {
        Ok(self.read_marks(Subset::ALL).await?.iter().all(Marks::is_sound))
    }

    /// What the marks show against any place, by its index.
    pub async fn unfit_places(&self) -> Result<BTreeMap<usize, Unfit>> {
        let answers = self.ask_all(Kind::Read, Marks::read).await?;
        let all = Vec::from_iter(answers.into_pairs().map(|(_, marks)| marks));
        let all = Marks::judge(all).await?;
        let judge = |marks: &Marks| match marks.counter() {
            None => Some(Unfit::GoneBack),
            Some(counter) if counter + MAX_MISSED_ROUNDS < last_round(&all) => {
                Some(Unfit::TakesNoWrites)
            }
            Some(_) => None,
        };
        // A place that is known to be unsound is silent, and may not have been asked.
        let unsound = self.places().iter().filter(|it| it.is_unsound());
        let judged = all.iter().filter_map(|it| Some((it.place().index(), judge(it)?)));
        Ok(unsound.map(|it| (it.index(), Unfit::GoneBack)).chain(judged).collect())
    }
}

/// What one round stores in the marks.
pub(super) struct Advance {
    /// The index and counter of each sound place that was heard.
    counters: Vec<(usize, u64)>,
    addresses: Vec<u64>,
    step: Step,
}

enum Step {
    /// The new counter of each of those places.
    Counter(u64),
    /// The new count of their pair.
    Pair(u64),
}

impl Advance {
    /// A round that raises the counters of the sound places among `all`.
    pub fn of_counters(all: &[Marks]) -> Self {
        Self::new(all, Step::Counter(last_round(all) + 1))
    }

    /// A round between two places, if both are sound.
    pub fn of_pair(pair @ [one, other]: &[Marks; 2]) -> Option<Self> {
        let count = |marks: &Marks, with: &Marks| marks.pair_count(with.place().index());
        Some(Self::new(pair, Step::Pair(count(one, other)?.min(count(other, one)?) + 1)))
    }

    fn new(heard: &[Marks], step: Step) -> Self {
        let sound = Vec::from_iter(heard.iter().filter_map(|it| Some((it.place(), it.counter()?))));
        let counters = sound.iter().map(|(place, counter)| (place.index(), *counter)).collect();
        let addresses =
            sound.iter().filter_map(|(place, _)| place.bucket().address_hash()).collect();
        Self { counters, addresses, step }
    }

    pub fn includes(&self, place: &Place) -> bool {
        self.counters.iter().any(|(index, _)| *index == place.index())
    }

    pub fn changes(&self, place: &Place, mark: &Mark) -> bool {
        let mut new = mark.clone();
        self.apply(place, &mut new);
        new != *mark
    }

    /// Changes a `mark` of `place`, unless that has gone back. It may have done so since it was heard, and
    /// this process may have paused for many rounds.
    pub fn apply(&self, place: &Place, mark: &mut Mark) {
        let is_older = |&(index, counter): &(usize, u64)| match self.step {
            _ if index == place.index() => mark.counter(index) < counter,
            Step::Pair(count) => mark.pair_count(index) + 1 < count,
            Step::Counter(_) => false,
        };
        if !place.is_sound(mark) || self.counters.iter().any(is_older) {
            return;
        }
        self.addresses.iter().for_each(|&it| mark.note_address(it));
        for &(index, counter) in &self.counters {
            mark.raise(index, counter);
            match self.step {
                Step::Counter(round) if index == place.index() => mark.raise(index, round),
                Step::Pair(count) if index != place.index() => mark.raise_pair_count(index, count),
                Step::Counter(_) | Step::Pair(_) => {}
            }
        }
    }
}

/// One round, in those of `all` that are sound.
pub(super) async fn raise_counters(all: &[Marks]) -> Result<()> {
    let advance = Advance::of_counters(all);
    let raise = async |place: &Place| {
        let late = || Error::Unreachable(format!("{} is slow to take a write", place.name()));
        let update = place.update_mark(|mark| advance.apply(place, mark));
        timeout(2 * DOWN_AFTER, update).await.map_err(|_| late())?.map(drop)
    };
    let sound = all.iter().map(Marks::place).filter(|it| advance.includes(it));
    join_all(Vec::from_iter(sound.map(raise))).await.into_iter().collect()
}

pub(super) fn last_round(all: &[Marks]) -> u64 {
    all.iter().flat_map(Marks::intact).map(Mark::last_round).max().unwrap_or(0)
}
