//! How a condition names an earlier read.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tidemark_crdt::{GATHERER_LOG, LogId, Past, Position, Seq, Test, TideNo};

/// The `version` of a read, or only its tide.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum Since {
    /// A tide. That leaves out the writes which the read showed before a tide had them.
    Tide(TideNo),
    /// A tide, and the last segment that was shown of each log.
    Version {
        /// The last tide shown.
        tide: TideNo,
        /// A log may be left out if the tide includes all that was shown of it.
        logs: BTreeMap<LogId, Seq>,
    },
}

impl From<TideNo> for Since {
    fn from(tide: TideNo) -> Self {
        Self::Tide(tide)
    }
}

impl Since {
    pub(crate) fn test(self, of_tide: fn(TideNo) -> Test, of_version: fn(Past) -> Test) -> Test {
        match self {
            Self::Tide(tide) => of_tide(tide),
            Self::Version { tide, mut logs } => {
                logs.remove(&GATHERER_LOG);
                let segments = logs.into_iter().map(|(log, seq)| Position { log, seq });
                of_version(segments.fold(Past::of_tides(tide), Past::with))
            }
        }
    }
}

impl<'de> Deserialize<'de> for Since {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(SinceVisitor)
    }
}

struct SinceVisitor;

impl<'de> Visitor<'de> for SinceVisitor {
    type Value = Since;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the `version` of a read, or the number of a tide")
    }

    fn visit_u64<E>(self, tide: u64) -> Result<Since, E> {
        Ok(Since::Tide(tide))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Since, A::Error> {
        /// Any of the forms that a read gives.
        #[derive(Deserialize)]
        struct Version {
            tide: TideNo,
            #[serde(default)]
            logs: BTreeMap<LogId, Seq>,
            #[serde(default)]
            plus: BTreeMap<LogId, Seq>,
        }
        let Version { tide, mut logs, plus } =
            Version::deserialize(MapAccessDeserializer::new(map))?;
        logs.extend(plus);
        Ok(Since::Version { tide, logs })
    }
}
