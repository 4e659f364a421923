//! Estimating how long after it was sent an entry can be fetched. No I/O.
//!
//! The delay is measured from the owner's clock to the reader's, so it includes the difference
//! between the two clocks. A reader never observes it directly. A probe that misses gives a lower
//! bound for that entry's delay, and one that finds the entry gives an upper bound.
//!
//! The estimate is the median of all recent bounds of both kinds. At that value, as many entries
//! are known to have been earlier as are known to have been later, whatever the distribution. An
//! entry whose bounds lie on either side has no influence.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// Milliseconds on the reader's clock, or between the two clocks.
pub(super) type Ms = f64;

const MAX_SAMPLES: usize = 160;
/// A reader sends no probe before the estimated time, so it cannot correct an estimate that is far
/// too high. The older samples are dropped when they put it this far above the latest entry's delay.
/// That happens after an entry was held up for long, or after the reader's clock has stood still.
const MAX_OVERESTIMATE: Ms = 500.0;

#[derive(Clone, Debug, Default)]
pub(super) struct DelayEstimator {
    bounds: VecDeque<[Ms; 2]>,
    median: Option<RangeInclusive<Ms>>,
}

impl DelayEstimator {
    /// Where the median delay lies. GETs are timed from the end of the range, which is always a
    /// delay at which an entry was found.
    ///
    /// It is unknown while no recent probe has missed, because the reader may then be any distance
    /// behind.
    pub fn median(&self) -> Option<RangeInclusive<Ms>> {
        self.median.clone()
    }

    /// The delay after which to ask for an entry. A reader that was frozen during a probe has an
    /// upper bound that includes the freeze, and must not stay that far behind.
    pub fn wait(&self) -> Option<Ms> {
        self.median.as_ref().map(|median| median.end().min(median.start() + MAX_OVERESTIMATE))
    }

    /// Notes an entry that was absent at the delay `missed`, if any, and present at `found`.
    pub fn record(&mut self, missed: Option<Ms>, found: Ms) {
        if self.bounds.len() == MAX_SAMPLES {
            self.bounds.pop_front();
        }
        self.bounds.push_back([missed.map_or(Ms::NEG_INFINITY, |at| at.min(found)), found]);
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
