//! Keeping the record of a restore in the target's bucket. It stays there without its files, so that a
//! restore which is run again can tell that it is complete.

use tidemark_bucket::format::{Manifest, RestorePlan};
use tidemark_bucket::{Bucket, InitError, Nonce, prove_store};
use tidemark_history::pin;

use crate::history::moment::named;
use crate::history::{At, Moment};
use crate::{Error, Result};

/// What a plan calls the version `at`. A snapshot's name can be used again, but not its pin's file.
pub fn name_of(original: &Manifest, at: &At) -> Result<String> {
    Ok(match at {
        At::Snapshot(name) => format!("{name}:{}", named(original, name)?.file.name.id),
        At::Time(_) | At::Tide(_) => at.to_string(),
    })
}

/// The plan in `target`, if there is one. Fails if it is of another restore.
pub async fn read(target: &Bucket, source: Nonce, at: &str) -> Result<Option<RestorePlan>> {
    let found = target.get(RestorePlan::KEY).await.map_err(|error| error.at_first_contact())?;
    let Some(bytes) = found else { return Ok(None) };
    let plan = RestorePlan::decode(&bytes).ok();
    let plan = plan.filter(|plan| plan.source == source && plan.at == at);
    plan.map(Some).ok_or_else(other_restore)
}

/// Tests the store as `init` does, and stores a new plan.
pub async fn begin(
    target: &Bucket,
    original: &Manifest,
    at: &str,
    moment: &Moment,
) -> Result<RestorePlan> {
    prove_store(target, &[]).await.map_err(|error| match error {
        InitError::Bucket(error) => error.into(),
        unsafe_store => Error::Refused(unsafe_store.to_string()),
    })?;
    let Manifest { header, runs, .. } = &*moment.base;
    let mut manifest = pin::contents(original, header.clone(), runs.clone(), Vec::new());
    manifest.recent_deletes = moment.base.recent_deletes.clone();
    manifest.database = Nonce(target.env().random());
    let plan =
        RestorePlan { source: original.database, at: at.into(), tide: moment.tide, manifest };
    // Of two restores that begin together, both follow the plan that wins.
    target.create(RestorePlan::KEY, plan.encode()).await?;
    read(target, original.database, at).await?.ok_or_else(other_restore)
}

/// Keeps the runs that were folded before, if they have the same base and tides as `moment`.
pub fn continue_from(plan: &mut RestorePlan, original: &Manifest, moment: &Moment) -> Result<()> {
    if plan.tide != moment.tide {
        return Err(other_restore());
    }
    // The new database's sweeper deletes unnamed files only up to its epoch.
    plan.manifest.epoch = plan.manifest.epoch.max(original.epoch + 1);
    let mut runs =
        plan.manifest.runs.iter().map(|run| (run.span, run.files.iter().map(|it| it.name)));
    let has_same_base = moment.base.runs.iter().all(|base| {
        let names = base.files.iter().map(|file| file.name);
        runs.next().is_some_and(|(span, own)| span == base.span && own.eq(names))
    });
    if !has_same_base || moment.may_have_lost(plan.manifest.header.id()) {
        restart(plan, moment);
    }
    Ok(())
}

/// Forgets the runs that were folded.
pub fn restart(plan: &mut RestorePlan, moment: &Moment) {
    plan.manifest.header = moment.base.header.clone();
    plan.manifest.runs = moment.base.runs.clone();
    plan.manifest.recent_deletes = moment.base.recent_deletes.clone();
}

/// Replaces the `plan` of a complete restore with one that names no row. A file's entry has two keys,
/// which would otherwise outlast an erasure.
pub async fn finish(target: &Bucket, plan: &RestorePlan) -> Result<()> {
    let Manifest { database, header, settings, .. } = &plan.manifest;
    let finished =
        RestorePlan { manifest: Manifest::new(*database, header.term, *settings), ..plan.clone() };
    if plan.manifest.files().next().is_some() {
        target.put(RestorePlan::KEY, finished.encode()).await?;
    }
    Ok(())
}

fn other_restore() -> Error {
    Error::Refused("`--into` holds a restore of another version; choose an empty prefix".into())
}
