//! A log can go on, be swept or be retired while a repair waits or is paused. The repair must then go
//! by what has become of the log, and not by what it saw before.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use tidemark_admin::Progress;
use tidemark_admin::repair::{Finding, Remedy, repair};
use tidemark_bucket::format::Seal;
use tidemark_bucket::{Bucket, Env, ObjectKey, Prefix};
use tidemark_crdt::Position;
use tokio::time::{Instant, sleep};

use crate::store::{Action, Intercepted, Request};
use crate::test_db::{TestDb, incr};

fn key(seq: u64) -> ObjectKey {
    ObjectKey::Segment(Position { log: 1, seq })
}

/// A database whose log 1 has a write in slot 2, which no tide includes.
async fn with_ungathered_write(store: &InMemory) -> TestDb {
    let mut db = TestDb::on(Arc::new(store.clone())).await.filled().await;
    assert_eq!(db.push(1, vec![incr("kept", 1)]).await, key(2));
    db
}

/// The first finding of a repair, in which `meanwhile` runs just before the PUT of `seal`.
async fn repair_paused_at(
    store: &InMemory,
    seal: Bytes,
    meanwhile: impl Future<Output = ()> + Send + 'static,
) -> String {
    let meanwhile = Arc::new(Mutex::new(Some(Box::pin(meanwhile))));
    let waiting = meanwhile.clone();
    let hooked = Intercepted::new(move |request| {
        let is_seal = matches!(request, Request::Put(body) if body == seal);
        let meanwhile = waiting.lock().take_if(|_| is_seal);
        async move {
            if let Some(meanwhile) = meanwhile {
                meanwhile.await;
            }
            Action::Pass
        }
    });
    let operator = Bucket::new(Arc::new(hooked.over(store)), Env::system(2));
    let findings = repair(&operator, true, Arc::new(())).await.unwrap();
    assert!(meanwhile.lock().is_none(), "the seal was not sent: {findings:?}");
    for object in operator.list(Prefix::Copies, usize::MAX).await.unwrap() {
        if matches!(object.key, ObjectKey::LossReport(_)) && !findings[0].is_open() {
            let report = operator.get(object.key).await.unwrap().unwrap();
            let outcome = match findings[0].remedy.loses_anything() {
                true => findings[0].to_string(),
                false => "A repair has withdrawn".into(),
            };
            assert!(report.starts_with(outcome.as_bytes()), "{report:?}");
        }
    }
    findings[0].to_string()
}

/// Slot 2 is damaged. Before the repair's first seal, its writes and six more are gathered and swept.
async fn repair_behind_sweep(is_retired: bool) -> String {
    let store = InMemory::new();
    let mut db = with_ungathered_write(&store).await;
    db.flip(key(2), |size| size / 2).await;
    repair_paused_at(&store, Seal::FINAL.encode(key(4)), async move {
        for _ in 3..=8 {
            db.push(1, vec![incr("kept", 1)]).await;
        }
        let last = db.bytes(key(8)).await;
        db.tide().await;
        if is_retired {
            db.seal(1).await;
            db.retire(1);
            db.tide().await;
        }
        db.compact().await;
        // The sweeper has not got this far.
        db.bucket.put(key(8), last).await.unwrap();
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn a_seal_in_a_swept_slot_is_not_reported_as_the_end_of_its_log() {
    let text = repair_behind_sweep(false).await;
    assert!(text.contains("Lost: nothing"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn a_loss_is_only_possible_if_the_snapshot_no_longer_shows_where_the_log_ended() {
    let text = repair_behind_sweep(true).await;
    assert!(text.contains("Lost: perhaps slots 2 to 8") && !text.contains("Done"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn a_lost_segment_that_is_swept_before_the_last_seal_lands_is_not_reported_as_lost() {
    let store = InMemory::new();
    let mut db = with_ungathered_write(&store).await;
    let carrier = db.bytes(key(2)).await;
    db.bucket.put(key(3), carrier.slice(..carrier.len() - 1)).await.unwrap();
    db.lose(&[key(2)]).await;
    let text = repair_paused_at(&store, Seal::BY_REPAIR.encode(key(2)), async move {
        db.tide().await;
        db.compact().await;
    })
    .await;
    assert!(text.contains("Lost: slots 3 to 3") && text.contains("after slot 2"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_retired_before_its_lost_segments_is_not_called_repaired() {
    for is_mended in [false, true] {
        let mut db = with_ungathered_write(&InMemory::new()).await;
        let mut originals = Vec::new();
        for seq in 2..=4 {
            originals.push((key(seq), db.bytes(key(seq)).await));
            db.push(1, vec![]).await;
        }
        db.lose(&[key(2), key(3), key(5)]).await;
        db.flip(key(4), |size| size / 2).await;
        let bucket = db.bucket.clone();
        let gatherer = async {
            sleep(Duration::from_secs(1)).await;
            let seals = [2, 3].map(|seq| (key(seq), Seal::FINAL.encode(key(seq))));
            for (key, bytes) in if is_mended { originals } else { seals.into() } {
                db.bucket.put(key, bytes).await.unwrap();
            }
            if is_mended {
                db.tide().await;
            }
            db.retire(1);
            db.tide().await;
        };
        let (findings, ()) = tokio::join!(repair(&bucket, true, Arc::new(())), gatherer);
        let text = String::from_iter(findings.unwrap().iter().map(ToString::to_string));
        assert_eq!(text.contains("Lost: slots 2 to 4"), !is_mended, "{text}");
        assert_eq!(text.contains("has repaired it"), is_mended, "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_that_are_saved_while_one_slot_is_repaired_are_not_given_up_with_the_next() {
    let store = InMemory::new();
    let mut db = with_ungathered_write(&store).await;
    let original = db.bytes(key(2)).await;
    db.push(1, vec![]).await;
    for seq in [2, 3] {
        db.truncate(key(seq), 0).await;
    }
    let mut owner = db.clone();
    repair_paused_at(&store, Seal::FINAL.encode(key(5)), async move {
        owner.bucket.put(key(2), original).await.unwrap();
        for _ in 4..=5 {
            owner.push(1, vec![incr("saved-since", 1)]).await;
        }
    })
    .await;
    let rows = db.export().await.unwrap();
    assert!(rows.contains("kept") && rows.contains("saved-since"));
}

/// How often the repair has begun to read the history, and when it last did.
struct Rounds(Mutex<(usize, Instant)>);

impl Progress for Rounds {
    fn begin(&self, _: &'static str, _: Option<u64>) {
        let mut rounds = self.0.lock();
        *rounds = (rounds.0 + 1, Instant::now());
        assert!(rounds.0 < 30, "the repair does not end");
    }

    fn advance(&self, _: u64) {}
}

/// Slot 2 is damaged. Slot 3 is listed, but gives 404 for the first `hidden_for` of each round.
async fn repair_with_listed_slot(hidden_for: Duration) -> Vec<Finding> {
    let store = InMemory::new();
    let mut db = with_ungathered_write(&store).await;
    db.push(1, vec![]).await;
    db.flip(key(2), |size| size / 2).await;
    let progress = Arc::new(Rounds(Mutex::new((0, Instant::now()))));
    let rounds = progress.clone();
    let hooked = Intercepted::new(move |request| {
        let is_hidden = matches!(request, Request::Get(path) if path.starts_with("logs/") && path.ends_with("/1/000000000003"))
            && rounds.0.lock().1.elapsed() < hidden_for;
        async move { if is_hidden { Action::Hide } else { Action::Pass } }
    });
    let operator = Bucket::new(Arc::new(hooked.over(&store)), Env::system(2));
    repair(&operator, true, progress).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_lost_segment_that_is_still_listed_is_not_taken_for_a_new_one() {
    let findings = repair_with_listed_slot(Duration::MAX).await;
    assert!(findings[0].applied && matches!(findings[0].remedy, Remedy::Retire(_)), "{findings:?}");
}

#[tokio::test(start_paused = true)]
async fn a_repair_ends_even_if_every_round_finds_a_new_segment() {
    let findings = repair_with_listed_slot(Duration::from_secs(3)).await;
    assert!(matches!(findings[0].remedy, Remedy::Blocked(_)), "{findings:?}");
}

/// Slots 2 and 3 are lost. While the repair waits, the gatherer seals them, and the owner stores them
/// again. The tide that retires the log before them lands `tide_delay` later.
async fn check_late_mend(tide_delay: Duration) {
    let mut db = TestDb::in_use().await;
    let mut owner = db.clone();
    let mut originals = Vec::new();
    for seq in 2..=4 {
        owner.push(1, vec![incr("gone", 1)]).await;
        originals.push((key(seq), db.bytes(key(seq)).await));
    }
    db.lose(&[key(2), key(3)]).await;
    db.flip(key(4), |size| size / 2).await;
    let bucket = db.bucket.clone();
    let others = async {
        sleep(Duration::from_millis(6500)).await;
        db.seal(1).await;
        for (key, bytes) in originals {
            db.bucket.put(key, bytes).await.unwrap();
        }
        sleep(tide_delay).await;
        // The repair has ended the first gatherer's term.
        let seal = ObjectKey::Tide(db.header.term, db.header.tide + 1);
        db.header.lineage.push(db.header.id());
        db.header.term = Seal::decode(seal, &db.bytes(seal).await).unwrap().successor;
        db.retire(1);
        db.tide().await;
    };
    let (findings, ()) = tokio::join!(repair(&bucket, true, Arc::new(())), others);
    let text = String::from_iter(findings.unwrap().iter().map(ToString::to_string));
    assert!(!db.export().await.unwrap().contains("gone"));
    assert!(text.contains("Lost: slots 2 to 4"), "the loss is not named: {text}");
}

#[tokio::test(start_paused = true)]
async fn segments_that_are_stored_again_after_their_log_was_retired_are_named() {
    check_late_mend(Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn segments_that_are_stored_again_just_before_the_retiring_tide_lands_are_named() {
    check_late_mend(Duration::from_secs(1)).await;
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_mends_one_slot_after_the_wait_gets_time_for_the_next() {
    let store = InMemory::new();
    let mut db = with_ungathered_write(&store).await;
    db.push(1, vec![incr("mended-later", 1)]).await;
    let (first, second) = (db.bytes(key(2)).await, db.bytes(key(3)).await);
    for seq in [2, 3] {
        db.truncate(key(seq), 0).await;
    }
    let owner = db.bucket.clone();
    repair_paused_at(&store, Seal::FINAL.encode(key(5)), async move {
        owner.put(key(2), first).await.unwrap();
        tokio::spawn(async move {
            sleep(Duration::from_secs(2)).await;
            if owner.get(key(3)).await.unwrap().is_some_and(|held| held.is_empty()) {
                owner.put(key(3), second).await.unwrap();
            }
        });
    })
    .await;
    assert!(db.export().await.unwrap().contains("mended-later"));
}

/// Slots 2 and 3 are lost, and slot 4 is stored. Returns the first finding of a repair during whose
/// report of the loss the owner stores the slots `mended` again.
async fn skip_while_owner_mends(mended: &[u64], is_retired: bool) -> String {
    let store = InMemory::new();
    let mut db = TestDb::on(Arc::new(store.clone())).await.filled().await;
    let mut gatherer = db.clone();
    let mut originals = Vec::new();
    for seq in 2..=4 {
        db.push(1, vec![incr("kept", 1)]).await;
        originals.extend(mended.contains(&seq).then_some((key(seq), db.bytes(key(seq)).await)));
    }
    db.lose(&[key(2), key(3)]).await;
    let plan = repair(&db.bucket, false, Arc::new(())).await.unwrap();
    repair_paused_at(&store, format!("{}\n", plan[0]).into(), async move {
        if is_retired {
            gatherer.take_over().await;
            gatherer.retire(1);
            gatherer.tide().await;
        }
        for (key, bytes) in originals {
            db.bucket.put(key, bytes).await.unwrap();
        }
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn segments_that_come_back_before_they_are_emptied_are_not_reported_as_lost() {
    let text = skip_while_owner_mends(&[2, 3], false).await;
    assert!(text.contains("Lost: nothing"), "kept slots are named: {text}");
}

#[tokio::test(start_paused = true)]
async fn segments_that_come_back_in_a_retired_log_are_still_reported_as_lost() {
    let text = skip_while_owner_mends(&[2, 3], true).await;
    assert!(text.contains("Lost: slots 2 to 4"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn only_the_slots_that_were_emptied_are_reported_as_lost() {
    let text = skip_while_owner_mends(&[2], false).await;
    assert!(text.contains("Lost: the unknown writes in slot"), "{text}");
    assert!(text.contains("in slot 3 of"), "a kept slot is named: {text}");
}

/// Slots 2 and 3 are lost, and slot 4 is stored. `then` runs once the repair has emptied them, and
/// gets the segment of slot 2. Returns all findings.
async fn skip_and(then: impl AsyncFnOnce(&mut TestDb, Bytes)) -> String {
    let mut db = with_ungathered_write(&InMemory::new()).await;
    let (mut owner, original) = (db.clone(), db.bytes(key(2)).await);
    for _ in 3..=4 {
        owner.push(1, vec![incr("behind", 1)]).await;
    }
    db.lose(&[key(2), key(3)]).await;
    let others = async {
        while db.bucket.head(key(2)).await.unwrap().is_none() {
            sleep(Duration::from_millis(100)).await;
        }
        db.take_over().await;
        then(&mut db, original).await;
    };
    let (findings, ()) = tokio::join!(repair(&owner.bucket, true, Arc::new(())), others);
    String::from_iter(findings.unwrap().iter().map(ToString::to_string))
}

#[tokio::test(start_paused = true)]
async fn the_writes_behind_emptied_slots_are_named_if_the_log_ends_before_them() {
    let text = skip_and(async |db, _| {
        db.tide().await;
        db.retire(1);
        db.tide().await;
    })
    .await;
    assert!(text.contains("in slot 2 of") && text.contains("Lost: slots 3 to 4"), "{text}");
    assert!(text.contains("t/behind"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_has_held_both_an_empty_segment_and_its_own_is_perhaps_lost() {
    let text = skip_and(async |db, original| {
        db.tide().await;
        db.bucket.put(key(2), original).await.unwrap();
    })
    .await;
    assert!(text.contains("Lost: perhaps slots 2 to 2") && text.contains("in slot 3 of"), "{text}");
}
