//! `load` counts each counter once, whatever other runs and writers do meanwhile.

use super::*;

const ROWS: usize = 2000;

fn fives(count: usize) -> String {
    file(alike(count, json!({"counters": {"n": 5}})))
}

fn advised_add(said: &str) -> String {
    format!("--add {}", said.trim_end().rsplit_once("--add ").unwrap().1)
}

impl Database {
    /// How many rows have `n` at this value.
    fn count(&self, n: u32) -> usize {
        self.export().matches(&format!(r#""n":{n}}}"#)).count()
    }

    fn spawn(&self, line: &str) -> Child {
        self.operator.command(line).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
    }

    /// Starts `load` on [`ROWS`] rows, and stops it after its first few writes.
    async fn stopped_load(&mut self, load: &str) -> Child {
        std::fs::write(self.operator.cluster.dir().join("stopped"), fives(ROWS)).unwrap();
        let child = self.spawn(&load.replace("input", "stopped --window 1KiB --retry-for 5m"));
        while self.get("000000").await.is_null() {}
        kill_process(Pid::from_child(&child), Signal::STOP).unwrap();
        assert!(self.count(5) < ROWS - 32);
        child
    }
}

/// What a stopped load says as it fails.
fn resume(load: Child) -> String {
    kill_process(Pid::from_child(&load), Signal::CONT).unwrap();
    let output = load.wait_with_output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_load_is_finished_by_the_same_command_with_any_token() {
    for (first, second) in [(ADMIN, ADMIN), (LIMITED, LIMITED), (ADMIN, LIMITED), (LIMITED, ADMIN)]
    {
        let mut db = Database::start("--history 0", other()).await;
        let mut killed = db.stopped_load(&db.load().replace(ADMIN, first)).await;
        killed.kill().unwrap();
        killed.wait().unwrap();
        db.write([row("000000").incr("n", 1), row("000001").incr("n", -5)]).await;
        db.operator.succeeds(&db.load().replace(ADMIN, second), &fives(ROWS));
        assert_eq!([0, 5, 6].map(|n| db.count(n)), [1, ROWS - 2, 1]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_load_leaves_nothing_that_passes_for_its_write() {
    let rows = alike(40, json!({"counters": {"n": 100}})).skip(1);
    let mut db = Database::start("--history 0", rows).await;
    let add = advised_add(&db.operator.fails(&db.load(), &fives(40)));
    db.write([row("000000").incr("n", 100)]).await;
    db.operator.fails(&db.load(), &fives(40));
    db.operator.succeeds(&format!("{} {add}", db.load()), &fives(40));
    assert_eq!(db.count(105), 40);

    db.write(keys(40).map(|key| row(&key).delete())).await;
    db.operator.succeeds(&db.load(), &fives(40));
    assert_eq!(db.count(5), 40);
}

#[tokio::test(flavor = "multi_thread")]
async fn asking_for_a_receipt_adds_nothing_to_a_counter_at_zero() {
    let mut db = Database::start("--history 0", other()).await;
    let load = db.load().replace(ADMIN, LIMITED);
    db.operator.succeeds(&load, &fives(20));
    db.write(keys(20).map(|key| row(&key).incr("n", -5))).await;
    db.operator.succeeds(&load, &fives(20));
    db.operator.fails(&load, &fives(19));
    assert_eq!(db.count(0), 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_load_adds_nothing_to_what_another_file_has_loaded() {
    let mut db = Database::start("--history 0", other()).await;
    let paused = db.stopped_load(&db.load()).await;
    db.operator.succeeds(&format!("{} --keep-counters", db.load()), &fives(ROWS + 1));
    db.write(keys(ROWS).skip(ROWS / 2).map(|key| row(&key).incr("n", -5))).await;
    assert!(resume(paused).contains("--keep-counters"));
    assert_eq!([0, 5].map(|n| db.count(n)), [ROWS / 2, ROWS / 2 + 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_that_meets_a_new_counter_is_finished_with_add() {
    let mut db = Database::start("--history 0", other()).await;
    let paused = db.stopped_load(&db.load()).await;
    let key = format!("{:06}", db.count(5).next_multiple_of(16) + 20);
    db.write([row(&key).incr("n", 1)]).await;
    let add = advised_add(&resume(paused));
    db.operator.fails(&db.load(), &fives(ROWS));
    for _ in 0..2 {
        db.operator.succeeds(&format!("{} {add}", db.load()), &fives(ROWS));
        assert_eq!([5, 6].map(|n| db.count(n)), [ROWS - 1, 1]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_loads_at_once_count_once_whatever_their_tokens() {
    let db = Database::start("--history 0", other()).await;
    std::fs::write(db.operator.cluster.dir().join("input"), fives(ROWS)).unwrap();
    for load in [ADMIN, LIMITED].map(|token| db.spawn(&db.load().replace(ADMIN, token))) {
        let output = load.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    assert_eq!(db.count(5), ROWS);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_adds_to_the_counter_of_a_row_that_never_rests() {
    let mut db = Database::start("--history 0", alike(20, json!({"counters": {"n": 1}}))).await;
    let mut client = db.client.clone();
    let writer = tokio::spawn(async move {
        loop {
            client.write([row("000003").incr("hits", 1)]).await.unwrap();
        }
    });
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    db.operator.succeeds(&format!("{} --add {now}", db.load()), &fives(20));
    assert_eq!(db.get("000003").await["n"], 6);
    assert!(!writer.is_finished());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_and_an_addition_at_once_count_once() {
    let db = Database::start("--history 0", other()).await;
    std::fs::write(db.operator.cluster.dir().join("input"), fives(ROWS)).unwrap();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let add = format!("{} --add {now}", db.load().replace(ADMIN, LIMITED));
    for load in [db.load(), add].map(|line| db.spawn(&line)) {
        let output = load.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    assert_eq!(db.count(5), ROWS);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_second_of_add_counts_once_whatever_the_token() {
    let db = Database::start("--history 0", other()).await;
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    for token in [ADMIN, LIMITED] {
        for second in [now - 1, now] {
            let add = format!("{} --add {second}", db.load().replace(ADMIN, token));
            db.operator.succeeds(&add, &fives(40));
        }
    }
    db.operator.succeeds(&db.load(), &fives(40));
    assert_eq!(db.count(10), 40);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_takes_many_writes_gets_each_counter_once() {
    let db = Database::start("--history 0", other()).await;
    let counters = Value::from_iter((0..8000).map(|n| (format!("c{n}"), 77)));
    let input = file(alike(1, json!({"counters": counters})));
    for _ in 0..2 {
        db.operator.succeeds(&db.load(), &input);
        assert_eq!(db.export().matches(":77").count(), 8000);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_that_an_earlier_version_began_is_finished_with_its_rows() {
    let db = Database::start("--history 0", other()).await;
    let now = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let add = format!("{} --add {now}", db.load());
    // That version read `.5` as text. These are the rows, and so the keys, that it made of the file.
    let earlier = |key: String| {
        (key.clone(), json!({"registers": {"id": key, "w": ".5"}, "counters": {"n": 5}}))
    };
    db.operator.succeeds(&add, &file(keys(40).map(earlier)));
    let csv = format!("id,n,w\n{}", String::from_iter(keys(40).map(|key| format!("{key},5,.5\n"))));
    let flags = "--format csv --table t --key id --counter n";
    db.operator.succeeds(&format!("{add} {flags}"), &csv);
    assert_eq!(db.count(5), 40);

    db.operator.succeeds(&format!("{} --add {} {flags}", db.load(), now + 1), &csv);
    assert_eq!((db.count(10), db.export().matches(r#""w":0.5"#).count()), (40, 40));
}

#[tokio::test(flavor = "multi_thread")]
async fn two_reverts_correct_each_of_many_counters_in_a_row_once() {
    let names = || (0..2500).map(|number| format!("n{number}"));
    let counters = Value::from_iter(names().map(|name| (name, 3)));
    let mut db = Database::start("--history 1h", alike(4, json!({"counters": counters}))).await;
    let good = db.export();
    db.write(keys(4).flat_map(|key| names().map(move |name| row(&key).incr(&name, 900)))).await;
    let reverts = [(); 2].map(|()| db.spawn(&db.revert("--apply")));
    assert!(reverts.map(|it| it.wait_with_output().unwrap().status.success()).contains(&true));
    assert_eq!(db.export(), good);
}
