//! The verbs, as a person or a script uses them.

use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tidemark_acceptance::{run, succeed};
use tidemark_lab::cluster::{Cluster, ClusterConfig, Node};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::{REPLICA, small};

/// `tidemark LINE`, pointed at the cluster's replicas. The line is split at spaces.
fn tidemark(cluster: &Cluster, line: &str) -> Command {
    let mut words = line.split(' ');
    let mut command = cluster.command(words.next().unwrap());
    let urls: Vec<_> = cluster.replicas().map(|node| cluster.url(node)).collect();
    command.args(words).env("TIDEMARK_URL", urls.join(","));
    command
}

async fn ask(cluster: &Cluster, line: &str) -> Result<Value> {
    Ok(serde_json::from_str(&succeed(tidemark(cluster, line)).await?)?)
}

#[tokio::test]
async fn every_verb_prints_json() -> Result<()> {
    let cluster = Cluster::start(small()).await?;
    for line in [
        "set shipments S1 status booked",
        "set shipments S1 celsius -18.5",
        r#"set shipments S1 postcode "2000""#,
        r#"set shipments S1 route ["JFK",null] --if-exists"#,
        r#"set shipments S1 note gone --if {"register":"status","equals":"booked"}"#,
        "unset shipments S1 note",
        "incr shipments S1 pallets",
        "incr shipments S1 pallets -3",
        "add shipments S1 tags fragile",
        "add shipments S1 tags -1",
        "remove shipments S1 tags fragile",
        "incr shipments S2 pallets",
        "incr shipments S3 pallets",
        "incr shipments T1 pallets",
        "delete shipments S3",
    ] {
        assert!(ask(&cluster, line).await?["saved"]["seq"].is_u64(), "{line}");
    }

    let registers =
        json!({"status": "booked", "celsius": -18.5, "postcode": "2000", "route": ["JFK", null]});
    let row = json!({
        "table": "shipments", "key": "S1",
        "registers": registers, "counters": {"pallets": -2}, "sets": {"tags": ["-1"]},
    });
    let answer = ask(&cluster, "get shipments S1 --pull strong").await?;
    assert_eq!(answer["row"], row);
    let session = answer["session"].as_str().unwrap();
    assert!(
        ask(&cluster, &format!("get shipments S3 --session {session}")).await?["row"].is_null()
    );

    let page = ask(&cluster, "scan shipments --limit 1").await?;
    assert_eq!((&page["rows"], &page["next"]), (&json!([row]), &json!("S1")));
    let all = succeed(tidemark(&cluster, "scan shipments S --all --limit 1")).await?;
    assert_eq!(all.lines().count(), 2, "{all}");
    Ok(())
}

#[tokio::test]
async fn the_exit_status_tells_refused_from_unknown() -> Result<()> {
    let cluster = Cluster::start(small()).await?;
    let fails = async |line, status, says| {
        let ending = run(tidemark(&cluster, line)).await?;
        assert!(ending.status == Some(status) && ending.stderr.contains(says), "{ending:#?}");
        anyhow::Ok(())
    };
    fails("incr shipments S1 scans --if-exists", 1, "does not exist").await?;
    let guarded = r#"incr shipments S1 n --if {"exists":false} --if {"key":"S2","exists":true}"#;
    fails(guarded, 1, "index 1 is false").await?;
    fails(r#"incr shipments S1 n --if {"exist":true}"#, 2, "unknown field").await?;
    fails("incr shipments S1 scans many", 2, "invalid value").await?;
    fails(r#"set shipments S1 note {"$serde_json::private::RawValue":1}"#, 1, "").await?;
    cluster.pause(REPLICA)?;
    fails("incr shipments S1 scans --timeout 1s", 1, "will never appear").await?;
    fails("incr shipments S1 scans --timeout 1s --idempotency-key k", 3, "may still appear")
        .await?;
    cluster.kill(REPLICA).await?;
    fails("incr shipments S1 scans --retry-for 0s", 1, "will never appear").await?;
    let resend =
        "incr shipments S1 scans --retry-for 0s --idempotency-key tidemark:1800000000.sent-before";
    fails(resend, 3, "may still appear").await?;
    fails("get shipments S1 --retry-for 0s", 1, "tidemark dev").await
}

#[tokio::test]
async fn rows_that_are_printed_without_their_page_come_with_a_warning_if_stale() -> Result<()> {
    let cluster = Cluster::start(small()).await?;
    ask(&cluster, "set shipments S1 status booked").await?;
    let lines = ["scan shipments --all", "get shipments S1 --pages"];
    for line in lines {
        let ending = run(tidemark(&cluster, &format!("{line} --pull strong"))).await?;
        assert!(ending.stdout.contains("booked") && ending.stderr.is_empty(), "{ending:#?}");
    }
    cluster.cut(REPLICA).await?;
    while ask(&cluster, "get shipments S1").await?["stale"] == false {}
    for line in lines {
        let ending = run(tidemark(&cluster, line)).await?;
        assert!(ending.stdout.contains("booked") && ending.stderr.contains("stale"), "{ending:#?}");
    }
    Ok(())
}

#[tokio::test]
async fn watch_prints_a_line_for_each_change_across_a_failover() -> Result<()> {
    let cluster = Cluster::start(ClusterConfig { replicas: 2, ..small() }).await?;
    let mut watch = tokio::process::Command::from(tidemark(&cluster, "watch shipments S"));
    let mut watch = watch.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let mut log = BufReader::new(watch.stderr.take().unwrap()).lines();
    assert!(log.next_line().await?.context("it ended")?.contains("watching"));

    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut next_change = async || {
        anyhow::Ok(serde_json::from_str::<Value>(&lines.next_line().await?.context("it ended")?)?)
    };
    ask(&cluster, "set shipments S1 status booked").await?;
    assert_eq!(next_change().await?["row"]["registers"]["status"], "booked");

    cluster.kill(Node::Replica(0)).await?;
    ask(&cluster, "incr shipments S2 scans").await?;
    while next_change().await?["key"] != "S2" {}
    Ok(())
}

#[tokio::test]
async fn bash_completes_verbs_and_flags() -> Result<()> {
    let cluster = Cluster::new(small())?;
    let script = succeed(tidemark(&cluster, "completions bash")).await?;
    let file = cluster.dir().join("completions");
    std::fs::write(&file, script)?;
    for (before, typed, expected) in [("tidemark", "inc", "incr"), ("incr", "--if-", "--if-exists")]
    {
        let words = if before == "tidemark" { "tidemark" } else { "tidemark incr" };
        let press_tab = format!(
            "source \"$0\"; COMP_WORDS=({words} {typed}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1)); \
             _tidemark tidemark {typed} {before}; echo \"${{COMPREPLY[*]}}\""
        );
        let mut bash = Command::new("bash");
        bash.args(["-c", &press_tab]).arg(&file);
        assert_eq!(succeed(bash).await?.trim(), expected);
    }
    Ok(())
}

/// Behind a load balancer, the replica that names a home is rarely the one that gets the write.
#[tokio::test]
async fn a_verb_names_no_home_in_its_key() -> Result<()> {
    let cluster = Cluster::start(small()).await?;
    assert_eq!(ask(&cluster, "incr shipments S1 scans").await?["saved"]["log"], 0);
    Ok(())
}

#[tokio::test]
async fn a_write_that_is_run_twice_with_one_key_counts_once() -> Result<()> {
    let cluster = Cluster::start(small()).await?;
    let now = std::time::SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    let line = format!("incr accounts A1 balance 500 --idempotency-key tidemark:{now}.order-17");
    assert_eq!(ask(&cluster, &line).await?["saved"], ask(&cluster, &line).await?["saved"]);
    let answer = ask(&cluster, "get accounts A1 --pull strong").await?;
    assert_eq!(answer["row"]["counters"]["balance"], 500);
    Ok(())
}

#[tokio::test]
async fn expire_takes_a_duration_or_seconds_and_a_repeat_says_so() -> Result<()> {
    let cluster = Cluster::start(small()).await?;
    let now = std::time::SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
    let first = ask(&cluster, "expire holds H1 24h --idempotency-key hold-1").await?;
    let repeat = ask(&cluster, "expire holds H1 86400 --idempotency-key hold-1").await?;
    assert_eq!((&first["replayed"], &repeat["replayed"]), (&Value::Null, &json!(true)));
    let answer = ask(&cluster, "get holds H1 --pull strong").await?;
    let deadline = answer["row"]["registers"]["_expires"].as_u64().context("no deadline")?;
    assert!(deadline.abs_diff(now + 86_400) < 60, "{deadline}");

    let late = "expire holds H1 1h --idempotency-key tidemark:1000000000.long-ago";
    let ending = run(tidemark(&cluster, late)).await?;
    assert!(ending.status == Some(3) && ending.stderr.contains("do not send"), "{ending:#?}");
    Ok(())
}
