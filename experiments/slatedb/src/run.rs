//! One run: starting the processes, and collecting what they noted.

use std::net::TcpListener;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::time::{sleep, timeout};

use crate::report::{Counters, Report};
use crate::timeline::{SECOND, Timeline, Written, now, wait_until};
use crate::{Options, REGIONS};

const PROCESS_TIMEOUT: Duration = Duration::from_secs(120);

/// Prints the report as one line of JSON.
pub async fn run(options: &Options) -> Result<()> {
    let store = Store::start(options).await?;
    let mut writer = Process::start("writer", &options.writer_in, 0, &store).await?;
    let regions = REGIONS.iter().cycle().take(options.readers.into()).enumerate();
    let starting = regions.map(|(index, region)| Process::start("reader", region, index, &store));
    let mut readers = try_join_all(starting).await?;

    let start = now() + SECOND / 10;
    writer.send_line(&start).await?;
    let timed_from = start + options.warm_up * SECOND;
    wait_until(timed_from).await;
    let before = Counters::read(&store.url).await?;
    wait_until(timed_from + options.seconds * SECOND).await;
    let after = Counters::read(&store.url).await?;

    let last: u64 = writer.receive_line().await?;
    let shown = try_join_all(readers.iter_mut().map(async |reader| {
        reader.send_line(&last).await?;
        reader.receive_line::<Timeline>().await
    }));
    let shown = shown.await?;
    writer.send_line(&()).await?;
    let mut written: Written = writer.receive_line().await?;
    written.writes.retain(|&(due, _)| due >= timed_from);

    let report = Report::new(options, &written, &shown, &before, &after);
    println!("{}", serde_json::to_string(&report)?);
    Ok(())
}

/// A `tidemark store` of this run's own.
struct Store {
    url: String,
    _process: Child,
    _data: TempDir,
}

impl Store {
    async fn start(options: &Options) -> Result<Store> {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        let data = TempDir::new()?;
        let process = Command::new(&options.tidemark)
            .args(["store", "--listen", &address, "--latency", &options.latency, "--data"])
            .arg(data.path())
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .context("cannot start `tidemark store`; name the program with --tidemark")?;
        let url = format!("http://{address}");
        let serving = async {
            while reqwest::get(format!("{url}/_store/healthz")).await.is_err() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(PROCESS_TIMEOUT, serving).await.context("the store did not start")?;
        Ok(Store { url, _process: process, _data: data })
    }
}

/// This program again, as a writer or a reader.
struct Process {
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
    _child: Child,
}

impl Process {
    /// Returns once it has opened the database.
    async fn start(role: &str, region: &str, index: usize, store: &Store) -> Result<Process> {
        let mut child = Command::new(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .args(["--role", role])
            .env("AWS_ENDPOINT_URL", &store.url)
            // The store takes a client's distance from its key.
            .env("AWS_ACCESS_KEY_ID", format!("{region}.{role}-{index}"))
            .env("AWS_SECRET_ACCESS_KEY", "unchecked")
            .env("AWS_REGION", "us-east-1")
            .env("AWS_ALLOW_HTTP", "true")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let input = child.stdin.take().expect("it was piped");
        let output = BufReader::new(child.stdout.take().expect("it was piped")).lines();
        let mut process = Process { input, output, _child: child };
        process.receive_line::<String>().await?;
        Ok(process)
    }

    async fn send_line(&mut self, message: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(message)? + "\n";
        Ok(self.input.write_all(line.as_bytes()).await?)
    }

    async fn receive_line<T: DeserializeOwned>(&mut self) -> Result<T> {
        let line =
            timeout(PROCESS_TIMEOUT, self.output.next_line()).await.context("a process is stuck")?;
        Ok(serde_json::from_str(&line?.context("a process has failed")?)?)
    }
}
