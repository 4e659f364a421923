//! May this be deleted? No I/O, and no clock.
//!
//! A delete can land at any time after it is sent, even after its sender has been replaced. So an
//! object is garbage only if nothing that can still happen would make it needed again.

use std::collections::BTreeSet;

use tidemark_bucket::format::{Manifest, Seal};
use tidemark_bucket::{FileName, Key, Listed};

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
}

impl<'a> Judge<'a> {
    /// `manifest` must have been published. To judge a file of its epoch, `held` must be the
    /// tree's holdings from after the file was seen, and `manifest` the latest after that.
    pub fn new(manifest: &'a Manifest, mut held: BTreeSet<FileName>) -> Self {
        held.extend(manifest.files().map(|file| file.name));
        Self { manifest, files: held }
    }

    pub fn verdict(&self, object: Listed) -> Verdict {
        let Manifest { header, epoch, .. } = self.manifest;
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
            // A later epoch's file may be about to be published, for all that we know.
            Key::File(name) if name.epoch > *epoch || self.files.contains(&name) => Verdict::Needed,
            Key::File(_) => Verdict::Superseded,
            Key::Join(nonce) if header.log_of(nonce).is_some() => Verdict::Garbage,
            Key::Join(_) | Key::Handover(_) => Verdict::Request,
            Key::Manifest | Key::Scratch(_) => Verdict::Needed,
        }
    }
}
