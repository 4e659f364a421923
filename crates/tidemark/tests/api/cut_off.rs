//! The connections that a replica opens to a store that does not answer.

use std::time::{Duration, Instant};

use futures::future::join_all;
use serde_json::json;
use tidemark_lab::cluster::{Cluster, ClusterConfig, raise_open_file_limit};
use tokio::time::sleep;

use crate::client::Client;
use crate::{FIRST, config, eventually, set};

const ROWS: u32 = 4000;

#[tokio::test]
async fn a_cut_off_replica_opens_few_connections_and_recovers() {
    raise_open_file_limit();
    let file = tempfile::NamedTempFile::new().unwrap();
    let row = |key: u32| json!({"table": "t", "key": key.to_string(), "registers": {"f": "v".repeat(2000)}});
    std::fs::write(&file, String::from_iter((0..ROWS).map(|key| format!("{}\n", row(key)))))
        .unwrap();
    let config = ClusterConfig { import: Some(file.path().into()), ..config(1, &["--hold=hot"]) };
    let cluster = Cluster::start(config).await.unwrap();
    let client = Client::of(&cluster, FIRST);
    client.write(&[set("first", 1)]).await.ok();
    client.get("/v1/tables/t/rows/0").await.ok();
    let opened = async || {
        let text = client.get("/metrics").await.body;
        let lines = text.lines().filter(|it| it.starts_with("tidemark_store_connections_opened"));
        lines.map(|it| it.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum::<f64>()
    };

    cluster.cut(FIRST).await.unwrap();
    eventually("it has noticed", async || client.get("/readyz").await.status != 200).await;
    let (began, before) = (Instant::now(), opened().await);
    let cold_read = async |number: u32| {
        sleep(number * Duration::from_millis(10)).await;
        client.get(&format!("/v1/tables/t/rows/{}?timeout_ms=500", number * 7 % ROWS)).await;
    };
    join_all((1..800).map(cold_read)).await;
    let (opened, seconds) = (opened().await - before, began.elapsed().as_secs_f64());
    // Each of the three classes of requests may open two at once, and two more each second.
    assert!(opened <= 6.0 * (seconds + 2.0), "{opened} connections in {seconds} s");

    cluster.heal(FIRST).await.unwrap();
    eventually("it saves again", async || client.write(&[set("last", 1)]).await.status == 200)
        .await;
    client.get("/v1/tables/t/rows/3999?timeout_ms=60000").await.ok();
}
