//! Last-writer-wins registers.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::causality::{Beneath, Guard, Origin};
use crate::fields::Field;
use crate::{Json, LogId, TideNo, Timestamp};

/// The writes that could still turn out to be the winner: one for each guard, in order of guard.
///
/// Keeping only the latest would be wrong. A delete in an older layer may overrule it and spare
/// the runner-up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Register(SmallVec<[Candidate; 1]>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Candidate {
    /// Gone once every write still to come is sure to beat it.
    stamp: Option<(Origin, Timestamp)>,
    /// None for an `unset`.
    value: Option<Json>,
}

impl Candidate {
    fn guard(&self) -> Option<Guard> {
        self.stamp.and_then(|(origin, _)| origin.guard())
    }

    fn rank(&self) -> Option<(Timestamp, LogId)> {
        self.stamp.map(|(origin, timestamp)| (timestamp, origin.log))
    }
}

impl Register {
    pub fn written(origin: Origin, timestamp: Timestamp, value: Option<Json>) -> Self {
        Self(smallvec![Candidate { stamp: Some((origin, timestamp)), value }])
    }

    pub fn bare(value: Json) -> Self {
        Self(smallvec![Candidate { stamp: None, value: Some(value) }])
    }

    pub fn value(&self) -> Option<&Json> {
        self.0.iter().max_by_key(|candidate| candidate.rank())?.value.as_ref()
    }
}

impl Field for Register {
    fn join(&mut self, upper: Self, beneath: Beneath) {
        for mut candidate in upper.0 {
            if let Some((origin, _)) = &mut candidate.stamp {
                let Some(admitted) = beneath.admit(*origin) else { continue };
                *origin = admitted;
            }
            match self.0.binary_search_by_key(&candidate.guard(), Candidate::guard) {
                // Equal ranks are writes of one log, of which the upper is the later.
                Ok(at) if candidate.rank() >= self.0[at].rank() => self.0[at] = candidate,
                Ok(_) => {}
                Err(at) => self.0.insert(at, candidate),
            }
        }
        if let Some(safe) = self.0.first().filter(|first| first.guard().is_none()) {
            let to_beat = safe.rank();
            self.0.retain(|candidate| candidate.rank() >= to_beat);
        }
    }

    fn trim(&mut self, tidemark: TideNo, bottom: bool) {
        // In any other layer the stamp is still needed to beat what lies beneath.
        if bottom
            && let [winner] = &mut self.0[..]
            && winner.stamp.is_some_and(|(origin, _)| origin.is_settled(tidemark))
        {
            winner.stamp = None;
            self.0.retain(|winner| winner.value.is_some());
        }
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn exists(&self) -> bool {
        self.value().is_some()
    }

    fn is_bare(&self) -> bool {
        self.0.iter().all(|candidate| candidate.stamp.is_none())
    }

    fn heap_size(&self) -> usize {
        self.0.iter().flat_map(|candidate| &candidate.value).map(|json| json.as_str().len()).sum()
    }
}
