//! A system clock that is set before 1970.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tidemark_lab::cluster::{Cluster, Node};

use crate::client::Client;
use crate::{BINARY, FIRST, config, eventually, set};

/// A library that sets the wall clock back by a century while the file `$CLOCK_FAULT` exists.
const LIBRARY: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && access(getenv("CLOCK_FAULT"), F_OK) == 0)
        time->tv_sec -= 100L * 365 * 24 * 3600;
    return result;
}
"#;

/// The file that sets the clock back, and the environment of a process that has that clock.
fn faulty_clock(dir: &Path) -> (PathBuf, Vec<(String, String)>) {
    let [source, library, fault] = ["clock.c", "clock.so", "fault"].map(|name| dir.join(name));
    fs::write(&source, LIBRARY).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).args([&library, &source]);
    assert!(compiler.status().unwrap().success());
    let env = [("LD_PRELOAD", &library), ("CLOCK_FAULT", &fault)];
    let env = env.map(|(name, path)| (name.to_owned(), path.display().to_string())).to_vec();
    (fault, env)
}

#[tokio::test]
async fn servers_say_that_the_clock_is_wrong_and_recover_with_it() {
    let dir = tempfile::tempdir().unwrap();
    let (fault, env) = faulty_clock(dir.path());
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
    let (fault, env) = faulty_clock(dir.path());
    fs::write(fault, "").unwrap();
    let mut status = Command::new(BINARY);
    let output = status.args(["status", "--bucket", "s3://b/db"]).envs(env).output().unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && complaint.contains("before 1970"), "{complaint}");
}
