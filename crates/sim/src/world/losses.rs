//! Losing objects, and demanding that each loss is noticed and overcome.
//!
//! `oracle::losses` says what each kind of loss may cost.

use tidemark_bucket::Key;

use super::World;
use crate::oracle::ensure;
use crate::{Broken, trace};

impl World {
    /// Makes the bucket lose `key`, if it is there.
    pub fn lose(&self, key: Key) {
        self.stage.network.lose(key);
    }

    /// Whether `key` is in the bucket, and holds a seal.
    pub fn is_seal(&self, key: Key) -> bool {
        self.stage.network.objects.lock().is_seal(key)
    }

    /// Whether the rest of the bucket shows that `key` was stored.
    pub fn is_attested(&self, key: Key) -> bool {
        let objects = self.stage.network.objects.lock();
        self.stage.referee.oracle().is_attested(key, &objects)
    }

    /// Whether the bucket would show that the tide `key` was stored, even without its copy.
    pub fn is_attested_by_later_copy(&self, key: Key) -> bool {
        let objects = self.stage.network.objects.lock();
        self.stage.referee.oracle().is_attested_by_later_copy(key, &objects)
    }

    /// The lost objects that a process might still have to read.
    pub fn needed_losses(&self) -> Vec<Key> {
        self.stage.referee.oracle().needed_losses()
    }

    /// Demands that `verify` names each lost object that is still needed, if the bucket shows that
    /// it was stored. Says whether `verify` ran to its end, as it need not while there are faults.
    pub async fn verify_names_losses(&self) -> Result<bool, Broken> {
        let mut evident = self.needed_losses();
        evident.retain(|&key| self.is_attested(key) || self.is_attested_by_later_copy(key));
        let Ok(problems) = self.verify().await else { return Ok(false) };
        // A damaged answer, or an earlier loss, can hide the objects that come after it.
        let is_blocked = problems.iter().any(|it| matches!(it.key, Key::Manifest | Key::Tide(..)));
        for key in self.needed_losses().into_iter().filter(|key| evident.contains(key)) {
            let named = problems.iter().any(|problem| problem.key == key);
            let excused = is_blocked && self.stage.network.weather.lock().garbled > 0.0;
            ensure!(named || excused, Loss, "verify does not name {key}, but finds {problems:?}");
            self.stage.referee.oracle().tally.named_losses += 1;
        }
        Ok(true)
    }

    /// Does what the runbook says about the losses that the processes cannot overcome by
    /// themselves: puts snapshot files back, and runs `repair`. All faults must have ended.
    pub async fn recover_from_losses(&self) -> Result<(), Broken> {
        ensure!(self.verify_names_losses().await?, Loss, "verify fails on a healthy store");
        self.stage.network.put_back_lost_files();
        let needs_repair = |&key: &Key| match key {
            Key::Segment(at) => !self.newest_tide().vector.includes(at),
            Key::Tide(..) => !self.is_attested(key),
            _ => true,
        };
        let losses: Vec<_> = self.needed_losses().into_iter().filter(needs_repair).collect();
        if losses.is_empty() {
            return Ok(());
        }
        for key in &losses {
            let Key::Segment(at) = key else { continue };
            let can_rewrite = self.stage.referee.oracle().can_rewrite(at.log);
            ensure!(!can_rewrite, Loss, "the owner of {key} is alive, and has not stored it again");
        }
        let findings = self.repair().await;
        let is_cured = findings
            .as_ref()
            .is_ok_and(|findings| findings.iter().all(|finding| !finding.is_open()));
        ensure!(is_cured, Loss, "repair does not overcome the loss of {losses:?}: {findings:?}");
        Ok(())
    }

    /// Demands that every saved write that a loss has cost was reported. Logs must have settled.
    pub fn nothing_was_lost_silently(&self) -> Result<(), Broken> {
        self.stage.referee.oracle().check_losses(&trace::alarmed_keys())
    }
}
