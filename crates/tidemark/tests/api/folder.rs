//! What a start does to the folder that `--data` names.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tidemark_lab::cluster::{Cluster, Node};
use tokio::process::Command;

use crate::client::Client;
use crate::{BINARY, FIRST, config, eventually, set, start};

/// Runs a command that must refuse to start, and returns what it says.
async fn refusal(arguments: &str, data: &Path) -> String {
    let mut command = Command::new(BINARY);
    command.args(arguments.split(' ')).arg("--data").arg(data).kill_on_drop(true);
    let output = tokio::time::timeout(std::time::Duration::from_secs(60), command.output());
    let output = output.await.expect("it refuses to start").unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

fn create(folder: &Path, names: &[&str]) {
    for name in names {
        fs::create_dir_all(folder.join(name).parent().unwrap()).unwrap();
        fs::write(folder.join(name), name).unwrap();
    }
}

fn assert_unchanged(folder: &Path, names: &[&str]) {
    for name in names {
        assert_eq!(fs::read_to_string(folder.join(name)).ok().as_deref(), Some(*name));
    }
}

#[tokio::test]
async fn a_replica_leaves_the_files_of_other_programs_alone() {
    let cluster = Cluster::start(config(1, &[])).await.unwrap();
    let theirs = ["cache/sessions.db", "cache/labels/S1.pdf", "lock", "lost+found/#12"];
    cluster.wipe(FIRST).await.unwrap();
    create(&cluster.data_dir(FIRST), &theirs);
    for _ in 0..2 {
        cluster.restart(FIRST).await.unwrap();
        cluster.wait_ready(FIRST).await.unwrap();
        Client::of(&cluster, FIRST).write(&[set("k", 1)]).await.ok();
        assert_unchanged(&cluster.data_dir(FIRST), &theirs);
    }
}

#[tokio::test]
async fn a_start_closes_the_rows_to_other_users() {
    let (cluster, _) = start(1, &[]).await;
    let rows = cluster.data_dir(FIRST).join("tidemark-cache");
    let is_closed =
        async || fs::metadata(&rows).is_ok_and(|it| it.permissions().mode() & 0o77 == 0);
    eventually("a new folder is closed", is_closed).await;
    fs::set_permissions(&rows, fs::Permissions::from_mode(0o755)).unwrap();
    cluster.restart(FIRST).await.unwrap();
    eventually("an old folder is closed", is_closed).await;
}

#[tokio::test]
async fn a_store_and_dev_refuse_to_replace_the_files_of_other_programs() {
    let folder = tempfile::tempdir().unwrap();
    let theirs = ["blobs/cafe", "log/1", "env", "logs/store.log"];
    create(folder.path(), &theirs);
    for arguments in ["store --listen=127.0.0.1:0", "dev"] {
        let said = refusal(arguments, folder.path()).await;
        assert!(said.contains("did not create"), "{said}");
        assert_unchanged(folder.path(), &theirs);
    }
}

#[tokio::test]
async fn a_folder_that_is_in_use_is_refused() {
    let (cluster, client) = start(1, &[]).await;
    for (node, role) in [(FIRST, "replica --name=b --region=b"), (Node::Compactor(0), "compactor")]
    {
        let arguments = format!("{role} --listen=127.0.0.1:0 --bucket=no-bucket");
        let said = refusal(&arguments, &cluster.data_dir(node)).await;
        assert!(said.contains("is using it"), "{said}");
    }
    client.write(&[set("k", 1)]).await.ok();
}

/// Opening a named pipe blocks, as opening any file does on a disk that hangs.
#[tokio::test]
async fn a_replica_starts_although_opening_its_folder_hangs() {
    let cluster = Cluster::start(config(1, &[])).await.unwrap();
    cluster.wipe(FIRST).await.unwrap();
    fs::create_dir_all(cluster.data_dir(FIRST)).unwrap();
    let lock = cluster.data_dir(FIRST).join("tidemark-replica.lock");
    assert!(Command::new("mkfifo").arg(lock).status().await.unwrap().success());
    cluster.restart(FIRST).await.unwrap();
    cluster.wait_ready(FIRST).await.unwrap();
    Client::of(&cluster, FIRST).write(&[set("k", 1)]).await.ok();
}

/// The system refuses to open a folder for writing, as it does any file on a read-only disk.
#[tokio::test]
async fn processes_start_although_their_disks_take_no_write() {
    let cluster = Cluster::start(config(1, &[])).await.unwrap();
    for (node, role) in [(FIRST, "replica"), (Node::Compactor(0), "compactor")] {
        cluster.wipe(node).await.unwrap();
        fs::create_dir_all(cluster.data_dir(node).join(format!("tidemark-{role}.lock"))).unwrap();
        cluster.restart(node).await.unwrap();
        cluster.wait_ready(node).await.unwrap();
    }
    Client::of(&cluster, FIRST).write(&[set("k", 1)]).await.ok();
}
