//! The replica crate's example, beside an ordinary replica.

use std::process::Command;

use anyhow::{Context, Result};
use tidemark_acceptance::succeed;
use tidemark_client::{Pull, Row, RowId};
use tidemark_lab::cluster::{Cluster, find_binary};

use crate::{client, small};

#[tokio::test]
async fn an_embedded_replica_shares_rows_with_the_others() -> Result<()> {
    let cluster = Cluster::start(small()).await?;
    let (mut db, shipment) = (client(&cluster)?, RowId::new("shipments", "S1"));
    db.write([shipment.incr("scans", 10)]).await?;
    db.get(&shipment, Pull::Strong).await?;

    let mut example = Command::new(find_binary()?.with_file_name("examples/embedded"));
    example.arg(cluster.bucket_url()).arg(cluster.dir().join("depot"));
    example.envs(cluster.tool("embedded").get_envs().filter_map(|(name, it)| Some((name, it?))));
    let printed = succeed(example).await.context("has `cargo build --examples` been run?")?;

    let row: Row = serde_json::from_str(&printed)?;
    assert_eq!(row.counters["scans"], 11);
    assert_eq!(db.get(&shipment, Pull::Strong).await?.value, Some(row));
    Ok(())
}
