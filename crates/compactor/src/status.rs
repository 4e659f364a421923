//! A compactor's status and metrics.

use std::sync::Arc;

use metrics::{counter, gauge};
use parking_lot::Mutex;
use serde::Serialize;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{File, Manifest, Role, TideHeader};
use tidemark_crdt::TideNo;
use tidemark_lsm::Totals;

/// A compactor's state. The counts are of its own work since it started.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// Always [`Role::Compactor`].
    pub role: Role,
    /// The compactor's name.
    pub name: String,
    /// Whether the compactor believes that it is the gatherer.
    pub gathering: bool,
    /// Whether the compactor believes that it holds the epoch, and so folds and sweeps.
    pub compacting: bool,
    /// The newest tide that the compactor has read.
    pub tide: TideNo,
    /// The tidemark of the newest tide.
    pub tidemark: TideNo,
    /// The tides that are not in the snapshot yet.
    pub backlog: u64,
    /// The generation of the newest manifest that the compactor knows.
    pub generation: u64,
    /// The epoch of the newest manifest.
    pub epoch: u64,
    /// The last tide in the snapshot.
    pub snapshot_tide: TideNo,
    /// The size of the snapshot's files.
    pub snapshot_bytes: u64,
    /// The number of runs in the snapshot.
    pub runs: usize,
    /// The number of files in the snapshot.
    pub files: usize,
    /// Folds that had any rows, and merges that were finished.
    pub compactions: u64,
    /// The bytes of rows in the tides that were folded.
    pub bytes_folded: u64,
    /// The bytes of the files that were written.
    pub bytes_written: u64,
    /// The objects that were deleted.
    pub swept: Swept,
}

/// Deleted objects, by kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Swept {
    /// Slots of replicas' logs.
    pub segments: u64,
    /// Tides.
    pub tides: u64,
    /// Join requests and handover requests.
    pub joins: u64,
    /// Snapshot files.
    pub files: u64,
    /// Second copies of tides and manifests.
    pub copies: u64,
}

/// The status, shared by the tasks that update it.
#[derive(Clone)]
pub(crate) struct StatusTracker(Arc<Mutex<Status>>);

impl StatusTracker {
    pub fn new(name: String, manifest: &Manifest) -> Self {
        let tracker = Self(Arc::new(Mutex::new(Status {
            role: Role::Compactor,
            name,
            gathering: false,
            compacting: false,
            tide: manifest.header.tide,
            tidemark: manifest.header.tidemark,
            backlog: 0,
            generation: 0,
            epoch: 0,
            snapshot_tide: 0,
            snapshot_bytes: 0,
            runs: 0,
            files: 0,
            compactions: 0,
            bytes_folded: 0,
            bytes_written: 0,
            swept: Swept::default(),
        })));
        tracker.record_manifest(manifest);
        tracker.set_compacting(false);
        tracker
    }

    pub fn read(&self) -> Status {
        self.0.lock().clone()
    }

    pub fn set_compacting(&self, compacting: bool) {
        self.0.lock().compacting = compacting;
        gauge!("tidemark_compacting").set(f64::from(compacting));
    }

    pub fn record_tide(&self, header: &TideHeader) {
        let mut status = self.0.lock();
        (status.tide, status.tidemark) = (header.tide, header.tidemark);
        gauge!("tidemark_tidemark_lag_tides")
            .set(header.tide.saturating_sub(header.tidemark) as f64);
        status.update_backlog();
    }

    pub fn record_manifest(&self, manifest: &Manifest) {
        let mut status = self.0.lock();
        (status.generation, status.epoch) = (manifest.generation, manifest.epoch);
        (status.runs, status.files) = (manifest.runs.len(), manifest.files().count());
        status.snapshot_tide = manifest.header.tide;
        status.snapshot_bytes = manifest.files().map(File::size).sum();
        gauge!("tidemark_snapshot_bytes").set(status.snapshot_bytes as f64);
        gauge!("tidemark_snapshot_runs").set(status.runs as f64);
        gauge!("tidemark_snapshot_files").set(status.files as f64);
        status.update_backlog();
    }

    /// Adds what a tree did between two readings of its totals.
    pub fn count_work(&self, before: Totals, after: Totals) {
        let add = |total: &mut u64, metric: &'static str, amount: u64| {
            *total += amount;
            counter!(metric).increment(amount);
        };
        let Status { compactions, bytes_folded, bytes_written, .. } = &mut *self.0.lock();
        add(compactions, "tidemark_compactions_total", after.compactions - before.compactions);
        add(bytes_folded, "tidemark_folded_bytes_total", after.bytes_folded - before.bytes_folded);
        let written = after.bytes_written - before.bytes_written;
        add(bytes_written, "tidemark_compaction_written_bytes_total", written);
    }

    /// Adds deleted `keys`, which are all of one kind.
    pub fn count_swept(&self, keys: &[ObjectKey]) {
        let swept = &mut self.0.lock().swept;
        let (total, kind) = match keys.first() {
            Some(ObjectKey::Segment(_)) => (&mut swept.segments, "segment"),
            Some(ObjectKey::Tide(..)) => (&mut swept.tides, "tide"),
            Some(
                ObjectKey::Join(_)
                | ObjectKey::Mailbox(_)
                | ObjectKey::Handover(_)
                | ObjectKey::Lease,
            ) => (&mut swept.joins, "join"),
            Some(ObjectKey::File(_) | ObjectKey::FileTwin(_)) => (&mut swept.files, "file"),
            Some(
                ObjectKey::TideCopy(..)
                | ObjectKey::Cuts(..)
                | ObjectKey::CutsTwin(..)
                | ObjectKey::Twin(_)
                | ObjectKey::OldTideTwin(..)
                | ObjectKey::OldSegmentTwin(_)
                | ObjectKey::ManifestCopy(_)
                | ObjectKey::Heartbeat(..)
                | ObjectKey::RolledBack(_)
                | ObjectKey::SavedMark(_)
                | ObjectKey::GenerationMark(_)
                | ObjectKey::FalseTakeovers(_),
            ) => (&mut swept.copies, "copy"),
            Some(
                ObjectKey::Manifest
                | ObjectKey::NewestCopy
                | ObjectKey::WholeSnapshot
                | ObjectKey::Predecessor
                | ObjectKey::TurnRequest
                | ObjectKey::Vote(_)
                | ObjectKey::Continuity(_)
                | ObjectKey::Mark(_)
                | ObjectKey::LossReport(_)
                | ObjectKey::OrphanMark(..)
                | ObjectKey::Scratch(_)
                | ObjectKey::IndexFile(_),
            )
            | None => {
                return;
            }
        };
        *total += keys.len() as u64;
        counter!("tidemark_swept_objects_total", "kind" => kind).increment(keys.len() as u64);
    }
}

impl Status {
    fn update_backlog(&mut self) {
        self.backlog = self.tide.saturating_sub(self.snapshot_tide);
        gauge!("tidemark_fold_backlog_tides").set(self.backlog as f64);
    }
}
