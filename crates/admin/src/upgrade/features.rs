//! Switching on the format features that every live process understands.
//!
//! The check protects availability, not data. A process that the bucket does not show (a standby
//! compactor, a replica that starts during the check) stops with a clear error at the first object
//! that needs a feature it lacks.

use std::fmt;

use tidemark_bucket::format::{Features, JoinRequest, Manifest};
use tidemark_bucket::{Bucket, Error as BucketError, ObjectKey, Prefix};
use tidemark_crdt::LogId;
use tidemark_log::WITHDRAWN_JOIN;

use crate::status::NEXT_TIDE_TIMEOUT;
use crate::walk::Walk;
use crate::{Error, Result};

/// Each attempt can lose the swap to the compactor's next manifest.
pub(super) const MAX_ATTEMPTS: usize = 20;
pub(super) const TOO_SLOW: Error =
    Error::TooSlow("the manifest changes faster than it can be swapped; run this near the bucket");

/// The features of a database, and what was done about them.
#[derive(Clone, Debug)]
pub struct Upgrade {
    /// What the database had switched on.
    pub before: Features,
    /// What this program understands.
    pub known: Features,
    /// The live processes that lack some of the `known` features.
    pub outdated: Vec<Outdated>,
    /// Whether this call has switched on all that this program understands.
    pub applied: bool,
}

/// A process that must be upgraded first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outdated {
    /// What the process is doing.
    pub job: Job,
    /// The process's name.
    pub name: String,
    /// The features that the process does not understand.
    pub lacks: Features,
}

/// How a process shows in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    /// The process owns this live log.
    Replica(LogId),
    /// The process has asked for a log.
    Joining,
    /// The process writes the tides.
    Gatherer,
    /// The process holds the manifest's epoch.
    Compactor,
}

impl Upgrade {
    /// The features that this program understands and the database did not have.
    pub fn new_features(&self) -> Features {
        self.known.without(self.before)
    }
}

/// Finds the processes that lack a feature in `known`. If there are none and it is told to `act`,
/// switches all of `known` on.
#[crate::boxed]
pub async fn upgrade(bucket: &Bucket, known: Features, act: bool) -> Result<Upgrade> {
    let before = bucket.manifest().await?.value.features;
    let mut upgrade = Upgrade { before, known, outdated: Vec::new(), applied: false };
    if before.contains(known) {
        return Ok(upgrade);
    }
    let mut processes = writers(bucket).await?;
    for _ in 0..MAX_ATTEMPTS {
        let old = bucket.manifest().await?;
        // A swap that reported no success may have taken effect.
        if old.value.features.contains(known) {
            return Ok(Upgrade { applied: act, ..upgrade });
        }
        let Manifest { compactor, compactor_program, features, .. } = &*old.value;
        processes.retain(|(job, ..)| *job != Job::Compactor);
        if !old.value.is_vacant() {
            processes.push((Job::Compactor, compactor.clone(), compactor_program.understands));
        }
        // A process that lacks a feature which is already on cannot run.
        processes.retain(|(.., understands)| understands.contains(*features));
        let outdated = processes.iter().filter(|(.., understands)| !understands.contains(known));
        upgrade.outdated = outdated
            .map(|(job, name, has)| Outdated {
                job: *job,
                name: name.clone(),
                lacks: known.without(*has),
            })
            .collect();
        if !act || !upgrade.outdated.is_empty() {
            return Ok(upgrade);
        }
        // The compactor's next swap fails, which ends its epoch. With the manifest vacant, it or a
        // standby claims the next one without waiting.
        let (features, compactor) = (features.union(known), String::new());
        let new = Manifest { features, compactor, ..Manifest::clone(&old.value) };
        if let Some(published) = bucket.swap_manifest(&old, new).await? {
            bucket.store_manifest_copy(&published.value).await?;
            return Ok(Upgrade { applied: true, ..upgrade });
        }
    }
    Err(TOO_SLOW)
}

/// The replicas and the gatherer, each with its name and the features that it understands.
async fn writers(bucket: &Bucket) -> Result<Vec<(Job, String, Features)>> {
    // Read before the tides, so that a replica which is admitted meanwhile shows in one of them.
    let mut joins = Vec::new();
    for object in bucket.list(Prefix::Joins, usize::MAX).await? {
        if let ObjectKey::Join(nonce) = object.key
            && let Some(bytes) = bucket.get(object.key).await?
            && bytes != WITHDRAWN_JOIN
        {
            joins.push((nonce, JoinRequest::decode(nonce, &bytes)?.0));
        }
    }
    let store = &bucket.into();
    let mut walk = Walk::to_end(store, &mut ()).await?;
    // The next tide names the gatherer that runs now, which may have just taken over.
    let deadline = tokio::time::Instant::now() + NEXT_TIDE_TIMEOUT;
    let is_gathering = walk.wait_for_tide(store, &mut (), deadline).await?;
    if let Some(problem) = walk.problem() {
        return Err(BucketError::from(&problem).into());
    }
    let head = &walk.head;
    let joining = joins.iter().filter(|(nonce, _)| head.log_of(*nonce).is_none());
    let replicas = (head.owners.iter().map(|(&log, owner)| (Job::Replica(log), &owner.join)))
        .chain(joining.map(|(_, join)| (Job::Joining, join)));
    let mut writers: Vec<_> = replicas
        .map(|(job, join)| (job, join.name.to_string(), join.program.understands))
        .collect();
    if is_gathering {
        writers.push((
            Job::Gatherer,
            head.gatherer.name.to_string(),
            head.gatherer.program.understands,
        ));
    }
    Ok(writers)
}

impl fmt::Display for Outdated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { job, name, lacks } = self;
        match job {
            Job::Replica(log) => write!(f, "replica {name} (log {log})"),
            Job::Joining => write!(f, "replica {name} (joining)"),
            Job::Gatherer => write!(f, "gatherer {name}"),
            Job::Compactor => write!(f, "compactor {name}"),
        }?;
        write!(f, " lacks {lacks}")
    }
}
