//! Stored bytes go bad. That may give an error and an alarm, or be mended in silence, but the
//! checker sees to it that it never gives a wrong answer.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tidemark_lab::cluster::Node;
use tidemark_lab::torture::api::{Pull, Query, RowId};
use tidemark_lab::torture::workload::noise;
use tidemark_lab::torture::{Listing, Recorder, Session, Severance, Trial, within};
use tokio::time::sleep;

use crate::damage::{Damage, alarms, verify_names};
use crate::play;

const TEN_SECONDS: Duration = Duration::from_secs(10);

#[tokio::test]
async fn a_bad_snapshot_file_is_never_answered_from() -> Result<()> {
    play("bad-snapshot", 3, async |trial| {
        fill_the_snapshot(trial).await?;
        kill_compactors(trial).await?;
        for damage in Damage::BOTH {
            let files = trial.bucket.list("snapshots/").await?.into_keys().collect();
            newcomers_meet(trial, damage, files).await?;
        }
        all_is_well_again(trial).await
    })
    .await
}

#[tokio::test]
async fn a_bad_tide_is_never_skipped() -> Result<()> {
    // A cluster for each damage: once the tide is put back, a snapshot makes it unnecessary.
    for damage in Damage::BOTH {
        play("bad-tide", 3, async |trial| {
            kill_compactors(trial).await?;
            trial.preload(500).await?;
            trial.converge().await?;
            let tide = largest(trial.bucket.list("tides/").await?)?;
            newcomers_meet(trial, damage, vec![tide]).await?;
            all_is_well_again(trial).await
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_bad_manifest_is_never_taken_for_an_empty_database() -> Result<()> {
    play("bad-manifest", 3, async |trial| {
        fill_the_snapshot(trial).await?;
        kill_compactors(trial).await?;
        for damage in Damage::BOTH {
            newcomers_meet(trial, damage, vec!["manifest".to_owned()]).await?;
        }
        all_is_well_again(trial).await
    })
    .await
}

#[tokio::test]
async fn bad_seals_and_joins_harm_nobody() -> Result<()> {
    play("bad-seals", 3, async |trial| {
        let sleeper = Node::Replica(2);
        trial.preload(500).await?;
        trial.cluster.pause(sleeper)?;
        trial.cluster.kill(trial.compactors_at_work().await?).await?;

        // What outlives the sweeping is the seals: of the sleeper's log, and of the old term.
        sleep(Duration::from_secs(9)).await;
        let mut lasting = trial.bucket.list("").await?;
        sleep(Duration::from_secs(7)).await;
        kill_compactors(trial).await?;
        let later = trial.bucket.list("").await?;
        lasting.retain(|name, _| later.contains_key(name));
        lasting.retain(|name, _| !name.starts_with("joins/"));
        lasting.extend(freeze_a_joiner(trial).await?);

        let mut originals = Vec::new();
        for kind in ["logs/", "tides/", "joins/"] {
            let name = lasting.keys().find(|name| name.starts_with(kind));
            let name = name.with_context(|| format!("nothing lasts under {kind}"))?.clone();
            originals.push((Damage::FlippedBit.to_object(trial, &name).await?, name));
        }
        let mut named = Vec::new();
        for (_, name) in &originals {
            named.push(verify_names(trial, std::slice::from_ref(name)).await);
        }

        // Whatever the sleeper makes of its seal, it must not save into the log behind it.
        trial.cluster.replicas().try_for_each(|node| trial.cluster.resume(node))?;
        let load = trial.load(6);
        sleep(Duration::from_secs(4)).await;
        let left = trial.bucket.list("").await?;
        for (bytes, name) in originals.into_iter().filter(|(_, name)| left.contains_key(name)) {
            trial.bucket.put(&name, bytes).await?;
        }
        trial.recover().await;
        load.stop().await;
        all_is_well_again(trial).await?;
        named.into_iter().collect()
    })
    .await
}

/// A join goes soon after it is admitted. So this freezes replica 0, which might admit it, and
/// then replica 1 as soon as it has asked. Returns that request.
async fn freeze_a_joiner(trial: &Trial<'_>) -> Result<Listing> {
    trial.cluster.pause(Node::Replica(0))?;
    let before = trial.bucket.list("joins/").await?;
    trial.restart(Node::Replica(1)).await?;
    let join = within(TEN_SECONDS, async || {
        let mut joins = trial.bucket.list("joins/").await?;
        joins.retain(|name, _| !before.contains_key(name));
        ensure!(!joins.is_empty(), "replica 1 does not ask to join");
        Ok(joins)
    })
    .await?;
    trial.cluster.pause(Node::Replica(1))?;
    // A request that was already on its way could still overwrite the damage.
    sleep(Duration::from_millis(300)).await;
    Ok(join)
}

#[tokio::test]
async fn a_bad_segment_is_written_again_by_its_owner() -> Result<()> {
    play("bad-segment", 2, async |trial| {
        trial.cluster.kill(Node::Replica(1)).await?;
        kill_compactors(trial).await?;
        let spoil = async {
            let segment = save_a_big_segment(trial, &mut trial.session()).await?;
            Damage::FlippedBit.to_object(trial, &segment).await
        };
        // While the owner cannot read the bucket, nobody can gather its segment.
        trial.cut_during(Node::Replica(0), Severance::DEAF, spoil).await??;

        trial.restart(Node::Replica(1)).await?;
        all_is_well_again(trial).await
    })
    .await
}

#[tokio::test]
async fn repair_gets_past_a_bad_segment_whose_owner_is_gone() -> Result<()> {
    play("repair", 3, async |trial| {
        let (owner, others) = (Node::Replica(0), [1, 2].map(Node::Replica));
        let [kept, behind, later] =
            ["kept", "behind", "later"].map(|key| RowId::new("shipments", key));
        for node in trial.cluster.compactors().chain(others) {
            trial.cluster.kill(node).await?;
        }
        let last_words = async {
            trial.session().write(0, [kept.set("status", "booked")]).await.saved()?;
            // One of these is lost and the other held up, so they are kept out of the checker's history.
            let mut off_the_record = Recorder::new(trial.cluster)?.session();
            let segment = save_a_big_segment(trial, &mut off_the_record).await?;
            off_the_record.write(0, [behind.set("status", "booked")]).await.saved()?;
            trial.cluster.wipe(owner).await.map(|()| segment)
        };
        let segment = trial.cut_during(owner, Severance::DEAF, last_words).await??;
        Damage::Truncation.to_object(trial, &segment).await?;

        trial.note("the other logs go on");
        trial.cluster.start_all(trial.cluster.compactors().chain(others)).await?;
        trial.session().write(1, [later.set("status", "booked")]).await.saved()?;
        ensure!(trial.converge().await?.rows == 2, "the rows are not just `kept` and `later`");
        verify_names(trial, std::slice::from_ref(&segment)).await?;
        ensure!(alarms(trial) > 0, "nobody has raised an alarm");

        // Without its flag, repair only talks. A strong read waits for longer than `retire-after`.
        let plan = trial.cluster.run_tool("repair", &[]).await.unwrap_or_else(|no| no.to_string());
        ensure!(plan.contains(&segment), "repair does not name {segment}: {plan}");
        let mut reader = trial.session();
        let mut read_strongly = async || reader.read(2, Query::Digest, Pull::Strong).await;
        ensure!(read_strongly().await.is_err(), "a strong read has skipped the bad segment");

        let report = trial.cluster.run_tool("repair", &["--accept-loss"]).await?;
        trial.note(format!("repair says: {report}"));
        ensure!(report.contains(&segment), "repair does not say that {segment} was lost");
        let mut off_the_record = Recorder::new(trial.cluster)?.session();
        let read_behind =
            async || Ok(off_the_record.read(2, Query::Get(behind.clone()), Pull::Strong).await?);
        let answer =
            within(TEN_SECONDS, read_behind).await.context("strong reads do not resume")?;
        ensure!(answer.row().is_some(), "repair has dropped the write behind the bad segment");
        off_the_record.write(2, [behind.delete()]).await.saved()?;
        read_strongly().await?;
        ensure!(trial.converge_since(trial.now()).await?.rows == 2, "repair changed the rows");
        trial.verify().await;

        // The bucket can only shrink if the tidemark moves again.
        trial.cluster.start_all([owner]).await?;
        trial.preload(1000).await?;
        trial.empty_the_database(100).await
    })
    .await
}

#[tokio::test]
async fn bad_cache_files_are_never_answered_from() -> Result<()> {
    play("bad-cache", 3, async |trial| {
        let nodes = || trial.cluster.compactors().chain(trial.cluster.replicas());
        fill_the_snapshot(trial).await?;
        for damage in Damage::BOTH {
            trial.note(format!("{damage:?} in every file of every running node"));
            let mut bytes = 0;
            for node in nodes() {
                trial.cluster.pause(node)?;
                sleep(Duration::from_millis(20)).await;
                bytes += damage.to_files(&trial.cluster.data_dir(node))?;
                trial.cluster.resume(node)?;
            }
            ensure!(bytes > 100_000, "the nodes have only {bytes} bytes on their disks");
            keep_busy(trial).await;

            trial.note(format!("{damage:?} in every file of every stopped node"));
            ensure!(trial.cluster.crashed().is_empty(), "a bad cache file has ended a process");
            for node in nodes() {
                trial.cluster.kill(node).await?;
                damage.to_files(&trial.cluster.data_dir(node))?;
                trial.restart(node).await?;
            }
            trial.converge_since(trial.now()).await?;
            sleep(Duration::from_secs(2)).await;
        }
        // A compactor must not have carried bad bytes from its disk into the bucket.
        trial.verify().await;
        Ok(())
    })
    .await
}

/// Loads rows, and waits until they are in the snapshot and their tides are gone.
async fn fill_the_snapshot(trial: &Trial<'_>) -> Result<()> {
    trial.preload(2000).await?;
    within(2 * TEN_SECONDS, async || {
        ensure!(trial.bucket.bytes("snapshots/").await? > 300_000, "the rows are not folded");
        ensure!(trial.bucket.bytes("tides/").await? < 50_000, "the tides are not swept");
        Ok(())
    })
    .await?;
    trial.converge_since(trial.now()).await.map(drop)
}

/// With no compactor, nothing is swept or replaced, so damage stays where it is put.
async fn kill_compactors(trial: &Trial<'_>) -> Result<()> {
    for node in trial.cluster.compactors() {
        trial.cluster.kill(node).await?;
    }
    Ok(())
}

/// Damages objects, and sends in nodes with empty disks, which cannot do without them. Then it
/// puts the objects back as an operator would, and restarts those nodes with what they have kept.
async fn newcomers_meet(trial: &Trial<'_>, damage: Damage, names: Vec<String>) -> Result<()> {
    let newcomers = [Node::Replica(1), Node::Replica(2), Node::Compactor(0)];
    let alarms_before = alarms(trial);
    let mut originals = Vec::new();
    for name in &names {
        originals.push(damage.to_object(trial, name).await?);
    }
    verify_names(trial, &names).await?;

    for node in newcomers {
        trial.cluster.wipe(node).await?;
        trial.restart(node).await?;
    }
    keep_busy(trial).await;
    ensure!(alarms(trial) > alarms_before, "nobody has raised an alarm about {names:?}");

    trial.cluster.kill(Node::Compactor(0)).await?;
    let left = trial.bucket.list("").await?;
    for (name, bytes) in names.iter().zip(originals).filter(|(name, _)| left.contains_key(*name)) {
        trial.bucket.put(name, bytes).await?;
    }
    for node in [Node::Replica(1), Node::Replica(2)] {
        trial.restart(node).await?;
    }
    trial.converge_since(trial.now()).await.map(drop)
}

/// Writes and reads for a while, and tries to read every row. Any of it may fail.
async fn keep_busy(trial: &Trial<'_>) {
    let load = trial.load(6);
    sleep(Duration::from_secs(4)).await;
    let replicas = trial.running_replicas();
    let scans = join_all(replicas.iter().map(|&replica| trial.read_everything(replica)));
    tokio::join!(scans, load.stop());
}

async fn all_is_well_again(trial: &Trial<'_>) -> Result<()> {
    for node in trial.cluster.compactors() {
        trial.restart(node).await?;
    }
    trial.converge_since(trial.now()).await?;
    trial.verify().await;
    Ok(())
}

/// Saves a write through replica 0 that is easy to find by its size, and names its segment.
async fn save_a_big_segment(trial: &Trial<'_>, session: &mut Session) -> Result<String> {
    let big = RowId::new("shipments", "big").set("notes", noise(&mut trial.rng(), 20_000));
    session.write(0, [big]).await.saved()?;
    largest(trial.bucket.list("logs/").await?)
}

fn largest(listing: Listing) -> Result<String> {
    Ok(listing.into_iter().max_by_key(|&(_, size)| size).context("there is no such object")?.0)
}
