//! Hand-written fault scenarios, run on real processes.
//!
//! Each is a [`TestRun`]: besides what the scenario itself asserts, every call that it makes is
//! checked against every promise when it ends. One that fails says where its history and logs are.
//!
//! They run the `tidemark` program that was built with the workspace, so run `cargo build` first
//! when testing this crate alone.

mod bad_input;
mod corruption;
mod cut_off;
mod damage;
mod failing_store;
mod failover;
mod gatherer;
mod tokens_and_vectors;
mod watch;

use std::sync::LazyLock;
use std::time::Duration;

use anyhow::Result;
use tidemark_lab::cluster::ClusterConfig;
use tidemark_lab::torture::{self, TestRun, scenarios, short_intervals, start_mixed};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The scenarios check real deadlines on real processes, which a starved machine would miss.
async fn acquire_permit() -> SemaphorePermit<'static> {
    static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Semaphore::new((cores / 4).clamp(2, 8))
    });
    PERMITS.acquire().await.expect("the semaphore is never closed")
}

/// Runs a scenario on a cluster of its own, with short intervals, two compactors and this many
/// replicas.
async fn run_scenario(
    name: &str,
    replicas: usize,
    scenario: impl AsyncFnOnce(&TestRun<'_>) -> Result<()>,
) -> Result<()> {
    let _permit = acquire_permit().await;
    let cluster = start_mixed(ClusterConfig { replicas, ..short_intervals() }).await?;
    println!("{}", TestRun::run(name, &cluster, 1, scenario).await?);
    Ok(())
}

#[tokio::test]
async fn changes_reach_every_region_while_history_is_swept() -> Result<()> {
    let _permit = acquire_permit().await;
    println!("{}", scenarios::end_to_end(&start_mixed(short_intervals()).await?).await?);
    Ok(())
}

/// `tidemark-lab pause` runs the same scenario with a pause of ten minutes, at default settings.
#[tokio::test]
async fn a_paused_replica_resumes_after_all_that_it_missed_is_swept() -> Result<()> {
    let _permit = acquire_permit().await;
    let cluster = start_mixed(short_intervals()).await?;
    println!("{}", scenarios::paused_replica(&cluster, Duration::from_secs(10)).await?);
    Ok(())
}

#[tokio::test]
async fn a_short_torture_with_resent_writes_breaks_no_promise() -> Result<()> {
    let _permit = acquire_permit().await;
    let options = torture::Options {
        bucket: None,
        seed: 1,
        seconds: 30,
        replicas: 4.try_into()?,
        sessions: 24,
        keyed: true,
        rows: 2000,
        binary: None,
        work: None,
    };
    let verdict = torture::run(&options).await?;
    println!("{verdict}");
    assert!(verdict.saved > 100 && verdict.reads > 100, "too little happened to prove anything");
    Ok(())
}
