//! Starting a fleet, and reporting on it in the benchmark's terms.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use serde_json::{Value, json};
use tidemark_crdt::LogId;
use tidemark_lab::cluster::{Cluster, ClusterConfig, Node, StoreStats, Usage};
use tokio::process::{Child, Command};
use tokio::time::sleep_until;

use crate::replica::Notes;
use crate::{Options, instant_of, since_1970};

/// Time for every process to start and join.
const STARTUP: Duration = Duration::from_secs(3);
const NEVER: u64 = u64::MAX;

/// Prints the report as one line of JSON.
pub async fn run(options: &Options) -> Result<()> {
    let cluster = Cluster::new(ClusterConfig { replicas: 0, compactors: 0, ..Default::default() })?;
    cluster.start_store().await?;
    let start = (since_1970() + STARTUP).as_millis() as u64;
    let replicas = (0..options.replicas).map(|log| spawn(&cluster, log, start));
    let replicas = replicas.collect::<Result<Vec<_>>>()?;

    let timed_from = start + options.warm_up * 1000;
    sleep_until(instant_of(timed_from)).await;
    let before = Meters::read(&cluster, &replicas).await?;
    sleep_until(instant_of(timed_from + options.seconds * 1000)).await;
    let after = Meters::read(&cluster, &replicas).await?;

    let outputs = try_join_all(replicas.into_iter().map(Child::wait_with_output)).await?;
    let notes = outputs.iter().map(|output| serde_json::from_slice(&output.stdout));
    let notes = notes.collect::<Result<Vec<Notes>, _>>()?;
    println!("{}", report(options, &notes, &before, &after));
    Ok(())
}

fn spawn(cluster: &Cluster, log: LogId, start: u64) -> Result<Child> {
    let node = Node::Replica(log as usize);
    Ok(Command::new(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .args(["--log", &log.to_string(), "--start", &start.to_string()])
        .env("AWS_ENDPOINT_URL", cluster.url(Node::Store))
        .env("AWS_ACCESS_KEY_ID", format!("{}.{node}", node.region()))
        .env("AWS_SECRET_ACCESS_KEY", "unchecked")
        .env("AWS_REGION", "us-east-1")
        .env("AWS_ALLOW_HTTP", "true")
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?)
}

/// Running totals.
struct Meters {
    at: Duration,
    /// A fleet that has collapsed leaves no connection free to ask for these.
    store: Option<StoreStats>,
    store_cpu_seconds: f64,
    replica_cpu_seconds: f64,
    load_average: f64,
}

impl Meters {
    async fn read(cluster: &Cluster, replicas: &[Child]) -> Result<Self> {
        let usages = replicas.iter().filter_map(|replica| Usage::of(replica.id()?));
        let load = std::fs::read_to_string("/proc/loadavg")?;
        Ok(Self {
            store: cluster.store()?.stats().await.ok(),
            at: since_1970(),
            store_cpu_seconds: cluster.usage(Node::Store).cpu_seconds,
            replica_cpu_seconds: usages.map(|usage| usage.cpu_seconds).sum(),
            load_average: load.split(' ').next().unwrap_or_default().parse()?,
        })
    }

    /// Not a number if the store did not answer, which the report shows as null.
    fn of_store(&self, total: fn(&StoreStats) -> u64) -> f64 {
        self.store.as_ref().map_or(f64::NAN, |stats| total(stats) as f64)
    }

    fn dollars(&self) -> f64 {
        self.of_store(|it| it.requests.put + it.requests.list) * 0.005 / 1e3
            + self.of_store(|it| it.requests.get) * 0.0004 / 1e3
            + self.of_store(|it| it.cross_region_bytes) * 0.02 / 1e9
    }
}

fn report(options: &Options, fleet: &[Notes], before: &Meters, after: &Meters) -> Value {
    let timed = options.warm_up * 1000..(options.warm_up + options.seconds) * 1000;
    let (mut visible, mut saved) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (log, owner) in (0..).zip(fleet) {
        let saved = saved.entry(Node::Replica(log as usize).region().name()).or_default();
        for (segment, writes) in owner.due.iter().enumerate() {
            let arrival = |notes: &Notes| {
                notes.arrived.get(&log).and_then(|times| times.get(segment)).map_or(NEVER, |&at| at)
            };
            let last = fleet.iter().map(arrival).max().unwrap_or(NEVER);
            for &due in writes.iter().filter(|due| timed.contains(due)) {
                let wait = |until: u64| if until == NEVER { NEVER } else { until - due };
                saved.push(wait(arrival(owner)));
                visible.push(wait(last));
            }
        }
    }

    let seconds = (after.at - before.at).as_secs_f64();
    let rate = |total: fn(&Meters) -> f64| (total(after) - total(before)) / seconds;
    let offered_per_s = options.rate * f64::from(options.replicas);
    let segments: usize = fleet.iter().map(|notes| notes.due.len()).sum();
    json!({
        "command": std::env::args().collect::<Vec<_>>().join(" "),
        "writes_per_s": visible.len() as u64 / options.seconds,
        "never_visible": visible.iter().filter(|&&wait| wait == NEVER).count(),
        "visible_ms": percentiles(visible),
        "saved_ms": Value::from_iter(saved.into_iter().map(|(at, waits)| (at, percentiles(waits)))),
        "segment_bytes": fleet.iter().map(|notes| notes.bytes).sum::<usize>() / segments.max(1),
        "store_requests_per_s": {
            "put": rate(|meters| meters.of_store(|it| it.requests.put)),
            "get": rate(|meters| meters.of_store(|it| it.requests.get)),
            "list": rate(|meters| meters.of_store(|it| it.requests.list)),
        },
        "dollars_per_million_writes": rate(Meters::dollars) / offered_per_s * 1e6,
        "cores": {
            "store": rate(|meters| meters.store_cpu_seconds),
            "replicas": rate(|meters| meters.replica_cpu_seconds),
        },
        "load_average_at_end": after.load_average,
    })
}

/// A percentile that falls among the writes which never arrived is null.
fn percentiles(mut waits: Vec<u64>) -> Value {
    waits.sort_unstable();
    let at = |percent: usize| {
        waits.get(waits.len().saturating_sub(1) * percent / 100).filter(|&&wait| wait != NEVER)
    };
    json!({"p50": at(50), "p99": at(99), "max": at(100)})
}
