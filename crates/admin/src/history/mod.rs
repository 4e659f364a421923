//! Using what the database keeps of its past (rules H1 to H9 in `docs/protocol.md`).
//!
//! - [`snapshots`] creates, lists and drops named snapshots, and [`set_window`] changes the setting.
//! - `moment` finds the version that an [`At`] names: a pinned snapshot, and the `tides` after it.
//!   `gathered` waits until those have all its writes, and `repaired` refuses one that is no longer known.
//! - [`restore`] makes a new database of such a version, and [`changes`] prints what came between two.
//!   For that, `point` says where each lies among the tides.
//! - `cost` says how much all this keeps.

mod ahead;
mod at;
pub mod changes;
mod cost;
mod gathered;
mod moment;
mod point;
mod recent;
mod repaired;
pub mod restore;
pub mod snapshots;
mod tides;
mod whole_rows;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Bucket, Error as BucketError};
use tidemark_history::{pin, rules};
use tidemark_places::Places;

pub use self::at::{At, format_time};
pub use self::cost::HistoryStatus;
pub(crate) use self::moment::Moment;
pub use self::point::last_shared_tide;
use crate::Result;
use crate::change::{change_manifest, read_before_change};

/// Changes the setting `history`, and returns its earlier value.
pub async fn set_window(places: &Places, window: Duration) -> Result<Duration> {
    let bucket = places.home();
    let manifest = read_before_change(places, |it| it.history.window == window).await?;
    let before = manifest.history.window;
    let set = |manifest: &mut Manifest| {
        rules::set_window(&mut manifest.history, window, now_ms(bucket));
    };
    change_manifest(places, set).await.map(|_| before)
}

/// Reads the pins of `manifest` that are intact. While the result is held,
/// [`Bucket::named_files`] includes their files.
pub(crate) async fn hold_pins(places: &Places, manifest: &Manifest) -> Result<Vec<Arc<Manifest>>> {
    let (mut held, mut reads) = (Vec::new(), pin::read_all(places, &manifest.history));
    while let Some((_, pinned)) = reads.next().await {
        match pinned {
            Ok(pinned) => held.push(pinned),
            Err(BucketError::Gone(_) | BucketError::Corrupt { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(held)
}

/// The store's time, once it has answered a request.
pub(crate) fn now_ms(bucket: &Bucket) -> u64 {
    bucket.corrected_time_ms(bucket.env().wall_clock_ms(), 0)
}

/// Runs a `read` of `places`, and repeats it if it times out.
async fn repeated<T, F: Future<Output = tidemark_bucket::Result<T>>>(
    places: &tidemark_places::Places,
    read: impl Fn() -> F,
) -> tidemark_bucket::Result<T> {
    crate::Store::from(places).retrying().retry(|| Box::pin(read())).await
}
