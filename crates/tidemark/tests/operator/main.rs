//! The operator's commands as a person runs them: backup and restore, finding damage, upgrading.

mod bulk;
mod check;
mod files;
mod history;
mod places;

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::process::{Command, Output};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant, SystemTime};

use object_store::prefix::PrefixStore;
use tidemark_bucket::{Bucket, Env};
use tidemark_lab::cluster::{Cluster, ClusterConfig, Extras, Node};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidemark");
const COMPACTOR: Node = Node::Compactor(0);
const REPLICA: Node = Node::Replica(0);
/// Makes a process the next version of the program, which understands one more format feature.
const NEXT_VERSION: (&str, &str) = ("TIDEMARK_TEST_FEATURE", "1");

/// A cluster of which only the store runs at first. Its nodes use the database `s3://lab/db`.
struct Operator {
    cluster: Cluster,
}

impl Operator {
    async fn start() -> Self {
        Self::with_partition(None).await
    }

    async fn with_partition(partition: Option<&str>) -> Self {
        let cluster = Cluster::new(ClusterConfig {
            binary: Some(PROGRAM.into()),
            store_binary: Some(PROGRAM.into()),
            replicas: 3,
            compactors: 3,
            latency: "none".into(),
            partition: partition.map(Into::into),
            start_stop_timeout: Duration::from_secs(60),
            ..ClusterConfig::default()
        });
        let cluster = cluster.unwrap();
        cluster.start_store().await.unwrap();
        Self { cluster }
    }

    /// The command `line`. With a leading `next`, it is run by the [`NEXT_VERSION`].
    fn command(&self, line: &str) -> Command {
        let (next, endpoint) = (line.strip_prefix("next "), self.cluster.url(Node::Store));
        let mut words = next.unwrap_or(line).split(' ');
        let mut command = self.cluster.command(words.next().unwrap());
        command
            .args(words)
            .current_dir(self.cluster.dir())
            .envs([("AWS_ENDPOINT_URL", &*endpoint), ("AWS_ALLOW_HTTP", "true")])
            .envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")])
            .envs(next.map(|_| NEXT_VERSION));
        command
    }

    /// Starts one compactor and one replica, without waiting for them. Returns the replica's URL.
    fn serve(&self) -> String {
        self.cluster.spawn(COMPACTOR).unwrap();
        self.cluster.spawn(REPLICA).unwrap();
        self.cluster.url(REPLICA)
    }

    /// Starts `node` with these variables. Its name in the database is that of the node.
    fn spawn(&self, node: Node, variables: &[(&str, &str)]) {
        let name = node.to_string();
        let variables = variables.iter().copied().chain([("TIDEMARK_NAME", &*name)]);
        let env = variables.map(|(name, value)| (name.into(), value.into())).collect();
        self.cluster.set_extras(node, Extras { env, ..Extras::default() });
        self.cluster.spawn(node).unwrap();
    }

    fn status(&self) -> serde_json::Value {
        serde_json::from_str(&self.succeeds("next status --bucket s3://lab/db --json", "")).unwrap()
    }

    /// Runs `line`, with `input` on stdin and also in the file `input`.
    fn run(&self, line: &str, input: &str) -> Output {
        let path = self.cluster.dir().join("input");
        fs::write(&path, input).unwrap();
        self.command(line).stdin(fs::File::open(path).unwrap()).output().unwrap()
    }

    /// What a command that must succeed prints.
    fn succeeds(&self, line: &str, input: &str) -> String {
        let output = self.run(line, input);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// All that a command which must fail says.
    fn fails(&self, line: &str, input: &str) -> String {
        let output = self.run(line, input);
        assert!(!output.status.success(), "{line}");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    fn bucket(&self) -> Bucket {
        let (store, prefix) = self.cluster.open_bucket().unwrap();
        Bucket::new(Arc::new(PrefixStore::new(store, prefix)), Env::system(1))
    }
}

fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn rows() -> String {
    let row = |n| {
        format!(
            r#"{{"table":"t","key":"{n:05}","registers":{{}},"counters":{{"n":{n}}},"sets":{{}}}}"#
        )
    };
    (0..20_000).map(|n| row(n) + "\n").collect()
}

#[tokio::test]
async fn an_export_restores_into_a_new_database() {
    let operator = Operator::start().await;
    assert!(
        operator.fails("import --bucket s3://lab/old input", &rows()).contains("tidemark init")
    );
    operator.succeeds("init --bucket s3://lab/old", "");
    assert!(
        operator.fails("import --bucket s3://lab/old -", &(rows() + "oops")).contains("line 20001")
    );
    operator.succeeds("import --bucket s3://lab/old --memory 1MiB --temp sorting input", &rows());
    let backup = operator.succeeds("export --bucket s3://lab/old", "");

    operator.succeeds("init --bucket s3://lab/new", "");
    operator.succeeds("import --bucket s3://lab/new -", &backup);
    assert!(operator.succeeds("export --bucket s3://lab/new --direct", "") == rows());
    assert!(operator.succeeds("verify --bucket s3://lab/new", "").contains("intact"));
    assert!(operator.succeeds("repair --bucket s3://lab/new", "").contains("nothing to repair"));
    let status = operator.succeeds("status --bucket s3://lab/new --json", "");
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    assert_eq!(status["snapshot"]["rows"], 20_000);
}

#[tokio::test]
async fn commands_wait_for_a_store_that_throttles() {
    let operator = Operator::with_partition(Some("80,5")).await;
    operator.succeeds("init --bucket s3://lab/db", "");
    operator.succeeds("import --bucket s3://lab/db -", &rows());
    assert!(operator.succeeds("export --bucket s3://lab/db", "") == rows());
    assert!(operator.succeeds("verify --bucket s3://lab/db", "").contains("intact"));
}

#[tokio::test]
async fn a_backup_restores_only_if_it_is_whole() {
    let operator = Operator::start().await;
    operator.succeeds("init --bucket s3://lab/old", "");
    operator.succeeds("import --bucket s3://lab/old -", &rows());
    assert_eq!(operator.succeeds("export --bucket s3://lab/old --to backup", ""), "");
    let backup = fs::read_to_string(operator.cluster.dir().join("backup")).unwrap();

    operator.succeeds("init --bucket s3://lab/new", "");
    let first_lines: String = backup.split_inclusive('\n').take(100).collect();
    for input in ["-", "input"] {
        let import = format!("import --bucket s3://lab/new {input}");
        assert!(operator.fails(&import, &first_lines).contains("cut short"));
        assert!(operator.fails(&import, "").contains("cut short"));
    }
    operator.succeeds("import --bucket s3://lab/new backup", "");
    assert!(operator.succeeds("export --bucket s3://lab/new", "") == rows());
}

#[tokio::test]
async fn a_restored_database_remembers_keys_for_as_long_as_the_original() {
    // A row without fields does not exist, so the second database is empty.
    for rows in [rows(), r#"{"table":"t","key":"k"}"#.into()] {
        let operator = Operator::start().await;
        operator.succeeds("init --bucket s3://lab/old --remember 7d", "");
        operator.succeeds("import --bucket s3://lab/old -", &rows);
        operator.succeeds("export --bucket s3://lab/old --to backup", "");
        operator.succeeds("init --bucket s3://lab/db", "");
        assert!(operator.succeeds("import --bucket s3://lab/db backup", "").contains("7days"));
        assert_eq!(operator.status()["settings"]["remember_ms"], 7 * 86_400_000);
    }
}

/// Increments `t/k` under `key` until that has a final answer. Returns the status and the body.
async fn keyed_incr(url: &str, key: &[u8], by: i64, if_exists: bool) -> (u16, serde_json::Value) {
    let op = serde_json::json!({"op": "incr", "table": "t", "key": "k", "field": "n", "by": by});
    let body = serde_json::json!({"ops": [op], "if_exists": if_exists}).to_string();
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        let request = reqwest::Client::new().post(format!("{url}/v1/write"));
        let request = request.header("Content-Type", "application/json").body(body.clone());
        match request.header("Idempotency-Key", key).send().await {
            Ok(answer) if answer.status().as_u16() < 429 => {
                return (answer.status().as_u16(), answer.json().await.unwrap());
            }
            other => assert!(Instant::now() < deadline, "{other:?}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_backup_carries_plain_keys_and_they_are_not_counted_as_rows() {
    let (old, new, not_utf8) = (Operator::start().await, Operator::start().await, b"order \xff");
    old.succeeds("init --bucket s3://lab/db", "");
    let replica = old.serve();
    assert_eq!(keyed_incr(&replica, b"too early", 1, true).await.0, 409);
    assert_eq!(keyed_incr(&replica, not_utf8, 500, false).await.0, 200);
    old.succeeds("export --bucket s3://lab/db --to backup", "");
    let backup = fs::read_to_string(old.cluster.dir().join("backup")).unwrap();

    new.succeeds("init --bucket s3://lab/db", "");
    let without_header = backup.split_once('\n').unwrap().1;
    assert!(new.fails("import --bucket s3://lab/db -", without_header).contains("line 2"));
    assert!(new.succeeds("import --bucket s3://lab/db -", &backup).contains("Imported 1 rows"));
    let snapshot = &new.status()["snapshot"];
    assert_eq!([&snapshot["rows"], &snapshot["receipts"]], [1, 2]);
    assert!(new.succeeds("verify --bucket s3://lab/db", "").contains("(1 rows, 2 receipts"));

    let replica = new.serve();
    for (key, by, if_exists, status) in
        [(&b"too early"[..], 1, true, 409), (not_utf8, 500, false, 200)]
    {
        let (got, answer) = keyed_incr(&replica, key, by, if_exists).await;
        assert_eq!((got, &answer["replayed"]), (status, &true.into()));
    }
    assert_eq!(keyed_incr(&replica, not_utf8, 7, false).await.0, 422);
    assert_eq!(keyed_incr(&replica, b"order \xfe", 1, false).await.0, 200);
    let exported = new.succeeds("export --bucket s3://lab/db", "");
    assert!(exported.contains(r#""n":501"#) && exported.lines().count() == 1, "{exported}");
}

#[tokio::test]
async fn a_backup_carries_a_dated_key_from_a_client_whose_clock_is_ahead() {
    let (old, new) = (Operator::start().await, Operator::start().await);
    let key = format!("tidemark:{}.a", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 600);
    let send = async |operator: &Operator| {
        let replica = operator.serve();
        assert_eq!(keyed_incr(&replica, key.as_bytes(), 500, false).await.0, 200);
        for node in [REPLICA, COMPACTOR] {
            operator.cluster.kill(node).await.unwrap();
        }
    };
    old.succeeds("init --bucket s3://lab/db", "");
    send(&old).await;
    old.succeeds("export --bucket s3://lab/db --to backup", "");

    new.succeeds("init --bucket s3://lab/db", "");
    let backup = fs::read_to_string(old.cluster.dir().join("backup")).unwrap();
    new.succeeds("import --bucket s3://lab/db -", &backup);
    send(&new).await;
    assert!(new.succeeds("export --bucket s3://lab/db", "").contains(r#""n":500"#));
    new.succeeds("verify --bucket s3://lab/db", "");
}

#[tokio::test]
async fn no_log_of_a_restored_database_is_the_home_of_a_key_that_has_counted() {
    let (old, new) = (Operator::start().await, Operator::start().await);
    old.succeeds("init --bucket s3://lab/db", "");
    let replica = old.serve();
    assert_eq!(keyed_incr(&replica, b"first", 0, false).await.0, 200);
    // A home takes a key from up to 30 s ahead, without looking for its receipt.
    let key = format!("tidemark:{}.a@1", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 25);
    assert_eq!(keyed_incr(&replica, key.as_bytes(), 500, false).await.0, 200);
    old.succeeds("export --bucket s3://lab/db --to backup", "");

    new.succeeds("init --bucket s3://lab/db", "");
    let backup = fs::read_to_string(old.cluster.dir().join("backup")).unwrap();
    new.succeeds("import --bucket s3://lab/db -", &backup);
    let (status, answer) = keyed_incr(&new.serve(), key.as_bytes(), 500, false).await;
    assert!(status == 410 || answer["replayed"] == true, "{answer}");
    assert!(new.succeeds("export --bucket s3://lab/db", "").contains(r#""n":500"#));
}

/// Outputs that take no bytes: a pipe whose reader has gone, and a full disk.
fn broken_outputs() -> impl Iterator<Item = OwnedFd> {
    let full = fs::File::options().write(true).open("/dev/full").ok();
    [std::io::pipe().unwrap().1.into()].into_iter().chain(full.map(OwnedFd::from))
}

#[tokio::test]
async fn the_exit_status_says_what_a_command_did_although_it_can_print_nothing() {
    for output in broken_outputs() {
        let operator = Operator::start().await;
        let status_of = |line: &str| {
            let [stdout, stderr] = [(); 2].map(|()| output.try_clone().unwrap());
            operator.command(line).stdout(stdout).stderr(stderr).status().unwrap().code()
        };
        fs::write(operator.cluster.dir().join("rows"), rows()).unwrap();
        for (command, status) in [
            ("verify", 1),
            ("init", 0),
            ("init", 1),
            ("import rows", 0),
            ("export", 1),
            ("export --to backup", 0),
            ("verify", 0),
            ("repair", 0),
            ("upgrade", 0),
            ("configure --remember 2h", 0),
            ("init --unknown", 2),
        ] {
            let line = format!("{command} --bucket s3://lab/db");
            assert_eq!(status_of(&line), Some(status), "{command}");
        }

        let replica = operator.serve();
        assert_eq!(keyed_incr(&replica, b"first", 1, false).await.0, 200);
        assert_eq!(status_of(&format!("incr t k n 500 --retry-for 60s --url {replica}")), Some(0));
        assert!(operator.succeeds("export --bucket s3://lab/db", "").contains(r#""n":501"#));
        operator.cluster.kill(REPLICA).await.unwrap();
        let unknown = format!("incr t k n --idempotency-key a --retry-for 1s --url {replica}");
        assert_eq!(status_of(&unknown), Some(3));
    }
}

#[tokio::test]
async fn damaged_receipts_are_not_reported_as_lost_rows() {
    let (old, new) = (Operator::start().await, Operator::start().await);
    old.succeeds("init --bucket s3://lab/db", "");
    let replica = old.serve();
    assert_eq!(keyed_incr(&replica, b"order-17", 500, false).await.0, 200);
    old.succeeds("export --bucket s3://lab/db --to backup", "");
    new.succeeds("init --bucket s3://lab/db", "");
    let backup = fs::read_to_string(old.cluster.dir().join("backup")).unwrap();
    new.succeeds("import --bucket s3://lab/db -", &backup);

    let bucket = new.bucket();
    let receipts = bucket.manifest().await.unwrap().value.files().last().unwrap().name;
    for key in receipts.keys() {
        bucket.put(key, "damaged".into()).await.unwrap();
    }
    for command in ["repair", "export --skip-corrupt"] {
        let output = new.run(&format!("{command} --bucket s3://lab/db"), "");
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains("idempotency keys") && !said.contains("any rows"), "{said}");
    }
}

#[tokio::test]
async fn remember_can_be_changed_while_the_database_is_in_use() {
    let operator = Operator::start().await;
    operator.succeeds("init --bucket s3://lab/db", "");
    assert!(
        operator
            .succeeds("configure --bucket s3://lab/db --remember 2h", "")
            .contains("No gatherer")
    );
    let replica = operator.serve();
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let send = async || {
        keyed_incr(&replica, format!("tidemark:{}.a", now - 5400).as_bytes(), 1, false).await.0
    };
    assert_eq!(send().await, 200);
    // A key whose receipt may be gone stays rejected, however long `remember` becomes.
    for (remember, hours) in [("1h", 1), ("24h", 24)] {
        operator.succeeds(&format!("configure --bucket s3://lab/db --remember {remember}"), "");
        assert_eq!(operator.status()["settings"]["remember_ms"], hours * 3_600_000);
        assert_eq!(send().await, 410);
    }
}

#[tokio::test]
async fn a_damaged_file_is_named_and_the_rest_can_be_saved() {
    let operator = Operator::start().await;
    operator.succeeds("init --bucket s3://lab/db", "");
    operator.succeeds("import --bucket s3://lab/db -", &rows());
    let bucket = operator.bucket();
    let [key, twin] = bucket.manifest().await.unwrap().value.files().next().unwrap().name.keys();
    let mut bytes = bucket.get(key).await.unwrap().unwrap().to_vec();
    bytes[20] ^= 1;
    bucket.put(key, bytes.clone().into()).await.unwrap();
    bucket.put(twin, bytes.into()).await.unwrap();

    for command in ["verify", "export", "repair --accept-loss"] {
        assert!(
            operator
                .fails(&format!("{command} --bucket s3://lab/db"), "")
                .contains(&bucket.name_of(key))
        );
    }
    let partial = operator.run("export --bucket s3://lab/db --skip-corrupt", "");
    let rest = String::from_utf8(partial.stdout).unwrap();
    assert!(!rest.is_empty() && rest.len() < rows().len() && rows().ends_with(&rest));
    assert!(!partial.status.success());

    bucket.delete(&[key, twin]).await.unwrap();
    assert!(
        operator.fails("export --bucket s3://lab/db --skip-corrupt", "").contains("incomplete")
    );
}

#[test]
fn a_store_without_tls_is_refused_with_the_name_of_the_setting_that_allows_it() {
    for (bucket, endpoint, setting) in [
        ("s3://lab/db", "AWS_ENDPOINT_URL", "AWS_ALLOW_HTTP=true"),
        ("az://b/db", "AZURE_STORAGE_ENDPOINT", "AZURE_ALLOW_HTTP=true"),
    ] {
        let mut init = Command::new(PROGRAM);
        init.args(["init", "--bucket", bucket]).env_clear().env(endpoint, "http://127.0.0.1:1");
        let output = init.output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(setting), "{said}");
    }
}

#[tokio::test]
async fn a_feature_is_switched_on_only_once_every_process_understands_it() {
    let operator = Operator::start().await;
    operator.succeeds("init --bucket s3://lab/db --snapshot-every 1s", "");
    assert!(operator.succeeds("upgrade --bucket s3://lab/db", "").contains("nothing to switch on"));
    let [old_compactor, new_compactor, old_standby] = [0, 1, 2].map(Node::Compactor);
    let [old_replica, new_replica, old_latecomer] = [0, 1, 2].map(Node::Replica);
    operator.spawn(old_compactor, &[]);
    operator.spawn(old_replica, &[]);
    operator.spawn(new_replica, &[NEXT_VERSION]);
    let incr = format!("incr t k n 1 --url {}", operator.cluster.url(new_replica));
    let is_at_work = |compactor: Node, logs: usize| {
        let (status, name) = (operator.status(), compactor.to_string());
        [&status["gatherer"], &status["compactor"]].iter().all(|job| job["name"] == name)
            && status["logs"].as_array().unwrap().len() == logs
    };
    wait_until("both versions run side by side", || is_at_work(old_compactor, 2));

    let refusal = operator.fails("next upgrade --bucket s3://lab/db", "");
    for process in [
        format!("replica {old_replica} (log "),
        format!("gatherer {old_compactor} lacks"),
        format!("compactor {old_compactor} lacks"),
    ] {
        assert!(
            refusal.contains(&process) && !refusal.contains(&new_replica.to_string()),
            "{refusal}"
        );
    }

    for old in [old_compactor, old_replica] {
        operator.cluster.terminate(old).await.unwrap();
    }
    operator.spawn(new_compactor, &[NEXT_VERSION]);
    wait_until("only the next version runs", || is_at_work(new_compactor, 1));
    // The bucket does not show a standby, so it does not block the upgrade.
    operator.spawn(old_standby, &[]);
    operator.succeeds("next upgrade --bucket s3://lab/db --dry-run", "");
    operator.succeeds("status --bucket s3://lab/db", "");
    assert!(operator.succeeds("next upgrade --bucket s3://lab/db", "").contains("Switched on"));

    let upgraded_at = operator.status()["tide"].as_u64();
    wait_until("a write is saved", || operator.run(&incr, "").status.success());
    wait_until("the compactor goes on", || {
        operator.status()["snapshot"]["tide"].as_u64() > upgraded_at
    });
    assert!(
        operator.succeeds("next upgrade --bucket s3://lab/db", "").contains("nothing to switch on")
    );

    operator.spawn(old_latecomer, &[]);
    for old in [old_standby, old_latecomer] {
        wait_until("an old process stops", || operator.cluster.exit_status(old).is_some());
        assert!(!operator.cluster.exit_status(old).unwrap().success());
        assert!(operator.cluster.log(old).contains("upgrade Tidemark"));
    }
    assert!(operator.fails("export --bucket s3://lab/db", "").contains("upgrade Tidemark"));
}

/// An instance metadata service. Its tokens have under five minutes left, so they are due for
/// refresh. It counts the requests that it refuses, which it does once the count is above zero.
fn metadata_service() -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, refused) = (format!("http://{}", listener.local_addr().unwrap()), Arc::default());
    let count: Arc<AtomicUsize> = Arc::clone(&refused);
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
            let expires = humantime::format_rfc3339(SystemTime::now() + Duration::from_secs(290));
            let token = serde_json::json!({
                "AccessKeyId": "test", "SecretAccessKey": "test", "Token": "test",
                "Expiration": expires.to_string(),
            });
            let body = if head.contains("/role ") { token.to_string() } else { "role".into() };
            let is_down = count.load(Ordering::SeqCst) > 0;
            count.fetch_add(is_down.into(), Ordering::SeqCst);
            let status = if is_down { "500 Down" } else { "200 OK" };
            write!(stream, "HTTP/1.1 {status}\r\nconnection: close\r\n\r\n{body}").ok();
        }
    });
    (url, refused)
}

#[tokio::test]
async fn a_replica_saves_writes_while_its_credentials_cannot_be_refreshed() {
    let operator = Operator::start().await;
    operator.succeeds("init --bucket s3://lab/db", "");
    let (metadata, refused) = metadata_service();
    let address = operator.cluster.address(REPLICA);
    let line =
        format!("replica --bucket s3://lab/db --name r --region r --data r --listen {address}");
    let mut command = operator.command(&line);
    command.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY");
    command.env("AWS_METADATA_ENDPOINT", metadata);
    // `Cluster::spawn` would give the replica an access key.
    command.stderr(fs::File::create(operator.cluster.log_path(REPLICA)).unwrap());
    let _replica = tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap();
    let saves = || {
        let write = r#"{"ops":[{"op":"incr","table":"t","key":"k","field":"n","by":1}]}"#;
        let mut answer = String::new();
        let exchange = TcpStream::connect(address).and_then(|mut stream| {
            write!(
                stream,
                "POST /v1/write HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\n\
                 content-type: application/json\r\ncontent-length: {}\r\n\r\n{write}",
                write.len()
            )?;
            stream.read_to_string(&mut answer)
        });
        exchange.is_ok() && answer.starts_with("HTTP/1.1 200")
    };
    wait_until("a write was saved", saves);

    refused.store(1, Ordering::SeqCst);
    wait_until("a refresh failed", || refused.load(Ordering::SeqCst) > 1);
    wait_until("a write was saved with the old token", saves);
}

#[tokio::test]
async fn a_dated_key_does_not_count_again_after_an_import_of_plain_rows() {
    let (old, new) = (Operator::start().await, Operator::start().await);
    let new_key = || format!("tidemark:{}.a", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs());
    old.succeeds("init --bucket s3://lab/db", "");
    let key = new_key();
    assert_eq!(keyed_incr(&old.serve(), key.as_bytes(), 500, false).await.0, 200);

    new.succeeds("init --bucket s3://lab/db", "");
    new.succeeds("import --bucket s3://lab/db -", &old.succeeds("export --bucket s3://lab/db", ""));
    let (fresh, replica) = (new_key(), new.serve());
    assert_eq!(keyed_incr(&replica, key.as_bytes(), 500, false).await.0, 410);
    assert_eq!(keyed_incr(&replica, fresh.as_bytes(), 1, false).await.0, 200);
    assert!(new.succeeds("export --bucket s3://lab/db", "").contains(r#""n":501"#));
}
