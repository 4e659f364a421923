//! One pass over the problems of a history: chooses the remedy for each, and applies it.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::ObjectKey;
use tokio::sync::OnceCell;

use super::ledger::Ledger;
use super::rows::Written;
use super::{Consent, Finding, MAX_CONCURRENT_LOGS, Outcome, Remedy, Round, announce_in};
use crate::verify::{Damage, History, Problem};
use crate::{Progress, Result, Store};

impl<'a> Round<'a> {
    pub(super) fn new(
        store: &'a Store,
        history: &'a History,
        ledger: &'a Ledger,
        consent: Consent,
        earlier: &[Finding],
        progress: &'a dyn Progress,
    ) -> Self {
        let truncated_at = earlier.iter().find_map(|finding| match finding.remedy {
            Remedy::Truncate { after, .. } => Some(after),
            _ => None,
        });
        let (flushed, waited) = (OnceCell::new(), OnceCell::new());
        Self {
            store,
            history,
            ledger,
            act: consent > Consent::PlanOnly,
            consent,
            shown: None,
            progress,
            truncated_at,
            foreseen: OnceCell::new(),
            flushed,
            waited,
        }
    }

    /// Whether to apply a remedy that loses something, for the problem at `key`.
    pub(super) fn may_give_up(&self, key: ObjectKey) -> bool {
        let walk = &self.history.walk;
        // The plan to truncate covers what that leaves of the old history.
        let is_shown = self.shown.is_none_or(|shown| shown.contains(&key))
            || (self.truncated_at.is_some() && self.problem(key).damage == Damage::Foreign);
        self.act && is_shown && (walk.damage.is_none() || key == walk.end())
    }

    pub(super) async fn announce(&self, key: ObjectKey, remedy: &Remedy) -> Result<()> {
        let database = Some(self.history.walk.manifest.database);
        let problem = Problem { database, ..self.problem(key).clone() };
        let finding = Finding { problem, remedy: remedy.clone(), applied: false };
        announce_in(self.ledger, self.store, self.progress, &finding).await
    }

    pub(super) fn problem(&self, key: ObjectKey) -> &Problem {
        let found = self.history.problems.iter().find(|problem| problem.key == key);
        found.expect("each remedy is for a problem")
    }

    /// Plans a remedy for each problem that no `earlier` finding has, and applies it if told to.
    pub(super) async fn repair_all(&self, earlier: &[Finding]) -> Result<Vec<Finding>> {
        let History { walk, problems, .. } = self.history;
        let mut handled: BTreeSet<_> = earlier.iter().map(|done| done.problem.key).collect();
        let log_of = |problem: &Problem| match problem.key {
            ObjectKey::Segment(slot) if slot.log < walk.head.vector.next_log => Some(slot.log),
            _ => None,
        };
        let mut findings = Vec::new();
        for part in problems.chunk_by(|a, b| log_of(a).is_some() == log_of(b).is_some()) {
            if log_of(&part[0]).is_none() {
                findings.extend(self.repair_in_order(part, &mut handled).await?);
                continue;
            }
            // A log takes dozens of round trips, and no log's remedies depend on another's.
            let mut logs = Vec::new();
            for log in part.chunk_by(|a, b| log_of(a) == log_of(b)) {
                let mut done = BTreeSet::from_iter(
                    log.iter().map(|it| it.key).filter(|it| handled.contains(it)),
                );
                logs.push(Box::pin(async move { self.repair_in_order(log, &mut done).await }));
            }
            findings.extend(stream::iter(logs).buffered(MAX_CONCURRENT_LOGS).try_concat().await?);
        }
        if let Some(foreseen) = self.foreseen.get() {
            findings.retain(|it| it.problem.key != foreseen.problem.key);
            findings.push(foreseen.clone());
        }
        Ok(findings)
    }

    /// The same for `problems`, one after the other. Adds each to `handled`, and skips those in it.
    async fn repair_in_order(
        &self,
        problems: &[Problem],
        handled: &mut BTreeSet<ObjectKey>,
    ) -> Result<Vec<Finding>> {
        let walk = &self.history.walk;
        let (mut findings, blocked) = (Vec::new(), walk.damage.is_some());
        let mut carried = Vec::new();
        for problem @ Problem { key, damage, needed, .. } in problems {
            if !handled.insert(*key) {
                continue;
            }
            if let Some(slot) = self.carried_slot(problem).await? {
                carried.push((problem, slot));
                continue;
            }
            let (remedy, applied) = match *key {
                _ if !needed && *damage != Damage::Foreign => self.repair_unneeded(problem).await?,
                key if blocked && key == walk.end() => self.repair_tide().await?,
                ObjectKey::Segment(slot)
                    if blocked
                        && *damage != Damage::Foreign
                        && slot.log < walk.head.vector.next_log =>
                {
                    let (remedy, _) = self.repair_segment(slot, damage, handled).await?;
                    (Remedy::AtRisk(Box::new(remedy)), false)
                }
                _ if blocked => (Remedy::Later, false),
                ObjectKey::Segment(slot) if slot.log < walk.head.vector.next_log => {
                    self.repair_segment(slot, damage, handled).await?
                }
                _ if *damage == Damage::Foreign => self.discard_foreign(*key, handled).await?,
                _ => (Remedy::Unrepairable("it was written that way"), false),
            };
            findings.push(Finding { problem: problem.clone(), remedy, applied });
        }
        for (problem, slot) in carried {
            let (remedy, applied) = self.restore_carried(slot).await?;
            findings.push(Finding { problem: problem.clone(), remedy, applied });
        }
        Ok(findings)
    }

    /// Deletes every object of another history that is not in a log of this one, from `first` on.
    async fn discard_foreign(
        &self,
        first: ObjectKey,
        handled: &mut BTreeSet<ObjectKey>,
    ) -> Result<Outcome> {
        let History { walk, problems, .. } = self.history;
        let keys: Vec<_> = (problems.iter().filter(|problem| problem.damage == Damage::Foreign))
            .map(|problem| problem.key)
            .filter(
                |key| !matches!(key, ObjectKey::Segment(at) if at.log < walk.head.vector.next_log),
            )
            .collect();
        let Written { writes, rows, .. } = self.written_in(keys.clone(), &walk.head.vector).await?;
        let has_snapshot = keys
            .iter()
            .any(|key| matches!(key, ObjectKey::ManifestCopy(_) | ObjectKey::GenerationMark(_)));
        // A mark and its orphan name the same loss.
        let marks = BTreeSet::from_iter(keys.iter().filter_map(|key| match key {
            ObjectKey::SavedMark(log) => {
                Some((*log, self.history.marks.get(log).map(|it| it.saved)))
            }
            ObjectKey::OrphanMark(log, saved, _) => Some((*log, Some(*saved))),
            _ => None,
        }));
        let marks = Vec::from_iter(marks);
        let remedy = Remedy::Discard { objects: keys.len(), writes, rows, has_snapshot, marks };
        let act = self.may_give_up(first);
        if act {
            self.announce(first, &remedy).await?;
            self.store.delete(&keys).await?;
        }
        handled.extend(keys);
        Ok((remedy, act))
    }
}
