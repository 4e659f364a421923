//! A replica that loses the bucket. The checker holds it to the deadlines: it refuses writes
//! within 5 s of a cut, and saves again within 10 s of the cut's end.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde_json::json;
use tidemark_lab::cluster::Node;
use tidemark_lab::torture::api::{Outcome, RowId};
use tidemark_lab::torture::{Severance, Trial};
use tokio::time::sleep;

use crate::play;

const HOLDS_HOT: usize = 1;
const HOLDS_ALL: usize = 2;

#[tokio::test]
async fn a_cut_off_replica_refuses_writes_serves_stale_reads_and_recovers() -> Result<()> {
    play("cut-off", 3, async |trial| {
        let shipment = RowId::new("shipments", "S1");
        trial.session().write(0, [shipment.set("status", "booked")]).await.saved()?;
        trial.preload(2000).await?;
        // Long enough for the rows to sink into the snapshot, and for their tides to be swept.
        sleep(Duration::from_secs(5)).await;
        trial.session().get(HOLDS_HOT, &shipment).await?;

        let load = trial.load(8);
        let alone = life_without_the_bucket(trial, &shipment);
        let alone = trial.cut_during(Node::Replica(HOLDS_ALL), Severance::TOTAL, alone);
        trial.cut_during(Node::Replica(HOLDS_HOT), Severance::TOTAL, alone).await???;
        trial.recover().await;
        load.stop().await;

        trial.converge().await?;
        let answer = trial.session().get(HOLDS_ALL, &shipment).await?;
        let registers = &answer.row().context("the shipment is gone")?.registers;
        ensure!(!answer.stale && json!(registers) == json!({ "status": "loaded" }), "{answer:?}");
        Ok(())
    })
    .await
}

async fn life_without_the_bucket(trial: &Trial<'_>, shipment: &RowId) -> Result<()> {
    let loading = trial.session().write(0, [shipment.set("status", "loaded")]).await.saved()?;
    sleep(Duration::from_secs(5)).await;

    for replica in [HOLDS_HOT, HOLDS_ALL] {
        let mut client = trial.session();
        let outcome = client.write(replica, [shipment.set("ghost", replica)]).await;
        ensure!(matches!(outcome, Outcome::Refused(_)), "replica {replica} answered {outcome:?}");
        ensure!(!client.is_ready(replica).await, "replica {replica} says that it is ready");

        let asked = trial.now();
        let answer = client.get(replica, shipment).await.context("a held row is not served")?;
        ensure!(trial.since(asked) < Duration::from_secs(1), "a stale read waited for the bucket");
        ensure!(
            answer.stale
                && answer.register("status") == Some(&json!("booked"))
                && !answer.version.includes(loading),
            "replica {replica} answered {answer:?}"
        );
    }

    let rows = trial.read_everything(HOLDS_ALL).await.context("it should hold every row")?;
    ensure!(rows.iter().any(|row| row.table == "ballast"), "it has lost the ballast");
    // It stays cut off until it has been retired.
    sleep(Duration::from_secs(3)).await;
    Ok(())
}

#[tokio::test]
async fn replicas_that_can_only_put_or_only_get_refuse_writes_too() -> Result<()> {
    play("half-cut-off", 6, async |trial| {
        let load = trial.load(12);
        sleep(Duration::from_secs(1)).await;
        let cuts = [
            Severance { vanish: true, reads: true, writes: false },
            Severance { vanish: true, reads: false, writes: true },
            Severance { vanish: false, reads: true, writes: false },
            Severance { vanish: false, reads: false, writes: true },
            Severance { vanish: false, reads: true, writes: true },
        ];
        let cut = |(replica, severance)| {
            trial.note(format!("replica {replica}: {severance:?}"));
            trial.cut_during(Node::Replica(replica), severance, sleep(Duration::from_secs(10)))
        };
        try_join_all((1..).zip(cuts).map(cut)).await?;
        trial.recover().await;
        load.stop().await;
        trial.converge().await.map(drop)
    })
    .await
}

#[tokio::test]
async fn everyone_recovers_from_an_outage_longer_than_retire_after() -> Result<()> {
    play("outage", 3, async |trial| {
        let load = trial.load(12);
        sleep(Duration::from_secs(1)).await;
        let cut = |node| trial.cut_during(node, Severance::TOTAL, sleep(Duration::from_secs(8)));
        try_join_all(trial.cluster.compactors().chain(trial.cluster.replicas()).map(cut)).await?;
        trial.recover().await;
        load.stop().await;
        trial.converge().await.map(drop)
    })
    .await
}
