//! Keeping the marks advancing, so that a rollback leaves a trace (rule Q27b in `docs/protocol.md`).
//!
//! A round acts on what the round before it has heard. So it needs one round trip, and any number of
//! processes may make rounds with no election: all but the first find their change made, and only read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidemark_bucket::Task;
use tidemark_bucket::timing::DOWN_AFTER;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::continuity::Advance;
use super::marks::Marks;
use super::{Place, Quorum};
use crate::Places;

/// A place that is rolled back by less than twice this may not be seen to have gone back.
const ROUND_INTERVAL: Duration = Duration::from_secs(2);

/// The marks of each place that has answered in this round, by its index.
type Heard = Mutex<BTreeMap<usize, Marks>>;

/// What a keeper knows of one place.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    /// The marks may have changed since they were last seen.
    ReadsFirst,
    /// This keeper has made the last change, and so will probably make the next.
    Writes,
    /// The requests of an earlier round are still in flight.
    Waits,
}

impl Places {
    /// Makes rounds while the places are a quorum, until the task is dropped.
    pub fn keep_marks(&self) -> Task<()> {
        let places = self.clone();
        self.env().spawn(async move {
            loop {
                let quorum = places.until_quorum().await;
                quorum.keep_marks(|| quorum.version() == places.version()).await;
            }
        })
    }
}

impl Quorum {
    /// Makes rounds for as long as these places are in use. A round waits for a slow place, and not for one
    /// that is down.
    pub(super) async fn keep_marks(&self, is_in_use: impl Fn() -> bool) {
        let (heard, mut visits) = (Heard::default(), FuturesUnordered::new());
        let mut turns = vec![Turn::ReadsFirst; self.places().len()];
        while is_in_use() {
            let (began, advance) = (Instant::now(), self.next_round(&heard).map(Arc::new));
            let mut awaited = Vec::new();
            for place in self.places() {
                let turn = std::mem::replace(&mut turns[place.index()], Turn::Waits);
                if turn != Turn::Waits {
                    let advance = advance.clone().filter(|it| it.includes(place));
                    visits.push(visit(place, turn, advance, &heard));
                    awaited.push(place.index());
                }
            }
            loop {
                let limit = if awaited.is_empty() { ROUND_INTERVAL } else { DOWN_AFTER };
                let Ok(Some((index, turn))) = timeout_at(began + limit, visits.next()).await else {
                    break;
                };
                turns[index] = turn;
                awaited.retain(|&it| it != index);
            }
            sleep_until(began + ROUND_INTERVAL).await;
        }
    }

    fn next_round(&self, heard: &Heard) -> Option<Advance> {
        let heard = Vec::from_iter(std::mem::take(&mut *heard.lock()).into_values());
        // Any place may be the only one whose record shows a rollback.
        if heard.len() == self.places().len() {
            return Some(Advance::of_counters(&heard));
        }
        Advance::of_pair(&heard.try_into().ok()?)
    }
}

/// One place's part of a round. Returns its index, and its turn in the next.
async fn visit(
    place: &Place,
    turn: Turn,
    advance: Option<Arc<Advance>>,
    heard: &Heard,
) -> (usize, Turn) {
    let (index, has_changed) = (place.index(), AtomicBool::new(false));
    let mut is_due = advance.is_some();
    if turn == Turn::ReadsFirst || !is_due {
        let Ok(marks) = Marks::read(place.clone()).await else { return (index, Turn::ReadsFirst) };
        let changes = |it: &Arc<Advance>| marks.intact().any(|mark| it.changes(place, mark));
        is_due = advance.as_ref().is_some_and(changes);
        heard.lock().insert(index, marks);
    }
    let Some(advance) = advance.filter(|_| is_due) else { return (index, Turn::ReadsFirst) };
    let update = place.update_mark(|mark| {
        // After a lost race, the change is applied to the rival's mark.
        has_changed.store(advance.changes(place, mark), Relaxed);
        advance.apply(place, mark);
    });
    match update.await {
        Err(error) if !place.is_unsound() => {
            tracing::debug!(place = place.name(), %error, "a place has missed a round of the marks");
            (index, Turn::ReadsFirst)
        }
        _ => {
            heard.lock().insert(index, Marks::last_seen(place.clone()));
            (index, if has_changed.load(Relaxed) { Turn::Writes } else { Turn::ReadsFirst })
        }
    }
}
