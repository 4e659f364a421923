//! The standard workload, and the ways in which real traffic departs from it.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::shipments::{Ops, Shipments};
use super::traffic::{Site, Traffic};
use super::{Action, Kind, Request};
use crate::bench::check::row::RowId;
use crate::bench::clock::{Micros, SECOND, micros};
use crate::cluster::{Region, Share};

const WORKING_SET: usize = 2_000;
const HUBS: u64 = 100;
const FAILOVER_SHARE: f64 = 0.01;
const BIG_SET_SHARE: f64 = 0.01;

/// How long a shipment stays in a working set.
const WORKING_SET_LIFETIME: Micros = 600 * SECOND;

/// One thread's part of the traffic: Poisson arrivals, in the order in which they are due.
pub struct Generator {
    shipments: Shipments,
    traffic: Traffic,
    sites: Vec<Site>,
    /// The sites that other machines load.
    remote_sites: Vec<Site>,
    /// For each replica, the one that takes its writes.
    writers: Vec<usize>,
    pick_site: WeightedIndex<f64>,
    pick_working: WeightedIndex<f64>,
    pick_hub: WeightedIndex<f64>,
    /// This generator's share of all the traffic.
    share: f64,
    random: SmallRng,
    now: f64,
    measured: Range<Micros>,
    next_booking: u64,
    booking_step: u64,
}

impl Generator {
    /// The generator for one of the threads of the machine `host`. If there are enough teams, each
    /// thread has teams of its own, which takes the fewest connections.
    pub fn new(
        shipments: &Shipments,
        traffic: &Traffic,
        regions: &[Region],
        host: Share,
        (thread, threads): (usize, usize),
        measured: Range<Micros>,
    ) -> Generator {
        let weight_of = |sites: &[Site]| sites.iter().map(|site| site.weight).sum::<f64>();
        let all = traffic.sites(regions);
        let (total, writers) = (weight_of(&all), all.iter().map(|site| site.writer).collect());
        let (mut sites, remote_sites): (Vec<_>, _) =
            all.into_iter().partition(|site| host.has(site.replica));
        let mut share = weight_of(&sites) / total / threads as f64;
        let teams: BTreeSet<_> = sites.iter().map(|site| site.team).collect();
        if teams.len() > 4 * threads {
            let teams: BTreeSet<_> = teams.into_iter().skip(thread).step_by(threads).collect();
            sites.retain(|site| teams.contains(&site.team));
            share = weight_of(&sites) / total;
        }
        let (thread, threads) = (thread * host.count + host.index, threads * host.count);
        Generator {
            shipments: shipments.clone(),
            traffic: traffic.clone(),
            pick_site: weighted(sites.iter().map(|site| site.weight)),
            pick_working: zipf(WORKING_SET),
            pick_hub: zipf(HUBS as usize),
            sites,
            remote_sites,
            writers,
            share,
            random: SmallRng::seed_from_u64(shipments.hash([u64::MAX, thread as u64])),
            now: 0.0,
            measured,
            next_booking: shipments.rows + thread as u64,
            booking_step: threads as u64,
        }
    }

    /// How many sessions this generator starts with at each of its replicas.
    pub fn sessions(&self) -> impl Iterator<Item = (usize, usize)> {
        let sessions = self.traffic.sessions.unwrap_or(2 * self.traffic.requests()) as f64;
        let per_weight = sessions * self.share / self.pick_site.total_weight();
        self.sites.iter().map(move |site| (site.replica, (site.weight * per_weight) as usize + 1))
    }

    fn advance(&mut self) -> Micros {
        let period = micros(self.traffic.burst_every).max(SECOND);
        let in_burst = self.now as Micros % period >= period - SECOND;
        let factor = if in_burst { self.traffic.burst } else { 1 };
        // The rate climbs through most of the warm-up, because at first every read is cold.
        let climb = match self.measured.start {
            0 => 1.0,
            warm_up => (1.5 * self.now / warm_up as f64).clamp(0.2, 1.0),
        };
        let per_second = (self.traffic.requests() * factor) as f64 * self.share * climb;
        self.now -= (1.0 - self.random.random::<f64>()).ln() / per_second * SECOND as f64;
        self.now as Micros
    }

    /// The replicas from and to which a session fails over: this site, and another that shares its
    /// working set. A session stays with its thread, so as many go to other machines as come back.
    fn failover(&mut self, site: usize) -> Option<(usize, usize)> {
        let Site { replica, team, .. } = self.sites[site];
        let all = self.sites.iter().chain(&self.remote_sites);
        let others: Vec<_> = all.filter(|it| it.team == team && it.replica != replica).collect();
        let other = others.choose(&mut self.random)?.replica;
        let is_remote = self.remote_sites.iter().any(|it| it.replica == other);
        Some(if is_remote && self.random.random() { (replica, other) } else { (other, replica) })
    }

    fn any_row(&mut self) -> u64 {
        self.random.random_range(0..self.shipments.rows)
    }

    /// Each slot of a working set takes a new shipment now and then, at a moment of its own.
    fn working_row(&self, team: usize, slot: usize) -> u64 {
        let (team, slot) = (team as u64, slot as u64);
        let generation = (self.now as Micros
            + self.shipments.hash([team, slot]) % WORKING_SET_LIFETIME)
            / WORKING_SET_LIFETIME;
        self.shipments.hash([team, slot, generation]) % self.shipments.rows
    }

    fn hub_spacing(&self) -> u64 {
        (self.shipments.rows / HUBS).max(1)
    }

    fn hub_row(&mut self) -> u64 {
        self.random.sample(&self.pick_hub) as u64 * self.hub_spacing()
    }

    fn read(&mut self, team: usize) -> (RowId, Kind) {
        if self.random.random_bool(self.traffic.hot_counter) {
            return (Shipments::hot_counter_id(), Kind::HotCounter);
        }
        let index = match self.random.random_range(0..100) {
            0..85 => {
                let slot = self.random.sample(&self.pick_working);
                self.working_row(team, slot)
            }
            85..95 => self.hub_row(),
            _ => self.any_row(),
        };
        (Shipments::id(index), Kind::Ordinary)
    }

    /// A row to write to. Hubs outlast the shipments that pass through them, so no delete goes
    /// there.
    fn written_row(&mut self, team: usize, deleting: bool) -> (RowId, Kind) {
        let choices = if deleting { 90 } else { 100 };
        let choice = self.random.random_range(0..choices);
        let (index, kind) = if self.traffic.even_writes || choice < 45 {
            (self.any_row(), Kind::ColdRow)
        } else if choice < 90 {
            let slot = self.random.random_range(0..WORKING_SET);
            (self.working_row(team, slot), Kind::Ordinary)
        } else {
            (self.hub_row(), Kind::Ordinary)
        };
        let spared = deleting && index.is_multiple_of(self.hub_spacing());
        (Shipments::id(index + u64::from(spared)), kind)
    }

    fn write(&mut self, team: usize, ops: &mut Ops) -> Kind {
        if let Some(kind) = self.unusual_write(team, ops) {
            return kind;
        }
        let choice = self.random.random_range(0..100);
        if choice < 2 {
            ops.book(&Shipments::id(self.next_booking), &mut self.random);
            self.next_booking += self.booking_step;
            return Kind::Ordinary;
        }
        let deleting = choice < 4;
        let (row, kind) = self.written_row(team, deleting);
        if deleting {
            ops.delete(&row);
        } else {
            (0..self.random.random_range(1..=4)).for_each(|_| ops.update(&row, &mut self.random));
        }
        kind
    }

    fn unusual_write(&mut self, team: usize, ops: &mut Ops) -> Option<Kind> {
        if self.random.random_bool(self.traffic.big_writes) {
            (0..1_000).for_each(|_| ops.update(&self.written_row(team, false).0, &mut self.random));
            Some(Kind::BigWrite)
        } else if self.random.random_bool(self.traffic.hot_counter) {
            ops.incr(&Shipments::hot_counter_id(), "total", 1);
            Some(Kind::HotCounter)
        } else if self.shipments.big_set > 0 && self.random.random_bool(BIG_SET_SHARE) {
            let member = Shipments::id(self.random.random_range(0..2 * self.shipments.big_set)).key;
            let op = if self.random.random() { "add" } else { "remove" };
            ops.member(op, &Shipments::big_set_id(), "cargo", &member);
            Some(Kind::BigSet)
        } else {
            None
        }
    }
}

impl Iterator for Generator {
    /// A request, and the replica that its session used last.
    type Item = (Request, usize);

    fn next(&mut self) -> Option<Self::Item> {
        if self.traffic.requests() == 0 {
            return None;
        }
        let due = Some(self.advance()).filter(|&due| due < self.measured.end)?;
        let site = self.random.sample(&self.pick_site);
        let Site { replica, team, .. } = self.sites[site];
        let is_write = self.random.random_range(0..self.traffic.requests()) < self.traffic.rate;
        let (action, kind) = if is_write {
            let mut ops = Ops::default();
            let kind = self.write(team, &mut ops);
            (Action::Write(ops.finish()), kind)
        } else {
            let (row, kind) = self.read(team);
            (Action::Read(row), kind)
        };
        let fails_over = self.random.random_bool(FAILOVER_SHARE);
        let failover = fails_over.then(|| self.failover(site)).flatten();
        let (previous, replica) = failover.unwrap_or((replica, replica));
        let [previous, replica] =
            [previous, replica].map(|it| if is_write { self.writers[it] } else { it });
        Some((Request { due, replica, action, kind }, previous))
    }
}

fn weighted(weights: impl Iterator<Item = f64>) -> WeightedIndex<f64> {
    WeightedIndex::new(weights).expect("the weights are positive")
}

fn zipf(size: usize) -> WeightedIndex<f64> {
    weighted((1..=size).map(|rank| 1.0 / rank as f64))
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::bench::check::row::Change;

    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        shipments: Shipments,
        #[command(flatten)]
        traffic: Traffic,
    }

    #[test]
    fn the_threads_together_offer_the_stated_mix() {
        assert_stated_mix(1);
    }

    #[test]
    fn the_shares_together_offer_the_stated_mix() {
        [2, 6].into_iter().for_each(assert_stated_mix);
    }

    #[test]
    fn few_writers_take_the_same_writes_in_the_same_regions() {
        let regions = Region::ALL.repeat(10);
        let requests = |flags: &[&str]| {
            let Flags { shipments, traffic } = Flags::parse_from(flags);
            Generator::new(&shipments, &traffic, &regions, Share::default(), (0, 1), 0..SECOND)
        };
        let mut writers = BTreeSet::new();
        for ((usual, _), (few, _)) in requests(&["bench"]).zip(requests(&["bench", "--writers=6"]))
        {
            assert_eq!((usual.due, regions[usual.replica]), (few.due, regions[few.replica]));
            match few.action {
                Action::Write(_) => drop(writers.insert(few.replica)),
                _ => assert_eq!(usual.replica, few.replica),
            }
        }
        assert_eq!(writers, (0..6).collect());
    }

    fn assert_stated_mix(count: usize) {
        let flags = Flags::parse_from(["bench", "--rate", "20000", "--focus", "sydney"]);
        let regions = Region::ALL.repeat(21);
        let generator = |number| {
            let (host, part) = (Share { index: number / 2, count }, (number % 2, 2));
            Generator::new(&flags.shipments, &flags.traffic, &regions, host, part, 0..SECOND)
        };
        let (mut writes, mut deletes, mut in_sydney, mut failovers) = (0, 0, 0, 0);
        for (request, previous) in (0..2 * count).flat_map(generator) {
            in_sydney += usize::from(regions[request.replica] == Region::Sydney);
            failovers += usize::from(previous != request.replica);
            if let Action::Write(ops) = request.action {
                let (_, changes) = Change::parse_all(&ops).unwrap().pop_first().unwrap();
                assert!((1..=4).contains(&changes.len()));
                writes += 1;
                deletes += usize::from(changes == [Change::Delete]);
            }
        }
        assert!((19_500..20_500).contains(&writes), "{writes}");
        assert!((330..470).contains(&deletes), "{deletes}");
        assert!((53_000..55_000).contains(&in_sydney), "{in_sydney}");
        assert!((500..700).contains(&failovers), "{failovers}");
    }
}
