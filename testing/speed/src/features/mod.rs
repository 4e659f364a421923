//! The time of one call of each feature, through each interface, on small and large inputs.
//!
//! `data` makes new rows for every run, and `cases` the calls with their right answers. Each
//! interface has a driver that makes a [`Call`] as its users would. A time includes the
//! decoding of the answer, and for the shell the start of its process.

mod call;
mod cases;
mod child;
mod data;
pub mod embedded;
mod http;
mod report;
mod rust;
mod shell;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde_json::Value;
use tidemark_lab::cluster::{Cluster, ClusterConfig, Extras, Node};

use self::call::{Call, Timed};
use self::cases::{Case, Expected};
use self::child::Child;
use self::data::{Data, INDEX_DEFINITION};
use self::report::Report;

const REPLICA: Node = Node::Replica(0);
/// A case is repeated until it has taken this long, or has had [`MAX_CALLS`].
const CASE_DURATION: Duration = Duration::from_millis(400);
const MIN_CALLS: usize = 3;
const MAX_CALLS: usize = 200;

#[derive(clap::Args)]
pub struct Options {
    /// The interfaces to time [default: all]
    #[arg(value_enum)]
    interfaces: Vec<Interface>,
    /// Only the cases whose names have this text
    #[arg(long, default_value = "")]
    only: String,
    /// The `tidemark` program to run [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
    /// A Python that has the library installed
    #[arg(long, value_name = "PATH", default_value = "python3")]
    python: PathBuf,
    /// Passed to the store
    #[arg(long, default_value = "none")]
    latency: String,
    /// Picks the data and the calls [default: a new one]
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Interface {
    Http,
    Rust,
    Python,
    Typescript,
    Shell,
    Embedded,
}

enum Driver {
    Http(http::Http),
    Rust(tidemark_client::Client),
    Shell(shell::Shell),
    Child(Box<Child>),
}

impl Driver {
    fn start(interface: Interface, cluster: &Cluster, options: &Options) -> Result<Self> {
        let url = cluster.url(REPLICA);
        let child = |child: Result<Child>| child.map(|it| Self::Child(Box::new(it)));
        match interface {
            Interface::Http => Ok(Self::Http(http::Http::new(url)?)),
            Interface::Rust => Ok(Self::Rust(tidemark_client::Client::new([url])?)),
            Interface::Python => child(Child::script(&options.python, "driver.py", &url)),
            Interface::Typescript => child(Child::script("node".as_ref(), "driver.mjs", &url)),
            Interface::Shell => Ok(Self::Shell(shell::Shell::new(cluster.binary(), url))),
            Interface::Embedded => child(Child::start(embedded::command(cluster)?)),
        }
    }

    /// `None` if the interface lacks the call.
    async fn call(&mut self, call: &Call) -> Result<Option<Timed>> {
        match self {
            Self::Http(http) => http.call(call).await.map(Some),
            Self::Rust(client) => rust::call(client, call).await.map(Some),
            Self::Shell(shell) => shell.call(call).await,
            Self::Child(child) => child.call(call).await.map(Some),
        }
    }
}

pub async fn run(options: &Options) -> Result<()> {
    println!("seed {}", options.seed);
    let (mut data, file) = (Data::new(options.seed), tempfile::NamedTempFile::new()?);
    std::fs::write(&file, data.lines())?;
    let cluster = Cluster::start(ClusterConfig {
        binary: options.binary.clone(),
        replicas: 1,
        compactors: 1,
        latency: options.latency.clone(),
        import: Some(file.path().into()),
        replica: Extras::args(["--hold", "all", "--index", INDEX_DEFINITION]),
        ..ClusterConfig::default()
    })
    .await?;
    let is_wanted =
        |it: &Interface| options.interfaces.is_empty() || options.interfaces.contains(it);
    let interfaces = Vec::from_iter(Interface::value_variants().iter().copied().filter(is_wanted));
    let drivers = interfaces.iter().map(|&it| Driver::start(it, &cluster, options));
    let mut drivers = drivers.collect::<Result<Vec<_>>>()?;
    let checker = http::Http::new(cluster.url(REPLICA))?;
    // The library sends this again until the index is built.
    rust::call(
        &mut tidemark_client::Client::new([cluster.url(REPLICA)])?,
        &Call::Count { group: 0 },
    )
    .await?;

    let mut report = Report::new(&interfaces);
    for case in cases::ALL.iter().filter(|case| case.name.contains(&options.only)) {
        let mut medians = Vec::new();
        for (interface, driver) in interfaces.iter().zip(&mut drivers) {
            let median = time_case(case, driver, &mut data, &checker).await;
            medians.push(median.with_context(|| format!("{} through {interface:?}", case.name))?);
        }
        report.add(case.name, &medians);
    }
    report.print_gaps();
    Ok(())
}

/// The median time of the case's calls, if the driver has them.
async fn time_case(
    case: &Case,
    driver: &mut Driver,
    data: &mut Data,
    checker: &http::Http,
) -> Result<Option<Duration>> {
    let (began, mut times, mut written) = (Instant::now(), Vec::new(), Vec::new());
    while times.len() < MIN_CALLS || began.elapsed() < CASE_DURATION && times.len() < MAX_CALLS {
        let (call, Expected { answer, rows_written }) = (case.make)(data);
        let Some(timed) = driver.call(&call).await? else { return Ok(None) };
        check(&timed.answer, &answer)?;
        times.push(Duration::from_secs_f64(timed.seconds));
        written.extend(rows_written);
    }
    for rows in written.chunks(tidemark_crdt::limits::ROWS) {
        let (keys, rows): (_, Vec<_>) = rows.iter().cloned().unzip();
        check(&checker.call(&Call::Read { keys, is_strong: true }).await?.answer, &rows.into())?;
    }
    times.sort();
    Ok(Some(times[times.len() / 2]))
}

fn check(found: &Value, expected: &Value) -> Result<()> {
    let text = Value::to_string;
    ensure!(found == expected, "got {:.300}, and expected {:.300}", text(found), text(expected));
    Ok(())
}
