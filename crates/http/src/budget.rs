//! A counting semaphore that never waits.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// A limit on requests or bytes in flight. Nothing waits for a permit: a queue would need a limit
/// too, and a client that is rejected at once can try another replica.
#[derive(Clone, Debug)]
pub struct Budget {
    used: Arc<AtomicUsize>,
    limit: usize,
    /// How much one token has taken, and the most that it may.
    share: Option<(Arc<AtomicUsize>, usize)>,
}

/// Part of a [`Budget`], released when dropped.
#[derive(Debug)]
pub struct Permit {
    budget: Budget,
    amount: usize,
}

impl Budget {
    /// A budget of `limit` units.
    pub fn new(limit: usize) -> Self {
        Self { used: Arc::default(), limit, share: None }
    }

    /// The same budget, for all but writes. It always leaves them a quarter.
    pub fn for_reads(&self) -> Self {
        self.leaving(self.limit.div_ceil(4).min(self.limit.saturating_sub(1)))
    }

    /// The same budget, without the last `reserved` units.
    pub fn leaving(&self, reserved: usize) -> Self {
        Self { limit: self.limit - reserved, ..self.clone() }
    }

    /// The same budget, for a token whose permits `taken` counts. They may have so many `eighths`
    /// of it, or more if there is only one.
    pub(super) fn share_for(&self, taken: &Arc<AtomicUsize>, eighths: usize) -> Self {
        Self {
            share: Some((taken.clone(), self.limit.saturating_mul(eighths) / 8)),
            ..self.clone()
        }
    }

    /// Whether `amount` could be taken now.
    pub fn has_room_for(&self, amount: usize) -> bool {
        let fits_share = self.share.as_ref().is_none_or(|(taken, most)| {
            let taken = taken.load(Relaxed);
            taken == 0 || amount <= most.saturating_sub(taken)
        });
        amount == 0 || fits_share && amount <= self.limit.saturating_sub(self.used())
    }

    /// How much may be taken in all.
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// How much is taken.
    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    /// Takes `amount`, if that much is left.
    pub fn take(&self, amount: usize) -> Option<Permit> {
        let mut permit = self.empty();
        permit.grow(amount).then_some(permit)
    }

    /// An empty permit, which can grow.
    pub fn empty(&self) -> Permit {
        Permit { budget: self.clone(), amount: 0 }
    }
}

impl Permit {
    /// Takes `more`, if that much is left.
    #[must_use]
    pub fn grow(&mut self, more: usize) -> bool {
        let Budget { used, limit, share } = &self.budget;
        if let Some((taken, most)) = share {
            let fits = |taken: usize| {
                taken.checked_add(more).filter(|total| total <= most || taken == self.amount)
            };
            if taken.fetch_update(Relaxed, Relaxed, fits).is_err() {
                return false;
            }
        }
        let fits = |used: usize| used.checked_add(more).filter(|total| total <= limit);
        let taken = used.fetch_update(Relaxed, Relaxed, fits).is_ok();
        if taken {
            self.amount += more;
        } else {
            self.release_share(more);
        }
        taken
    }

    fn release_share(&self, amount: usize) {
        if let Some((taken, _)) = &self.budget.share {
            taken.fetch_sub(amount, Relaxed);
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.amount, Relaxed);
        self.release_share(self.amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_permit_is_released_and_a_refusal_takes_nothing() {
        let budget = Budget::new(10);
        let mut permit = budget.take(6).unwrap();
        assert!(budget.take(5).is_none());
        assert!(permit.grow(4) && !permit.grow(1));
        drop(permit);
        assert_eq!(budget.used(), 0);
    }

    #[test]
    fn reads_leave_a_quarter_for_writes() {
        let budget = Budget::new(8);
        let _reads = budget.for_reads().take(6).unwrap();
        assert!(budget.for_reads().take(1).is_none() && budget.take(2).is_some());
        assert!(Budget::new(1).for_reads().take(1).is_some());
    }

    #[test]
    fn a_token_gets_more_than_half_only_for_a_single_permit() {
        let budget = Budget::new(10);
        let [first, second] = [(); 2].map(|()| budget.share_for(&Arc::default(), 4));
        assert!(first.take(11).is_none() && first.take(10).is_some());
        let _held = [first.take(3).unwrap(), first.take(2).unwrap()];
        assert!(!first.has_room_for(1) && first.take(1).is_none());
        assert!(second.take(5).is_some());
    }
}
