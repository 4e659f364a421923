//! The policies in `deploy/policies`, enforced by SeaweedFS: they allow enough, and not much more.

use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidemark_acceptance::{Kind, Store, repository, run, succeed};
use tidemark_bucket::format::Seal;
use tidemark_bucket::{FileName, Nonce, ObjectKey, Prefix};
use tidemark_client::{Client, RowId};
use tidemark_crdt::Position;
use tidemark_lab::cluster::{Cluster, ClusterConfig, Extras, Node};
use tidemark_lab::torture::{scenarios, short_intervals};
use tokio::time::{sleep, timeout};

use crate::acquire_permit;

const PREFIX: &str = "db";
const MIRROR_PREFIX: &str = "mirror";

/// A store with one access key for each role, named after it.
async fn store_with_policies() -> Result<Store> {
    let (mut identities, mut policies) = (Vec::new(), Vec::new());
    for role in ["reader", "replica", "compactor", "operator"] {
        let mut names = vec![(role.to_owned(), PREFIX)];
        let for_mirror = matches!(role, "replica" | "compactor").then(|| format!("mirror-{role}"));
        names.push((for_mirror.unwrap_or(role.into()), MIRROR_PREFIX));
        let mut attached = Vec::new();
        for (file, prefix) in names {
            let policy =
                std::fs::read_to_string(repository(&format!("deploy/policies/{file}.json")))?;
            let policy = policy.replace("BUCKET", Store::BUCKET).replace("PREFIX", prefix);
            attached.push(format!("{role}-{prefix}"));
            policies.push(json!({"name": attached.last(), "content": policy}));
        }
        let credentials = json!([{"accessKey": role, "secretKey": Store::SECRET}]);
        identities.push(json!({"name": role, "credentials": credentials, "policyNames": attached}));
    }
    let config = tempfile::NamedTempFile::new()?;
    serde_json::to_writer(&config, &json!({"identities": identities, "policies": policies}))?;
    Store::start_with(Kind::SeaweedFs, &[format!("-s3.config={}", config.path().display())]).await
}

fn acting_as(store: &Store, role: &str) -> Extras {
    Extras { env: store.database_as(role, PREFIX).env, args: Vec::new() }
}

fn under_policies(store: &Store) -> ClusterConfig {
    ClusterConfig {
        external: Some(store.database_as("operator", PREFIX)),
        replica: acting_as(store, "replica"),
        compactor: acting_as(store, "compactor"),
        ..short_intervals()
    }
}

#[tokio::test]
async fn every_role_can_do_its_work() -> Result<()> {
    let _turn = acquire_permit().await;
    let store = store_with_policies().await?;
    let cluster = Cluster::new(under_policies(&store))?;
    cluster.init().await?;
    // Replicas first, so that they have to open the database, gather, and then hand over.
    cluster.start_all(cluster.replicas()).await?;
    cluster.start_all(cluster.compactors()).await?;
    scenarios::end_to_end(&cluster).await?;
    ensure!(cluster.compactor_that_is("gathering").await.is_some(), "no compactor took over");

    for tool in ["status", "verify", "export"] {
        let mut command = cluster.tool(tool);
        command.envs(acting_as(&store, "reader").env);
        succeed(command).await?;
    }

    let leaver = Node::Replica(0);
    let log = serde_json::from_value(cluster.status(leaver).await?["log"].clone())?;
    cluster.terminate(leaver).await?;
    let left = store.connect(PREFIX)?.list(Prefix::Log(log), usize::MAX).await?;
    ensure!(left.iter().all(|object| object.size != Seal::SIZE), "it could not delete its seal");
    Ok(())
}

#[tokio::test]
async fn no_role_can_do_more() -> Result<()> {
    let _turn = acquire_permit().await;
    let store = store_with_policies().await?;
    let segment = ObjectKey::Segment(Position { log: 1, seq: 1 });
    let (tide, file) =
        (ObjectKey::Tide(Nonce(1), 1), ObjectKey::File(FileName { epoch: 1, id: Nonce(1) }));
    let everything = [ObjectKey::Manifest, segment, tide, file];
    // The manifest here is no real one, so each client is told the database's id.
    let database = Nonce(0xdb);
    let owner = store.connect(PREFIX)?.for_database(database);
    for key in everything {
        owner.put(key, "precious".into()).await?;
    }
    store.connect("other")?.put(ObjectKey::Manifest, "secret".into()).await?;

    for (role, may_not_put, may_not_delete) in [
        ("reader", &everything[..], &everything[..]),
        (
            "replica",
            &[ObjectKey::Scratch(1), ObjectKey::LossReport(Nonce(1)), ObjectKey::TurnRequest],
            &[ObjectKey::Manifest, tide, file],
        ),
        ("compactor", &[ObjectKey::Join(Nonce(1))], &[ObjectKey::Manifest]),
        ("operator", &[ObjectKey::Join(Nonce(1))], &[ObjectKey::Manifest, segment, tide]),
    ] {
        let bucket = store.connect_as(role, PREFIX)?.for_database(database);
        ensure!(bucket.get(ObjectKey::Manifest).await?.is_some());
        for &key in may_not_put {
            ensure!(bucket.put(key, "junk".into()).await.is_err(), "a {role} can write {key}");
        }
        for &key in may_not_delete {
            bucket.delete(&[key]).await.ok();
            ensure!(owner.get(key).await?.is_some(), "a {role} can delete {key}");
        }
        let elsewhere = store.connect_as(role, "other")?.get(ObjectKey::Manifest).await;
        ensure!(elsewhere.is_err(), "a {role} can read another database");
    }
    Ok(())
}

/// Runs the words of `line` in rclone, with the access key of `role`.
fn rclone(store: &Store, role: &str, line: &str) -> Command {
    let mut command = Command::new(repository("target/tools/bin/rclone"));
    command.args(line.replace("BUCKET", Store::BUCKET).split(' '));
    command.args(["--config=", "--retries=1", "--s3-provider=SeaweedFS", "--s3-no-check-bucket"]);
    command.args(["--s3-endpoint", &store.endpoint(), "--s3-access-key-id", role]);
    command.args(["--s3-secret-access-key", Store::SECRET]);
    command
}

/// The steps of "Going back to old versions" in `docs/runbook/recovery.md`.
#[tokio::test]
async fn old_versions_undo_all_that_a_replicas_credentials_can_do() -> Result<()> {
    let _turn = acquire_permit().await;
    let store = store_with_policies().await?;
    succeed(rclone(&store, "test", "backend versioning :s3:BUCKET Enabled")).await?;
    let cluster = Cluster::start(under_policies(&store)).await?;
    let mut db = Client::new(cluster.replicas().map(|it| cluster.url(it)))?;
    let rows = Vec::from_iter((0..50).map(|number| RowId::new("t", format!("k{number}"))));
    for row in &rows {
        db.write([row.incr("n", 1)]).await?;
    }
    let saved = cluster.run_tool("export", &[]).await?;
    // The times of versions have whole seconds.
    sleep(Duration::from_secs(2)).await;
    let moment = SystemTime::now();
    sleep(Duration::from_secs(2)).await;

    // Valid deletes, which the compactor folds and sweeps with its own rights, and then junk.
    db.write(rows.iter().map(RowId::delete)).await?;
    sleep(Duration::from_secs(8)).await;
    for node in cluster.nodes() {
        cluster.kill(node).await?;
    }
    let intruder = store.connect_as("replica", PREFIX)?;
    intruder.put(ObjectKey::Manifest, "junk".into()).await?;
    for attack in [
        "delete :s3:BUCKET/db",
        "delete --s3-versions :s3:BUCKET/db",
        "backend cleanup-hidden :s3:BUCKET/db",
        "backend versioning :s3:BUCKET Suspended",
    ] {
        run(rclone(&store, "replica", attack)).await?;
    }
    ensure!(cluster.run_tool("export", &[]).await.is_err(), "the database is unharmed");

    let (folder, age_ms) = (tempfile::tempdir()?, moment.elapsed()?.as_millis());
    let folder = folder.path().display();
    let download = format!("copy --s3-version-at={age_ms}ms :s3:BUCKET/db {folder}");
    succeed(rclone(&store, "test", &download)).await?;
    succeed(rclone(&store, "test", &format!("copy {folder} :s3:BUCKET/restored"))).await?;
    let external = Some(store.database("restored"));
    let restored = Cluster::new(ClusterConfig { external, ..short_intervals() })?;
    restored.run_tool("verify", &[]).await?;
    let shown = restored.run_tool("export", &[]).await?;
    let rows_of = |export: &str| export.lines().filter(|it| it.contains(r#""table""#)).count();
    ensure!(rows_of(&saved) == rows.len() && shown == saved, "{shown}");

    // Only the policy has kept the versions: the bucket's owner can delete them in the same way.
    succeed(rclone(&store, "test", "backend cleanup-hidden :s3:BUCKET/db")).await?;
    let listing = format!("lsf --s3-version-at={}ms :s3:BUCKET/db", moment.elapsed()?.as_millis());
    ensure!(!succeed(rclone(&store, "test", &listing)).await?.contains("manifest"));
    Ok(())
}

#[tokio::test]
async fn a_mirror_is_filled_read_and_swept_under_its_policies() -> Result<()> {
    let _turn = acquire_permit().await;
    let store = store_with_policies().await?;
    let cluster = Cluster::start(under_policies(&store)).await?;
    let mut set = cluster.command("places");
    set.arg("set").envs(acting_as(&store, "operator").env);
    set.arg(format!("us-east={}", store.database(PREFIX).url));
    set.arg(format!("london={}", store.database(MIRROR_PREFIX).url));
    succeed(set).await?;

    let database = store.connect(PREFIX)?.database().await?;
    let mirror_as =
        |role| store.connect_as(role, MIRROR_PREFIX).map(|it| it.for_database(database));
    let (replica, compactor) = (mirror_as("replica")?, mirror_as("compactor")?);
    // The scenario ends by deleting every row, which may leave no file.
    let filled = timeout(Duration::from_secs(120), async {
        while replica.list(Prefix::Snapshots, 1).await?.is_empty() {
            sleep(Duration::from_millis(100)).await;
        }
        anyhow::Ok(())
    });
    let (scenario, filled) = tokio::join!(scenarios::end_to_end(&cluster), filled);
    scenario?;
    filled.context("the mirror gets no files")??;
    for node in cluster.nodes() {
        ensure!(
            !cluster.log(node).contains("refuses these credentials"),
            "{}",
            cluster.log_tail(node)
        );
    }

    let file = ObjectKey::File(FileName { epoch: 0, id: Nonce(1) });
    replica.put(file, "restored".into()).await?;
    compactor.delete(&[file]).await?;
    ensure!(replica.get(file).await?.is_none(), "a compactor cannot sweep the mirror");
    ensure!(replica.put(ObjectKey::Manifest, "junk".into()).await.is_err());
    Ok(())
}
