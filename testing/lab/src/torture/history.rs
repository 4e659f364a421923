//! The record of a run: all that clients sent and got back, and all that was done to the cluster.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write as _};
use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::api::{Answer, Failure, Outcome, Pull, Query, Write};
use super::promise::Violation;

/// Microseconds since the run began, on the one clock that all its clients share.
pub type Micros = u64;

/// One second in [`Micros`].
pub const SECOND: Micros = 1_000_000;

/// Everything that the checker judges by.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// The calls in the order in which they ended, which keeps each session's calls in their order.
    pub calls: Vec<Call>,
    /// The events in the order in which they were recorded.
    pub events: Vec<Event>,
}

/// One request and its result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// The client session, which makes one call at a time and always sends its latest token.
    pub session: u64,
    /// The replica that the request went to.
    pub replica: usize,
    /// Just before the request left.
    pub sent: Micros,
    /// Just after the answer came, or the client gave up.
    pub answered: Micros,
    /// The request and its answer.
    pub exchange: Exchange,
    /// Whether the call is a keyed write. Other replicas than the one that answered may have had
    /// attempts.
    #[serde(default)]
    pub is_keyed: bool,
}

impl Call {
    /// Why the write or read did not succeed, if it did not.
    pub fn failure(&self) -> Option<&Failure> {
        match &self.exchange {
            Exchange::Write(_, Outcome::Refused(failure) | Outcome::Unknown(failure))
            | Exchange::Read(.., Err(failure)) => Some(failure),
            _ => None,
        }
    }
}

/// A request with its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exchange {
    /// `POST /v1/write`.
    Write(Write, Outcome),
    /// A get, batch read, scan or digest.
    Read(Query, Pull, Result<Answer, Failure>),
    /// `GET /readyz`, and whether it said yes.
    Ready(bool),
}

/// Something that happened to the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// A remark for whoever reads the history.
    Note {
        /// When the remark was made.
        at: Micros,
        /// The remark.
        text: String,
    },
    /// A running replica had no access to the bucket.
    Cut(Cut),
    /// A replica that was down is about to be started again.
    Restart {
        /// The replica.
        replica: usize,
        /// A moment at which no process of the replica was running.
        at: Micros,
    },
    /// Every fault that could keep this replica from saving has ended.
    Healed {
        /// The replica.
        replica: usize,
        /// When the last of those faults ended.
        at: Micros,
    },
    /// A promise was seen to break by other means than the calls, such as the bucket's size.
    Broken(Violation),
}

/// A span throughout which a replica was cut off from the bucket.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cut {
    /// The replica.
    pub replica: usize,
    /// Whether the replica's GETs failed.
    pub reads: bool,
    /// Whether the replica's PUTs failed.
    pub writes: bool,
    /// Just after the cut took effect.
    pub from: Micros,
    /// Just before the cut ended.
    pub until: Micros,
}

const CALLS_FILE: &str = "calls.jsonl";
const EVENTS_FILE: &str = "events.jsonl";

impl History {
    /// Writes the history into `dir` as JSON Lines. Call number `n` is on line `n + 1`.
    pub fn save(&self, dir: &Path) -> Result<()> {
        save_lines(&dir.join(CALLS_FILE), &self.calls)?;
        save_lines(&dir.join(EVENTS_FILE), &self.events)
    }

    /// Reads what [`save`](Self::save) wrote.
    pub fn load(dir: &Path) -> Result<Self> {
        let calls = load_lines(&dir.join(CALLS_FILE))?;
        Ok(Self { calls, events: load_lines(&dir.join(EVENTS_FILE))? })
    }
}

fn save_lines<T: Serialize>(path: &Path, items: &[T]) -> Result<()> {
    let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
    let mut file = BufWriter::new(file);
    for item in items {
        serde_json::to_writer(&mut file, item)?;
        file.write_all(b"\n")?;
    }
    Ok(file.flush()?)
}

fn load_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    BufReader::new(file).lines().map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}
