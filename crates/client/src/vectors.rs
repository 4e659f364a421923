//! The version vector that a client has last been sent. No I/O.
//!
//! A vector has an entry for every replica, and changes only with each tide. So a read names the one
//! that the client has, as with `If-None-Match`, and the answer leaves it out if it is the same.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use serde::Deserialize;

use crate::Version;

/// A version, as an answer has it.
#[derive(Deserialize)]
pub(crate) struct SentVersion {
    tide: u64,
    /// Names the tide's vector. An answer without this has the whole version in the next two fields.
    id: Option<String>,
    next_log: Option<u32>,
    logs: Option<BTreeMap<u32, u64>>,
    /// The segments that are shown on top of the tide.
    #[serde(default)]
    plus: BTreeMap<u32, u64>,
}

/// The vector of one tide.
#[derive(Debug)]
pub(crate) struct Vector {
    pub id: String,
    next_log: u32,
    logs: BTreeMap<u32, u64>,
}

#[derive(Debug)]
pub(crate) struct LastVector(Mutex<Arc<Vector>>);

impl Default for LastVector {
    fn default() -> Self {
        Self(Mutex::new(Arc::new(Vector { id: "0".into(), next_log: 0, logs: BTreeMap::new() })))
    }
}

impl LastVector {
    pub fn get(&self) -> Arc<Vector> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// The version that was `sent` to a request which named `known`, unless a part of it is missing.
    pub fn complete(&self, sent: SentVersion, known: &Vector) -> Option<Version> {
        let SentVersion { tide, id, next_log, logs, plus } = sent;
        let (next_log, mut logs) = match (next_log.zip(logs), id) {
            (Some((next_log, logs)), Some(id)) => {
                let vector = Arc::new(Vector { id, next_log, logs: logs.clone() });
                *self.0.lock().unwrap_or_else(PoisonError::into_inner) = vector;
                (next_log, logs)
            }
            (Some(whole), None) => whole,
            (None, Some(id)) if id == known.id => (known.next_log, known.logs.clone()),
            (None, _) => return None,
        };
        logs.extend(plus);
        Some(Version { tide, next_log, logs })
    }
}
