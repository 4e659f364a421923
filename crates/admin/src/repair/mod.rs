//! Repair: lets a database that damage has stalled continue, and reports what is lost.
//!
//! | Object | Remedy | Cost |
//! |---|---|---|
//! | The manifest | `manifest`: put its newest copy back | Nothing |
//! | That copy | `manifest`: store it again | Nothing |
//! | Tides that the snapshot lacks | `tide`: put their copies back, or `rebuild` them from their cuts | Nothing |
//! | The copy of such a tide, or of a seal | `tide`: store it again | Nothing |
//! | A seal among those tides | `reseal`: find its successor again | Nothing |
//! | Tides that lack a cut or a segment too | `truncate` the chain, and gather the segments again | Some causal order, and proposals |
//! | A missing or corrupt segment that the next one carries | `carried`: store it again from there | Nothing |
//! | Any other such segment that no tide includes | `segment`: put an empty one in its place | Its own writes |
//! | A corrupt slot that may have held a seal | `retire` its log at the slot before | The writes from there on |
//! | A bad segment with no write behind it | The same | Its own writes |
//! | A segment that has seen lost tides | `segment`: lower its `seen` | Some causal order |
//! | Other objects of a lost history | Delete them | Writes of logs that never joined this one |
//! | The votes of a quorum | `places`: choose the newest manifest that has its files | Usually nothing |
//! | Anything that one place of a quorum has lost | `places`: store it there again | Nothing |
//! | A copy of a snapshot file | `files`: store another copy's bytes there | Nothing |
//! | Every copy of a snapshot file | None in place; export what is left | The rows in its bad blocks |
//!
//! A repair keeps the rule that a read is a function of its version vector, so it is safe while
//! replicas run. That is why it never drops a block from a snapshot file: replicas that have
//! cached those rows would go on showing them, at the same version at which others do not. Only
//! `truncate` gives a tide's number a new meaning, so it refuses while any process uses the old
//! one.
//!
//! Each loss is printed, and stored in the bucket, before it is applied.
//! A repair that finds more damage behind a repaired
//! tide gives up only what the plan had shown, and leaves the rest for another run.
//!
//! A log can change under any step. So the steps only keep a `ledger`, and what has become of each bad
//! segment is judged once, at the end, by `verdict`.

mod carried;
mod files;
mod finding;
mod flush;
mod ledger;
mod log_rest;
mod manifest;
mod owners;
mod places;
mod rebuild;
mod reports;
mod reseal;
mod retire;
mod round;
mod rows;
mod segment;
mod terms;
mod tide;
mod truncate;
mod verdict;

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Manifest;
use tidemark_crdt::TideNo;
use tokio::sync::OnceCell;

pub use self::finding::{Finding, LostWrites, Remedy};
use self::ledger::Ledger;
use self::reports::{announce, announce_in};
use crate::Store;
use crate::mirrors::tides_ahead;
use crate::store::is_due_to_move;
use crate::verify::{Damage, History, check_manifest};
use crate::walk::Walk;
use crate::{Error, Progress, Result};

/// How often the plan is made again because a log has changed. After that the operator is told.
const MAX_REPLANS: usize = 4;
const MAX_CONCURRENT_LOGS: usize = 16;

/// A remedy, and whether it was applied.
type Outcome = (Remedy, bool);

/// What the operator allows. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Consent {
    /// Nothing is changed.
    PlanOnly,
    /// The plan is carried out, unless it gives up intact tides whose segments are all there.
    AcceptLoss,
    /// The plan is carried out in any case.
    EndHistory,
}

impl From<bool> for Consent {
    fn from(accept_loss: bool) -> Self {
        if accept_loss { Self::AcceptLoss } else { Self::PlanOnly }
    }
}

/// Finds all damage and plans a remedy for each. Applies those that have the operator's `consent`.
pub async fn repair(
    store: impl Into<Store>,
    consent: impl Into<Consent>,
    progress: Arc<dyn Progress>,
) -> Result<Vec<Finding>> {
    let (store, consent) = (store.into().retrying(), consent.into());
    store.check_places().await?;
    let mut findings = Vec::new();
    if consent > Consent::PlanOnly {
        findings = places::give_up_silent_place(&store).await?;
    }
    findings.extend(repair_objects(store, consent, progress).await?);
    Ok(findings)
}

#[crate::boxed]
async fn repair_objects(
    store: Store,
    consent: Consent,
    progress: Arc<dyn Progress>,
) -> Result<Vec<Finding>> {
    let accept_loss = consent > Consent::PlanOnly;
    let mut findings: Vec<Finding> = Vec::new();
    let (mut shown, mut replans, ledger) = (None, 0, Ledger::default());
    let (store, problem) = &store.outside_replacement(|| check_manifest(store.clone())).await?;
    if let Some((problem, quorum)) = problem.clone().zip(store.quorum()) {
        findings
            .push(places::choose_manifest(store, quorum, problem, accept_loss, &*progress).await?);
        if !findings[0].applied {
            return Ok(findings);
        }
        // The plan could not show what is lost behind that manifest.
        shown = Some(BTreeSet::new());
    } else if let Some(problem) = problem.clone() {
        let ((remedy, _), restored) = manifest::restore_lost(store, false).await?;
        findings.push(Finding { problem, remedy, applied: false });
        let Some(restored) = restored else { return Ok(findings) };
        let (behind, keys) = plan_behind(store, restored, &*progress).await?;
        if !accept_loss {
            findings.extend(behind);
            return Ok(findings);
        }
        (findings[0].remedy, findings[0].applied) = manifest::restore_lost(store, true).await?.0;
        if !findings[0].applied {
            return Ok(findings);
        }
        shown = Some(keys);
    }
    // The history comes first: damage there stalls the whole database, and the files take long to
    // read.
    loop {
        let mirrored = match store.quorum() {
            Some(_) => Vec::new(),
            None => tides_ahead(store.places(), &*store.manifest().await?).await,
        };
        let check = || History::check_after(store, None, mirrored.clone(), &*progress);
        let history = store.outside_replacement(check).await?;
        if let Some(finding) =
            manifest::restore_later(store, &history, accept_loss, &*progress).await?
        {
            let is_restored = finding.applied;
            findings.push(finding);
            if !is_restored {
                return Ok(findings);
            }
            // The plan could not show what is lost behind the restored manifest.
            shown.get_or_insert_default();
            continue;
        }
        let round = Round::new(store, &history, &ledger, consent, &findings, &*progress);
        let mut round = Round { shown: shown.as_ref(), ..round }.repair_all(&findings).await?;
        shown.get_or_insert_with(|| shown_by(&round, &history));
        // What lies after a repaired tide can be judged only now.
        let unblocked = round.iter().any(|it| it.applied && it.problem.key == history.walk.end());
        let is_outdated = round.iter().any(|it| it.remedy == retire::HAS_NEW_WRITES);
        let is_repeated = unblocked || (is_outdated && replans < MAX_REPLANS);
        replans += usize::from(is_outdated);
        round.retain(|finding| finding.applied || !is_repeated);
        findings.extend(round);
        if !is_repeated {
            if let Some(finding) = manifest::restore_copy(store, &history, accept_loss).await? {
                findings.retain(|it| it.problem.key != finding.problem.key || it.applied);
                findings.push(finding);
            }
            let restored = match places::restore_places(store, &history, accept_loss).await {
                // This step gives nothing up, so it may be repeated without a new plan.
                Err(Error::Bucket(error)) if is_due_to_move(&error) => {
                    let again = || async {
                        places::restore_places(store, &check().await?, accept_loss).await
                    };
                    Box::pin(store.outside_replacement(again)).await
                }
                restored => restored,
            };
            findings.extend(restored?);
            break;
        }
    }
    settle(&mut findings, &ledger, store, &*progress).await?;
    findings.extend(files::restore_files(store, accept_loss, &*progress).await?);
    let database = store.home().database().await?;
    findings.iter_mut().for_each(|finding| finding.problem.database = Some(database));
    if accept_loss {
        reports::conclude(store, &ledger, &findings).await?;
    }
    Ok(findings)
}

/// Replaces what the steps have said about the slots in `ledger` by the verdict on them.
async fn settle(
    findings: &mut Vec<Finding>,
    ledger: &Ledger,
    store: &Store,
    progress: &dyn Progress,
) -> Result<()> {
    let mut verdicts = verdict::judge(store, ledger).await?;
    // Nothing is settled from a slot on that still stops its log.
    let is_undecided = |verdict: &Finding| {
        findings.iter().filter(|it| it.is_open()).any(|open| {
            match (open.problem.key, verdict.problem.key) {
                (ObjectKey::Segment(open), ObjectKey::Segment(slot)) => {
                    open.log == slot.log && open.seq <= slot.seq
                }
                _ => false,
            }
        })
    };
    verdicts.retain(|it| {
        matches!(it.remedy, Remedy::Skip { .. } | Remedy::Retire(_)) || !is_undecided(it)
    });
    for verdict in &mut verdicts {
        verdict.problem.database = Some(store.home().database().await?);
        if verdict.applied && findings.iter().all(|it| it.remedy != verdict.remedy) {
            announce_in(ledger, store, progress, verdict).await?;
        }
    }
    let is_judged = |it: &Finding| !it.is_open() && ledger.has(it.problem.key);
    let at = findings.iter().position(is_judged).unwrap_or(findings.len());
    findings.retain(|it| !is_judged(it));
    findings.splice(at..at, verdicts);
    Ok(())
}

/// The plan for the history behind a lost manifest, once `restored` has taken its place, and the
/// objects whose loss that plan shows.
async fn plan_behind(
    store: &Store,
    restored: Manifest,
    progress: &dyn Progress,
) -> Result<(Vec<Finding>, BTreeSet<ObjectKey>)> {
    let (database, mirrored) = (restored.database, tides_ahead(store.places(), &restored).await);
    let store = &Store::from(&store.home().for_database(database));
    let mut history =
        History::check_after(store, Some(Arc::new(restored)), mirrored, progress).await?;
    history.problems.retain(|problem| problem.needed || problem.damage == Damage::Foreign);
    let ledger = Ledger::default();
    let mut plan = Round::new(store, &history, &ledger, Consent::PlanOnly, &[], progress)
        .repair_all(&[])
        .await?;
    plan.iter_mut().for_each(|finding| finding.problem.database = Some(database));
    let shown = shown_by(&plan, &history);
    Ok((plan, shown))
}

/// The objects whose loss the `plan` for `history` shows.
fn shown_by(plan: &[Finding], history: &History) -> BTreeSet<ObjectKey> {
    let named = plan.iter().filter(|it| it.remedy.loses_anything()).map(|it| &it.problem);
    // One finding stands for several slots of a log.
    let holes = history.problems.iter().filter(|it| {
        let next_log = history.walk.head.vector.next_log;
        matches!(it.key, ObjectKey::Segment(slot) if slot.log < next_log)
            && it.needed
            && it.damage != Damage::Foreign
    });
    named.chain(holes).map(|problem| problem.key).collect()
}

/// One pass over the problems of a [`History`].
struct Round<'a> {
    store: &'a Store,
    history: &'a History,
    ledger: &'a Ledger,
    /// Whether to apply the remedies.
    act: bool,
    consent: Consent,
    /// The objects that may be given up, unless this round's own plan is the one that is shown.
    shown: Option<&'a BTreeSet<ObjectKey>>,
    progress: &'a dyn Progress,
    /// The tide after which an earlier round has truncated the chain.
    truncated_at: Option<TideNo>,
    /// What the next round will give up, once this one has rebuilt the tides before it.
    foreseen: OnceCell<Finding>,
    /// The result of [`Self::flushed`].
    flushed: OnceCell<Walk>,
    /// What [`Self::wait_for_owner`] has found, for all logs at once.
    waited: OnceCell<owners::Waited>,
}
