//! Whole compactors: taking over, publishing and sweeping.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_bucket::format::{File, GathererInfo, Manifest, Role, Seal, Settings};
use tidemark_bucket::{Error, FileName, Nonce, ObjectKey, Prefix};
use tidemark_compactor::{Compactor, Config};
use tidemark_crdt::{Change, Json, Position};
use tidemark_gatherer::Gatherer;
use tidemark_log::TideReader;
use tidemark_lsm::{CompactionOptions, Policy};
use tokio::time::{Duration, Instant, sleep};

use crate::history::set;
use crate::rig::{Faults, Rig, TINY, secs};
use crate::writer::LogWriter;

pub const SHORT_TIMERS: Settings = Settings {
    retire_after: Duration::from_secs(5),
    snapshot_every: Duration::from_secs(1),
    keep: Duration::from_secs(2),
    ..Settings::DEFAULT
};
/// For scenarios in which the writer's log must not be retired.
pub const NO_RETIREMENT: Settings =
    Settings { retire_after: Duration::from_secs(600), ..SHORT_TIMERS };

pub async fn database(settings: Settings) -> Rig {
    let rig = Rig::new(7);
    tidemark_bucket::init(&rig.bucket, settings).await.unwrap();
    rig
}

pub async fn start(rig: &Rig, name: &str) -> (Compactor, Arc<Mutex<Faults>>) {
    let (bucket, faults) = rig.link();
    let config = Config { name: name.into(), tide_gap: None, compaction: TINY };
    (Compactor::start(bucket.clone(), bucket, config).await.unwrap(), faults)
}

pub async fn manifest(rig: &Rig) -> Arc<Manifest> {
    rig.bucket.manifest().await.unwrap().value
}

pub async fn exists(rig: &Rig, key: ObjectKey) -> bool {
    rig.bucket.head(key).await.unwrap().is_some()
}

/// The snapshot holds `seconds` of counting exactly once, and the bucket holds no other file.
pub async fn assert_counted(rig: &Rig, seconds: i128) {
    let manifest = manifest(rig).await;
    let rows = rig.read(&manifest.runs).await;
    assert_eq!(rows.values().map(|row| row.counters["c"]).collect::<Vec<_>>(), [4 * seconds; 50]);
    let stored: BTreeSet<_> = rig.list(Prefix::Snapshots).await.iter().map(|it| it.key).collect();
    assert_eq!(stored, manifest.files().flat_map(|file| file.name.keys()).collect());
}

#[tokio::test(start_paused = true)]
async fn once_all_rows_are_deleted_the_bucket_is_almost_empty() {
    let rig = database(SHORT_TIMERS).await;
    let (compactor, _) = start(&rig, "a").await;
    let mut writer = LogWriter::join(&rig).await;
    for first in (0..2000).step_by(100) {
        writer.save(first..first + 100, set).await;
    }
    writer.idle_for(10).await;
    assert_eq!(rig.read(&manifest(&rig).await.runs).await.len(), 2000);

    writer.save(0..2000, |_| Change::Delete).await;
    writer.idle_for(18).await;
    assert_eq!(rig.list(Prefix::Snapshots).await, []);
    assert_eq!(rig.list(Prefix::Joins).await, []);
    assert!(rig.list(Prefix::Logs).await.len() <= 12);
    assert!(rig.list(Prefix::Tides).await.len() <= 12);
    let status = compactor.status();
    assert!(status.gathering && status.compacting && status.compactions > 0);
    assert!(status.swept.segments > 100 && status.swept.files > 0 && status.swept.tides > 0);
}

#[tokio::test(start_paused = true)]
async fn only_one_of_several_racing_compactors_gets_an_epoch() {
    let rig = database(SHORT_TIMERS).await;
    let racers = futures::future::join_all(["a", "b", "c"].map(|name| start(&rig, name))).await;
    sleep(secs(60)).await;
    assert_eq!(racers.iter().filter(|(racer, _)| racer.status().compacting).count(), 1);
    assert_eq!(manifest(&rig).await.epoch, 1);
}

#[tokio::test(start_paused = true)]
async fn an_import_does_not_delay_the_first_compactor() {
    let rig = database(Settings::default()).await;
    let old = rig.bucket.manifest().await.unwrap();
    let imported =
        Manifest { epoch: 1, compactor: Manifest::IMPORTER.into(), ..(*old.value).clone() };
    rig.bucket.swap_manifest(&old, imported).await.unwrap();
    let (compactor, _) = start(&rig, "a").await;
    sleep(secs(1)).await;
    assert!(compactor.status().compacting);
}

#[tokio::test(start_paused = true)]
async fn a_standby_takes_over_from_a_dead_compactor_at_any_moment() {
    for millis in (0..1000).step_by(37) {
        let rig = database(NO_RETIREMENT).await;
        let (first, _) = start(&rig, "a").await;
        let mut writer = LogWriter::join(&rig).await;
        let (second, _) = start(&rig, "b").await;
        let kill = async {
            sleep(secs(3) + Duration::from_millis(millis)).await;
            drop(first);
            sleep(secs(4)).await;
            assert!(second.status().compacting);
        };
        tokio::join!(writer.count_for(10), kill);
        writer.idle_for(12).await;
        assert_counted(&rig, 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_compactor_that_was_cut_off_finds_itself_replaced_and_stands_by() {
    for millis in (0..1000).step_by(37) {
        let rig = database(NO_RETIREMENT).await;
        let (first, faults) = start(&rig, "a").await;
        let mut writer = LogWriter::join(&rig).await;
        let (second, _) = start(&rig, "b").await;
        let cut = async {
            sleep(secs(3) + Duration::from_millis(millis)).await;
            faults.lock().held_until = Some(Instant::now() + secs(10));
        };
        tokio::join!(writer.count_for(20), cut);
        writer.idle_for(12).await;
        assert!(second.status().compacting && !first.status().compacting);
        assert_eq!(manifest(&rig).await.epoch, 2);
        assert_counted(&rig, 20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_clean_shutdown_hands_the_epoch_over_at_once() {
    let rig = database(Settings::default()).await;
    let (first, _) = start(&rig, "a").await;
    sleep(secs(1)).await;
    let (second, _) = start(&rig, "b").await;
    first.shutdown().await;
    sleep(secs(1)).await;
    assert!(second.status().compacting);
}

#[tokio::test(start_paused = true)]
async fn a_swap_that_collides_with_itself_keeps_the_epoch() {
    let rig = database(NO_RETIREMENT).await;
    let (_compactor, faults) = start(&rig, "a").await;
    let mut writer = LogWriter::join(&rig).await;
    faults.lock().lose_answers = Some("manifest");
    writer.count_for(10).await;
    writer.idle_for(12).await;
    assert_eq!(manifest(&rig).await.epoch, 1);
    assert_counted(&rig, 10).await;
}

#[tokio::test(start_paused = true)]
async fn of_two_claims_without_a_clear_answer_only_the_stored_one_counts() {
    let rig = database(Settings::default()).await;
    // With one name, and at one moment, their claims differ only in the nonce.
    let together = tokio::time::Instant::now() + secs(1);
    let twin = async || {
        let (compactor, faults) = start(&rig, "a").await;
        faults.lock().held_until = Some(together);
        faults.lock().lose_answers = Some("manifest");
        compactor
    };
    let twins = [twin().await, twin().await];
    let compacting = || twins.iter().filter(|it| it.status().compacting).count();
    for _ in 0..500 {
        sleep(secs(1) / 100).await;
        assert!(compacting() <= 1);
    }
    assert_eq!((manifest(&rig).await.epoch, compacting()), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_long_backlog_is_folded_in_batches_and_swept() {
    let rig = database(NO_RETIREMENT).await;
    let (bucket, _) = rig.link();
    let mut tide_reader = TideReader::new(bucket.clone(), manifest(&rig).await.header.clone());
    let gatherer = GathererInfo::new(Role::Replica, "stand-in");
    let config = tidemark_gatherer::Config { gatherer, settings: NO_RETIREMENT, tide_gap: None };
    let _gathering = Gatherer::start(bucket.clone().into(), tide_reader.progress(), config);
    let _reading_tides = bucket.env().spawn(async move {
        loop {
            tide_reader.next().await;
        }
    });
    let mut writer = LogWriter::join(&rig).await;
    writer.count_for(900).await;

    let (compactor, _) = start(&rig, "a").await;
    writer.idle_for(20).await;
    assert_counted(&rig, 900).await;
    assert!(compactor.status().backlog < 10);
    assert!(rig.list(Prefix::Logs).await.len() < 20 && rig.list(Prefix::Tides).await.len() < 20);
}

#[tokio::test(start_paused = true)]
async fn segments_go_at_once_without_listing_and_tides_and_files_after_keep() {
    let rig = database(Settings { keep: secs(100), ..NO_RETIREMENT }).await;
    let (compactor, faults) = start(&rig, "a").await;
    let mut writer = LogWriter::join(&rig).await;
    writer.count_for(3).await;
    let early = manifest(&rig).await;
    let tide = ObjectKey::Tide(early.header.term, early.header.tide);
    let file = early.files().next().unwrap().key();

    writer.count_for(90).await;
    assert!(rig.list(Prefix::Logs).await.len() <= 12);
    assert!(faults.lock().listings["logs"] <= 10);
    assert!(exists(&rig, tide).await && exists(&rig, file).await);
    assert_eq!(compactor.status().swept.tides, 0);
    writer.count_for(25).await;
    assert!(!exists(&rig, tide).await && !exists(&rig, file).await);
}

#[tokio::test(start_paused = true)]
async fn late_garbage_is_found_and_seals_stay() {
    let rig = database(SHORT_TIMERS).await;
    let first_seal = ObjectKey::Tide(manifest(&rig).await.header.term, 2);
    let (_compactor, _) = start(&rig, "a").await;
    let mut writer = LogWriter::join(&rig).await;
    writer.count_for(3).await;
    let log = writer.position.log;
    let seals = writer.seal().await;
    sleep(secs(10)).await;

    let file = |epoch| ObjectKey::File(FileName { epoch, id: Nonce(1) });
    let garbage = [
        ObjectKey::Segment(Position { log, seq: 2 }),
        ObjectKey::Segment(Position { log, seq: 99 }),
        ObjectKey::Tide(Nonce(1), 3),
        ObjectKey::Handover(Nonce(1)),
        file(0),
        file(1),
    ];
    for key in garbage.into_iter().chain([file(2)]) {
        rig.bucket.put(key, vec![0; Seal::SIZE as usize + 1].into()).await.unwrap();
    }
    sleep(secs(7)).await;
    for key in garbage {
        assert!(!exists(&rig, key).await, "{key} is still there");
    }
    assert!(exists(&rig, first_seal).await && exists(&rig, file(2)).await);
    assert_eq!(rig.list(Prefix::Logs).await.iter().map(|it| it.key).collect::<Vec<_>>(), seals);
}

#[tokio::test(start_paused = true)]
async fn the_join_of_a_log_that_no_manifest_ever_listed_is_swept() {
    let rig = database(Settings::default()).await;
    let (_compactor, _) = start(&rig, "a").await;
    sleep(secs(1)).await;
    LogWriter::join(&rig).await.seal().await;
    sleep(secs(25)).await;
    assert_eq!(rig.list(Prefix::Joins).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_answers_404_for_a_while_does_not_halt_a_compactor() {
    let rig = database(NO_RETIREMENT).await;
    let (compactor, faults) = start(&rig, "a").await;
    sleep(secs(3)).await;
    faults.lock().has_no_route = true;
    sleep(secs(10)).await;
    faults.lock().has_no_route = false;
    let before = manifest(&rig).await.header.tide;
    let failed = tokio::time::timeout(secs(10), compactor.failed()).await;
    assert!(failed.is_err(), "{failed:?}");
    assert!(manifest(&rig).await.header.tide > before);

    rig.bucket.delete(&[ObjectKey::Manifest]).await.unwrap();
    assert!(matches!(compactor.failed().await, Error::Diverged(_)));
}

#[tokio::test(start_paused = true)]
async fn unset_values_go_although_the_compactor_is_restarted_again_and_again() {
    let rig = database(NO_RETIREMENT).await;
    let size = async || manifest(&rig).await.files().map(File::size).sum::<u64>();
    let (mut compactor, _) = start(&rig, "a").await;
    let mut writer = LogWriter::join(&rig).await;
    let large = |row| {
        let words = (0..40_u64).map(|n| (row as u64 * 40 + n).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        Change::Set { field: "r".into(), value: Json::of(&Vec::from_iter(words)).unwrap() }
    };
    writer.save(100..300, large).await;
    writer.idle_for(10).await;
    let full = size().await;

    // While writes come, a full compaction is due after about 40 s.
    let policy =
        Policy { full_compaction_rate: full * 32 / 40, min_run_divisor: 10_000, ..TINY.policy };
    for round in 0..12 {
        compactor.shutdown().await;
        let compaction = CompactionOptions { policy, ..TINY };
        let (bucket, _) = rig.link();
        let config = Config { name: "a".into(), tide_gap: None, compaction };
        compactor = Compactor::start(bucket.clone(), bucket, config).await.unwrap();
        if round == 0 {
            writer.save(100..300, |_| Change::Unset { field: "r".into() }).await;
        }
        for _ in 0..40 {
            writer.save(0..1, |_| Change::Incr { field: "c".into(), by: 1 }).await;
        }
    }
    assert!(size().await < full / 4, "{} of {full} bytes are left", size().await);
}
