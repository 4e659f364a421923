//! Replicas meet only through the gatherer's tides. These stories take the gatherer away.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tidemark_lab::cluster::Node;
use tidemark_lab::torture::api::{Pull, Query, RowId};
use tidemark_lab::torture::{Promise, Trial, within};
use tokio::time::sleep;

use crate::play;

const TAKEOVER: Duration = Duration::from_secs(3);

#[tokio::test]
async fn changes_flow_within_3_s_of_the_gatherer_dying() -> Result<()> {
    play("gatherer-dies", 3, async |trial| {
        start_the_news(trial).await?;
        let load = trial.load(8);
        for _ in 0..2 {
            let gatherer = steady_gatherer(trial).await?;
            trial.cluster.kill(gatherer).await?;
            a_change_flows(trial, &format!("{gatherer} died")).await?;
            trial.cluster.start_all([gatherer]).await?;
        }
        load.stop().await;
        trial.converge().await.map(drop)
    })
    .await
}

#[tokio::test]
async fn changes_flow_within_3_s_of_the_gatherer_freezing() -> Result<()> {
    play("gatherer-freezes", 3, async |trial| {
        start_the_news(trial).await?;
        let load = trial.load(8);
        // The second time, it sleeps until the slots that it was about to fill have been swept.
        for longer in [Duration::ZERO, Duration::from_secs(7)] {
            let gatherer = steady_gatherer(trial).await?;
            trial.cluster.pause(gatherer)?;
            a_change_flows(trial, &format!("{gatherer} froze")).await?;
            sleep(longer).await;
            trial.cluster.resume(gatherer)?;
            a_change_flows(trial, &format!("{gatherer} woke")).await?;
        }
        load.stop().await;
        trial.converge().await?;
        trial.verify().await;
        Ok(())
    })
    .await
}

#[tokio::test]
async fn replicas_converge_with_every_compactor_dead_and_hand_the_job_back() -> Result<()> {
    play("compactors-dead", 3, async |trial| {
        let load = trial.load(12);
        steady_gatherer(trial).await?;
        kill_all(trial, trial.cluster.compactors()).await?;
        load.stop().await;
        trial.converge().await?;

        trial.note("a wiped replica joins with no compactor to admit it");
        let load = trial.load(12);
        trial.cluster.wipe(Node::Replica(1)).await?;
        trial.restart(Node::Replica(1)).await?;
        trial.recover().await;

        the_job_is_handed_back(trial).await?;
        load.stop().await;
        trial.converge().await.map(drop)
    })
    .await
}

#[tokio::test]
async fn sydney_converges_with_everything_else_dead() -> Result<()> {
    play("only-sydney", 6, async |trial| {
        let load = trial.load(12);
        steady_gatherer(trial).await?;
        let elsewhere = [0, 1, 3, 4].map(Node::Replica);
        kill_all(trial, trial.cluster.compactors().chain(elsewhere)).await?;
        load.stop().await;
        trial.converge().await?;

        trial.note("Sydney goes on by itself");
        let load = trial.load(12);
        trial.recover().await;
        sleep(Duration::from_secs(2)).await;
        load.stop().await;
        trial.converge().await?;

        let load = trial.load(12);
        the_job_is_handed_back(trial).await?;
        load.stop().await;
        trial.converge().await.map(drop)
    })
    .await
}

/// The compactor that gathers, once its standby has had a moment to find its feet.
async fn steady_gatherer(trial: &Trial<'_>) -> Result<Node> {
    sleep(Duration::from_secs(2)).await;
    trial.compactors_at_work().await
}

async fn kill_all(trial: &Trial<'_>, nodes: impl Iterator<Item = Node>) -> Result<()> {
    try_join_all(nodes.map(|node| {
        trial.note(format!("killing {node}"));
        trial.cluster.kill(node)
    }))
    .await
    .map(drop)
}

/// Has every replica read the row, so that fetching it is no part of what is timed later.
async fn start_the_news(trial: &Trial<'_>) -> Result<()> {
    let (mut session, row) = (trial.session(), RowId::new("news", "latest"));
    session.write(0, [row.set("text", "all is well")]).await.saved()?;
    for replica in trial.running_replicas() {
        session.get(replica, &row).await?;
    }
    Ok(())
}

/// A write sent now is shown by the other regions within 3 s, to clients without a token for it.
async fn a_change_flows(trial: &Trial<'_>, news: &str) -> Result<()> {
    let (began, row) = (trial.now(), RowId::new("news", "latest"));
    trial.note(news);
    let slot = trial.session().write(0, [row.set("text", news)]).await.saved()?;
    let shown = async || {
        for replica in [1, 2] {
            let answer = trial.session().read(replica, Query::Get(row.clone()), Pull::None).await?;
            ensure!(answer.version.includes(slot), "replica {replica} has not heard that {news}");
        }
        Ok(())
    };
    trial.demand(Promise::Convergence, began, TAKEOVER, shown).await?;
    trial.note(format!("changes flow {:.1?} after {news}", trial.since(began)));
    Ok(())
}

async fn the_job_is_handed_back(trial: &Trial<'_>) -> Result<()> {
    within(Duration::from_secs(10), async || {
        ensure!(!gathering_replicas(trial).await?.is_empty(), "no replica says that it gathers");
        Ok(())
    })
    .await?;
    trial.note("a compactor returns");
    trial.cluster.start_all([Node::Compactor(0)]).await?;
    within(Duration::from_secs(15), async || {
        let status = trial.cluster.status(Node::Compactor(0)).await?;
        ensure!(status["gathering"] == true, "the compactor does not gather: {status}");
        let replicas = gathering_replicas(trial).await?;
        ensure!(replicas.is_empty(), "replicas {replicas:?} still gather");
        Ok(())
    })
    .await
}

async fn gathering_replicas(trial: &Trial<'_>) -> Result<Vec<usize>> {
    let mut gathering = Vec::new();
    for replica in trial.running_replicas() {
        if trial.cluster.status(Node::Replica(replica)).await?["gathering"] == true {
            gathering.push(replica);
        }
    }
    Ok(gathering)
}
