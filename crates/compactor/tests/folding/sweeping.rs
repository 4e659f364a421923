//! Sweeping across restarts, failing listings, and a bucket that is restored from a backup.

use tidemark_bucket::format::{Manifest, Seal, Settings};
use tidemark_bucket::{Error, FileName, Nonce, ObjectKey, Prefix};
use tokio::time::{Instant, sleep};

use crate::process::{NO_RETIREMENT, database, exists, manifest, start};
use crate::rig::{Rig, secs};
use crate::writer::LogWriter;

#[tokio::test(start_paused = true)]
async fn keep_is_counted_across_restarts() {
    for is_clean in [true, false] {
        let rig = database(Settings { keep: secs(40), ..NO_RETIREMENT }).await;
        let (mut compactor, _) = start(&rig, "a").await;
        let mut writer = LogWriter::join(&rig).await;
        writer.count_for(3).await;
        let early = manifest(&rig).await;
        let tide = ObjectKey::Tide(early.header.term, early.header.tide);
        let file = early.files().next().unwrap().key();

        for seconds in (10..=60).step_by(10) {
            writer.count_for(10).await;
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
    for key in (0..count).map(|id| ObjectKey::File(FileName { epoch: 0, id: Nonce(id) })) {
        rig.bucket.put(key, "orphan".into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_that_breaks_before_it_has_shown_its_order_is_not_taken_for_complete() {
    let rig = database(NO_RETIREMENT).await;
    put_orphans(&rig, 10).await;
    let (bucket, faults) = rig.link();
    faults.lock().break_listings_after = Some(3);
    bucket.list(Prefix::Snapshots, 2).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_listing_goes_on_from_its_last_key() {
    let rig = database(NO_RETIREMENT).await;
    put_orphans(&rig, 2500).await;
    let (bucket, faults) = rig.link();
    faults.lock().break_listings_after = Some(300);
    let all = rig.list(Prefix::Snapshots).await;
    assert_eq!(bucket.list(Prefix::Snapshots, usize::MAX).await.unwrap(), all);
    assert_eq!(faults.lock().listings["snapshots"], 9);
    assert_eq!(bucket.list_after(Prefix::Snapshots, all[9].key, 700).await.unwrap(), all[10..710]);

    let mut listing = bucket.listing(Prefix::Snapshots);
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
    let rig = database(NO_RETIREMENT).await;
    put_orphans(&rig, 2500).await;
    let (_compactor, faults) = start(&rig, "a").await;
    faults.lock().break_listings_after = Some(300);
    sleep(secs(5)).await;
    assert_eq!(rig.list(Prefix::Snapshots).await, []);
}

#[tokio::test(start_paused = true)]
async fn covered_segments_are_swept_while_no_log_can_be_listed() {
    let rig = database(NO_RETIREMENT).await;
    let (_compactor, faults) = start(&rig, "a").await;
    let mut writer = LogWriter::join(&rig).await;
    faults.lock().break_listings_after = Some(0);
    writer.count_for(20).await;
    assert!(rig.list(Prefix::Logs).await.len() <= 12);
}

/// The backup is restored while the sweeper's listings are in flight, between two manifests. They
/// find objects that are garbage by the compactor's last manifest, and that the backup needs.
#[tokio::test(start_paused = true)]
async fn a_compactor_deletes_nothing_from_a_restored_bucket() {
    for has_moved_on in [false, true] {
        let rig = database(Settings { snapshot_every: secs(10), ..NO_RETIREMENT }).await;
        let (compactor, faults) = start(&rig, "a").await;
        let mut writer = LogWriter::join(&rig).await;
        writer.count_for(15).await;
        let (mut backup, old) = (rig.backup().await, manifest(&rig).await);
        let segment = ObjectKey::Segment(writer.position);
        writer.count_for(30).await;
        drop(writer);
        let last = manifest(&rig).await;
        assert!(old.files().any(|file| last.files().all(|it| it != file)));
        assert!(!exists(&rig, segment).await);

        if has_moved_on {
            // Another compactor has worked on the backup, and has not replaced the old files.
            let (generation, epoch) = (last.generation + 5, last.epoch + 1);
            let later = Manifest { generation, epoch, runs: old.runs.clone(), ..(*last).clone() };
            backup.insert("manifest".into(), later.encode());
        }
        faults.lock().listings_held_until = Some(Instant::now() + secs(1));
        sleep(secs(1) * 9 / 10).await;
        // The tide reader reads the manifest as soon as it misses a tide. Here the sweeper is
        // first.
        let tides = rig.backup().await.into_iter();
        backup.extend(tides.filter(|(path, it)| {
            path.as_ref().starts_with("tides") && it.len() as u64 > Seal::SIZE
        }));
        rig.restore(&backup).await;
        sleep(secs(3)).await;

        let left = rig.backup().await;
        let deleted: Vec<_> = backup.keys().filter(|path| !left.contains_key(path)).collect();
        assert!(deleted.is_empty(), "{deleted:?}");
        assert!(has_moved_on || matches!(compactor.failed().await, Error::Diverged(_)));
    }
}
