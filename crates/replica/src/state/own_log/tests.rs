use tidemark_bucket::format::Entry;
use tidemark_bucket::{Nonce, ObjectKey};
use tidemark_crdt::{Change, Json, Tombstone};

use super::*;

fn header(tide: TideNo) -> Arc<TideHeader> {
    Arc::new(TideHeader { tide, ..TideHeader::first(Nonce(1)) })
}

fn row() -> RowKey {
    RowKey::new("t", "k").unwrap()
}

fn ordinary(_: Dot) -> CommitMode {
    CommitMode::default()
}

/// Sets `values` registers of 50 kB.
fn batch(values: usize) -> Vec<Op> {
    let value = Json::of(&"v".repeat(50_000)).unwrap();
    let change = Change::Set { field: "f".into(), value };
    vec![Op { row: row(), change }; values]
}

fn cut(log: &mut OwnLog, applied: TideNo) -> (Seq, Segment) {
    let (position, bytes) =
        log.cut(&header(applied), SendTiming::default(), 0, Instant::now()).encode();
    (position.seq, Segment::decode(ObjectKey::Segment(position), bytes).unwrap())
}

#[test]
fn a_burst_is_split_into_segments_whose_floors_hold_for_all_later_writes() {
    let mut log = OwnLog::new(1);
    let sizes_and_tides = [(10, 3), (10, 4), (1, 4), (80, 5), (1, 6), (1, 7)];
    let seqs = sizes_and_tides.map(|(values, seen)| {
        log.append(batch(values), ordinary, &header(seen), 0, 0, 0).dot.position.seq
    });
    assert_eq!(seqs, [1, 1, 2, 3, 4, 4]);

    for (seq, writes, floor) in [(1, 2, 4), (2, 1, 5), (3, 1, 6), (4, 2, 9)] {
        assert!(log.has_unsent());
        let (cut_seq, segment) = cut(&mut log, 9);
        assert_eq!((cut_seq, segment.writes.len(), segment.floor), (seq, writes, floor));
    }
    assert!(!log.has_unsent());
}

#[test]
fn every_unsent_segment_is_refused_when_the_log_ends() {
    let mut log = OwnLog::new(1);
    let [mut sent, mut full, mut open] =
        [(); 3].map(|()| log.append(batch(20), ordinary, &header(1), 0, 0, 0).outcome);
    cut(&mut log, 1);
    drop(log);
    assert!(sent.try_recv().is_err(), "its outcome is unknown");
    assert!(matches!(
        [full.try_recv(), open.try_recv()],
        [Ok(WriteOutcome::Refused), Ok(WriteOutcome::Refused)]
    ));
}

/// Searching the earlier reports for each write would take minutes at this size.
#[test]
fn each_of_many_overruled_writes_is_reported_once() {
    const WRITES: u64 = 500_000;
    let (mut log, applied) = (OwnLog::new(1), header(1));
    let op = Op { row: row(), change: Change::Incr { field: "n".into(), by: 1 } };
    for write in 0..WRITES {
        log.append(vec![op.clone(); 2], ordinary, &applied, 0, 0, 0);
        if write == 1000 {
            cut(&mut log, 1);
        }
    }
    let delete = Tombstone { tide: 2, log: 2, other_tide: 0, min_seen: 1, timestamp: 0 };
    assert_eq!(log.report_overruled(row().as_bytes(), delete), WRITES);
    assert_eq!(log.report_overruled(row().as_bytes(), Tombstone { tide: 3, ..delete }), 0);
}

#[test]
fn overruled_writes_are_reported_although_more_have_come_since_than_memory_holds() {
    const BUDGET: usize = 1 << 20;
    let incr = |row| Op { row, change: Change::Incr { field: "n".into(), by: 1 } };
    let other = |tide, n| RowKey::new("t", &format!("{tide}-{n}")).unwrap();
    let (mut log, mut next) = (OwnLog::new(1), TideHeader::clone(&header(1)));
    for tide in 2..100 {
        let applied = header(tide - 1);
        if tide < 5 {
            log.append(vec![incr(row())], ordinary, &applied, 0, 0, 0);
        }
        log.append((0..1000).map(|n| incr(other(tide, n))).collect(), ordinary, &applied, 0, 0, 0);
        next.tide = tide;
        next.vector.logs.insert(1, cut(&mut log, tide - 1).0);
        log.on_tide_applied(&next);
        log.limit_remembered(BUDGET);
    }
    assert!(log.oldest > 70, "most segments have been summarized");

    let delete = Tombstone { tide: 100, log: 2, other_tide: 0, min_seen: 1, timestamp: 0 };
    let mut report = |row: RowKey, delete| match log.has_written(row.as_bytes()) {
        true => log.report_overruled(row.as_bytes(), delete),
        false => 0,
    };
    assert_eq!(report(row(), Tombstone { min_seen: 20, ..delete }), 0, "it had seen them");
    assert_eq!(report(row(), Tombstone { log: 1, ..delete }), 0, "it follows them in this log");
    assert_eq!(report(row(), delete), 3);
    assert!((2..100).all(|tide| report(other(tide, 7), delete) == 1));
    assert!((2..100).all(|tide| report(other(tide, 1000), delete) == 0));

    next.tidemark = next.tide;
    log.on_tide_applied(&next);
    assert!(log.summary.is_empty());
}

/// Applying all the row's operations for each of these calls would take minutes.
#[test]
fn a_row_that_is_read_after_each_of_many_writes() {
    const WRITES: i128 = 100_000;
    let count = |layer: Option<Row>| layer.map_or(0, |it| it.value(&row()).unwrap().counters["n"]);
    let (mut log, applied) = (OwnLog::new(1), header(1));
    let op = Op { row: row(), change: Change::Incr { field: "n".into(), by: 1 } };
    for written in 1..=WRITES {
        log.append(vec![op.clone()], ordinary, &applied, 0, 0, 0);
        if written % 1000 == 0 {
            cut(&mut log, 1);
            let (seq, _) = cut(&mut log, 1);
            log.acknowledge(seq);
        }
        assert_eq!(count(log.stamped_layer(&row(), 1)), written);
        assert_eq!(count(log.shown_layer(&row(), 1)), written - written % 1000);
    }

    let mut next = TideHeader::clone(&header(2));
    next.vector.logs.insert(1, 198);
    log.on_tide_applied(&next);
    assert_eq!([log.stamped_layer(&row(), 2), log.shown_layer(&row(), 2)].map(count), [1000; 2]);
}
