//! Estimates the median delay from sending an entry until it can be fetched. No I/O.
//!
//! The samples are interval-censored: a reader never observes the delay directly. A probe that
//! misses gives a lower bound for that entry's delay, and a probe that hits gives an upper bound.
//! The delay is measured from the owner's clock to the reader's, so it includes the offset between
//! the two clocks, and may be negative.
//!
//! The estimate is the median of all recent bounds, lower and upper together. At that value, as
//! many entries are known to have been earlier as are known to have been later, whatever the
//! distribution. An entry with one bound on each side of the value has no influence.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// Milliseconds: a time on the reader's clock, or a difference from the owner's clock to that.
pub(super) type Ms = f64;

const MAX_SAMPLES: usize = 160;
/// With fewer samples than this, the entries that one stall has delayed can decide the median.
const MIN_SETTLED_SAMPLES: usize = 32;
/// A reader sends no probe before the estimated time, so it cannot correct an estimate that is far
/// too high. All older samples are therefore dropped if the estimate is this far above the latest
/// entry's delay. That happens after one entry was very late, or after the reader's clock has
/// stopped.
const MAX_OVERESTIMATE: Ms = 500.0;

#[derive(Clone, Debug, Default)]
pub(super) struct DelayEstimator {
    /// The lower and upper bound of each recent entry's delay. With no miss, the lower is -∞.
    bounds: VecDeque<[Ms; 2]>,
    median: Option<RangeInclusive<Ms>>,
}

impl DelayEstimator {
    /// The range in which the median delay lies. GETs are timed from the end of the range, which is
    /// always a delay at which some entry was found.
    ///
    /// The median is unknown while no recent probe has missed, because the reader may then be any
    /// distance behind.
    pub fn median(&self) -> Option<RangeInclusive<Ms>> {
        self.median.clone()
    }

    /// The delay after which to fetch an entry. If the reader was paused during a probe, the upper
    /// bound includes the pause. The limit keeps the reader from staying that far behind.
    pub fn fetch_delay(&self) -> Option<Ms> {
        self.median.as_ref().map(|median| median.end().min(median.start() + MAX_OVERESTIMATE))
    }

    /// The least delay at which an entry was found, while there are too few to rely on the median.
    pub fn least_while_unsettled(&self) -> Option<Ms> {
        let hits = (self.bounds.len() < MIN_SETTLED_SAMPLES).then_some(&self.bounds)?;
        hits.iter().map(|&[_, found]| found).reduce(Ms::min)
    }

    /// Records an entry that was absent at the delay `missed`, if any, and present at the delay
    /// `found`.
    pub fn record(&mut self, missed: Option<Ms>, found: Ms) {
        if self.bounds.len() == MAX_SAMPLES {
            self.bounds.pop_front();
        }
        self.bounds.push_back([missed.map_or(Ms::NEG_INFINITY, |at| at.min(found)), found]);
        // There are two bounds for each entry, so the median lies between `lower` and `middle`.
        let mut all: Vec<Ms> = self.bounds.iter().flatten().copied().collect();
        let (below, &mut middle, _) = all.select_nth_unstable_by(self.bounds.len(), Ms::total_cmp);
        let lower = below.iter().copied().fold(Ms::NEG_INFINITY, Ms::max);
        let hits = self.bounds.iter().map(|&[_, found]| found);
        let upper = hits.filter(|&found| found >= middle).fold(Ms::INFINITY, Ms::min);
        if upper > found + MAX_OVERESTIMATE {
            self.bounds.clear();
            return self.record(missed, found);
        }
        self.median = lower.is_finite().then_some(lower..=upper);
    }
}
