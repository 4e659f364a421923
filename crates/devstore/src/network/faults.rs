//! Fault injection, for one client, one region or everyone.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use super::stats::{Client, Verb};
use crate::{Region, UnknownRegion};

/// What goes wrong with a target's requests. The shares are probabilities, drawn for each request.
///
/// A client is subject to the faults of its name, of its region and of `all` together.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Stops requests from reaching the bucket, and answers from coming back.
    pub cut: Option<Cut>,
    /// Limits all these faults to reads or to writes.
    pub only: Option<Access>,
    /// Limits all these faults to the objects in a folder of this name, such as `snapshots`.
    /// Listings and bulk deletes are in no folder.
    pub folder: Option<String>,
    /// Every request takes this many milliseconds longer to reach the bucket.
    pub delay_ms: u32,
    /// The share of requests that take effect, but whose connection closes instead of answering.
    pub lose_answer: f64,
    /// The share of requests that take effect `late_ms` late. A late write's connection closes
    /// first, so its client sees a failure and the write lands afterwards. A late read is slow.
    pub land_late: f64,
    /// How late, in milliseconds. The default is 3,000.
    pub late_ms: u64,
    /// The share of requests that get a 503 and have no effect.
    pub unavailable: f64,
    /// The share of PUTs that get a 409 and store nothing.
    pub conflict: f64,
    /// The share of requests that get a 403 and have no effect.
    pub denied: f64,
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            cut: None,
            only: None,
            folder: None,
            delay_ms: 0,
            lose_answer: 0.0,
            land_late: 0.0,
            late_ms: 3_000,
            unavailable: 0.0,
            conflict: 0.0,
            denied: 0.0,
        }
    }
}

impl Faults {
    pub(crate) fn check(&self) -> Result<(), String> {
        let shares =
            [self.lose_answer, self.land_late, self.unavailable, self.conflict, self.denied];
        match shares.iter().find(|share| !(0.0..=1.0).contains(*share)) {
            Some(share) => Err(format!("{share} is not a probability between 0 and 1")),
            None => Ok(()),
        }
    }

    fn apply_to(&self, Subject { verb, path, .. }: Subject) -> bool {
        let is_in = |folder: &String| path.rsplit('/').skip(1).any(|part| part == folder);
        self.only.is_none_or(|only| only == verb.access()) && self.folder.as_ref().is_none_or(is_in)
    }

    fn draw(&self, verb: Verb) -> Option<InjectedFault> {
        let happens = |share| rand::random::<f64>() < share;
        if happens(self.unavailable) {
            Some(InjectedFault::Unavailable)
        } else if happens(self.denied) {
            Some(InjectedFault::Denied)
        } else if verb == Verb::Put && happens(self.conflict) {
            Some(InjectedFault::Conflict)
        } else if happens(self.land_late) {
            Some(InjectedFault::LandLate(Duration::from_millis(self.late_ms)))
        } else if happens(self.lose_answer) {
            Some(InjectedFault::LoseAnswer)
        } else {
            None
        }
    }
}

/// How a network partition appears to the client.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Cut {
    /// A black hole. A dropped request is never answered, even after the cut ends.
    Drop,
    /// The connection closes at once.
    Reset,
}

/// The two directions in which a client uses the bucket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// GET, HEAD and LIST.
    Reads,
    /// PUT and DELETE.
    Writes,
}

/// Whom faults apply to. In a URL it is written `replica-7`, `region:sydney` or `all`.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Target {
    /// The client with this name: its access key id after the first dot.
    Client(String),
    /// Every client in a region.
    Region(Region),
    /// Every client.
    All,
}

impl Target {
    fn includes(&self, client: &Client) -> bool {
        match self {
            Self::Client(name) => *name == client.name,
            Self::Region(region) => Some(*region) == client.region,
            Self::All => true,
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Client(name) => f.write_str(name),
            Self::Region(region) => write!(f, "region:{region}"),
            Self::All => f.write_str("all"),
        }
    }
}

impl FromStr for Target {
    type Err = UnknownRegion;

    fn from_str(target: &str) -> Result<Self, UnknownRegion> {
        match target.strip_prefix("region:") {
            Some(region) => region.parse().map(Self::Region),
            None if target == "all" => Ok(Self::All),
            None => Ok(Self::Client(target.to_owned())),
        }
    }
}

/// The fault that one request has drawn.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum InjectedFault {
    Unavailable,
    InternalError,
    Conflict,
    Denied,
    LandLate(Duration),
    LoseAnswer,
}

/// What decides which faults apply to a request.
#[derive(Clone, Copy)]
pub(crate) struct Subject<'a> {
    pub client: &'a Client,
    pub verb: Verb,
    pub path: &'a str,
}

/// The faults in force. There are few enough to search one by one.
#[derive(Default)]
pub(crate) struct FaultTable(RwLock<Vec<(Target, Faults)>>);

impl FaultTable {
    pub fn set(&self, target: Target, faults: Faults) {
        let mut table = self.0.write();
        table.retain(|(other, _)| *other != target);
        table.push((target, faults));
    }

    pub fn clear(&self, target: &Target) {
        self.0.write().retain(|(other, _)| other != target);
    }

    pub fn clear_all(&self) {
        self.0.write().clear();
    }

    pub fn cut(&self, subject: Subject) -> Option<Cut> {
        self.find(subject, |faults| faults.cut)
    }

    pub fn draw(&self, subject: Subject) -> Option<InjectedFault> {
        self.find(subject, |faults| faults.draw(subject.verb))
    }

    /// The sum of the delays of all targets that include the client.
    pub fn delay(&self, subject: Subject) -> Duration {
        let delay = |faults: &Faults| Duration::from_millis(faults.delay_ms.into());
        applying(&self.0.read(), subject).map(delay).sum()
    }

    fn find<T>(&self, subject: Subject, pick: impl Fn(&Faults) -> Option<T>) -> Option<T> {
        applying(&self.0.read(), subject).find_map(pick)
    }
}

fn applying<'a>(
    table: &'a [(Target, Faults)],
    subject: Subject,
) -> impl Iterator<Item = &'a Faults> {
    let of_client = table.iter().filter(move |(target, _)| target.includes(subject.client));
    of_client.map(|(_, faults)| faults).filter(move |faults| faults.apply_to(subject))
}
