//! A replica that loses the bucket. The checker enforces the deadlines: the replica refuses writes
//! within 5 s of a cut, and saves again within 10 s of the cut's end.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde_json::json;
use tidemark_lab::cluster::Node;
use tidemark_lab::torture::api::{Outcome, RowId};
use tidemark_lab::torture::{NetworkPartition, TestRun};
use tokio::time::sleep;

use crate::run_scenario;

const HOLDS_HOT: usize = 1;
const HOLDS_ALL: usize = 2;

#[tokio::test]
async fn a_cut_off_replica_refuses_writes_serves_stale_reads_and_recovers() -> Result<()> {
    run_scenario("cut-off", 3, async |test| {
        let shipment = RowId::new("shipments", "S1");
        test.session().write(0, [shipment.set("status", "booked")]).await.saved()?;
        test.preload(2000).await?;
        // Long enough for the rows to be folded into the snapshot, and for their tides to be swept.
        sleep(Duration::from_secs(5)).await;
        test.session().get(HOLDS_HOT, &shipment).await?;

        let load = test.load(8);
        let while_cut = check_cut_off_replicas(test, &shipment);
        let while_cut =
            test.cut_during(Node::Replica(HOLDS_ALL), NetworkPartition::TOTAL, while_cut);
        test.cut_during(Node::Replica(HOLDS_HOT), NetworkPartition::TOTAL, while_cut).await???;
        test.recover().await;
        load.stop().await;

        test.converge().await?;
        let answer = test.session().get(HOLDS_ALL, &shipment).await?;
        let registers = &answer.row().context("the shipment is gone")?.registers;
        ensure!(!answer.stale && json!(registers) == json!({ "status": "loaded" }), "{answer:?}");
        Ok(())
    })
    .await
}

async fn check_cut_off_replicas(test: &TestRun<'_>, shipment: &RowId) -> Result<()> {
    let loading = test.session().write(0, [shipment.set("status", "loaded")]).await.saved()?;
    sleep(Duration::from_secs(5)).await;

    for replica in [HOLDS_HOT, HOLDS_ALL] {
        let mut client = test.session();
        let outcome = client.write(replica, [shipment.set("ghost", replica)]).await;
        ensure!(matches!(outcome, Outcome::Refused(_)), "replica {replica} answered {outcome:?}");
        ensure!(!client.is_ready(replica).await, "replica {replica} says that it is ready");

        let asked = test.now();
        let answer = client.get(replica, shipment).await.context("a held row is not served")?;
        ensure!(test.since(asked) < Duration::from_secs(1), "a stale read waited for the bucket");
        ensure!(
            answer.stale
                && answer.register("status") == Some(&json!("booked"))
                && !answer.version.includes(loading),
            "replica {replica} answered {answer:?}"
        );
    }

    let rows = test.read_everything(HOLDS_ALL).await.context("it should hold every row")?;
    ensure!(rows.iter().any(|row| row.table == "ballast"), "it has lost the ballast");
    // The replicas stay cut off until their logs have been retired.
    sleep(Duration::from_secs(3)).await;
    Ok(())
}

#[tokio::test]
async fn replicas_that_can_only_put_or_only_get_refuse_writes_too() -> Result<()> {
    run_scenario("half-cut-off", 6, async |test| {
        let load = test.load(12);
        sleep(Duration::from_secs(1)).await;
        let cuts = [
            NetworkPartition { drops_requests: true, reads: true, writes: false },
            NetworkPartition { drops_requests: true, reads: false, writes: true },
            NetworkPartition { drops_requests: false, reads: true, writes: false },
            NetworkPartition { drops_requests: false, reads: false, writes: true },
            NetworkPartition { drops_requests: false, reads: true, writes: true },
        ];
        let cut = |(replica, partition)| {
            test.note(format!("replica {replica}: {partition:?}"));
            test.cut_during(Node::Replica(replica), partition, sleep(Duration::from_secs(10)))
        };
        try_join_all((1..).zip(cuts).map(cut)).await?;
        test.recover().await;
        load.stop().await;
        test.converge().await.map(drop)
    })
    .await
}

#[tokio::test]
async fn everyone_recovers_from_an_outage_longer_than_retire_after() -> Result<()> {
    run_scenario("outage", 3, async |test| {
        let load = test.load(12);
        sleep(Duration::from_secs(1)).await;
        let cut =
            |node| test.cut_during(node, NetworkPartition::TOTAL, sleep(Duration::from_secs(8)));
        try_join_all(test.cluster.compactors().chain(test.cluster.replicas()).map(cut)).await?;
        test.recover().await;
        load.stop().await;
        test.converge().await.map(drop)
    })
    .await
}
