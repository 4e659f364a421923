//! `tidemark_visible_seconds`, a histogram that counts many writes in one step.
//!
//! The exporter keeps each sample in a list before it counts it. Every replica would do that for
//! every write of the whole fleet, so this one histogram is counted here.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;

use metrics::{Histogram, HistogramFn, Key};
use metrics_exporter_prometheus::formatting::sanitize_label_value;
use parking_lot::Mutex;

const NAME: &str = "tidemark_visible_seconds";
/// The buckets' upper bounds, finest below the second within which a write should show.
const BOUNDS: [f64; 20] = [
    0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1.0, 1.25, 1.5, 2.0, 3.0, 5.0, 10.0,
    30.0, 120.0,
];

/// The histogram of each region.
#[derive(Default)]
pub struct VisibleTimes(Mutex<BTreeMap<String, Arc<OfRegion>>>);

#[derive(Default)]
struct OfRegion(Mutex<Counts>);

#[derive(Clone, Copy, Default)]
struct Counts {
    /// The samples up to each of the [`BOUNDS`].
    up_to: [usize; BOUNDS.len()],
    all: usize,
    sum: f64,
}

impl VisibleTimes {
    /// The histogram for `key`, if that names this metric.
    pub fn histogram(&self, key: &Key) -> Option<Histogram> {
        let region = key.labels().next().filter(|_| key.name() == NAME)?;
        Some(Histogram::from_arc(self.0.lock().entry(region.value().into()).or_default().clone()))
    }

    /// The metric, in the text exposition format.
    pub fn render(&self) -> String {
        let mut text = format!(
            "# HELP {NAME} From a write's arrival in a region until a tide shows it here.\n\
             # TYPE {NAME} histogram\n"
        );
        for (region, histogram) in &*self.0.lock() {
            let Counts { up_to, all, sum } = *histogram.0.lock();
            let label = format!("from_region=\"{}\"", sanitize_label_value(region));
            for (bound, count) in BOUNDS.iter().zip(up_to) {
                let _ = writeln!(text, "{NAME}_bucket{{{label},le=\"{bound}\"}} {count}");
            }
            let _ = writeln!(text, "{NAME}_bucket{{{label},le=\"+Inf\"}} {all}");
            let _ = writeln!(text, "{NAME}_sum{{{label}}} {sum}\n{NAME}_count{{{label}}} {all}");
        }
        text
    }
}

impl HistogramFn for OfRegion {
    fn record(&self, seconds: f64) {
        self.record_many(seconds, 1);
    }

    fn record_many(&self, seconds: f64, count: usize) {
        let Counts { up_to, all, sum } = &mut *self.0.lock();
        let first = BOUNDS.partition_point(|&bound| bound < seconds);
        up_to[first..].iter_mut().chain([all]).for_each(|total| *total += count);
        *sum += seconds * count as f64;
    }
}
