//! The report's part on what the cluster used: requests, dollars, bytes, cores and memory.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use crate::bench::bill::{Bucket, MonotonicCounter};
use crate::bench::clock::{MILLISECOND, Micros, SECOND};
use crate::bench::measure::{median, rounded};
use crate::bench::monitor::{Compaction, Sample};
use crate::cluster::{Region, Usage};

/// A sample is taken a little after the second that it stands for.
const SAMPLING_SLACK: Micros = 200 * MILLISECOND;
const SECONDS_PER_DAY: f64 = 86_400.0;

/// The stores' figures are sums over all buckets. They are absent if no store gave statistics, as
/// with `--fleet` and no `--store-url`.
#[derive(Debug, Serialize)]
pub struct Resources {
    pub store_requests_per_s: Option<RequestRates>,
    /// By folder, such as `tides`. Cold reads are served from `snapshots`.
    pub store_gets_per_s: BTreeMap<String, GetRates>,
    pub store_connections_per_s: Option<f64>,
    pub store_throttled_per_s: Option<f64>,
    pub cross_region_bytes_per_s: Option<f64>,
    /// Those bytes, by the region that they left.
    pub cross_region_bytes_per_s_from: BTreeMap<Region, f64>,
    /// Each bucket by itself.
    pub places: BTreeMap<Region, Place>,
    /// Also absent if nothing was saved.
    pub dollars_per_million_writes: Option<f64>,
    pub dollars_per_day: Option<f64>,
    /// In the whole run, warm-up included.
    pub compactions: u64,
    /// Rows that were deleted for their deadline, in the whole run.
    pub expired_rows: u64,
    /// Bytes of snapshot written for each byte of tides folded, in the whole run.
    pub write_amplification: Option<f64>,
    pub bucket_bytes: Option<u64>,
    pub bucket_objects: Option<u64>,
    /// The highest count in each third of the measured time.
    pub bucket_objects_by_third: Option<[u64; 3]>,
    pub bucket_bytes_at_start: Option<u64>,
    pub replica_cores: f64,
    /// The median of each replica's peak.
    pub replica_rss_mib: f64,
    pub replica_rss_mib_max: f64,
    pub replica_download_bytes_per_s: Option<f64>,
    /// The peak of the larger compactor.
    pub compactor_rss_mib: f64,
    pub store_rss_mib: f64,
    pub lab_rss_mib: f64,
    pub cores: Cores,
    pub machine: Machine,
}

/// What was asked of one bucket, and what it holds.
#[derive(Debug, Serialize)]
pub struct Place {
    pub requests_per_s: RequestRates,
    pub gets_per_s: BTreeMap<String, GetRates>,
    pub cross_region_bytes_per_s: f64,
    pub dollars_per_day: f64,
    pub bytes: u64,
    pub objects: u64,
}

#[derive(Debug, Serialize)]
pub struct RequestRates {
    pub put: f64,
    pub get: f64,
    pub list: f64,
    pub delete: f64,
}

#[derive(Debug, Serialize)]
pub struct GetRates {
    pub hits: f64,
    pub not_found: f64,
}

/// The cores kept busy, on average.
#[derive(Debug, Serialize)]
pub struct Cores {
    pub store: f64,
    pub compactors: f64,
    pub replicas: f64,
    pub lab: f64,
    /// Everything on the machine, this benchmark or not.
    pub machine: f64,
}

#[derive(Debug, Serialize)]
pub struct Machine {
    pub cores: usize,
    pub load_average_at_start: f64,
    pub load_average_max: f64,
}

/// The time between two samples.
pub struct Interval<'a> {
    from: &'a Sample,
    to: &'a Sample,
    /// The one bucket whose totals count, if not all.
    only: Option<Region>,
}

impl<'a> Interval<'a> {
    pub fn new(from: &'a Sample, to: &'a Sample) -> Self {
        Self { from, to, only: None }
    }

    pub fn per_second(&self, total: impl Fn(&Sample) -> f64) -> f64 {
        rate(total(self.to) - total(self.from), self.to.at - self.from.at)
    }

    /// The store's totals use the times at which they were read, or a missed reading would make the
    /// bill smaller.
    fn store_per_second(&self, total: impl Fn(&Bucket) -> f64) -> f64 {
        let unread = Bucket::default();
        let rates = self.buckets().map(|(region, to)| {
            let from = self.from.buckets.get(region).unwrap_or(&unread);
            rate(total(to) - total(from), to.at - from.at)
        });
        // The sum of no floats is negative zero.
        rounded(rates.fold(0.0, |sum, rate| sum + rate))
    }

    fn buckets(&self) -> impl Iterator<Item = (&Region, &Bucket)> {
        self.to.buckets.iter().filter(|&(&region, _)| self.only.is_none_or(|only| only == region))
    }

    fn places(&self) -> BTreeMap<Region, Place> {
        let place = |(&region, bucket): (&Region, &Bucket)| {
            let alone = Self { only: Some(region), ..*self };
            let place = Place {
                requests_per_s: alone.requests(),
                gets_per_s: alone.gets(),
                cross_region_bytes_per_s: alone
                    .store_per_second(|it| it.cross_region_bytes.total as f64),
                dollars_per_day: rounded(alone.store_per_second(Bucket::dollars) * SECONDS_PER_DAY),
                bytes: bucket.bytes,
                objects: bucket.objects,
            };
            (region, place)
        };
        self.buckets().map(place).collect()
    }

    pub fn requests(&self) -> RequestRates {
        let rate =
            |of: fn(&Bucket) -> MonotonicCounter| self.store_per_second(|it| of(it).total as f64);
        RequestRates {
            put: rate(|bucket| bucket.put),
            get: rate(|bucket| bucket.get),
            list: rate(|bucket| bucket.list),
            delete: rate(|bucket| bucket.delete),
        }
    }

    fn gets(&self) -> BTreeMap<String, GetRates> {
        let rates = |folder: &String| {
            let total =
                |it: &Bucket, index: usize| it.gets.get(folder).map_or(0, |it| it[index].total);
            let [hits, not_found] =
                [0, 1].map(|index| self.store_per_second(|it| total(it, index) as f64));
            (folder.clone(), GetRates { hits, not_found })
        };
        self.buckets().flat_map(|(_, bucket)| bucket.gets.keys()).map(rates).collect()
    }

    pub fn cores(&self) -> Cores {
        let sum = |usages: &[Usage]| usages.iter().map(|usage| usage.cpu_seconds).sum::<f64>();
        Cores {
            store: self.per_second(|sample| sum(&sample.stores)),
            compactors: self.per_second(|sample| sum(&sample.compactors)),
            replicas: self.per_second(|sample| sum(&sample.replicas)),
            lab: self.per_second(|sample| sample.lab.cpu_seconds),
            machine: self.per_second(|sample| sample.machine_cpu_seconds),
        }
    }
}

fn rate(amount: f64, during: Micros) -> f64 {
    rounded(amount / (during.max(1) as f64 / SECOND as f64))
}

pub fn mib(usage: &Usage) -> f64 {
    rounded(usage.rss_bytes as f64 / f64::from(1 << 20))
}

pub fn highest(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, f64::max)
}

impl Resources {
    pub fn new(samples: &[Sample], measured: &Range<Micros>, writes_per_s: f64) -> Resources {
        let last_by = |moment: Micros| {
            samples.iter().rfind(|it| it.at <= moment + SAMPLING_SLACK).unwrap_or(&samples[0])
        };
        let last = last_by(measured.end);
        let interval = Interval::new(last_by(measured.start), last);
        let peak = |level: &dyn Fn(&Sample) -> f64| highest(samples.iter().map(level));
        let compacted = |of: fn(&Compaction) -> MonotonicCounter| {
            let total = |it: &Sample| it.compaction.iter().map(|it| of(it).total).sum::<u64>();
            total(last) - total(&samples[0])
        };
        let (folded, written) = (compacted(|it| it.bytes_folded), compacted(|it| it.bytes_written));
        let read_at = |sample: &Sample| sample.buckets.values().map(|it| it.at).max();
        let has_store = read_at(last) > read_at(interval.from);
        let bytes_from = |region| {
            let total = |it: &Bucket| it.bytes_from.get(&region).map_or(0, |it| it.total) as f64;
            (region, interval.store_per_second(total))
        };
        let store_rate =
            |total: fn(&Bucket) -> f64| has_store.then(|| interval.store_per_second(total));
        let dollars_per_s = store_rate(Bucket::dollars);
        let max_objects_in = |third: u64| {
            let boundary = |third| measured.start + (measured.end - measured.start) * third / 3;
            let period = boundary(third)..=boundary(third + 1) + SAMPLING_SLACK;
            let within = samples.iter().filter(|it| period.contains(&it.at));
            within.map(Sample::bucket_objects).max().unwrap_or(0)
        };

        let replicas = || 0..last.replicas.len();
        let replica_cores = |index: usize| interval.per_second(|it| it.replicas[index].cpu_seconds);
        let replica_peak = |index: usize| peak(&|sample| mib(&sample.replicas[index]));
        let downloads = |index: usize| {
            interval.store_per_second(|it| it.downloads.get(index).map_or(0, |it| it.total) as f64)
        };
        let downloaders = last.buckets.values().map(|it| it.downloads.len()).max();
        Resources {
            store_requests_per_s: has_store.then(|| interval.requests()),
            store_gets_per_s: interval.gets(),
            store_connections_per_s: store_rate(|bucket| bucket.connections.total as f64),
            store_throttled_per_s: store_rate(|bucket| bucket.throttled.total as f64),
            cross_region_bytes_per_s: store_rate(|bucket| bucket.cross_region_bytes.total as f64),
            cross_region_bytes_per_s_from: Region::ALL.map(bytes_from).into(),
            places: interval.places(),
            dollars_per_million_writes: dollars_per_s
                .filter(|_| writes_per_s > 0.0)
                .map(|dollars| rounded(dollars / writes_per_s * 1e6)),
            dollars_per_day: dollars_per_s.map(|dollars| rounded(dollars * SECONDS_PER_DAY)),
            compactions: compacted(|it| it.compactions),
            expired_rows: compacted(|it| it.expired_rows),
            write_amplification: (folded > 0).then(|| rounded(written as f64 / folded as f64)),
            bucket_bytes: has_store.then_some(last.bucket_bytes()),
            bucket_objects: has_store.then_some(last.bucket_objects()),
            bucket_objects_by_third: has_store.then(|| [0, 1, 2].map(max_objects_in)),
            bucket_bytes_at_start: has_store.then_some(samples[0].bucket_bytes()),
            replica_cores: median(replicas().map(replica_cores)),
            replica_rss_mib: median(replicas().map(replica_peak)),
            replica_rss_mib_max: highest(replicas().map(replica_peak)),
            replica_download_bytes_per_s: has_store
                .then(|| median((0..downloaders.unwrap_or(0)).map(downloads))),
            compactor_rss_mib: peak(&|sample| highest(sample.compactors.iter().map(mib))),
            store_rss_mib: peak(&|sample| sample.stores.iter().map(mib).sum()),
            lab_rss_mib: peak(&|sample| mib(&sample.lab)),
            cores: interval.cores(),
            machine: Machine {
                cores: samples[0].machine_cores,
                load_average_at_start: samples[0].load_average,
                load_average_max: peak(&|sample| sample.load_average),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{Requests, StoreStats};

    #[test]
    fn a_missed_reading_of_the_store_does_not_lower_the_bill() {
        let mut samples = vec![Sample::default()];
        for second in 1..=4 {
            let mut sample = Sample { at: second * SECOND, ..samples[samples.len() - 1].clone() };
            if second <= 2 {
                let requests = Requests { put: 1_000 * second, ..Requests::default() };
                let (home, stats) =
                    (Region::UsEast, StoreStats { requests, ..StoreStats::default() });
                sample.buckets.entry(home).or_default().read(sample.at, home, &stats, 0);
            }
            samples.push(sample);
        }
        let resources = Resources::new(&samples, &(0..4 * SECOND), 1_000.0);
        assert_eq!(resources.store_requests_per_s.unwrap().put, 1_000.0);
        assert_eq!(resources.dollars_per_million_writes, Some(5.0));
    }
}
