//! Getting a database moving again past damage, and saying what that costs.
//!
//! | Damaged | Remedy | Cost |
//! |---|---|---|
//! | A segment that no tide includes | `retire` its log at the slot before | The writes from there on |
//! | A tide that the snapshot lacks | `rebuild` it from the segments | Nothing |
//! | A seal among those tides | `reseal`: find its successor again | Nothing |
//! | A snapshot file | None in place; export what is left | The rows in its bad blocks |
//!
//! A repair keeps the rule that a read is a function of its version vector, so it is safe while
//! replicas run. That is why it never drops a block from a snapshot file: replicas that have
//! cached those rows would go on showing them, at the same version at which others do not.

mod finding;
mod rebuild;
mod reseal;
mod retire;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_bucket::format::Seal;
use tidemark_bucket::{Bucket, Key, Nonce, Versioned};

pub use self::finding::{Finding, LostWrites, Remedy};
use crate::verify::{History, Problem, Snapshot};
use crate::{Progress, Result};

/// Finds all damage and plans a remedy for each. Applies them only if `accept_loss`.
pub async fn repair(
    bucket: &Bucket,
    accept_loss: bool,
    progress: Arc<dyn Progress>,
) -> Result<Vec<Finding>> {
    if let Err(error) = bucket.manifest().await {
        let remedy = Remedy::Incurable("nothing else says which files make up the snapshot");
        return Ok(vec![Finding { problem: Problem::of(error)?, remedy, applied: false }]);
    }
    // The history comes first: it holds up the whole database, and the files take long to read.
    let mut findings: Vec<Finding> = Vec::new();
    loop {
        let history = History::check(bucket, &*progress).await?;
        let mut round = treat_all(bucket, &history, accept_loss, &findings).await?;
        // What lies behind a mended tide can be judged only now.
        let unblocked = round.iter().any(|it| it.applied && it.problem.key == history.walk.end());
        round.retain(|finding| finding.applied || !unblocked);
        findings.extend(round);
        if !unblocked {
            break;
        }
    }
    for (problem, lost) in Snapshot::check(bucket, &*progress).await?.damage {
        let remedy = match problem.key {
            Key::File(_) => Remedy::Salvage(lost),
            _ => Remedy::Incurable("it was written that way"),
        };
        findings.push(Finding { problem, remedy, applied: false });
    }
    Ok(findings)
}

/// Plans a remedy for each problem that no `earlier` finding has. Applies it if told to `act`.
async fn treat_all(
    bucket: &Bucket,
    history: &History,
    act: bool,
    earlier: &[Finding],
) -> Result<Vec<Finding>> {
    let (mut findings, mut retired) = (Vec::new(), BTreeSet::new());
    let is_new = |problem: &&Problem| earlier.iter().all(|done| done.problem.key != problem.key);
    let blocked = history.walk.damage.is_some();
    for problem in history.problems.iter().filter(is_new) {
        let (remedy, applied) = match problem.key {
            key if !problem.needed => mend_fence(bucket, key, act).await?,
            key if blocked && key == history.walk.end() => mend_tide(bucket, history, act).await?,
            _ if blocked => (Remedy::Later, false),
            // The finding that retires a log accounts for all its later slots.
            Key::Segment(slot) if retired.contains(&slot.log) => continue,
            Key::Segment(slot) => retire::retire(bucket, &history.walk, slot, act).await?,
            Key::Tide(_, tide) if tide > history.walk.head.tide => (Remedy::Unneeded, false),
            _ => (Remedy::Incurable("it was written that way"), false),
        };
        if let Remedy::Retire(lost) = &remedy {
            retired.insert(lost.log);
        }
        findings.push(Finding { problem: problem.clone(), remedy, applied });
    }
    Ok(findings)
}

/// Mends the slot at which the tides end.
async fn mend_tide(bucket: &Bucket, history: &History, act: bool) -> Result<(Remedy, bool)> {
    let key = history.walk.end();
    let old = bucket.get_versioned(key).await?;
    let damaged = old.as_ref().map_or(&[][..], |old| &old.value);
    let (remedy, bytes) = match reseal::successor(history, damaged) {
        Some(successor) => (Remedy::Reseal, Seal { successor }.encode(key)),
        None => match rebuild::rebuild(bucket, &history.walk, damaged).await? {
            Ok(bytes) => (Remedy::Rebuild, bytes),
            Err(why) => return Ok((Remedy::Incurable(why), false)),
        },
    };
    Ok((remedy, act && replace(bucket, key, old, bytes).await?))
}

/// Deals with an object on which the database no longer depends.
///
/// The sweeper takes it in its own time, unless it may be a seal. A seal must stay, and be readable
/// to the frozen owner that it fences off.
async fn mend_fence(bucket: &Bucket, key: Key, act: bool) -> Result<(Remedy, bool)> {
    let old = bucket.get_versioned(key).await?;
    let header = bucket.manifest().await?.value.header.clone();
    let seal = match key {
        Key::Segment(slot) if header.vector.is_retired(slot.log) => Seal::FINAL,
        // A reader that follows it finds a term without tides, and then the manifest.
        Key::Tide(_, tide) if tide <= header.tide => {
            Seal { successor: Nonce(bucket.env().random()) }
        }
        _ => return Ok((Remedy::Unneeded, false)),
    };
    if old.as_ref().is_none_or(|old| old.value.len() as u64 > Seal::SIZE) {
        return Ok((Remedy::Unneeded, false));
    }
    Ok((Remedy::Reseal, act && replace(bucket, key, old, seal.encode(key)).await?))
}

/// Puts `new` at `key` if that still holds `old`, and says whether `new` is there now.
async fn replace(
    bucket: &Bucket,
    key: Key,
    old: Option<Versioned<Bytes>>,
    new: Bytes,
) -> Result<bool> {
    let stored = match old {
        Some(old) => bucket.swap(key, new.clone(), &old.revision).await?.is_some(),
        None => bucket.create(key, new.clone()).await?,
    };
    // A refusal may be our own earlier attempt.
    Ok(stored || bucket.get(key).await? == Some(new))
}
