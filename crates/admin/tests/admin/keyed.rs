//! Proposals and receipts, as an export and an import meet them.

use std::sync::Arc;
use std::time::Duration;

use tidemark_admin::export::{self, export_to_file};
use tidemark_admin::{Selection, import};
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Segment, TideHeader};
use tidemark_crdt::{CommitMode, Decision, Position, Receipt, Write, WriteKey};
use xxhash_rust::xxh3::xxh3_64;

use crate::test_db::{TestDb, export_with, incr};

const BORN: u64 = 1_800_000_000;

/// A database with a keyed write and a proposal in a segment that no tide includes.
async fn with_ungathered_keyed_writes() -> TestDb {
    let db = TestDb::in_use().await;
    let write = |name: &str, is_proposal| {
        let row = WriteKey::new(BORN, name).unwrap().receipt_row().clone();
        let receipt = Receipt {
            decision: Decision::SavedInTide(0),
            checksum: 0,
            hash: tidemark_crdt::RequestHash::Xxh3,
            proposal: None,
            until: None,
        };
        let commit_mode =
            CommitMode { is_proposal, receipt: Some((row, receipt)), ..CommitMode::default() };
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

/// A backup of these lines, whose header has `members`.
fn backup(members: &str, lines: &str) -> String {
    let text = format!("{{\"tidemark_backup\":1,{members}}}\n{lines}\n");
    let (hash, rows) = (xxh3_64(text.as_bytes()), lines.lines().count());
    format!("{text}{{\"tidemark_backup_end\":1,\"rows\":{rows},\"xxh3\":\"{hash:016x}\"}}\n")
}

/// A new database with `input`, and its header.
async fn imported(input: &str) -> (TestDb, Arc<TideHeader>) {
    let db = TestDb::new().await;
    db.import(input, &Default::default()).await.unwrap();
    let header = db.bucket.manifest().await.unwrap().value.header.clone();
    (db, header)
}

#[tokio::test]
async fn an_input_that_may_lack_receipts_rejects_the_keys_from_before_its_import_and_no_later_one()
{
    let row = r#"{"table":"t","key":"k","counters":{"n":1}}"#;
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let incomplete = backup(r#""clock":1000,"uptime_ms":0,"incomplete":true"#, row);
    for input in [row, &incomplete, &backup(r#""clock":1000"#, row)] {
        let before = now();
        let (_, header) = imported(input).await;
        assert!((before + 1..=now()).contains(&header.keys.horizon), "{input}");
    }
    // A write that a complete backup lacks may be sent again.
    assert_eq!(imported(&backup(r#""clock":1000,"uptime_ms":0"#, row)).await.1.keys.horizon, 1001);
}

#[tokio::test]
async fn a_restore_gives_every_plain_key_a_whole_remember_and_shortens_none() {
    let members = r#""clock":1000,"remember_ms":3600000,"uptime_ms":5000000"#;
    for (until, at_least) in [(5001, 5000 + 3600 + 60), (90_000, 90_000)] {
        let line = format!(r#"{{"tidemark_receipt":"order","checksum":1,"until":{until}}}"#);
        let (db, header) = imported(&backup(members, &line)).await;
        assert_eq!(header.keys.uptime, Duration::from_secs(5000));
        assert!(db.files().await[0].meta.latest_until >= Some(at_least));
    }
}

#[tokio::test]
async fn a_backup_keeps_why_a_keyed_write_was_refused() {
    for why in ["no_such_row", "row_deleted"] {
        let line =
            format!(r#"{{"tidemark_receipt":"order","checksum":1,"until":90000,"{why}":2}}"#);
        let (db, _) = imported(&backup(r#""clock":1000,"uptime_ms":0"#, &line)).await;
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("backup");
        export_to_file(&db.bucket, &path, &Default::default(), Arc::new(())).await.unwrap();
        assert!(std::fs::read_to_string(path).unwrap().contains(&line), "{line}");
    }
}

#[tokio::test]
async fn a_backup_without_next_log_retires_the_homes_of_its_receipts() {
    let line = r#"{"tidemark_receipt":"tidemark:1020.a@7","checksum":1}"#;
    let (_, header) = imported(&backup(r#""clock":1000,"uptime_ms":0"#, line)).await;
    assert!(header.vector.is_retired(7));
}

#[tokio::test]
async fn a_backup_that_lacks_rows_confirms_no_write_that_is_sent_again() {
    let line = r#"{"tidemark_receipt":"order","checksum":77,"until":90000}"#;
    for (more, is_confirmed) in
        [("", true), (r#","part":true"#, false), (r#","incomplete":true"#, false)]
    {
        let (db, _) =
            imported(&backup(&format!(r#""clock":1000,"uptime_ms":0{more}"#), line)).await;
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("backup");
        export_to_file(&db.bucket, &path, &Default::default(), Arc::new(())).await.unwrap();
        let text = std::fs::read_to_string(path).unwrap();
        assert!(text.contains(r#""order""#) && text.contains(line) == is_confirmed, "{text}");
        let in_doubt = r#""checksum":77,"in_doubt":true"#;
        assert_eq!(text.contains(in_doubt), !is_confirmed, "{text}");
    }
}

#[tokio::test]
async fn a_plain_export_that_loses_a_plain_key_is_imported_only_on_request() {
    let (folder, row) =
        (tempfile::tempdir().unwrap(), r#"{"table":"t","key":"k","counters":{"n":1}}"#);
    let receipt = r#"{"tidemark_receipt":"order","checksum":1,"until":90000}"#;
    let members = r#""clock":1000,"remember_ms":3600000,"uptime_ms":5000000"#;
    let (db, _) = imported(&backup(members, &format!("{row}\n{receipt}"))).await;
    for rows in [Selection::default(), Selection::new(Some("t"), "").unwrap()] {
        let options = export::Options { rows, temp: folder.path().into(), ..Default::default() };
        let (text, done) = export_with(&db.bucket, &options, Arc::new(())).await.unwrap();
        assert!(done.lacks_keys && import::parse_row(text.trim_end().as_bytes()).is_ok());

        let new = TestDb::new().await;
        let refused = new.import(&text, &Default::default()).await.unwrap_err();
        assert!(refused.to_string().contains("--forget-keys"), "{refused}");
        let forgetting = import::Options { forget_keys: true, ..Default::default() };
        assert_eq!(new.import(&text, &forgetting).await.unwrap().rows, 1);
        assert_eq!(new.export().await.unwrap(), text.trim_start());
    }
    let rows = Selection::new(Some("empty"), "").unwrap();
    let options = export::Options { rows, ..Default::default() };
    assert_eq!(export_with(&db.bucket, &options, Arc::new(())).await.unwrap().0, "");
}
