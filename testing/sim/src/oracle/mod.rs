//! The test oracle: a naive reference model, against which every answer is checked.
//!
//! The truth is *the first bytes ever stored in each slot*. A late PUT that lands there after a
//! sweep does not count. From those bytes alone the oracle works out which writes count, what each
//! has seen, and which tide has which number. It keeps every operation with its whole causal past,
//! and shares no logic with the layers and joins that it checks.
//!
//! - `bucket` follows the logs, the tides and the manifest, and checks each as it is stored.
//! - `writes` checks each write that counts against what its client sent and was told.
//! - `keyed` does the same for the attempts of a keyed write and for proposals, and `receipts`
//!   checks how long keys are remembered. `expiry` checks the reaper's deletes, and `clocks`
//!   compares clocks and timestamps with the true time.
//! - `conditions` checks that conditional writes are linearizable.
//! - `rows` is the conflict rules, and `reads` and `queries` check answers by them.
//! - `losses` and `history` say what it may cost when the bucket loses an object, or all of them.
//! - `pins` checks what the history keeps.
//! - `mirrors` checks what is stored in the other buckets, and `promotion` follows the home to one.
//! - `quorum` takes the place of both, and of most of `bucket`, if the buckets are a quorum.

mod bucket;
mod clocks;
mod conditions;
mod expiry;
mod history;
mod keyed;
mod losses;
mod mirrors;
mod moves;
mod pins;
mod promise;
mod promotion;
mod queries;
mod quorum;
mod reads;
mod receipts;
mod rows;
mod waiting;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Nonce, ObjectKey};
use tidemark_crdt::{LogId, RowKey};
use tokio::sync::Notify;

use self::bucket::{Log, TideSlot, TrueTide};
use self::clocks::Clocks;
pub(crate) use self::clocks::ENDED_LOG_TTL;
use self::expiry::Purge;
use self::history::History;
pub(crate) use self::history::Token;
use self::keyed::Undecided;
use self::losses::Losses;
pub(crate) use self::mirrors::MirrorOracle;
pub use self::promise::{Promise, Violation};
pub(crate) use self::promise::{bail, ensure};
pub(crate) use self::queries::{first_page, is_same_value, is_selected};
pub(crate) use self::reads::{Asked, expect_digest};
pub(crate) use self::receipts::Arrival;
use self::rows::Event;
use self::writes::Sent;
pub(crate) use self::writes::{WriteId, WriteSet};
use crate::machine::Process;

/// Coverage counters for a run. Tests assert on them, since a run in which nothing happens would
/// pass too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Writes reported saved.
    pub saved: u64,
    /// Writes reported refused.
    pub refused: u64,
    /// Writes that count, though their clients were never told so.
    pub saved_unknowingly: u64,
    /// Proposals that a tide accepted.
    pub accepted_proposals: u64,
    /// Proposals that a tide dropped.
    pub dropped_proposals: u64,
    /// Conditional writes that were saved.
    pub true_conditions: u64,
    /// Conditional writes whose receipts say that a condition was false.
    pub false_conditions: u64,
    /// Attempts of keyed writes that were given another attempt's answer.
    pub replayed: u64,
    /// Attempts that were rejected because their key was too old.
    pub expired_keys: u64,
    /// Plain keys that counted again, after their receipts had expired.
    pub reused_keys: u64,
    /// Tides that had another `remember` than the tide before.
    pub remember_changes: u64,
    /// Rows that a reaper deleted.
    pub expired_rows: u64,
    /// Answers to reads, and events of watches, that were checked.
    pub answers: u64,
    /// Checked answers to strong reads.
    pub strong_answers: u64,
    /// Rows in checked answers to queries.
    pub queried_rows: u64,
    /// Rows that sums and groups have covered.
    pub summed_rows: u64,
    /// Changes that live queries have told of.
    pub live_changes: u64,
    /// Tides.
    pub tides: u64,
    /// Gatherers' terms.
    pub terms: u64,
    /// Compactors' epochs.
    pub epochs: u64,
    /// Manifests that were published in the middle of a merge.
    pub partial_merges: u64,
    /// Pins that a manifest listed.
    pub pins: u64,
    /// Restores whose rows were checked.
    pub restores: u64,
    /// Mirrors that became the home.
    pub promotions: u64,
    /// Logs that were retired.
    pub retired_logs: u64,
    /// Objects that landed in a slot that had been swept.
    pub late_puts: u64,
    /// Requests that were over a partition's limit.
    pub throttled: u64,
    /// Objects that the bucket lost.
    pub lost_objects: u64,
    /// Lost objects that `verify` had to name, and did.
    pub named_losses: u64,
    /// Remedies that `repair` applied.
    pub repairs: u64,
    /// Writes that were in a log which a loss ended early.
    pub forfeited: u64,
    /// Processes that stopped because the bucket's history was no longer theirs.
    pub halts: u64,
    /// Rollbacks under live processes after which `verify` found the database damaged.
    pub damaged_by_rollback: u64,
}

impl std::ops::AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.saved += other.saved;
        self.refused += other.refused;
        self.saved_unknowingly += other.saved_unknowingly;
        self.accepted_proposals += other.accepted_proposals;
        self.dropped_proposals += other.dropped_proposals;
        self.true_conditions += other.true_conditions;
        self.false_conditions += other.false_conditions;
        self.replayed += other.replayed;
        self.expired_keys += other.expired_keys;
        self.reused_keys += other.reused_keys;
        self.remember_changes += other.remember_changes;
        self.expired_rows += other.expired_rows;
        self.answers += other.answers;
        self.strong_answers += other.strong_answers;
        self.queried_rows += other.queried_rows;
        self.summed_rows += other.summed_rows;
        self.live_changes += other.live_changes;
        self.tides += other.tides;
        self.terms += other.terms;
        self.epochs += other.epochs;
        self.partial_merges += other.partial_merges;
        self.pins += other.pins;
        self.restores += other.restores;
        self.promotions += other.promotions;
        self.retired_logs += other.retired_logs;
        self.late_puts += other.late_puts;
        self.throttled += other.throttled;
        self.lost_objects += other.lost_objects;
        self.named_losses += other.named_losses;
        self.repairs += other.repairs;
        self.forfeited += other.forfeited;
        self.halts += other.halts;
        self.damaged_by_rollback += other.damaged_by_rollback;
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
    tide_slots: BTreeMap<ObjectKey, TideSlot>,
    /// Every tide, from tide 1 on.
    tides: Vec<TrueTide>,
    /// The terms in order. The log of the last one holds the next tide.
    terms: Vec<Nonce>,
    manifest: Option<Arc<Manifest>>,
    /// The keys that have been deleted at some time.
    swept: BTreeSet<ObjectKey>,
    copies: quorum::Copies,
    pins: pins::Pins,
    promotion: promotion::Promotion,
    losses: Losses,
    history: History,
    pub clocks: Clocks,
    /// The writes that a loss or a rollback has taken away. No session has to see them any more.
    forfeited: WriteSet,
    /// The writes that each process has shown, by its number. It must go on showing them.
    pub shown_by: BTreeMap<u64, WriteSet>,
    /// Whether the simulator has damaged any bytes, so that `corrupt` is a valid answer.
    pub damage_done: bool,
    /// Whether answers may have been damaged on their way.
    pub has_garbled_answers: bool,
    pub tally: Tally,
}

/// Holds the oracle, and stops the run at the first broken promise.
#[derive(Default)]
pub(crate) struct SharedOracle {
    oracle: Mutex<Oracle>,
    pub mirrors: Mutex<MirrorOracle>,
    violation: Mutex<Option<Violation>>,
    violated: Notify,
}

impl SharedOracle {
    pub fn lock(&self) -> MutexGuard<'_, Oracle> {
        self.oracle.lock()
    }

    /// Returns what `check` does, unless it fails and so ends the run.
    pub fn check<T>(&self, check: impl FnOnce(&mut Oracle) -> Result<T, Violation>) -> Option<T> {
        let report = |violation| {
            tracing::info!("BROKEN: {violation}");
            self.violation.lock().get_or_insert(violation);
            self.violated.notify_one();
        };
        check(&mut self.lock()).map_err(report).ok()
    }

    /// As [`Self::check`], for something that `process` did. Does nothing if the oracle ignores
    /// that process.
    pub fn check_process<T>(
        &self,
        process: &Process,
        check: impl FnOnce(&mut Oracle) -> Result<T, Violation>,
    ) -> Option<T> {
        let is_checked = self.lock().checks(process);
        is_checked.then(|| self.check(check)).flatten()
    }

    pub fn violation(&self) -> Option<Violation> {
        self.violation.lock().clone()
    }

    /// Waits until a promise is violated.
    pub async fn wait_for_violation(&self) {
        self.violated.notified().await;
    }
}
