//! The names of objects.

use std::fmt;

use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tidemark_crdt::{LogId, Position, TideNo};

/// S3 serves 5,500 reads a second from one prefix, and every replica reads every tide.
const TIDE_LANES: u64 = 4;

/// A random name, used once: for a database, a gatherer's term, a join or a file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Nonce(#[serde(with = "postcard::fixint::le")] pub u64);

impl Nonce {
    fn parse(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self)
    }
}

impl fmt::Display for Nonce {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for Nonce {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Names a snapshot file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileName {
    /// The epoch of the compactor that wrote it.
    pub epoch: u64,
    /// Random.
    pub id: Nonce,
}

/// Names an object, relative to the database's prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    /// The manifest.
    Manifest,
    /// A replica's request for a log.
    Join(Nonce),
    /// A compactor's request that the replica gathering in this term step down. It lies among the
    /// joins, which a gatherer lists anyway.
    Handover(Nonce),
    /// A slot in a replica's log.
    Segment(Position),
    /// A slot in a term's log.
    Tide(Nonce, TideNo),
    /// A snapshot file.
    File(FileName),
    /// Not part of the database: an object that tests the store, or a page of a disk cache.
    Scratch(u64),
}

impl Key {
    /// The key at `path`, if Tidemark could have written it.
    pub fn parse(path: &str) -> Option<Self> {
        let key = match path.split('/').collect::<Vec<_>>()[..] {
            ["manifest"] => Self::Manifest,
            ["joins", name] => match name.strip_prefix("handover-") {
                Some(term) => Self::Handover(Nonce::parse(term)?),
                None => Self::Join(Nonce::parse(name)?),
            },
            ["logs", log, seq] => {
                Self::Segment(Position { log: log.parse().ok()?, seq: seq.parse().ok()? })
            }
            ["tides", term, _, tide] => Self::Tide(Nonce::parse(term)?, tide.parse().ok()?),
            ["snapshots", epoch, _, id] => {
                Self::File(FileName { epoch: epoch.parse().ok()?, id: Nonce::parse(id)? })
            }
            ["scratch", number] => Self::Scratch(number.parse().ok()?),
            _ => return None,
        };
        (key.to_string() == path).then_some(key)
    }

    pub(crate) fn path(self) -> Path {
        Path::parse(self.to_string()).expect("keys are plain ASCII")
    }

    /// Starts each checksum in the object, so that good bytes in the wrong place fail it too.
    pub(crate) fn salt(self) -> u32 {
        crc32fast::hash(self.to_string().as_bytes())
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Manifest => write!(f, "manifest"),
            Self::Join(nonce) => write!(f, "joins/{nonce}"),
            Self::Handover(term) => write!(f, "joins/handover-{term}"),
            Self::Segment(Position { log, seq }) => write!(f, "logs/{log}/{seq:012}"),
            Self::Tide(term, tide) => write!(f, "tides/{term}/{}/{tide:012}", tide % TIDE_LANES),
            Self::File(FileName { epoch, id }) => {
                write!(f, "snapshots/{epoch}/{:02x}/{id}", id.0 >> 56)
            }
            Self::Scratch(number) => write!(f, "scratch/{number}"),
        }
    }
}

/// A part of the bucket that can be listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Folder {
    /// Joins and handovers.
    Joins,
    /// Every replica's log.
    Logs,
    /// One replica's log.
    Log(LogId),
    /// Every term's log.
    Tides,
    /// Snapshot files.
    Snapshots,
    /// See [`Key::Scratch`].
    Scratch,
}

impl Folder {
    pub(crate) fn path(self) -> Path {
        match self {
            Self::Joins => "joins".into(),
            Self::Logs => "logs".into(),
            Self::Log(log) => format!("logs/{log}").into(),
            Self::Tides => "tides".into(),
            Self::Snapshots => "snapshots".into(),
            Self::Scratch => "scratch".into(),
        }
    }
}
