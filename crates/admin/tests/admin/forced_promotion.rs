//! The old home after a forced promotion, which has left no trace there.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_admin::places::{Consent, Promoted, set};
use tidemark_bucket::format::{Features, MirrorManifest, Settings};
use tidemark_bucket::{Address, Bucket, Env, Error, ObjectKey, Result};
use tidemark_places::{MayBeSilent, Objection, find_database, find_with_objections};
use tidemark_replica::RequestOptions;
use tokio::time::{sleep, timeout};

use crate::three_stores::{Stores, place, shows, write_rows};

/// Promotes London from a machine that cannot reach the home.
async fn promote_unnoticed(stores: &Stores) {
    let [_, london, sydney] = stores.0.clone();
    let promoted = Stores([InMemory::new(), london, sydney]).promote(1, true).await.unwrap();
    assert!(matches!(promoted, Promoted::Forced(_)));
}

/// Clients of London that get no answer, are refused, and get a gateway's page.
async fn non_answers() -> [Result<Bucket>; 3] {
    let wait_get_per_call = Duration::from_secs(600);
    let delays = ThrottleConfig { wait_get_per_call, ..Default::default() };
    let hung = Bucket::new(Arc::new(ThrottledStore::new(InMemory::new(), delays)), Env::system(0));
    let gateway = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
    gateway.put(ObjectKey::Manifest, "<html>Sign in</html>".into()).await.unwrap();
    [Ok(hung), Err(Error::Misconfigured("access is denied".into())), Ok(gateway)]
}

#[tokio::test(start_paused = true)]
async fn a_start_needs_each_mirrors_answer_or_an_operators_word() {
    for london in non_answers().await {
        let (stores, home) = (Stores::new().await, [Address::from(&place(0))]);
        let connect = |address: &Address| match address.is_at(&place(1)) {
            true => london.clone(),
            false => stores.connect(&address.url),
        };
        let refusal = find_database(&home, connect).await.err().expect("it is refused");
        assert!(refusal.to_string().contains("--allow-silent-mirror london"), "{refusal}");

        for (name, is_allowed) in [("sydney", false), ("london", true)] {
            let named = MayBeSilent::Named(vec![name.into()]);
            let (_, objections) = find_with_objections(&home, &named, connect).await.unwrap();
            assert_eq!(Objection::refuse(&objections).is_ok(), is_allowed);
        }

        set(&stores.find(0).await.unwrap(), &[0, 2].map(place), &()).await.unwrap();
        find_database(&home, connect).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn the_new_homes_compactor_stops_the_old_processes_until_an_operator_undoes_that() {
    let stores = Stores::new().await;
    let (old_compactor, old_replica) = stores.serve(0).await;
    write_rows(&old_replica, "a", 5).await;
    promote_unnoticed(&stores).await;
    let late = write_rows(&old_replica, "b", 1).await;

    let _new = stores.serve(1).await;
    let exits = futures::future::join(old_compactor.failed(), old_replica.failed());
    timeout(Duration::from_secs(15), exits).await.expect("the old processes stop");
    let refusal = stores.find(0).await.err().expect("it is refused").to_string();
    assert!(refusal.contains("was given up"), "{refusal}");

    assert!(stores.promote(0, false).await.is_err());
    assert!(matches!(stores.promote(0, true).await.unwrap(), Promoted::UndoneInDoubt(_)));
    let (_restarted, (_compactor, replica)) = (stores.serve(1).await, stores.serve(0).await);
    sleep(Duration::from_secs(15)).await;
    assert!(shows(&replica, late.last().unwrap(), &RequestOptions::default()).await);
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_cannot_show_that_nothing_was_imported_is_promoted_only_on_the_operators_word()
 {
    for has_tides in [false, true] {
        let snapshot_every = Duration::from_secs(600);
        let stores = Stores::with(Settings { snapshot_every, ..Settings::DEFAULT }).await;
        let london = stores.connect(&place(1).url).unwrap();
        let first = london.get(ObjectKey::Manifest).await.unwrap().unwrap();
        if has_tides {
            write_rows(&stores.serve(0).await.1, "a", 2).await;
            // An earlier release stored the empty snapshot, and its import would have left no trace.
            let mut old = MirrorManifest::decode(&first).unwrap();
            old.snapshot.as_mut().unwrap().features = Features::FORMAT_4;
            london.put(ObjectKey::Manifest, old.encode()).await.unwrap();
        }
        let left = Stores([InMemory::new(), stores.0[1].clone(), InMemory::new()]);
        let refusal = left.promote(1, true).await.unwrap_err().to_string();
        assert!(refusal.contains("--began-empty"), "{refusal}");
        let consent = Consent { accepts_loss: true, began_empty: true };
        assert!(matches!(left.promote_with(1, consent).await.unwrap(), Promoted::Forced(_)));
    }
}
