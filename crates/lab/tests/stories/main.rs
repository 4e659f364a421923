//! Stories of things going wrong, played on real processes.
//!
//! Each is a [`Trial`]: besides what the story itself asserts, every call that it makes is checked
//! against every promise when it ends. One that fails says where its history and logs are.
//!
//! They run the `tidemark` program that was built with the workspace, so run `cargo build` first
//! when testing this crate alone.

mod bad_input;
mod corruption;
mod cut_off;
mod damage;
mod failover;
mod gatherer;
mod tokens_and_vectors;
mod watch;

use std::sync::LazyLock;
use std::time::Duration;

use anyhow::Result;
use tidemark_lab::cluster::ClusterConfig;
use tidemark_lab::torture::{self, Trial, brisk, start_mixed, stories};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The stories hold real processes to real deadlines, which a starved machine would miss.
async fn turn_to_run() -> SemaphorePermit<'static> {
    static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Semaphore::new((cores / 4).clamp(2, 8))
    });
    TURNS.acquire().await.expect("the semaphore is never closed")
}

/// Plays a story on a brisk cluster of its own, with two compactors and this many replicas.
async fn play(
    name: &str,
    replicas: usize,
    story: impl AsyncFnOnce(&Trial<'_>) -> Result<()>,
) -> Result<()> {
    let _turn = turn_to_run().await;
    let cluster = start_mixed(ClusterConfig { replicas, ..brisk() }).await?;
    println!("{}", Trial::run(name, &cluster, 1, story).await?);
    Ok(())
}

#[tokio::test]
async fn changes_reach_every_region_while_history_is_swept() -> Result<()> {
    let _turn = turn_to_run().await;
    println!("{}", stories::end_to_end(&start_mixed(brisk()).await?).await?);
    Ok(())
}

/// `tidemark-lab pause` plays the same story with a pause of ten minutes, at default settings.
#[tokio::test]
async fn a_paused_replica_wakes_after_all_that_it_missed_is_swept() -> Result<()> {
    let _turn = turn_to_run().await;
    let cluster = start_mixed(brisk()).await?;
    println!("{}", stories::paused_replica(&cluster, Duration::from_secs(10)).await?);
    Ok(())
}

#[tokio::test]
async fn a_short_torture_breaks_no_promise() -> Result<()> {
    short_torture(false).await
}

#[tokio::test]
async fn a_short_torture_with_resent_writes_breaks_no_promise() -> Result<()> {
    short_torture(true).await
}

async fn short_torture(keyed: bool) -> Result<()> {
    let _turn = turn_to_run().await;
    let options = torture::Options {
        seed: 1,
        seconds: 30,
        replicas: 4.try_into()?,
        sessions: 24,
        keyed,
        rows: 2000,
        latency: "standard".to_owned(),
        partition: None,
        binary: None,
        work: None,
    };
    let verdict = torture::run(&options).await?;
    println!("{verdict}");
    assert!(verdict.saved > 100 && verdict.reads > 100, "too little happened to prove anything");
    Ok(())
}
