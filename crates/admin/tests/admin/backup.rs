//! A backup file is written whole or not at all, and only a whole one is imported.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use object_store::memory::InMemory;
use tidemark_admin::export::{self, Exported, export_to_file};
use tidemark_admin::history::restore::restore;
use tidemark_admin::history::{At, snapshots};
use tidemark_admin::import::{Lines, Options};
use tidemark_admin::user_file::NewFile;
use tidemark_admin::{Error, Result, Selection};
use tidemark_bucket::format::Seal;
use tidemark_bucket::{Bucket, Env, Nonce, ObjectKey};
use tidemark_crdt::{Op, RowKey};
use tidemark_places::Places;

use crate::test_db::{TestDb, incr};

async fn back_up(db: &TestDb, path: &Path) -> Result<Exported> {
    export_to_file(&db.bucket, path, &Default::default(), Arc::new(())).await
}

/// The rows of a database that has `count` of them, and its backup.
async fn rows_and_backup(count: usize) -> (String, String) {
    let (db, folder) = (TestDb::new().await, tempfile::tempdir().unwrap());
    let line = |n| format!(r#"{{"table":"t","key":"k{n}","counters":{{"n":{n}}}}}"#) + "\n";
    if count > 0 {
        db.import(&(0..count).map(line).collect::<String>(), &small()).await.unwrap();
    }
    let path = folder.path().join("backup");
    back_up(&db, &path).await.unwrap();
    (db.export().await.unwrap(), fs::read_to_string(path).unwrap())
}

fn small() -> Options {
    Options { memory: 1 << 20, threads: 1, ..Options::default() }
}

#[tokio::test]
async fn a_whole_backup_is_restored() {
    for count in [0, 1, 20_000] {
        let ((rows, backup), db) = (rows_and_backup(count).await, TestDb::new().await);
        assert_eq!(db.import(&backup, &small()).await.unwrap().rows, count as u64);
        assert!(db.export().await.unwrap() == rows);
    }
}

#[tokio::test]
async fn a_backup_that_is_cut_short_anywhere_is_refused() {
    let ((_, backup), db) = (rows_and_backup(4).await, TestDb::new().await);
    for length in 0..backup.len() {
        let error = db.import(&backup[..length], &small()).await.unwrap_err();
        assert!(error.to_string().contains("cut short"), "{length}: {error}");
    }
    assert_eq!(db.export().await.unwrap(), "");
}

#[tokio::test]
async fn a_backup_that_is_changed_anywhere_is_refused() {
    let ((rows, backup), db) = (rows_and_backup(4).await, TestDb::new().await);
    let lines: Vec<_> = backup.split_inclusive('\n').collect();
    let without_line = (0..lines.len()).map(|n| [&lines[..n], &lines[n + 1..]].concat().concat());
    let with_flipped_bit = (0..backup.len()).map(|at| {
        let mut bytes = backup.clone().into_bytes();
        bytes[at] ^= 1;
        String::from_utf8(bytes).unwrap()
    });
    let extended = [backup.repeat(2), backup.clone() + &rows.replace("\"k", "\"other")];
    for changed in without_line.chain(with_flipped_bit).chain(extended) {
        let result = db.import(&changed, &small()).await;
        assert!(matches!(result, Err(Error::BadBackup(_) | Error::BadLine { .. })), "{changed}");
    }
    assert_eq!(db.export().await.unwrap(), "");
}

#[tokio::test]
async fn a_failed_export_leaves_the_earlier_backup_and_nothing_else() {
    let (db, folder) = (TestDb::in_use().await, tempfile::tempdir().unwrap());
    let path = folder.path().join("backup");
    back_up(&db, &path).await.unwrap();
    let earlier = fs::read(&path).unwrap();

    db.flip_with_twin(db.files().await[0].key(), |_| 20).await;
    back_up(&db, &path).await.unwrap_err();
    assert!(fs::read(&path).unwrap() == earlier);
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
}

#[tokio::test]
async fn a_socket_is_not_replaced_by_a_backup() {
    let (db, folder) = (TestDb::new().await, tempfile::tempdir().unwrap());
    let path = folder.path().join("socket");
    let _listener = std::os::unix::net::UnixListener::bind(&path).unwrap();
    let error = back_up(&db, &path).await.unwrap_err();
    assert!(error.to_string().contains("not a regular file"), "{error}");
}

#[tokio::test]
async fn a_backup_from_an_earlier_version_is_restored_and_its_invalid_deadlines_never_fall_due() {
    let (backup, db) = (include_str!("../fixtures/942d316-backup.jsonl"), TestDb::new().await);
    let imported = db.import(backup, &small()).await.unwrap();
    assert_eq!(imported.invalid_deadlines, Some(Lines { rows: 5, first_line: 2 }));

    let lines: Vec<_> = backup.split_inclusive('\n').collect();
    assert_eq!(db.export().await.unwrap(), lines[1..lines.len() - 1].concat());
    assert_eq!(db.files().await[0].meta.earliest_deadline_ms, 4_000_000_000_000);
}

#[tokio::test]
async fn an_incomplete_export_never_takes_the_name_of_the_backup() {
    let (db, folder) = (TestDb::in_use().await, tempfile::tempdir().unwrap());
    let (path, rest) = (folder.path().join("backup"), folder.path().join("backup.incomplete"));
    let options = export::Options { skip_corrupt: true, ..Default::default() };
    let back_up = async |db: &TestDb| {
        export_to_file(&db.bucket, &path, &options, Arc::new(())).await.unwrap()
    };
    back_up(&db).await;
    let earlier = fs::read(&path).unwrap();
    assert!(!rest.exists());

    // The export stops at a damaged tide, and leaves out a damaged block of a file.
    for damaged in [db.header.id().key(), db.files().await[0].key()] {
        let intact = db.bytes(damaged).await;
        db.flip_with_twin(damaged, |_| 20).await;
        let rows = back_up(&db).await.rows;
        assert!(fs::read(&path).unwrap() == earlier);
        let (text, restored) = (fs::read_to_string(&rest).unwrap(), TestDb::new().await);
        let imported = restored.import(&text, &small()).await.unwrap();
        assert_eq!((imported.rows, imported.incomplete), (rows, true));
        db.bucket.put(damaged, intact).await.unwrap();
    }
}

async fn back_up_part(
    db: &TestDb,
    path: &Path,
    table: Option<&str>,
    prefix: &str,
) -> Result<Exported> {
    let rows = Selection::new(table, prefix).unwrap();
    let options = export::Options { rows, ..Default::default() };
    export_to_file(&db.bucket, path, &options, Arc::new(())).await
}

#[tokio::test]
async fn a_selection_without_rows_replaces_no_backup() {
    let (db, folder) = (TestDb::in_use().await, tempfile::tempdir().unwrap());
    let path = folder.path().join("backup");
    back_up_part(&db, &path, Some("t"), "").await.unwrap();
    let earlier = fs::read(&path).unwrap();
    let result = back_up_part(&db, &path, Some("mistyped"), "").await;
    assert!(matches!(result, Err(Error::Refused(_))) && fs::read(&path).unwrap() == earlier);
}

#[tokio::test]
async fn a_backup_is_a_part_exactly_if_the_selection_leaves_out_a_row() {
    let (mut db, folder) = (TestDb::in_use().await, tempfile::tempdir().unwrap());
    let path = folder.path().join("backup");
    let is_part = async |db: &TestDb, table, prefix| {
        let is_part = back_up_part(db, &path, table, prefix).await.unwrap().is_part;
        assert_eq!(fs::read_to_string(&path).unwrap().contains(r#""part":true"#), is_part);
        is_part
    };
    assert!(!is_part(&db, Some("t"), "").await && !is_part(&db, None, "k").await);
    assert!(is_part(&db, Some("t"), "k1").await && is_part(&db, None, "k0").await);
    db.push(1, vec![Op { row: RowKey::new("invoices", "k").unwrap(), ..incr("k", 1) }]).await;
    assert!(is_part(&db, Some("t"), "").await && is_part(&db, Some("invoices"), "").await);
}

#[test]
fn a_file_has_no_name_until_it_is_whole_so_a_killed_export_leaves_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup");
    let mut file = NewFile::create(&path).unwrap();
    file.write_all(b"rows").unwrap();
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
    file.finish().unwrap();
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    assert_eq!(fs::read(&path).unwrap(), b"rows");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn a_restore_that_is_run_again_succeeds_only_if_the_target_has_that_version() {
    let mut db = TestDb::in_use().await;
    let (places, at) = (Places::from(&db.bucket), At::Snapshot("s".into()));
    let target = Bucket::new(Arc::new(InMemory::new()), Env::system(2));
    let is_restored = async || match restore(&places, &at, &target, 1, &()).await {
        Ok(_) => true,
        Err(Error::Refused(_)) => false,
        Err(error) => panic!("{error}"),
    };
    snapshots::create(&places, Some("s")).await.unwrap();
    assert!(is_restored().await && is_restored().await);

    let header = target.manifest().await.unwrap().value.header.clone();
    let slot = ObjectKey::Tide(header.term, header.tide + 1);
    target.put(slot, Seal { successor: Nonce(5) }.encode(slot)).await.unwrap();
    assert!(!is_restored().await, "it has been in use");
    target.delete(&[slot]).await.unwrap();

    // Nobody gathers, so both snapshots have the same last tide.
    snapshots::drop(&places, "s").await.unwrap();
    db.push(1, vec![incr("later", 1)]).await;
    snapshots::create(&places, Some("s")).await.unwrap();
    assert!(!is_restored().await, "the name stands for another version");
}
