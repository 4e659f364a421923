//! A backup in a bucket. The checks against a gateway's pages must let each store's own answers pass.

use std::process::Command;

use anyhow::Result;
use tidemark_acceptance::{Store, succeed};
use tidemark_lab::cluster::find_binary;

const ROW: &str = r#"{"table":"t","key":"k","registers":{"a":1},"counters":{},"sets":{}}"#;

pub async fn round_trip(store: &Store) -> Result<()> {
    let (folder, backup) = (tempfile::tempdir()?, store.database("backups/monday.jsonl").url);
    let rows = folder.path().join("rows.jsonl");
    std::fs::write(&rows, ROW)?;
    let run = async |prefix, verb, more: &[&str]| {
        let (database, mut command) = (store.database(prefix), Command::new(find_binary()?));
        command.args([verb, "--bucket", &database.url]).args(more).envs(database.env);
        succeed(command).await
    };
    run("db", "init", &[]).await?;
    run("db", "import", &[&rows.to_string_lossy()]).await?;
    run("db", "export", &["--to", &backup]).await?;
    run("restored", "init", &[]).await?;
    run("restored", "import", &[&backup]).await?;
    assert!(run("restored", "export", &[]).await?.contains(ROW));
    Ok(())
}
