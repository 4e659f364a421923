//! The reports of losses in the bucket.
//!
//! A loss is stored as a plan before it is applied, since the repair may not get to its end. At the
//! end, each report is stored again, and begins with what has become of its plan.

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::{Nonce, ObjectKey, Prefix};
use tidemark_crdt::LogId;

use super::ledger::Ledger;
use super::{Finding, LostWrites, Remedy};
use crate::{Progress, Result, Store};

const MAX_CONCURRENT_REPORTS: usize = 32;
const WITHDRAWN: &str = "A repair has withdrawn this plan. It has cost nothing.\n";

/// Tells the operator what is about to be lost. The text is stored in the bucket too, since the output
/// may be lost with the operator's machine.
pub(super) async fn announce(
    store: &Store,
    progress: &dyn Progress,
    finding: &Finding,
) -> Result<ObjectKey> {
    let (text, key) = (finding.to_string(), ObjectKey::LossReport(Nonce(store.env().random())));
    progress.announce(&text);
    store.put(key, format!("{text}\n").into()).await?;
    Ok(key)
}

/// As [`announce`], for a finding that may be about a log.
pub(super) async fn announce_in(
    ledger: &Ledger,
    store: &Store,
    progress: &dyn Progress,
    finding: &Finding,
) -> Result<()> {
    let report = announce(store, progress, finding).await?;
    ledger.reports.lock().insert(report, finding.clone());
    // An owner that returns looks for this before it calls a write saved.
    if let Remedy::Skip { log, .. }
    | Remedy::Retire(LostWrites { log, .. })
    | Remedy::Unknown(LostWrites { log, .. }) = finding.remedy
    {
        let key = ObjectKey::last_loss_of(log);
        ledger.reports.lock().insert(key, finding.clone());
        store.put(key, format!("{finding}\n").into()).await?;
    }
    Ok(())
}

/// Makes the reports agree with the `findings` of a repair that has ended.
pub(super) async fn conclude(store: &Store, ledger: &Ledger, findings: &[Finding]) -> Result<()> {
    let ours = ledger.reports.lock().clone();
    let texts = ours.iter().filter_map(|(&key, plan)| Some((key, final_text(plan, findings)?)));
    let puts = Vec::from_iter(texts.map(|(key, text)| store.put(key, text.into())));
    stream::iter(puts).buffer_unordered(MAX_CONCURRENT_REPORTS).try_collect::<()>().await?;

    let listed = store.list(Prefix::Copies).await?.into_iter().map(|it| it.key);
    let others =
        listed.filter(|it| matches!(it, ObjectKey::LossReport(_)) && !ours.contains_key(it));
    let checks = Vec::from_iter(others.map(|key| withdraw_unless_begun(store, key)));
    stream::iter(checks).buffer_unordered(MAX_CONCURRENT_REPORTS).try_collect().await
}

/// There is none while the damage is open. Some of the `plan` may then have been applied, and the
/// next repair goes on with it.
fn final_text(plan: &Finding, findings: &[Finding]) -> Option<String> {
    let about = || findings.iter().filter(|it| is_same_subject(it.problem.key, plan.problem.key));
    if about().any(Finding::is_open) {
        return None;
    }
    let losses = about().filter(|it| it.remedy.loses_anything());
    let lost = Vec::from_iter(losses.map(|it| format!("{it}\n"))).concat();
    let outcome = if lost.is_empty() { WITHDRAWN } else { &lost };
    Some(format!("{outcome}\nThis was announced:\n{plan}\n"))
}

/// The slots of one log are judged together.
fn is_same_subject(one: ObjectKey, other: ObjectKey) -> bool {
    match (one, other) {
        (ObjectKey::Segment(one), ObjectKey::Segment(other)) => one.log == other.log,
        _ => one == other,
    }
}

/// Withdraws another repair's plan for a log, if that repair has not got as far as the key that the
/// owner looks for. It has then changed nothing.
async fn withdraw_unless_begun(store: &Store, report: ObjectKey) -> Result<()> {
    let Some(text) = store.get(report).await? else { return Ok(()) };
    let Some(log) = planned_log(&String::from_utf8_lossy(&text)) else { return Ok(()) };
    let key = ObjectKey::last_loss_of(log);
    if store.head(key).await?.is_none() {
        store.put(report, WITHDRAWN.into()).await?;
        // The operator's policy need not allow this.
        store.delete(&[report]).await.ok();
        // That repair may still be running.
        if store.head(key).await?.is_some() {
            store.put(report, text).await?;
        }
    }
    Ok(())
}

/// The log of a report that plans [`Remedy::Skip`] or [`Remedy::Retire`].
fn planned_log(report: &str) -> Option<LogId> {
    let (loss, _) = report.split_once("\n  Plan: ")?;
    let line = loss.lines().find(|line| line.starts_with("  Lost: "))?;
    line.split_once(" of log ")?.1.split_once(", from ")?.0.parse().ok()
}
