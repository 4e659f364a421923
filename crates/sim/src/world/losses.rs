//! Losing objects, and demanding that each loss is noticed and overcome.
//!
//! `oracle::losses` says what each kind of loss may cost.

use tidemark_admin::repair::Remedy;
use tidemark_bucket::Key;

use super::{Node, World};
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

    /// Those of them that the bucket shows to have been stored.
    fn proven_losses(&self) -> Vec<Key> {
        let (mut losses, objects) = (self.needed_losses(), self.stage.network.objects.lock());
        // Without the manifest, nothing says which other objects are needed.
        if losses.contains(&Key::Manifest) {
            losses = vec![Key::Manifest];
        }
        losses.retain(|&key| self.stage.referee.oracle().is_proven(key, &objects));
        losses
    }

    /// Demands that `verify` names each lost object that is still needed, if the bucket shows that
    /// it was stored. Says whether `verify` ran to its end, as it need not while there are faults.
    pub async fn verify_names_losses(&self) -> Result<bool, Broken> {
        let evident = self.proven_losses();
        let Ok(problems) = self.verify().await else { return Ok(false) };
        // A damaged answer, or an earlier loss, can hide the objects that come after it.
        let is_blocked = problems.iter().any(|it| matches!(it.key, Key::Manifest | Key::Tide(..)));
        // The evidence of a segment may be its log's seal, which can be deleted while `verify` runs.
        let still_proven = self.proven_losses();
        let keeps_evidence = |key| !matches!(key, Key::Segment(_)) || still_proven.contains(&key);
        let is_owed = |key: &Key| evident.contains(key) && keeps_evidence(*key);
        for key in self.needed_losses().into_iter().filter(is_owed) {
            let named = problems.iter().any(|problem| problem.key == key);
            let excused = is_blocked && self.stage.network.weather.lock().garbled > 0.0;
            ensure!(named || excused, Loss, "verify does not name {key}, but finds {problems:?}");
            self.stage.referee.oracle().tally.named_losses += 1;
        }
        Ok(true)
    }

    /// Does what the runbook says about the losses that the processes cannot overcome by
    /// themselves: puts objects back, and runs `repair`. All faults must have ended.
    pub async fn recover_from_losses(&self) -> Result<(), Broken> {
        ensure!(self.verify_names_losses().await?, Loss, "verify fails on a healthy store");
        if let losses @ [_, _, ..] = &self.needed_losses()[..]
            && losses.contains(&Key::Manifest)
        {
            self.stage.network.put_back(Key::Manifest);
            ensure!(self.verify_names_losses().await?, Loss, "verify fails on a healthy store");
            // `repair` must still overcome all the losses together.
            if self.is_attested(Key::Manifest) {
                self.lose(Key::Manifest);
            }
        }
        self.put_back_what_repair_cannot_rebuild().await;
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
        // A replica may still be reading parts of the lost tide, whose bytes were different.
        if findings.iter().flatten().any(|finding| finding.remedy == Remedy::Rebuild) {
            self.replicas.iter().for_each(Node::restart);
        }
        Ok(())
    }

    /// That is a snapshot file, or a tide whose writes the other objects do not determine.
    async fn put_back_what_repair_cannot_rebuild(&self) {
        let plans = self.plan_repair().await.unwrap_or_default();
        for key in self.needed_losses() {
            let remedy = plans.iter().find(|it| it.problem.key == key).map(|it| &it.remedy);
            let gives_up = matches!(remedy, Some(Remedy::Truncate { .. } | Remedy::Blocked(_)));
            match key {
                Key::File(_) => self.stage.network.put_back(key),
                Key::Tide(..) if gives_up && !self.is_attested(key) => {
                    self.stage.network.put_back(key)
                }
                _ => {}
            }
        }
    }

    /// Demands that every saved write that a loss has cost was reported. Logs must have settled.
    pub fn nothing_was_lost_silently(&self) -> Result<(), Broken> {
        self.stage.referee.oracle().check_losses(&trace::alarmed_keys())
    }
}
