//! Latency histograms, for the whole run and for each second of it.

use std::collections::BTreeMap;
use std::ops::Range;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::bench::clock::{Micros, SECOND};
use crate::bench::workload::Kind;
use crate::cluster::Region;

const WINDOW_SECONDS: u64 = 10;

/// Which latency is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Measure {
    Visible,
    Saved,
    WarmRead,
    ColdRead,
    /// An answer with status 429.
    Overloaded,
    /// Any other failure, including a request that got no answer.
    OtherFailure,
}

/// Durations, to within one percent. Percentiles are rounded up.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "StoredDurations", from = "StoredDurations")]
pub struct Durations {
    histogram: Histogram<u32>,
    max: Micros,
}

#[derive(Serialize, Deserialize)]
struct StoredDurations {
    counts: Vec<(Micros, u32)>,
    max: Micros,
}

impl From<Durations> for StoredDurations {
    fn from(Durations { histogram, max }: Durations) -> StoredDurations {
        let counts =
            histogram.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
        StoredDurations { counts: counts.collect(), max }
    }
}

impl From<StoredDurations> for Durations {
    fn from(StoredDurations { counts, max }: StoredDurations) -> Durations {
        let mut all = Durations { max, ..Durations::default() };
        for (duration, count) in counts {
            all.histogram.record_n(duration, count).expect("the histogram grows as needed");
        }
        all
    }
}

impl Default for Durations {
    fn default() -> Durations {
        Durations { histogram: Histogram::new(2).expect("two digits are allowed"), max: 0 }
    }
}

impl FromIterator<Micros> for Durations {
    fn from_iter<I: IntoIterator<Item = Micros>>(durations: I) -> Durations {
        let mut all = Durations::default();
        durations.into_iter().for_each(|duration| all.record(duration));
        all
    }
}

impl Durations {
    pub fn record(&mut self, duration: Micros) {
        self.histogram.record(duration).expect("the histogram grows as needed");
        self.max = self.max.max(duration);
    }

    /// Records a stall, corrected for coordinated omission: also records the delay of the work that
    /// was due at each `interval` within it.
    pub fn record_stall(&mut self, stall: Micros, interval: Micros) {
        self.histogram.record_correct(stall, interval).expect("the histogram grows as needed");
        self.max = self.max.max(stall);
    }

    pub fn count(&self) -> u64 {
        self.histogram.len()
    }

    /// Zero for a `quantile` that is not positive.
    pub fn quantile(&self, quantile: f64) -> Micros {
        if quantile > 0.0 { self.histogram.value_at_quantile(quantile).min(self.max) } else { 0 }
    }

    /// Zero and each recorded duration, with the count of those that are longer.
    pub fn steps(&self) -> impl Iterator<Item = (Micros, u64)> {
        let recorded = self.histogram.iter_recorded().scan(self.count(), |longer, step| {
            *longer -= step.count_since_last_iteration();
            Some((step.value_iterated_to().min(self.max), *longer))
        });
        std::iter::once((0, self.count())).chain(recorded)
    }

    pub fn merge(&mut self, other: &Durations) {
        self.histogram.add(&other.histogram).expect("the histogram grows as needed");
        self.max = self.max.max(other.max);
    }

    pub fn percentiles(&self) -> Percentiles {
        let at = |quantile| self.quantile(quantile) as f64 / 1e3;
        let (max, count) = (self.max as f64 / 1e3, self.histogram.len());
        Percentiles { p50: at(0.5), p99: at(0.99), p999: at(0.999), max, count }
    }
}

/// Milliseconds. With a count of zero, all are zero.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
    pub count: u64,
}

impl Percentiles {
    pub fn of(durations: impl IntoIterator<Item = Micros>) -> Percentiles {
        Durations::from_iter(durations).percentiles()
    }

    fn merged<'a>(parts: impl Iterator<Item = &'a Durations>) -> Percentiles {
        let mut all = Durations::default();
        parts.for_each(|part| all.merge(part));
        all.percentiles()
    }
}

/// The ten seconds with the highest p99.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Window {
    pub from_s: u64,
    #[serde(flatten)]
    pub ms: Percentiles,
}

/// Where a request went and what it was. Requests to unhealthy replicas are kept apart, as `None`.
pub type Class = Option<(Region, Kind)>;

/// The latencies of all requests.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Latencies {
    /// The latencies in the measured time.
    by_class: BTreeMap<(Measure, Class), Durations>,
    /// The latencies on healthy replicas, warm-up included.
    by_second: BTreeMap<(Measure, Region, u64), Durations>,
    /// How late the load itself was in starting requests.
    pub lag: Durations,
}

impl Latencies {
    pub fn record(&mut self, measure: Measure, class: Class, latency: Micros) {
        self.by_class.entry((measure, class)).or_default().record(latency);
    }

    pub fn plot(&mut self, measure: Measure, region: Region, start: Micros, latency: Micros) {
        self.by_second.entry((measure, region, start / SECOND)).or_default().record(latency);
    }

    pub fn merge(&mut self, other: Latencies) {
        for (key, durations) in other.by_class {
            self.by_class.entry(key).or_default().merge(&durations);
        }
        for (key, durations) in other.by_second {
            self.by_second.entry(key).or_default().merge(&durations);
        }
        self.lag.merge(&other.lag);
    }

    /// Over the classes that `is_wanted` picks.
    pub fn of(&self, measure: Measure, is_wanted: impl Fn(Class) -> bool) -> Percentiles {
        let wanted = self.by_class.iter().filter(|(key, _)| key.0 == measure && is_wanted(key.1));
        Percentiles::merged(wanted.map(|(_, durations)| durations))
    }

    pub fn by_region(&self, measure: Measure) -> BTreeMap<Region, Percentiles> {
        let of = |region| self.of(measure, |class| class.is_some_and(|it| it.0 == region));
        Region::ALL.into_iter().map(|region| (region, of(region))).collect()
    }

    pub fn by_kind(&self, measure: Measure) -> BTreeMap<Kind, Percentiles> {
        let classes = self.by_class.keys().filter(|key| key.0 == measure).filter_map(|key| key.1);
        let of = |kind| self.of(measure, |class| class.is_some_and(|it| it.1 == kind));
        classes.map(|(_, kind)| (kind, of(kind))).collect()
    }

    pub fn during(&self, measure: Measure, seconds: Range<u64>) -> Percentiles {
        let regions = Region::ALL.into_iter();
        Percentiles::merged(regions.flat_map(|region| self.seconds(measure, &seconds, region)))
    }

    pub fn during_in(&self, measure: Measure, seconds: Range<u64>, region: Region) -> Percentiles {
        Percentiles::merged(self.seconds(measure, &seconds, region))
    }

    fn seconds(
        &self,
        measure: Measure,
        seconds: &Range<u64>,
        region: Region,
    ) -> impl Iterator<Item = &Durations> {
        let keys = (measure, region, seconds.start)..(measure, region, seconds.end);
        self.by_second.range(keys).map(|(_, durations)| durations)
    }

    pub fn worst_window(&self, measure: Measure, measured: &Range<Micros>) -> Window {
        let (first, end) = (measured.start.div_ceil(SECOND), measured.end.div_ceil(SECOND));
        let window =
            |from_s| Window { from_s, ms: self.during(measure, from_s..from_s + WINDOW_SECONDS) };
        let windows = (first..=end.saturating_sub(WINDOW_SECONDS).max(first)).map(window);
        windows.max_by(|a, b| a.ms.p99.total_cmp(&b.ms.p99)).unwrap_or_default()
    }
}
