//! Which objects may be deleted (rules S1, S2, S4 and H4 in `docs/protocol.md`). No I/O, and no clock.
//!
//! A delete can take effect at any time after it is sent, even after its sender has been replaced.
//! So an object is garbage only if nothing that can still happen would make it needed again.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_bucket::format::{Manifest, may_be_seal};
use tidemark_bucket::{FileName, Listed, Nonce, ObjectKey, generation_marks};

use super::pins::PinnedFiles;

/// The decision about an object. All but the first two are safe to delete at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The object must stay.
    Needed,
    /// The object lies behind the end of a retired log. Only its contents show whether it may go.
    Stranded,
    /// Nobody will read the object.
    Garbage,
    /// The snapshot has the object's contents, but keeping it saves work for a reader that is
    /// behind.
    Superseded,
    /// The object's sender repeats it until it is answered, so deleting it only costs time.
    Request,
}

/// Everything that a verdict depends on.
pub(super) struct SweepRules<'a> {
    manifest: &'a Manifest,
    files: BTreeSet<FileName>,
    pinned: Arc<PinnedFiles>,
    /// A pin that has not been read may keep any file up to this epoch.
    unread_epoch: Option<u64>,
    /// The nonces of the live logs' join requests.
    admitted: BTreeSet<Nonce>,
}

impl<'a> SweepRules<'a> {
    /// `manifest` must have been published. To judge a file of its epoch, `live_files` must have
    /// been read after the file was listed, and `manifest` must be the latest one after that.
    pub fn new(manifest: &'a Manifest, mut live_files: BTreeSet<FileName>) -> Self {
        live_files.extend(manifest.all_files().map(|file| file.name));
        let admitted = manifest.header.owners.values().map(|owner| owner.nonce).collect();
        let (pinned, unread_epoch) = Default::default();
        Self { manifest, files: live_files, pinned, unread_epoch, admitted }
            .with_pins(Arc::default())
    }

    /// Lets the files go that no pin keeps. Without this, every pin counts as unread.
    pub fn with_pins(self, pinned: Arc<PinnedFiles>) -> Self {
        Self { unread_epoch: pinned.unread_epoch(&self.manifest.history), pinned, ..self }
    }

    pub fn verdict(&self, object: Listed) -> Verdict {
        let Manifest { header, epoch, generation, .. } = self.manifest;
        let may_be_seal = may_be_seal(object.size);
        let has_left_home = self.manifest.places.is_quorum() && !self.manifest.places.is_moving();
        match object.key {
            ObjectKey::Segment(position) if !header.vector.includes(position) => Verdict::Needed,
            // The log's owner may be paused, and the seal must stop it when it resumes (rule L5). A
            // seal in a covered slot of a live log is false, and may be deleted.
            ObjectKey::Segment(position)
                if may_be_seal && header.vector.is_retired(position.log) =>
            {
                Verdict::Needed
            }
            ObjectKey::Segment(position) => match self.manifest.gathered_of(position.log) {
                Some(gathered) if !gathered.includes(position.seq) => Verdict::Stranded,
                _ => Verdict::Garbage,
            },
            ObjectKey::Twin(original) => {
                match self.verdict(Listed { key: original.key(), ..object }) {
                    Verdict::Superseded => Verdict::Garbage,
                    verdict => verdict,
                }
            }
            ObjectKey::Tide(_, tide) if may_be_seal || tide > header.tide => Verdict::Needed,
            ObjectKey::Tide(..) => Verdict::Superseded,
            // If the bucket loses a seal, only its copy keeps the paused gatherer out of the slot.
            ObjectKey::TideCopy(tide, _) if may_be_seal || tide > header.tide => Verdict::Needed,
            ObjectKey::ManifestCopy(copied) if copied >= *generation => Verdict::Needed,
            ObjectKey::TideCopy(..) | ObjectKey::ManifestCopy(_) => Verdict::Garbage,
            ObjectKey::Cuts(tide, _) | ObjectKey::CutsTwin(tide, _) if tide > header.tide => {
                Verdict::Needed
            }
            ObjectKey::Cuts(..) | ObjectKey::CutsTwin(..) => Verdict::Garbage,
            ObjectKey::Heartbeat(tide, _) if tide > header.tide => Verdict::Needed,
            ObjectKey::FalseTakeovers(caught_up) if caught_up >= header.caught_up => {
                Verdict::Needed
            }
            ObjectKey::Heartbeat(..) | ObjectKey::FalseTakeovers(_) => Verdict::Garbage,
            ObjectKey::SavedMark(log) if header.vector.is_retired(log) => Verdict::Garbage,
            ObjectKey::SavedMark(_) => Verdict::Needed,
            ObjectKey::GenerationMark(mark) if generation_marks::is_needed(mark, *generation) => {
                Verdict::Needed
            }
            ObjectKey::GenerationMark(_) => Verdict::Garbage,
            // It is left from the time when this place was the home.
            ObjectKey::FileTwin(_) if has_left_home => Verdict::Superseded,
            // A later epoch may be about to publish its file.
            ObjectKey::File(name) | ObjectKey::FileTwin(name)
                if name.epoch > *epoch || self.files.contains(&name) =>
            {
                Verdict::Needed
            }
            ObjectKey::File(name) | ObjectKey::FileTwin(name)
                if self.pinned.contains(name) || Some(name.epoch) <= self.unread_epoch =>
            {
                Verdict::Needed
            }
            ObjectKey::File(_) | ObjectKey::FileTwin(_) => Verdict::Superseded,
            ObjectKey::Mark(list) if self.manifest.places.may_use(list) => Verdict::Needed,
            ObjectKey::Mark(_) | ObjectKey::Continuity(_) => Verdict::Garbage,
            ObjectKey::OldTideTwin(_, tide) if tide > header.tide => Verdict::Needed,
            ObjectKey::OldSegmentTwin(at) if !header.vector.includes(at) => Verdict::Needed,
            ObjectKey::OldTideTwin(..) | ObjectKey::OldSegmentTwin(_) => Verdict::Garbage,
            // The sweeper remembers it, and a reader that still needs it stores it again.
            ObjectKey::Lease => Verdict::Garbage,
            ObjectKey::Join(nonce) if self.admitted.contains(&nonce) => Verdict::Garbage,
            ObjectKey::Join(_)
            | ObjectKey::Mailbox(_)
            | ObjectKey::Handover(_)
            | ObjectKey::RolledBack(_)
            | ObjectKey::TurnRequest => Verdict::Request,
            ObjectKey::Manifest
            | ObjectKey::NewestCopy
            | ObjectKey::Vote(_)
            | ObjectKey::LossReport(_)
            | ObjectKey::OrphanMark(..)
            | ObjectKey::IndexFile(_)
            | ObjectKey::WholeSnapshot
            | ObjectKey::Predecessor
            | ObjectKey::Scratch(_) => Verdict::Needed,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::format::{File, JoinRequest, Owner, Seal, Settings, TideHeader};
    use tidemark_bucket::sst::SstMeta;
    use tidemark_crdt::{Position, VersionVector};

    use super::Verdict::*;

    use super::*;

    const DATA: u64 = Seal::SIZE + 1;
    const SEAL: u64 = Seal::SIZE;
    const NAMED: u64 = 1;
    const HELD: u64 = 2;

    fn name(epoch: u64, id: u64) -> FileName {
        FileName { epoch, id: Nonce(id) }
    }

    /// Epoch 5, up to tide 100. Log 1 has ended at 7, log 2 is covered up to 10, and log 3 is to come.
    fn verdict(key: ObjectKey, size: u64) -> Verdict {
        let mut manifest = Manifest::new(Nonce(0), Nonce(0), Settings::default());
        (manifest.epoch, manifest.generation) = (5, 7);
        manifest.runs[0].files.push(File { name: name(4, NAMED), meta: SstMeta::default() });
        manifest.header = Arc::new(TideHeader {
            tide: 100,
            caught_up: 80,
            vector: VersionVector { next_log: 3, logs: [(2, 10)].into() },
            owners: [(2, Owner::new(90, Nonce(22), JoinRequest::default()))].into(),
            ..TideHeader::first(Nonce(0))
        });
        let before = VersionVector { next_log: 3, logs: [(1, 7), (2, 10)].into() };
        manifest.log_ends.record(&before, &manifest.header.vector);
        SweepRules::new(&manifest, [name(5, HELD)].into()).verdict(Listed { key, size })
    }

    #[test]
    fn segments_go_once_covered_and_only_a_false_seal_goes_with_them() {
        let slot = |log, seq, size| verdict(ObjectKey::Segment(Position { log, seq }), size);
        assert_eq!([slot(2, 10, DATA), slot(2, 10, SEAL)], [Garbage, Garbage]);
        assert_eq!([slot(2, 11, DATA), slot(2, 11, SEAL)], [Needed, Needed]);
        assert_eq!([slot(3, 1, DATA), slot(3, 1, SEAL)], [Needed, Needed]);
        assert_eq!([slot(1, 7, DATA), slot(1, 7, SEAL)], [Garbage, Needed]);
        assert_eq!([slot(1, 8, DATA), slot(1, 8, SEAL)], [Stranded, Needed]);
        assert_eq!(slot(1, 7, 0), Needed, "a truncated seal still fences its owner off");
    }

    #[test]
    fn tides_go_once_covered_and_their_seals_never() {
        let slot = |tide, size| verdict(ObjectKey::Tide(Nonce(9), tide), size);
        assert_eq!([slot(100, DATA), slot(101, DATA), slot(3, SEAL)], [Superseded, Needed, Needed]);
    }

    #[test]
    fn a_copy_goes_once_the_snapshot_has_replaced_it() {
        let tide = |number| verdict(ObjectKey::TideCopy(number, Nonce(9)), DATA);
        let manifest = |generation| verdict(ObjectKey::ManifestCopy(generation), DATA);
        assert_eq!([tide(100), manifest(6)], [Garbage; 2]);
        assert_eq!([tide(101), manifest(7), manifest(8)], [Needed; 3]);
        assert_eq!(verdict(ObjectKey::TideCopy(3, Nonce(9)), SEAL), Needed);
    }

    #[test]
    fn a_signal_goes_once_no_standby_will_read_it() {
        let heartbeat = |tide| verdict(ObjectKey::Heartbeat(tide, Nonce(9)), DATA);
        let count = |caught_up| verdict(ObjectKey::FalseTakeovers(caught_up), DATA);
        assert_eq!([heartbeat(100), count(79)], [Garbage; 2]);
        assert_eq!([heartbeat(101), count(80)], [Needed; 2]);
    }

    #[test]
    fn a_file_goes_once_nobody_can_publish_it() {
        for key_of in [ObjectKey::File, ObjectKey::FileTwin] {
            let file = |epoch, id| verdict(key_of(name(epoch, id)), DATA);
            assert_eq!([file(4, NAMED), file(5, HELD), file(6, 9)], [Needed; 3]);
            assert_eq!([file(4, 9), file(5, 9)], [Superseded; 2]);
        }
    }

    #[test]
    fn a_join_is_garbage_once_admitted_and_the_manifest_never() {
        assert_eq!(verdict(ObjectKey::Join(Nonce(22)), DATA), Garbage);
        assert_eq!(verdict(ObjectKey::Join(Nonce(23)), DATA), Request);
        assert_eq!(verdict(ObjectKey::Manifest, DATA), Needed);
    }
}
