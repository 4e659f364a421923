//! The read path.
//!
//! A read first waits until the replica is new enough for it (`freshness`). It then takes its rows
//! and its version under one hold of the lock, which is why the two always agree.
//!
//! A row that is not cached is fetched as of some tide, with the lock released. By then newer tides
//! have come, so it is joined with those too before it is cached and shown (`fetch`).
//!
//! A row that is too large for the cache is streamed instead (`large`, and `exists` for writes).

mod digest;
mod exists;
mod fetch;
mod freshness;
mod large;
mod scan;
mod walk;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::Key;
use tidemark_bucket::format::TideId;
use tidemark_bucket::log::restore_slot;
use tidemark_crdt::{RowKey, RowValue, limits};
use tokio::time::{Instant, timeout_at};

pub use self::digest::Digest;
use self::fetch::Fetched;
pub(crate) use self::large::Found;
use self::large::LargeRows;
pub use self::large::RowPage;
pub use self::scan::{Page, Scan};
pub(crate) use self::walk::wade_for_ever;
use crate::context::ReadContext;
use crate::health::RECENT;
use crate::layers::View;
use crate::memory::{Demand, Priority, charge, cooperate};
use crate::state::{Shared, State};
use crate::{Answer, Call, Error, Replica};

/// A replica that is cut off gives its own disk this long before it calls a row unavailable.
const PATIENCE_WHEN_CUT_OFF: Duration = Duration::from_millis(500);
/// After a file was swept from under a read, it tries again this often until a newer snapshot is in.
const RETRY_EVERY: Duration = Duration::from_millis(250);

/// About the memory that an ordinary row takes as a [`RowValue`], apart from its text.
const ROW_OVERHEAD: usize = 1536;
/// What [`row_memory`] gives for an ordinary row.
pub(crate) const TYPICAL_ROW_MEMORY: usize = 2560;
/// About the memory that the lookup of one key takes while it waits for its blocks.
const LOOKUP_MEMORY: usize = 1024;
/// A cold row is charged as a block, as a row, as a value and as JSON. A batch that has been
/// charged more than this is therefore certain to be too large, and fetches no further row.
const MAX_BATCH_MEMORY: usize = 5 * limits::ANSWER;

impl Replica {
    /// The rows `keys`, all at one version.
    pub async fn read(
        &self,
        keys: &[RowKey],
        call: &Call,
    ) -> Result<Answer<Vec<Option<RowValue>>>, Error> {
        if keys.len() > limits::ROWS {
            return Err(Error::Invalid(format!("a read takes up to {} rows", limits::ROWS)));
        }
        let demand = batch_demand(keys.len(), MAX_BATCH_MEMORY, Priority::Request);
        let mut answer = self.shared.read_rows(keys, call, demand).await?;
        let row = |(found, key): (Found, &RowKey)| match found {
            Found::Row(row) => Ok(row),
            Found::TooLarge => Err(Error::RowTooLarge(key.clone())),
        };
        let rows: Result<_, _> = answer.value.drain(..).zip(keys).map(row).collect();
        rows.map(|rows| answer.map(|_| rows))
    }
}

/// The memory that a read of `rows` rows asks for. `max` does not apply to a read of one row.
pub(crate) fn batch_demand(rows: usize, max: usize, priority: Priority) -> Demand {
    let max = if rows > 1 { max } else { usize::MAX };
    Demand { buffers: rows * LOOKUP_MEMORY, expected: rows * TYPICAL_ROW_MEMORY, max, priority }
}

/// About the memory that `row` takes in an answer: once as a value, and once more as JSON.
pub(crate) fn row_memory(row: &RowValue) -> usize {
    ROW_OVERHEAD + 2 * (row.key.len() + row.size())
}

/// A row that is named many times is still fetched and joined only once.
fn sorted_once_each(keys: &[RowKey]) -> Cow<'_, [RowKey]> {
    if keys.is_sorted_by(|a, b| a < b) {
        return keys.into();
    }
    let mut keys = keys.to_vec();
    keys.sort_unstable();
    keys.dedup();
    keys.into()
}

/// Arranges what was `found` for the sorted `keys` as the rows were `asked` for, unless that is too
/// much. A request of a few kilobytes could otherwise ask for more memory than there is.
async fn one_answer(
    asked: &[RowKey],
    keys: &[RowKey],
    mut found: impl FnMut(usize) -> Result<Found, Error>,
) -> Result<Vec<Found>, Error> {
    let (mut answer, mut size) = (Vec::<Found>::with_capacity(asked.len()), 0);
    let mut first_places = vec![None; keys.len()];
    for key in asked {
        // The row before, so that a read of one row is neither weighed nor turned down.
        let previous = answer.last().and_then(Found::row).map_or(0, RowValue::size);
        cooperate(previous).await;
        size += previous;
        if size > limits::ANSWER {
            return Err(Error::TooLarge);
        }
        let at = keys.partition_point(|other| other < key);
        let first = *first_places[at].get_or_insert(answer.len());
        answer.push(answer.get(first).map_or_else(|| found(at), |it| charged(it.clone()))?);
    }
    Ok(answer)
}

fn charged(found: Found) -> Result<Found, Error> {
    charge(found.row().map_or(0, row_memory)).then_some(found).ok_or(Error::Overloaded)
}

impl Shared {
    /// The rows `asked`, all at one version.
    pub(crate) async fn read_rows(
        &self,
        asked: &[RowKey],
        call: &Call,
        demand: Demand,
    ) -> Result<Answer<Vec<Found>>, Error> {
        let (keys, deadline) = (&*sorted_once_each(asked), call.deadline());
        let max_size = self.config.max_row_size;
        let with_own = |state: &mut State, rows: Vec<Fetched>| {
            let large = keys.iter().zip(&rows).filter(|(_, row)| !row.is_whole());
            let large: Vec<_> = large.map(|(key, _)| key).collect();
            let large = (!large.is_empty()).then(|| Box::new(LargeRows::new(state, large)));
            let whole = rows.into_iter().zip(keys).map(|(fetched, key)| {
                fetched.is_whole().then(|| fetched.beneath(state.shown_layer(key)))
            });
            self.answer(state, call, (whole.collect::<Vec<_>>(), large))
        };
        let attempt = || async {
            let answer = self.with_rows(keys, deadline, with_own).await?;
            let Some(answer) = answer else { return Ok(None) };
            let ((whole, large), mut streamed) = (&answer.value, BTreeMap::new());
            if let Some(large) = large {
                let Some(found) = Box::pin(large.read(self, deadline)).await? else {
                    return Ok(None);
                };
                streamed = found;
            }
            let values = one_answer(asked, keys, |at| match &whole[at] {
                Some(row) => charged(Found::of(&keys[at], row, max_size)),
                None => Ok(streamed.remove(&keys[at]).expect("each large row was read")),
            })
            .await?;
            Ok(Some(answer.map(|_| values)))
        };
        self.read_when_fresh(call, deadline, Some(demand), attempt).await
    }

    /// Runs `attempt` once the replica is new enough for `call`, and again if it gives no answer.
    ///
    /// With a `demand`, it runs within the memory for answers. That is reserved only after the
    /// wait, so a call whose session is far ahead holds none.
    async fn read_when_fresh<T, F: Future<Output = Result<Option<Answer<T>>, Error>>>(
        &self,
        call: &Call,
        deadline: Instant,
        demand: Option<Demand>,
        attempt: impl Fn() -> F,
    ) -> Result<Answer<T>, Error> {
        let mut cold = false;
        loop {
            cold |= self.freshen(call, deadline).await?;
            let read = self.answers.run(demand, deadline, &attempt).await?;
            cold |= read.has_fetched;
            if let Some(answer) = read.value {
                return Ok(Answer { cold, memory: read.memory, ..answer });
            }
        }
    }

    /// Labels `value` as read from `state`. There is no answer if the session is ahead again, as
    /// it is when the own log that it was shown has just been sealed.
    fn answer<T>(&self, state: &State, call: &Call, value: T) -> Option<Answer<T>> {
        let (version, age) = (state.version(), state.health.age()?);
        let session = self.session_at(&version);
        let (stale, memory) = (age > RECENT, self.answers.empty(Priority::Request));
        let answer = Answer { value, version, stale, age, session, cold: false, memory };
        state.has_reached(call.session).then_some(answer)
    }

    /// Runs `read`, which reads from `view`. `None` means that it should be tried with a new view.
    ///
    /// Each try that needs the bucket must be admitted, so retries stay within the limits too.
    pub(crate) async fn read_view<T>(
        &self,
        view: &View,
        deadline: Instant,
        read: impl Future<Output = tidemark_bucket::Result<T>>,
    ) -> Result<Option<T>, Error> {
        let hopeless = !view.snapshot.on_disk && self.is_cut_off(&mut self.lock());
        let limit =
            if hopeless { deadline.min(Instant::now() + PATIENCE_WHEN_CUT_OFF) } else { deadline };
        let result = timeout_at(limit, read).await;
        let was_refused = ReadContext::end_try();
        let error = match result {
            Ok(Ok(value)) => return Ok(Some(value)),
            Ok(Err(_)) if was_refused => return Err(Error::Overloaded),
            Ok(Err(error)) => error,
            Err(_) if !view.snapshot.on_disk && self.is_cut_off(&mut self.lock()) => {
                return Err(Error::Unavailable("the bucket cannot be reached".into()));
            }
            Err(_) => return Err(Error::Timeout),
        };
        match error {
            tidemark_bucket::Error::Gone(key) => {
                self.upkeep_wanted.notify_one();
                if let Key::Tide(term, tide) = key {
                    // Followers that have passed the tide would never notice its loss.
                    let restore = restore_slot(&self.bucket, TideId { term, tide }, true);
                    timeout_at(limit, Box::pin(restore)).await.ok();
                }
            }
            tidemark_bucket::Error::Corrupt { .. } => {
                return Err(Error::Corrupt(error.to_string()));
            }
            _ => {}
        }
        let replaced = |state: &mut State| {
            (!Arc::ptr_eq(state.layers.snapshot(), &view.snapshot)).then_some(())
        };
        self.wait_until(limit.min(Instant::now() + RETRY_EVERY), replaced).await;
        if Instant::now() >= limit {
            return Err(Error::Unavailable(error.to_string()));
        }
        Ok(None)
    }
}
