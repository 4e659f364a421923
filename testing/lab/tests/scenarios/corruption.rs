//! Corruption of stored bytes. It may give an error and an alarm, or be repaired silently. The
//! checker verifies that it never gives a wrong answer.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tidemark_lab::cluster::Node;
use tidemark_lab::torture::api::{Pull, Query, RowId};
use tidemark_lab::torture::workload::noise;
use tidemark_lab::torture::{Listing, NetworkPartition, Recorder, Session, TestRun, within};
use tokio::time::sleep;

use crate::damage::{Damage, alarms, verify_names};
use crate::run_scenario;

const TEN_SECONDS: Duration = Duration::from_secs(10);

#[tokio::test]
async fn a_bad_snapshot_file_is_never_answered_from() -> Result<()> {
    run_scenario("bad-snapshot", 3, async |test| {
        fill_the_snapshot(test).await?;
        kill_compactors(test).await?;
        for damage in Damage::BOTH {
            let files = test.bucket.list("snapshots/").await?.into_keys().collect();
            start_empty_nodes_on_damage(test, damage, files).await?;
        }
        check_recovery(test).await
    })
    .await
}

#[tokio::test]
async fn a_bad_tide_is_never_skipped() -> Result<()> {
    // A cluster for each damage: once the tide is put back, a snapshot makes it unnecessary.
    for damage in Damage::BOTH {
        run_scenario("bad-tide", 3, async |test| {
            kill_compactors(test).await?;
            test.preload(500).await?;
            test.converge().await?;
            let tide = largest(test.bucket.list("tides/").await?)?;
            start_empty_nodes_on_damage(test, damage, vec![tide]).await?;
            check_recovery(test).await
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_bad_manifest_is_never_taken_for_an_empty_database() -> Result<()> {
    run_scenario("bad-manifest", 3, async |test| {
        fill_the_snapshot(test).await?;
        kill_compactors(test).await?;
        for damage in Damage::BOTH {
            start_empty_nodes_on_damage(test, damage, vec!["manifest".to_owned()]).await?;
        }
        check_recovery(test).await
    })
    .await
}

#[tokio::test]
async fn bad_seals_and_join_requests_harm_nobody() -> Result<()> {
    run_scenario("bad-seals", 3, async |test| {
        let paused = Node::Replica(2);
        test.preload(500).await?;
        test.cluster.pause(paused)?;
        test.cluster.kill(test.wait_for_compactors().await?).await?;

        // What outlives the sweeping is the seals: of the paused replica's log, and of the old
        // term.
        sleep(Duration::from_secs(9)).await;
        let mut lasting = test.bucket.list("").await?;
        sleep(Duration::from_secs(7)).await;
        kill_compactors(test).await?;
        let later = test.bucket.list("").await?;
        lasting.retain(|name, _| later.contains_key(name));
        lasting.retain(|name, _| !name.starts_with("joins/"));
        lasting.extend(pause_a_joining_replica(test).await?);

        let mut originals = Vec::new();
        for kind in ["logs/", "tides/", "joins/"] {
            let name = lasting.keys().find(|name| name.starts_with(kind));
            let name = name.with_context(|| format!("nothing lasts under {kind}"))?.clone();
            originals.push((Damage::FlippedBit.to_object(test, &name).await?, name));
        }
        let mut named = Vec::new();
        for (_, name) in &originals {
            named.push(verify_names(test, std::slice::from_ref(name)).await);
        }

        // However the resumed replica interprets its seal, it must not save into the log behind it.
        test.cluster.replicas().try_for_each(|node| test.cluster.resume(node))?;
        let load = test.load(6);
        sleep(Duration::from_secs(4)).await;
        let left = test.bucket.list("").await?;
        for (bytes, name) in originals.into_iter().filter(|(_, name)| left.contains_key(name)) {
            test.bucket.put(&name, bytes).await?;
        }
        test.recover().await;
        load.stop().await;
        check_recovery(test).await?;
        named.into_iter().collect()
    })
    .await
}

/// A join request is deleted soon after it is admitted. So this pauses replica 0, which might admit
/// it, and then replica 1 as soon as it has asked. Returns that request.
async fn pause_a_joining_replica(test: &TestRun<'_>) -> Result<Listing> {
    test.cluster.pause(Node::Replica(0))?;
    let before = test.bucket.list("joins/").await?;
    test.restart(Node::Replica(1)).await?;
    let join = within(TEN_SECONDS, async || {
        let mut joins = test.bucket.list("joins/").await?;
        joins.retain(|name, _| !before.contains_key(name));
        ensure!(!joins.is_empty(), "replica 1 does not ask to join");
        Ok(joins)
    })
    .await?;
    test.cluster.pause(Node::Replica(1))?;
    // A request that was already on its way could still overwrite the damage.
    sleep(Duration::from_millis(300)).await;
    Ok(join)
}

#[tokio::test]
async fn a_bad_segment_is_written_again_by_its_owner() -> Result<()> {
    run_scenario("bad-segment", 2, async |test| {
        test.cluster.kill(Node::Replica(1)).await?;
        kill_compactors(test).await?;
        let corrupt = async {
            let [segment, carrier] = save_a_big_segment(test, &mut test.session()).await?;
            Damage::FlippedBit.to_object(test, &carrier).await?;
            Damage::FlippedBit.to_object(test, &segment).await
        };
        // While the owner cannot read the bucket, nobody can gather its segment.
        test.cut_during(Node::Replica(0), NetworkPartition::NO_READS, corrupt).await??;

        test.restart(Node::Replica(1)).await?;
        check_recovery(test).await
    })
    .await
}

#[tokio::test]
async fn repair_gets_past_a_bad_segment_whose_owner_is_gone() -> Result<()> {
    run_scenario("repair", 3, async |test| {
        let (owner, others) = (Node::Replica(0), [1, 2].map(Node::Replica));
        let [kept, behind, later] =
            ["kept", "behind", "later"].map(|key| RowId::new("shipments", key));
        for node in test.cluster.compactors().chain(others) {
            test.cluster.kill(node).await?;
        }
        let last_writes = async {
            test.session().write(0, [kept.set("status", "booked")]).await.saved()?;
            // One of these is lost and the other delayed, so they are kept out of the checker's
            // history.
            let mut unrecorded = Session::new(Recorder::new(test.cluster)?);
            let segment = save_a_big_segment(test, &mut unrecorded).await?;
            unrecorded.write(0, [behind.set("status", "booked")]).await.saved()?;
            test.cluster.wipe(owner).await.map(|()| segment)
        };
        let [segment, carrier] =
            test.cut_during(owner, NetworkPartition::NO_READS, last_writes).await??;
        Damage::Truncation.to_object(test, &segment).await?;
        Damage::Truncation.to_object(test, &carrier).await?;

        test.note("the other logs go on");
        test.cluster.start_all(test.cluster.compactors().chain(others)).await?;
        test.session().write(1, [later.set("status", "booked")]).await.saved()?;
        ensure!(test.converge().await?.rows == 2, "the rows are not just `kept` and `later`");
        verify_names(test, &[segment.clone(), carrier]).await?;
        ensure!(alarms(test) > 0, "nobody has raised an alarm");

        // Without its flag, repair only reports. A strong read waits for longer than
        // `retire-after`.
        let plan = test.cluster.run_tool("repair", &[]).await.unwrap_or_else(|no| no.to_string());
        ensure!(plan.contains(&segment), "repair does not name {segment}: {plan}");
        let mut reader = test.session();
        let mut read_strongly = async || reader.read(2, Query::Digest, Pull::Strong).await;
        ensure!(read_strongly().await.is_err(), "a strong read has skipped the bad segment");

        let report = test.cluster.run_tool("repair", &["--accept-loss"]).await?;
        test.note(format!("repair says: {report}"));
        ensure!(report.contains(&segment), "repair does not say that {segment} was lost");
        let mut unrecorded = Session::new(Recorder::new(test.cluster)?);
        let read_behind =
            async || Ok(unrecorded.read(2, Query::Get(behind.clone()), Pull::Strong).await?);
        let answer =
            within(TEN_SECONDS, read_behind).await.context("strong reads do not resume")?;
        ensure!(answer.row().is_some(), "repair has dropped the write behind the bad segment");
        unrecorded.write(2, [behind.delete()]).await.saved()?;
        read_strongly().await?;
        ensure!(test.converge_since(test.now()).await?.rows == 2, "repair changed the rows");
        test.verify().await;

        // The bucket can only shrink if the tidemark moves again.
        test.cluster.start_all([owner]).await?;
        test.preload(1000).await?;
        test.empty_the_database(100).await
    })
    .await
}

#[tokio::test]
async fn bad_cache_files_are_never_answered_from() -> Result<()> {
    run_scenario("bad-cache", 3, async |test| {
        let nodes = || test.cluster.compactors().chain(test.cluster.replicas());
        fill_the_snapshot(test).await?;
        for damage in Damage::BOTH {
            test.note(format!("{damage:?} in every file of every running node"));
            let mut bytes = 0;
            for node in nodes() {
                test.cluster.pause(node)?;
                sleep(Duration::from_millis(20)).await;
                bytes += damage.to_files(&test.cluster.data_dir(node))?;
                test.cluster.resume(node)?;
            }
            ensure!(bytes > 100_000, "the nodes have only {bytes} bytes on their disks");
            keep_busy(test).await;

            test.note(format!("{damage:?} in every file of every stopped node"));
            ensure!(test.cluster.crashed().is_empty(), "a bad cache file has ended a process");
            for node in nodes() {
                test.cluster.kill(node).await?;
                damage.to_files(&test.cluster.data_dir(node))?;
                test.restart(node).await?;
            }
            test.converge_since(test.now()).await?;
            sleep(Duration::from_secs(2)).await;
        }
        // A compactor must not have carried bad bytes from its disk into the bucket.
        test.verify().await;
        Ok(())
    })
    .await
}

/// Loads rows, and waits until they are in the snapshot and their tides are gone.
async fn fill_the_snapshot(test: &TestRun<'_>) -> Result<()> {
    test.preload(2000).await?;
    within(2 * TEN_SECONDS, async || {
        ensure!(test.bucket.bytes("snapshots/").await? > 600_000, "the rows are not folded");
        ensure!(test.bucket.bytes("tides/").await? < 50_000, "the tides are not swept");
        Ok(())
    })
    .await?;
    test.converge_since(test.now()).await.map(drop)
}

/// With no compactor, nothing is swept or replaced, so damage stays where it is put.
async fn kill_compactors(test: &TestRun<'_>) -> Result<()> {
    for node in test.cluster.compactors() {
        test.cluster.kill(node).await?;
    }
    Ok(())
}

/// Damages objects, and starts nodes with empty disks, which need those objects. Then it
/// puts the objects back as an operator would, and restarts those nodes with what they have kept.
async fn start_empty_nodes_on_damage(
    test: &TestRun<'_>,
    damage: Damage,
    names: Vec<String>,
) -> Result<()> {
    let empty_nodes = [Node::Replica(1), Node::Replica(2), Node::Compactor(0)];
    let alarms_before = alarms(test);
    let mut originals = Vec::new();
    for name in &names {
        originals.push(damage.to_object(test, name).await?);
    }
    verify_names(test, &names).await?;

    for node in empty_nodes {
        test.cluster.wipe(node).await?;
        test.restart(node).await?;
    }
    keep_busy(test).await;
    ensure!(alarms(test) > alarms_before, "nobody has raised an alarm about {names:?}");

    test.cluster.kill(Node::Compactor(0)).await?;
    let left = test.bucket.list("").await?;
    for (name, bytes) in names.iter().zip(originals).filter(|(name, _)| left.contains_key(*name)) {
        test.bucket.put(name, bytes).await?;
    }
    for node in [Node::Replica(1), Node::Replica(2)] {
        test.restart(node).await?;
    }
    test.converge_since(test.now()).await.map(drop)
}

/// Writes and reads for a while, and tries to read every row. Any of it may fail.
async fn keep_busy(test: &TestRun<'_>) {
    let load = test.load(6);
    sleep(Duration::from_secs(4)).await;
    let replicas = test.running_replicas();
    let scans = join_all(replicas.iter().map(|&replica| test.read_everything(replica)));
    tokio::join!(scans, load.stop());
}

async fn check_recovery(test: &TestRun<'_>) -> Result<()> {
    for node in test.cluster.compactors() {
        test.restart(node).await?;
    }
    test.converge_since(test.now()).await?;
    test.verify().await;
    Ok(())
}

/// Saves a write through replica 0 that is easy to find by its size, and names its segment and
/// the one that carries it.
async fn save_a_big_segment(test: &TestRun<'_>, session: &mut Session) -> Result<[String; 2]> {
    let big = RowId::new("shipments", "big").set("notes", noise(&mut test.rng(), 20_000));
    session.write(0, [big]).await.saved()?;
    let listing = test.bucket.list("logs/").await?.into_iter();
    let mut big: Vec<_> = listing.filter(|&(_, size)| size > 5_000).map(|(key, _)| key).collect();
    big.sort();
    big.try_into().ok().context("the write is not in two segments")
}

fn largest(listing: Listing) -> Result<String> {
    Ok(listing.into_iter().max_by_key(|&(_, size)| size).context("there is no such object")?.0)
}
