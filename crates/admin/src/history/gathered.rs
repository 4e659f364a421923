//! Waiting until the tides have all the writes of a version. What has not come after the wait is
//! reported as missing, and never taken to be absent.

use std::time::Duration;

use tidemark_bucket::format::{Tide, TideHeader};
use tokio::time::Instant;

use super::{At, format_time, now_ms};
use crate::export::{Ungathered, read_saved};
use crate::status::NEXT_TIDE_TIMEOUT;
use crate::walk::{Visitor, Walk};
use crate::{Error, Result, Store};

/// How long a command waits for a gatherer. A takeover, even by a replica, is quicker.
pub(super) const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// A time may be this far ahead of the store's clock, since the operator's may differ.
const MAX_AHEAD: Duration = Duration::from_secs(5);

/// How far the tides have got with the writes that were saved before a call.
pub(super) enum Gathered {
    /// The decided tides of the walk have them all.
    All(Walk),
    /// They lack some, which are in undecided tides or in none.
    Partly(Walk),
}

/// Passes the tides after the snapshot to `visitor`, until they have every write that was saved before
/// this call, or `patience` has run out.
pub(super) async fn wait_for_saved(
    store: &Store,
    visitor: &mut impl Visitor,
    patience: Duration,
) -> Result<Gathered> {
    let (mut walk, Ungathered { writes, vector, .. }) = read_saved(store, visitor).await?;
    let deadline = Instant::now() + patience;
    if writes.is_empty() && !walk.has_undecided_rows() {
        return Ok(Gathered::All(walk));
    }
    while !walk.decided().vector.descends_from(&vector) {
        if Instant::now() > deadline || !walk.wait_for_tide(store, visitor, deadline).await? {
            return Ok(Gathered::Partly(walk));
        }
    }
    Ok(Gathered::All(walk))
}

/// A walk to the newest tide. Also says whether no tide with rows can still come whose time is at most
/// `time_ms`. Without that, the time would stand for other rows later.
pub(super) async fn wait_for_time(store: &Store, time_ms: u64) -> Result<(Walk, bool)> {
    let mut walk = Walk::as_far_as(store, |it| date_ms(it.decided()) > time_ms).await?;
    let now = || now_ms(store.home());
    if time_ms > now().saturating_add(MAX_AHEAD.as_millis() as u64) {
        let (at, now) = (At::Time(time_ms), format_time(now()));
        return Err(Error::Refused(format!("{at} is in the future; the store's time is {now}")));
    }
    let deadline = Instant::now() + MAX_AHEAD + TAKEOVER_TIMEOUT;
    while date_ms(walk.decided()) <= time_ms {
        if walk.damage.is_some() || Instant::now() > deadline {
            return Ok((walk, false));
        }
        let is_silent =
            !walk.wait_for_tide(store, &mut (), Instant::now() + NEXT_TIDE_TIMEOUT).await?;
        // A gatherer that is paused or cut off may hold an earlier tide, but only of segments that it
        // has read. To read any other, it must hear the store's time again.
        if is_silent
            && now() > time_ms + Tide::MAX_DATE_LAG_MS
            && let Ok((walk, rest)) = read_saved(store, &mut ()).await
            && rest.writes.is_empty()
            && !rest.has_proposals
            && !walk.has_undecided_rows()
        {
            return Ok((walk, true));
        }
    }
    Ok((walk, true))
}

/// The store's time when the tide was cut, rounded down.
pub(super) fn date_ms(header: &TideHeader) -> u64 {
    header.clocks.store.time_s.saturating_mul(1000)
}
