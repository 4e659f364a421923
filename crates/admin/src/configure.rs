//! Changing a setting of a database that may be in use.
//!
//! The setting is stored in the manifest. The gatherer finds it there within seconds, and puts it
//! in the tides, from which every other process takes it.

use std::time::Duration;

use tidemark_bucket::format::Manifest;
use tidemark_crdt::TideNo;
use tidemark_places::Places;
use tokio::time::{Instant, sleep};

use crate::change::{change_manifest, read_before_change};
use crate::export::read_saved;
use crate::newest_tide::NewestTide;
use crate::{Error, Result, Store};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// With no tide for this long, the command stops waiting. A takeover, even by a replica, is quicker.
const NO_TIDE_TIMEOUT: Duration = Duration::from_secs(8);
/// Every process reads the manifest several times within this time.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(60);

/// What a change of `remember` has found and done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Configured {
    /// The earlier value.
    pub before: Duration,
    /// Whether the gatherer is known to use the new value. If not, no tides are being written.
    pub is_in_use: bool,
}

/// Stores the setting `remember`. If there is a gatherer, waits until that has adopted it.
pub async fn set_remember(places: impl Into<Places>, remember: Duration) -> Result<Configured> {
    let places = &places.into();
    let set = |value| change_manifest(places, move |manifest| manifest.settings.remember = value);
    let before =
        read_before_change(places, |it| it.settings.remember == remember).await?.settings.remember;
    let mut newest = NewestTide::find(places).await?;
    let mut is_gathering = true;
    // If the tides have the value already, the gatherer may still be about to adopt the manifest's other
    // one. A tide does not say which manifest it has read, so only a change of its value shows that.
    if before != remember && newest.header().keys.remember == remember {
        set(remember + Duration::from_millis(1)).await?;
        let changed = wait_until(&mut newest, |it| it != remember).await;
        set(remember).await?;
        is_gathering = changed?;
    }
    set(remember).await?;
    let is_in_use = is_gathering && wait_until(&mut newest, |it| it == remember).await?;
    Ok(Configured { before, is_in_use })
}

/// Waits for a tide whose `remember` is wanted. Returns `false` if no more tides come.
async fn wait_until(
    newest: &mut NewestTide<'_>,
    is_wanted: impl Fn(Duration) -> bool,
) -> Result<bool> {
    let (deadline, mut last_tide_at) = (Instant::now() + ADOPTION_TIMEOUT, Instant::now());
    loop {
        let tide = newest.header().tide;
        newest.look_again().await?;
        if is_wanted(newest.header().keys.remember) {
            return Ok(true);
        } else if newest.header().tide > tide {
            last_tide_at = Instant::now();
        } else if last_tide_at.elapsed() > NO_TIDE_TIMEOUT {
            return Ok(false);
        }
        if Instant::now() > deadline {
            let why = "the setting is stored, but the gatherer does not use it; check with \
                       `tidemark status` whether someone else has changed it again";
            return Err(Error::TooSlow(why));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Gives the compactor the budget for a full compaction, which it otherwise saves up over time. A merge
/// reaches only what the snapshot has, so this first waits until that has every saved write.
///
/// Returns the snapshot's last tide if it does not get them in time. The request is stored anyway.
#[crate::boxed]
pub async fn request_full_compaction(places: &Places) -> Result<Option<TideNo>> {
    /// At the usual rate, that pays for a snapshot of 400 TB.
    const CENTURY: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
    let read = |store| async move { read_saved(&store, &mut ()).await };
    let (walk, rest) = Store::from(places).read_across_moves(read).await?;
    let lacks_nothing = |manifest: &Manifest| {
        let has_writes =
            rest.writes.is_empty() || manifest.header.vector.descends_from(&rest.vector);
        has_writes && manifest.header.tide >= walk.last_with_rows()
    };
    let deadline = Instant::now() + 2 * walk.manifest.settings.snapshot_every + NO_TIDE_TIMEOUT;
    while !lacks_nothing(&places.home().manifest().await?.value) && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
    }
    let manifest = change_manifest(places, |manifest| manifest.ages.bottom = CENTURY).await?;
    Ok((!lacks_nothing(&manifest)).then_some(manifest.header.tide))
}
