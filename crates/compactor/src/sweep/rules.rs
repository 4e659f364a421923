//! May this be deleted? No I/O, and no clock.
//!
//! A delete can land at any time after it is sent, even after its sender has been replaced. So an
//! object is garbage only if nothing that can still happen would make it needed again.

use std::collections::BTreeSet;

use tidemark_bucket::format::{Manifest, Seal};
use tidemark_bucket::{FileName, Key, Listed, Nonce};

/// What is to become of an object. All but the first are safe to delete at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// It must stay.
    Needed,
    /// Nobody will ask for it.
    Garbage,
    /// The snapshot has what it holds, but a reader who is behind would rather have it.
    Superseded,
    /// Its sender repeats it until it is answered, so deleting it only costs time.
    Request,
}

/// All that a verdict rests on.
pub(super) struct Judge<'a> {
    manifest: &'a Manifest,
    files: BTreeSet<FileName>,
    /// The joins of the live logs.
    admitted: BTreeSet<Nonce>,
}

impl<'a> Judge<'a> {
    /// `manifest` must have been published. To judge a file of its epoch, `held` must be the
    /// tree's holdings from after the file was seen, and `manifest` the latest after that.
    pub fn new(manifest: &'a Manifest, mut held: BTreeSet<FileName>) -> Self {
        held.extend(manifest.files().map(|file| file.name));
        let admitted = manifest.header.owners.values().map(|owner| owner.nonce).collect();
        Self { manifest, files: held, admitted }
    }

    pub fn verdict(&self, object: Listed) -> Verdict {
        let Manifest { header, epoch, generation, .. } = self.manifest;
        let may_be_seal = object.size <= Seal::SIZE;
        match object.key {
            Key::Segment(position) if !header.vector.includes(position) => Verdict::Needed,
            // Its owner may yet wake. In a covered slot of a live log, though, a seal is false.
            Key::Segment(position) if may_be_seal && header.vector.is_retired(position.log) => {
                Verdict::Needed
            }
            Key::Segment(_) => Verdict::Garbage,
            Key::Tide(_, tide) if may_be_seal || tide > header.tide => Verdict::Needed,
            Key::Tide(..) => Verdict::Superseded,
            Key::TideCopy(tide, _) | Key::SealCopy(tide, _) if tide > header.tide => {
                Verdict::Needed
            }
            Key::ManifestCopy(copied) if copied >= *generation => Verdict::Needed,
            Key::TideCopy(..) | Key::SealCopy(..) | Key::ManifestCopy(_) => Verdict::Garbage,
            Key::SignOfLife(tide, _) if tide > header.tide => Verdict::Needed,
            Key::FalseTakeovers(caught_up) if caught_up >= header.caught_up => Verdict::Needed,
            Key::SignOfLife(..) | Key::FalseTakeovers(_) => Verdict::Garbage,
            // A later epoch's file may be about to be published, for all that we know.
            Key::File(name) if name.epoch > *epoch || self.files.contains(&name) => Verdict::Needed,
            Key::File(_) => Verdict::Superseded,
            Key::Join(nonce) if self.admitted.contains(&nonce) => Verdict::Garbage,
            Key::Join(_) | Key::Mailbox(_) | Key::Handover(_) => Verdict::Request,
            Key::Manifest | Key::Scratch(_) => Verdict::Needed,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_bucket::format::{File, Header, Join, Owner, Settings};
    use tidemark_bucket::table::TableMeta;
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

    /// Epoch 5, up to tide 100. Log 1 is retired, log 2 is covered up to 10, and log 3 is to come.
    fn verdict(key: Key, size: u64) -> Verdict {
        let mut manifest = Manifest::new(Nonce(0), Nonce(0), Settings::default());
        (manifest.epoch, manifest.generation) = (5, 7);
        manifest.runs[0].files.push(File { name: name(4, NAMED), meta: TableMeta::default() });
        manifest.header = Arc::new(Header {
            tide: 100,
            caught_up: 80,
            vector: VersionVector { next_log: 3, logs: [(2, 10)].into() },
            owners: [(2, Owner { floor: 90, nonce: Nonce(22), join: Join::default() })].into(),
            ..Header::first(Nonce(0))
        });
        Judge::new(&manifest, [name(5, HELD)].into()).verdict(Listed { key, size })
    }

    #[test]
    fn segments_go_once_covered_and_only_a_false_seal_goes_with_them() {
        let slot = |log, seq, size| verdict(Key::Segment(Position { log, seq }), size);
        assert_eq!([slot(2, 10, DATA), slot(2, 10, SEAL)], [Garbage, Garbage]);
        assert_eq!([slot(2, 11, DATA), slot(2, 11, SEAL)], [Needed, Needed]);
        assert_eq!([slot(3, 1, DATA), slot(3, 1, SEAL)], [Needed, Needed]);
        assert_eq!([slot(1, 7, DATA), slot(1, 7, SEAL)], [Garbage, Needed]);
        assert_eq!(slot(1, 7, 0), Needed, "a truncated seal still fences its owner off");
    }

    #[test]
    fn tides_go_once_covered_and_their_seals_never() {
        let slot = |tide, size| verdict(Key::Tide(Nonce(9), tide), size);
        assert_eq!([slot(100, DATA), slot(101, DATA), slot(3, SEAL)], [Superseded, Needed, Needed]);
    }

    #[test]
    fn a_copy_goes_once_the_snapshot_has_replaced_it() {
        let tide = |number| verdict(Key::TideCopy(number, Nonce(9)), DATA);
        let manifest = |generation| verdict(Key::ManifestCopy(generation), DATA);
        assert_eq!([tide(100), manifest(6)], [Garbage; 2]);
        assert_eq!([tide(101), manifest(7), manifest(8)], [Needed; 3]);
    }

    #[test]
    fn a_signal_goes_once_no_standby_will_read_it() {
        let sign = |tide| verdict(Key::SignOfLife(tide, Nonce(9)), DATA);
        let count = |caught_up| verdict(Key::FalseTakeovers(caught_up), DATA);
        assert_eq!([sign(100), count(79)], [Garbage; 2]);
        assert_eq!([sign(101), count(80)], [Needed; 2]);
    }

    #[test]
    fn a_file_goes_once_nobody_can_publish_it() {
        let file = |epoch, id| verdict(Key::File(name(epoch, id)), DATA);
        assert_eq!([file(4, NAMED), file(5, HELD), file(6, 9)], [Needed; 3]);
        assert_eq!([file(4, 9), file(5, 9)], [Superseded; 2]);
    }

    #[test]
    fn a_join_is_garbage_once_admitted_and_the_manifest_never() {
        assert_eq!(verdict(Key::Join(Nonce(22)), DATA), Garbage);
        assert_eq!(verdict(Key::Join(Nonce(23)), DATA), Request);
        assert_eq!(verdict(Key::Manifest, DATA), Needed);
    }
}
