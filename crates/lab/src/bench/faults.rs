//! Faults on a timetable.

use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::mpsc::UnboundedReceiver;

use super::clock::{Micros, SECOND, micros};
use super::load::Load;
use crate::cluster::{Cluster, Node, Region};

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    Kill,
    Wipe,
    Pause,
    Cut,
    /// Somebody else injects it. The benchmark only counts the target as unhealthy.
    Declare,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    Replicas(RangeInclusive<usize>),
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

/// A fault that has come and gone.
#[derive(Debug)]
pub struct Injected {
    pub fault: Fault,
    pub nodes: Vec<Node>,
    /// From the end of the fault until all of its nodes were ready.
    pub ready_after: Option<Micros>,
    /// Why it could not be injected or undone in full, as when two faults overlap.
    pub trouble: Option<String>,
}

impl FromStr for Harm {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Harm> {
        Ok(match text {
            "kill" => Harm::Kill,
            "wipe" => Harm::Wipe,
            "pause" => Harm::Pause,
            "cut" => Harm::Cut,
            "declare" => Harm::Declare,
            _ => bail!("{text:?} is none of kill, wipe, pause, cut and declare"),
        })
    }
}

impl FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Target> {
        Ok(match text.split_once(':').unwrap_or((text, "")) {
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

/// Injects each fault when it is due, and returns when the last has been undone.
pub async fn run(
    load: &Load,
    cluster: Option<&Cluster>,
    mut faults: UnboundedReceiver<Fault>,
) -> Result<Vec<Injected>> {
    let faults = stream::poll_fn(|context| faults.poll_recv(context));
    let injections = faults.map(|fault| inject(load, cluster, fault)).buffer_unordered(usize::MAX);
    let mut injected: Vec<Injected> = injections.try_collect().await?;
    injected.sort_by_key(|it| it.fault.during.start);
    Ok(injected)
}

async fn inject(load: &Load, cluster: Option<&Cluster>, fault: Fault) -> Result<Injected> {
    ensure!(
        cluster.is_some() || fault.kind == Harm::Declare,
        "faults on other machines can only be declared"
    );
    ensure!((fault.kind, &fault.target) != (Harm::Wipe, &Target::Bucket), "nothing survives that");
    load.clock.sleep_until(fault.during.start).await;
    let nodes = nodes_of(&fault.target, load, cluster).await?;
    for (index, replica) in load.fleet.replicas.iter().enumerate() {
        if nodes.contains(&Node::Replica(index)) || nodes.contains(&Node::Store) {
            replica.falls_ill(&fault.during);
        }
    }
    eprintln!("{:>5} s fault: {:?} {}", fault.during.start / SECOND, fault.kind, fault.target);

    let mut injected = Injected { fault, nodes, ready_after: None, trouble: None };
    let Injected { fault, nodes, .. } = &injected;
    match cluster {
        None => load.clock.sleep_until(fault.during.end).await,
        Some(cluster) => {
            match try_join_all(nodes.iter().map(|&node| harm(load, cluster, fault, node))).await {
                Ok(times) => injected.ready_after = times.into_iter().max(),
                Err(error) => {
                    eprintln!("the fault on {} did not go as planned: {error:#}", fault.target);
                    injected.trouble = Some(format!("{error:#}"));
                }
            }
        }
    }
    Ok(injected)
}

async fn nodes_of(target: &Target, load: &Load, cluster: Option<&Cluster>) -> Result<Vec<Node>> {
    let replicas = &load.fleet.replicas;
    let compactors = load.fleet.compactor_urls.len();
    Ok(match target {
        Target::Bucket => vec![Node::Store],
        Target::Replicas(range) if *range.end() < replicas.len() => {
            range.clone().map(Node::Replica).collect()
        }
        Target::Compactor(index) if *index < compactors => vec![Node::Compactor(*index)],
        Target::ActiveCompactor
            if let Some(cluster) = cluster
                && compactors > 0 =>
        {
            let mut active = cluster.compactor_that_is("gathering").await;
            if active.is_none() {
                active = cluster.compactor_that_is("compacting").await;
            }
            vec![active.unwrap_or(Node::Compactor(0))]
        }
        Target::Region(region) => {
            let there = (0..replicas.len()).filter(|&index| replicas[index].region == *region);
            let compactors = (0..compactors).map(Node::Compactor);
            there.map(Node::Replica).chain(compactors.filter(|it| it.region() == *region)).collect()
        }
        _ => bail!("this cluster has no {target}"),
    })
}

/// Harms one node and mends it. Returns how long it then took to be ready.
async fn harm(load: &Load, cluster: &Cluster, fault: &Fault, node: Node) -> Result<Micros> {
    match fault.kind {
        Harm::Kill => cluster.kill(node).await?,
        Harm::Wipe => cluster.wipe(node).await?,
        Harm::Pause => cluster.pause(node)?,
        Harm::Cut => cluster.cut(node).await?,
        Harm::Declare => {}
    }
    load.clock.sleep_until(fault.during.end).await;
    match fault.kind {
        Harm::Kill | Harm::Wipe => cluster.restart(node).await?,
        Harm::Pause => cluster.resume(node)?,
        Harm::Cut => cluster.heal(node).await?,
        Harm::Declare => {}
    }
    cluster.wait_ready(node).await?;
    Ok(load.clock.now().saturating_sub(fault.during.end))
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
    }

    #[test]
    fn the_standard_faults_hit_a_tenth_and_leave_a_standby() {
        let faults = standard(300, 60 * SECOND, 1);
        let [replicas @ .., killed, frozen] = faults.as_slice() else { unreachable!() };
        assert_eq!(replicas.len(), 30);
        assert!(killed.during.end < frozen.during.start);
    }
}
