//! A replica that is busy with requests, and has the default number of threads.

use std::fs;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde_json::json;

use crate::client::Client;
use crate::{FIRST, SECOND, set, start};

/// On a full machine, the flood may never make the replica busy. It then ends after this long.
const MAX_FLOOD: Duration = Duration::from_secs(8);

fn has_serving_thread(pid: impl std::fmt::Display) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let mut names = threads.filter_map(|it| fs::read_to_string(it.path().join("comm")).ok());
    names.any(|name| name.trim() == "tidemark-serve")
}

/// The CPU time of the main thread, if the kernel tells.
fn main_cpu_time(pid: impl std::fmt::Display) -> Duration {
    let counters = fs::read_to_string(format!("/proc/{pid}/schedstat")).unwrap_or_default();
    Duration::from_nanos(counters.split(' ').next().unwrap().parse().unwrap_or(0))
}

#[tokio::test]
async fn a_busy_replica_takes_more_threads_and_then_stops_with_every_write_saved() {
    let (cluster, client) = start(2, &[]).await;
    let pid = cluster.pid(FIRST).unwrap();
    client.write(&Vec::from_iter((0..1000).map(|row| set(&row.to_string(), row)))).await.ok();

    let (began, cpu_before) = (Instant::now(), main_cpu_time(pid));
    let scan = client.request("GET", "/v1/tables/t/rows?limit=1000&timeout_ms=60000", "");
    let incr = json!({"ops": [{"op": "incr", "table": "u", "key": "k", "field": "n", "by": 1}]});
    let write = client.request("POST", "/v1/write?timeout_ms=60000", incr.to_string());
    let repeat = async |request: &[u8]| {
        let (mut connection, mut answers, mut after_move) = (client.connect().await, 0, 0);
        while after_move < 5 && (answers == 0 || began.elapsed() < MAX_FLOOD) {
            connection.send(request).await;
            connection.answer().await.ok();
            answers += 1;
            after_move += usize::from(has_serving_thread(pid));
        }
        answers
    };
    let answers = join_all([&write, &scan, &scan, &scan].map(|request| repeat(request))).await;

    let load = (main_cpu_time(pid) - cpu_before).div_duration_f32(began.elapsed());
    let has_cores = std::thread::available_parallelism().unwrap().get() > 1;
    assert!(has_serving_thread(pid) || load < 0.6 || !has_cores, "one thread used {load} cores");
    assert!(cluster.terminate(FIRST).await.unwrap().success());
    let target = "/v1/tables/u/rows/k?pull=strong&timeout_ms=60000";
    let read = Client::of(&cluster, SECOND).get(target).await.ok();
    assert_eq!(read["row"]["counters"]["n"], answers[0]);
}
