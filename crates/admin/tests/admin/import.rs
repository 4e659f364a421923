//! An import stores every row, or none.

use std::future::ready;
use std::io::Cursor;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tidemark_admin::Error;
use tidemark_admin::history::set_window;
use tidemark_admin::import::{Lines, Options, import};
use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Error as BucketError, FileName, Nonce, ObjectKey, Prefix};
use tokio::time::timeout;

use crate::store::{Action, Intercepted, Request};
use crate::test_db::{StageHook, TestDb};

/// Lines as an export prints them, in key order.
fn lines(count: u64) -> Vec<String> {
    let line = |n: u64| {
        let (table, noise) =
            (if n < count / 2 { "a" } else { "a-b" }, n.wrapping_mul(u64::MAX / 77_777));
        format!(
            r#"{{"table":"{table}","key":"k{n:07}","registers":{{"r":[{noise},null]}},"counters":{{"n":-1{n}}},"sets":{{"s":["x","y{n}"]}}}}"#
        ) + "\n"
    };
    (0..count).map(line).collect()
}

fn shuffled(mut lines: Vec<String>) -> Vec<String> {
    lines.shuffle(&mut StdRng::seed_from_u64(1));
    lines
}

/// So little memory that there are many spills, which must be merged in several passes.
fn low_memory() -> Options {
    Options { memory: 256 << 10, file_size: 16 << 10, ..Options::default() }
}

async fn assert_empty(db: &TestDb) {
    assert_eq!(db.export().await.unwrap(), "");
    assert_eq!(db.bucket.list(Prefix::Snapshots, usize::MAX).await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_in_any_order_come_back_sorted_whatever_the_memory() {
    let sorted = lines(100_000);
    let high_memory = Options { file_size: 64 << 10, threads: 3, ..Options::default() };
    for input in [sorted.concat(), shuffled(sorted.clone()).concat()] {
        for options in [low_memory(), high_memory.clone()] {
            let db = TestDb::new().await;
            let imported = db.import(&input, &options).await.unwrap();
            assert_eq!(imported.rows, 100_000);
            assert!(imported.files > 5);
            assert!(db.export().await.unwrap() == sorted.concat());
            assert_eq!(db.problems().await, []);
        }
    }
}

#[tokio::test]
async fn loose_input_is_normalized() {
    let db = TestDb::new().await;
    let input = [
        r#"{"table":"t","key":"b", "sets":{"s":["y","x","y"],"none":[]}}"#,
        "\r",
        r#"{"table":"t","key":"without fields"}"#,
        r#"{"key":"a","table":"t","counters":{"n":100000000000000000000000000000000000000}}"#,
    ];
    assert_eq!(db.import(&input.join("\n"), &low_memory()).await.unwrap().rows, 2);
    let expected = [
        r#"{"table":"t","key":"a","registers":{},"counters":{"n":100000000000000000000000000000000000000},"sets":{}}"#,
        r#"{"table":"t","key":"b","registers":{},"counters":{},"sets":{"s":["x","y"]}}"#,
    ];
    assert_eq!(db.export().await.unwrap().lines().collect::<Vec<_>>(), expected);
}

/// The line that has `fields` after its table, once short and once too long to parse in memory.
fn short_and_long(fields: &str) -> [String; 2] {
    [0, 200_000].map(|padding| format!(r#"{{"table":"t",{}{fields}}}"#, " ".repeat(padding)))
}

#[tokio::test]
async fn values_as_other_tools_write_them_are_read_exactly() {
    let fields = r#""key":1001,"registers":{"aws:rep.at":null},"sets":{"s":[2,1.5,"\u0031"],"no":null},
        "counters":{"a":3.0,"b":"-3","c":9007199254740993.0,"no":null}"#;
    let expected = r#"{"table":"t","key":"1001","registers":{"aws:rep.at":null},"counters":{"a":3,"b":-3,"c":9007199254740993},"sets":{"s":["1","1.5","2"]}}"#;
    for line in short_and_long(&fields.replace('\n', "")) {
        let db = TestDb::new().await;
        db.import(&format!("\u{feff}{line}\r\n"), &low_memory()).await.unwrap();
        assert_eq!(db.export().await.unwrap().trim_end(), expected);
    }
}

#[tokio::test]
async fn a_value_that_would_be_dropped_or_changed_is_refused_by_name() {
    let db = TestDb::new().await;
    for (fields, reason) in [
        (r#""registers":{"a":1,"b":1,"a":2}"#, "`a` comes twice"),
        (r#""counters":{"a":1,"a":2}"#, "`a` comes twice"),
        (r#""sets":{"a":["x"],"a":[]}"#, "`a` comes twice"),
        (r#""counters":{"scans":3.5}"#, "`scans` must be a whole number"),
        (r#""counters":{"scans":"three"}"#, "`scans` must be a whole number"),
        (r#""registers":{"a":1},"ranks":{"a":1,"a":2}"#, "`a` comes twice"),
        (r#""registers":{"a":1},"ranks":{"a":9223372036854775808}"#, "rank of `a` must be"),
        (r#""counters":{"a":1},"ranks":{"a":1}"#, "`a` has a rank, but is no register"),
        (r#""sets":{"bays":[null]}"#, "member of `bays`"),
        (r#""sets":{"bays":"1"}"#, "`bays` as an array"),
        (r#""registers":{"ship to":1}"#, "`ship to`"),
    ] {
        for line in short_and_long(&format!(r#""key":"k",{fields}"#)) {
            let error = db.import(&line, &low_memory()).await.unwrap_err().to_string();
            assert!(error.starts_with("line 1: ") && error.contains(reason), "{error}");
        }
    }
}

#[tokio::test]
async fn rows_without_fields_are_reported_and_not_counted() {
    for line in
        short_and_long(r#""key":"a","registers":null,"counters":{"n":null},"sets":{"s":[]}"#)
    {
        let input = lines(2).concat() + &line + "\n" + r#"{"table":"t","key":"b"}"#;
        let imported = TestDb::new().await.import(&input, &low_memory()).await.unwrap();
        assert_eq!(imported.rows, 2);
        assert_eq!(imported.without_fields, Some(Lines { rows: 2, first_line: 3 }));
    }
}

#[tokio::test]
async fn blank_lines_alone_are_refused() {
    let db = TestDb::new().await;
    for input in ["\n".into(), "\n \r\n".repeat(5000), " ".repeat(10_000)] {
        assert!(matches!(db.import(&input, &low_memory()).await, Err(Error::EmptyInput)));
    }
    let after_blank_lines = format!("\n\n{}", lines(2).concat());
    assert_eq!(db.import(&after_blank_lines, &low_memory()).await.unwrap().rows, 2);
}

#[tokio::test]
async fn a_counter_that_could_wrap_is_refused() {
    let db = TestDb::new().await;
    // The padding makes a long line, which has a parser of its own.
    for (count, padding) in [(i128::MAX, 0), (i128::MIN, 0), (i128::MAX, 8 << 20)] {
        let padding = " ".repeat(padding);
        let line = format!(r#"{{"table":"t","key":"k",{padding}"counters":{{"n":{count}}}}}"#);
        let error = db.import(&line, &low_memory()).await.unwrap_err().to_string();
        assert!(error.contains("10^38"), "{error}");
    }
}

#[tokio::test]
async fn the_first_bad_line_is_named_and_the_database_stays_empty() {
    let db = TestDb::new().await;
    for (bad, reason) in [
        ("{\"table\":\"t\",\n", "EOF"),
        ("[\"t\",\"k\"]\n", "JSON object"),
        ("{\"table\":\"t t\",\"key\":\"k\"}\n", "table name"),
        ("{\"table\":\"t\",\"key\":\"k\",\"colour\":1}\n", "unknown field"),
        ("{\"table\":\"t\",\"key\":\"k\",\"counters\":{\"n\":1.5}}\n", "column"),
    ] {
        let mut input = lines(30_000);
        (input[17_000], input[25_000]) = (bad.into(), bad.into());
        let error = db.import(&input.concat(), &Options::default()).await.unwrap_err();
        let error = error.to_string();
        assert!(error.starts_with("line 17001: ") && error.contains(reason), "{error}");
        assert_empty(&db).await;
    }
    db.import(&lines(10).concat(), &low_memory()).await.unwrap();
}

#[tokio::test]
async fn a_duplicate_in_another_spill_is_found_and_the_files_so_far_are_deleted() {
    for memory in [256 << 10, 2 << 20] {
        let (db, mut input) = (TestDb::new().await, lines(50_000));
        input.insert(6, input[49_990].clone());
        let error = db.import(&input.concat(), &Options { memory, ..low_memory() }).await;
        let error = error.unwrap_err().to_string();
        assert!(
            error.starts_with("line 49992: the row a-b/k0049990 is already on line 7"),
            "{error}"
        );
        assert_empty(&db).await;
    }
}

#[tokio::test]
async fn a_database_that_is_in_use_or_has_rows_is_refused() {
    let (used, loaded) = (TestDb::new().await, TestDb::new().await);
    used.bucket.open_manifest().await.unwrap();
    loaded.import(&lines(10).concat(), &low_memory()).await.unwrap();
    for (db, has_rows) in [(used, false), (loaded, true)] {
        let before = db.bytes(ObjectKey::Manifest).await;
        let refused = db.import(&lines(20).concat(), &low_memory()).await;
        assert!(matches!(
            (refused, has_rows),
            (Err(Error::NotEmpty(_)), false) | (Err(Error::AlreadyImported), true)
        ));
        assert_eq!(db.bytes(ObjectKey::Manifest).await, before);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_starts_midway_wins() {
    let db = TestDb::new().await;
    let bucket = db.bucket.clone();
    let hook = StageHook::with(async move |name| {
        if name == "storing" {
            bucket.open_manifest().await.unwrap();
        }
    });
    let input = Cursor::new(lines(5000).concat());
    let result = import(&db.bucket, input, None, &low_memory(), hook).await;
    assert!(matches!(result, Err(Error::NotEmpty(_))));
    assert_empty(&db).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_setting_that_is_changed_midway_is_kept_and_so_are_the_rows() {
    let (db, window) = (TestDb::new().await, Duration::from_secs(7777));
    let bucket = db.bucket.clone();
    let hook = StageHook::with(async move |name| {
        if name == "storing" {
            set_window(&(&bucket).into(), window).await.unwrap();
        }
    });
    import(&db.bucket, Cursor::new(lines(10).concat()), None, &low_memory(), hook).await.unwrap();
    assert_eq!(db.export().await.unwrap(), lines(10).concat());
    assert_eq!(db.bucket.manifest().await.unwrap().value.history.window, window);
}

#[tokio::test]
async fn what_a_killed_import_left_is_deleted_by_the_next() {
    let db = TestDb::new().await;
    db.publish(|old| Manifest { epoch: 1, ..old }).await;
    let orphan = ObjectKey::File(FileName { epoch: 1, id: Nonce(7) });
    db.bucket.put(orphan, "half".into()).await.unwrap();
    db.import(&lines(10).concat(), &low_memory()).await.unwrap();
    assert_eq!(db.bucket.head(orphan).await.unwrap(), None);
}

fn has_files(body: &[u8]) -> bool {
    Manifest::decode(body).is_ok_and(|manifest| manifest.files().next().is_some())
}

#[tokio::test]
async fn a_swap_that_collides_with_itself_is_a_success() {
    let db = TestDb::on(Arc::new(Intercepted::new(|request| match request {
        Request::Put(body) if has_files(&body) => ready(Action::Duplicate),
        _ => ready(Action::Pass),
    })))
    .await;
    db.import(&lines(10).concat(), &low_memory()).await.unwrap();
    assert_eq!(db.export().await.unwrap(), lines(10).concat());
}

#[tokio::test(start_paused = true)]
async fn a_claim_that_collides_with_itself_is_a_success() {
    let db = TestDb::on(Arc::new(Intercepted::new(|request| match request {
        Request::Put(body) if Manifest::decode(&body).is_ok_and(|it| it.epoch > 0) => {
            ready(Action::Duplicate)
        }
        _ => ready(Action::Pass),
    })))
    .await;
    db.import(&lines(10).concat(), &low_memory()).await.unwrap();
    assert_eq!(db.export().await.unwrap(), lines(10).concat());
    assert_eq!(db.bucket.manifest().await.unwrap().value.epoch, 1);
}

/// A database whose store rejects the first `count` swaps of the manifest that `chosen` picks.
async fn rejecting(count: u32, chosen: fn(&Manifest) -> bool) -> TestDb {
    let rejected = AtomicU32::new(0);
    let store = Intercepted::new(move |request| match request {
        Request::Put(body)
            if Manifest::decode(&body).is_ok_and(|manifest| chosen(&manifest))
                && rejected.fetch_add(1, Ordering::Relaxed) < count =>
        {
            ready(Action::Reject)
        }
        _ => ready(Action::Pass),
    });
    TestDb::on(Arc::new(store)).await
}

#[tokio::test(start_paused = true)]
async fn a_rejected_claim_is_retried_but_not_for_ever() {
    let is_claim = |manifest: &Manifest| manifest.epoch > 0;
    rejecting(3, is_claim).await.import(&lines(10).concat(), &low_memory()).await.unwrap();

    let (db, input) = (rejecting(u32::MAX, is_claim).await, lines(10).concat());
    let result = timeout(Duration::from_secs(60), db.import(&input, &low_memory())).await;
    let error = result.expect("it gives up").unwrap_err();
    assert!(matches!(error, Error::Bucket(BucketError::Unreachable(_))), "{error}");
    assert_empty(&db).await;
}

#[tokio::test(start_paused = true)]
async fn a_rejected_publication_is_retried_and_then_reported_as_unknown() {
    let is_publication = |manifest: &Manifest| manifest.files().next().is_some();
    let (db, input) = (rejecting(3, is_publication).await, lines(10).concat());
    db.import(&input, &low_memory()).await.unwrap();
    assert_eq!(db.export().await.unwrap(), input);

    let db = rejecting(u32::MAX, is_publication).await;
    let result = timeout(Duration::from_secs(60), db.import(&input, &low_memory())).await;
    assert!(matches!(result.expect("it gives up"), Err(Error::Unknown(_))));
    // An attempt may still land, and would name these files.
    assert_ne!(db.bucket.list(Prefix::Snapshots, usize::MAX).await.unwrap(), []);
}
