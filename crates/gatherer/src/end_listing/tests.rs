use std::sync::Arc;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_bucket::format::{Segment, TideHeader};
use tidemark_bucket::{Bucket, Env, Nonce, ObjectKey};
use tidemark_crdt::LogId;
use tokio::time::sleep;

use super::*;
use crate::reader::{ReaderEvent, Readers};

const ROUND_TRIP: Duration = Duration::from_millis(20);

/// Stores a segment of `log` whose first thousand are lost.
async fn store_behind_hole(bucket: &Bucket, log: LogId) {
    let (at, applied) = (Position { log, seq: 1001 }, TideHeader::first(Nonce(1)).id());
    let behind = Segment { acknowledged: 1000, ..Segment::empty(applied) };
    bucket.put(ObjectKey::Segment(at), behind.encode(at)).await.unwrap();
}

/// Reads this many empty `logs`, of which the last has a hole.
async fn read_logs(logs: LogId, list_time: Duration) -> (Bucket, Readers) {
    let store = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
    let bucket = Bucket::new(store.clone(), Env::system(0));
    tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
    let mut header = TideHeader::first(Nonce(1));
    header.vector.logs.extend((1..=logs).map(|log| (log, 0)));
    store_behind_hole(&bucket, logs).await;
    store.config_mut(|it| (it.wait_get_per_call, it.wait_list_per_call) = (ROUND_TRIP, list_time));
    let readers = Readers::start(&bucket.clone().into(), &Arc::new(header));
    sleep(Duration::from_secs(5)).await;
    (bucket, readers)
}

/// Runs a drain for two seconds. Returns the logs that it cannot pass, by their end or their floor.
async fn drain(readers: &mut Readers, after: TideNo, is_strong: bool) -> Vec<LogId> {
    readers.by_log.values().for_each(|reader| reader.drain(after, is_strong));
    sleep(Duration::from_secs(2)).await;
    let passes = |event: &ReaderEvent| match event {
        ReaderEvent::ReadToEnd(drain) => *drain >= after,
        ReaderEvent::Segment(segment, ..) => segment.floor >= after,
        _ => false,
    };
    let unread = readers.by_log.iter_mut().filter_map(|(&log, reader)| {
        let events = Vec::from_iter(std::iter::from_fn(|| reader.take()));
        (!events.iter().any(passes)).then_some(log)
    });
    unread.collect()
}

#[tokio::test(start_paused = true)]
async fn the_first_drain_of_a_gatherer_finds_a_long_hole() {
    let (_, mut readers) = read_logs(3, ROUND_TRIP).await;
    assert_eq!(drain(&mut readers, 2, true).await, [3]);
}

#[tokio::test(start_paused = true)]
async fn every_drain_finds_a_hole_in_any_log_of_a_large_fleet() {
    let (bucket, mut readers) = read_logs(300, ROUND_TRIP).await;
    assert_eq!(drain(&mut readers, 2, false).await.len(), 0);
    assert_eq!(drain(&mut readers, 3, true).await, [300]);
    store_behind_hole(&bucket, 7).await;
    assert_eq!(drain(&mut readers, 4, true).await, [7, 300]);
}

#[tokio::test(start_paused = true)]
async fn without_a_listing_only_a_floor_lets_a_strong_read_pass_a_log() {
    let (bucket, mut readers) = read_logs(3, Duration::from_secs(3600)).await;
    assert_eq!(drain(&mut readers, 2, false).await.len(), 0);
    let header = TideHeader { tide: 3, ..TideHeader::clone(&readers.last_cut.borrow()) };
    let applied = header.id();
    readers.last_cut.send_replace(Arc::new(header));
    let store = async {
        sleep(Duration::from_secs(1)).await;
        for (log, floor) in [(1, 3), (2, 2)] {
            let at = Position { log, seq: 1 };
            let segment = Segment { floor, oldest_seen: floor, ..Segment::empty(applied) };
            bucket.put(ObjectKey::Segment(at), segment.encode(at)).await.unwrap();
        }
    };
    assert_eq!(tokio::join!(drain(&mut readers, 3, true), store).0, [2, 3]);
}
