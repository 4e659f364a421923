//! How a write reaches the fleet: when the first replica showed it, half of them, 90% and the last.
//!
//! The time from 90% to the last is the long tail. Counting which replica was last tells a slow
//! machine, which is last again and again, from chance, which picks each replica in turn.

use serde::Serialize;

use super::latency::Percentiles;
use crate::bench::clock::Micros;

/// How long one write took to reach some of the replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reach {
    first: Micros,
    half: Micros,
    nine_tenths: Micros,
    last: Micros,
    last_replica: usize,
}

/// The same for many writes, in milliseconds.
#[derive(Debug, Serialize)]
pub struct ReachTimes {
    pub first: Percentiles,
    pub half: Percentiles,
    pub nine_tenths: Percentiles,
    pub last: Percentiles,
    pub long_tail: Percentiles,
}

impl Reach {
    /// Takes each replica's time and index. Returns nothing if there is no replica.
    pub fn of(times: impl Iterator<Item = (Micros, usize)>) -> Option<Reach> {
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        let &(last, last_replica) = times.last()?;
        let tenths = |tenths: usize| times[(times.len() * tenths).div_ceil(10) - 1].0;
        let (half, nine_tenths) = (tenths(5), tenths(9));
        Some(Reach { first: times[0].0, half, nine_tenths, last, last_replica })
    }
}

impl ReachTimes {
    pub fn of(writes: impl Iterator<Item = Reach> + Clone) -> ReachTimes {
        let of = |time: fn(Reach) -> Micros| Percentiles::of(writes.clone().map(time));
        ReachTimes {
            first: of(|it| it.first),
            half: of(|it| it.half),
            nine_tenths: of(|it| it.nine_tenths),
            last: of(|it| it.last),
            long_tail: of(|it| it.last - it.nine_tenths),
        }
    }
}

/// For each of the fleet's replicas, how many of these writes it was the last to show.
pub fn count_last(writes: impl Iterator<Item = Reach>, replicas: usize) -> Vec<u64> {
    let mut counts = vec![0; replicas];
    writes.for_each(|write| counts[write.last_replica] += 1);
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_replica_makes_a_long_tail_and_is_named() {
        let time = |replica| if replica == 3 { 900 } else { 100 + replica as Micros };
        let reach = Reach::of((0..20).map(|replica| (time(replica), replica))).unwrap();
        let expected =
            Reach { first: 100, half: 110, nine_tenths: 118, last: 900, last_replica: 3 };
        assert_eq!(reach, expected);
        assert_eq!(count_last([reach, reach].into_iter(), 5), [0, 0, 0, 2, 0]);
        assert_eq!(Reach::of(std::iter::empty()), None);
    }
}
