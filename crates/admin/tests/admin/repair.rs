//! `repair` says what is lost, acts only when told to, and never guesses.

use std::sync::Arc;
use std::time::Duration;

use tidemark_admin::repair::{Finding, Remedy, repair};
use tidemark_bucket::Key;
use tidemark_bucket::format::{Entry, Seal, Tide};
use tidemark_bucket::log::{Holder, fill};
use tidemark_crdt::Position;

use crate::stage::{Stage, delete, incr, row};

/// Repairs the one piece of damage at `key`, having checked that a dry run leaves it alone.
async fn mend(stage: &Stage, key: Key) -> Finding {
    let before = stage.bucket.get(key).await.unwrap();
    let plan = repair(&stage.bucket, false, Arc::new(())).await.unwrap().remove(0);
    assert!(plan.problem.key == key && !plan.applied, "{plan}");
    assert_eq!(stage.bucket.get(key).await.unwrap(), before);
    let done = repair(&stage.bucket, true, Arc::new(())).await.unwrap().remove(0);
    assert_eq!(done.remedy, plan.remedy);
    done
}

#[tokio::test(start_paused = true)]
async fn a_log_is_retired_at_what_may_have_been_a_seal_and_its_frozen_owner_can_save_no_more() {
    let mut stage = Stage::in_use().await;
    stage.push(2, vec![incr("kept", 1)]).await;
    let bad = stage.push(2, vec![incr("unknown", 1)]).await;
    // If a seal won the slot before this segment, the writes in it were refused.
    stage.pipelined = true;
    stage.push(2, vec![incr("a", 1), delete("b")]).await;
    stage.truncate(bad, Seal::SIZE as usize).await;

    let done = mend(&stage, bad).await;
    let Remedy::Retire(lost) = &done.remedy else { panic!("{done}") };
    assert_eq!((lost.log, lost.first, lost.last, &lost.unreadable[..]), (2, 3, 4, &[3..=3][..]));
    assert_eq!(lost.rows, [row("a"), row("b")].into());
    assert!(done.applied && done.to_string().contains("sydney-2"));
    assert_eq!(stage.problems().await, []);

    let next = Key::Segment(Position { log: 2, seq: 5 });
    assert_eq!(fill(&stage.bucket, next, "a segment".into()).await, Holder::Seal(Seal::FINAL));
    // A frozen gatherer may have read the segment while it was whole, and is fenced off too.
    let tide = Key::Tide(stage.header.term, stage.header.tide + 1);
    assert!(matches!(fill(&stage.bucket, tide, "a tide".into()).await, Holder::Seal(_)));
}

#[tokio::test(start_paused = true)]
async fn the_plan_warns_if_only_its_size_tells_a_corrupt_segment_from_a_seal() {
    for is_attested in [true, false] {
        let mut stage = Stage::in_use().await;
        let bad = stage.push(2, vec![incr("unknown", 1)]).await;
        stage.pipelined = !is_attested;
        stage.push(2, vec![incr("later", 1)]).await;
        stage.flip(bad, |size| size / 2).await;

        let done = mend(&stage, bad).await;
        assert!(matches!(done.remedy, Remedy::Skip { .. }), "{done}");
        assert_eq!(done.to_string().contains("were refused"), !is_attested, "{done}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_mended_meanwhile_does_not_hide_a_later_bad_one() {
    let mut stage = Stage::in_use().await;
    let mended = stage.push(2, vec![incr("kept", 1)]).await;
    let bad = stage.push(2, vec![incr("unknown", 1)]).await;
    let whole = stage.bytes(mended).await;
    for key in [mended, bad] {
        stage.flip(key, |size| size / 2).await;
    }

    let put_back = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        stage.bucket.put(mended, whole).await.unwrap();
    };
    let (findings, ()) = tokio::join!(repair(&stage.bucket, true, Arc::new(())), put_back);
    let findings = findings.unwrap();
    let outcomes: Vec<_> = findings.iter().map(|it| (it.problem.key, it.applied)).collect();
    assert_eq!(outcomes, [(mended, false), (bad, true)]);
    assert_eq!(stage.problems().await, []);
}

#[tokio::test]
async fn a_bad_segment_that_a_tide_includes_costs_nothing() {
    let mut stage = Stage::in_use().await;
    let segment = stage.push(1, vec![incr("a", 1)]).await;
    stage.tide().await;
    stage.flip(segment, |size| size / 2).await;
    assert_eq!(mend(&stage, segment).await.remedy, Remedy::Unneeded);
}

/// Two tides that each hold writes of both logs to the same rows. Returns the first.
async fn two_busy_tides(stage: &mut Stage) -> Key {
    stage.push(2, vec![delete("k0007"), incr("hub", 1)]).await;
    stage.push(1, vec![incr("hub", 2)]).await;
    stage.push(1, vec![delete("k0007")]).await;
    stage.admit("london-3");
    let first = stage.tide().await;
    stage.push_behind(1, 1, vec![incr("hub", 4), incr("k0007", 1)]).await;
    stage.push_behind(2, 1, vec![incr("hub", 8)]).await;
    stage.push(2, vec![incr("k0007", 16)]).await;
    stage.admit("sydney-4");
    stage.tide().await;
    first
}

#[tokio::test]
async fn a_tide_whose_header_survives_is_rebuilt_byte_for_byte() {
    let mut stage = Stage::in_use().await;
    let tide = two_busy_tides(&mut stage).await;
    let original = stage.bytes(tide).await;
    assert_eq!(Tide::decode(tide, original.clone()).unwrap().timing.awaited_homes, [2]);
    stage.truncate(tide, original.len() - 9).await;
    assert_eq!(mend(&stage, tide).await.remedy, Remedy::Rebuild);
    assert_eq!(stage.bytes(tide).await, original);
}

#[tokio::test]
async fn a_tide_whose_header_is_lost_is_deduced_from_the_next() {
    let mut stage = Stage::in_use().await;
    let tide = two_busy_tides(&mut stage).await;
    let (original, _) = Tide::decode_header(tide, &stage.bytes(tide).await).unwrap();
    stage.truncate(tide, 0).await;
    assert_eq!(mend(&stage, tide).await.remedy, Remedy::Rebuild);
    assert_eq!(Tide::decode_header(tide, &stage.bytes(tide).await).unwrap().0, original);
    assert!(stage.export().await.unwrap() == stage.expected());
    assert_eq!(stage.problems().await, []);
}

#[tokio::test(start_paused = true)]
async fn the_last_tide_is_not_guessed_at_if_its_header_is_lost() {
    let mut stage = Stage::in_use().await;
    stage.push(1, vec![incr("a", 1)]).await;
    let tide = stage.tide().await;
    stage.flip(tide, |_| 12).await;
    let done = mend(&stage, tide).await;
    assert!(matches!(done.remedy, Remedy::Truncate { .. }) && done.applied);
    assert!(Seal::decode(tide, &stage.bytes(tide).await).is_ok());
    assert!(stage.export().await.unwrap() == stage.expected());
}

#[tokio::test]
async fn a_seal_gets_its_successor_back_from_its_own_bytes_or_from_the_tides() {
    let mut stage = Stage::in_use().await;
    let seal = stage.take_over().await;
    let original = stage.bytes(seal).await;
    for at in 0..original.len() {
        stage.flip(seal, |_| at).await;
        assert!(mend(&stage, seal).await.applied);
        assert_eq!(stage.bytes(seal).await, original);
    }
    stage.truncate(seal, 7).await;
    let plan = repair(&stage.bucket, false, Arc::new(())).await.unwrap().remove(0);
    assert!(matches!(plan.remedy, Remedy::Truncate { .. }), "its successor may yet wake");

    stage.take_over().await;
    stage.tide().await;
    assert!(mend(&stage, seal).await.applied);
    assert_eq!(stage.bytes(seal).await, original);

    stage.compact().await;
    stage.truncate(seal, 7).await;
    assert!(mend(&stage, seal).await.applied);
    assert_eq!(stage.problems().await, []);
}

#[tokio::test(start_paused = true)]
async fn damage_behind_a_bad_tide_is_mended_in_the_same_run() {
    let mut stage = Stage::in_use().await;
    let tide = two_busy_tides(&mut stage).await;
    let segment = stage.push(1, vec![incr("a", 1)]).await;
    for key in [tide, segment] {
        stage.flip(key, |size| size - 1).await;
    }
    let findings = repair(&stage.bucket, true, Arc::new(())).await.unwrap();
    assert!(findings.len() == 2 && findings.iter().all(|finding| finding.applied));
    assert_eq!(stage.problems().await, []);
}

#[tokio::test]
async fn a_bad_snapshot_file_is_left_alone_and_its_lost_keys_are_named() {
    let stage = Stage::in_use().await;
    let file = stage.files().await[0].key();
    stage.flip(file, |_| 20).await;
    let done = mend(&stage, file).await;
    assert!(done.is_open() && done.to_string().contains(r#"rows from "t/k0000" to"#), "{done}");
}
