//! Filling the database before the load starts.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::load::on_thread;
use super::measure::rounded;
use super::options::{ClusterOptions, extras};
use super::workload::shipments::Shipments;
use crate::cluster::{Cluster, Node};

const JSON_BYTES_PER_ROW: u64 = 300;

/// What a row takes in the bucket, and again in the import's temporary files, with a margin.
const STORED_BYTES_PER_ROW: u64 = 50;

const OPS_PER_WRITE: usize = 1_000;
const WRITES_IN_FLIGHT: usize = 16;

/// The rows that are there before the first request.
#[derive(Clone, Debug)]
pub enum Preload {
    Generated(Shipments),
    File(PathBuf),
}

/// How the rows got there.
#[derive(Clone, Debug, Serialize)]
pub struct Preloaded {
    pub by: &'static str,
    pub seconds: f64,
}

impl Preload {
    /// For a file, an estimate.
    pub fn rows(&self) -> Result<u64> {
        match self {
            Preload::Generated(shipments) => Ok(shipments.rows),
            Preload::File(path) => {
                let file = path.metadata().with_context(|| format!("no {}", path.display()))?;
                Ok(file.len().div_ceil(JSON_BYTES_PER_ROW))
            }
        }
    }

    fn write_all(&self, out: &mut impl Write) -> io::Result<()> {
        match self {
            Preload::Generated(shipments) => shipments.write_all(out),
            Preload::File(path) => io::copy(&mut File::open(path)?, out).map(drop),
        }
    }

    /// Starts the store with a database that holds the rows. Returns nothing if the program under
    /// test has no `import`, in which case the rows are still to be sent [`Preload::over_http`].
    pub async fn create_database(
        &self,
        cluster: &Cluster,
        options: &ClusterOptions,
    ) -> Result<Option<Preloaded>> {
        let started = Instant::now();
        let done = |by| Some(Preloaded { by, seconds: rounded(started.elapsed().as_secs_f64()) });
        let pristine = self.pristine_dir(options);
        if let Some(pristine) = pristine.as_ref().filter(|dir| dir.exists()) {
            eprintln!("starting from {}", pristine.display());
            copy_store(pristine, &cluster.data_dir(Node::Store))?;
            cluster.start_store().await?;
            return Ok(done("reuse"));
        }

        let temp = options.temp.as_deref().unwrap_or(cluster.dir());
        fs::create_dir_all(temp)?;
        if !options.skip_disk_check {
            check_disk(self.rows()? * STORED_BYTES_PER_ROW, cluster.dir(), temp)?;
        }
        cluster.start_store().await?;
        cluster.init().await?;
        if cluster.run_tool("import", &["--help"]).await.is_err() {
            return Ok(None);
        }
        if self.rows()? > 0 {
            self.import(cluster, options, temp).await?;
        }
        let imported = done("import");
        if let Some(pristine) = pristine {
            keep_pristine(cluster, &pristine).await?;
        }
        Ok(imported)
    }

    /// Named by all that shapes the imported store, except the version of the program.
    fn pristine_dir(&self, options: &ClusterOptions) -> Option<PathBuf> {
        let Preload::Generated(Shipments { rows, seed, big_set, .. }) = self else { return None };
        let settings = format!("{big_set} {:?} {:?}", options.init_args(), options.import_args);
        let settings = xxh3_64(settings.as_bytes()) as u32;
        Some(options.reuse.as_ref()?.join(format!("rows-{rows}-seed-{seed}-{settings:08x}")))
    }

    async fn import(&self, cluster: &Cluster, options: &ClusterOptions, temp: &Path) -> Result<()> {
        eprintln!("importing {} rows", self.rows()?);
        // A directory of our own is deleted even if the import is killed.
        let temp = tempfile::Builder::new().prefix("import-").tempdir_in(temp)?;
        let extras = extras(&options.import_args);
        let mut command = cluster.tool("import");
        command.arg("--temp").arg(temp.path()).args(extras.args).envs(extras.env).arg("-");
        let mut import = command.stdin(Stdio::piped()).stdout(io::stderr()).spawn()?;
        let mut pipe = import.stdin.take().context("the import has no input")?;
        let rows = self.clone();
        let feed = async move || {
            let written = rows.write_all(&mut pipe);
            if written.is_err() {
                // A closed pipe would look to the import like the end of the rows.
                let _ = import.kill();
            }
            drop(pipe);
            (written, import.wait())
        };
        let (written, status) = on_thread("preload", feed).await?;
        let status = status?;
        ensure!(status.success(), "`tidemark import` ended with {status}");
        Ok(written?)
    }

    /// Writes the rows through the first replica, and waits until every replica shows them.
    pub async fn over_http(&self, cluster: &Cluster, http: &reqwest::Client) -> Result<Preloaded> {
        eprintln!("this build has no import; writing {} rows over HTTP", self.rows()?);
        let started = Instant::now();
        let (reader, mut writer) = io::pipe()?;
        let rows = self.clone();
        let written = on_thread("preload", async move || rows.write_all(&mut writer));
        let mut ops = BufReader::new(reader).lines().flat_map(|line| match ops_of(line) {
            Ok(ops) => ops.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        });
        let writes = std::iter::from_fn(|| {
            let batch: Result<Vec<Value>> = ops.by_ref().take(OPS_PER_WRITE).collect();
            batch.map(|batch| (!batch.is_empty()).then_some(batch)).transpose()
        });
        let url = cluster.url(Node::Replica(0)) + "/v1/write";
        let send = async |ops: Result<Vec<Value>>| {
            http.post(&url).json(&json!({"ops": ops?})).send().await?.error_for_status()?;
            anyhow::Ok(())
        };
        stream::iter(writes)
            .map(send)
            .buffer_unordered(WRITES_IN_FLIGHT)
            .try_collect::<()>()
            .await?;
        written.await??;

        let strong_read = async |node| {
            let url = cluster.url(node) + "/v1/tables/lab/rows/probe?pull=strong";
            http.get(url).send().await?.error_for_status().map(drop)
        };
        futures::future::try_join_all(cluster.replicas().map(strong_read)).await?;
        Ok(Preloaded { by: "http", seconds: rounded(started.elapsed().as_secs_f64()) })
    }
}

/// The operations that create the row on this line.
fn ops_of(line: io::Result<String>) -> Result<Vec<Value>> {
    let line = line?;
    let row: Value = if line.trim().is_empty() { json!({}) } else { serde_json::from_str(&line)? };
    let fields = |kind: &str| row[kind].as_object().into_iter().flatten();
    let op = |op: &str, field: &str, argument: &str, value: &Value| json!({"op": op, "table": row["table"], "key": row["key"], "field": field, argument: value});
    let mut ops = Vec::new();
    ops.extend(fields("registers").map(|(field, value)| op("set", field, "value", value)));
    ops.extend(fields("counters").map(|(field, sum)| op("incr", field, "by", sum)));
    for (field, members) in fields("sets") {
        ops.extend(
            members.as_array().into_iter().flatten().map(|it| op("add", field, "member", it)),
        );
    }
    Ok(ops)
}

fn check_disk(bytes: u64, work: &Path, temp: &Path) -> Result<()> {
    let share_a_disk = work.metadata()?.dev() == temp.metadata()?.dev();
    let needed = if share_a_disk { 2 * bytes } else { bytes };
    for dir in [work, temp] {
        let disk = nix::sys::statvfs::statvfs(dir)?;
        let free = disk.blocks_available() as u128 * disk.fragment_size() as u128;
        ensure!(
            free >= needed.into(),
            "the rows need about {} in {}, which has {} free; use fewer --rows, put --work or \
             --temp on another disk, or pass --skip-disk-check",
            ByteSize(needed),
            dir.display(),
            ByteSize(free as u64),
        );
    }
    Ok(())
}

async fn keep_pristine(cluster: &Cluster, pristine: &Path) -> Result<()> {
    let parent = pristine.parent().context("--reuse needs a directory")?;
    fs::create_dir_all(parent)?;
    cluster.terminate(Node::Store).await?;
    // The copy gets its name only when it is whole.
    let partial = tempfile::Builder::new().prefix("partial-").tempdir_in(parent)?;
    copy_store(&cluster.data_dir(Node::Store), &partial.path().join("store"))?;
    fs::rename(partial.path().join("store"), pristine)?;
    cluster.start_store().await
}

/// Copies a stopped store's directory. Its blobs, which are nearly all of it, are never changed
/// once written, so they can be linked. Its log is appended to, and must be copied.
fn copy_store(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (source, copy) = (entry.path(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir() {
            copy_store(&source, &copy)?;
        } else if !from.ends_with("blobs") || fs::hard_link(&source, &copy).is_err() {
            fs::copy(&source, &copy)?;
        }
    }
    Ok(())
}
