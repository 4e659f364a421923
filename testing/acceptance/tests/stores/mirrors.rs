//! One database in three servers of different kinds.

use anyhow::Result;
use tidemark_acceptance::{Kind, Store};
use tidemark_lab::cluster::{ClusterConfig, Places, Region};
use tidemark_lab::torture::{scenarios, short_intervals, start_mixed};

use crate::acquire_permit;

/// Runs the scenario with these kinds of store in US-East, London and Sydney.
async fn mirrors_on(kinds: [Kind; 3]) -> Result<()> {
    let _turn = acquire_permit().await;
    let [home, london, sydney] = kinds.map(Store::start);
    let (home, london, sydney) = tokio::try_join!(home, london, sydney)?;
    let mirrors = [(Region::London, &london), (Region::Sydney, &sydney)];
    let config = ClusterConfig {
        places: Places::Three,
        external: Some(home.database("db")),
        external_mirrors: mirrors.map(|(region, it)| (region, it.database(region.name()))).into(),
        ..short_intervals()
    };
    println!("{}", scenarios::mirrors(&start_mixed(config).await?).await?);
    Ok(())
}

#[tokio::test]
async fn a_home_on_seaweedfs_has_mirrors_on_azurite_and_the_local_store() -> Result<()> {
    mirrors_on([Kind::SeaweedFs, Kind::Azurite, Kind::Local]).await
}

#[tokio::test]
async fn a_home_on_azurite_has_mirrors_on_seaweedfs_and_the_local_store() -> Result<()> {
    mirrors_on([Kind::Azurite, Kind::SeaweedFs, Kind::Local]).await
}
