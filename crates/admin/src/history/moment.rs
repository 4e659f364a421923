//! Finding the version that an operator has named.

use std::sync::Arc;

use tidemark_bucket::Error as BucketError;
use tidemark_bucket::format::{Manifest, Pin, Tide, TideHeader, TideId};
use tidemark_crdt::{Span, TideNo};
use tidemark_history::{pin, rules, unswept};
use tidemark_places::Places;

use super::gathered::{date_ms, wait_for_time};
use super::repaired::check_is_exact;
use super::tides::Tides;
use super::{At, format_time, repeated};
use crate::walk::Walk;
use crate::{Error, Result, Store};

/// A version: a snapshot, and the tides that follow it.
pub(crate) struct Moment {
    pub base: Arc<Manifest>,
    /// The last tide of the database that the version includes.
    pub tide: TideNo,
    /// The newest tide, unless the version is a named snapshot and has its own tides.
    head: Option<Arc<TideHeader>>,
}

impl Moment {
    pub async fn find(places: &Places, at: &At) -> Result<Self> {
        Self::find_in(places, repeated(places, || places.home().manifest()).await?.value, at).await
    }

    /// As [`Self::find`], by the pins of a `manifest` that has just been read.
    pub async fn find_in(places: &Places, manifest: Arc<Manifest>, at: &At) -> Result<Self> {
        if let At::Snapshot(name) = at {
            return Self::of_snapshot(places, named(&manifest, name)?).await;
        }
        let (tide, head) = last_tide(places, at).await?;
        let history = &manifest.history;
        // Tide 1 stands for the rows with which the database began, at no particular time.
        let is_before_start = match *at {
            At::Time(_) if history.window.is_zero() => tide == 1,
            At::Time(ms) => ms < history.since_ms && history.from().unwrap_or(1) == 1,
            _ => false,
        };
        let is_earlier = |pin: &&Pin| pin.tide <= tide;
        let pin = history.automatic().rfind(is_earlier);
        let base = match pin.or_else(|| history.pins.iter().rfind(is_earlier)) {
            _ if is_before_start => return Err(not_kept(&manifest, at)),
            _ if pin.is_none() && manifest.header.tide <= tide => manifest.clone(),
            Some(pin) => repeated(places, || pin::read(places, pin)).await?,
            None => return Err(not_kept(&manifest, at)),
        };
        Ok(Self { base, tide, head: Some(head) })
    }

    async fn of_snapshot(places: &Places, pin: &Pin) -> Result<Self> {
        Ok(Self {
            base: repeated(places, || pin::read(places, pin)).await?,
            tide: pin.tide,
            head: None,
        })
    }

    /// The tides between the base and the version. A named snapshot may have more: those that were
    /// undecided, and one of the saved writes that no gatherer had read yet.
    pub fn span(&self) -> Span {
        let last_packed = self.base.history.packs.last().filter(|_| self.head.is_none());
        let upto = last_packed.map_or(self.tide, |pack| pack.span.upto.max(self.tide));
        Span { after: self.base.header.tide, upto }
    }

    /// Whether `repair` may have replaced `tide`, which the version has had.
    pub fn may_have_lost(&self, tide: TideId) -> bool {
        self.head.as_ref().is_some_and(|head| !head.descends_from(tide))
    }

    /// The tides of [`Self::span`] that come `after` this one.
    pub fn tides(&self, places: &Places, after: TideNo) -> Tides {
        let span = Span { after, ..self.span() };
        match &self.head {
            Some(head) => Tides::of_chain(places, head, span),
            None => Tides::of_packs(places, self.base.history.packs.clone(), span),
        }
    }
}

/// The last tide of the version `at`, and the newest tide. Only tides need to be kept for this.
/// A named snapshot may have another tide of that number: see [`Point`](super::point::Point).
pub(super) async fn last_tide(places: &Places, at: &At) -> Result<(TideNo, Arc<TideHeader>)> {
    let walk = |store| async move {
        match *at {
            At::Time(time_ms) => wait_for_time(&store, time_ms).await,
            At::Tide(tide) => {
                Ok((Walk::as_far_as(&store, |it| it.last_stored_tide() >= tide).await?, true))
            }
            At::Snapshot(ref name) => {
                let has_tide = |walk: &Walk| {
                    walk.manifest
                        .history
                        .named(name)
                        .is_none_or(|it| it.tide <= walk.last_stored_tide())
                };
                Ok((Walk::as_far_as(&store, has_tide).await?, true))
            }
        }
    };
    let (walk, is_final) = Store::from(places).read_across_moves(walk).await?;
    let head = walk.decided().clone();
    let manifest = &walk.manifest;
    let tide = match *at {
        At::Snapshot(ref name) => named(manifest, name)?.tide.min(head.tide),
        At::Tide(tide) => tide,
        At::Time(time_ms) => {
            let pin = manifest.history.automatic().rfind(|pin| pin.time_ms <= time_ms);
            let after = match pin.map(|pin| pin.tide) {
                Some(tide) => Some(tide),
                None if manifest.history.from() == Some(1) => Some(1),
                None => {
                    search_slots(places, &head, time_ms).await?.or(first_pin(manifest, time_ms))
                }
            };
            let span =
                Span { after: after.ok_or_else(|| not_kept(manifest, at))?, upto: head.tide };
            Tides::of_chain(places, &head, span).last_until(time_ms).await?
        }
    };
    match walk.problem() {
        Some(problem) if tide >= head.tide => Err(BucketError::from(&problem).into()),
        _ if tide >= head.tide && !is_final => Err(Error::Refused(format!(
            "the tides do not reach {at} yet, and some writes wait for a gatherer. Start a \
             compactor and run this again, or give tide:{tide} for the last tide that there is"
        ))),
        _ if (1..=head.tide).contains(&tide) => {
            if !matches!(at, At::Snapshot(_)) {
                Box::pin(check_is_exact(places, &head, at, tide)).await?;
            }
            Ok((tide, head))
        }
        _ => Err(Error::Refused(format!("there is no tide {tide}; the newest is {}", head.tide))),
    }
}

/// The tide that the first automatic pin will have, if that is yet to come and will serve `time_ms`.
fn first_pin(Manifest { history, header, .. }: &Manifest, time_ms: u64) -> Option<TideNo> {
    let due_ms = rules::pin_due(history, header).filter(|_| history.from().is_none())?;
    (due_ms <= time_ms).then_some(header.tide)
}

/// A tide with no later time than `time_ms`, from which on the tides are still in their slots. This
/// is a binary search.
async fn search_slots(
    places: &Places,
    head: &Arc<TideHeader>,
    time_ms: u64,
) -> Result<Option<TideNo>> {
    // `low` is surely early enough, or swept.
    let (mut low, mut is_low_swept, mut high, mut at_high) = (1, false, head.tide + 1, None);
    while high - low > 1 {
        let middle = low.midpoint(high);
        match read_numbered(places, head, middle).await? {
            Some(tide) if date_ms(&tide.header) + Tide::MAX_DATE_LAG_MS > time_ms => {
                (high, at_high) = (middle, Some(tide.time_ms()));
            }
            found => (low, is_low_swept) = (middle, found.is_none()),
        }
    }
    Ok((!is_low_swept || at_high.is_some_and(|next_ms| next_ms <= time_ms)).then_some(low))
}

pub(super) async fn read_numbered(
    places: &Places,
    head: &Arc<TideHeader>,
    tide: TideNo,
) -> Result<Option<Tide>> {
    let header = repeated(places, || unswept::header_for(places, head.clone(), tide)).await?;
    let Some(term) = header.and_then(|header| header.term_of(tide)) else { return Ok(None) };
    Ok(repeated(places, || unswept::read(places, TideId { term, tide })).await?)
}

pub(super) fn named<'a>(manifest: &'a Manifest, name: &str) -> Result<&'a Pin> {
    manifest.history.named(name).ok_or_else(|| {
        Error::Refused(format!("there is no snapshot `{name}`; `tidemark snapshot list` has them"))
    })
}

fn not_kept(manifest: &Manifest, at: &At) -> Error {
    let history = &manifest.history;
    let since_ms = history.automatic().next().map_or(history.since_ms, |pin| pin.time_ms);
    Error::NotKept(match history.window.is_zero() {
        true => format!("{at} is too long ago for a database whose `history` is 0"),
        false => format!("{at} is before the history, which begins at {}", format_time(since_ms)),
    })
}
