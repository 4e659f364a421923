//! The sweeper must not destroy what is left of another history.

use tidemark_bucket::format::{Manifest, SendTiming, Tide, TideHeader};
use tidemark_bucket::{Error, ObjectKey, Prefix};
use tidemark_compactor::{Compactor, Config};
use tokio::time::{Instant, sleep, timeout};

use crate::process::{NO_RETIREMENT, database, exists, manifest, start};
use crate::rig::{TINY, secs};
use crate::writer::LogWriter;

#[tokio::test(start_paused = true)]
async fn a_compactor_that_cannot_list_the_copies_sweeps_nothing_and_replaces_no_copy() {
    let rig = database(NO_RETIREMENT).await;
    let earlier = start(&rig, "earlier").await;
    let mut writer = LogWriter::join(&rig).await;
    drop(earlier);
    let newer = Manifest { generation: 30, epoch: 9, ..Manifest::clone(&*manifest(&rig).await) };
    let copy = ObjectKey::ManifestCopy(newer.generation);
    rig.bucket.put(copy, newer.encode()).await.unwrap();

    let (bucket, faults) = rig.link();
    faults.lock().listings_held_until = Some(Instant::now() + secs(3600));
    let config = Config { name: "a".into(), tide_gap: None, compaction: TINY };
    let compactor = Compactor::start(bucket.clone(), bucket, config).await.unwrap();
    writer.count_for(3).await;
    let segments = rig.list(Prefix::Logs).await;
    sleep(secs(8)).await;
    assert!(manifest(&rig).await.header.vector.includes(writer.position), "it publishes");
    assert!(!segments.is_empty() && rig.list(Prefix::Logs).await == segments);

    let failed = timeout(secs(600), compactor.failed()).await;
    assert!(matches!(failed, Ok(Error::Diverged(_))), "{failed:?}");
    assert_eq!(rig.bucket.get(copy).await.unwrap(), Some(newer.encode()));
    let (restarted, _) = start(&rig, "a").await;
    assert!(timeout(secs(1), restarted.failed()).await.is_ok(), "a restart does not help");
}

#[tokio::test(start_paused = true)]
async fn a_running_compactor_stops_at_a_copy_that_is_newer_than_the_manifest() {
    let rig = database(NO_RETIREMENT).await;
    let (compactor, _) = start(&rig, "a").await;
    sleep(secs(3)).await;
    let newer = Manifest { generation: 1000, ..Manifest::clone(&*manifest(&rig).await) };
    let copy = ObjectKey::ManifestCopy(newer.generation);
    rig.bucket.put(copy, newer.encode()).await.unwrap();
    assert!(matches!(timeout(secs(3), compactor.failed()).await, Ok(Error::Diverged(_))));
    assert!(exists(&rig, copy).await);
}

#[tokio::test(start_paused = true)]
async fn a_tide_behind_a_seal_stays_only_if_it_says_that_the_sealed_slot_was_stored() {
    let rig = database(NO_RETIREMENT).await;
    let first = manifest(&rig).await.header.clone();
    let (_compactor, _) = start(&rig, "a").await;
    sleep(secs(1)).await;
    // The compactor has sealed the first term at slot 2.
    let behind =
        |tide, acknowledged| TideHeader { tide, acknowledged, ..TideHeader::clone(&first) };
    let (in_flight, forked) = (behind(3, 1), behind(4, 2));
    for header in [&in_flight, &forked] {
        let bytes = Tide::encode(header, SendTiming::default(), [].into_iter());
        rig.bucket.put(header.id().key(), bytes).await.unwrap();
    }
    sleep(secs(60)).await;
    assert!(!exists(&rig, in_flight.id().key()).await);
    assert!(exists(&rig, forked.id().key()).await);
}
