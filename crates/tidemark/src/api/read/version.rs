//! A version as JSON, in the form that the client has asked for.
//!
//! A full version has an entry for every replica, and is then most of an answer. It changes only some
//! dozens of times a second, so each thread keeps its last encoding, and a client may keep the
//! vector too.

use std::cell::RefCell;

use serde::{Serialize, Serializer};
use serde_json::value::{RawValue, to_raw_value};
use tidemark_crdt::LogId;
use tidemark_replica::Version;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::api::params::Vector;

thread_local! {
    static FULL: Memo<Box<RawValue>> = const { Memo(RefCell::new(None)) };
    static OF_TIDE: Memo<TideVector> = const { Memo(RefCell::new(None)) };
}

/// What was last made of a version.
struct Memo<T>(RefCell<Option<(Version, T)>>);

impl<T> Memo<T> {
    fn with<U>(&self, version: &Version, make: fn(&Version) -> T, read: impl FnOnce(&T) -> U) -> U {
        let mut last = self.0.borrow_mut();
        last.take_if(|(last, _)| !last.is_copy_of(version));
        read(&last.get_or_insert_with(|| (version.clone(), make(version))).1)
    }
}

/// The vector of a tide alone.
#[derive(Serialize)]
struct TideVector {
    next_log: LogId,
    logs: Box<RawValue>,
    /// A hash of the other fields, so it means the same at every replica, and after a restore.
    #[serde(skip)]
    id: (u64, String),
}

impl TideVector {
    fn of(version: &Version) -> Self {
        let vector = version.vector();
        let (next_log, logs) = (vector.next_log, encode(&vector.logs));
        let id = xxh3_64_with_seed(logs.get().as_bytes(), next_log.into());
        Self { next_log, logs, id: (id, format!("{id:x}")) }
    }
}

fn encode(value: &impl Serialize) -> Box<RawValue> {
    to_raw_value(value).expect("a version is made of JSON's own types")
}

/// A version, and its form.
pub struct VersionJson<'a>(pub &'a Version, pub Vector);

impl Serialize for VersionJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct WithId<'a, T> {
            #[serde(flatten)]
            short: T,
            id: &'a str,
            #[serde(flatten)]
            vector: Option<&'a TideVector>,
        }
        let Self(version, form) = *self;
        match form {
            Vector::Short => version.short().serialize(serializer),
            Vector::Full => FULL.with(|memo| {
                memo.with(version, |it| encode(&it.full()), |json| json.serialize(serializer))
            }),
            Vector::UnlessKnown(known) => OF_TIDE.with(|memo| {
                memo.with(&version.of_tide(), TideVector::of, |vector| {
                    let (id, vector) = (&vector.id.1, Some(vector).filter(|it| it.id.0 != known));
                    WithId { short: version.short(), id, vector }.serialize(serializer)
                })
            }),
        }
    }
}
