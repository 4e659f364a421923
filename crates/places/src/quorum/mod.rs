//! A majority quorum of three places, as in ABD and Dynamo (the rules that begin with Q in
//! `docs/protocol.md`).
//!
//! An object is *stored* once two places have acknowledged it (Q1). Unlike in the usual quorum, two
//! answers do not show that it is *absent*: that takes every place but one that is *silent* (Q2). So
//! one place may also forget what it has acknowledged. Each place has everything twice (Q26), and
//! two places decide without the third only if neither has gone back (Q27).
//!
//! - `place` is one place, and whether it is silent.
//! - `clients` makes the quorum of each list of places that the process meets.
//! - `lateness` says how long the last place may take, `overdue` what a late request shows, and `outage`
//!   when the place is down.
//! - `ask` sends one request to the places, and waits as Q2 says. All the rest is built on it. `round`
//!   follows those requests, and tells each place's detectors what has become of them.
//! - `decide` says when the answers of two places may show an absence.
//! - `marks` says whether a place is sound, `continuity` has the counters that show it, and `keeper`
//!   raises them.
//! - `replace` replaces a place that is not, and `refill` is what an operator can do instead.
//! - `upgrade` gives the places of format 4 their marks.
//! - `checks` reads the marks, `lease` says for how long that vouches for a place, and `fence` ends
//!   the leases of a writer that is replaced. They wait on a `monitor`.
//! - `slots` fills, reads and seals a slot of a log.
//! - `register` chooses and publishes the manifest (Q9 and Q10).
//! - `signals` has the objects of which any one copy counts (Q15).
//! - `files` stores and reads snapshot files (Q12).
//! - `gauges` reports silence, and `spare` says whether one more place can be lost.

mod ask;
mod checks;
mod clients;
mod continuity;
mod decide;
mod fence;
mod files;
mod gauges;
mod keeper;
mod lateness;
mod lease;
#[cfg(test)]
mod mark_tests;
mod marks;
mod monitor;
mod outage;
#[cfg(test)]
mod outage_tests;
mod overdue;
mod place;
mod refill;
mod register;
mod repeats;
mod replace;
mod round;
mod signals;
mod slots;
mod spare;
#[cfg(test)]
mod tests;
mod upgrade;

use std::sync::Arc;

use tidemark_bucket::format::{Manifest, PlaceList};
use tidemark_bucket::{Bucket, Env, ObjectKey, Result};

pub use self::ask::Answers;
pub(crate) use self::clients::Clients;
pub use self::continuity::Unfit;
pub use self::decide::Purpose;
pub use self::lease::Moment;
pub use self::place::{Kind, Place};
pub use self::register::{Promise, Votes};
pub use self::replace::Upkeep;
pub use self::round::Rest;
pub use self::slots::{Filled, Verdict};

/// The places of a quorum, in the order of the manifest's list. Clones share their clients.
#[derive(Clone)]
pub struct Quorum {
    places: Arc<[Place]>,
    own: usize,
    /// The version of the list.
    version: u32,
    clients: Arc<Clients>,
}

/// Some of a quorum's places, one bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Subset(pub u8);

impl Subset {
    /// Every place.
    pub const ALL: Self = Self(u8::MAX);

    /// Whether this has the place at `index`.
    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    /// The places of either subset.
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl FromIterator<usize> for Subset {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        Self(indexes.into_iter().fold(0, |bits, index| bits | 1 << index))
    }
}

/// The fewest of so many `voters` of which any two sets overlap.
pub const fn majority(voters: usize) -> usize {
    voters / 2 + 1
}

impl Quorum {
    /// The quorum that `manifest` lists, for a process that begins with it, beside the place `own`.
    /// `any` is a client of any bucket.
    pub(crate) fn open(
        clients: &Arc<Clients>,
        manifest: &Manifest,
        own: usize,
        any: &Bucket,
    ) -> Result<Self> {
        let model = any.for_database(manifest.database);
        model.learn_manifest(&manifest.clone().into())?;
        Ok(clients.quorum(&manifest.places, own, &model))
    }

    #[cfg(test)]
    pub(crate) fn connect(
        manifest: &Manifest,
        own: usize,
        connect: impl Fn(&tidemark_bucket::format::PlaceInfo) -> Result<Bucket>,
    ) -> Result<Self> {
        let clients = Clients::new(Arc::new(|_| Err(tidemark_bucket::Error::NoDatabase)), None);
        clients.connect_all(&manifest.places, &connect)?;
        Self::open(&clients, manifest, own, &connect(&manifest.places.quorum[own])?)
    }

    /// The version of the list of these places.
    pub fn version(&self) -> u32 {
        self.version
    }

    /// The quorum of the newest list that this process knows. A place that stays keeps its index.
    pub fn newest(&self) -> Self {
        match self.own().bucket().known_manifest() {
            Some((known, _)) if known.places.version != self.version => self.of(&known.places),
            _ => self.clone(),
        }
    }

    /// The key of each place's mark.
    pub fn mark_key(&self) -> ObjectKey {
        self.own().view().keys()[0]
    }

    fn of(&self, list: &PlaceList) -> Self {
        self.clients.quorum(list, self.own, self.own().bucket())
    }

    /// The same places, with each client replaced by what `change` makes of it.
    pub fn map_clients(&self, change: impl Fn(&Bucket) -> Bucket) -> Self {
        let places = self.places.iter().map(|place| place.with_client(change(place.bucket())));
        Self { places: places.collect(), ..self.clone() }
    }

    /// Every place.
    pub fn places(&self) -> &[Place] {
        &self.places
    }

    /// How many places must have an object for it to be stored.
    pub fn majority(&self) -> usize {
        majority(self.places.len())
    }

    fn places_in(&self, subset: Subset) -> impl Iterator<Item = &Place> {
        self.places.iter().filter(move |it| subset.contains(it.index()))
    }

    /// The place in this process's region, or else the one at which it found the database.
    pub fn own(&self) -> &Place {
        &self.places[self.own]
    }

    /// Every place, by its distance. One that is silent for this `kind` of request comes last.
    pub fn nearest(&self, kind: Kind) -> Vec<&Place> {
        let mut places = Vec::from_iter(self.places());
        places.sort_by_cached_key(|it| (it.is_silent(kind), it.index() != self.own, it.distance()));
        places
    }

    /// The nearest place that serves the requests of a gatherer.
    pub fn nearest_for_gathering(&self) -> &Place {
        let nearest = self.nearest(Kind::TideRead);
        let serves =
            |it: &&&Place| !it.is_silent(Kind::TideWrite) && !it.is_silent(Kind::SegmentRead);
        nearest.iter().find(serves).unwrap_or(&nearest[0])
    }

    /// The process's clock, random number generator and scheduler.
    pub fn env(&self) -> &Env {
        self.own().bucket().env()
    }
}
