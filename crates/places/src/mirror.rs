//! One mirror, and what this process has learned from its answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use metrics::Gauge;
use parking_lot::Mutex;
use tidemark_bucket::format::PlaceInfo;
use tidemark_bucket::{Bucket, Error, FileName, Listed, Nonce, ObjectKey, Prefix, Result};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::root::Root;
use crate::silence::Silence;
use crate::spill::Spill;

const RECHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Makes a client of a place, and sends nothing.
pub(crate) type Connect = dyn Fn(&PlaceInfo) -> Result<Bucket> + Send + Sync;

/// A place that has copies of the snapshot's files, and of the tides.
pub struct Mirror {
    info: PlaceInfo,
    database: Nonce,
    connect: Arc<Connect>,
    /// Made at its first use, since a replica needs the credentials of no mirror but its own.
    bucket: OnceLock<Result<Bucket>>,
    /// Set once the bucket has been found to be no home, and not another database's.
    checked: OnceCell<()>,
    /// When a writer last began to check that again, and what the bucket has become instead.
    recheck: Mutex<(Instant, Option<Error>)>,
    silent_gauge: OnceLock<Gauge>,
    pub(crate) health: Mutex<Health>,
}

/// What decides whether a read is sent to a mirror.
#[derive(Default)]
pub(crate) struct Health {
    pub silence: Silence,
    /// The files that were missing or damaged, and when to try each again.
    pub lacking: BTreeMap<FileName, Instant>,
    /// The damaged files that have not been restored yet.
    pub damaged: BTreeSet<FileName>,
    /// The reads that go to the home while the mirror throttles.
    pub spill: Spill,
}

impl Mirror {
    pub(crate) fn new(info: PlaceInfo, database: Nonce, connect: Arc<Connect>) -> Self {
        let (bucket, checked, silent_gauge, health) = Default::default();
        let recheck = Mutex::new((Instant::now(), None));
        Self { info, database, connect, bucket, checked, recheck, silent_gauge, health }
    }

    /// The mirror's entry in the manifest.
    pub fn info(&self) -> &PlaceInfo {
        &self.info
    }

    /// The mirror's name.
    pub fn name(&self) -> &str {
        &self.info.name
    }

    /// The mirror's client. It knows only the database's id, so no answer to it can halt the process.
    pub fn bucket(&self) -> Result<&Bucket> {
        let connect = || Ok((self.connect)(&self.info)?.for_database(self.database));
        self.bucket.get_or_init(connect).as_ref().map_err(Clone::clone)
    }

    /// Stores `bytes` in the slot `key`, unless the bucket is no mirror of this database (rule M4).
    /// The first call waits for a read of the root. Later ones repeat that now and then, beside their
    /// PUT, since a promotion may have taken the bucket.
    pub async fn put_slot(&self, key: ObjectKey, bytes: &Bytes) -> Result<()> {
        self.checked.get_or_try_init(|| async { self.read_root().await.map(drop) }).await?;
        let (is_due, refusal) = {
            let (last, refusal) = &mut *self.recheck.lock();
            let is_due = last.elapsed() >= RECHECK_INTERVAL;
            *last = if is_due { Instant::now() } else { *last };
            (is_due, refusal.clone())
        };
        let recheck = async {
            match OptionFuture::from(is_due.then(|| self.read_root())).await {
                Some(Ok(_)) => self.recheck.lock().1 = None,
                Some(Err(error @ Error::Misconfigured(_))) => self.recheck.lock().1 = Some(error),
                _ => {}
            }
        };
        let put = async {
            refusal.map_or_else(|| self.bucket(), Err)?.create_or_get(key, bytes).await.map(drop)
        };
        futures::join!(put, recheck).0
    }

    /// Reads the mirror's root. Fails if the bucket is a home, or belongs to another database.
    pub async fn read_root(&self) -> Result<Root> {
        let sent = Instant::now();
        let root = async { Root::read(self.bucket()?).await }.await;
        self.record_read(sent, root.as_ref().err());
        match root? {
            root if root.database().is_some_and(|id| id != self.database) => {
                Err(self.leads_to("a bucket of another database"))
            }
            Root::Home(_) => Err(self.leads_to("the home, or to a copy of it")),
            Root::Mirror(it) if it.value.is_former_home() => Err(self.leads_to("a former home")),
            root => Ok(root),
        }
    }

    /// The error for a mirror whose URL and endpoint lead to `what`.
    pub(crate) fn leads_to(&self, what: &str) -> Error {
        let prefix = PlaceInfo::variable_prefix(self.name());
        Error::Misconfigured(format!(
            "{} leads to {what}; check the variables {prefix}*",
            self.info
        ))
    }

    /// Lists the mirror's snapshot files, with their sizes.
    pub async fn list_files(&self) -> Result<BTreeMap<FileName, u64>> {
        Ok(self.list_files_and_twins().await?.0)
    }

    /// The same, and the twins, which only an interrupted promotion leaves in a mirror.
    pub(crate) async fn list_files_and_twins(
        &self,
    ) -> Result<(BTreeMap<FileName, u64>, Vec<Listed>)> {
        let (mut files, mut twins) = (BTreeMap::new(), Vec::new());
        for object in self.bucket()?.list(Prefix::Snapshots, usize::MAX).await? {
            match object.key {
                ObjectKey::File(name) => _ = files.insert(name, object.size),
                _ => twins.push(object),
            }
        }
        Ok((files, twins))
    }

    /// Notes that the read which was sent at `sent` was answered in time, or else its `failure`.
    pub(crate) fn record_read(&self, sent: Instant, failure: Option<&Error>) {
        let silence = &mut self.health.lock().silence;
        let was_silent = silence.is_silent();
        match failure {
            None => silence.on_answer(),
            Some(_) => silence.on_failure(sent, Instant::now()),
        }
        match (was_silent, failure.filter(|_| silence.is_silent())) {
            (false, Some(error)) => {
                tracing::warn!(place = self.name(), %error, "a mirror is silent")
            }
            (true, None) => tracing::info!(place = self.name(), "a mirror answers again"),
            _ => {}
        }
        let gauge = self.silent_gauge.get_or_init(|| self.gauge("tidemark_place_silent"));
        gauge.set(f64::from(silence.is_silent()));
    }

    /// To be called when this process stops sending the requests that would end a silence.
    pub(crate) fn forget_silence(&self) {
        self.health.lock().silence = Silence::default();
        self.silent_gauge.get().inspect(|gauge| gauge.set(0));
    }

    pub(crate) fn gauge(&self, name: &'static str) -> Gauge {
        metrics::gauge!(name, "place" => self.info.name.clone())
    }
}

impl Drop for Mirror {
    fn drop(&mut self) {
        self.forget_silence();
    }
}
