//! When a write became visible everywhere.
//!
//! Asking 300 replicas about each write would overload the machine. But every read answer names its
//! tide, and the checker shows that answers match their versions. So a replica shows a write
//! from the moment that it gives an answer, to a client with no token from elsewhere, whose tide is
//! known to include the write. The true moment can only have been earlier.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::latency::Percentiles;
use super::reach::Reach;
use crate::bench::check::history::Dot;
use crate::bench::check::tides::Tides;
use crate::bench::clock::{Micros, SECOND};
use crate::bench::fleet::{Fleet, Record};
use crate::cluster::Region;

/// A replica is current when the fleet has had nothing newer for longer than this.
const CURRENT_WITHIN: Micros = SECOND;

/// A write that was answered as saved.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SavedWrite {
    pub dot: Dot,
    /// The replica in whose log the write is saved, or else the one that answered.
    pub replica: usize,
    /// When the write's latency starts to count, however often it was sent.
    pub start: Micros,
    pub answered: Micros,
    /// Whether each replica that the write was sent to was healthy until it answered.
    pub healthy: bool,
}

/// When a spot check found its write.
#[derive(Debug, Serialize, Deserialize)]
pub struct Spotted {
    pub write: SavedWrite,
    pub replica: usize,
    pub at: Micros,
}

/// How long one write took to show.
#[derive(Clone, Copy, Debug)]
pub struct Spread {
    pub write: SavedWrite,
    pub everywhere: Micros,
    /// In the order of [`Region::ALL`]. A region with no healthy replica has none.
    pub in_region: [Option<Micros>; 3],
    /// Among the other replicas that stayed healthy: in the whole fleet, and in each region.
    pub reach: Option<Reach>,
    pub reach_in_region: [Option<Reach>; 3],
    /// Whether a healthy replica had still not shown the write when the observer ended.
    pub never: bool,
}

/// The same writes on the same replicas, timed in two ways.
#[derive(Debug, Serialize)]
pub struct SpotChecks {
    /// By reading the written row until the write appeared.
    pub read_ms: Percentiles,
    /// From the tides of other answers, as for `visible_ms`.
    pub inferred_ms: Percentiles,
    /// By how much reading came later than inference, where it did. The row may have been cold.
    pub read_later_by_ms: Percentiles,
}

/// What every replica showed when.
pub struct Visibility<'a> {
    tides: &'a Tides,
    records: Vec<Record>,
    regions: Vec<Region>,
    /// When the observer ended.
    end: Micros,
}

impl<'a> Visibility<'a> {
    pub fn new(fleet: &Fleet, tides: &'a Tides, end: Micros) -> Visibility<'a> {
        let records = fleet.replicas.iter().map(|replica| replica.record.lock().clone()).collect();
        Visibility { tides, records, regions: fleet.regions(), end }
    }

    /// When a replica first showed the write. Its own replica does once it has answered.
    fn shown_by(&self, write: SavedWrite) -> impl Fn(usize) -> Option<Micros> {
        let tide = self.tides.of(write.dot).latest;
        move |replica| {
            let by_answer = (replica == write.replica).then_some(write.answered);
            self.records[replica].first_showed(tide).into_iter().chain(by_answer).min()
        }
    }

    /// When each replica first showed the write.
    fn shown(&self, write: &SavedWrite) -> Vec<Option<Micros>> {
        (0..self.records.len()).map(self.shown_by(*write)).collect()
    }

    /// How long the write took to show, or `None` if no replica was healthy.
    pub fn spread(&self, write: SavedWrite) -> Option<Spread> {
        let shown = self.shown(&write);
        let replicas_in = |wanted: Option<Region>| {
            (0..self.records.len())
                .filter(move |&replica| wanted.is_none_or(|region| region == self.regions[replica]))
        };
        let last_in = |wanted| {
            let replicas: Vec<_> = replicas_in(wanted)
                .map(|replica| (&self.records[replica], shown[replica].unwrap_or(self.end)))
                .collect();
            last_healthy(write.start, &replicas)
        };
        let everywhere = last_in(None)?;
        let reach_in = |wanted| {
            let counts = |&it: &usize| {
                it != write.replica && self.records[it].healthy_during(write.start, everywhere)
            };
            let time = |it: usize| shown[it].unwrap_or(self.end).saturating_sub(write.start);
            Reach::of(replicas_in(wanted).filter(counts).map(|it| (time(it), it)))
        };
        Some(Spread {
            write,
            everywhere: everywhere - write.start,
            in_region: Region::ALL.map(|region| Some(last_in(Some(region))? - write.start)),
            reach: reach_in(None),
            reach_in_region: Region::ALL.map(|region| reach_in(Some(region))),
            never: everywhere >= self.end,
        })
    }

    /// When every replica, healthy or not, had shown all of these writes.
    pub fn all_shown<'w>(&self, writes: impl Iterator<Item = &'w SavedWrite>) -> Option<Micros> {
        writes.flat_map(|write| self.shown(write)).try_fold(0, |last, at| Some(at?.max(last)))
    }

    /// How long after `moment` the replica was current again.
    pub fn current_after(&self, replica: usize, moment: Micros) -> Option<Micros> {
        let mut since = self.records[replica].shown.iter().filter(|it| it.last_asked >= moment);
        since.find_map(|shown| {
            let at = shown.first_answered.max(moment);
            let outdated =
                self.records.iter().filter_map(|it| it.first_showed(shown.tide + 1)).min();
            outdated.is_none_or(|outdated| at <= outdated + CURRENT_WITHIN).then_some(at - moment)
        })
    }

    pub fn spot_checks(&self, spotted: &[Spotted]) -> SpotChecks {
        let read = |it: &Spotted| it.at.saturating_sub(it.write.start);
        let inferred = |it: &Spotted| {
            self.shown_by(it.write)(it.replica).unwrap_or(self.end).saturating_sub(it.write.start)
        };
        let read_later_by = |it: &Spotted| read(it).saturating_sub(inferred(it));
        SpotChecks {
            read_ms: Percentiles::of(spotted.iter().map(read)),
            inferred_ms: Percentiles::of(spotted.iter().map(inferred)),
            read_later_by_ms: Percentiles::of(spotted.iter().map(read_later_by)),
        }
    }

    /// Sums up the writes of each region, once for each region in which they are seen. `sum_up` is
    /// given the index of the latter.
    pub fn by_route<T>(
        &self,
        spreads: &[Spread],
        sum_up: impl Fn(&[&Spread], usize) -> T,
    ) -> BTreeMap<Region, BTreeMap<Region, T>> {
        let from = |from| {
            let writes =
                Vec::from_iter(spreads.iter().filter(|it| self.regions[it.write.replica] == from));
            let route = |(index, to)| (to, sum_up(&writes, index));
            (from, Region::ALL.into_iter().enumerate().map(route).collect())
        };
        Region::ALL.into_iter().map(from).collect()
    }
}

/// The first moment at which all replicas that are healthy just then show a write, given when each
/// of them first showed it.
fn last_healthy(start: Micros, replicas: &[(&Record, Micros)]) -> Option<Micros> {
    let pending_until = |moment| {
        let healthy = replicas.iter().filter(|it| it.0.healthy_during(moment, moment));
        let until_shown_or_unhealthy = |&(record, shown): &(&Record, Micros)| {
            record.next_fault_after(moment).map_or(shown, |fault| fault.min(shown))
        };
        healthy.map(until_shown_or_unhealthy).max()
    };
    let mut moment = pending_until(start)?.max(start);
    while let Some(later) = pending_until(moment).filter(|&later| later > moment) {
        moment = later;
    }
    Some(moment)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::check::Findings;
    use crate::bench::check::tides::{ReportedVector, Vector};
    use crate::bench::fleet::Shown;

    /// When a replica showed the write, and when it was unhealthy.
    type Other = (Option<Micros>, Option<[Micros; 2]>);

    /// The spread of a write due at 100 and saved at 200.
    fn spread(others: &[Other]) -> (Micros, bool) {
        let dot = Dot { log: 1, seq: 1 };
        let vector = Vector { tide: 5, next_log: 2, logs: vec![dot] };
        let vectors = vec![ReportedVector { replica: 1, vector, is_tide_only: false }];
        let tides = Tides::resolve(vectors, &[(1, 0)].into(), &mut Findings::default());
        let shown_at = |at| Shown { tide: 5, first_answered: at, last_asked: at };
        let record = |&(shown, unhealthy): &Other| Record {
            shown: Vec::from_iter(shown.map(shown_at)),
            unhealthy: Vec::from_iter(unhealthy.map(|[start, end]| start..end)),
            last_answer_at: 0,
        };
        let records: Vec<Record> = [&(None, None)].into_iter().chain(others).map(record).collect();
        let regions = vec![Region::Sydney; records.len()];
        let visibility = Visibility { tides: &tides, records, regions, end: 10_000 };
        let write = SavedWrite { dot, replica: 0, start: 100, answered: 200, healthy: true };
        let spread = visibility.spread(write).unwrap();
        (spread.everywhere, spread.never)
    }

    #[test]
    fn the_last_healthy_replica_decides() {
        let (quick, slow) = ((Some(500), None), (Some(900), None));
        assert_eq!(spread(&[quick, slow]), (800, false));
        assert_eq!(spread(&[quick, (None, None)]), (9_900, true), "one never shows it");
        assert_eq!(
            spread(&[quick, (Some(5_000), Some([0, 4_000]))]),
            (400, false),
            "one is unhealthy"
        );
        assert_eq!(spread(&[quick, (None, Some([700, 20_000]))]), (600, false), "one fails");
        assert_eq!(spread(&[quick, (Some(900), Some([0, 300]))]), (800, false), "one recovers");
    }
}
