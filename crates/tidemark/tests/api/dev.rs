//! `tidemark dev`

use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use tidemark_lab::cluster::Port;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::client::Client;
use crate::{BINARY, eventually, set};

fn command(data: &Path, port: &Port) -> Command {
    let mut command = Command::new(BINARY);
    command.args(["dev", "--replicas=1", "--latency=none", "--data"]).arg(data);
    command.env("TIDEMARK_PORT", port.address().port().to_string()).kill_on_drop(true);
    command
}

/// Starts a cluster, and returns a client of each process that it says it has.
async fn start(command: &mut Command) -> (Child, Vec<Client>) {
    let mut dev = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(dev.stdout.take().unwrap()).lines();
    let mut members = Vec::new();
    loop {
        let line = lines.next_line().await.unwrap().expect("`dev` to say what to try");
        if line.contains("curl") {
            return (dev, members);
        }
        let url = line.split_whitespace().find_map(|word| word.strip_prefix("http://"));
        members.extend(url.map(|addr| Client::at(addr.parse::<SocketAddr>().unwrap())));
    }
}

#[tokio::test]
async fn dev_keeps_its_data_and_leaves_no_process_behind() {
    let (data, port) = (tempfile::tempdir().unwrap(), Port::reserve().unwrap());
    let mut saved = Vec::new();
    for (life, signal) in [("1", Signal::INT), ("2", Signal::KILL), ("3", Signal::TERM)] {
        let (mut dev, members) = start(&mut command(data.path(), &port)).await;
        assert_eq!(members.len(), 6, "a replica, two compactors and three stores");
        let replica = Client::at(port.address());
        saved.push(life);
        replica.write(&[set(life, 1)]).await.ok();
        assert_eq!(replica.keys().await, saved);

        let rival = command(data.path(), &port).output().await.unwrap();
        assert!(String::from_utf8_lossy(&rival.stderr).contains("another `tidemark dev`"));

        kill_process(Pid::from_raw(dev.id().unwrap().cast_signed()).unwrap(), signal).unwrap();
        assert_eq!(dev.wait().await.unwrap().success(), signal != Signal::KILL);
        for member in members {
            eventually("the child has gone", async || !member.is_listening().await).await;
        }
    }
}

#[tokio::test]
async fn two_databases_for_tests_run_side_by_side_and_leave_nothing_behind() {
    let (temp, mut running) = (tempfile::tempdir().unwrap(), Vec::new());
    for key in ["a", "b"] {
        let mut command = Command::new(BINARY);
        command.args(["dev", "--test"]).env("TMPDIR", temp.path()).current_dir(temp.path());
        let mut dev = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let url = BufReader::new(dev.stdout.take().unwrap()).lines().next_line().await.unwrap();
        let replica = Client::at(url.unwrap().strip_prefix("http://").unwrap().parse().unwrap());
        replica.write(&[set(key, 1)]).await.ok();
        assert_eq!(replica.keys().await, [key]);
        running.push((dev, replica));
    }
    for (mut dev, replica) in running {
        kill_process(Pid::from_raw(dev.id().unwrap().cast_signed()).unwrap(), Signal::TERM)
            .unwrap();
        assert!(dev.wait().await.unwrap().success() && !replica.is_listening().await);
    }
    assert_eq!(temp.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn dev_passes_a_token_file_on_to_its_replicas_and_compactors() {
    let (data, port) = (tempfile::tempdir().unwrap(), Port::reserve().unwrap());
    let tokens = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&tokens, "read r-secret\nadmin a-secret\n").unwrap();
    let (_dev, members) =
        start(command(data.path(), &port).env("TIDEMARK_TOKEN_FILE", tokens.path())).await;
    let [nodes @ .., _home, _london, _sydney] = &members[..] else {
        panic!("`dev` named no process")
    };
    assert_eq!(nodes.len(), 3, "a replica and two compactors");
    for node in nodes {
        node.get("/v1/status").await.problem(401, "unauthenticated");
    }

    let [reader, admin] =
        ["r", "a"].map(|role| nodes[0].with("Authorization", &format!("Bearer {role}-secret")));
    reader.write(&[set("reader", 1)]).await.refused(403, "forbidden");
    admin.write(&[set("admin", 1)]).await.ok();
    assert_eq!(reader.keys().await, ["admin"]);
}

#[tokio::test]
async fn a_directory_can_be_opened_with_one_bucket_or_three() {
    let (data, port) = (tempfile::tempdir().unwrap(), Port::reserve().unwrap());
    let mut saved = Vec::new();
    for (life, places) in [("1", 1), ("2", 3), ("3", 1), ("4", 3)] {
        let flag = format!("--places={places}");
        let (mut dev, members) = start(command(data.path(), &port).arg(flag)).await;
        assert_eq!(members.len(), 3 + places);
        saved.push(life);
        members[0].write(&[set(life, 1)]).await.ok();
        assert_eq!(members[0].keys().await, saved);

        let mut status = Command::new("sh");
        status.args(["-c", r#". ./env && "$0" status"#, BINARY]).current_dir(data.path());
        let status = status.output().await.unwrap();
        let printed = String::from_utf8_lossy(&status.stdout);
        assert!(status.status.success(), "{status:?}");
        assert_eq!(printed.contains("sydney"), places == 3, "{printed}");
        let version = printed.lines().find(|line| line.starts_with("Version")).unwrap();
        assert!(version.contains(env!("CARGO_PKG_VERSION")), "{printed}");

        kill_process(Pid::from_raw(dev.id().unwrap().cast_signed()).unwrap(), Signal::INT).unwrap();
        assert!(dev.wait().await.unwrap().success());
    }
}

#[tokio::test]
async fn the_shell_queries_an_index_that_dev_was_given() {
    let (data, port) = (tempfile::tempdir().unwrap(), Port::reserve().unwrap());
    let (_dev, members) = start(command(data.path(), &port).arg("--index=t.by_f=f")).await;
    members[0].write(&[set("a", 10), set("b", -2), set("c", "text"), set("d", 9)]).await.ok();
    for (line, field, expected) in [
        ("query t by_f --from -2 --to text --all --limit 2", "/key", r#""b" "d" "a""#),
        ("query t by_f -2", "/rows/0/key", r#""b""#),
        ("query t by_f text --count", "/count", "1"),
        ("query t by_f --reverse --all --limit 3", "/key", r#""c" "a" "d" "b""#),
        ("query t by_f --sum f", "/sums/f", "17"),
        ("query t by_f --sum f --group --from 10", "/groups/1/skipped/f", "1"),
        ("query t by_f --count --group --all --limit 3", "/value", r#"-2 9 10 "text""#),
        ("scan t --reverse --before d --all --limit 2", "/key", r#""c" "b" "a""#),
        ("tables", "/tables", r#"["t"]"#),
    ] {
        let mut shell = Command::new(BINARY);
        shell.args(line.split(' ')).arg("--retry-for=60s");
        let output = shell.arg(format!("--url=http://{}", port.address())).output().await.unwrap();
        let printed =
            serde_json::Deserializer::from_slice(&output.stdout).into_iter::<serde_json::Value>();
        let fields: Vec<_> =
            printed.map(|it| it.unwrap().pointer(field).unwrap().to_string()).collect();
        assert_eq!(fields.join(" "), expected, "{}", String::from_utf8_lossy(&output.stderr));
    }

    members[0].write(&[set("e", "2000"), set("f", "9")]).await.ok();
    for (values, succeeds, advice) in [
        ("2000", false, r#"'"2000"'"#),
        ("--from 1000 --to 3000", false, r#"'"3000"'"#),
        ("9", true, r#"'"9"'"#),
        (r#""2000""#, true, ""),
        ("2001", true, ""),
    ] {
        let line = format!("query t by_f {values} --pull=strong --url=http://{}", port.address());
        let output = Command::new(BINARY).args(line.split(' ')).output().await.unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.success(), succeeds, "{values}: {said}");
        assert!(said.contains(advice) && said.is_empty() == advice.is_empty(), "{values}: {said}");
    }
}
