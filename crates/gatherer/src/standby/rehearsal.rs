//! A standby's checks of its own requests, before it takes the place of a gatherer that is alive.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_bucket::format::{Seal, TideHeader};
use tidemark_bucket::timing::SLOW_READ;
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Result};
use tidemark_crdt::{LogId, Position};
use tokio::time::timeout;

use crate::joins::can_read_requests;

/// A standby's check reads this many slots of logs, so that it rarely passes by luck.
const CHECKED_SLOTS: usize = 8;
const CHECKED_TIDES: u64 = 4;
/// It rehearses the PUTs of this many tides, and of their copies.
const CHECKED_PUTS: u64 = 8;
const REHEARSED_READS: u64 = 16;
const REHEARSED_MANIFEST_READS: usize = 8;
static GARBAGE: Bytes = Bytes::from_static(&[0; 2 * Seal::SIZE as usize]);

/// Whether this process would do better than a gatherer whose offer names `logs`.
pub(super) async fn can_accept_offer(bucket: &Bucket, header: &TideHeader, logs: &[LogId]) -> bool {
    !bucket.has_read_trouble()
        && !bucket.is_slow()
        && futures::join!(can_read(bucket, header, logs), can_store_tides(bucket)) == (true, true)
}

/// Whether this process reads promptly, and without a failure, the next slots of `logs` after the
/// tide `header`, those of the tides, and the folder of the join requests.
pub(super) async fn can_read(bucket: &Bucket, header: &TideHeader, logs: &[LogId]) -> bool {
    if bucket.has_read_trouble() {
        return false;
    }
    let included = logs.iter().filter_map(|log| Some((*log, *header.vector.logs.get(log)?)));
    let slots = (1..=CHECKED_SLOTS as u64).flat_map(|ahead| {
        included.clone().map(move |(log, seq)| Position { log, seq: seq + ahead })
    });
    let mut keys: Vec<_> = slots.take(CHECKED_SLOTS).map(ObjectKey::Segment).collect();
    keys.push(ObjectKey::Mailbox(0));
    keys.extend((1..=CHECKED_TIDES).map(|ahead| ObjectKey::Tide(header.term, header.tide + ahead)));
    // A segment may be large, so only the first is downloaded.
    let reads = futures::future::try_join(
        bucket.get(keys[0]),
        try_join_all(keys.iter().map(|&key| bucket.head(key))),
    );
    // An offer that names no log is about a join request, which perhaps nobody can read.
    let requests = async { !logs.is_empty() || can_read_requests(bucket, header.term).await };
    let checks = timeout(SLOW_READ, futures::future::join(reads, requests));
    matches!(checks.await, Ok((Ok(_), true))) && !bucket.has_read_trouble()
}

/// Whether reads of `logs` after the tide `header`, and of the manifest, which a takeover needs, are
/// answered promptly at the first attempt. Hedges would hide from [`can_read`] that half of them
/// are lost.
pub(super) async fn reads_reliably(bucket: &Bucket, header: &TideHeader, logs: &[LogId]) -> bool {
    let included = logs.iter().filter_map(|log| Some((*log, *header.vector.logs.get(log)?)));
    let slots = included.cycle().zip(1..=REHEARSED_READS);
    let keys =
        slots.map(|((log, seq), ahead)| ObjectKey::Segment(Position { log, seq: seq + ahead }));
    let keys = keys.chain([ObjectKey::Manifest; REHEARSED_MANIFEST_READS]);
    let reads = try_join_all(keys.map(|key| bucket.rehearse_read(key)));
    matches!(timeout(SLOW_READ, reads).await, Ok(Ok(_)))
}

/// As [`can_store_tides`], and also for a takeover's manifest. The manifest's revision may change.
pub(super) async fn can_write(bucket: &Bucket) -> bool {
    bucket.known_manifest().is_none()
        || can_store_tides(bucket).await
            && matches!(timeout(SLOW_READ, bucket.rehearse_takeover()).await, Ok(Ok(())))
}

/// Whether PUTs of tides and of their copies would be answered promptly and without a failure.
///
/// Nothing else should be stored, but some stores ignore the condition if the key is missing. So
/// each object would be garbage at once: it is in no term, the snapshot covers its number, and it is
/// larger than a seal, which is never swept.
pub(super) async fn can_store_tides(bucket: &Bucket) -> bool {
    let Some((manifest, _)) = bucket.known_manifest() else { return true };
    let keys = (0..CHECKED_PUTS).flat_map(|back| {
        let (unused, tide) =
            (Nonce(bucket.env().random()), manifest.header.tide.saturating_sub(back));
        [ObjectKey::Tide(unused, tide), ObjectKey::TideCopy(tide, unused)]
    });
    let puts = try_join_all(keys.map(|key| bucket.rehearse_put(key, &GARBAGE)));
    matches!(timeout(SLOW_READ, puts).await, Ok(Ok(_)))
}

/// One of the PUTs of [`can_store_tides`].
pub(super) async fn rehearse_tide(bucket: &Bucket) -> Result<()> {
    rehearse_tide_of(bucket, &GARBAGE).await
}

/// Whether this process would store a tide of `size` bytes within `limit`.
pub(crate) async fn can_upload(bucket: Bucket, size: usize, limit: Duration) -> bool {
    matches!(timeout(limit, rehearse_tide_of(&bucket, &vec![0; size].into())).await, Ok(Ok(())))
}

async fn rehearse_tide_of(bucket: &Bucket, body: &Bytes) -> Result<()> {
    let folded = bucket.known_manifest().map_or(0, |(manifest, _)| manifest.header.tide);
    bucket.rehearse_put(ObjectKey::Tide(Nonce(bucket.env().random()), folded), body).await
}
