//! Queries, scans in reverse and the list of tables.

use std::time::Duration;

use anyhow::Result;
use futures::TryStreamExt;
use tidemark_client::{Client, Code, Options, Pull, Query, Scan};
use tidemark_lab::cluster::Extras;

use crate::{FIRST, SECOND, shipment, start};

#[tokio::test]
async fn a_query_finds_the_replica_with_the_index_and_remembers_it() -> Result<()> {
    let cluster = start(3).await?;
    cluster.set_extras(SECOND, Extras::args(["--hold=all", "--index=shipments.heavy=depot,kg"]));
    cluster.restart(SECOND).await?;
    cluster.wait_ready(SECOND).await?;
    let options = Options { retry_for: Duration::from_secs(60), ..Options::default() };
    let mut db = Client::with_options(cluster.replicas().map(|it| cluster.url(it)), options)?;
    let rows = [("A", 100), ("B", 9), ("C", 20), ("D", 5)].map(|(key, kg)| (shipment(key), kg));
    db.write(rows.iter().flat_map(|(row, kg)| [row.set("depot", "SYD"), row.set("kg", *kg)]))
        .await?;

    let query = Query::new("shipments", "heavy").equals("SYD").from(9).limit(2);
    let keys: Vec<_> =
        db.query(query.clone(), Pull::Strong).map_ok(|row| row.key).try_collect().await?;
    assert_eq!(keys, ["B", "C", "A"]);
    let wrong = db.count(&query.clone().equals(1), Pull::None).await.unwrap_err();
    assert_eq!(wrong.code(), Some(Code::Invalid));

    let refusals = async || -> Result<Vec<String>> {
        let metrics = reqwest::get(cluster.url(FIRST) + "/metrics").await?.text().await?;
        let is_refusal = |line: &&str| line.contains("\"query\"") && line.contains("unavailable");
        Ok(metrics.lines().filter(is_refusal).map(String::from).collect())
    };
    let before = refusals().await?;
    assert_eq!(db.count(&query.to(100), Pull::None).await?.value, 2);
    assert!(!before.is_empty() && refusals().await? == before);

    let scan = Scan { before: Some("D".into()), reverse: true, limit: Some(2), ..Scan::default() };
    let keys: Vec<_> = db.scan("shipments", scan).map_ok(|row| row.key).try_collect().await?;
    assert_eq!(keys, ["C", "B", "A"]);
    assert_eq!(db.tables(Pull::Recent).await?.value, ["shipments"]);
    Ok(())
}
