//! The fixtures, and reading an object as thoroughly as any process would.

use std::fmt::Write;

use bytes::Bytes;
use tidemark_bucket::format::{
    File, JoinRequest, Manifest, Mark, MirrorManifest, RestorePlan, SavedMark, Segment, Signal,
    Slot, Tide, Vote,
};
use tidemark_bucket::sst::{InMemorySst, KeyHash, Source, Value};
use tidemark_bucket::{Error, ObjectKey, Result};
use tidemark_crdt::{ElementRange, RowKey, gather};
use tidemark_history::{pack, pin};

/// A committed object.
#[derive(Clone, Copy)]
pub struct Fixture {
    /// The file's name.
    pub name: &'static str,
    path: &'static str,
    pub bytes: &'static [u8],
}

impl Fixture {
    pub fn key(self) -> ObjectKey {
        ObjectKey::parse(self.path).unwrap()
    }
}

impl std::fmt::Debug for Fixture {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.name)
    }
}

macro_rules! fixture {
    ($name:literal, $path:expr) => {
        Fixture { name: $name, path: $path, bytes: include_bytes!(concat!("../fixtures/", $name)) }
    };
}

pub const MANIFEST: Fixture = fixture!("v4-manifest", "manifest");
pub const MIRROR_MANIFEST: Fixture = fixture!("v4-mirror-manifest", "manifest");
pub const VOTE: Fixture = fixture!("v4-vote", "copies/vote-1");
pub const MARK: Fixture = fixture!("v5-mark", "copies/0-continuity-1-00000000000000c1");
pub const JOIN: Fixture = fixture!("v3-join", "joins/00000000000000b2");
pub const SEGMENT: Fixture = fixture!("v4-segment", "logs/2/000000000017");
pub const LOG_SEAL: Fixture = fixture!("v3-log-seal", "logs/2/000000000018");
pub const TIDE: Fixture = fixture!("v4-tide", "tides/1/00000000000000a1/000000000041");
pub const EMPTY_TIDE: Fixture = fixture!("v4-empty-tide", "tides/2/00000000000000a1/000000000042");
pub const TERM_SEAL: Fixture = fixture!("v3-term-seal", "tides/3/00000000000000a1/000000000043");
pub const BOTTOM_FILE: Fixture = fixture!("v4-bottom-file", "snapshots/00/3/00000000000000f0");
pub const UPPER_FILE: Fixture = fixture!("v4-upper-file", "snapshots/00/3/00000000000000f1");
pub const PIN: Fixture = fixture!("v4-pin", "snapshots/00/3/00000000000000f2");
pub const PACK: Fixture = fixture!("v4-pack", "snapshots/00/3/00000000000000f3");
pub const SIGNAL: Fixture = fixture!("v3-signal", "copies/alive-000000000043-00000000000000a1");
pub const SAVED_MARK: Fixture = fixture!("v4-saved-mark", "copies/saved-2");
pub const RESTORE_PLAN: Fixture = fixture!("v4-restore-plan", "scratch/0");

pub const KEYED_SEGMENT: Fixture = fixture!("v4-keyed-segment", SEGMENT.path);
pub const CARRIER: Fixture = fixture!("v4-carrier-segment", LOG_SEAL.path);

pub const OLD_MANIFEST: Fixture = fixture!("v3-manifest", MANIFEST.path);
pub const OLD_SEGMENT: Fixture = fixture!("v3-segment", SEGMENT.path);
pub const OLD_CARRIER: Fixture = fixture!("v3-carrier-segment", CARRIER.path);
pub const OLD_TIDE: Fixture = fixture!("v3-tide", TIDE.path);
pub const OLD_SAVED_MARK: Fixture = fixture!("v3-saved-mark", SAVED_MARK.path);

/// One of each kind of object that this version stores.
pub const FIXTURES: [Fixture; 17] = [
    MANIFEST,
    JOIN,
    SEGMENT,
    LOG_SEAL,
    TIDE,
    EMPTY_TIDE,
    TERM_SEAL,
    BOTTOM_FILE,
    UPPER_FILE,
    SIGNAL,
    PIN,
    PACK,
    SAVED_MARK,
    RESTORE_PLAN,
    MIRROR_MANIFEST,
    VOTE,
    MARK,
];

/// All that the object at `key` means, as text. A file is described by `manifest`.
pub fn read_with(manifest: &[u8], key: ObjectKey, bytes: &[u8]) -> Result<String> {
    let bytes = Bytes::copy_from_slice(bytes);
    Ok(match key {
        ObjectKey::Join(nonce) => format!("{:?}", JoinRequest::decode(nonce, &bytes)?),
        ObjectKey::Heartbeat(..) | ObjectKey::FalseTakeovers(_) | ObjectKey::NewestCopy => {
            format!("{:?}", Signal::decode(key, &bytes)?)
        }
        ObjectKey::SavedMark(_) | ObjectKey::OrphanMark(..) => {
            format!("{:?}", SavedMark::decode(key, &bytes)?)
        }
        ObjectKey::Cuts(..) | ObjectKey::CutsTwin(..) => {
            let cuts = tidemark_bucket::format::Cuts::decode(key, &bytes)?;
            format!("{:?}", cuts.iter().map(|cut| cut.header()).collect::<Result<Vec<_>>>()?)
        }
        ObjectKey::Vote(_) => format!("{:?}", Vote::decode(key, &bytes)?),
        ObjectKey::Continuity(version) => format!("{:?}", Mark::decode_format_4(version, &bytes)?),
        ObjectKey::Mark(list) => format!("{:?}", Mark::decode(list, &bytes)?),
        ObjectKey::OldSegmentTwin(at) => read(ObjectKey::Segment(at), &bytes)?,
        ObjectKey::Twin(original) => read(original.key(), &bytes)?,
        RestorePlan::KEY => format!("{:?}", RestorePlan::decode(&bytes)?),
        ObjectKey::Segment(position) => {
            let slot = Slot::<Segment>::decode(key, bytes)?;
            if let Slot::Filled(segment) = &slot {
                segment.previous(position)?;
                // The gatherer will encode any segment that decodes, so that must not panic either.
                let header = Manifest::decode(MANIFEST.bytes)?.header;
                let writes = segment.writes.iter().map(|write| (position.log, &**write));
                Tide::encode(&header, segment.send_timing, gather(header.tide, writes));
            }
            format!("{slot:?}")
        }
        ObjectKey::Tide(..) => match Slot::<Tide>::decode(key, bytes)? {
            Slot::Sealed(seal) => format!("{seal:?}"),
            Slot::Filled(tide) => read_tide(&tide)?,
        },
        ObjectKey::TideCopy(tide, term) | ObjectKey::OldTideTwin(term, tide) => {
            read(ObjectKey::Tide(term, tide), &bytes)?
        }
        ObjectKey::File(name) | ObjectKey::FileTwin(name) => {
            let manifest = Manifest::decode(manifest)?;
            let listed = manifest.all_files().find(|file| file.name.id == name.id);
            let listed = listed.ok_or(Error::Gone(key))?;
            let file = File { name, ..listed.clone() };
            if manifest.files().any(|it| it == listed) {
                return read_file(&file, bytes);
            }
            file.check(&bytes)?;
            match manifest.history.packs.iter().find(|pack| pack.file == *listed) {
                Some(pack) => {
                    pack::decode(pack, bytes)?.iter().map(read_tide).collect::<Result<_>>()?
                }
                None => describe(pin::decode(&file, bytes)?),
            }
        }
        ObjectKey::Manifest if MirrorManifest::is_kind_of(&bytes) => {
            format!("{:?}", MirrorManifest::decode(&bytes)?)
        }
        ObjectKey::Manifest | ObjectKey::ManifestCopy(_) | ObjectKey::WholeSnapshot => {
            describe(Manifest::decode(&bytes)?)
        }
        ObjectKey::Predecessor => format!("{:?}", MirrorManifest::decode(&bytes)?),
        // These are named, so that a new kind of object cannot be forgotten here.
        ObjectKey::Handover(_)
        | ObjectKey::Mailbox(_)
        | ObjectKey::Lease
        | ObjectKey::RolledBack(_)
        | ObjectKey::GenerationMark(_)
        | ObjectKey::LossReport(_)
        | ObjectKey::Scratch(_)
        | ObjectKey::IndexFile(_)
        | ObjectKey::TurnRequest => unreachable!("{key} has no decoder"),
    })
}

fn describe(mut manifest: Manifest) -> String {
    let files = (manifest.runs.iter_mut().flat_map(|run| &mut run.files))
        .chain(manifest.history.pins.iter_mut().map(|pin| &mut pin.file))
        .chain(manifest.history.packs.iter_mut().map(|pack| &mut pack.file));
    // These depend on the version of zstd. Reading the files shows that they are right.
    for file in files {
        (file.meta.blocks_size, file.meta.index_size, file.meta.parts_size) = (0, 0, 0);
    }
    format!("{manifest:?}")
}

fn read_tide(Tide { header, announcements, rows }: &Tide) -> Result<String> {
    Ok(format!("{header:?} {announcements:?} {:?}", rows.as_deref().map(read_sst).transpose()?))
}

/// All that the object at `key` means, as text.
pub fn read(key: ObjectKey, bytes: &[u8]) -> Result<String> {
    read_with(MANIFEST.bytes, key, bytes)
}

pub fn read_file(file: &File, bytes: Bytes) -> Result<String> {
    // A replica reads parts of a file without checking the whole, so that must be safe too.
    let rows = InMemorySst::new(file.sst(), bytes.clone()).and_then(|sst| read_sst(&sst));
    file.check(&bytes).and(rows)
}

fn read_sst(sst: &InMemorySst) -> Result<String> {
    let corrupt = |why| Error::corrupt(sst.sst().key, why);
    let (index, filter, mut text) = (sst.index_in_memory(), sst.filter()?, String::new());
    for (number, block) in sst.decode_all()?.iter().enumerate() {
        for (key, encoded) in block.entries() {
            let is_found = index.find(key) == number
                && *index.separator(number) <= *key
                && block.get(key).is_some()
                && filter.as_ref().is_none_or(|filter| filter.may_contain(KeyHash::of(key)));
            let key = RowKey::from_bytes(key).map_err(corrupt)?;
            let row = sst.row(&encoded, &ElementRange::ALL)?;
            assert_eq!(Value::decode_tombstone(&encoded), Ok(row.tombstone()));
            let mut joined = row.clone();
            joined.join(row.clone(), 0);
            joined.drop_stable_metadata(u64::MAX, true);
            writeln!(text, "{key:?} {is_found} {row:?} {:?}", joined.value(&key)).unwrap();
        }
    }
    Ok(text)
}
