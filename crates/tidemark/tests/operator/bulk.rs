//! `revert`, `load` and `delete --prefix` beside other writers, and on rows that they must refuse.

mod counters;
mod ranks;

use std::io::{BufRead, BufReader, Read};
use std::process::{Child, ChildStdout, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tidemark_client::{Client, Op, Options, Pull, RowId};

use crate::{Operator, REPLICA, wait_until};

const DB: &str = "--bucket s3://lab/db";
const ADMIN: &str = "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa";
/// May write only the keys of `t` that start with `0`.
const LIMITED: &str = "bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb";
const PASSED: u64 = 1_500_000_000;
const TO_COME: u64 = 9_000_000_000;

struct Database {
    operator: Operator,
    client: Client,
    /// The flags that name the replica.
    target: String,
}

impl Database {
    /// A running database with these `rows` of the table `t`, and the snapshot `good` of them.
    async fn start(settings: &str, rows: impl IntoIterator<Item = (String, Value)>) -> Self {
        let operator = Operator::start().await;
        operator.succeeds(&format!("init {DB} {settings}"), "");
        operator.succeeds(&format!("import {DB} input"), &file(rows));
        let tokens = operator.cluster.dir().join("tokens");
        std::fs::write(&tokens, format!("admin {ADMIN}\nwrite {LIMITED} table=t prefix=0\n"))
            .unwrap();
        operator.spawn(crate::COMPACTOR, &[]);
        operator.spawn(REPLICA, &[("TIDEMARK_TOKEN_FILE", tokens.to_str().unwrap())]);
        operator.cluster.wait_ready(REPLICA).await.unwrap();
        operator.succeeds(&format!("snapshot create {DB} good"), "");
        let url = operator.cluster.url(REPLICA);
        let options = Options { token: Some(ADMIN.into()), ..Options::default() };
        let client = Client::with_options([&url], options).unwrap();
        Self { operator, client, target: format!("--url {url} --token {ADMIN}") }
    }

    async fn write(&mut self, ops: impl IntoIterator<Item = Op>) {
        for ops in Vec::from_iter(ops).chunks(1000) {
            self.client.write(ops.to_vec()).await.unwrap();
        }
    }

    /// All fields of the row `key` in one object, or `null`.
    async fn get(&mut self, key: &str) -> Value {
        let found = self.client.get(&row(key), Pull::Strong).await.unwrap().value;
        let found: Value = serde_json::from_str(&serde_json::to_string(&found).unwrap()).unwrap();
        let kinds = ["registers", "counters", "sets"].map(|kind| found[kind].as_object().cloned());
        if found.is_null() { found } else { kinds.into_iter().flatten().flatten().collect() }
    }

    fn export(&self) -> String {
        self.operator.succeeds(&format!("export {DB}"), "")
    }

    fn revert(&self, flags: &str) -> String {
        format!("revert {DB} {} --at good --table t {flags}", self.target)
    }

    fn load(&self) -> String {
        format!("load {} input", self.target)
    }

    /// Starts a revert, which waits once it has read its first page and filled the pipe.
    fn paused_revert(&self, flags: &str) -> Paused {
        let mut command = self.operator.command(&self.revert(flags));
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut output = BufReader::with_capacity(1, child.stdout.take().unwrap());
        output.read_line(&mut String::new()).unwrap();
        Paused { child, output }
    }
}

struct Paused {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Paused {
    fn finish(mut self) {
        self.output.read_to_end(&mut Vec::new()).unwrap();
        assert!(self.child.wait().unwrap().success());
    }
}

fn row(key: &str) -> RowId {
    RowId::new("t", key)
}

fn keys(count: usize) -> impl Iterator<Item = String> {
    (0..count).map(|n| format!("{n:06}"))
}

/// Rows that all have these `fields`.
fn alike(count: usize, fields: Value) -> impl Iterator<Item = (String, Value)> {
    keys(count).map(move |key| (key, fields.clone()))
}

fn file(rows: impl IntoIterator<Item = (String, Value)>) -> String {
    let line = |(key, mut row): (String, Value)| {
        (row["table"], row["key"]) = ("t".into(), key.into());
        format!("{row}\n")
    };
    rows.into_iter().map(line).collect()
}

fn other() -> [(String, Value); 1] {
    [("other".into(), json!({"registers": {"s": 1}}))]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_revert_brings_back_no_erased_field_and_corrects_no_counter_twice() {
    let fields = json!({"registers": {"name": "x".repeat(1000)}, "counters": {"n": 3}});
    let mut db = Database::start("--history 1h", alike(1500, fields)).await;
    let spoil = |key: String| [row(&key).unset("name"), row(&key).incr("n", 900)];
    db.write(keys(1500).flat_map(spoil)).await;
    let paused = db.paused_revert("--apply");

    // The revert has read the first of these, and not the second. Both get the values that they had.
    let erased = ["000999", "001499"];
    db.write(erased.map(|key| row(key).delete())).await;
    db.write(erased.map(|key| row(key).incr("n", 903))).await;
    let second = db.revert("--apply --prefix 0009").replace(ADMIN, LIMITED);
    db.operator.succeeds(&second, "");
    paused.finish();
    for key in erased {
        assert_eq!(db.get(key).await, json!({"n": 903}));
    }
    assert_eq!(db.export().matches(r#""counters":{"n":3}"#).count(), 1498);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_deletes_no_row_that_was_written_after_it_began() {
    let fields = json!({"registers": {"name": "x".repeat(1000)}});
    let mut db = Database::start("--history 1h", alike(1500, fields)).await;
    let new = ["000900-a", "000900-b", "z-a", "z-b"];
    db.write(keys(1500).chain(new.map(String::from)).map(|key| row(&key).set("name", "bad"))).await;
    let paused = db.paused_revert("--apply --delete-new");
    let later = ["000900-b", "z-b", "z-c"];
    db.write(later.map(|key| row(key).set("name", "bad"))).await;
    paused.finish();
    for key in later {
        assert_eq!(db.get(key).await, json!({"name": "bad"}), "{key}");
    }
    assert_eq!(db.export().lines().count(), 1503);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_names_the_rows_that_it_cannot_put_back_and_puts_back_the_others() {
    let with = |deadline: u64| json!({"registers": {"s": 1, "_expires": deadline}});
    let members = Vec::from_iter(keys(2500));
    let rows = [
        ("a-invalid", with(TO_COME * 1000)),
        ("b-overdue", with(PASSED)),
        ("c-extended", with(PASSED)),
        ("d-in-time", with(TO_COME)),
        ("e-emptied", json!({"sets": {"stops": ["SYD"]}})),
        ("f-wide", json!({"sets": {"seen": members}})),
    ];
    let mut db = Database::start("--history 1h", rows.map(|(key, it)| (key.into(), it))).await;
    db.write(["a-invalid", "b-overdue", "f-wide"].map(|key| row(key).delete())).await;
    let spoil = |key| [row(key).set("s", 2), row(key).set("_expires", TO_COME + 1)];
    db.write(["c-extended", "d-in-time"].into_iter().flat_map(spoil)).await;
    db.write([row("e-emptied").remove("stops", "SYD")]).await;

    db.operator.succeeds(&db.revert("--apply"), "");
    assert_eq!(db.get("c-extended").await, json!({"s": 1, "_expires": TO_COME + 1}));
    assert_eq!(db.get("d-in-time").await, json!({"s": 1, "_expires": TO_COME}));
    assert_eq!(db.get("e-emptied").await, json!({"stops": ["SYD"]}));

    let said = db.operator.fails(&db.revert("--apply --undelete"), "");
    for key in ["a-invalid", "b-overdue"] {
        assert!(said.contains(&format!("such as [{key:?}]")), "{said}");
        assert_eq!(db.get(key).await, Value::Null);
    }
    assert_eq!(db.get("f-wide").await, json!({"seen": members}));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_puts_back_the_registers_of_a_row_that_never_rests() {
    let mut db = Database::start("--history 1h", other()).await;
    db.write([row("other").set("s", 2)]).await;
    let mut client = db.client.clone();
    let writer = tokio::spawn(async move {
        loop {
            client.write([row("other").incr("n", 1)]).await.unwrap();
        }
    });
    db.operator.succeeds(&db.revert("--apply --field s"), "");
    assert_eq!(db.get("other").await["s"], 1);
    assert!(!writer.is_finished());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_refuses_once_the_tides_that_show_deletes_are_gone() {
    let rows = alike(3, json!({"registers": {"name": "Ann"}}));
    let mut db = Database::start("--snapshot-every 300ms --keep 0s", rows).await;
    db.write([row("000000").delete(), row("000001").delete()]).await;
    db.write([row("000000").incr("n", 1), row("000002").set("name", "bad")]).await;
    let changes = format!("changes {DB} --from good");
    wait_until("the tides are swept", || {
        db.operator.succeeds(&format!("incr u k n {}", db.target), "");
        !db.operator.run(&changes, "").status.success()
    });
    assert!(db.operator.fails(&db.revert("--apply"), "").contains("--without-history"));
    assert_eq!(db.get("000000").await, json!({"n": 1}));
    db.operator.succeeds(&db.revert("--apply --without-history"), "");
    assert_eq!(db.get("000001").await, Value::Null);
    assert_eq!(db.get("000002").await, json!({"name": "Ann"}));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delete_of_a_prefix_leaves_what_was_written_after_it_began() {
    let rows = alike(100_000, json!({"registers": {"s": 1}}));
    let mut db = Database::start("--history 0", rows).await;
    let delete = format!("delete t --prefix 0 --yes {}", db.target);
    let delete = db.operator.command(&delete).stdout(Stdio::piped()).spawn().unwrap();
    while db.client.get(&row("000000"), Pull::None).await.unwrap().value.is_some() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    kill_process(Pid::from_child(&delete), Signal::STOP).unwrap();
    let later = ["099998", "099999", "099999-new"];
    db.write([row("099997").delete(), row("099998").delete()]).await;
    db.write(later.map(|key| row(key).set("s", 1))).await;
    kill_process(Pid::from_child(&delete), Signal::CONT).unwrap();
    let output = delete.wait_with_output().unwrap();
    assert!(output.status.success());
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["kept"], 3);
    let left = db.export();
    assert!(left.lines().count() == 3 && later.iter().all(|key| left.contains(key)), "{left}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_that_a_replica_would_refuse_in_part_writes_nothing() {
    let db = Database::start("--history 0", other()).await;
    let (before, load) = (db.export(), db.load());
    let ending_with = |key: &str, registers| {
        let last = (key.into(), json!({"registers": registers}));
        file(alike(3000, json!({"counters": {"n": 1}})).chain([last]))
    };
    for (load, input, cause) in [
        (&load, ending_with("z", json!({"_expires": 0})), "line 3001"),
        (&load, ending_with("other", json!({"_expires": PASSED})), "would be deleted"),
        (&load.replace(ADMIN, LIMITED), ending_with("z", json!({"s": 1})), "start with `0`"),
        (&load, String::new(), "no row"),
    ] {
        let said = db.operator.fails(load, &input);
        assert!(said.contains(cause), "{said}");
        assert!(db.export() == before, "{cause}");
    }
    db.operator.succeeds(&load.replace(ADMIN, LIMITED), &ending_with("0z", json!({"s": 1})));
    assert_eq!(db.export().lines().count(), 3002);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_load_writes_what_the_rows_lack() {
    let mut db = Database::start("--history 0", other()).await;
    let fields = json!({"registers": {"s": 1}, "counters": {"n": 5}, "sets": {"tags": ["a"]}});
    let input = file(alike(1000, fields));
    db.operator.succeeds(&db.load(), &input);
    let loaded = db.export();
    db.write(keys(500).map(|key| row(&key).delete())).await;
    db.write([row("000600").set("s", 2), row("000900").remove("tags", "a")]).await;
    db.operator.succeeds(&db.load(), &input);
    assert!(db.export() == loaded);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_adds_to_a_counter_without_a_receipt_only_if_it_is_told_to() {
    // As after a load that was interrupted longer ago than `remember`.
    let rows = |count| alike(count, json!({"counters": {"n": 5}}));
    let db = Database::start("--history 0", rows(1200)).await;
    let (input, load) = (file(rows(2500)), db.load());
    let count = |n: u32| db.export().matches(&format!(r#""n":{n}}}"#)).count();
    let said = db.operator.fails(&load, &input);
    assert_eq!((count(5), count(10)), (1200, 0));
    db.operator.succeeds(&format!("{load} --keep-counters"), &input);
    assert_eq!((count(5), count(10)), (2500, 0));

    let second = said.trim_end().rsplit_once("--add ").unwrap().1;
    for _ in 0..2 {
        db.operator.succeeds(&format!("{load} --add {second}"), &input);
        assert_eq!(count(10), 2500);
    }
    let late = db.operator.fails(&format!("{load} --add {PASSED}"), &input);
    assert!(late.contains("older than") && count(10) == 2500, "{late}");
}
