//! Recovery from torn writes and damage, and cleaning under many overwrites and deletes.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tempfile::tempdir;

use super::*;

const LARGE: usize = CHUNK_SIZE as usize + 1;

async fn put(disk: &Disk, key: &str, bytes: impl Into<Bytes>) {
    disk.put(key.to_owned(), bytes.into(), Condition::None).await.unwrap();
}

async fn get(disk: &Disk, key: &str) -> Option<Bytes> {
    let object = disk.get(key)?;
    Some(object.read(0..object.meta.size).await.unwrap())
}

fn files(dir: &Path, kind: &str) -> Vec<PathBuf> {
    let mut files: Vec<_> =
        fs::read_dir(dir.join(kind)).unwrap().map(|entry| entry.unwrap().path()).collect();
    files.sort();
    files
}

fn space_used(dir: &Path) -> u64 {
    let all = [files(dir, "log"), files(dir, "blobs")].concat();
    all.iter().filter_map(|path| path.metadata().ok()).map(|file| file.len()).sum()
}

async fn eventually(what: &str, holds: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "it never came true that {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

fn open_error(dir: &Path) -> String {
    Disk::open(dir).err().expect("the disk should not open").to_string()
}

/// Writes two frames. Returns the log file, its bytes, and where the second frame starts.
async fn two_frames(dir: &Path) -> (PathBuf, Vec<u8>, usize) {
    let disk = Disk::open(dir).unwrap();
    put(&disk, "first", "one").await;
    let boundary = space_used(dir) as usize;
    put(&disk, "second", "two").await;
    let path = files(dir, "log").remove(0);
    let bytes = fs::read(&path).unwrap();
    (path, bytes, boundary)
}

#[tokio::test]
async fn a_last_frame_torn_anywhere_is_dropped_and_the_log_goes_on() {
    let dir = tempdir().unwrap();
    let (path, whole, boundary) = two_frames(dir.path()).await;
    for at in boundary..whole.len() {
        let mut garbled = whole.clone();
        garbled[at] ^= 0x10;
        for torn in [&whole[..at], &garbled] {
            fs::write(&path, torn).unwrap();
            put(&Disk::open(dir.path()).unwrap(), "third", "three").await;

            let disk = Disk::open(dir.path()).unwrap();
            assert_eq!(get(&disk, "first").await.unwrap(), "one");
            assert_eq!(get(&disk, "second").await, None);
            assert_eq!(get(&disk, "third").await.unwrap(), "three");
        }
    }
}

#[tokio::test]
async fn damage_to_an_earlier_frame_is_not_mistaken_for_a_torn_end() {
    let dir = tempdir().unwrap();
    let (path, whole, boundary) = two_frames(dir.path()).await;
    for at in 0..boundary {
        let mut damaged = whole.clone();
        damaged[at] ^= 0x10;
        fs::write(&path, &damaged).unwrap();
        assert!(open_error(dir.path()).contains("log file 1 is damaged"));
        assert_eq!(fs::read(&path).unwrap(), damaged, "the evidence must be left alone");
    }
}

#[tokio::test]
async fn frames_inside_a_torn_object_are_not_mistaken_for_the_logs_own() {
    let dir = tempdir().unwrap();
    let (path, log, _) = two_frames(dir.path()).await;
    put(&Disk::open(dir.path()).unwrap(), "a copy of the log", log).await;
    let whole = fs::read(&path).unwrap();
    fs::write(&path, &whole[..whole.len() - 1]).unwrap();

    assert_eq!(Disk::open(dir.path()).unwrap().usage().objects, 2);
}

#[tokio::test]
async fn a_missing_log_file_stops_the_start() {
    let dir = tempdir().unwrap();
    let (path, ..) = two_frames(dir.path()).await;
    fs::write(path.with_file_name("0000000003"), "").unwrap();
    assert!(open_error(dir.path()).contains("log file 2 is missing"));
}

#[tokio::test]
async fn an_unnamed_blob_is_removed_but_a_missing_one_stops_the_start() {
    let dir = tempdir().unwrap();
    put(&Disk::open(dir.path()).unwrap(), "large", vec![7; LARGE]).await;
    let named = files(dir.path(), "blobs");
    fs::write(dir.path().join("blobs/00000000000000ab"), "half an upload").unwrap();

    let disk = Disk::open(dir.path()).unwrap();
    eventually("the orphan is gone", || files(dir.path(), "blobs") == named).await;
    drop(disk);

    fs::remove_file(&named[0]).unwrap();
    assert!(open_error(dir.path()).contains("the blob of large is missing"));
}

#[tokio::test]
async fn a_blob_goes_when_it_is_refused_or_when_its_last_reader_is_done() {
    let dir = tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    put(&disk, "large", vec![7; LARGE]).await;
    let refused = disk.put("large".to_owned(), vec![8; LARGE].into(), Condition::Absent).await;
    assert!(matches!(refused, Err(WriteError::Differs)));

    let held = disk.get("large").unwrap();
    disk.delete(vec!["large".to_owned()]).await.unwrap();
    eventually("only the held blob is left", || files(dir.path(), "blobs").len() == 1).await;
    assert_eq!(held.read(0..3).await.unwrap(), [7; 3][..]);

    drop(held);
    eventually("no blob is left", || files(dir.path(), "blobs").is_empty()).await;
}

#[tokio::test]
async fn churn_gives_its_space_back_and_disturbs_neither_old_objects_nor_deletes() {
    let dir = tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    put(&disk, "old and small", "still here").await;
    put(&disk, "old and large", vec![7; LARGE]).await;

    // About 100 MB in all, of which one object in each round survives.
    let key = |round: u8, n: u32| format!("churn/{round}/{n}");
    for round in 0..25 {
        let bytes = Bytes::from(vec![round; 4_000]);
        let puts = (0..1_000).map(|n| disk.put(key(round, n), bytes.clone(), Condition::Absent));
        try_join_all(puts).await.unwrap();
        disk.delete((1..1_000).map(|n| key(round, n)).collect()).await.unwrap();
    }
    eventually("the space is back", || space_used(dir.path()) < LARGE as u64 + 500_000).await;
    let usage = disk.usage();
    drop(disk);

    let disk = Disk::open(dir.path()).unwrap();
    assert_eq!((disk.usage(), usage.objects), (usage, 27));
    assert_eq!(get(&disk, "old and small").await.unwrap(), "still here");
    assert_eq!(get(&disk, "old and large").await.unwrap(), vec![7; LARGE]);
    for round in 0..25 {
        assert_eq!(get(&disk, &key(round, 0)).await.unwrap(), vec![round; 4_000]);
    }
}

#[tokio::test]
async fn the_cleaner_cannot_undo_a_write_that_overtook_it() {
    let dir = tempdir().unwrap();
    let disk = Disk::open(dir.path()).unwrap();
    let mut records = Vec::new();
    for key in ["replaced", "deleted"] {
        put(&disk, key, "old").await;
        let (span, content) = (disk.get(key).unwrap().span, Content::Inline("old".into()));
        records.push(commit::RelocatedRecord { key: key.to_owned(), span, content });
    }
    put(&disk, "replaced", "new").await;
    disk.delete(vec!["deleted".to_owned()]).await.unwrap();

    disk.queue.commit(Change::Relocate { from: 1, records }).await.unwrap();
    assert_eq!(get(&disk, "replaced").await.unwrap(), "new");
    assert_eq!(get(&disk, "deleted").await, None);
}

#[test]
fn two_stores_cannot_share_a_directory() {
    let dir = tempdir().unwrap();
    let _first = Disk::open(dir.path()).unwrap();
    assert!(open_error(dir.path()).contains("another `tidemark store` is using it"));
}
