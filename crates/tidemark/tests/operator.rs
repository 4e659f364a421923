//! The operator's commands as a person runs them: backup and restore, and finding damage.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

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
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
        let folder = tempfile::tempdir().unwrap();
        let store = Command::new(PROGRAM)
            .args(["store", "--latency", "none", "--data", "store", "--listen", &address])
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

    /// Runs `line`, with `input` on stdin and also in the file `input`.
    fn run(&self, line: &str, input: &str) -> Output {
        let path = self.folder.path().join("input");
        fs::write(&path, input).unwrap();
        Command::new(PROGRAM)
            .args(line.split(' '))
            .current_dir(&self.folder)
            .envs([("AWS_ENDPOINT_URL", &*self.endpoint), ("AWS_ALLOW_HTTP", "true")])
            .envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")])
            .stdin(fs::File::open(path).unwrap())
            .output()
            .unwrap()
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
            site.fails(&format!("{command} --bucket s3://b/db"), "").contains(&key.to_string())
        );
    }
    let rest = site.succeeds("export --bucket s3://b/db --skip-corrupt", "");
    assert!(!rest.is_empty() && rest.len() < rows().len() && rows().ends_with(&rest));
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
