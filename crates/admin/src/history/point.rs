//! Where a version lies among the database's tides (rule H9 in `docs/protocol.md`).
//!
//! The number of a named snapshot does not say that. It may have writes that were in no tide yet, and
//! `repair` may have merged its last tides with later ones, or have given their numbers out again.

use std::sync::Arc;

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{Span, TideNo};
use tidemark_places::Places;

use super::At;
use super::moment::{Moment, last_tide};
use super::repaired::{check_is_exact, stands_for};
use super::tides::Tides;
use crate::{Error, Result};

/// A version as the database's tides up to one, and then [tides of its own](Self::own_tides).
pub(super) struct Point {
    /// The version has all that the database has up to this tide.
    pub shared: TideNo,
    /// The newest tide.
    pub head: Arc<TideHeader>,
    /// Why the later tides do not show what has changed since the version.
    pub doubt: Option<Error>,
    snapshot: Option<Moment>,
}

/// The tide after which all the writes come that the version `at` lacks.
pub async fn last_shared_tide(places: &Places, at: &At) -> Result<TideNo> {
    Ok(Point::find(places, at).await?.shared)
}

impl Point {
    #[crate::boxed]
    pub async fn find(places: &Places, at: &At) -> Result<Self> {
        let (shared, head) = Box::pin(last_tide(places, at)).await?;
        let mut point = Self { shared, head, doubt: None, snapshot: None };
        if let At::Snapshot(_) = at {
            let snapshot = Box::pin(Moment::find(places, at)).await?;
            match Box::pin(point.compare(places, at, &snapshot)).await {
                Err(doubt @ (Error::NotKept(_) | Error::Refused(_))) => point.doubt = Some(doubt),
                compared => compared?,
            }
            point.snapshot = Some(snapshot);
        }
        Ok(point)
    }

    /// What the version has after [`Self::shared`]. The database may have other tides of these numbers.
    pub fn own_tides(&self, places: &Places) -> Tides {
        let after = self.shared;
        match &self.snapshot {
            Some(snapshot) => snapshot.tides(places, after),
            None => Tides::of_packs(places, Vec::new(), Span { after, upto: after }),
        }
    }

    /// Sets [`Self::shared`] for the `snapshot`. If it fails, that is the last tide that it has proven.
    async fn compare(&mut self, places: &Places, at: &At, snapshot: &Moment) -> Result<()> {
        // The manifest that lists a pin follows from its base.
        let (head, mut last) = (&self.head, snapshot.base.header.clone());
        self.shared = last.tide;
        let (mut own, mut unproven) = (snapshot.tides(places, last.tide), Vec::new());
        while let Some(tide) = own.next().await?.filter(|it| it.header.tide <= snapshot.tide) {
            last = tide.header;
            match head.descends_from(last.id()) {
                true => self.shared = last.tide,
                false => unproven.push(last.id()),
            }
        }
        let mut end = snapshot.tide.min(head.tide);
        // A term has one writer. Without that proof, the tides themselves must be read.
        if head.term_of(snapshot.tide) != Some(last.term) {
            let mut tides = Tides::of_chain(places, head, Span { after: self.shared, upto: end });
            while let Some(tide) = tides.next().await? {
                let header = &tide.header;
                let is_own = unproven.contains(&header.id()) || stands_for(&tide, &last);
                if self.shared < last.tide && is_own {
                    self.shared = header.tide;
                } else if header.tide > last.tide && tide.rows.is_some() {
                    end = header.tide - 1;
                    break;
                }
            }
        }
        if self.shared < last.tide {
            return Err(Error::Refused(format!(
                "{at} has lost tides that `repair` has replaced, so the later ones mix its writes \
                 with others; give tide:{}, which is before those",
                self.shared
            )));
        }
        // A tide that `repair` has deduced may have left some of its writes to the next.
        let matched = self.shared;
        self.shared = snapshot.base.header.tide.max(matched - 1);
        check_is_exact(places, head, at, matched).await?;
        self.shared = end;
        Ok(())
    }
}
