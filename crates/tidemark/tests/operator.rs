//! The operator's commands as a person runs them: backup and restore, finding damage, upgrading.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant, SystemTime};

use object_store::aws::AmazonS3Builder;
use object_store::prefix::PrefixStore;
use tempfile::TempDir;
use tidemark_bucket::{Bucket, Env};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidemark");

/// A store in a process of its own, and a folder to work in.
struct Site {
    store: Child,
    endpoint: String,
    folder: TempDir,
}

impl Site {
    fn start() -> Self {
        Self::with_store_flags(&[])
    }

    fn with_store_flags(flags: &[&str]) -> Self {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
        let folder = tempfile::tempdir().unwrap();
        let store = Command::new(PROGRAM)
            .args(["store", "--latency", "none", "--data", "store", "--listen", &address])
            .args(flags)
            .current_dir(&folder)
            .stderr(Stdio::null())
            .spawn();
        let site = Self { store: store.unwrap(), endpoint: format!("http://{address}"), folder };
        let deadline = Instant::now() + Duration::from_secs(60);
        while TcpStream::connect(&address).is_err() {
            assert!(Instant::now() < deadline, "the store did not start");
            std::thread::sleep(Duration::from_millis(20));
        }
        site
    }

    /// The command `line`. With a leading `next`, it is run by the next version of the program,
    /// which understands one more format feature.
    fn command(&self, line: &str) -> Command {
        let (mut command, next) = (Command::new(PROGRAM), line.strip_prefix("next "));
        command
            .args(next.unwrap_or(line).split(' '))
            .current_dir(&self.folder)
            .envs([("AWS_ENDPOINT_URL", &*self.endpoint), ("AWS_ALLOW_HTTP", "true")])
            .envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")])
            .envs(next.map(|_| ("TIDEMARK_TEST_FEATURE", "1")));
        command
    }

    /// Starts the replica or compactor in `line`, under `name`, on the database `s3://b/db`.
    fn serve(&self, line: &str, name: &str) -> Server {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let log = self.folder.path().join(format!("{name}.log"));
        let line =
            format!("{line} --bucket s3://b/db --name {name} --data {name} --listen {address}");
        let child = self.command(&line).stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
        Server { child, url: format!("http://{address}"), log }
    }

    fn status(&self) -> serde_json::Value {
        serde_json::from_str(&self.succeeds("next status --bucket s3://b/db --json", "")).unwrap()
    }

    /// Runs `line`, with `input` on stdin and also in the file `input`.
    fn run(&self, line: &str, input: &str) -> Output {
        let path = self.folder.path().join("input");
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

    fn bucket(&self, prefix: &str) -> Bucket {
        let store = AmazonS3Builder::new()
            .with_endpoint(&self.endpoint)
            .with_allow_http(true)
            .with_bucket_name("b")
            .with_access_key_id("test")
            .with_secret_access_key("test");
        let store = PrefixStore::new(store.build().unwrap(), prefix);
        Bucket::new(std::sync::Arc::new(store), Env::system(1))
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.store.kill().and_then(|()| self.store.wait()).ok();
    }
}

struct Server {
    child: Child,
    url: String,
    log: PathBuf,
}

impl Server {
    /// Ends it with SIGTERM.
    fn stop(mut self) {
        assert!(Command::new("kill").arg(self.child.id().to_string()).status().unwrap().success());
        self.child.wait().unwrap();
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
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

#[test]
fn an_export_restores_into_a_new_database() {
    let site = Site::start();
    assert!(site.fails("import --bucket s3://b/old input", &rows()).contains("tidemark init"));
    site.succeeds("init --bucket s3://b/old", "");
    assert!(site.fails("import --bucket s3://b/old -", &(rows() + "oops")).contains("line 20001"));
    site.succeeds("import --bucket s3://b/old --memory 1MiB --temp sorting input", &rows());
    let backup = site.succeeds("export --bucket s3://b/old", "");

    site.succeeds("init --bucket s3://b/new", "");
    site.succeeds("import --bucket s3://b/new -", &backup);
    assert!(site.succeeds("export --bucket s3://b/new --direct", "") == rows());
    assert!(site.succeeds("verify --bucket s3://b/new", "").contains("sound"));
    assert!(site.succeeds("repair --bucket s3://b/new", "").contains("nothing to repair"));
    let status = site.succeeds("status --bucket s3://b/new --json", "");
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    assert_eq!(status["snapshot"]["rows"], 20_000);
}

#[test]
fn commands_wait_for_a_store_that_throttles() {
    let site = Site::with_store_flags(&["--partition", "80,5"]);
    site.succeeds("init --bucket s3://b/db", "");
    site.succeeds("import --bucket s3://b/db -", &rows());
    assert!(site.succeeds("export --bucket s3://b/db", "") == rows());
    assert!(site.succeeds("verify --bucket s3://b/db", "").contains("sound"));
}

#[test]
fn a_backup_restores_only_if_it_is_whole() {
    let site = Site::start();
    site.succeeds("init --bucket s3://b/old", "");
    site.succeeds("import --bucket s3://b/old -", &rows());
    assert_eq!(site.succeeds("export --bucket s3://b/old --to backup", ""), "");
    let backup = fs::read_to_string(site.folder.path().join("backup")).unwrap();

    site.succeeds("init --bucket s3://b/new", "");
    let first_lines: String = backup.split_inclusive('\n').take(100).collect();
    for input in ["-", "input"] {
        let import = format!("import --bucket s3://b/new {input}");
        assert!(site.fails(&import, &first_lines).contains("cut short"));
        assert!(site.fails(&import, "").contains("cut short"));
    }
    site.succeeds("import --bucket s3://b/new backup", "");
    assert!(site.succeeds("export --bucket s3://b/new", "") == rows());
}

#[test]
fn a_restored_database_remembers_keys_for_as_long_as_the_original() {
    for rows in [rows(), "\n".into()] {
        let site = Site::start();
        site.succeeds("init --bucket s3://b/old --remember 7d", "");
        site.succeeds("import --bucket s3://b/old -", &rows);
        site.succeeds("export --bucket s3://b/old --to backup", "");
        site.succeeds("init --bucket s3://b/db", "");
        assert!(site.succeeds("import --bucket s3://b/db backup", "").contains("7days"));
        assert_eq!(site.status()["settings"]["remember_ms"], 7 * 86_400_000);
    }
}

#[tokio::test]
async fn a_damaged_file_is_named_and_the_rest_can_be_saved() {
    let site = Site::start();
    site.succeeds("init --bucket s3://b/db", "");
    site.succeeds("import --bucket s3://b/db -", &rows());
    let bucket = site.bucket("db");
    let key = bucket.manifest().await.unwrap().value.files().next().unwrap().key();
    let mut bytes = bucket.get(key).await.unwrap().unwrap().to_vec();
    bytes[20] ^= 1;
    bucket.put(key, bytes.into()).await.unwrap();

    for command in ["verify", "export", "repair --accept-loss"] {
        assert!(
            site.fails(&format!("{command} --bucket s3://b/db"), "").contains(&bucket.name_of(key))
        );
    }
    let partial = site.run("export --bucket s3://b/db --skip-corrupt", "");
    let rest = String::from_utf8(partial.stdout).unwrap();
    assert!(!rest.is_empty() && rest.len() < rows().len() && rows().ends_with(&rest));
    assert!(!partial.status.success());

    bucket.delete(&[key]).await.unwrap();
    assert!(site.fails("export --bucket s3://b/db --skip-corrupt", "").contains("incomplete"));
}

#[test]
fn a_store_without_tls_is_refused_with_the_name_of_the_setting_that_allows_it() {
    for (bucket, endpoint, setting) in [
        ("s3://b/db", "AWS_ENDPOINT_URL", "AWS_ALLOW_HTTP=true"),
        ("az://b/db", "AZURE_STORAGE_ENDPOINT", "AZURE_ALLOW_HTTP=true"),
    ] {
        let mut init = Command::new(PROGRAM);
        init.args(["init", "--bucket", bucket]).env_clear().env(endpoint, "http://127.0.0.1:1");
        let output = init.output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(setting), "{said}");
    }
}

#[test]
fn a_feature_is_switched_on_only_once_every_process_understands_it() {
    let site = Site::start();
    site.succeeds("init --bucket s3://b/db --snapshot-every 1s", "");
    assert!(site.succeeds("upgrade --bucket s3://b/db", "").contains("nothing to switch on"));
    let old = [site.serve("compactor", "old-c"), site.serve("replica --region us-east", "old-r")];
    let new_replica = site.serve("next replica --region london", "new-r");
    let incr = format!("incr t k n 1 --url {}", new_replica.url);
    let is_at_work = |name: &str, logs: usize| {
        let status = site.status();
        [&status["gatherer"], &status["compactor"]].iter().all(|job| job["name"] == name)
            && status["logs"].as_array().unwrap().len() == logs
    };
    wait_until("both versions run side by side", || is_at_work("old-c", 2));

    let refusal = site.fails("next upgrade --bucket s3://b/db", "");
    for process in ["replica old-r (log ", "gatherer old-c lacks", "compactor old-c lacks"] {
        assert!(refusal.contains(process) && !refusal.contains("new-r"), "{refusal}");
    }

    old.into_iter().for_each(Server::stop);
    let _new_compactor = site.serve("next compactor", "new-c");
    wait_until("only the next version runs", || is_at_work("new-c", 1));
    // The bucket does not show a standby, so it does not hold the upgrade up.
    let mut standby = site.serve("compactor", "old-standby");
    site.succeeds("next upgrade --bucket s3://b/db --dry-run", "");
    site.succeeds("status --bucket s3://b/db", "");
    assert!(site.succeeds("next upgrade --bucket s3://b/db", "").contains("Switched on"));

    let upgraded_at = site.status()["tide"].as_u64();
    wait_until("a write is saved", || site.run(&incr, "").status.success());
    wait_until("the compactor goes on", || {
        site.status()["snapshot"]["tide"].as_u64() > upgraded_at
    });
    assert!(site.succeeds("next upgrade --bucket s3://b/db", "").contains("nothing to switch on"));

    let mut latecomer = site.serve("replica --region us-east", "old-late");
    for old in [&mut standby, &mut latecomer] {
        wait_until("an old process stops", || old.child.try_wait().unwrap().is_some());
        assert!(!old.child.wait().unwrap().success());
        assert!(fs::read_to_string(&old.log).unwrap().contains("upgrade Tidemark"));
    }
    assert!(site.fails("export --bucket s3://b/db", "").contains("upgrade Tidemark"));
}

/// An instance metadata service. Its tokens have under five minutes left, so they are due for refresh.
/// It counts the requests that it refuses, which it does once the count is above zero.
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

#[test]
fn a_replica_saves_writes_while_its_credentials_cannot_be_refreshed() {
    let site = Site::start();
    site.succeeds("init --bucket s3://b/db", "");
    let (metadata, refused) = metadata_service();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let line =
        format!("replica --bucket s3://b/db --name r --region r --data r --listen {address}");
    let mut command = site.command(&line);
    command.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY");
    let log = site.folder.path().join("r.log");
    command.env("AWS_METADATA_ENDPOINT", metadata).stderr(fs::File::create(&log).unwrap());
    let _replica =
        Server { child: command.spawn().unwrap(), url: format!("http://{address}"), log };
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
