//! The seeded random number generator behind every choice in a run.

use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// A stream of random choices that is the same on every machine.
#[derive(Debug)]
pub struct SimRng(Mutex<Xoshiro256PlusPlus>);

impl SimRng {
    /// The stream for `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)))
    }

    /// An independent stream, so that one part's choices do not shift another's.
    pub fn fork(&self) -> Self {
        Self::new(self.bits())
    }

    /// 64 random bits.
    pub fn bits(&self) -> u64 {
        self.0.lock().random()
    }

    /// True with this probability.
    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.lock().random::<f64>() < probability
    }

    /// A number from 0 up to, but not including, `bound`.
    pub fn below(&self, bound: usize) -> usize {
        self.0.lock().random_range(0..bound)
    }

    /// One of `choices`.
    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// A duration drawn uniformly from `range`, in milliseconds.
    pub fn millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.0.lock().random_range(range))
    }

    /// A number whose logarithm is normally distributed, by the Box-Muller transform.
    pub fn lognormal(&self, median: f64, sigma: f64) -> f64 {
        let (radius, angle): (f64, f64) = self.0.lock().random();
        let normal = (-2.0 * (1.0 - radius).ln()).sqrt() * (std::f64::consts::TAU * angle).cos();
        median * (sigma * normal).exp()
    }

    /// A duration of up to 0.3, 2, 6 or 15 s. Some are too short to notice, and others exceed every
    /// timeout.
    pub fn long_or_short(&self) -> Duration {
        self.millis(1..=self.pick(&[300, 2_000, 6_000, 15_000]))
    }
}
