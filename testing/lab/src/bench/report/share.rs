//! The report's part on each machine, if the run had several.

use std::ops::Range;

use serde::Serialize;

use super::resources::{Cores, Machine, Resources};
use crate::bench::clock::{ClockError, Micros};
use crate::bench::monitor::Sample;

#[derive(Debug, Serialize)]
pub struct ShareReport {
    pub host: String,
    /// The most by which this share's clock can have differed from the first share's.
    pub clock_error_at_most_ms: f64,
    /// By how much the difference between the two clocks seemed to change from the start to the
    /// end.
    clock_drift_ms: f64,
    cores: Cores,
    machine: Machine,
}

impl ShareReport {
    pub fn new(
        host: &str,
        clock: ClockError,
        samples: &[Sample],
        measured: &Range<Micros>,
    ) -> Self {
        let Resources { cores, machine, .. } = Resources::new(samples, measured, 0.0);
        ShareReport {
            host: host.into(),
            clock_error_at_most_ms: clock.at_most() as f64 / 1e3,
            clock_drift_ms: clock.drift as f64 / 1e3,
            cores,
            machine,
        }
    }

    /// The part of its machine's cores that was in use.
    pub fn busy(&self) -> f64 {
        self.cores.machine / self.machine.cores.max(1) as f64
    }
}
