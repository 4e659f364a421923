//! One watch's way through the tides that the replica does not have: the keys of one round are
//! delivered while the next round is fetched.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_bucket::sst::KeyRange;
use tidemark_bucket::{Error, Task};
use tidemark_crdt::{RowKey, Span, TideNo};

use super::Shard;
use super::old_keys::{OldKeys, Round, Wanted};
use crate::admission::memory::Priority;
use crate::shared::Shared;

/// The bytes of lists that a round reads. It reads less after it has had no room for their keys.
const MAX_ROUND_SIZE: usize = 2 << 20;
const MIN_ROUND_SIZE: usize = 32 << 10;

/// Why no keys were listed.
pub(super) enum NotListed {
    /// The log of a live query lacks the next tide, and the watch must be resumed.
    NotLogged,
    /// The tides that the watch needs are gone from the bucket.
    TidesLost,
    /// A request has failed, or there was no memory.
    TryAgain,
}

/// The next changed keys, in key order.
pub(super) struct Listing {
    pub keys: Vec<RowKey>,
    /// Every change up to this tide has now been listed, as far as the last of the keys.
    pub upto: TideNo,
    /// Whether that holds for all further keys too.
    pub is_complete: bool,
}

pub(super) struct CatchUp {
    shared: Arc<Shared>,
    old_keys: Arc<OldKeys>,
    first_key: Vec<u8>,
    /// What is in no round yet.
    left: Wanted,
    /// The round that is being delivered, and the tide up to which no earlier key is left out.
    current: Option<(Round, TideNo)>,
    /// The keys that have been taken out of `current`.
    decoded: VecDeque<RowKey>,
    next: Option<Task<Result<Round, NotListed>>>,
}

impl CatchUp {
    /// Goes through the tides of `span`, and perhaps a few more.
    pub fn new(shared: &Arc<Shared>, span: Span, keys: KeyRange, shard: Shard) -> Self {
        let (old_keys, shared) = (OldKeys::share(&shared.old_keys), shared.clone());
        let (current, decoded, next) = Default::default();
        let first_key = keys.from.clone();
        let left = Wanted { span, last_useful: TideNo::MAX, keys, shard, size: MAX_ROUND_SIZE };
        Self { shared, old_keys, first_key, left, current, decoded, next }
    }

    /// Leaves out the keys below `from`, whose changes up to the tide `upto` have been listed.
    pub fn skip(&mut self, upto: TideNo, from: Vec<u8>) {
        (self.left.last_useful, self.left.keys.from) = (upto, from);
    }

    pub fn is_over(&self) -> bool {
        self.current.is_none() && self.left.span.after >= self.left.span.upto
    }

    /// Whether the next round is on its way, and has not failed.
    pub fn is_fetching(&self) -> bool {
        self.next.is_some()
    }

    /// Up to `max_keys` more keys. Safe to cancel.
    pub async fn next(&mut self, max_keys: usize) -> Result<Listing, NotListed> {
        if self.current.is_none() {
            let fetched = self.fetch().await;
            self.next = None;
            let round = fetched?;
            let upto = self.advance(&round);
            self.current = Some((round, upto));
            if self.left.span.after < self.left.span.upto {
                self.fetch();
            }
        }
        let (round, upto) = self.current.as_mut().expect("a round has just been fetched");
        if self.decoded.is_empty() {
            self.decoded = round.keys.take_some().map_err(|_| NotListed::TidesLost)?.into();
        }
        let keys = self.decoded.drain(..max_keys.min(self.decoded.len())).collect();
        let is_used_up = self.decoded.is_empty() && round.keys.is_empty();
        let listing =
            Listing { keys, upto: *upto, is_complete: is_used_up && round.until.is_none() };
        self.current.take_if(|_| is_used_up);
        Ok(listing)
    }

    /// Sets the next round to begin where `round` ends. Returns the [`Listing::upto`] of its keys.
    fn advance(&mut self, round: &Round) -> TideNo {
        let left = &mut self.left;
        let size = if round.lacked_memory { left.size / 4 } else { left.size * 2 };
        left.size = size.clamp(MIN_ROUND_SIZE, MAX_ROUND_SIZE);
        // The rounds that share the keys among them may have covered different tides.
        left.last_useful = left.last_useful.min(round.upto);
        left.keys.from.clone_from(round.until.as_ref().unwrap_or(&self.first_key));
        let upto = left.last_useful;
        if round.until.is_none() {
            left.span.after = std::mem::replace(&mut left.last_useful, TideNo::MAX);
        }
        upto
    }

    /// The task for the next round, which is started if need be.
    fn fetch(&mut self) -> &mut Task<Result<Round, NotListed>> {
        self.next.get_or_insert_with(|| {
            // Only this task knows the token that the memory counts against.
            let memory = self.shared.answers.empty(Priority::Backlog);
            let round = self.old_keys.clone().round(self.shared.clone(), self.left.clone(), memory);
            self.shared.bucket.env().spawn_background(async move {
                match round.await {
                    Ok(Some(round)) => Ok(round),
                    Ok(None) | Err(Error::Gone(_) | Error::Corrupt { .. }) => {
                        Err(NotListed::TidesLost)
                    }
                    Err(_) => Err(NotListed::TryAgain),
                }
            })
        })
    }
}
