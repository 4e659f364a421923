//! A correct object store. Its operations take no time.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use object_store::{GetRange, PutMode};
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Seal;
use xxhash_rust::xxh3::xxh3_64;

use crate::SimRng;

/// What a process asks of a store.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the fields are those of the S3 request")]
pub enum Request {
    /// A GET or a HEAD.
    Get { key: ObjectKey, head: bool, range: Option<GetRange>, if_none_match: Option<String> },
    /// A PUT, conditional or not.
    Put { key: ObjectKey, bytes: Bytes, mode: PutMode },
    /// A LIST of the keys with this prefix.
    List(String),
    /// A bulk DELETE.
    Delete(Vec<ObjectKey>),
}

impl Request {
    /// Whether the request can change the store.
    pub fn is_write(&self) -> bool {
        matches!(self, Self::Put { .. } | Self::Delete(_))
    }

    /// Whether the request tries to end a log.
    pub fn is_seal(&self) -> bool {
        matches!(self, Self::Put { key, bytes, .. } if Seal::decode(original(*key), bytes).is_ok())
    }

    pub(super) fn body_size(&self) -> usize {
        if let Self::Put { bytes, .. } = self { bytes.len() } else { 0 }
    }

    pub(crate) fn seal(key: ObjectKey, seal: Seal) -> Self {
        Self::Put { key, bytes: seal.encode(original(key)), mode: PutMode::Create }
    }
}

/// The key against which the bytes at `key` are checked.
fn original(key: ObjectKey) -> ObjectKey {
    let key = key.original();
    if let ObjectKey::TideCopy(tide, term) = key { ObjectKey::Tide(term, tide) } else { key }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Get { key, range: None, .. } => write!(f, "GET {key}"),
            Self::Get { key, range: Some(range), .. } => write!(f, "GET {key} {range}"),
            Self::Put { key, .. } if self.is_seal() => write!(f, "SEAL {key}"),
            Self::Put { key, bytes, .. } => write!(f, "PUT {key} ({} bytes)", bytes.len()),
            Self::List(prefix) => write!(f, "LIST {prefix}"),
            Self::Delete(keys) => {
                f.write_str("DELETE")?;
                keys.iter().try_for_each(|key| write!(f, " {key}"))
            }
        }
    }
}

/// What a store says.
#[derive(Clone)]
pub(crate) enum Response {
    Found(Object),
    Missing,
    Unchanged,
    Stored {
        tag: u64,
    },
    /// A condition did not hold, or so the store says.
    Conflict,
    Listed(Vec<(ObjectKey, u64)>),
    Deleted,
    Failed(&'static str),
}

impl fmt::Display for Response {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Found(object) => write!(f, "found {:016x}", object.tag),
            Self::Missing => f.write_str("missing"),
            Self::Unchanged => f.write_str("unchanged"),
            Self::Stored { .. } => f.write_str("stored"),
            Self::Conflict => f.write_str("conflict"),
            Self::Listed(objects) => write!(f, "{} objects", objects.len()),
            Self::Deleted => f.write_str("deleted"),
            Self::Failed(why) => f.write_str(why),
        }
    }
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Object {
    pub bytes: Bytes,
    /// A hash of what was stored, as on S3. So equal bytes stored twice cannot be told apart.
    pub tag: u64,
}

/// What can happen to bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// One bit changes.
    FlippedBit,
    /// The end is lost.
    Truncation,
    /// A block of zeros replaces the object, and may be larger.
    ZeroedBlock,
}

impl Damage {
    pub(crate) fn any(rng: &SimRng) -> Self {
        rng.pick(&[Self::FlippedBit, Self::FlippedBit, Self::Truncation])
    }

    pub(crate) fn inject(self, bytes: &mut Bytes, rng: &SimRng) {
        if bytes.is_empty() {
            return;
        }
        let (mut damaged, at) = (bytes.to_vec(), rng.below(bytes.len()));
        match self {
            Self::FlippedBit => damaged[at] ^= 1 << rng.below(8),
            Self::Truncation => damaged.truncate(at),
            Self::ZeroedBlock => damaged = vec![0; 4096],
        }
        *bytes = damaged.into();
    }
}

#[derive(Clone, Default)]
pub(crate) struct Objects(pub(crate) BTreeMap<ObjectKey, Object>);

impl Objects {
    pub fn contains(&self, key: ObjectKey) -> bool {
        self.0.contains_key(&key)
    }

    pub fn keys(&self) -> Vec<ObjectKey> {
        self.0.keys().copied().collect()
    }

    pub fn bytes_of(&self, key: ObjectKey) -> Option<&Bytes> {
        self.0.get(&key).map(|object| &object.bytes)
    }

    pub fn size_of(&self, key: ObjectKey) -> Option<u64> {
        self.0.get(&key).map(|object| object.bytes.len() as u64)
    }

    pub fn has_entry(&self, key: ObjectKey) -> bool {
        self.contains(key) && !self.is_seal(key)
    }

    pub fn is_seal(&self, key: ObjectKey) -> bool {
        self.0.get(&key).is_some_and(|object| Seal::decode(original(key), &object.bytes).is_ok())
    }

    /// Whether `request` is a GET whose answer would carry an object's bytes.
    pub(super) fn has_body_for(&self, request: &Request) -> bool {
        let Request::Get { key, head: false, if_none_match, .. } = request else { return false };
        self.0.get(key).is_some_and(|object| !has_tag(object, if_none_match))
    }

    pub(super) fn apply(&mut self, request: &Request) -> Response {
        match request {
            Request::Get { key, if_none_match, .. } => match self.0.get(key) {
                Some(object) if has_tag(object, if_none_match) => Response::Unchanged,
                Some(object) => Response::Found(object.clone()),
                None => Response::Missing,
            },
            Request::Put { key, bytes, mode } => self.put(*key, bytes, mode),
            Request::List(prefix) => {
                let within = self.0.iter().filter(|(key, _)| is_under(**key, prefix));
                Response::Listed(within.map(|(&key, it)| (key, it.bytes.len() as u64)).collect())
            }
            Request::Delete(keys) => {
                keys.iter().for_each(|key| drop(self.0.remove(key)));
                Response::Deleted
            }
        }
    }

    fn put(&mut self, key: ObjectKey, bytes: &Bytes, mode: &PutMode) -> Response {
        let allowed = match mode {
            PutMode::Overwrite => true,
            PutMode::Create => !self.contains(key),
            PutMode::Update(old) => self.0.get(&key).is_some_and(|it| has_tag(it, &old.e_tag)),
        };
        if !allowed {
            return Response::Conflict;
        }
        let tag = xxh3_64(bytes);
        self.0.insert(key, Object { bytes: bytes.clone(), tag });
        Response::Stored { tag }
    }
}

fn has_tag(object: &Object, e_tag: &Option<String>) -> bool {
    e_tag.as_ref().is_some_and(|e_tag| e_tag.parse() == Ok(object.tag))
}

fn is_under(key: ObjectKey, prefix: &str) -> bool {
    // Joins are listed several times a second, and formatting every key each time is slow.
    match prefix {
        "joins/" => {
            matches!(
                key,
                ObjectKey::Join(_)
                    | ObjectKey::Mailbox(_)
                    | ObjectKey::Handover(_)
                    | ObjectKey::Lease
            )
        }
        _ => key.to_string().starts_with(prefix),
    }
}
