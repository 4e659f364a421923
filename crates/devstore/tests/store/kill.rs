//! SIGKILL, for which the store has to be a process of its own.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::{env, io};

use tidemark_devstore::{Config, Latency, Server};

use crate::workload::Workload;
use crate::{client, eventually};

/// The test starts its own executable again with this set to a directory, to be the store.
const BE_THE_STORE: &str = "TIDEMARK_TEST_BE_THE_STORE";
const THIS_TEST: &str =
    "kill::the_store_is_killed_under_load_and_loses_nothing_that_it_acknowledged";

#[tokio::test(flavor = "multi_thread")]
async fn the_store_is_killed_under_load_and_loses_nothing_that_it_acknowledged() {
    if let Some(dir) = env::var_os(BE_THE_STORE) {
        return be_the_store(dir.as_ref());
    }

    let dir = tempfile::tempdir().unwrap();
    let mut workload = Workload::empty();
    let mut store = StoreProcess::start(dir.path());
    for round in 1..=10 {
        let s3 = client::builder(&store.endpoint, "test").build().unwrap();
        let acknowledged = AtomicU64::new(0);
        let kill = async {
            eventually("enough is written", async || acknowledged.load(Relaxed) > 500 * round)
                .await;
            drop(store);
        };
        tokio::join!(workload.write_until_failure(&s3, &acknowledged), kill);

        store = StoreProcess::start(dir.path());
        workload.audit(&client::builder(&store.endpoint, "test").build().unwrap()).await.unwrap();
    }
    assert!(!dir.path().join("log/0000000001").exists(), "the cleaner never took part");
}

/// Serves until standard input closes, so that it cannot outlive the test.
fn be_the_store(dir: &Path) {
    let server = Server::start(Config::on_free_port(dir, Latency::None)).unwrap();
    println!("\n{}", server.endpoint());
    io::stdin().read_to_end(&mut Vec::new()).unwrap();
}

/// A store that gets SIGKILL when this is dropped.
struct StoreProcess {
    child: Child,
    endpoint: String,
}

impl StoreProcess {
    fn start(dir: &Path) -> Self {
        let mut child = Command::new(env::current_exe().unwrap())
            .args([THIS_TEST, "--exact", "--nocapture"])
            .env(BE_THE_STORE, dir)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let endpoint = lines.find(|line| line.starts_with("http://")).expect("it did not start");
        Self { child, endpoint }
    }
}

impl Drop for StoreProcess {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}
