//! Quantiles of the most recent latencies.

use std::collections::VecDeque;
use std::time::Duration;

/// A sliding window of latency samples.
#[derive(Clone, Debug)]
pub struct LatencyWindow {
    capacity: usize,
    oldest_first: VecDeque<Duration>,
    sorted: Vec<Duration>,
}

impl LatencyWindow {
    /// Keeps the last `capacity` samples.
    pub fn new(capacity: usize) -> Self {
        Self { capacity, oldest_first: VecDeque::new(), sorted: Vec::new() }
    }

    /// Adds a sample.
    pub fn record(&mut self, sample: Duration) {
        if self.is_full()
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.sorted.remove(self.sorted.partition_point(|&other| other < oldest));
        }
        self.oldest_first.push_back(sample);
        self.sorted.insert(self.sorted.partition_point(|&other| other < sample), sample);
    }

    /// Whether the window holds `capacity` samples.
    pub fn is_full(&self) -> bool {
        self.sorted.len() == self.capacity
    }

    /// The duration that this share of the samples does not exceed, if there are any.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let last = self.sorted.len().checked_sub(1)?;
        Some(self.sorted[(last as f64 * share) as usize])
    }

    /// How much the quantile `share` exceeds the median.
    pub fn jitter(&self, share: f64) -> Duration {
        let pair = self.quantile(share).zip(self.quantile(0.5));
        pair.map_or(Duration::ZERO, |(high, median)| high - median)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_samples_count() {
        let mut window = LatencyWindow::new(101);
        (0..1000).rev().map(Duration::from_millis).for_each(|sample| window.record(sample));
        assert_eq!(window.quantile(0.5), Some(Duration::from_millis(50)));
        assert_eq!(window.jitter(0.9), Duration::from_millis(40));
    }
}
