use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tokio::time::{sleep, sleep_until, timeout};

use super::*;
use crate::Env;
use crate::format::{SendTiming, Settings};

const GAP_MS: u16 = 70;

/// Stores a tide at every tick, and at once a manifest that covers it.
async fn gather_and_fold(bucket: Bucket) {
    let mut manifest = bucket.manifest().await.unwrap();
    loop {
        let last = &manifest.value.header;
        let header = TideHeader { tide: last.tide + 1, ..TideHeader::clone(last) };
        let at_ms = header.tide * u64::from(GAP_MS);
        let timing = SendTiming { at_ms, gap_ms: GAP_MS, steady: true, ..SendTiming::default() };
        let tide = Tide::encode(&header, timing, [].into_iter());
        bucket.put(ObjectKey::Tide(header.term, header.tide), tide).await.unwrap();
        let mut next = Manifest { header: header.into(), ..Manifest::clone(&manifest.value) };
        next.runs[0].span.upto = next.header.tide;
        manifest = bucket.swap_manifest(&manifest, next).await.unwrap().unwrap();
        sleep(Duration::from_millis(GAP_MS.into())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_far_reader_finds_that_it_is_current_although_every_manifest_overtakes_its_404() {
    let (store, env) = (InMemory::new(), Env::system(1));
    let near = Bucket::new(Arc::new(store.clone()), env.clone());
    crate::init(&near, Settings::default()).await.unwrap();
    let first = near.manifest().await.unwrap().value.header.clone();
    let _gathering = env.spawn(gather_and_fold(near));
    sleep(Duration::from_secs(2)).await;

    let wait_get_per_call = Duration::from_millis(300);
    let far =
        ThrottledStore::new(store, ThrottleConfig { wait_get_per_call, ..Default::default() });
    let mut reader = TideReader::new(Bucket::new(Arc::new(far), env), first);
    let progress = reader.progress();
    let catch_up = async {
        while progress.borrow().current_at.is_none() {
            reader.next().await;
        }
    };
    timeout(Duration::from_secs(6), catch_up).await.expect("it never knew that it had caught up");
}

#[tokio::test(start_paused = true)]
async fn tides_that_were_stored_late_do_not_make_a_reader_believe_that_it_is_current() {
    let (store, env) = (InMemory::new(), Env::system(1));
    let near = Bucket::new(Arc::new(store.clone()), env.clone());
    crate::init(&near, Settings::default()).await.unwrap();
    let first = near.manifest().await.unwrap().value.header.clone();
    let wait_get_per_call = Duration::from_millis(100);
    let far =
        ThrottledStore::new(store, ThrottleConfig { wait_get_per_call, ..Default::default() });
    let mut reader = TideReader::new(Bucket::new(Arc::new(far), env), first.clone());
    let progress = reader.progress();
    let wait_for_tides = async {
        loop {
            reader.next().await;
        }
    };
    timeout(Duration::from_secs(10), wait_for_tides).await.unwrap_err();

    // The gatherer cut these a second apart while it was cut off, and now they all arrive.
    let stored_at = Instant::now();
    for tide in 2..10 {
        let header = TideHeader { tide, ..TideHeader::clone(&first) };
        let timing = SendTiming { at_ms: tide * 1000, gap_ms: GAP_MS, ..SendTiming::default() };
        near.put(header.id().key(), Tide::encode(&header, timing, [].into_iter())).await.unwrap();
    }
    while progress.borrow().header.tide < 8 {
        if let Step::Tide(_) = reader.next().await {
            let current_at = progress.borrow().current_at.unwrap();
            assert!(current_at - stored_at <= TRUST_404_FOR, "{:?}", current_at - stored_at);
            // The reader is slow, as it would be on a store that throttles.
            sleep(Duration::from_secs(1)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_knows_its_age_after_tides_were_slow_to_store_for_a_while() {
    let (store, env) = (InMemory::new(), Env::system(1));
    let near = Bucket::new(Arc::new(store.clone()), env.clone());
    crate::init(&near, Settings::default()).await.unwrap();
    let first = near.manifest().await.unwrap().value.header.clone();
    let wait_get_per_call = Duration::from_millis(80);
    let far =
        ThrottledStore::new(store, ThrottleConfig { wait_get_per_call, ..Default::default() });
    let mut reader =
        TideReader::new(Bucket::new(Arc::new(far), env.clone()), first.clone()).keeping_fresh();

    // Storing a tide takes longer and longer, stays at 1.9 s, and is then suddenly quick again.
    let (start, cut_ms) = (Instant::now(), |tide: TideNo| tide * u64::from(GAP_MS));
    let stored_at = |tide| {
        let delay_ms = (cut_ms(tide) % 22_000).saturating_sub(4000) / 2;
        let delay_ms = if delay_ms < 7000 { delay_ms.min(1900) } else { 0 };
        start + Duration::from_millis(cut_ms(tide) + delay_ms)
    };
    let (last, mut readable_at) = (1000, vec![start; 2]);
    let store_at_its_time = |tide| {
        let acknowledged = readable_at
            .partition_point(|&at| at <= start + Duration::from_millis(cut_ms(tide)))
            as u64
            - 1;
        readable_at.push(stored_at(tide).max(readable_at[tide as usize - 1]));
        let header = TideHeader { tide, acknowledged, ..TideHeader::clone(&first) };
        let timing =
            SendTiming { at_ms: cut_ms(tide), gap_ms: GAP_MS, steady: true, ..Default::default() };
        let (near, at) = (near.clone(), stored_at(tide));
        env.spawn(async move {
            sleep_until(at).await;
            near.put(header.id().key(), Tide::encode(&header, timing, [].into_iter())).await.ok();
        })
    };
    let _storing: Vec<_> = (2..=last).map(store_at_its_time).collect();

    let progress = reader.progress();
    while progress.borrow().header.tide < last - 1 {
        reader.next().await;
        let Progress { header, current_at: Some(current_at), .. } = &*progress.borrow() else {
            continue;
        };
        let error = *current_at - readable_at[header.tide as usize + 1];
        assert!(error.is_zero(), "tide {} was not the newest, by {error:?}", header.tide);
    }
}
