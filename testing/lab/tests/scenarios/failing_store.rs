//! Writes to several contested rows, while the store fails. `testing/promises` has more faults of the
//! store, but each of its writes has only one contested row.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use serde_json::json;
use tidemark_lab::cluster::{Node, Route};
use tokio::time::sleep;

use crate::run_scenario;

#[tokio::test]
async fn contested_rows_stay_right_while_requests_land_late_and_the_store_is_killed() -> Result<()>
{
    run_scenario("failing-store", 3, async |test| {
        let (cluster, load) = (test.cluster, test.load(12));
        let nodes = || cluster.compactors().chain(cluster.replicas());
        let flaky = json!({
            "lose_answer": 0.1, "land_late": 0.1, "late_ms": 2000, "unavailable": 0.1, "conflict": 0.1,
        });
        try_join_all(nodes().map(|node| cluster.impair(Route::Of(node), &flaky))).await?;
        sleep(Duration::from_secs(8)).await;
        // The store keeps its faults in memory, so this also ends them.
        cluster.kill(Node::Store).await?;
        cluster.start_store().await?;
        test.recover().await;
        load.stop().await;
        test.converge().await?;
        test.export_is_complete().await
    })
    .await
}
