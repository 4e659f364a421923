//! Tidemark on third-party object stores.

mod backups;
mod conformance;
mod google;
mod mirrors;
mod policies;
mod refusals;

use std::sync::LazyLock;
use std::time::Duration;

use anyhow::Result;
use tidemark_acceptance::{Kind, Store};
use tidemark_lab::cluster::{Cluster, ClusterConfig};
use tidemark_lab::torture::{scenarios, short_intervals, start_mixed};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The scenarios check deadlines on real processes, which an overloaded machine would miss.
async fn acquire_permit() -> SemaphorePermit<'static> {
    static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Semaphore::new((cores / 4).clamp(1, 6))
    });
    TURNS.acquire().await.expect("the semaphore is never closed")
}

async fn cluster_on(store: &Store) -> Result<Cluster> {
    let external = Some(store.database("db"));
    start_mixed(ClusterConfig { external, ..short_intervals() }).await
}

/// What every supported store must pass.
macro_rules! supported {
    ($name:ident, $kind:expr) => {
        mod $name {
            use super::*;

            #[tokio::test]
            async fn conforms() -> Result<()> {
                let _turn = acquire_permit().await;
                conformance::check(&Store::start($kind).await?).await
            }

            #[tokio::test]
            async fn keeps_a_backup() -> Result<()> {
                let _turn = acquire_permit().await;
                backups::round_trip(&Store::start($kind).await?).await
            }

            #[tokio::test]
            async fn carries_changes_to_every_region_while_history_is_swept() -> Result<()> {
                let _turn = acquire_permit().await;
                let store = Store::start($kind).await?;
                println!("{}", scenarios::end_to_end(&cluster_on(&store).await?).await?);
                Ok(())
            }

            #[tokio::test]
            async fn wakes_a_paused_replica_after_all_that_it_missed_is_swept() -> Result<()> {
                let _turn = acquire_permit().await;
                let store = Store::start($kind).await?;
                let cluster = cluster_on(&store).await?;
                println!("{}", scenarios::paused_replica(&cluster, Duration::from_secs(10)).await?);
                Ok(())
            }
        }
    };
}

supported!(local, Kind::Local);
supported!(seaweedfs, Kind::SeaweedFs);
supported!(azurite, Kind::Azurite);

/// SeaweedFS binds its ports some seconds after they are chosen.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn no_other_test_can_claim_a_port_of_seaweedfs() -> Result<()> {
    let _turn = acquire_permit().await;
    let store = Store::start(Kind::SeaweedFs).await?;
    let flags = std::fs::read_to_string(format!("/proc/{}/cmdline", store.pid()))?;
    let ports = flags.split('\0').filter(|flag| flag.contains(".port"));
    let ports = ports.filter_map(|flag| flag.split_once('=')?.1.parse().ok());
    let ports: Vec<u16> = ports.filter(|&port| port != 0).collect();
    assert_eq!(ports.len(), 8, "{flags}");
    for port in ports {
        assert!(std::net::UdpSocket::bind(("127.0.0.1", port)).is_err(), "{port} has no claim");
    }
    Ok(())
}
