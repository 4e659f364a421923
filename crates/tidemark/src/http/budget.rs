//! A bound on something that many requests draw from.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// So many requests or bytes. Nobody waits for it: a queue would be one more thing to bound, and
/// a client that is told at once can try another replica.
#[derive(Clone, Debug)]
pub struct Budget {
    used: Arc<AtomicUsize>,
    limit: usize,
}

/// Part of a [`Budget`], given back when dropped.
#[derive(Debug)]
pub struct Share {
    budget: Budget,
    amount: usize,
}

impl Budget {
    /// A budget of `limit` units.
    pub fn new(limit: usize) -> Self {
        Self { used: Arc::default(), limit }
    }

    /// How much is taken.
    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// Takes `amount`, if that much is left.
    pub fn take(&self, amount: usize) -> Option<Share> {
        let mut share = self.empty();
        share.grow(amount).then_some(share)
    }

    /// A share of nothing, which can grow.
    pub fn empty(&self) -> Share {
        Share { budget: self.clone(), amount: 0 }
    }
}

impl Share {
    /// Takes `more`, if that much is left.
    #[must_use]
    pub fn grow(&mut self, more: usize) -> bool {
        let Budget { used, limit } = &self.budget;
        let fits = |used: usize| used.checked_add(more).filter(|total| total <= limit);
        let taken = used.fetch_update(Relaxed, Relaxed, fits).is_ok();
        if taken {
            self.amount += more;
        }
        taken
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.amount, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_come_back_and_a_refusal_takes_nothing() {
        let budget = Budget::new(10);
        let mut share = budget.take(6).unwrap();
        assert!(budget.take(5).is_none());
        assert!(share.grow(4) && !share.grow(1));
        drop(share);
        assert_eq!(budget.used(), 0);
    }
}
