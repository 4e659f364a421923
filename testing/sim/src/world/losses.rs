//! Losing objects, and checking that each loss is noticed and overcome.
//!
//! `oracle::losses` says what each kind of loss may cost.

use std::time::Duration;

use tidemark_admin::repair::{Finding, Remedy};
use tidemark_bucket::ObjectKey;

use super::{Node, World};
use crate::oracle::ensure;
use crate::{Damage, Promise, Violation, trace};

/// The sweeper lists the files at least once a minute.
const FILE_RESTORE_TIMEOUT: Duration = Duration::from_secs(70);

impl World {
    /// Makes the bucket lose `key`, if it is there.
    pub fn lose(&self, key: ObjectKey) {
        self.context.home().lose(key);
    }

    /// Damages `key` until a process stores it again.
    pub fn damage_for_good(&self, key: ObjectKey, damage: Damage) {
        self.context.oracle.lock().damaged_object(key);
        self.context.home().damage_for_good(key, damage);
    }

    /// Whether `key` is a snapshot file or a twin, and the bucket holds the same bytes for both.
    pub fn has_equal_twin(&self, key: ObjectKey) -> bool {
        self.context.home().has_equal_twin(key)
    }

    /// Checks that a running compactor stores every lost file again, and that `repair` overcomes
    /// the damage that no reader has met.
    pub async fn files_are_restored(&self) -> Result<(), Violation> {
        let is_file = |key: &ObjectKey| matches!(key, ObjectKey::File(_) | ObjectKey::FileTwin(_));
        let none_is_lost = || match self.needed_losses().into_iter().find(is_file) {
            Some(key) => Err(format!("{key} has not been stored again")),
            None => Ok(()),
        };
        self.within(FILE_RESTORE_TIMEOUT, Promise::Loss, none_is_lost).await?;
        let all_are_equal = || self.manifest().files().all(|it| self.has_equal_twin(it.key()));
        if !all_are_equal() {
            let findings = self.repair().await;
            ensure!(all_are_equal(), Loss, "repair leaves a damaged file: {findings:?}");
        }
        Ok(())
    }

    /// Whether `key` is in the bucket, and holds a seal.
    pub fn is_seal(&self, key: ObjectKey) -> bool {
        self.context.home().objects.lock().is_seal(key)
    }

    /// The size of the object at `key`.
    pub fn size_of(&self, key: ObjectKey) -> Option<u64> {
        self.context.home().objects.lock().size_of(key)
    }

    /// Whether the rest of the bucket shows that `key` was stored.
    pub fn is_attested(&self, key: ObjectKey) -> bool {
        let objects = self.context.home().objects.lock();
        self.context.oracle.lock().is_attested(key, &objects)
    }

    /// Whether the bucket would show that the tide `key` was stored, even without its copy.
    pub fn is_attested_by_later_copy(&self, key: ObjectKey) -> bool {
        let objects = self.context.home().objects.lock();
        self.context.oracle.lock().is_attested_by_later_copy(key, &objects)
    }

    /// The lost objects that a process might still have to read.
    pub fn needed_losses(&self) -> Vec<ObjectKey> {
        self.context.oracle.lock().needed_losses()
    }

    /// The needed lost objects that the bucket shows to have been stored.
    fn proven_losses(&self) -> Vec<ObjectKey> {
        let (mut losses, objects) = (self.needed_losses(), self.context.home().objects.lock());
        // Without the manifest, nothing says which other objects are needed.
        if losses.contains(&ObjectKey::Manifest) {
            losses = vec![ObjectKey::Manifest];
        }
        losses.retain(|&key| self.context.oracle.lock().is_proven(key, &objects));
        losses
    }

    /// Checks that `verify` names each lost object that is still needed, if the bucket shows that
    /// it was stored. Says whether `verify` ran to its end, as it need not while there are faults.
    pub async fn verify_names_losses(&self) -> Result<bool, Violation> {
        let evident = self.proven_losses();
        let Ok(problems) = self.verify().await else { return Ok(false) };
        // A damaged answer, or an earlier loss, can hide the objects that come after it.
        let is_blocked =
            problems.iter().any(|it| matches!(it.key, ObjectKey::Manifest | ObjectKey::Tide(..)));
        // The evidence of a segment may be its log's seal, which can be deleted while `verify`
        // runs.
        let still_proven = self.proven_losses();
        let keeps_evidence =
            |key| !matches!(key, ObjectKey::Segment(_)) || still_proven.contains(&key);
        let is_owed = |key: &ObjectKey| evident.contains(key) && keeps_evidence(*key);
        for key in self.needed_losses().into_iter().filter(is_owed) {
            let named = problems.iter().any(|problem| problem.key == key);
            let excused = is_blocked && self.context.home().fault_rates.lock().garbled > 0.0;
            ensure!(named || excused, Loss, "verify does not name {key}, but finds {problems:?}");
            self.context.oracle.lock().tally.named_losses += 1;
        }
        Ok(true)
    }

    /// Does what the runbook says about the losses that the processes cannot overcome by
    /// themselves: puts objects back, and runs `repair`. All faults must have ended.
    pub async fn recover_from_losses(&self) -> Result<(), Violation> {
        self.recover(None).await
    }

    /// As [`Self::recover_from_losses`], but a first `repair` is killed after this many `puts`.
    pub async fn recover_despite_interruption(&self, puts: u64) -> Result<(), Violation> {
        self.recover(Some(puts)).await
    }

    async fn recover(&self, interruption: Option<u64>) -> Result<(), Violation> {
        ensure!(self.verify_names_losses().await?, Loss, "verify fails on a healthy store");
        if let losses @ [_, _, ..] = &self.needed_losses()[..]
            && losses.contains(&ObjectKey::Manifest)
        {
            self.context.home().put_back(ObjectKey::Manifest);
            ensure!(self.verify_names_losses().await?, Loss, "verify fails on a healthy store");
            // `repair` must still overcome all the losses together.
            if self.is_attested(ObjectKey::Manifest) {
                self.lose(ObjectKey::Manifest);
            }
        }
        self.put_back_what_repair_cannot_rebuild().await;
        let needs_repair = |&key: &ObjectKey| match key {
            ObjectKey::Segment(at) => !self.newest_tide().vector.includes(at),
            ObjectKey::Tide(..) => !self.is_attested(key),
            ObjectKey::File(_) | ObjectKey::FileTwin(_) => false,
            _ => true,
        };
        let losses: Vec<_> = self.needed_losses().into_iter().filter(needs_repair).collect();
        if losses.is_empty() {
            return Ok(());
        }
        for key in &losses {
            let ObjectKey::Segment(at) = key else { continue };
            let can_rewrite = self.context.oracle.lock().can_rewrite(at.log);
            ensure!(!can_rewrite, Loss, "the owner of {key} is alive, and has not stored it again");
        }
        let mut may_have_rebuilt = false;
        if let Some(puts) = interruption {
            let plan = self.plan_repair().await.unwrap_or_default();
            may_have_rebuilt = plan.iter().any(|finding| finding.remedy == Remedy::Rebuild);
            self.interrupt_repair(puts).await;
        }
        let mut findings = self.repair().await;
        // A loss that the plan could not show, because it lay behind a lost tide, takes another run.
        if let Ok(first) = &mut findings
            && first.iter().any(|it| it.is_open() && it.remedy.loses_anything())
        {
            first.retain(|finding| finding.applied);
            findings = self.repair().await.map(|second| [first.clone(), second].concat());
        }
        let is_repaired = findings
            .as_ref()
            .is_ok_and(|findings| findings.iter().all(|finding| !finding.is_open()));
        ensure!(is_repaired, Loss, "repair does not overcome the loss of {losses:?}: {findings:?}");
        // A replica may still be reading parts of the lost tide, whose bytes were different.
        if may_have_rebuilt
            || findings.iter().flatten().any(|finding| finding.remedy == Remedy::Rebuild)
        {
            self.replicas.iter().for_each(Node::restart);
        }
        Ok(())
    }

    /// Checks that `verify` notices an old manifest, and that `repair` overcomes it with no loss.
    pub async fn recover_from_old_manifest(&self) -> Result<(), Violation> {
        let problems = self.verify().await;
        ensure!(problems.is_ok_and(|all| !all.is_empty()), Loss, "verify trusts an old manifest");
        let findings = self.repair().await;
        let is_free = |it: &Finding| !it.is_open() && !it.remedy.loses_anything();
        let is_repaired = findings.as_ref().is_ok_and(|all| all.iter().all(is_free));
        ensure!(is_repaired, Loss, "repair does not overcome an old manifest: {findings:?}");
        Ok(())
    }

    /// Puts back tides whose writes the other objects do not determine.
    async fn put_back_what_repair_cannot_rebuild(&self) {
        let plans = self.plan_repair().await.unwrap_or_default();
        for key in self.needed_losses() {
            let remedy = plans.iter().find(|it| it.problem.key == key).map(|it| &it.remedy);
            let gives_up = matches!(remedy, Some(Remedy::Truncate { .. } | Remedy::Blocked(_)));
            if matches!(key, ObjectKey::Tide(..)) && gives_up && !self.is_attested(key) {
                self.context.home().put_back(key);
            }
        }
    }

    /// Checks that every saved write that a loss has cost was reported. The liveness phase must
    /// have ended.
    pub fn nothing_was_lost_silently(&self) -> Result<(), Violation> {
        self.context.oracle.lock().check_losses(&trace::alarmed_keys())
    }
}
