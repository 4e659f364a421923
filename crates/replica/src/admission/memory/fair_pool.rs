//! A memory pool that one token cannot fill.
//!
//! A token takes memory first from a quota of its own, and then from the common pool. So its excess
//! requests wait in its own queue, and delay no other token.
//!
//! An answer may be larger than half of the pool. It then counts as half, so that other tokens keep
//! theirs, and only one such answer exists at a time. Tokens take turns at that.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::pool::{Pool, Share};
use super::turns::{Turn, Turns, while_in_use};
use crate::Caller;

#[derive(Debug)]
pub(super) struct FairPool {
    common: Arc<Pool>,
    half: usize,
    /// The quotas of the tokens that hold memory, or wait for it.
    quotas: Mutex<BTreeMap<Caller, Weak<Pool>>>,
    /// For the one answer that is larger than it counts as.
    oversize: Turns,
}

/// Some bytes of a [`FairPool`]. Dropping the share releases them.
#[derive(Debug)]
pub(super) struct FairShare {
    pool: Arc<FairPool>,
    common: Share,
    quota: Option<(Caller, Share)>,
    oversize: Option<Turn>,
}

impl FairPool {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self {
            common: Pool::new(capacity),
            half: capacity / 2,
            quotas: Mutex::default(),
            oversize: Turns::default(),
        })
    }

    pub fn used(&self) -> usize {
        self.common.used()
    }

    pub fn crowded_above(&self) -> usize {
        self.common.crowded_above()
    }

    /// Whether the pool, or any token's quota, is running out.
    pub fn is_crowded(&self) -> bool {
        self.common.is_crowded()
            || self.quotas.lock().values().filter_map(Weak::upgrade).any(|it| it.is_crowded())
    }

    /// Takes `bytes`, if there is room and nobody waits for it.
    pub fn try_take(self: &Arc<Self>, caller: Option<Caller>, bytes: usize) -> Option<FairShare> {
        let (mut counted, mut quota, mut oversize) = (bytes, None, None);
        if let Some(caller) = caller {
            counted = bytes.min(self.half);
            if counted < bytes {
                oversize = Some(self.oversize.try_take(caller)?);
            }
            quota = Some((caller, self.quota_of(caller).try_take(counted)?));
        }
        let common = self.common.try_take(counted)?;
        Some(FairShare { pool: self.clone(), common, quota, oversize })
    }

    /// Waits until it can take `bytes`. All waiters take the parts in one order, so none deadlocks.
    pub async fn take(self: &Arc<Self>, caller: Option<Caller>, bytes: usize) -> FairShare {
        let (mut counted, mut quota, mut oversize) = (bytes, None, None);
        if let Some(caller) = caller {
            counted = bytes.min(self.half);
            if counted < bytes {
                oversize = Some(self.oversize.take(caller).await);
            }
            quota = Some((caller, self.quota_of(caller).take(counted).await));
        }
        FairShare { pool: self.clone(), common: self.common.take(counted).await, quota, oversize }
    }

    /// Whether `bytes` must wait for the turns of other tokens, and for none of its own token.
    pub fn waits_for_other_tokens(&self, caller: Option<Caller>, bytes: usize) -> bool {
        bytes > self.half && caller.is_some_and(|it| self.oversize.only_others_are_ahead(it))
    }

    fn quota_of(&self, caller: Caller) -> Arc<Pool> {
        let new = || Pool::quota(if caller.must_share { self.half } else { 2 * self.half });
        while_in_use(&mut self.quotas.lock(), caller, new)
    }
}

impl FairShare {
    pub fn size(&self) -> usize {
        self.common.size()
    }

    pub fn is_of(&self, pool: &Arc<FairPool>) -> bool {
        Arc::ptr_eq(&self.pool, pool)
    }

    /// Makes the share cover `bytes`, ahead of the queues. Returns false if there is no room.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let Some((caller, quota)) = &mut self.quota else { return self.common.resize(bytes) };
        let (counted, mut new_turn) = (bytes.min(self.pool.half), None);
        if counted < bytes && self.oversize.is_none() {
            let Some(turn) = self.pool.oversize.try_take(*caller) else { return false };
            new_turn = Some(turn);
        }
        if !(quota.resize(counted) && self.common.resize(counted)) {
            quota.resize(self.common.size());
            return false;
        }
        self.oversize = self.oversize.take().or(new_turn).filter(|_| counted < bytes);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    const GREEDY: Option<Caller> = Some(Caller { token: 1, must_share: true });
    const MODEST: Option<Caller> = Some(Caller { token: 2, must_share: true });

    #[test]
    fn a_token_leaves_half_whatever_the_size_of_its_answers() {
        for size in [1, 7, 50, 51, 1000] {
            let pool = FairPool::new(100);
            let held = Vec::from_iter(from_fn(|| pool.try_take(GREEDY, size)));
            let mut waiting = pin!(pool.take(GREEDY, size));
            assert!(!held.is_empty() && waiting.as_mut().now_or_never().is_none());
            assert!(pool.is_crowded());

            let mut other = pool.try_take(MODEST, 1).unwrap();
            assert!(other.resize(50), "beside answers of {size}");
            drop(held);
            assert!(waiting.now_or_never().is_some());
        }
    }

    #[test]
    fn only_one_answer_is_larger_than_it_counts_as() {
        let pool = FairPool::new(100);
        let mut first = pool.try_take(GREEDY, 1000).unwrap();
        assert!(pool.try_take(MODEST, 51).is_none() && pool.try_take(None, 1000).is_none());
        let mut second = pool.try_take(MODEST, 10).unwrap();
        assert!(!second.resize(51) && pool.used() == 60);
        assert!(first.resize(50) && second.resize(1000));
    }

    #[test]
    fn a_token_that_need_not_share_may_fill_the_pool() {
        let (pool, trusted) = (FairPool::new(100), Some(Caller { token: 3, must_share: false }));
        assert_eq!(Vec::from_iter(from_fn(|| pool.try_take(trusted, 10))).len(), 10);
    }
}
