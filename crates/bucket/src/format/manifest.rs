//! The manifest, and the snapshot that it describes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_crdt::{KeyWindow, Span, TideNo};

use super::frame::{self, Extensions, Kind, Unpacked};
use super::{Features, Header, Retention};
use crate::table::{KeyRange, Table, TableMeta, TableWriter};
use crate::{FileName, Key, Nonce, Result};

/// The tag of the extension that holds [`Manifest::retention`].
const RETENTION: u16 = 1;
/// The tag of the extension that holds [`Settings::keys`], if they are not the default.
const KEY_WINDOW: u16 = 2;
/// The tag of the extension that holds each file's [`TableMeta::earliest_deadline_ms`], in order.
const DEADLINES: u16 = 3;

/// What every process of a database agrees on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How long a log's floor may stand still before the log is sealed.
    pub retire_after: Duration,
    /// How often new tides are folded into the snapshot.
    pub snapshot_every: Duration,
    /// How long absorbed tides and replaced files stay, to save readers work.
    pub keep: Duration,
    /// Which idempotency keys it knows about.
    #[serde(skip)]
    pub keys: KeyWindow,
}

impl Settings {
    /// What `init` chooses unless it is told otherwise.
    pub const DEFAULT: Self = Self {
        retire_after: Duration::from_secs(60),
        snapshot_every: Duration::from_secs(10),
        keep: Duration::from_secs(300),
        keys: KeyWindow::DEFAULT,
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
    /// Tells this database from every other.
    pub database: Nonce,
    /// The format features that are switched on. None is ever switched off.
    pub features: Features,
    /// Rises with every swap.
    pub generation: u64,
    /// Rises when a compactor takes over.
    pub epoch: u64,
    /// The name of the epoch's compactor, or nothing once it has stepped down.
    pub compactor: String,
    /// The format features that the epoch's compactor understands.
    pub compactor_understands: Features,
    /// Whether a replica or compactor has relied on what tide 1 holds. An import must come first.
    pub opened: bool,
    /// The database's settings.
    pub settings: Settings,
    /// That of the last tide in the snapshot.
    pub header: Arc<Header>,
    /// The snapshot, oldest first. For any one key, the spans of the runs whose `keys` contain it
    /// cover every tide up to the header's, with no gap or overlap.
    pub runs: Vec<Run>,
    /// What the sweeper still keeps. It is stored as an extension.
    #[serde(skip)]
    pub retention: Retention,
}

/// One layer of the snapshot, as sorted files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The tides in it.
    pub span: Span,
    /// The tidemark of the newest of those tides.
    pub tidemark: TideNo,
    /// The keys for which it counts. That is all of them, except while a merge sweeps across the
    /// key space: then the output holds the keys so far and the inputs hold the rest. Rows in its
    /// files that lie outside this range must be ignored.
    pub keys: KeyRange,
    /// In key order. They do not overlap, except that a large row may go on in continuations.
    pub files: Vec<File>,
}

/// A snapshot file: an empty envelope, and then a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// Where it is.
    pub name: FileName,
    /// What it holds.
    pub meta: TableMeta,
}

impl Manifest {
    /// What an import puts in place of a compactor's name.
    pub const IMPORTER: &str = "import";

    /// That of an empty database.
    pub fn new(database: Nonce, term: Nonce, settings: Settings) -> Self {
        let header = Arc::new(Header::first(term));
        let span = Span { after: 0, upto: header.tide };
        let bottom = Run { span, tidemark: header.tidemark, keys: KeyRange::ALL, files: vec![] };
        Self {
            database,
            features: Features::known(),
            generation: 0,
            epoch: 0,
            compactor: String::new(),
            compactor_understands: Features::known(),
            opened: false,
            settings,
            header,
            runs: vec![bottom],
            retention: Retention::default(),
        }
    }

    /// Whether no compactor is at work in its epoch, so that a standby need not wait.
    pub fn is_vacant(&self) -> bool {
        self.compactor.is_empty() || self.compactor == Self::IMPORTER
    }

    /// Every file of the snapshot.
    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.runs.iter().flat_map(|run| &run.files)
    }

    /// The object to store.
    pub fn encode(&self) -> Bytes {
        let mut extensions = Extensions::new();
        frame::put_extension(&mut extensions, RETENTION, &self.retention);
        frame::put_extension(&mut extensions, KEY_WINDOW, &self.settings.keys);
        let deadlines: Vec<_> = self.files().map(|file| file.meta.earliest_deadline_ms).collect();
        if deadlines.iter().any(|&deadline| deadline > 0) {
            frame::put_extension(&mut extensions, DEADLINES, &deadlines);
        }
        frame::pack(Key::Manifest, Kind::Manifest, self.features, self, &extensions)
    }

    /// Checks and decodes the object.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let Unpacked::<Self> { value: mut manifest, extensions, .. } =
            frame::unpack(Key::Manifest, Kind::Manifest, bytes)?;
        manifest.retention =
            frame::get_extension(Key::Manifest, &extensions, RETENTION).unwrap_or_default();
        manifest.settings.keys = frame::get_extension(Key::Manifest, &extensions, KEY_WINDOW)?;
        let deadlines: Vec<u64> = frame::get_extension(Key::Manifest, &extensions, DEADLINES)?;
        let files = manifest.runs.iter_mut().flat_map(|run| &mut run.files);
        files.zip(deadlines).for_each(|(file, ms)| file.meta.earliest_deadline_ms = ms);
        Ok(manifest)
    }
}

impl File {
    /// Finishes a table that was started for `Key::File(name)`, unless it has no rows.
    pub fn encode(name: FileName, writer: TableWriter) -> Option<(Self, Bytes)> {
        let (meta, table) = writer.finish()?;
        let bytes = [frame::wrap(Key::File(name), Kind::File, &[]), table].concat();
        Some((Self { name, meta }, bytes.into()))
    }

    /// Checks every checksum in the whole object.
    pub fn check(&self, bytes: &Bytes) -> Result<()> {
        frame::unwrap(self.key(), Kind::File, bytes)?;
        self.table().check(bytes)
    }

    /// Where it is.
    pub fn key(&self) -> Key {
        Key::File(self.name)
    }

    /// The size of the object.
    pub fn size(&self) -> u64 {
        frame::OVERHEAD as u64 + self.meta.size()
    }

    /// The table inside it.
    pub fn table(&self) -> Table {
        Table::new(self.key(), frame::OVERHEAD as u64, self.meta.clone())
    }
}
