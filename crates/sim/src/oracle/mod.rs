//! The judge of every answer.
//!
//! The truth is *the first bytes ever stored in each slot*. Whatever lands there later, after a
//! sweep, is a ghost. From those bytes alone the oracle works out which writes count, what each
//! has seen, and which tide has which number. It keeps every operation with its whole causal past,
//! and shares no logic with the layers and joins that it checks.
//!
//! - `bucket` follows the logs, the tides and the manifest, and checks each as it is stored.
//! - `writes` holds each write that counts against what its client sent and was told.
//! - `keyed` does the same for the copies of a keyed write, and for proposals. `expiry` judges
//!   the reaper's deletes, and `clocks` holds every time against the true one.
//! - `rows` is the conflict rules, and `reads` checks answers by them.
//! - `losses` and `history` say what it may cost when the bucket loses an object, or all of them.

mod bucket;
mod clocks;
mod expiry;
mod history;
mod keyed;
mod losses;
mod promise;
mod reads;
mod rows;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Key, Nonce};
use tidemark_crdt::{LogId, RowKey};
use tokio::sync::Notify;

use self::bucket::{Log, TideSlot, TrueTide};
use self::clocks::Clocks;
use self::expiry::Purge;
use self::history::History;
pub(crate) use self::history::Token;
use self::keyed::Undecided;
use self::losses::Losses;
pub use self::promise::{Broken, Promise};
pub(crate) use self::promise::{bail, ensure};
pub(crate) use self::reads::{Asked, expect_digest};
use self::rows::Event;
use self::writes::Sent;
pub(crate) use self::writes::{WriteId, WriteSet};
use crate::machine::Process;

/// How much happened in a run. A simulator in which nothing does would pass, too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Writes reported saved.
    pub saved: u64,
    /// Writes reported refused.
    pub refused: u64,
    /// Writes that count, though their clients never heard so.
    pub saved_unknowingly: u64,
    /// Proposals that a tide accepted.
    pub accepted_proposals: u64,
    /// Proposals that a tide dropped.
    pub dropped_proposals: u64,
    /// Copies of keyed writes that were given another copy's answer.
    pub replayed: u64,
    /// Copies that were turned away because their key was too old.
    pub expired_keys: u64,
    /// Rows that a reaper deleted.
    pub expired_rows: u64,
    /// Answers to reads, and events of watches, that were checked.
    pub answers: u64,
    /// Those among them that were strong reads.
    pub strong_answers: u64,
    /// Tides.
    pub tides: u64,
    /// Terms of gathering.
    pub terms: u64,
    /// Epochs of compacting.
    pub epochs: u64,
    /// Manifests that were published in the middle of a merge.
    pub partial_merges: u64,
    /// Logs that were retired.
    pub retired_logs: u64,
    /// Objects that landed in a slot that had been swept.
    pub ghosts: u64,
    /// Requests that were over a partition's limit.
    pub throttled: u64,
    /// Objects that the bucket lost.
    pub lost_objects: u64,
    /// Those among them that `verify` had to name, and did.
    pub named_losses: u64,
    /// Remedies that `repair` applied.
    pub repairs: u64,
    /// Writes that were in a log which a loss ended early.
    pub forfeited: u64,
    /// Processes that stopped because the bucket's history was no longer theirs.
    pub halts: u64,
    /// Rollbacks under live processes after which `verify` found the database damaged.
    pub ruined: u64,
}

impl std::ops::AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.saved += other.saved;
        self.refused += other.refused;
        self.saved_unknowingly += other.saved_unknowingly;
        self.accepted_proposals += other.accepted_proposals;
        self.dropped_proposals += other.dropped_proposals;
        self.replayed += other.replayed;
        self.expired_keys += other.expired_keys;
        self.expired_rows += other.expired_rows;
        self.answers += other.answers;
        self.strong_answers += other.strong_answers;
        self.tides += other.tides;
        self.terms += other.terms;
        self.epochs += other.epochs;
        self.partial_merges += other.partial_merges;
        self.retired_logs += other.retired_logs;
        self.ghosts += other.ghosts;
        self.throttled += other.throttled;
        self.lost_objects += other.lost_objects;
        self.named_losses += other.named_losses;
        self.repairs += other.repairs;
        self.forfeited += other.forfeited;
        self.halts += other.halts;
        self.ruined += other.ruined;
    }
}

#[derive(Clone, Default)]
pub(crate) struct Oracle {
    /// Every write that a client has sent, by its id.
    sent: Vec<Sent>,
    /// The operations of the writes that count, each after all that it has seen.
    events: BTreeMap<RowKey, Vec<Event>>,
    logs: BTreeMap<LogId, Log>,
    undecided: Undecided,
    purges: Vec<Purge>,
    tide_slots: BTreeMap<Key, TideSlot>,
    /// From tide 1 on.
    tides: Vec<TrueTide>,
    /// The succession, ending in the term whose log holds the next tide.
    terms: Vec<Nonce>,
    manifest: Option<Arc<Manifest>>,
    /// The keys that have been deleted at some time.
    swept: BTreeSet<Key>,
    losses: Losses,
    history: History,
    pub clocks: Clocks,
    /// The writes that a loss or a rollback has taken away. No session is owed them any more.
    forfeited: WriteSet,
    /// Whether the simulator has damaged any bytes, so that `corrupt` is a fair answer.
    pub damage_done: bool,
    pub tally: Tally,
}

/// Holds the oracle, and stops the run at the first broken promise.
#[derive(Default)]
pub(crate) struct Referee {
    oracle: Mutex<Oracle>,
    broken: Mutex<Option<Broken>>,
    whistle: Notify,
}

impl Referee {
    pub fn oracle(&self) -> MutexGuard<'_, Oracle> {
        self.oracle.lock()
    }

    /// Returns what `check` does, unless it fails and so ends the run.
    pub fn check<T>(&self, check: impl FnOnce(&mut Oracle) -> Result<T, Broken>) -> Option<T> {
        let blow = |broken| {
            tracing::info!("BROKEN: {broken}");
            self.broken.lock().get_or_insert(broken);
            self.whistle.notify_one();
        };
        check(&mut self.oracle()).map_err(blow).ok()
    }

    /// As [`Self::check`], for something that `process` did. Does nothing if that is not judged.
    pub fn check_process<T>(
        &self,
        process: &Process,
        check: impl FnOnce(&mut Oracle) -> Result<T, Broken>,
    ) -> Option<T> {
        let is_judged = self.oracle().judges(process);
        is_judged.then(|| self.check(check)).flatten()
    }

    pub fn verdict(&self) -> Option<Broken> {
        self.broken.lock().clone()
    }

    /// Waits until there is a verdict.
    pub async fn whistle(&self) {
        self.whistle.notified().await;
    }
}
