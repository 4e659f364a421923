//! What the tides in the mirrors show about the home.

use std::sync::Arc;
use std::time::Duration;

use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_admin::repair::{Remedy, repair};
use tidemark_bucket::format::Settings;
use tidemark_bucket::{Address, Bucket, Env, Nonce, ObjectKey, Prefix};
use tidemark_places::{MayBeSilent, find_with_objections};
use tidemark_replica::{Pull, RequestOptions};
use tokio::time::sleep;

use crate::three_stores::{Stores, place, shows, write_rows};

fn tide_of(key: ObjectKey) -> Option<u64> {
    match key {
        ObjectKey::Tide(_, tide) | ObjectKey::TideCopy(tide, _) => Some(tide),
        key => key.last_cut(),
    }
}

#[tokio::test(start_paused = true)]
async fn repair_gives_up_the_lost_tides_that_only_the_mirrors_show() {
    let snapshot_every = Duration::from_secs(60);
    let stores = Stores::with(Settings { snapshot_every, ..Settings::default() }).await;
    let (places, (compactor, replica)) = (stores.find(0).await.unwrap(), stores.serve(0).await);
    let objects = async || {
        let list = async |folder| places.home().list(folder, usize::MAX).await.unwrap();
        let all = [list(Prefix::Tides).await, list(Prefix::Copies).await].concat();
        Vec::from_iter(all.into_iter().map(|it| it.key))
    };
    let saved = write_rows(&replica, "row", 2).await;
    drop(replica);
    sleep(Duration::from_secs(1)).await;
    let kept = objects().await.into_iter().filter_map(tide_of).max();
    sleep(Duration::from_secs(4)).await;
    drop(compactor);
    sleep(Duration::from_secs(1)).await;
    let lost = Vec::from_iter(objects().await.into_iter().filter(|&it| tide_of(it) > kept));
    places.home().delete(&lost).await.unwrap();
    let refusal = stores.find(0).await.err().expect("it is refused");
    assert!(refusal.to_string().contains("gone back in time"), "{refusal}");

    for accept_loss in [false, true] {
        let findings = repair(&places, accept_loss, Arc::new(())).await.unwrap();
        let truncation = findings.iter().find(|it| matches!(it.remedy, Remedy::Truncate { .. }));
        assert_eq!(truncation.map(|it| it.applied), Some(accept_loss), "{findings:#?}");
    }
    let (_compactor, replica) = stores.serve(0).await;
    let strong = RequestOptions { pull: Pull::Strong, ..RequestOptions::default() };
    assert!(shows(&replica, saved.last().unwrap(), &strong).await);
    stores.assert_intact(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_far_mirror_with_many_tides_is_not_taken_for_silent() {
    let stores = Stores::new().await;
    let manifest = stores.find(0).await.unwrap().home().manifest().await.unwrap().value;
    let london = Bucket::new(Arc::new(stores.0[1].clone()), Env::system(0));
    let london = london.for_database(manifest.database);
    for tide in 1..=6_000 {
        london.put(ObjectKey::Tide(Nonce(1), tide), "x".into()).await.unwrap();
    }
    // A page takes 2 s.
    let wait_list_per_entry = Duration::from_millis(2);
    let delays = ThrottleConfig { wait_list_per_entry, ..Default::default() };
    let connect = |address: &Address| match address.is_at(&place(1)) {
        true => Ok(Bucket::new(
            Arc::new(ThrottledStore::new(stores.0[1].clone(), delays)),
            Env::system(0),
        )),
        false => stores.connect(&address.url),
    };
    for may_be_silent in [MayBeSilent::All, MayBeSilent::NONE] {
        let home = [Address::from(&place(0))];
        let (found, objections) =
            find_with_objections(&home, &may_be_silent, connect).await.unwrap();
        assert!(found.unheard.is_empty() && objections.is_empty(), "{objections:?}");
    }
}
