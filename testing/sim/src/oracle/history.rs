//! What it may cost when the bucket's contents are replaced.
//!
//! | The bucket is | May cost |
//! |---|---|
//! | Emptied and initialised again | The old database. Its processes must stop, and may change nothing in the new one. |
//! | Rolled back, with every process stopped | The writes that the backup lacks. |
//! | Rolled back under live processes | Those writes, and what the old processes save or delete before they stop. The oracle cannot follow this, so the scenario checks it from outside. |
//! | Given an older manifest, and nothing else | Nothing. It counts as a lost manifest. |
//!
//! In the first two cases every promise holds from then on for the processes that start
//! afterwards, whatever their disks hold. A session token of the lost history may be rejected.

use tidemark_replica::Session;
use tokio::time::Instant;

use super::{Oracle, Violation, ensure};
use crate::Request;
use crate::machine::Process;

#[derive(Clone, Copy, Default)]
pub(super) struct History {
    /// Processes with lower numbers started before the bucket's contents were last replaced.
    first_process: u64,
    /// When the backup was taken, if the bucket was rolled back to one.
    backed_up: Option<Instant>,
    /// Whether processes of two histories have been writing to one database.
    is_mixed: bool,
}

/// A session token, and where it came from.
#[derive(Clone, Copy)]
pub(crate) struct Token {
    pub session: Session,
    issued: Instant,
    /// The number of the process that issued it.
    issuer: u64,
}

impl Token {
    pub fn new(session: Session, issuer: &Process) -> Self {
        Self { session, issued: Instant::now(), issuer: issuer.number }
    }
}

impl Oracle {
    /// Continues from the state of `earlier`, which is a new oracle if the database is new.
    /// `first_process` is the number of the next process to start.
    pub fn replace_history(
        &mut self,
        earlier: Self,
        backed_up: Option<Instant>,
        first_process: u64,
    ) {
        let Self { mut sent, tally, damage_done, has_garbled_answers, clocks, .. } =
            std::mem::replace(self, earlier);
        for (id, write) in sent.iter_mut().enumerate() {
            write.counted = self.sent.get(id).and_then(|it| it.counted.clone());
            if write.counted.is_none() {
                self.forfeited.insert(id);
                write.is_rolled_back = true;
            }
        }
        (self.sent, self.tally, self.damage_done) = (sent, tally, damage_done);
        (self.clocks, self.has_garbled_answers) = (clocks, has_garbled_answers);
        self.history = History { first_process, backed_up, is_mixed: false };
    }

    /// Stops checking until the history is replaced again.
    pub fn suspend(&mut self) {
        self.history.is_mixed = true;
    }

    pub fn is_suspended(&self) -> bool {
        self.history.is_mixed
    }

    pub(super) fn was_replaced(&self) -> bool {
        self.history.first_process > 0
    }

    /// Whether `process` started before the bucket's contents were last replaced.
    pub fn is_outdated(&self, process: &Process) -> bool {
        process.number < self.history.first_process
    }

    /// Whether the promises hold for what `process` says and does.
    pub fn checks(&self, process: &Process) -> bool {
        !self.is_suspended() && !self.is_outdated(process)
    }

    /// Whether `token` may name something that the bucket no longer has.
    pub fn is_lost(&self, token: &Token) -> bool {
        let History { first_process, backed_up, .. } = self.history;
        token.issuer < first_process && Some(token.issued) >= backed_up
    }

    /// Checks that a `request` which has changed the database came from one of its own processes.
    pub fn check_writer(&self, process: &Process, request: &Request) -> Result<(), Violation> {
        let name = &process.name;
        ensure!(!self.is_outdated(process), History, "{name}, of the old history, did {request}");
        Ok(())
    }

    /// Records that `process` has stopped, because it believes that the bucket's history changed.
    pub fn halted(&mut self, process: &Process, why: &str) -> Result<(), Violation> {
        let allowed = !self.checks(process)
            || self.losses.manifest_was_lost
            || self.was_stopped_by_promotion(process);
        ensure!(allowed, History, "{} stopped for no good reason: {why}", process.name);
        self.tally.halts += 1;
        Ok(())
    }
}
