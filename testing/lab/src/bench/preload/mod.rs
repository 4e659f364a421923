//! Filling the database before the load starts.
//!
//! The rows are piped into `tidemark import`. A large import takes long, so [`reuse`] can keep the
//! store that it made for later runs. A build that has no import is sent them [`over_http`].

mod over_http;
mod reuse;

use std::fmt;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use super::measure::rounded;
use super::options::{ClusterOptions, Options, extras};
use super::thread::on_thread;
use super::workload::shipments::Shipments;
use crate::cluster::Cluster;

const JSON_BYTES_PER_ROW: u64 = 300;

/// What a row takes in the bucket, and again in the import's temporary files, with a margin.
const STORED_BYTES_PER_ROW: u64 = 50;

/// The rows that are there before the first request.
#[derive(Clone, Debug)]
pub enum Preload {
    Generated(Shipments),
    File(PathBuf),
}

/// How the rows got there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Preloaded {
    pub by: String,
    pub seconds: f64,
}

/// How the cluster came up.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Startup {
    pub preloaded: Option<Preloaded>,
    /// For each replica, from its start with an empty disk until it was ready.
    pub ready_after: Vec<Duration>,
}

impl Preloaded {
    fn since(started: Instant, by: &str) -> Preloaded {
        Preloaded { by: by.into(), seconds: rounded(started.elapsed().as_secs_f64()) }
    }
}

impl fmt::Display for Preload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Preload::Generated(shipments) => write!(formatter, "{} rows", shipments.rows),
            Preload::File(path) => write!(formatter, "the rows of {}", path.display()),
        }
    }
}

impl Preload {
    pub fn of(options: &Options) -> Preload {
        match &options.trace {
            Some(dir) => Preload::File(dir.join("rows.jsonl")),
            None => Preload::Generated(options.shipments.clone()),
        }
    }

    /// The number of rows. For a file it is a rough estimate: the size, in standard rows.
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
        cluster.start_store().await?;
        cluster.init().await?;
        let saved_store = reuse::saved_store_dir(self, cluster, options)?;
        if let Some(saved_store) = saved_store.as_ref().filter(|dir| dir.exists()) {
            eprintln!("starting from {}", saved_store.display());
            reuse::start_from(cluster, saved_store).await?;
            return Ok(Some(Preloaded::since(started, "reuse")));
        }

        let temp = options.temp.as_deref().unwrap_or(cluster.dir());
        fs::create_dir_all(temp)?;
        if !options.skip_disk_check {
            check_disk(self.rows()? * STORED_BYTES_PER_ROW, cluster.dir(), temp)?;
        }
        if cluster.run_tool("import", &["--help"]).await.is_err() {
            return Ok(None);
        }
        if self.rows()? > 0 {
            self.import(cluster, options, temp).await?;
        }
        let imported = Preloaded::since(started, "import");
        if let Some(saved_store) = saved_store {
            reuse::keep(cluster, &saved_store).await?;
        }
        Ok(Some(imported))
    }

    async fn import(&self, cluster: &Cluster, options: &ClusterOptions, temp: &Path) -> Result<()> {
        eprintln!("importing {self}");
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
