//! `places promote`, beside real replicas and a real compactor, on paused time.

use std::time::Duration;

use futures::future::join_all;
use object_store::memory::InMemory;
use tidemark_admin::places::{Promoted, set};
use tidemark_bucket::format::{Features, Manifest, MirrorManifest, Segment};
use tidemark_bucket::{Bucket, ObjectKey, Prefix};
use tidemark_log::{PutOutcome, put_slot};
use tidemark_replica::{Pull, RequestOptions};
use tokio::time::{Instant, sleep, timeout};

use crate::three_stores::{Stores, place, shows, write_rows};

#[tokio::test(start_paused = true)]
async fn a_move_loses_no_write_and_no_session_although_commands_race_and_are_interrupted() {
    for interrupt_ms in [10, 300, 500, 600, 700, 800, 1000] {
        let stores = Stores::new().await;
        let (compactor, old) = stores.serve(0).await;
        let commands = async {
            sleep(Duration::from_secs(5)).await;
            timeout(Duration::from_millis(interrupt_ms), stores.promote(1, false)).await.ok();
            join_all([stores.promote(1, false), stores.promote(1, true)]).await
        };
        let (saved, outcomes) = tokio::join!(write_rows(&old, "a", 20), commands);
        for outcome in outcomes {
            assert!(
                matches!(outcome, Ok(Promoted::Moved(_) | Promoted::AlreadyHome)),
                "{outcome:?}"
            );
        }
        assert!(old.failed().await.to_string().contains("has moved to london="));
        drop((compactor, old));

        // The other mirror still names the old home.
        let (_compactor, new) = stores.serve(2).await;
        assert!(saved.len() > 20);
        for saved in &saved {
            let session = Some(saved.session);
            assert!(shows(&new, saved, &RequestOptions { session, ..Default::default() }).await);
        }
        assert!(write_rows(&new, "b", 8).await.len() > 20);
        stores.assert_intact(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_former_home_is_never_used_again_and_the_home_can_move_twice() {
    let stores = Stores::new().await;
    let (compactor, replica) = stores.serve(0).await;
    let saved = write_rows(&replica, "a", 3).await;
    // These writes are in no tide.
    drop(compactor);
    let saved = [saved, write_rows(&replica, "b", 1).await];
    assert_eq!(stores.promote(1, false).await.unwrap(), Promoted::Moved(place(0)));
    drop(replica);

    let error = set(&stores.find(1).await.unwrap(), &[0, 1].map(place), &()).await.unwrap_err();
    assert!(error.to_string().contains("former home"), "{error}");
    assert!(stores.promote(0, true).await.unwrap_err().to_string().contains("former home"));
    assert_eq!(stores.promote(2, false).await.unwrap(), Promoted::Moved(place(1)));
    let (_compactor, replica) = stores.serve(0).await;
    for saved in saved.iter().flatten() {
        assert!(shows(&replica, saved, &RequestOptions::default()).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_forced_promotion_lacks_under_a_second_and_keeps_the_old_fleet_out() {
    let stores = Stores::new().await;
    let (_old_compactor, old) = stores.serve(0).await;
    // The command finds the home empty, while the old processes go on there.
    let cut_off = Stores([InMemory::new(), stores.0[1].clone(), stores.0[2].clone()]);
    let commands = async {
        sleep(Duration::from_millis(7500)).await;
        assert!(matches!(cut_off.promote(1, false).await.unwrap(), Promoted::WouldLose(_)));
        let began = Instant::now();
        assert!(matches!(cut_off.promote(1, true).await.unwrap(), Promoted::Forced(_)));
        (began, Instant::now(), cut_off.serve(1).await)
    };
    let (saved, (began, ended, (_compactor, new))) =
        tokio::join!(write_rows(&old, "a", 30), commands);

    let strong = RequestOptions { pull: Pull::Strong, ..Default::default() };
    for saved in &saved {
        let is_shown = shows(&new, saved, &strong).await;
        assert!(is_shown || saved.at + Duration::from_secs(1) > began, "{} is lost", saved.key);
        assert!(!is_shown || saved.at < ended, "{} is of the old history", saved.key);
    }
    let session = Some(saved[0].session);
    assert!(new.read(&[], &RequestOptions { session, ..Default::default() }).await.is_err());
    assert!(write_rows(&new, "b", 8).await.len() > 20);
    cut_off.assert_intact(1).await;
    let old_id = stores.connect(&place(0).url).unwrap().database().await.unwrap();
    let in_new_home = stores.connect(&place(1).url).unwrap().for_database(old_id);
    let old_tides = async || in_new_home.list(Prefix::Tides, usize::MAX).await.unwrap().len();
    let before = old_tides().await;
    assert!(write_rows(&old, "c", 5).await.len() > 10);
    assert_eq!(old_tides().await, before);
    assert!(
        cut_off.connect(&place(0).url).unwrap().get(ObjectKey::Manifest).await.unwrap().is_none()
    );
}

#[tokio::test(start_paused = true)]
async fn a_move_copies_the_tides_and_the_files_that_the_mirror_lacks() {
    let stores = Stores::with(Default::default()).await;
    let (compactor, replica) = stores.serve(0).await;
    let saved = write_rows(&replica, "a", 15).await;
    drop((compactor, replica));
    let london = stores.find(0).await.unwrap();
    london.home().manifest().await.unwrap();
    let london = london.mirrors()[0].bucket().unwrap().clone();
    for folder in [Prefix::Tides, Prefix::Snapshots] {
        let listed = london.list(folder, usize::MAX).await.unwrap();
        london.delete(&Vec::from_iter(listed.iter().map(|it| it.key))).await.unwrap();
    }
    assert_eq!(stores.promote(1, false).await.unwrap(), Promoted::Moved(place(0)));
    let (_compactor, replica) = stores.serve(1).await;
    for saved in &saved {
        assert!(shows(&replica, saved, &RequestOptions::default()).await);
    }
    stores.assert_intact(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_a_paused_owner_sends_after_a_move_meets_a_seal() {
    let stores = Stores::new().await;
    let (compactor, replica) = stores.serve(0).await;
    let saved = crate::live::save(&replica, &["a".into()]).await.unwrap();
    drop((compactor, replica));
    let home = stores.connect(&place(0).url).unwrap();
    let applied = home.manifest().await.unwrap().value.header.id();
    assert_eq!(stores.promote(1, false).await.unwrap(), Promoted::Moved(place(0)));

    // The slot after that of the write has its carrier.
    let late = saved.next().next();
    let outcome = put_slot(&home, ObjectKey::Segment(late), Segment::empty(applied).encode(late));
    assert!(matches!(outcome.await, PutOutcome::Sealed(_)));
}

#[tokio::test(start_paused = true)]
async fn a_database_of_an_earlier_format_is_not_changed() {
    let stores = Stores::new().await;
    let [home, mirror] = [0, 1].map(|index| stores.connect(&place(index).url).unwrap());
    let root = async |bucket: &Bucket| bucket.get(ObjectKey::Manifest).await.unwrap().unwrap();
    let old =
        Manifest { features: Features::FORMAT_4, ..Manifest::decode(&root(&home).await).unwrap() };
    home.put(ObjectKey::Manifest, old.encode()).await.unwrap();
    let of_mirror = MirrorManifest::decode(&root(&mirror).await).unwrap();
    let of_mirror = MirrorManifest { snapshot: Some(old.clone()), ..of_mirror };
    mirror.put(ObjectKey::Manifest, of_mirror.encode()).await.unwrap();

    let without_home = Stores([InMemory::new(), stores.0[1].clone(), InMemory::new()]);
    for stores in [&stores, &without_home] {
        let refusal = stores.promote(1, true).await.unwrap_err().to_string();
        assert!(refusal.contains("has format 4"), "{refusal}");
        assert_eq!([root(&home).await, root(&mirror).await], [old.encode(), of_mirror.encode()]);
    }
}
