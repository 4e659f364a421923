//! Sweeping across restarts, failing listings, and a bucket that is put back.

use tidemark_bucket::format::{Manifest, Seal, Settings};
use tidemark_bucket::{Error, FileName, Folder, Key, Nonce};
use tokio::time::{Instant, sleep};

use crate::process::{PATIENT, database, exists, manifest, start};
use crate::rig::{Rig, secs};
use crate::scribe::Scribe;

#[tokio::test(start_paused = true)]
async fn keep_is_counted_across_restarts() {
    for is_clean in [true, false] {
        let rig = database(Settings { keep: secs(40), ..PATIENT }).await;
        let (mut compactor, _) = start(&rig, "a").await;
        let mut scribe = Scribe::join(&rig).await;
        scribe.count_for(3).await;
        let early = manifest(&rig).await;
        let tide = Key::Tide(early.header.term, early.header.tide);
        let file = early.files().next().unwrap().key();

        for seconds in (10..=60).step_by(10) {
            scribe.count_for(10).await;
            let stored = [exists(&rig, tide).await, exists(&rig, file).await];
            assert!(seconds >= 40 || stored == [true; 2], "swept after only {seconds} s");
            assert!(seconds < 60 || stored == [false; 2], "not swept after {seconds} s");
            if is_clean {
                compactor.shutdown().await
            } else {
                drop(compactor)
            }
            (compactor, _) = start(&rig, "a").await;
        }
    }
}

/// Stores files that no manifest names.
async fn put_orphans(rig: &Rig, count: u64) {
    // The keys need the id of the database.
    manifest(rig).await;
    for key in (0..count).map(|id| Key::File(FileName { epoch: 0, id: Nonce(id) })) {
        rig.bucket.put(key, "orphan".into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_goes_on_from_its_last_key() {
    let rig = database(PATIENT).await;
    put_orphans(&rig, 2500).await;
    let (bucket, faults) = rig.link();
    faults.lock().break_listings_after = Some(300);
    let all = rig.list(Folder::Snapshots).await;
    assert_eq!(bucket.list(Folder::Snapshots, usize::MAX).await.unwrap(), all);
    assert_eq!(faults.lock().listings["snapshots"], 9);
    assert_eq!(bucket.list_after(Folder::Snapshots, all[9].key, 700).await.unwrap(), all[10..710]);

    let mut listing = bucket.listing(Folder::Snapshots);
    assert_eq!(listing.next_page().await.unwrap().unwrap(), all[..1000]);
    faults.lock().break_listings_after = Some(0);
    listing.next_page().await.unwrap_err();
    faults.lock().break_listings_after = None;
    assert_eq!(listing.next_page().await.unwrap().unwrap(), all[1000..2000]);
    assert_eq!(listing.next_page().await.unwrap().unwrap(), all[2000..]);
    assert_eq!(listing.next_page().await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn a_folder_is_swept_although_no_request_can_list_all_of_it() {
    let rig = database(PATIENT).await;
    put_orphans(&rig, 2500).await;
    let (_compactor, faults) = start(&rig, "a").await;
    faults.lock().break_listings_after = Some(300);
    sleep(secs(5)).await;
    assert_eq!(rig.list(Folder::Snapshots).await, []);
}

#[tokio::test(start_paused = true)]
async fn covered_segments_are_swept_while_no_log_can_be_listed() {
    let rig = database(PATIENT).await;
    let (_compactor, faults) = start(&rig, "a").await;
    let mut scribe = Scribe::join(&rig).await;
    faults.lock().break_listings_after = Some(0);
    scribe.count_for(20).await;
    assert!(rig.list(Folder::Logs).await.len() <= 12);
}

/// The copy is put back while the sweeper's listings are on their way, between two manifests. They
/// find objects that are garbage by the compactor's last manifest, and that the copy needs.
#[tokio::test(start_paused = true)]
async fn a_compactor_deletes_nothing_from_a_bucket_that_was_put_back() {
    for has_moved_on in [false, true] {
        let rig = database(Settings { snapshot_every: secs(10), ..PATIENT }).await;
        let (compactor, faults) = start(&rig, "a").await;
        let mut scribe = Scribe::join(&rig).await;
        scribe.count_for(15).await;
        let (mut copy, old) = (rig.copy_out().await, manifest(&rig).await);
        let segment = Key::Segment(scribe.position);
        scribe.count_for(30).await;
        drop(scribe);
        let last = manifest(&rig).await;
        assert!(old.files().any(|file| last.files().all(|it| it != file)));
        assert!(!exists(&rig, segment).await);

        if has_moved_on {
            // Another compactor has worked on the copy, and has not replaced the old files.
            let (generation, epoch) = (last.generation + 5, last.epoch + 1);
            let later = Manifest { generation, epoch, runs: old.runs.clone(), ..(*last).clone() };
            copy.insert("manifest".into(), later.encode());
        }
        faults.lock().listings_held_until = Some(Instant::now() + secs(1));
        sleep(secs(1) * 9 / 10).await;
        // The follower reads the manifest as soon as it misses a tide. Here the sweeper comes first.
        let tides = rig.copy_out().await.into_iter();
        copy.extend(tides.filter(|(path, it)| {
            path.as_ref().starts_with("tides") && it.len() as u64 > Seal::SIZE
        }));
        rig.put_back(&copy).await;
        sleep(secs(3)).await;

        let left = rig.copy_out().await;
        let deleted: Vec<_> = copy.keys().filter(|path| !left.contains_key(path)).collect();
        assert!(deleted.is_empty(), "{deleted:?}");
        assert!(has_moved_on || matches!(compactor.failed().await, Error::Diverged(_)));
    }
}
