//! A workload that records what the store has promised, to check durability after a crash.
//!
//! Each writer has a few keys to itself, and overwrites or deletes them one at a time. The store
//! has promised a change once it has acknowledged it, *or* shown it to a reader. Only a writer's
//! last change, if the crash came before either, may be either present or absent.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt};

const WRITERS: usize = 32;
const KEYS_EACH: usize = 40;

/// What a key holds. `None` is nothing.
type Content = Option<Bytes>;

pub struct Workload {
    writers: Vec<Vec<TrackedKey>>,
}

struct TrackedKey {
    key: Path,
    promised: Content,
    in_doubt: Option<Content>,
}

impl Workload {
    /// A workload for a store that is empty.
    pub fn empty() -> Self {
        let tracked = |writer, n| TrackedKey {
            key: format!("ledger/{writer}/{n}").into(),
            promised: None,
            in_doubt: None,
        };
        let keys = |writer| (0..KEYS_EACH).map(|n| tracked(writer, n)).collect();
        Self { writers: (0..WRITERS).map(keys).collect() }
    }

    /// Writes until the store fails, counting the changes that it acknowledges.
    pub async fn write_until_failure(&mut self, s3: &AmazonS3, acknowledged: &AtomicU64) {
        // All writers stop together. One that was paused during the outage would overwrite the
        // evidence.
        let failed = AtomicBool::new(false);
        let write = async |keys: &mut Vec<TrackedKey>| {
            while !failed.load(Relaxed) {
                match keys[rand::random_range(0..KEYS_EACH)].change(s3).await {
                    Ok(()) => drop(acknowledged.fetch_add(1, Relaxed)),
                    Err(_) => failed.store(true, Relaxed),
                }
            }
        };
        join_all(self.writers.iter_mut().map(write)).await;
    }

    /// Checks every key against what was promised.
    pub async fn audit(&mut self, s3: &AmazonS3) -> Result<()> {
        let audit = async |keys: &mut Vec<TrackedKey>| {
            for tracked in keys {
                tracked.audit(s3).await?;
            }
            Ok(())
        };
        try_join_all(self.writers.iter_mut().map(audit)).await.map(drop)
    }
}

impl TrackedKey {
    async fn change(&mut self, s3: &AmazonS3) -> object_store::Result<()> {
        let new = random_content();
        let write = async {
            match &new {
                Some(bytes) => s3.put(&self.key, bytes.clone().into()).await.map(drop),
                None => s3.delete(&self.key).await,
            }
        };
        let (written, observed) = tokio::join!(write, read(s3, &self.key));
        if written.is_ok() || observed.as_ref().is_ok_and(|observed| *observed == new) {
            self.promised = new;
        } else {
            self.in_doubt = Some(new);
        }
        written
    }

    async fn audit(&mut self, s3: &AmazonS3) -> Result<()> {
        let found = read(s3, &self.key).await?;
        let in_doubt = self.in_doubt.take();
        ensure!(
            found == self.promised || Some(&found) == in_doubt.as_ref(),
            "{} was promised to hold {}, but holds {}",
            self.key,
            describe(&self.promised),
            describe(&found),
        );
        self.promised = found;
        Ok(())
    }
}

/// Mostly small objects, with enough of the rest to keep blobs and the cleaner busy.
fn random_content() -> Content {
    let size = match rand::random_range(0..200) {
        0 => rand::random_range(1_100_000..3_000_000),
        1..10 => rand::random_range(20_000..200_000),
        10..50 => return None,
        _ => rand::random_range(16..2_000),
    };
    Some(rand::random::<[u8; 13]>().repeat(size / 13).into())
}

async fn read(s3: &AmazonS3, key: &Path) -> object_store::Result<Content> {
    match s3.get(key).await {
        Err(Error::NotFound { .. }) => Ok(None),
        found => found?.bytes().await.map(Some),
    }
}

fn describe(content: &Content) -> String {
    match content {
        Some(bytes) => {
            format!("{} bytes starting {:02x?}", bytes.len(), &bytes[..bytes.len().min(4)])
        }
        None => "nothing".to_owned(),
    }
}
