//! `repair` keeps the proposals that lost tides must have accepted, and no other.

use std::sync::Arc;

use tidemark_admin::repair::Remedy;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Entry, Segment};
use tidemark_crdt::{CommitMode, Decision, Receipt, RowKey, Write, WriteKey};

use crate::test_db::{TestDb, delete, incr, row};

/// A keyed increment of the row `of`.
#[derive(Clone, Copy)]
struct Proposal {
    log: u32,
    key: &'static str,
    of: &'static str,
    /// How many tides it has not checked.
    behind: u64,
    is_conditional: bool,
    is_accepted: bool,
}

const KEYED: Proposal =
    Proposal { log: 1, key: "key", of: "a", behind: 0, is_conditional: false, is_accepted: true };
const CONDITIONAL: Proposal = Proposal { is_conditional: true, ..KEYED };

async fn propose(db: &mut TestDb, it: Proposal) {
    let counted = Vec::from_iter(it.is_accepted.then(|| incr(it.of, 1)));
    let key = db.push_behind(it.log, it.behind, counted).await;
    let ObjectKey::Segment(position) = key else { unreachable!() };
    let receipt_row = WriteKey::from_bytes(it.key.as_bytes()).unwrap().receipt_row().clone();
    let decision = Decision::SavedInTide(0);
    let receipt = Receipt { decision, checksum: 0, proposal: None, until: None };
    let commit_mode = CommitMode {
        is_proposal: true,
        receipt: Some((receipt_row, receipt)),
        guards: it.is_conditional.then(|| row(it.of)).into_iter().collect(),
        ..CommitMode::default()
    };
    let write = Write::new(db.header.tide - it.behind, 1, vec![incr(it.of, 1)]);
    let segment = Segment::decode(key, db.bytes(key).await).unwrap();
    let segment = Segment { writes: vec![Arc::new(Write { commit_mode, ..write })], ..segment };
    db.bucket.put(key, segment.encode(position)).await.unwrap();
}

/// Loses the next three tides, and returns the rows whose writes the repair calls undecided.
async fn lose_and_repair(db: &mut TestDb) -> Vec<RowKey> {
    let lost = [db.tide().await, db.tide().await, db.tide().await];
    db.tide().await;
    db.lose(&lost).await;
    let remedies = db.repaired().await;
    let [Remedy::Replay { undecided, .. }] = &remedies[..] else { panic!("{remedies:?}") };
    undecided.iter().cloned().collect()
}

#[tokio::test(start_paused = true)]
async fn the_keyed_writes_of_lost_tides_count_once() {
    let mut db = TestDb::in_use().await;
    db.push(2, vec![incr("a", 10)]).await;
    propose(&mut db, Proposal { behind: 1, ..KEYED }).await;
    propose(&mut db, Proposal { log: 2, is_accepted: false, ..KEYED }).await;
    propose(&mut db, Proposal { key: "other", of: "b", behind: 1, ..CONDITIONAL }).await;
    assert_eq!(lose_and_repair(&mut db).await, []);
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test(start_paused = true)]
async fn a_proposal_that_a_kept_tide_or_a_takeover_has_beaten_stays_dropped() {
    for is_takeover in [false, true] {
        let mut db = TestDb::in_use().await;
        db.push(2, vec![incr(if is_takeover { "b" } else { "a" }, 10)]).await;
        db.tide().await;
        if is_takeover {
            db.take_over().await;
        }
        propose(&mut db, Proposal { behind: 1, is_accepted: false, ..CONDITIONAL }).await;
        propose(&mut db, Proposal { log: 2, key: "later", ..CONDITIONAL }).await;
        assert_eq!(lose_and_repair(&mut db).await, []);
        assert!(db.export().await.unwrap() == db.expected());
    }
}

#[tokio::test(start_paused = true)]
async fn the_winner_of_two_conditional_writes_is_not_guessed() {
    let mut db = TestDb::in_use().await;
    let before = db.expected();
    propose(&mut db, CONDITIONAL).await;
    propose(&mut db, Proposal { log: 2, key: "rival", is_accepted: false, ..CONDITIONAL }).await;
    assert_eq!(lose_and_repair(&mut db).await, [row("a")]);
    assert!(db.export().await.unwrap() == before);
}

/// Turns the write in the segment `key` into a proposal without a receipt, as an expiry is.
async fn make_expiry(db: &TestDb, key: ObjectKey) {
    let ObjectKey::Segment(position) = key else { unreachable!() };
    let mut segment = Segment::decode(key, db.bytes(key).await).unwrap();
    Arc::make_mut(&mut segment.writes[0]).commit_mode.is_proposal = true;
    db.bucket.put(key, segment.encode(position)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_lost_expiry_overrules_only_the_later_writes_that_had_not_seen_it() {
    let mut db = TestDb::in_use().await;
    let expiry = db.push(1, vec![delete("k0007")]).await;
    make_expiry(&db, expiry).await;
    let lost = [db.tide().await, db.tide().await, db.tide().await];
    for (behind, by) in [(2, 10), (3, 100)] {
        db.push_behind(2, behind, vec![incr("k0007", by)]).await;
        db.push_behind(1, behind + 1, vec![incr("k0007", 1000)]).await;
        db.tide().await;
    }
    db.lose(&lost).await;
    assert!(matches!(db.repaired().await[..], [Remedy::Replay { .. }]));
    assert!(db.export().await.unwrap() == db.expected());
}

#[tokio::test(start_paused = true)]
async fn an_expiry_that_is_in_doubt_is_named() {
    let mut db = TestDb::in_use().await;
    let expiry = db.push(1, vec![delete("k0007")]).await;
    make_expiry(&db, expiry).await;
    db.push(2, vec![incr("k0007", 1)]).await;
    assert_eq!(lose_and_repair(&mut db).await, [row("k0007")]);
}
