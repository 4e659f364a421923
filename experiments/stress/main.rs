//! Measures the store on its own, and checks it across crashes that a test cannot cause.
//!
//! ```text
//! cargo build --release -p tidemark-experiments --example stress
//! target/release/examples/stress serve --listen 127.0.0.1:9000 --data /tmp/store &
//! target/release/examples/stress peak http://127.0.0.1:9000
//! ```

#[path = "../../crates/devstore/tests/store/client.rs"]
mod client;
mod peak;
#[path = "../../crates/devstore/tests/store/workload.rs"]
mod workload;

use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ClientOptions, ObjectStoreExt, PutPayload};
use tidemark_devstore::{Config, Server};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    /// Runs a store, and says how long it took to start
    Serve(Config),
    /// Offers the requests of 300 replicas at their busiest, and reports the times beyond the
    /// standard round trip
    Peak {
        endpoint: String,
        #[arg(long, default_value_t = 30)]
        seconds: u64,
    },
    /// Stores many objects of 1 KB, as fast as it can
    Fill { endpoint: String, objects: u64 },
    /// Writes to an empty store while you cut its power and start it again, and checks after each
    /// outage that nothing acknowledged is lost
    Outages { endpoint: String, outages: u32 },
}

#[tokio::main]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Serve(config) => {
            let began = Instant::now();
            let server = Server::start(config)?;
            println!("serving {} objects after {:.2?}", server.stats().objects, began.elapsed());
            std::future::pending().await
        }
        Command::Peak { endpoint, seconds } => {
            peak::run(&endpoint, Duration::from_secs(seconds)).await
        }
        Command::Fill { endpoint, objects } => fill(&endpoint, objects).await,
        Command::Outages { endpoint, outages } => write_through_outages(&endpoint, outages).await,
    }
}

async fn fill(endpoint: &str, objects: u64) -> Result<()> {
    let s3 = client::builder(endpoint, "fill").build()?;
    let began = Instant::now();
    let put = |n: u64| {
        let (s3, key) = (s3.clone(), format!("fill/{}/{n:020}", n % 300).into());
        tokio::spawn(async move { s3.put(&key, PutPayload::from_static(&[7; 1_000])).await })
    };
    let puts = stream::iter(0..objects).map(put).buffer_unordered(512);
    puts.map(|joined| anyhow::Ok(joined??)).try_for_each(async |_| Ok(())).await?;
    println!("{:.0} PUT/s", objects as f64 / began.elapsed().as_secs_f64());
    Ok(())
}

async fn write_through_outages(endpoint: &str, outages: u32) -> Result<()> {
    let mut workload = workload::Workload::empty();
    // A machine that loses power closes no connection, so only a timeout ends the waiting.
    let options = ClientOptions::new().with_allow_http(true).with_timeout(Duration::from_secs(3));
    let connect =
        || client::builder(endpoint, "ledger").with_client_options(options.clone()).build();
    let mut s3 = connect()?;
    for outage in 1..=outages {
        let acknowledged = AtomicU64::new(0);
        workload.write_until_failure(&s3, &acknowledged).await;
        while reqwest::get(format!("{endpoint}/_store/healthz")).await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        // The old client's idle connections died with the store.
        s3 = connect()?;
        workload.audit(&s3).await?;
        println!("outage {outage}: nothing lost of {} changes", acknowledged.into_inner());
    }
    Ok(())
}
