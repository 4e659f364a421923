//! The names of objects.
//!
//! An [`ObjectKey`] names an object within its database. The name in the store also has the
//! database's id, after the top folder. Where requests are spread over several prefixes, the shard
//! number comes before the term or epoch, so that the store's partitions stay useful when those
//! change.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_crdt::{LogId, Position, Seq, TideNo};

/// S3 serves 5,500 reads a second from one prefix, and every replica reads every tide and its twin.
const TIDE_PREFIX_SHARDS: u64 = 4;

/// A random id, used once: for a database, a gatherer's term, a join request or a file.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Nonce(#[serde(with = "postcard::fixint::le")] pub u64);

impl Nonce {
    /// The inverse of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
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
    /// A random id, so that no file is ever overwritten.
    pub id: Nonce,
}

impl FileName {
    /// The keys of the file and of its twin.
    pub fn keys(self) -> [ObjectKey; 2] {
        [ObjectKey::File(self), ObjectKey::FileTwin(self)]
    }
}

/// Names one list of a quorum's places. A place's id is this and its index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ListId {
    /// The list's [version](crate::format::PlaceList::version).
    pub version: u32,
    /// The list's [nonce](crate::format::PlaceList::nonce).
    pub nonce: Nonce,
}

/// Names an object within its database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ObjectKey {
    /// The manifest.
    Manifest,
    /// A replica's request for a log.
    Join(Nonce),
    /// A compactor's request that the replica gathering in this term step down. It is stored among
    /// the join requests, which a gatherer lists anyway.
    Handover(Nonce),
    /// An object with a known key that names a join request, for a gatherer whose LIST fails.
    Mailbox(u64),
    /// A replica's request that no tide or snapshot file be swept for a while, since a long read
    /// needs them. It is stored among the join requests, which the sweeper lists anyway.
    Lease,
    /// A slot in a replica's log.
    Segment(Position),
    /// A slot in a term's log.
    Tide(Nonce, TideNo),
    /// The copy of a slot in a term's log, which is stored before the slot. It holds a tide or a
    /// seal. Copies sort by number, whatever their term.
    TideCopy(TideNo, Nonce),
    /// A batch of [cuts](crate::format::Cut), which ends with this tide. It is stored among the copies,
    /// once its tides are.
    Cuts(TideNo, Nonce),
    /// The same cuts, unless the database has a quorum.
    CutsTwin(TideNo, Nonce),
    /// A second copy of the manifest of this generation.
    ManifestCopy(u64),
    /// A recent manifest whose files were all in this place of a quorum. It is stored among the copies.
    WholeSnapshot,
    /// The database and the home that a forced promotion has replaced. It is stored among the copies.
    Predecessor,
    /// The generation of the manifest's newest copy, for a starting process whose LIST fails.
    NewestCopy,
    /// A heartbeat, which a gatherer overwrites while it uploads this tide. It holds the
    /// milliseconds since the previous tide was stored. It is stored among the copies, which the
    /// sweeper lists anyway.
    Heartbeat(TideNo, Nonce),
    /// How many live gatherers were replaced while the tides had this `caught_up`. It is also
    /// stored among the copies.
    FalseTakeovers(TideNo),
    /// The gatherer of this term has stopped, because the bucket was rolled back. It is stored among
    /// the copies.
    RolledBack(Nonce),
    /// A slot up to which this log is saved. Its replica stores this among the copies, while
    /// many segments are waiting for a tide.
    SavedMark(LogId),
    /// The manifest has reached this generation. The sweeper keeps a few of these
    /// [generation marks](crate::generation_marks) among the copies.
    GenerationMark(u64),
    /// What `repair` was about to give up, as text. It is stored among the copies, which an operator
    /// may write, and is never swept.
    LossReport(Nonce),
    /// A snapshot file.
    File(FileName),
    /// The same bytes as the snapshot file of this name.
    FileTwin(FileName),
    /// Not part of the database: an object that tests the store, or a page of a disk cache.
    Scratch(u64),
    /// Not part of the database: a file of the secondary indexes on a replica's disk.
    IndexFile(Nonce),
    /// What an earlier owner of a log's id had marked as saved, and that owner's nonce. No tide has
    /// those writes. It is stored among the copies, and only `repair` deletes it.
    OrphanMark(LogId, Seq, Nonce),
    /// One place's vote for the manifest, under this version of a quorum's list of places. It is
    /// stored among the copies.
    Vote(u32),
    /// A command's request that the compactor leave it time to swap the manifest. It is stored among
    /// the copies, which an operator may write.
    TurnRequest,
    /// What format 4 had in place of a mark, under this version of the list. Only the upgrade reads it.
    Continuity(u32),
    /// The [mark](crate::format::Mark) of one place of a quorum, in this list. It and its twin sort
    /// before all other objects, so a deletion in order of key takes them first.
    Mark(ListId),
    /// A second object in the same place of a quorum, so that the loss of one changes no answer of
    /// that place. It is stored among the copies, and is encoded as its original is.
    Twin(Original),
    /// Where a quorum of format 4 had the twin of a tide's slot. Only the upgrade reads it.
    OldTideTwin(Nonce, TideNo),
    /// The twin that such a quorum had of a segment. Only the upgrade reads it.
    OldSegmentTwin(Position),
}

/// The [`ObjectKey`] of an object that has an [`ObjectKey::Twin`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[allow(missing_docs, reason = "each is the key of the same name")]
pub enum Original {
    Tide(Nonce, TideNo),
    TideCopy(TideNo, Nonce),
    Vote(u32),
    Continuity(u32),
    Mark(ListId),
}

impl Original {
    /// The object's key.
    pub fn key(self) -> ObjectKey {
        match self {
            Self::Tide(term, tide) => ObjectKey::Tide(term, tide),
            Self::TideCopy(tide, term) => ObjectKey::TideCopy(tide, term),
            Self::Vote(version) => ObjectKey::Vote(version),
            Self::Continuity(version) => ObjectKey::Continuity(version),
            Self::Mark(list) => ObjectKey::Mark(list),
        }
    }
}

impl ObjectKey {
    /// The key of this object's twin in a quorum, if it has one.
    pub fn twin(self) -> Option<Self> {
        Some(Self::Twin(match self {
            Self::Tide(term, tide) => Original::Tide(term, tide),
            Self::TideCopy(tide, term) => Original::TideCopy(tide, term),
            Self::Vote(version) => Original::Vote(version),
            Self::Continuity(version) => Original::Continuity(version),
            Self::Mark(list) => Original::Mark(list),
            _ => return None,
        }))
    }

    /// This key and its twin's. Panics if it has none.
    pub fn with_twin(self) -> [Self; 2] {
        [self, self.twin().expect("this kind of object has a twin")]
    }

    /// This key, and its twin's if it has one.
    pub fn and_any_twin(self) -> impl Iterator<Item = Self> {
        std::iter::once(self).chain(self.twin())
    }

    /// The key of the object whose twin this is, or else this key.
    pub fn original(self) -> Self {
        if let Self::Twin(original) = self { original.key() } else { self }
    }

    /// The last tide of the batch of cuts that this key or its twin names.
    pub fn last_cut(self) -> Option<TideNo> {
        if let Self::Cuts(tide, _) | Self::CutsTwin(tide, _) = self { Some(tide) } else { None }
    }

    /// The key of a second copy of the last report that gives up segments of `log`. Unlike the first,
    /// it can be found without LIST.
    pub fn last_loss_of(log: LogId) -> Self {
        Self::LossReport(Nonce(log.into()))
    }

    /// The number of [mailboxes](ObjectKey::Mailbox) that a gatherer polls.
    pub const MAILBOXES: u64 = 16;
    /// The numbers of further mailboxes, for when many replicas overwrite each other in those.
    pub const OVERFLOW_MAILBOXES: std::ops::Range<u64> = Self::MAILBOXES..Self::MAILBOXES + 512;

    /// The inverse of `to_string`.
    pub fn parse(path: &str) -> Option<Self> {
        let key = match path.split('/').collect::<Vec<_>>()[..] {
            ["manifest"] => Self::Manifest,
            ["joins", "lease"] => Self::Lease,
            ["joins", name] => match name.split_once('-') {
                Some(("handover", term)) => Self::Handover(Nonce::parse(term)?),
                Some(("mailbox", number)) => Self::Mailbox(number.parse().ok()?),
                _ => Self::Join(Nonce::parse(name)?),
            },
            ["logs", log, seq] => {
                Self::Segment(Position { log: log.parse().ok()?, seq: seq.parse().ok()? })
            }
            ["tides", _, term, tide] => Self::Tide(Nonce::parse(term)?, tide.parse().ok()?),
            ["copies", "twins", _, name] => {
                let (tide, term) = name.strip_prefix("tide-")?.split_once('-')?;
                Self::Twin(Original::Tide(Nonce::parse(term)?, tide.parse().ok()?))
            }
            ["copies", name] => match name.split('-').collect::<Vec<_>>()[..] {
                ["tide", tide, term] => Self::TideCopy(tide.parse().ok()?, Nonce::parse(term)?),
                ["cuts", tide, term] => Self::Cuts(tide.parse().ok()?, Nonce::parse(term)?),
                ["cuts", tide, term, "twin"] => {
                    Self::CutsTwin(tide.parse().ok()?, Nonce::parse(term)?)
                }
                ["manifest", generation] => Self::ManifestCopy(generation.parse().ok()?),
                ["vote", version] => Self::Vote(version.parse().ok()?),
                ["newest"] => Self::NewestCopy,
                ["turn"] => Self::TurnRequest,
                ["alive", tide, term] => Self::Heartbeat(tide.parse().ok()?, Nonce::parse(term)?),
                ["reached", generation] => Self::GenerationMark(generation.parse().ok()?),
                ["saved", log] => Self::SavedMark(log.parse().ok()?),
                ["orphan", log, saved, owner] => {
                    Self::OrphanMark(log.parse().ok()?, saved.parse().ok()?, Nonce::parse(owner)?)
                }
                ["unbroken", "continuity", version] => Self::Continuity(version.parse().ok()?),
                ["twin", "log", log, seq] => {
                    let position = Position { log: log.parse().ok()?, seq: seq.parse().ok()? };
                    Self::OldSegmentTwin(position)
                }
                ["twin", "term", term, tide] => {
                    Self::OldTideTwin(Nonce::parse(term)?, tide.parse().ok()?)
                }
                ["twin", "adopted", term, tide] => {
                    Self::Twin(Original::TideCopy(tide.parse().ok()?, Nonce::parse(term)?))
                }
                ["twin", "ballot", version] => Self::Twin(Original::Vote(version.parse().ok()?)),
                ["unbroken", "continuity", version, "twin"] => {
                    Self::Twin(Original::Continuity(version.parse().ok()?))
                }
                ["0", "continuity", version, nonce, ref twin @ ..] => {
                    let list =
                        ListId { version: version.parse().ok()?, nonce: Nonce::parse(nonce)? };
                    Self::Mark(list).with_twin()[usize::from(!twin.is_empty())]
                }
                ["whole"] => Self::WholeSnapshot,
                ["rolled", "back", term] => Self::RolledBack(Nonce::parse(term)?),
                ["predecessor"] => Self::Predecessor,
                ["accepted", "loss", id] => Self::LossReport(Nonce::parse(id)?),
                ["false", "takeovers", caught_up] => Self::FalseTakeovers(caught_up.parse().ok()?),
                _ => return None,
            },
            ["snapshots", _, epoch, id] => {
                let name =
                    |id| Some(FileName { epoch: epoch.parse().ok()?, id: Nonce::parse(id)? });
                match id.strip_suffix("-twin") {
                    Some(id) => Self::FileTwin(name(id)?),
                    None => Self::File(name(id)?),
                }
            }
            ["indexes", id] => Self::IndexFile(Nonce::parse(id)?),
            ["scratch", number] => Self::Scratch(number.parse().ok()?),
            _ => return None,
        };
        (key.to_string() == path).then_some(key)
    }

    /// The object's name in the store, below the database's URL.
    pub fn stored_name(self, database: Nonce) -> String {
        let name = self.to_string();
        if self.is_in_database() { insert_database(&name, database) } else { name }
    }

    /// The inverse of [`Self::stored_name`]. The manifest and scratch objects have no database.
    pub fn parse_stored(name: &str) -> Option<(Option<Nonce>, Self)> {
        if let Some(key) = Self::parse(name).filter(|key| !key.is_in_database()) {
            return Some((None, key));
        }
        let (folder, rest) = name.split_once('/')?;
        let (database, rest) = rest.split_once('/')?;
        let (database, key) = (Nonce::parse(database)?, Self::parse(&format!("{folder}/{rest}"))?);
        (key.stored_name(database) == name).then_some((Some(database), key))
    }

    /// Whether the stored name has the database's id.
    pub(crate) fn is_in_database(self) -> bool {
        !matches!(self, Self::Manifest | Self::Scratch(_) | Self::IndexFile(_))
    }

    /// The initial value of each checksum in the object, so that intact bytes under the wrong key
    /// fail.
    pub(crate) fn salt(self) -> u32 {
        crc32fast::hash(self.to_string().as_bytes())
    }
}

impl fmt::Display for ObjectKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Manifest => write!(f, "manifest"),
            Self::Join(nonce) => write!(f, "joins/{nonce}"),
            Self::Handover(term) => write!(f, "joins/handover-{term}"),
            Self::Mailbox(number) => write!(f, "joins/mailbox-{number}"),
            Self::Lease => write!(f, "joins/lease"),
            Self::Segment(Position { log, seq }) => write!(f, "logs/{log}/{seq:012}"),
            Self::Tide(term, tide) => {
                write!(f, "tides/{}/{term}/{tide:012}", tide % TIDE_PREFIX_SHARDS)
            }
            Self::TideCopy(tide, term) => write!(f, "copies/tide-{tide:012}-{term}"),
            Self::Cuts(tide, term) => write!(f, "copies/cuts-{tide:012}-{term}"),
            Self::CutsTwin(tide, term) => write!(f, "{}-twin", Self::Cuts(tide, term)),
            Self::ManifestCopy(generation) => write!(f, "copies/manifest-{generation:012}"),
            Self::Vote(version) => write!(f, "copies/vote-{version}"),
            Self::Continuity(version) => write!(f, "copies/unbroken-continuity-{version}"),
            Self::Mark(ListId { version, nonce }) => {
                write!(f, "copies/0-continuity-{version}-{nonce}")
            }
            Self::Twin(original) => match original {
                Original::Tide(term, tide) => {
                    write!(f, "copies/twins/{}/tide-{tide:012}-{term}", tide % TIDE_PREFIX_SHARDS)
                }
                Original::TideCopy(tide, term) => {
                    write!(f, "copies/twin-adopted-{term}-{tide:012}")
                }
                Original::Vote(version) => write!(f, "copies/twin-ballot-{version}"),
                Original::Continuity(_) | Original::Mark(_) => write!(f, "{}-twin", original.key()),
            },
            Self::OldTideTwin(term, tide) => write!(f, "copies/twin-term-{term}-{tide:012}"),
            Self::OldSegmentTwin(Position { log, seq }) => {
                write!(f, "copies/twin-log-{log}-{seq:012}")
            }
            Self::TurnRequest => write!(f, "copies/turn"),
            Self::NewestCopy => write!(f, "copies/newest"),
            Self::Heartbeat(tide, term) => write!(f, "copies/alive-{tide:012}-{term}"),
            Self::WholeSnapshot => write!(f, "copies/whole"),
            Self::RolledBack(term) => write!(f, "copies/rolled-back-{term}"),
            Self::Predecessor => write!(f, "copies/predecessor"),
            Self::FalseTakeovers(caught_up) => write!(f, "copies/false-takeovers-{caught_up:012}"),
            Self::GenerationMark(generation) => write!(f, "copies/reached-{generation:012}"),
            Self::SavedMark(log) => write!(f, "copies/saved-{log}"),
            Self::OrphanMark(log, saved, owner) => {
                write!(f, "copies/orphan-{log}-{saved:012}-{owner}")
            }
            Self::LossReport(id) => write!(f, "copies/accepted-loss-{id}"),
            Self::File(FileName { epoch, id }) => {
                write!(f, "snapshots/{:02x}/{epoch}/{id}", id.0 >> 56)
            }
            Self::FileTwin(name) => write!(f, "{}-twin", Self::File(name)),
            Self::IndexFile(id) => write!(f, "indexes/{id}"),
            Self::Scratch(number) => write!(f, "scratch/{number}"),
        }
    }
}

/// A part of the bucket that can be listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prefix {
    /// Join requests, mailboxes, handover requests and the lease.
    Joins,
    /// Every replica's log.
    Logs,
    /// One replica's log.
    Log(LogId),
    /// Every term's log.
    Tides,
    /// Second copies of the manifest and of recent tides and seals, and the gatherers' signals.
    Copies,
    /// Snapshot files and their twins.
    Snapshots,
    /// See [`ObjectKey::Scratch`].
    Scratch,
    /// See [`ObjectKey::IndexFile`].
    Indexes,
}

impl Prefix {
    /// The folders that together hold every object of a database but its manifest.
    pub const OF_DATABASE: [Self; 5] =
        [Self::Snapshots, Self::Tides, Self::Logs, Self::Joins, Self::Copies];

    /// The folder's name in the store, below the database's URL.
    pub fn stored_name(self, database: Nonce) -> String {
        match self {
            Self::Joins => format!("joins/{database}"),
            Self::Logs => format!("logs/{database}"),
            Self::Log(log) => format!("logs/{database}/{log}"),
            Self::Tides => format!("tides/{database}"),
            Self::Copies => format!("copies/{database}"),
            Self::Snapshots => format!("snapshots/{database}"),
            Self::Scratch => "scratch".into(),
            Self::Indexes => "indexes".into(),
        }
    }
}

fn insert_database(name: &str, database: Nonce) -> String {
    let (folder, rest) = name.split_once('/').expect("a key in a database has a folder");
    format!("{folder}/{database}/{rest}")
}
