//! `verify` names an object that the bucket has lost, and `repair` loses no more than it held.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use tidemark_admin::repair::{Remedy, repair};
use tidemark_admin::verify::{Damage, verify};
use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Bucket, Env, Key, Nonce};
use tokio::time::sleep;

use crate::stage::{Stage, delete, incr};

#[tokio::test(start_paused = true)]
async fn a_lost_segment_costs_only_its_own_writes() {
    let mut stage = Stage::in_use().await;
    let mut lost = Vec::new();
    for key in ["kept-1", "gone", "gone", "kept-2", "gone", "kept-3"] {
        let segment = stage.push(1, vec![incr(key, 1)]).await;
        lost.extend((key == "gone").then_some(segment));
    }
    stage.lose(&lost).await;
    assert_eq!(stage.named().await, lost);
    assert!(stage.export().await.is_err());

    let remedies = stage.repaired().await;
    assert!(
        matches!(&remedies[..], [Remedy::Skip { slots, .. }, Remedy::Skip { .. }] if *slots == (3..=4))
    );
    let text = stage.export().await.unwrap();
    assert!(text.matches("kept").count() == 3 && !text.contains("gone"));
}

#[tokio::test(start_paused = true)]
async fn a_lost_segment_is_left_to_an_owner_that_writes_it_again() {
    let mut stage = Stage::in_use().await;
    let lost = stage.push(1, vec![incr("a", 1)]).await;
    stage.push(1, vec![incr("b", 1)]).await;
    let whole = stage.bytes(lost).await;
    stage.lose(&[lost]).await;
    let owner = async {
        sleep(Duration::from_secs(3)).await;
        assert!(stage.bucket.create(lost, whole).await.unwrap());
    };
    let (findings, ()) = tokio::join!(repair(&stage.bucket, true, Arc::new(())), owner);
    assert_eq!(findings.unwrap()[0].remedy, Remedy::Healed);
}

#[tokio::test(start_paused = true)]
async fn corrupt_and_lost_segments_cost_only_their_own_writes() {
    let mut stage = Stage::in_use().await;
    let mut slots = Vec::new();
    for key in ["gone", "kept-1", "gone", "gone", "kept-2", "gone"] {
        slots.push(stage.push(1, vec![incr(key, 1)]).await);
    }
    stage.flip(slots[0], |size| size / 2).await;
    stage.lose(&[slots[2]]).await;
    stage.truncate(slots[3], 0).await;
    stage.flip(slots[5], |size| size - 1).await;
    let skipped = stage.repaired().await.into_iter().map(|remedy| match remedy {
        Remedy::Skip { slots, .. } => slots,
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(skipped), [2..=2, 4..=4, 5..=5, 7..=7]);
    let text = stage.export().await.unwrap();
    assert!(text.matches("kept").count() == 2 && !text.contains("gone"));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_retired_before_a_lost_segment_is_sealed_at_its_true_end() {
    let mut stage = Stage::in_use().await;
    let mut slots = Vec::new();
    for _ in 0..4 {
        slots.push(stage.push(1, vec![incr("a", 1)]).await);
    }
    let far = Key::Segment(tidemark_crdt::Position { log: 1, seq: 5_000 });
    stage.store_segment(far, stage.header.tide, vec![incr("a", 1)]).await;
    stage.lose(&[slots[0], slots[2]]).await;
    let [Remedy::Retire(lost)] = &stage.repaired().await[..] else { panic!() };
    let unreadable = [2..=2, 4..=4, 6..=4_999];
    assert_eq!((lost.last, lost.writes, &lost.unreadable[..]), (5_000, 3, &unreadable[..]));
}

#[tokio::test]
async fn lost_and_corrupt_tides_are_put_back_from_their_copies() {
    let mut stage = Stage::in_use().await;
    let (mut tides, mut originals) = (Vec::new(), Vec::new());
    for n in 0..4 {
        stage.push(1, vec![incr("a", n)]).await;
        let tide = stage.tide().await;
        stage.copy(tide).await;
        tides.push(tide);
        originals.push(stage.bytes(tide).await);
    }
    stage.lose(&tides[..2]).await;
    stage.flip(tides[2], |_| 12).await;
    let mut named = stage.named().await;
    named.sort();
    assert_eq!(named, tides[..3]);

    assert_eq!(stage.repaired().await, vec![Remedy::RestoreTide; 3]);
    for (&tide, original) in tides.iter().zip(originals) {
        assert_eq!(stage.bytes(tide).await, original);
    }
}

#[tokio::test]
async fn a_lost_seal_is_not_replaced_by_the_copy_of_the_tide_that_it_beat() {
    let mut stage = Stage::in_use().await;
    let mut replaced = stage.clone();
    let slot = replaced.tide().await;
    replaced.copy(slot).await;
    replaced.pipelined = true;
    replaced.tide().await;
    assert_eq!(stage.take_over().await, slot);
    stage.tide().await;
    assert_eq!(stage.problems().await, [], "what lies behind a seal is no damage");

    let original = stage.bytes(slot).await;
    stage.lose(&[slot]).await;
    assert_eq!(stage.named().await, [slot]);
    assert_eq!(stage.repaired().await, [Remedy::Reseal]);
    assert_eq!(stage.bytes(slot).await, original);
}

#[tokio::test]
async fn a_lost_seal_that_the_snapshot_has_passed_is_written_again() {
    let mut stage = Stage::in_use().await;
    let seal = stage.take_over().await;
    stage.tide().await;
    stage.compact().await;
    let original = stage.bytes(seal).await;
    stage.lose(&[seal]).await;
    assert_eq!(stage.named().await, [seal]);
    assert_eq!(stage.repaired().await, [Remedy::Reseal]);
    assert_eq!(stage.bytes(seal).await, original);
}

#[tokio::test]
async fn a_tide_that_is_lost_with_its_copy_is_rebuilt_even_if_it_began_a_term() {
    let mut stage = Stage::in_use().await;
    stage.take_over().await;
    stage.push(1, vec![delete("k0007")]).await;
    let lost = stage.tide().await;
    stage.push(2, vec![incr("k0007", 5)]).await;
    stage.tide().await;
    stage.lose(&[lost]).await;
    assert_eq!(stage.repaired().await, [Remedy::Rebuild]);
    assert!(stage.export().await.unwrap() == stage.expected());
}

#[tokio::test(start_paused = true)]
async fn the_writes_of_tides_that_cannot_be_rebuilt_are_gathered_again() {
    let mut stage = Stage::in_use().await;
    let after = stage.header.tide;
    stage.push(1, vec![incr("a", 1)]).await;
    let joined = stage.admit("london-3");
    let mut lost = vec![stage.tide().await];
    stage.push(joined, vec![incr("a", 2)]).await;
    lost.push(stage.tide().await);
    stage.take_over().await;
    stage.push(2, vec![incr("a", 4)]).await;
    stage.tide().await;
    stage.push(1, vec![incr("a", 8)]).await;
    stage.tide().await;
    stage.lose(&lost).await;
    assert_eq!(stage.named().await, lost);

    let remedies = stage.repaired().await;
    assert_eq!(remedies[0], Remedy::Truncate { after, last: after + 4, proposals: 0 });
    let is_lowered = |it: &Remedy| matches!(it, Remedy::Restamp { tide, .. } if *tide == after);
    assert!(remedies.len() == 4 && remedies[1..].iter().all(is_lowered), "{remedies:?}");
    assert!(stage.export().await.unwrap() == stage.expected());
}

#[tokio::test(start_paused = true)]
async fn tides_are_not_given_up_while_a_gatherer_adds_to_them() {
    let mut stage = Stage::in_use().await;
    let lost = [stage.tide().await, stage.tide().await];
    stage.tide().await;
    stage.lose(&lost).await;
    let bucket = stage.bucket.clone();
    let gatherer = async {
        sleep(Duration::from_secs(1)).await;
        stage.tide().await;
    };
    let (findings, ()) = tokio::join!(repair(&bucket, true, Arc::new(())), gatherer);
    assert!(matches!(findings.unwrap()[0].remedy, Remedy::Blocked(_)));
    assert_eq!(stage.named().await, lost);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_passes_lost_tides_during_a_repair_leaves_nothing_open() {
    let mut stage = Stage::in_use().await;
    let lost = [stage.tide().await, stage.tide().await];
    stage.tide().await;
    stage.lose(&lost).await;
    let bucket = stage.bucket.clone();
    let compactor = async {
        sleep(Duration::from_secs(1)).await;
        stage.compact().await;
    };
    let (findings, ()) = tokio::join!(repair(&bucket, true, Arc::new(())), compactor);
    let findings = findings.unwrap();
    assert!(findings.len() == 1 && findings[0].remedy == Remedy::Healed, "{findings:?}");
}

#[tokio::test(start_paused = true)]
async fn a_segment_from_another_chain_cannot_bring_a_deleted_row_back() {
    let mut stage = Stage::in_use().await;
    let (common, mut other) = (stage.header.tide, stage.clone());
    let lost = [other.tide().await, other.tide().await];
    let foreign = other.push(2, vec![incr("k0007", 1), incr("kept", 1)]).await;
    other.lose(&lost).await;
    stage.take_over().await;
    stage.push(1, vec![delete("k0007")]).await;
    stage.tide().await;

    let problems = stage.problems().await;
    assert!(matches!(&problems[..], [it] if it.key == foreign && it.damage == Damage::Foreign));
    assert!(stage.export().await.is_err());
    let restamp = Remedy::Restamp { log: 2, slots: 2..=2, writes: 1, tide: common };
    assert_eq!(stage.repaired().await, [restamp]);
    let text = stage.export().await.unwrap();
    assert!(text.contains("kept") && !text.contains("k0007"));
}

#[tokio::test(start_paused = true)]
async fn tides_and_logs_of_another_chain_are_named_and_deleted() {
    let mut stage = Stage::in_use().await;
    let mut other = stage.clone();
    let lost = [other.tide().await, other.take_over().await];
    let log = other.admit("london-3");
    let tide = other.tide().await;
    let foreign = [tide, other.copy(tide).await, other.push(log, vec![incr("a", 1)]).await];
    other.lose(&lost).await;
    stage.take_over().await;
    stage.tide().await;
    assert_eq!(stage.named().await, foreign);
    assert_eq!(stage.repaired().await, [Remedy::Discard { objects: 3, writes: 1 }]);
}

#[tokio::test(start_paused = true)]
async fn a_log_that_lacks_very_many_segments_is_retired() {
    let stage = Stage::in_use().await;
    let far = Key::Segment(tidemark_crdt::Position { log: 1, seq: 5_000_000 });
    stage.store_segment(far, stage.header.tide, vec![incr("a", 1)]).await;
    let [Remedy::Retire(lost)] = &stage.repaired().await[..] else { panic!() };
    assert_eq!((lost.writes, &lost.unreadable[..]), (1, &[2..=4_999_999][..]));
}

/// A database in use with a copy of its manifest, and a way to connect as a new process would.
async fn with_manifest_copy() -> (Stage, impl Fn() -> Bucket) {
    let store = Arc::new(InMemory::new());
    let stage = Stage::on(store.clone()).await.filled().await;
    stage.bucket.store_manifest_copy(&stage.bucket.manifest().await.unwrap().value).await.unwrap();
    (stage, move || Bucket::new(store.clone(), Env::system(1)))
}

#[tokio::test]
async fn a_lost_or_corrupt_manifest_is_put_back_from_its_copy() {
    for is_lost in [false, true] {
        let (mut stage, connect) = with_manifest_copy().await;
        let epoch = stage.bucket.manifest().await.unwrap().value.epoch;
        match is_lost {
            true => stage.lose(&[Key::Manifest]).await,
            false => stage.flip(Key::Manifest, |size| size / 2).await,
        }
        stage.bucket = connect();
        assert_eq!(stage.named().await, [Key::Manifest]);
        assert!(matches!(stage.repaired().await[..], [Remedy::RestoreManifest { .. }]));
        assert!(stage.export().await.unwrap() == stage.expected());
        assert!(stage.bucket.manifest().await.unwrap().value.epoch > epoch + 1);
    }
}

#[tokio::test]
async fn an_old_manifest_over_a_newer_one_is_replaced_by_the_newer_copy() {
    let (mut stage, connect) = with_manifest_copy().await;
    let old = stage.bytes(Key::Manifest).await;
    stage.compact().await;
    stage.bucket.store_manifest_copy(&stage.bucket.manifest().await.unwrap().value).await.unwrap();
    stage.bucket.put(Key::Manifest, old).await.unwrap();
    stage.bucket = connect();
    assert!(matches!(stage.repaired().await[..], [Remedy::RestoreManifest { .. }]));
    assert!(stage.export().await.unwrap() == stage.expected());
}

#[tokio::test]
async fn what_an_earlier_database_left_is_no_damage() {
    let store = Arc::new(InMemory::new());
    let earlier = Stage::on(store.clone()).await.filled().await;
    let id = Manifest::decode(&earlier.bytes(Key::Manifest).await).unwrap().database;
    let stage = Stage::on(store).await.filled().await;
    let report = verify(&stage.bucket, Arc::new(())).await.unwrap();
    assert_eq!(report.problems, []);
    let [other] = &report.other_databases[..] else { panic!("{report:?}") };
    assert!(other.id == id && other.folders.contains(&format!("snapshots/{id}/")));
}

#[tokio::test]
async fn the_manifest_has_a_copy_from_the_start() {
    let store = Arc::new(InMemory::new());
    let connect = || Bucket::new(store.clone(), Env::system(1));
    tidemark_bucket::init(&connect(), Default::default()).await.unwrap();
    connect().delete(&[Key::Manifest]).await.unwrap();
    assert!(repair(&connect(), true, Arc::new(())).await.unwrap()[0].applied);
    assert_eq!(verify(&connect(), Arc::new(())).await.unwrap().problems, []);
}

#[tokio::test]
async fn init_refuses_a_database_that_has_lost_its_manifest() {
    let (stage, connect) = with_manifest_copy().await;
    stage.lose(&[Key::Manifest]).await;
    let refusal = tidemark_bucket::init(&connect(), Default::default()).await.unwrap_err();
    assert!(refusal.to_string().contains("tidemark repair"), "{refusal}");
    assert_eq!(connect().get(Key::Manifest).await.unwrap(), None);
}

#[tokio::test]
async fn a_lost_manifest_is_put_back_beside_what_an_earlier_database_left() {
    let (mut stage, connect) = with_manifest_copy().await;
    let earlier = connect().for_database(Nonce(0xaa));
    for key in [Key::Join(Nonce(1)), Key::TideCopy(1, Nonce(1))] {
        earlier.put(key, "left behind".into()).await.unwrap();
    }
    stage.lose(&[Key::Manifest]).await;
    stage.bucket = connect();
    assert!(matches!(stage.repaired().await[..], [Remedy::RestoreManifest { .. }]));
    assert!(stage.export().await.unwrap() == stage.expected());
}

#[tokio::test]
async fn a_seal_that_has_grown_is_told_from_a_tide_by_its_copy() {
    let mut stage = Stage::in_use().await;
    let slot @ Key::Tide(term, tide) = stage.take_over().await else { unreachable!() };
    let original = stage.bytes(slot).await;
    stage.bucket.put(Key::SealCopy(tide, term), original.clone()).await.unwrap();
    stage.tide().await;
    stage.bucket.put(slot, vec![0; 4096].into()).await.unwrap();
    assert_eq!(stage.repaired().await, [Remedy::Reseal]);
    assert_eq!(stage.bytes(slot).await, original);
}
