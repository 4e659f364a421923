//! The counters that show whether a place has been emptied or rolled back (rule Q27 in
//! `docs/protocol.md`).
//!
//! In each *round* the compactor raises the counter in each sound place's mark, and records there the
//! counters that the others had. A place that was only down is still sound, and counts at once when it
//! returns.

use std::collections::BTreeMap;
use std::fmt;

use futures::future::{join_all, try_join_all};
use tidemark_bucket::format::Mark;
use tidemark_bucket::{Error, Result};
use tokio::time::timeout;

use super::marks::Marks;
use super::place::DOWN_AFTER;
use super::{Kind, Place, Quorum, Subset};

/// A place whose counter is further behind another's takes no writes.
const MAX_MISSED_ROUNDS: u64 = 2;

/// Why a place that answers reads could not stand in for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfit {
    /// It has been emptied or rolled back, and is not sound.
    GoneBack,
    /// The compactor has failed to raise its counter several times in a row.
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
        all.iter().for_each(Marks::conclude);
        Ok(all)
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
        all.iter().for_each(Marks::conclude);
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

/// One round, in those of `all` that are sound.
pub(super) async fn raise_counters(all: &[Marks]) -> Result<()> {
    let sound = all.iter().filter_map(|it| Some((it.place(), it.counter()?)));
    let (sound, round) = (Vec::from_iter(sound), last_round(all) + 1);
    let raise = async |&(place, _): &(&Place, u64)| {
        let change = |mark: &mut Mark| {
            if place.is_sound(mark) {
                for (other, counter) in &sound {
                    mark.raise(other.index(), *counter);
                    other.bucket().address_hash().into_iter().for_each(|it| mark.note_address(it));
                }
                mark.raise(place.index(), round);
            }
        };
        let late = || Error::Unreachable(format!("{} is slow to take a write", place.name()));
        timeout(2 * DOWN_AFTER, place.update_mark(change)).await.map_err(|_| late())?.map(drop)
    };
    join_all(Vec::from_iter(sound.iter().map(raise))).await.into_iter().collect()
}

pub(super) fn last_round(all: &[Marks]) -> u64 {
    all.iter().flat_map(Marks::intact).flat_map(|it| &it.counters).copied().max().unwrap_or(0)
}
