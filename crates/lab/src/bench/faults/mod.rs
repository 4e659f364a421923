//! Faults on a timetable.

mod inject;

use std::fmt;
use std::num::NonZeroU32;
use std::ops::{Range, RangeInclusive};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;

pub use self::inject::{CpuUse, Injected, StartCost, run};
use super::clock::{Micros, SECOND, micros};
use super::workload::extra::ExtraLoad;
use crate::cluster::Region;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Kill,
    Wipe,
    Pause,
    Cut,
    /// Somebody else injects it. The benchmark only counts the target as unhealthy.
    Declare,
    /// The target's processes share a few cores.
    Cpu(CpuLimit),
    /// This many more reads a second, of rows picked evenly from all.
    Reads(NonZeroU32),
    /// The same for writes.
    Writes(NonZeroU32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CpuLimit {
    Cores(u32),
    /// Of what the target used just before, rounded to whole cores.
    Percent(u32),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    Replicas(RangeInclusive<usize>),
    AllReplicas,
    Compactor(usize),
    /// Whichever compactor is gathering when the fault strikes.
    ActiveCompactor,
    /// Its replicas, and in us-east the compactors too.
    Region(Region),
    Bucket,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    pub kind: Harm,
    pub target: Target,
    pub during: Range<Micros>,
}

impl Harm {
    /// Whether it is more requests, which the load sends, and not damage.
    pub fn is_load(self) -> bool {
        matches!(self, Harm::Reads(_) | Harm::Writes(_))
    }

    /// A replica that is short of CPU or has more to do stays healthy: how it copes is the question.
    pub fn makes_unhealthy(self) -> bool {
        !self.is_load() && !matches!(self, Harm::Cpu(_))
    }
}

impl Target {
    /// The replicas that it includes, in a fleet whose replicas are in these regions.
    pub fn replicas(&self, regions: &[Region]) -> Result<Vec<usize>> {
        let all = 0..regions.len();
        Ok(match self {
            Target::Replicas(range) if all.contains(range.end()) => range.clone().collect(),
            Target::Replicas(_) => bail!("this cluster has no {self}"),
            Target::AllReplicas => all.collect(),
            Target::Region(region) => all.filter(|&index| regions[index] == *region).collect(),
            Target::Compactor(_) | Target::ActiveCompactor | Target::Bucket => Vec::new(),
        })
    }
}

impl Fault {
    /// The requests that it stands for, if it is extra load.
    pub fn extra_load(&self, regions: &[Region]) -> Result<Option<ExtraLoad>> {
        let (Harm::Reads(rate) | Harm::Writes(rate)) = self.kind else { return Ok(None) };
        let (writes, replicas) = (self.kind == Harm::Writes(rate), self.target.replicas(regions)?);
        ensure!(!replicas.is_empty(), "{} has no replica to send requests to", self.target);
        Ok(Some(ExtraLoad {
            writes,
            per_second: rate.get(),
            replicas,
            during: self.during.clone(),
        }))
    }
}

impl FromStr for Harm {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Harm> {
        Ok(match text.split_once('=').unwrap_or((text, "")) {
            ("kill", "") => Harm::Kill,
            ("wipe", "") => Harm::Wipe,
            ("pause", "") => Harm::Pause,
            ("cut", "") => Harm::Cut,
            ("declare", "") => Harm::Declare,
            ("cpu", limit) => Harm::Cpu(match limit.strip_suffix('%') {
                Some(percent) => CpuLimit::Percent(percent.parse()?),
                None => CpuLimit::Cores(limit.parse()?),
            }),
            ("reads", rate) => Harm::Reads(rate.parse()?),
            ("writes", rate) => Harm::Writes(rate.parse()?),
            _ => bail!(
                "{text:?} is none of kill, wipe, pause, cut, declare, cpu=, reads= and writes="
            ),
        })
    }
}

impl fmt::Display for Harm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Harm::Kill => write!(formatter, "kill"),
            Harm::Wipe => write!(formatter, "wipe"),
            Harm::Pause => write!(formatter, "pause"),
            Harm::Cut => write!(formatter, "cut"),
            Harm::Declare => write!(formatter, "declare"),
            Harm::Cpu(CpuLimit::Cores(cores)) => write!(formatter, "cpu={cores}"),
            Harm::Cpu(CpuLimit::Percent(percent)) => write!(formatter, "cpu={percent}%"),
            Harm::Reads(rate) => write!(formatter, "reads={rate}"),
            Harm::Writes(rate) => write!(formatter, "writes={rate}"),
        }
    }
}

impl FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Target> {
        Ok(match text.split_once(':').unwrap_or((text, "")) {
            ("replica", "all") => Target::AllReplicas,
            ("replica", which) => {
                let (first, last) = which.split_once('-').unwrap_or((which, which));
                Target::Replicas(first.parse()?..=last.parse()?)
            }
            ("compactor", "active") => Target::ActiveCompactor,
            ("compactor", index) => Target::Compactor(index.parse()?),
            ("region", name) => Target::Region(name.parse()?),
            ("bucket", "") => Target::Bucket,
            _ => bail!("{text:?} is none of replica:I, compactor:I, region:R and bucket"),
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Target::Replicas(it) if it.start() == it.end() => {
                write!(formatter, "replica:{}", it.end())
            }
            Target::Replicas(it) => write!(formatter, "replica:{}-{}", it.start(), it.end()),
            Target::AllReplicas => write!(formatter, "replica:all"),
            Target::Compactor(index) => write!(formatter, "compactor:{index}"),
            Target::ActiveCompactor => write!(formatter, "compactor:active"),
            Target::Region(region) => write!(formatter, "region:{region}"),
            Target::Bucket => write!(formatter, "bucket"),
        }
    }
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Fault> {
        let parts = || {
            let (what, when) = text.split_once('@')?;
            Some((what.split_once(':')?, when.split_once('+')?))
        };
        let ((kind, target), (at, length)) =
            parts().context("a fault looks like pause:replica:2@10s+30s")?;
        let start = micros(humantime::parse_duration(at)?);
        let during = start..start + micros(humantime::parse_duration(length)?);
        Ok(Fault { kind: kind.parse()?, target: target.parse()?, during })
    }
}

/// What `--faults` does in a run of this length. No two compactor faults overlap.
pub fn standard(replicas: usize, length: Micros, seed: u64) -> Vec<Fault> {
    let span = |start_percent, percent: u64, longest_seconds| {
        let start = length * start_percent / 100;
        start..start + (length * percent / 100).min(longest_seconds * SECOND)
    };
    let random = &mut SmallRng::seed_from_u64(seed);
    let victims = rand::seq::index::sample(random, replicas, replicas.div_ceil(10));
    let harms = [Harm::Kill, Harm::Pause, Harm::Cut].into_iter().cycle().skip(seed as usize % 3);
    let on_replica = |(victim, kind)| Fault {
        kind,
        target: Target::Replicas(victim..=victim),
        during: span(10, 20, 90),
    };
    let on_compactor = |kind, during| Fault { kind, target: Target::ActiveCompactor, during };
    let mut faults: Vec<Fault> = victims.into_iter().zip(harms).map(on_replica).collect();
    faults.push(on_compactor(Harm::Kill, span(45, 15, 30)));
    faults.push(on_compactor(Harm::Pause, span(75, 15, 30)));
    faults
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_parses_from_the_command_line() {
        let (kind, target) = (Harm::Pause, Target::Replicas(2..=4));
        let expected = Fault { kind, target, during: 10 * SECOND..610 * SECOND };
        assert_eq!("pause:replica:2-4@10s+10m".parse::<Fault>().unwrap(), expected);
        assert!("pause:replica:2".parse::<Fault>().is_err());
        for kind in ["cpu=60%", "cpu=4", "reads=2000", "writes=1"] {
            let fault: Fault = format!("{kind}:replica:all@1s+1s").parse().unwrap();
            assert_eq!(
                (fault.kind.to_string().as_str(), fault.target),
                (kind, Target::AllReplicas)
            );
        }
    }

    #[test]
    fn the_standard_faults_hit_a_tenth_and_leave_a_standby() {
        let faults = standard(300, 60 * SECOND, 1);
        let [replicas @ .., killed, frozen] = faults.as_slice() else { unreachable!() };
        assert_eq!(replicas.len(), 30);
        assert!(killed.during.end < frozen.during.start);
    }
}
