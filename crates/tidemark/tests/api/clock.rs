//! System clocks that are wrong, and a store that does not show its own.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::json;
use tidemark_lab::cluster::{Cluster, Node};

use crate::client::Client;
use crate::{BINARY, FIRST, config, eventually, set};

const YEAR_S: i64 = 365 * 86_400;
/// A library that moves the wall clock by `$CLOCK_SECONDS` while the file `$CLOCK_FAULT` exists.
const LIBRARY: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && access(getenv("CLOCK_FAULT"), F_OK) == 0)
        time->tv_sec += atol(getenv("CLOCK_SECONDS"));
    return result;
}
"#;

/// The file that moves the clock by so many `seconds`, and the environment of a process that has that
/// clock.
fn faulty_clock(dir: &Path, seconds: i64) -> (PathBuf, Vec<(String, String)>) {
    let [source, library, fault] = ["clock.c", "clock.so", "fault"].map(|name| dir.join(name));
    fs::write(&source, LIBRARY).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).args([&library, &source]);
    assert!(compiler.status().unwrap().success());
    let [library, path] = [&library, &fault].map(|path| path.display().to_string());
    let env =
        [("LD_PRELOAD", library), ("CLOCK_FAULT", path), ("CLOCK_SECONDS", seconds.to_string())];
    let env = env.map(|(name, value)| (name.to_owned(), value)).to_vec();
    (fault, env)
}

#[tokio::test]
async fn servers_say_that_the_clock_is_wrong_and_recover_with_it() {
    let dir = tempfile::tempdir().unwrap();
    let (fault, env) = faulty_clock(dir.path(), -100 * YEAR_S);
    let mut config = config(1, &[]);
    (config.replica.env, config.compactor.env) = (env.clone(), env);
    let cluster = Cluster::start(config).await.unwrap();
    let (client, nodes) = (Client::of(&cluster, FIRST), [FIRST, Node::Compactor(0)]);

    for (key, restart) in [("running", false), ("starting", true)] {
        fs::write(&fault, "").unwrap();
        for node in nodes {
            if restart {
                cluster.restart(node).await.unwrap();
            }
            let client = Client::of(&cluster, node);
            eventually("it listens", async || client.is_listening().await).await;
            let problem = client.get("/readyz").await.problem(503, "not_ready");
            assert!(problem["detail"].as_str().unwrap().contains("1970"), "{problem}");
        }
        client.write(&[set("refused", 1)]).await.refused(503, "not_ready");
        // Long enough for both to try the bucket.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;

        fs::remove_file(&fault).unwrap();
        eventually("a write is saved", async || client.write(&[set(key, 1)]).await.status == 200)
            .await;
    }
    assert_eq!(client.keys().await, ["running", "starting"]);
    for node in nodes {
        let log = fs::read_to_string(cluster.log_path(node)).unwrap();
        assert!(log.contains("before 1970") && !log.contains("panicked"), "{log}");
    }
}

#[test]
fn a_command_says_that_the_clock_is_wrong() {
    let dir = tempfile::tempdir().unwrap();
    let (fault, env) = faulty_clock(dir.path(), -100 * YEAR_S);
    fs::write(fault, "").unwrap();
    let mut status = Command::new(BINARY);
    let output = status.args(["status", "--bucket", "s3://b/db"]).envs(env).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && message.contains("before 1970"), "{message}");
}

/// A replica and a compactor whose clocks are both off by so many `seconds`.
async fn start_with_clocks_off(dir: &Path, seconds: i64) -> Cluster {
    let (fault, env) = faulty_clock(dir, seconds);
    fs::write(fault, "").unwrap();
    let mut config = config(1, &[]);
    (config.replica.env, config.compactor.env) = (env.clone(), env);
    Cluster::start(config).await.unwrap()
}

#[tokio::test]
async fn servers_that_are_far_behind_say_that_they_hold_expiry_back_and_refuse_a_duration() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = start_with_clocks_off(dir.path(), -600).await;
    let client = Client::of(&cluster, FIRST);
    let lag = async || client.metric("tidemark_slowest_clock_lag_seconds").await;
    eventually("the metric shows it", async || lag().await > Some(590.0)).await;
    let expire = [json!({"op": "expire", "table": "t", "key": "k", "after_s": 60})];
    let is_refused = async || {
        let problem = client.write(&expire).await.problem(503, "not_ready");
        problem["detail"].as_str().unwrap().contains("15 s apart")
    };
    eventually("it names the cause", is_refused).await;
}

#[tokio::test]
async fn a_duration_counts_from_the_later_of_two_clocks_that_are_a_little_apart() {
    for seconds in [-8, 8] {
        let dir = tempfile::tempdir().unwrap();
        let cluster = start_with_clocks_off(dir.path(), seconds).await;
        let client = Client::of(&cluster, FIRST);
        let sent = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as i64;
        let expire = [json!({"op": "expire", "table": "t", "key": "k", "after_s": 600})];
        eventually("it is saved", async || client.write(&expire).await.status == 200).await;
        let read = client.get("/v1/tables/t/rows/k").await.ok();
        assert!(read["row"]["registers"]["_expires"].as_i64() >= Some(sent + seconds.max(0) + 600));
    }
}

#[tokio::test]
async fn servers_that_are_all_years_ahead_report_it_and_keep_the_time_of_the_store() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = start_with_clocks_off(dir.path(), 10 * YEAR_S).await;

    for node in [FIRST, Node::Compactor(0)] {
        let skew = Client::of(&cluster, node).metric("tidemark_clock_skew_seconds").await.unwrap();
        assert_eq!((skew / 86_400.0).round(), 3650.0);
    }
    // A database whose clock had jumped would reject this key.
    let key =
        format!("tidemark:{}.a", SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs());
    let (client, body) = (Client::of(&cluster, FIRST), json!({"ops": [set("k", 1)]}).to_string());
    let keyed = client.with("Idempotency-Key", &key);
    eventually("it is saved", async || keyed.post("/v1/write", body.clone()).await.status == 200)
        .await;
}

#[test]
fn a_store_that_sends_no_date_is_refused() {
    let store = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", store.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut socket in store.incoming().flatten() {
            let answer = "HTTP/1.1 404 Not Found\r\nconnection: close\r\n\r\n\
                          <Error><Code>NoSuchKey</Code></Error>";
            std::thread::spawn(move || {
                BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
                socket.write_all(answer.as_bytes()).ok();
            });
        }
    });
    let env = [
        ("AWS_ENDPOINT_URL", &*endpoint),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_SKIP_SIGNATURE", "true"),
    ];
    for command in [&["init"][..], &["compactor", "--listen", "127.0.0.1:0"]] {
        let mut process = Command::new(BINARY);
        let output =
            process.args(command).args(["--bucket", "s3://b/db"]).envs(env).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && message.contains("`Date` header"), "{message}");
    }
}
