//! Learning when an entry can first be fetched.
//!
//! An entry says when it was sent, by its owner's clock. A probe finds it if the probe is sent at
//! least some *offset* later by the reader's clock. That one number takes in the difference
//! between the clocks and the delays of both paths, and none of those is ever known by itself.
//! Each probe only tells on which side of the offset it fell, so the estimate moves in small steps,
//! and the ratio of the steps up and down decides how often a probe sent on time will miss.

/// Milliseconds on the reader's clock, or between the two clocks.
pub(super) type Ms = f64;

/// Timers are no finer than this.
pub(super) const TOLERANCE: Ms = 2.0;

/// So many entries in a row that are far later than expected mean that the path has changed.
const SURPRISES_BELIEVED: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub(super) struct Steps {
    up: Ms,
    down: Ms,
    /// The step doubles once it has gone the same way this many times.
    patience: f64,
}

impl Steps {
    /// Settles where fewer than one probe in a hundred misses.
    pub const RARELY_MISS: Self = Self { up: 8.0, down: 0.02, patience: 60.0 };
    /// Settles where half of the probes miss.
    pub const MEDIAN: Self = Self { up: 0.4, down: 0.4, patience: 3.0 };
}

#[derive(Clone, Debug)]
pub(super) struct Offset {
    steps: Steps,
    /// The estimate. Until `locked`, only an upper bound.
    value: Ms,
    locked: bool,
    /// Lengthens the steps down from the first, rough estimate, until one goes too far.
    searching: bool,
    hits_in_a_row: u32,
    misses_in_a_row: u32,
    surprises: u32,
}

impl Offset {
    pub fn new(steps: Steps) -> Self {
        let (value, locked, searching) = (Ms::INFINITY, false, true);
        Self { steps, value, locked, searching, hits_in_a_row: 0, misses_in_a_row: 0, surprises: 0 }
    }

    pub fn get(&self) -> Option<Ms> {
        self.locked.then_some(self.value)
    }

    pub fn is_searching(&self) -> bool {
        self.searching
    }

    /// A probe sent `delay` after its entry missed. If the bound so far is within `precision` of
    /// that, it is good enough to go by.
    pub fn lock_near(&mut self, delay: Ms, precision: Ms) {
        self.locked |= self.value - delay <= precision;
    }

    /// A probe sent `delay` after its entry found it.
    pub fn hit(&mut self, delay: Ms) {
        if !self.locked || delay < self.value - 8.0 * TOLERANCE {
            self.value = self.value.min(delay);
        } else if delay <= self.value + TOLERANCE {
            let step =
                if self.searching { 3.0 } else { self.steps.down * self.haste(self.hits_in_a_row) };
            self.value -= step;
            (self.hits_in_a_row, self.misses_in_a_row) = (self.hits_in_a_row + 1, 0);
        }
    }

    /// A probe sent `delay` after its entry did not find it.
    pub fn miss(&mut self, delay: Ms) {
        if self.locked && delay >= self.value - TOLERANCE {
            self.value += self.steps.up * self.haste(self.misses_in_a_row);
            (self.hits_in_a_row, self.misses_in_a_row) = (0, self.misses_in_a_row + 1);
            self.searching = false;
        }
    }

    /// Notes whether an entry was far later than expected. One slow PUT says nothing of the next,
    /// but a run of them starts the search again.
    pub fn surprise(&mut self, surprised: bool) {
        self.surprises = if surprised { self.surprises + 1 } else { 0 };
        if self.surprises == SURPRISES_BELIEVED {
            self.forget();
        }
    }

    /// Starts the search again.
    pub fn forget(&mut self) {
        *self = Self::new(self.steps);
    }

    fn haste(&self, in_a_row: u32) -> f64 {
        (f64::from(in_a_row) / self.steps.patience).exp2().min(32.0)
    }
}
