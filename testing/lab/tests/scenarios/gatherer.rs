//! Replicas meet only through the gatherer's tides. These scenarios take the gatherer away.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tidemark_lab::cluster::Node;
use tidemark_lab::torture::api::{Pull, Query, RowId};
use tidemark_lab::torture::{Promise, TestRun, within};
use tokio::time::sleep;

use crate::run_scenario;

const TAKEOVER_DEADLINE: Duration = Duration::from_secs(3);

#[tokio::test]
async fn changes_flow_within_3_s_of_the_gatherer_dying() -> Result<()> {
    run_scenario("gatherer-dies", 3, async |test| {
        warm_up_the_row(test).await?;
        let load = test.load(8);
        for _ in 0..2 {
            let gatherer = steady_gatherer(test).await?;
            test.cluster.kill(gatherer).await?;
            a_change_flows(test, &format!("{gatherer} died")).await?;
            test.cluster.start_all([gatherer]).await?;
        }
        load.stop().await;
        test.converge().await.map(drop)
    })
    .await
}

#[tokio::test]
async fn changes_flow_within_3_s_of_the_gatherer_pausing() -> Result<()> {
    run_scenario("gatherer-pauses", 3, async |test| {
        warm_up_the_row(test).await?;
        let load = test.load(8);
        // The second time, the gatherer stays paused until the slots that it was about to fill have
        // been swept.
        for longer in [Duration::ZERO, Duration::from_secs(7)] {
            let gatherer = steady_gatherer(test).await?;
            test.cluster.pause(gatherer)?;
            a_change_flows(test, &format!("{gatherer} paused")).await?;
            sleep(longer).await;
            test.cluster.resume(gatherer)?;
            a_change_flows(test, &format!("{gatherer} resumed")).await?;
        }
        load.stop().await;
        test.converge().await?;
        test.verify().await;
        Ok(())
    })
    .await
}

#[tokio::test]
async fn replicas_converge_with_every_compactor_dead_and_hand_the_job_back() -> Result<()> {
    run_scenario("compactors-dead", 3, async |test| {
        let load = test.load(12);
        steady_gatherer(test).await?;
        kill_all(test, test.cluster.compactors()).await?;
        load.stop().await;
        test.converge().await?;

        test.note("a wiped replica joins with no compactor to admit it");
        let load = test.load(12);
        test.cluster.wipe(Node::Replica(1)).await?;
        test.restart(Node::Replica(1)).await?;
        test.recover().await;

        a_compactor_gathers_again(test).await?;
        load.stop().await;
        test.converge().await.map(drop)
    })
    .await
}

#[tokio::test]
async fn sydney_converges_with_everything_else_dead() -> Result<()> {
    run_scenario("only-sydney", 6, async |test| {
        let load = test.load(12);
        steady_gatherer(test).await?;
        let elsewhere = [0, 1, 3, 4].map(Node::Replica);
        kill_all(test, test.cluster.compactors().chain(elsewhere)).await?;
        load.stop().await;
        test.converge().await?;

        test.note("Sydney goes on by itself");
        let load = test.load(12);
        test.recover().await;
        sleep(Duration::from_secs(2)).await;
        load.stop().await;
        test.converge().await?;

        let load = test.load(12);
        a_compactor_gathers_again(test).await?;
        load.stop().await;
        test.converge().await.map(drop)
    })
    .await
}

/// The compactor that gathers, once its standby has had time to catch up.
async fn steady_gatherer(test: &TestRun<'_>) -> Result<Node> {
    sleep(Duration::from_secs(2)).await;
    test.wait_for_compactors().await
}

async fn kill_all(test: &TestRun<'_>, nodes: impl Iterator<Item = Node>) -> Result<()> {
    try_join_all(nodes.map(|node| {
        test.note(format!("killing {node}"));
        test.cluster.kill(node)
    }))
    .await
    .map(drop)
}

/// Has every replica read the row, so that fetching it is no part of what is timed later.
async fn warm_up_the_row(test: &TestRun<'_>) -> Result<()> {
    let (mut session, row) = (test.session(), RowId::new("news", "latest"));
    session.write(0, [row.set("text", "all is well")]).await.saved()?;
    for replica in test.running_replicas() {
        session.get(replica, &row).await?;
    }
    Ok(())
}

/// A write sent now is shown by the other regions within 3 s, to clients without a token for it.
async fn a_change_flows(test: &TestRun<'_>, event: &str) -> Result<()> {
    let (began, row) = (test.now(), RowId::new("news", "latest"));
    test.note(event);
    let slot = test.session().write(0, [row.set("text", event)]).await.saved()?;
    let shown = async || {
        for replica in [1, 2] {
            let answer = test.session().read(replica, Query::Get(row.clone()), Pull::None).await?;
            ensure!(
                answer.version.includes(slot),
                "replica {replica} lacks the write made after {event}"
            );
        }
        Ok(())
    };
    test.demand(Promise::Convergence, began, TAKEOVER_DEADLINE, shown).await?;
    test.note(format!("changes flow {:.1?} after {event}", test.since(began)));
    Ok(())
}

async fn a_compactor_gathers_again(test: &TestRun<'_>) -> Result<()> {
    within(Duration::from_secs(10), async || {
        ensure!(!gathering_replicas(test).await?.is_empty(), "no replica says that it gathers");
        Ok(())
    })
    .await?;
    test.note("a compactor returns");
    test.cluster.start_all([Node::Compactor(0)]).await?;
    within(Duration::from_secs(15), async || {
        let status = test.cluster.status(Node::Compactor(0)).await?;
        ensure!(status["gathering"] == true, "the compactor does not gather: {status}");
        let replicas = gathering_replicas(test).await?;
        ensure!(replicas.is_empty(), "replicas {replicas:?} still gather");
        Ok(())
    })
    .await
}

async fn gathering_replicas(test: &TestRun<'_>) -> Result<Vec<usize>> {
    let mut gathering = Vec::new();
    for replica in test.running_replicas() {
        if test.cluster.status(Node::Replica(replica)).await?["gathering"] == true {
            gathering.push(replica);
        }
    }
    Ok(gathering)
}
