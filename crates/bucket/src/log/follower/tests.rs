use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tokio::time::{sleep, timeout};

use super::*;
use crate::Env;
use crate::format::{Pulse, Settings};

const GAP_MS: u16 = 70;

/// Stores a tide at every beat, and at once a manifest that has absorbed it.
async fn gather_and_fold(bucket: Bucket) {
    let mut manifest = bucket.manifest().await.unwrap();
    loop {
        let last = &manifest.value.header;
        let header = Header { tide: last.tide + 1, ..Header::clone(last) };
        let at_ms = header.tide * u64::from(GAP_MS);
        let pulse = Pulse { at_ms, gap_ms: GAP_MS, steady: true, ..Pulse::default() };
        let tide = Tide::encode(&header, pulse, [].into_iter());
        bucket.put(Key::Tide(header.term, header.tide), tide).await.unwrap();
        let next = Manifest { header: header.into(), ..Manifest::clone(&manifest.value) };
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
    let mut follower = Follower::new(Bucket::new(Arc::new(far), env), first);
    let progress = follower.progress();
    let catch_up = async {
        while progress.borrow().current_at.is_none() {
            follower.next().await;
        }
    };
    timeout(Duration::from_secs(6), catch_up).await.expect("it never knew that it had caught up");
}
