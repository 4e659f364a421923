//! The manifest, and the snapshot that it describes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_crdt::{KeyWindow, LogId, Span, TideNo};

use super::frame::{self, Kind};
use super::{
    Features, History, MirrorManifest, PlaceInfo, PlaceList, Program, Retention, Term, Terms,
};
use super::{Gathered, LogEnds, RecentDeletes, TideHeader, format3, invariants};
use crate::sst::{KeyRange, Sst, SstMeta, SstWriter};
use crate::{FileName, Nonce, ObjectKey, Result};

/// The manifest, its [`PlaceList::leaving`], and the term of [`Manifest::encode_marked`].
type Stored = (Manifest, Option<Box<PlaceList>>, Option<Nonce>);

/// The extensions with the [nonce](PlaceList::nonce) of the list of places, and of the one that it leaves.
const LIST_NONCE: u16 = 10;
const LEAVING_NONCE: u16 = 11;
/// The extension with [`Manifest::log_ends`].
const LOG_ENDS: u16 = 20;
/// The same for [`Manifest::recent_deletes`].
const RECENT_DELETES: u16 = 21;

/// What every process of a database agrees on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How long a log's floor may stay unchanged before the log is sealed.
    pub retire_after: Duration,
    /// How often new tides are folded into the snapshot.
    pub snapshot_every: Duration,
    /// The retention period: how long folded tides and replaced files stay, to save readers work.
    pub keep: Duration,
    /// How long idempotency keys are remembered. This setting can be changed, so only the gatherer
    /// acts on it. All other processes use [`TideHeader::keys`].
    pub remember: Duration,
}

impl Settings {
    /// What `init` chooses unless it is told otherwise.
    pub const DEFAULT: Self = Self {
        retire_after: Duration::from_secs(60),
        snapshot_every: Duration::from_secs(10),
        keep: Duration::from_secs(300),
        remember: KeyWindow::DEFAULT_REMEMBER,
    };
}

impl Default for Settings {
    fn default() -> Self {
        Self::DEFAULT
    }
}

/// The root of the database. It changes only by compare-and-swap, and is never deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The database's unique id.
    pub database: Nonce,
    /// The format features that are switched on. None is ever switched off.
    pub features: Features,
    /// The manifest's version, which rises with every swap that changes its contents.
    pub generation: u64,
    /// The compactor's fencing token, which rises when a compactor takes over.
    pub epoch: u64,
    /// The name of the epoch's compactor. It is empty once that compactor has stepped down.
    pub compactor: String,
    /// The program of the epoch's compactor.
    pub compactor_program: Program,
    /// Whether a replica or compactor has relied on what tide 1 holds. An import must come first.
    pub opened: bool,
    /// The database's settings.
    pub settings: Settings,
    /// The header of the last tide in the snapshot.
    pub header: Arc<TideHeader>,
    /// The snapshot, oldest first. For any one key, the spans of the runs whose `keys` contain it
    /// cover every tide up to the header's, with no gap or overlap.
    pub runs: Vec<Run>,
    /// What is kept of the past.
    pub history: History,
    /// What the sweeper still keeps.
    pub retention: Retention,
    /// Chosen by the process that claimed the epoch, so that it can recognise a claim that took
    /// effect without a clear answer.
    pub claim: Option<Nonce>,
    /// The ages that the next compactor goes on from.
    pub ages: Ages,
    /// The database's buckets. They change only between epochs.
    pub places: PlaceList,
    /// The terms of a quorum.
    pub terms: Terms,
    /// Where the logs ended that `header` has retired.
    #[serde(skip)]
    pub log_ends: LogEnds,
    /// The latest deletes in the snapshot's tides.
    #[serde(skip)]
    pub recent_deletes: RecentDeletes,
}

/// The times on which a full compaction depends. They affect its cost, and never its correctness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ages {
    /// The time since the last tide with any rows was folded.
    pub quiet: Duration,
    /// The time since the bottom run was last merged.
    pub bottom: Duration,
}

/// A sorted run: one layer of the snapshot's LSM tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The tides that the run holds.
    pub span: Span,
    /// The tidemark of the newest tide in `span`.
    pub tidemark: TideNo,
    /// The keys for which the run is valid. Those are all keys, except while a merge advances
    /// through the key space: then the output holds the keys so far and the inputs hold the rest.
    /// Rows in the run's files that lie outside this range must be ignored.
    pub keys: KeyRange,
    /// The run's files, in key order. They do not overlap, except that a large row may continue in
    /// later files.
    pub files: Vec<File>,
}

/// A snapshot file: an empty envelope, and then an SST.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// The file's name.
    pub name: FileName,
    /// The description of the file's SST.
    pub meta: SstMeta,
}

impl Manifest {
    /// What an import puts in place of a compactor's name.
    pub const IMPORTER: &str = "import";

    /// The manifest of an empty database.
    pub fn new(database: Nonce, term: Nonce, settings: Settings) -> Self {
        let keys = KeyWindow::new(settings.remember);
        let header = Arc::new(TideHeader { keys, ..TideHeader::first(term) });
        let span = Span { after: 0, upto: header.tide };
        let bottom = Run { span, tidemark: header.tidemark, keys: KeyRange::ALL, files: vec![] };
        Self {
            database,
            features: Features::usual(),
            generation: 0,
            epoch: 0,
            compactor: String::new(),
            compactor_program: Features::known().into(),
            opened: false,
            settings,
            header,
            runs: vec![bottom],
            history: History::default(),
            retention: Retention::default(),
            claim: None,
            ages: Ages::default(),
            places: PlaceList::default(),
            terms: Terms::default(),
            log_ends: LogEnds::default(),
            recent_deletes: RecentDeletes::default(),
        }
    }

    /// This manifest of an empty database, for a quorum of these `places`.
    pub fn in_quorum(self, places: Vec<PlaceInfo>) -> Self {
        let first = Term { id: self.header.term, first: self.header.tide, version: 0, home: 0 };
        Self {
            features: self.features.union(Features::QUORUM),
            places: PlaceList { quorum: places, ..PlaceList::default() },
            terms: Terms { takeovers: 0, list: vec![first] },
            ..self
        }
    }

    /// Begins a move to `list`, if that is [moving](PlaceList::moving_to) from this manifest's list.
    pub fn begin_move(&mut self, list: &PlaceList) {
        if list.leaving.as_deref() == Some(&self.places) {
            self.places = list.clone();
            self.features = self.features.union(Features::QUORUM);
        }
    }

    /// Whether no compactor holds the current epoch, so that a standby need not wait.
    pub fn is_vacant(&self) -> bool {
        self.compactor.is_empty() || self.compactor == Self::IMPORTER
    }

    /// Every file of the snapshot.
    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.runs.iter().flat_map(|run| &run.files)
    }

    /// Every file of the snapshot, and those that the history lists.
    pub fn all_files(&self) -> impl Iterator<Item = &File> {
        self.files().chain(self.history.files())
    }

    /// The object to store.
    pub fn encode(&self) -> Bytes {
        self.encode_with(None)
    }

    /// The same manifest in bytes that no other `term` stores, and so with another revision.
    pub fn encode_marked(&self, term: Nonce) -> Bytes {
        self.encode_with(Some(term))
    }

    fn encode_with(&self, mark: Option<Nonce>) -> Bytes {
        let value = (self, &self.places.leaving, mark);
        let leaving_nonce = self.places.leaving.as_ref().map(|it| it.nonce).unwrap_or_default();
        let extensions = [
            frame::extension(LIST_NONCE, &self.places.nonce),
            frame::extension(LEAVING_NONCE, &leaving_nonce),
            frame::extension(LOG_ENDS, &self.log_ends),
            frame::extension(RECENT_DELETES, &self.recent_deletes),
        ];
        let plain = frame::serialize_with(self.features, &value, extensions);
        frame::pack_serialized(ObjectKey::Manifest, Kind::Manifest, &plain)
    }

    /// Decodes the object, and checks its checksum and its [invariants].
    pub fn decode_valid(bytes: &[u8]) -> Result<Self> {
        let manifest = Self::decode(bytes)?;
        invariants::check_manifest(&manifest).map(|()| manifest)
    }

    /// Decodes the object, and checks only its checksum.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        if MirrorManifest::is_kind_of(bytes) {
            return Err(MirrorManifest::decode(bytes)?.not_the_home());
        }
        if frame::is_format_3(bytes) {
            return format3::manifest(bytes);
        }
        let (plain, _) = frame::open(ObjectKey::Manifest, Kind::Manifest, bytes)?;
        let ((mut manifest, mut leaving, _), extensions): (Stored, _) =
            frame::deserialize_extended(ObjectKey::Manifest, &plain)?;
        manifest.log_ends = extensions.get(LOG_ENDS)?;
        manifest.recent_deletes = extensions.get(RECENT_DELETES)?;
        manifest.places.nonce = extensions.get(LIST_NONCE)?;
        if let Some(leaving) = &mut leaving {
            leaving.nonce = extensions.get(LEAVING_NONCE)?;
        }
        manifest.places.leaving = leaving;
        Ok(manifest)
    }

    /// Whether `key` is one of [`Self::all_files`], or the twin of one.
    pub fn names(&self, key: ObjectKey) -> bool {
        self.all_files().any(|file| file.name.keys().contains(&key))
    }

    /// Whether the snapshot has all that the slot `key` can add, so that a seal may take its place.
    pub fn has_ended(&self, key: ObjectKey) -> bool {
        match key {
            ObjectKey::Segment(position) => self.header.vector.is_retired(position.log),
            ObjectKey::Tide(_, tide) => tide <= self.header.tide,
            _ => false,
        }
    }

    /// How much of `log` the snapshot has, if it has retired that log.
    pub fn gathered_of(&self, log: LogId) -> Option<Gathered> {
        self.header.vector.is_retired(log).then(|| self.log_ends.of(log))
    }

    /// Whether `other` has the same epoch, tide and files. Nothing else is compared, since a
    /// program leaves the extensions that it does not know out of a copy.
    pub fn is_same_snapshot(&self, other: &Self) -> bool {
        (self.epoch, self.header.id()) == (other.epoch, other.header.id())
            && self.files().map(File::key).eq(other.files().map(File::key))
    }
}

impl File {
    /// Finishes an SST that was started for `ObjectKey::File(name)`, unless it has no rows.
    pub fn encode(name: FileName, writer: SstWriter) -> Option<(Self, Bytes)> {
        let (meta, sst) = writer.finish()?;
        let bytes = [frame::wrap(ObjectKey::File(name), Kind::File, &[]), sst].concat();
        Some((Self { name, meta }, bytes.into()))
    }

    /// Checks every checksum in the whole object.
    pub fn check(&self, bytes: &Bytes) -> Result<()> {
        frame::unwrap(self.key(), Kind::File, bytes)?;
        self.sst().check(bytes)
    }

    /// The file's key in the bucket.
    pub fn key(&self) -> ObjectKey {
        ObjectKey::File(self.name)
    }

    /// The size of the object.
    pub fn size(&self) -> u64 {
        frame::OVERHEAD as u64 + self.meta.size()
    }

    /// The SST inside the file.
    pub fn sst(&self) -> Sst {
        Sst::new(self.key(), frame::OVERHEAD as u64, self.meta.clone())
    }
}
