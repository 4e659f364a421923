//! Proposals and receipts, as an export and an import meet them.

use std::sync::Arc;

use tidemark_admin::export::export_to_file;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Segment;
use tidemark_crdt::{CommitMode, Decision, Position, Receipt, Write, WriteKey};

use crate::test_db::{TestDb, incr};

const BORN: u64 = 1_800_000_000;

/// A database with a keyed write and a proposal in a segment that no tide includes.
async fn with_ungathered_keyed_writes() -> TestDb {
    let db = TestDb::in_use().await;
    let write = |name: &str, is_proposal| {
        let row = WriteKey::new(BORN, name).unwrap().receipt_row().clone();
        let receipt = Receipt {
            decision: Decision::SavedInTide(0),
            checksum: 0,
            proposal: None,
            until: None,
        };
        let commit_mode = CommitMode { is_proposal, receipt: Some((row, receipt)) };
        let write = Write::new(db.header.tide, BORN * 1000 + 500, vec![incr(name, 1)]);
        Arc::new(Write { commit_mode, ..write })
    };
    let position = Position { log: 2, seq: db.header.vector.logs[&2] + 1 };
    let writes = vec![write("fast", false), write("proposed", true)];
    let segment = Segment { writes, ..Segment::empty(db.header.id()) };
    db.bucket.put(ObjectKey::Segment(position), segment.encode(position)).await.unwrap();
    db
}

#[tokio::test]
async fn an_export_has_neither_receipts_nor_undecided_proposals() {
    let rows = with_ungathered_keyed_writes().await.export().await.unwrap();
    assert!(rows.contains("fast") && !rows.contains("proposed") && !rows.contains('~'));
}

#[tokio::test]
async fn a_restored_backup_rejects_the_keys_whose_receipts_it_lacks() {
    let (db, folder) = (with_ungathered_keyed_writes().await, tempfile::tempdir().unwrap());
    let path = folder.path().join("backup");
    export_to_file(&db.bucket, &path, &Default::default(), Arc::new(())).await.unwrap();

    let restored = TestDb::new().await;
    restored.import(&std::fs::read_to_string(path).unwrap(), &Default::default()).await.unwrap();
    let keys = restored.bucket.manifest().await.unwrap().value.header.keys;
    assert_eq!(keys.horizon, BORN + 1);
}

#[tokio::test]
async fn a_chain_of_restores_on_which_nothing_runs_keeps_the_horizon_and_the_retired_logs() {
    let (mut db, folder) = (with_ungathered_keyed_writes().await, tempfile::tempdir().unwrap());
    let (path, next_log) = (folder.path().join("backup"), db.header.vector.next_log);
    for _ in 0..3 {
        export_to_file(&db.bucket, &path, &Default::default(), Arc::new(())).await.unwrap();
        db = TestDb::new().await;
        db.import(&std::fs::read_to_string(&path).unwrap(), &Default::default()).await.unwrap();
        let header = db.bucket.manifest().await.unwrap().value.header.clone();
        assert_eq!((header.keys.horizon, header.vector.next_log), (BORN + 1, next_log));
    }
}
