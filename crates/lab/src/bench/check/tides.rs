//! Which tide gathered which segment.
//!
//! The load asks for short vectors, which name a tide by its number. A few reads per tide ask for
//! the full vector instead. That is the tide's own vector, except that the answering replica's log
//! may be further on. Vectors only grow with the tide number, so a tide that nobody saw in full is
//! still bounded by its neighbours.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::Findings;
use super::history::{Bounds, Dot, NEVER};

/// A full version vector.
#[derive(Clone, Debug, Deserialize)]
pub struct Vector {
    pub tide: u64,
    pub next_log: u64,
    #[serde(deserialize_with = "sorted_dots")]
    pub logs: Vec<Dot>,
}

impl Vector {
    /// How far this vector reaches into a log. A retired log is included to any length.
    fn reach(&self, log: u64) -> u64 {
        match self.logs.binary_search_by_key(&log, |dot| dot.log) {
            Ok(index) => self.logs[index].seq,
            Err(_) if log < self.next_log => u64::MAX,
            Err(_) => 0,
        }
    }

    pub fn includes(&self, dot: Dot) -> bool {
        self.reach(dot.log) >= dot.seq
    }
}

/// Parses `{"3":88,"7":42}`.
pub fn sorted_dots<'de, D: serde::Deserializer<'de>>(json: D) -> Result<Vec<Dot>, D::Error> {
    let logs = BTreeMap::<u64, u64>::deserialize(json)?;
    Ok(logs.into_iter().map(|(log, seq)| Dot { log, seq }).collect())
}

/// A full vector, as one replica reported it.
#[derive(Clone, Debug)]
pub struct Sighting {
    pub replica: usize,
    pub vector: Vector,
    /// Whether the replica is known to have added nothing of its own to the tide's vector.
    pub bare: bool,
}

/// For each log that saved a write, the tides at which it was seen to advance.
#[derive(Debug, Default)]
pub struct Tides {
    logs: BTreeMap<u64, Progress>,
}

/// Both lists rise in seq and in tide.
#[derive(Debug, Default)]
struct Progress {
    /// The first tide known to reach at least this seq.
    at_least: Vec<Step>,
    /// The last tide known to reach at most this seq.
    at_most: Vec<Step>,
}

#[derive(Clone, Copy, Debug)]
struct Step {
    seq: u64,
    tide: u64,
}

impl Tides {
    /// `owners` gives each log's replica. Vectors that contradict each other go to `wrong`.
    pub fn resolve(
        mut sightings: Vec<Sighting>,
        owners: &BTreeMap<u64, usize>,
        wrong: &mut Findings,
    ) -> Tides {
        sightings.sort_by_key(|sighting| sighting.vector.tide);
        let mut tides = Tides::default();
        for (&log, &owner) in owners {
            let progress = Progress::of(log, owner, &sightings);
            let contradiction = |step: &&Step| progress.bounds(step.seq).earliest > step.tide;
            if let Some(Step { seq, tide }) = progress.at_least.iter().find(contradiction) {
                wrong.add(format!(
                    "tide {tide} reached seq {seq} of log {log}, but a vector of that tide or a \
                     later one does not"
                ));
            }
            tides.logs.insert(log, progress);
        }
        tides
    }

    /// The tide that gathered this segment. If no vector ever showed it, the latest is [`NEVER`].
    pub fn of(&self, dot: Dot) -> Bounds {
        if dot.is_tide() {
            return Bounds { earliest: dot.seq, latest: dot.seq };
        }
        let progress = self.logs.get(&dot.log);
        progress.map_or(Bounds { earliest: 0, latest: NEVER }, |progress| progress.bounds(dot.seq))
    }
}

impl Progress {
    fn of(log: u64, owner: usize, sightings: &[Sighting]) -> Progress {
        let step = |it: &Sighting| Step { seq: it.vector.reach(log), tide: it.vector.tide };
        let mut progress = Progress::default();
        for step in sightings.iter().filter(|it| it.bare || it.replica != owner).map(step) {
            if step.seq > progress.at_least.last().map_or(0, |last| last.seq) {
                progress.at_least.push(step);
            }
        }
        for step in sightings.iter().rev().map(step) {
            if progress.at_most.last().is_none_or(|later| step.seq < later.seq) {
                progress.at_most.push(step);
            }
        }
        progress.at_most.reverse();
        progress
    }

    fn bounds(&self, seq: u64) -> Bounds {
        let short_of_it = &self.at_most[..self.at_most.partition_point(|step| step.seq < seq)];
        let reaching_it = &self.at_least[self.at_least.partition_point(|step| step.seq < seq)..];
        Bounds {
            earliest: short_of_it.last().map_or(0, |step| step.tide + 1),
            latest: reaching_it.first().map_or(NEVER, |step| step.tide),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sighting(replica: usize, tide: u64, logs: &str) -> Sighting {
        let json = format!(r#"{{"tide":{tide},"next_log":3,"logs":{logs}}}"#);
        Sighting { replica, vector: serde_json::from_str(&json).unwrap(), bare: false }
    }

    /// Log 1 belongs to replica 0.
    fn resolve(sightings: Vec<Sighting>) -> (impl Fn(u64) -> (u64, u64), u64) {
        let mut wrong = Findings::default();
        let tides = Tides::resolve(sightings, &BTreeMap::from([(1, 0)]), &mut wrong);
        let bounds_of = move |seq| {
            let Bounds { earliest, latest } = tides.of(Dot { log: 1, seq });
            (earliest, latest)
        };
        (bounds_of, wrong.count)
    }

    #[test]
    fn seen_tides_are_exact_and_missed_ones_are_bounded() {
        let (bounds_of, wrong) = resolve(vec![
            sighting(1, 10, r#"{"1":4}"#),
            sighting(1, 11, r#"{"1":5}"#),
            sighting(1, 14, r#"{"1":8}"#),
        ]);
        assert_eq!(wrong, 0);
        assert_eq!([bounds_of(5), bounds_of(6), bounds_of(9)], [(11, 11), (12, 14), (15, NEVER)]);
    }

    #[test]
    fn an_owner_ahead_of_the_tide_proves_nothing() {
        let (bounds_of, wrong) = resolve(vec![
            sighting(0, 10, r#"{"1":6}"#),
            sighting(1, 10, r#"{"1":4}"#),
            sighting(1, 11, r#"{"2":1}"#),
        ]);
        assert_eq!((bounds_of(6), wrong), ((11, 11), 0));
    }

    #[test]
    fn vectors_that_shrink_or_disagree_are_wrong() {
        let ahead = sighting(1, 10, r#"{"1":5}"#);
        for tide in [10, 11] {
            assert_eq!(resolve(vec![ahead.clone(), sighting(2, tide, r#"{"1":4}"#)]).1, 1);
        }
    }
}
