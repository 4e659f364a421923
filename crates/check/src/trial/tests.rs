//! Trials on virtual time, in a store that takes 40 ms for each request.

use object_store::prefix::PrefixStore;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_bucket::prices::{Prices, per_byte_from};

use super::*;

type Store = Arc<ThrottledStore<InMemory>>;

async fn predict(layout: Layout, replicas: u32, regions: &[(&str, u64)]) -> Prediction {
    prepare(layout, replicas, regions).0.run().await.unwrap()
}

fn prepare(layout: Layout, replicas: u32, regions: &[(&str, u64)]) -> (Trial, Store) {
    let plan = Plan {
        replicas,
        writers: replicas,
        rate: 40 * replicas,
        write_size: 40,
        distances: Vec::new(),
        prices: Prices::S3,
        dollars_per_gb: Vec::new(),
        duration: Duration::from_secs(5),
    };
    let region = |&(name, ms): &(&str, u64)| Region {
        name: name.into(),
        distance: Duration::from_millis(ms),
        per_byte_sent: per_byte_from(name),
    };
    let wait = Duration::from_millis(40);
    let waits =
        ThrottleConfig { wait_put_per_call: wait, wait_get_per_call: wait, ..Default::default() };
    let store = Arc::new(ThrottledStore::new(InMemory::new(), waits));
    let shared = store.clone();
    let connect = move |place: &str| {
        Ok(Bucket::new(Arc::new(PrefixStore::new(shared.clone(), place)), Env::system(0)))
    };
    let regions = Vec::from_iter(regions.iter().map(region));
    (Trial::new(&plan, layout, &regions, Env::system(0), connect), store)
}

#[tokio::test(start_paused = true)]
async fn each_layout_waits_for_the_regions_that_it_needs() {
    for layout in Layout::possible_in(3) {
        let regions = [("us-east", 0), ("london", 200), ("sydney", 400)];
        let timings = predict(layout, 6, &regions).await.timings;
        assert!(timings.timed_writes > 1000 && timings.failed_writes == 0, "{timings:?}");
        assert_eq!(
            timings.saved_ms["us-east"].p50 > 240.0,
            layout == Layout::Quorum,
            "{timings:?}"
        );
        assert!(timings.saved_ms["sydney"].p50 > 440.0, "{timings:?}");
        // The median write goes from London to Sydney, by way of two PUTs in US-East.
        assert!((380.0..1200.0).contains(&timings.visible_ms.unwrap().p50), "{timings:?}");
    }
}

/// A trial has two replicas for each region, so one with six regions needs no scaling.
#[tokio::test(start_paused = true)]
async fn a_small_trial_predicts_the_requests_of_a_larger_one() {
    let regions = ["a", "b", "c", "d", "e", "f"].map(|name| (name, 0));
    let scaled = predict(Layout::OneBucket, 12, &regions[..1]).await.cost.store_requests_per_s;
    let whole = predict(Layout::OneBucket, 12, &regions).await.cost.store_requests_per_s;
    for ratio in [scaled.put / whole.put, scaled.get / whole.get] {
        assert!((0.8..1.25).contains(&ratio), "{scaled:?}, and not {whole:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_trial_predicts_the_requests_of_a_larger_one_with_few_writers() {
    let regions = ["a", "b", "c", "d", "e", "f"].map(|name| (name, 0));
    let requests = async |regions, writers| {
        let mut trial = prepare(Layout::OneBucket, 12, regions).0;
        trial.plan.writers = writers;
        trial.run().await.unwrap().cost.store_requests_per_s
    };
    let (scaled, whole) = (requests(&regions[..1], 6).await, requests(&regions, 6).await);
    for ratio in [scaled.put / whole.put, scaled.get / whole.get] {
        assert!((0.8..1.25).contains(&ratio), "{scaled:?}, and not {whole:?}");
    }
    let all = requests(&regions[..1], 12).await;
    assert!(scaled.put < 0.8 * all.put, "{scaled:?} against {all:?}");
}

/// A trial in which nothing is read for this many `seconds`, and perhaps nothing is stored either.
async fn with_stall(seconds: u64, stalls_puts: bool) -> Result<Prediction> {
    let (trial, store) = prepare(Layout::OneBucket, 2, &[("us-east", 0)]);
    let set_wait = |wait| {
        store.config_mut(|it| it.wait_get_per_call = wait);
        if stalls_puts {
            store.config_mut(|it| it.wait_put_per_call = wait);
        }
    };
    let stall = async {
        let (usual, stall) = (store.config().wait_get_per_call, Duration::from_secs(seconds));
        tokio::time::sleep(WARM_UP_TIME + Duration::from_secs(4)).await;
        set_wait(stall);
        tokio::time::sleep(stall).await;
        set_wait(usual);
    };
    tokio::join!(trial.run(), stall).0
}

#[tokio::test(start_paused = true)]
async fn a_stall_is_measured_if_it_ends_and_is_otherwise_no_verdict() {
    let timings = with_stall(12, false).await.unwrap().timings;
    assert!(timings.visible_ms.unwrap().p99 > 5000.0, "{timings:?}");
    let timings = with_stall(12, true).await.unwrap().timings;
    assert!(timings.timed_writes > 0 && timings.failed_writes > 0, "{timings:?}");
    let error = with_stall(120, false).await.unwrap_err();
    assert!(error.is::<Inconclusive>(), "{error}");
    // If every saved write was shown before this stall, the trial ends, and reports the others.
    match with_stall(120, true).await {
        Ok(Prediction { timings, .. }) => assert!(timings.failed_writes > 0, "{timings:?}"),
        Err(error) => assert!(error.is::<Inconclusive>(), "{error}"),
    }
}
