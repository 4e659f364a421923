use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_bucket::format::{Seal, Settings};
use tidemark_bucket::timing::MAX_FRESH_AGE;
use tidemark_bucket::{Env, Error};
use tidemark_crdt::TideNo;
use tokio::time::{sleep, sleep_until, timeout};

use super::home_checks::explain_filled;
use super::*;

const GAP_MS: u16 = 70;

/// A tide whose gatherer's timer agrees with the store's clock.
fn dated_tide(header: &TideHeader, timing: SendTiming) -> bytes::Bytes {
    let mut header = header.clone();
    header.clocks.store.time_s += timing.at_ms / 1000;
    Tide::encode(&header, timing, [].into_iter())
}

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
    tidemark_bucket::init(&near, Settings::default()).await.unwrap();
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
    tidemark_bucket::init(&near, Settings::default()).await.unwrap();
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
        near.put(header.id().key(), dated_tide(&header, timing)).await.unwrap();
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
    tidemark_bucket::init(&near, Settings::default()).await.unwrap();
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
            near.put(header.id().key(), dated_tide(&header, timing)).await.ok();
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

/// Reads until `duration` has passed.
async fn read_for(reader: &mut TideReader, duration: Duration) {
    let end = Instant::now() + duration;
    while tokio::time::timeout_at(end, reader.next()).await.is_ok() {}
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_was_swept_during_a_short_pause_does_not_make_a_reader_current() {
    let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(1));
    tidemark_bucket::init(&bucket, Settings { keep: Duration::ZERO, ..Settings::default() })
        .await
        .unwrap();
    let manifest = bucket.manifest().await.unwrap();
    let first = manifest.value.header.clone();
    let mut reader = TideReader::new(bucket.clone(), first.clone());
    assert!(matches!(reader.next().await, Step::Current));

    // While the reader is paused, the next tide is stored, folded and swept.
    let stored_at = Instant::now();
    let header = TideHeader { tide: 2, ..TideHeader::clone(&first) };
    let mut next = Manifest { header: header.into(), ..Manifest::clone(&manifest.value) };
    next.runs[0].span.upto = 2;
    bucket.swap_manifest(&manifest, next).await.unwrap().unwrap();
    sleep(MIN_TIDE_RETENTION).await;
    while !matches!(reader.next().await, Step::Resync(_)) {
        assert!(reader.progress.borrow().current_at <= Some(stored_at));
    }
}

#[tokio::test(start_paused = true)]
async fn a_healthy_reader_is_never_stale_whatever_the_gap_and_the_distance() {
    let gaps = [10, 50, 70, 133, 200, 289, 291, 320, 400, 500];
    for (gap_ms, distance_ms) in gaps.into_iter().flat_map(|gap| [2, 90, 220].map(|it| (gap, it))) {
        let (store, env) = (InMemory::new(), Env::system(1));
        let near = Bucket::new(Arc::new(store.clone()), env.clone());
        tidemark_bucket::init(&near, Settings::default()).await.unwrap();
        let first = near.manifest().await.unwrap().value.header.clone();
        let wait_get_per_call = Duration::from_millis(distance_ms);
        let config = ThrottleConfig { wait_get_per_call, ..Default::default() };
        let far = Bucket::new(Arc::new(ThrottledStore::new(store, config)), env.clone());
        let mut reader = TideReader::new(far, first.clone()).keeping_fresh();
        let _gathering = env.spawn(async move {
            for tide in 2.. {
                let header = TideHeader { tide, acknowledged: tide - 1, ..(*first).clone() };
                let at_ms = tide * u64::from(gap_ms);
                let timing = SendTiming { at_ms, gap_ms, steady: true, ..Default::default() };
                let bytes = dated_tide(&header, timing);
                near.put(header.id().key(), bytes).await.unwrap();
                sleep(Duration::from_millis(gap_ms.into())).await;
            }
        });
        read_for(&mut reader, Duration::from_secs(5)).await;
        for _ in 0..3000 {
            read_for(&mut reader, Duration::from_millis(10)).await;
            let age = reader.progress.borrow().current_at.unwrap().elapsed();
            assert!(age <= MAX_FRESH_AGE, "{age:?} at a gap of {gap_ms} ms, {distance_ms} ms away");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_silence_does_not_begin_before_the_last_tide_was_stored() {
    let (store, env) = (InMemory::new(), Env::system(1));
    let near = Bucket::new(Arc::new(store.clone()), env.clone());
    tidemark_bucket::init(&near, Settings::default()).await.unwrap();
    let first = near.manifest().await.unwrap().value.header.clone();
    let store_tide = async |tide| {
        let header = TideHeader { tide, ..TideHeader::clone(&first) };
        let at_ms = tide * u64::from(GAP_MS);
        let timing = SendTiming { at_ms, gap_ms: GAP_MS, steady: true, ..Default::default() };
        near.put(header.id().key(), Tide::encode(&header, timing, [].into_iter())).await.unwrap();
    };
    // A reader that is catching up probes many slots beyond the end of the log.
    for tide in 2..10 {
        store_tide(tide).await;
    }
    let wait_get_per_call = Duration::from_millis(80);
    let far =
        ThrottledStore::new(store, ThrottleConfig { wait_get_per_call, ..Default::default() });
    let mut reader = TideReader::new(Bucket::new(Arc::new(far), env), first.clone());
    for tide in 10..16 {
        read_for(&mut reader, Duration::from_millis(GAP_MS.into())).await;
        store_tide(tide).await;
    }
    let stored_at = Instant::now();
    read_for(&mut reader, Duration::from_secs(1)).await;
    let (began, _) = reader.progress.borrow().silence.unwrap();
    assert!(began + wait_get_per_call >= stored_at, "{:?} early", stored_at - began);
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_is_filled_again_far_before_the_end_of_the_log_verifies_no_404() {
    for (last, is_verified) in [(3, true), (100, false)] {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(1));
        tidemark_bucket::init(&bucket, Settings::default()).await.unwrap();
        let term = bucket.manifest().await.unwrap().value.header.term;
        for tide in 2..=last {
            bucket.put(ObjectKey::Tide(term, tide), "tide".into()).await.unwrap();
        }
        let slot = TideId { term, tide: 2 };
        let check = explain_filled(bucket, slot, Instant::now(), term, GAP_MS).await.unwrap();
        assert_eq!(matches!(check, Finding::Filled { .. }), is_verified);
    }
}

#[tokio::test(start_paused = true)]
async fn a_far_reader_whose_gets_all_hit_looks_ahead_although_it_has_dropped_its_estimate() {
    let gap_ms = 320;
    let (store, env) = (InMemory::new(), Env::system(1));
    let near = Bucket::new(Arc::new(store.clone()), env.clone());
    tidemark_bucket::init(&near, Settings::default()).await.unwrap();
    let first = near.manifest().await.unwrap().value.header.clone();
    let wait_get_per_call = Duration::from_millis(150);
    let config = ThrottleConfig { wait_get_per_call, ..Default::default() };
    let far = Bucket::new(Arc::new(ThrottledStore::new(store, config)), env.clone());
    let mut reader = TideReader::new(far, first.clone()).keeping_fresh();
    // The reader learns its delay from tides that are stored 300 ms late.
    let (start, last_late) = (Instant::now(), 200);
    let cut_at = move |tide: u64| start + Duration::from_millis(tide * u64::from(gap_ms));
    let _gathering = env.spawn(async move {
        for tide in 2.. {
            let late_ms = if tide <= last_late { 300 } else { 0 };
            sleep_until(cut_at(tide) + Duration::from_millis(late_ms)).await;
            let header = TideHeader { tide, acknowledged: tide - 1, ..(*first).clone() };
            let at_ms = tide * u64::from(gap_ms);
            let timing =
                SendTiming { at_ms, gap_ms, jitter_ms: 40, steady: true, ..Default::default() };
            let bytes = Tide::encode(&header, timing, [].into_iter());
            near.put(header.id().key(), bytes).await.unwrap();
        }
    });
    read_for(&mut reader, cut_at(last_late + 3) - start).await;

    let (dropped_at, old) = (Instant::now(), Duration::from_secs(3));
    reader.freshness.drop_estimate(old);
    while reader.pulled_at() < Some(dropped_at) && dropped_at.elapsed() < 10 * old {
        reader.next().await;
    }
    assert!(dropped_at.elapsed() < Duration::from_secs(2), "{:?}", dropped_at.elapsed());
}

/// Found by the random runs `clocks` 1400000214, `faults` 1400001442 and `slow` 1400000557.
#[tokio::test(start_paused = true)]
async fn a_free_slot_beyond_a_seal_does_not_make_a_reader_current() {
    for answered_after_tides in [0, 1] {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(1));
        tidemark_bucket::init(&bucket, Settings::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.clone();
        let (sealed, successor) = (ObjectKey::Tide(first.term, 2), Nonce(7));
        bucket.put(sealed, Seal { successor }.encode(sealed)).await.unwrap();
        let second = first.succeeded_by(successor, first.gatherer.clone());
        for tide in 2..100 {
            let header = TideHeader { tide, ..second.clone() };
            let bytes = Tide::encode(&header, SendTiming::default(), [].into_iter());
            bucket.put(header.id().key(), bytes).await.unwrap();
        }

        let mut reader = TideReader::new(bucket, first.clone());
        for read in 0..5 {
            if read == answered_after_tides {
                let free = TideId { term: first.term, tide: 5 };
                reader.on_finding(Finding::Absent(free, Instant::now()));
            }
            assert!(matches!(reader.next().await, Step::Tide(_)));
            assert_eq!(reader.progress.borrow().current_at, None);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn readers_stop_at_a_tide_whose_tidemark_falls_until_it_is_replaced() {
    let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
    tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
    let first = bucket.manifest().await.unwrap().value;
    let store = async |tidemark| {
        let header = TideHeader { tide: 2, tidemark, ..TideHeader::clone(&first.header) };
        let bytes = Tide::encode(&header, SendTiming::default(), [].into_iter());
        bucket.put(header.id().key(), bytes).await.unwrap();
    };
    store(0).await;
    let read_once = crate::tides_after(&bucket, &first.header).try_collect::<Vec<_>>().await;
    assert!(matches!(read_once, Err(Error::Corrupt { .. })));
    let mut reader = TideReader::new(bucket.clone(), first.header.clone());
    assert!(timeout(Duration::from_secs(10), reader.next()).await.is_err());

    store(1).await;
    let step = timeout(Duration::from_secs(2), reader.next()).await;
    assert!(matches!(step, Ok(Step::Tide(tide)) if tide.header.tide == 2));
}
