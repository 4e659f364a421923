//! When a tide's writes arrived at their replicas, as a small histogram for each region.
//!
//! A tide joins its writes row by row, and replicas decode few of its rows. So only this summary
//! tells them how long the writes took to become visible. It also gives a tide its time in the history.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_crdt::{Text, Timestamp};

/// A bin spans at least this many milliseconds.
const MIN_BIN_WIDTH_MS: u64 = 8;
/// Older bins are wider: up to their age divided by this. So a tide with a backlog has few bins too.
const BINS_PER_DOUBLING: u64 = 8;

/// The arrival times of one tide's writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteTimes(Vec<RegionTimes>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RegionTimes {
    region: Text,
    latest: Timestamp,
    /// The number of writes in each bin, by how long before `latest` its middle lies.
    bins: BTreeMap<u64, u32>,
}

impl WriteTimes {
    /// Summarises `groups` of writes, each from one region.
    pub fn of<'a>(
        groups: impl IntoIterator<Item = (&'a str, impl IntoIterator<Item = Timestamp>)>,
    ) -> Self {
        let mut by_region = BTreeMap::<_, Vec<_>>::new();
        for (region, times) in groups {
            by_region.entry(region).or_default().extend(times);
        }
        Self(
            by_region.iter().filter_map(|(region, times)| RegionTimes::of(region, times)).collect(),
        )
    }

    /// Each region, with the time and the number of writes of each of its bins.
    pub fn by_region(
        &self,
    ) -> impl Iterator<Item = (&str, impl Iterator<Item = (Timestamp, u32)>)> {
        self.0.iter().map(|RegionTimes { region, latest, bins }| {
            (&**region, bins.iter().map(|(&age, &count)| (latest.saturating_sub(age), count)))
        })
    }
}

impl RegionTimes {
    fn of(region: &str, times: &[Timestamp]) -> Option<Self> {
        let (latest, mut bins) = (*times.iter().max()?, BTreeMap::new());
        for age in times.iter().map(|time| latest - time) {
            let width = 1 << (age / BINS_PER_DOUBLING).max(MIN_BIN_WIDTH_MS).ilog2();
            *bins.entry(age.saturating_add(width / 2) / width * width).or_default() += 1;
        }
        Some(Self { region: region.into(), latest, bins })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = 1_800_000_000_000;

    #[test]
    fn every_write_is_counted_near_its_time() {
        let ages = || (0..5000).chain([3_600_000, NOW]);
        let summary = WriteTimes::of([("sydney", ages().map(|age| NOW - age))]);
        let (region, bins) = summary.by_region().next().unwrap();
        let found = Vec::from_iter(bins.flat_map(|(time, count)| vec![NOW - time; count as usize]));
        assert_eq!((region, found.len()), ("sydney", ages().count()));
        for (age, found) in ages().zip(found) {
            assert!(age.abs_diff(found) <= (age / 16).max(4), "{age} became {found}");
        }
    }

    #[test]
    fn a_busy_tide_needs_few_bytes() {
        let times = || (0..1000).map(|write| NOW - write / 4);
        let summary = WriteTimes::of(["us-east", "london", "sydney"].map(|it| (it, times())));
        let size = postcard::to_stdvec(&summary).unwrap().len();
        assert!(size < 250, "{size}");
    }
}
