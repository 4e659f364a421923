//! The record of a restore, in the target's bucket. It stays there, so that a restore which is run
//! again can tell that it is complete.

use serde::{Deserialize, Serialize};
use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Bucket, InitError, Nonce, ObjectKey, prove_store};
use tidemark_crdt::TideNo;
use tidemark_history::pin;

use crate::history::{At, Moment};
use crate::{Error, Result};

/// The other scratch objects have random numbers.
const KEY: ObjectKey = ObjectKey::Scratch(0);

pub(super) struct Plan {
    source: Nonce,
    at: String,
    /// The last tide of the version.
    pub tide: TideNo,
    /// The new database's id, the base snapshot, and the runs that have been folded on top of it.
    pub manifest: Manifest,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    source: Nonce,
    at: String,
    tide: TideNo,
    manifest: Vec<u8>,
}

impl Plan {
    /// The plan in `target`, if there is one. Fails if it is of another restore.
    pub async fn read(target: &Bucket, source: Nonce, at: &At) -> Result<Option<Self>> {
        let found = target.get(KEY).await.map_err(|error| error.at_first_contact())?;
        let Some(bytes) = found else { return Ok(None) };
        let decode = || {
            let Stored { source, at, tide, manifest } = postcard::from_bytes(&bytes).ok()?;
            Some(Self { source, at, tide, manifest: Manifest::decode_valid(&manifest).ok()? })
        };
        let plan = decode().filter(|plan| plan.source == source && plan.at == at.to_string());
        plan.map(Some).ok_or_else(other_restore)
    }

    /// Tests the store as `init` does, and stores a new plan.
    pub async fn begin(
        target: &Bucket,
        original: &Manifest,
        at: &At,
        moment: &Moment,
    ) -> Result<Self> {
        prove_store(target, &[]).await.map_err(|error| match error {
            InitError::Bucket(error) => error.into(),
            unsafe_store => Error::Refused(unsafe_store.to_string()),
        })?;
        let Manifest { header, runs, .. } = &*moment.base;
        let mut manifest = pin::contents(original, header.clone(), runs.clone(), Vec::new());
        manifest.database = Nonce(target.env().random());
        let plan =
            Self { source: original.database, at: at.to_string(), tide: moment.tide, manifest };
        // Of two restores that begin together, both follow the plan that wins.
        target.create(KEY, plan.encode()).await?;
        Self::read(target, original.database, at).await?.ok_or_else(other_restore)
    }

    /// Keeps the runs that were folded before, if they lie on the same base as `moment` has.
    pub fn continue_from(&mut self, original: &Manifest, moment: &Moment) -> Result<()> {
        if self.tide != moment.tide {
            return Err(other_restore());
        }
        // The new database's sweeper deletes unnamed files only up to its epoch.
        self.manifest.epoch = self.manifest.epoch.max(original.epoch + 1);
        let mut runs =
            self.manifest.runs.iter().map(|run| (run.span, run.files.iter().map(|it| it.name)));
        let has_same_base = moment.base.runs.iter().all(|base| {
            let names = base.files.iter().map(|file| file.name);
            runs.next().is_some_and(|(span, own)| span == base.span && own.eq(names))
        });
        if !has_same_base {
            self.restart(moment);
        }
        Ok(())
    }

    /// Forgets the runs that were folded.
    pub fn restart(&mut self, moment: &Moment) {
        self.manifest.header = moment.base.header.clone();
        self.manifest.runs = moment.base.runs.clone();
    }

    pub async fn store(&self, target: &Bucket) -> Result<()> {
        Ok(target.put(KEY, self.encode()).await?)
    }

    fn encode(&self) -> bytes::Bytes {
        let (source, at, tide) = (self.source, self.at.clone(), self.tide);
        let stored = Stored { source, at, tide, manifest: self.manifest.encode().into() };
        postcard::to_stdvec(&stored).expect("a vector takes any bytes").into()
    }
}

fn other_restore() -> Error {
    Error::Refused("`--into` holds a restore of another version; choose an empty prefix".into())
}
