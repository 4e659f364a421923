//! Infers which tide gathered which segment, from a sample of version vectors.
//!
//! The load asks for short vectors, which name a tide by its number. A few reads per tide ask for
//! the full vector instead. That is the tide's own vector, except that the answering replica's log
//! may be further on. Vectors only grow with the tide number, so a tide that nobody saw in full is
//! still bounded by its neighbours.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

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

    /// How many more segments this vector needs in order to include all `dots`.
    pub fn segments_missing(&self, dots: &[Dot]) -> u64 {
        dots.iter().map(|dot| dot.seq.saturating_sub(self.reach(dot.log))).sum()
    }
}

/// Parses `{"3":88,"7":42}`.
pub fn sorted_dots<'de, D: serde::Deserializer<'de>>(json: D) -> Result<Vec<Dot>, D::Error> {
    let logs = BTreeMap::<u64, u64>::deserialize(json)?;
    Ok(logs.into_iter().map(|(log, seq)| Dot { log, seq }).collect())
}

/// A [`Vector`] as shares pass it to each other. `Vector` itself is parsed from the API's JSON.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Vector")]
struct StoredVector {
    tide: u64,
    next_log: u64,
    logs: Vec<Dot>,
}

/// A full vector, as one replica reported it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportedVector {
    pub replica: usize,
    #[serde(with = "StoredVector")]
    pub vector: Vector,
    /// Whether the replica is known to have added nothing of its own to the tide's vector.
    pub is_tide_only: bool,
}

/// For each log that saved a write, the tides at which it was seen to advance.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Tides {
    logs: BTreeMap<u64, Progress>,
}

/// How far one log had been gathered at which tide. Both lists rise in seq and in tide.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Progress {
    /// The first tide known to reach at least this seq.
    at_least: Vec<Step>,
    /// The last tide known to reach at most this seq.
    at_most: Vec<Step>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Step {
    seq: u64,
    tide: u64,
}

impl Tides {
    /// `owners` gives each log's replica. Vectors that contradict each other go to `wrong`.
    pub fn resolve(
        mut reported: Vec<ReportedVector>,
        owners: &BTreeMap<u64, usize>,
        wrong: &mut Findings,
    ) -> Tides {
        reported.sort_by_key(|it| it.vector.tide);
        let mut tides = Tides::default();
        for (&log, &owner) in owners {
            let progress = Progress::of(log, owner, &reported);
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
    fn of(log: u64, owner: usize, reported: &[ReportedVector]) -> Progress {
        let step = |it: &ReportedVector| Step { seq: it.vector.reach(log), tide: it.vector.tide };
        let mut progress = Progress::default();
        for step in reported.iter().filter(|it| it.is_tide_only || it.replica != owner).map(step) {
            if step.seq > progress.at_least.last().map_or(0, |last| last.seq) {
                progress.at_least.push(step);
            }
        }
        for step in reported.iter().rev().map(step) {
            if progress.at_most.last().is_none_or(|later| step.seq < later.seq) {
                progress.at_most.push(step);
            }
        }
        progress.at_most.reverse();
        progress
    }

    fn bounds(&self, seq: u64) -> Bounds {
        let before = &self.at_most[..self.at_most.partition_point(|step| step.seq < seq)];
        let reaching = &self.at_least[self.at_least.partition_point(|step| step.seq < seq)..];
        Bounds {
            earliest: before.last().map_or(0, |step| step.tide + 1),
            latest: reaching.first().map_or(NEVER, |step| step.tide),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(replica: usize, tide: u64, logs: &str) -> ReportedVector {
        let json = format!(r#"{{"tide":{tide},"next_log":3,"logs":{logs}}}"#);
        ReportedVector {
            replica,
            vector: serde_json::from_str(&json).unwrap(),
            is_tide_only: false,
        }
    }

    /// Log 1 belongs to replica 0.
    fn resolve(reported: Vec<ReportedVector>) -> (impl Fn(u64) -> (u64, u64), u64) {
        let mut wrong = Findings::default();
        let tides = Tides::resolve(reported, &BTreeMap::from([(1, 0)]), &mut wrong);
        let bounds_of = move |seq| {
            let Bounds { earliest, latest } = tides.of(Dot { log: 1, seq });
            (earliest, latest)
        };
        (bounds_of, wrong.count)
    }

    #[test]
    fn seen_tides_are_exact_and_missed_ones_are_bounded() {
        let (bounds_of, wrong) = resolve(vec![
            report(1, 10, r#"{"1":4}"#),
            report(1, 11, r#"{"1":5}"#),
            report(1, 14, r#"{"1":8}"#),
        ]);
        assert_eq!(wrong, 0);
        assert_eq!([bounds_of(5), bounds_of(6), bounds_of(9)], [(11, 11), (12, 14), (15, NEVER)]);
    }

    #[test]
    fn an_owner_ahead_of_the_tide_proves_nothing() {
        let (bounds_of, wrong) = resolve(vec![
            report(0, 10, r#"{"1":6}"#),
            report(1, 10, r#"{"1":4}"#),
            report(1, 11, r#"{"2":1}"#),
        ]);
        assert_eq!((bounds_of(6), wrong), ((11, 11), 0));
    }

    #[test]
    fn vectors_that_shrink_or_disagree_are_wrong() {
        let ahead = report(1, 10, r#"{"1":5}"#);
        for tide in [10, 11] {
            assert_eq!(resolve(vec![ahead.clone(), report(2, tide, r#"{"1":4}"#)]).1, 1);
        }
    }
}
