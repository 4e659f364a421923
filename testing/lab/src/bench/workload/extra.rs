//! Requests that are aimed at some replicas for a while, on top of the standard workload.

use std::ops::Range;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::shipments::{Ops, Shipments};
use super::{Action, Kind, Request};
use crate::bench::clock::{Micros, SECOND};
use crate::bench::faults::{Fault, FaultKind};
use crate::cluster::{Region, Share};

/// Evenly spaced reads or writes, of rows that are picked evenly from all.
#[derive(Clone, Debug)]
pub struct ExtraLoad {
    pub writes: bool,
    pub per_second: u32,
    /// The replicas that get the requests, in turn.
    pub replicas: Vec<usize>,
    pub during: Range<Micros>,
}

/// Requests in the order in which they are due, each with the replica that its session used last.
pub type Requests = Box<dyn Iterator<Item = (Request, usize)>>;

impl ExtraLoad {
    /// The requests that `fault` stands for, if it is extra load.
    pub fn of(fault: &Fault, regions: &[Region]) -> Result<Option<ExtraLoad>> {
        let (FaultKind::Reads(rate) | FaultKind::Writes(rate)) = fault.kind else {
            return Ok(None);
        };
        let (writes, replicas) =
            (fault.kind == FaultKind::Writes(rate), fault.target.replicas(regions)?);
        ensure!(!replicas.is_empty(), "{} has no replica to send requests to", fault.target);
        Ok(Some(ExtraLoad {
            writes,
            per_second: rate.get(),
            replicas,
            during: fault.during.clone(),
        }))
    }

    /// Adds one thread's part of this load to its other requests.
    pub fn add_to(
        self,
        others: Requests,
        shipments: &Shipments,
        host: Share,
        part: (usize, usize),
    ) -> Requests {
        let own = self.requests(shipments, part).filter(move |&(_, replica)| host.has(replica));
        let (mut others, mut own) = (others.peekable(), own.peekable());
        Box::new(std::iter::from_fn(move || {
            let next_other = others.peek().map_or(Micros::MAX, |(request, _)| request.due);
            own.next_if(|(request, _)| request.due < next_other).or_else(|| others.next())
        }))
    }

    fn requests(self, shipments: &Shipments, (thread, threads): (usize, usize)) -> Requests {
        let ExtraLoad { writes, per_second, replicas, during } = self;
        let seed = shipments.hash([during.start, replicas[0] as u64, writes.into(), thread as u64]);
        let (mut random, rows) = (SmallRng::seed_from_u64(seed), shipments.rows);
        Box::new((thread..).step_by(threads).map_while(move |number| {
            let due = during.start + number as u64 * SECOND / u64::from(per_second);
            let row = Shipments::id(random.random_range(0..rows));
            let action = if writes {
                let mut ops = Ops::default();
                ops.update(&row, &mut random);
                Action::Write(ops.finish())
            } else {
                Action::Read(row)
            };
            let replica = replicas[number % replicas.len()];
            let request = Request { due, replica, action, kind: Kind::Extra };
            during.contains(&due).then_some((request, replica))
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_threads_together_offer_each_extra_load_in_order() {
        let shipments = Shipments { rows: 1_000, seed: 1, big_set: 0, overdue: 0, sorted: false };
        let reads =
            ExtraLoad { writes: false, per_second: 100, replicas: vec![2], during: 0..3 * SECOND };
        let one_write =
            ExtraLoad { writes: true, per_second: 1, during: SECOND..2 * SECOND, ..reads.clone() };
        let mut counts = [0, 0];
        for thread in 0..3 {
            let add = |others, extra: &ExtraLoad| {
                extra.clone().add_to(others, &shipments, Share::default(), (thread, 3))
            };
            let requests: Vec<_> =
                add(add(Box::new(std::iter::empty()), &reads), &one_write).collect();
            assert!(requests.is_sorted_by_key(|(request, _)| request.due));
            for (request, _) in requests {
                counts[usize::from(matches!(request.action, Action::Write(_)))] += 1;
            }
        }
        assert_eq!(counts, [300, 1]);
    }
}
