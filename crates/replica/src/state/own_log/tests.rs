use tidemark_bucket::format::Entry;
use tidemark_bucket::{Nonce, ObjectKey};
use tidemark_crdt::{Change, Delete, Json, Tombstone};

use super::*;

fn header(tide: TideNo) -> Arc<TideHeader> {
    Arc::new(TideHeader { tide, ..TideHeader::first(Nonce(1)) })
}

fn row() -> RowKey {
    RowKey::new("t", "k").unwrap()
}

fn floors(tide: TideNo) -> Floors {
    Floors { applied: TideId { term: Nonce(1), tide }, oldest_seen: tide, open_from: 100 + tide }
}

/// Adds an ordinary write that has not waited, at the tide `applied`.
fn append(log: &mut OwnLog, ops: Vec<Op>, applied: TideNo) -> Stamped {
    let header = TideHeader { tide: applied, ..TideHeader::first(Nonce(1)) };
    let stamp = log.stamp_on_top_of(&header, Moment::default());
    log.append(ops, |_| CommitMode::default(), stamp, floors(applied))
}

/// A delete with `past`, in the segment `seq` of `log`.
fn delete(tide: TideNo, log: LogId, seq: Seq, past: Past) -> Tombstone {
    Delete { position: Position { log, seq }, tide, past, timestamp: 0 }.into()
}

/// Pushes the unsent writes and their carrier.
fn save(log: &mut OwnLog) {
    cut(log, 1);
    let (carrier, _) = cut(log, 1);
    log.acknowledge(carrier);
}

/// Sets `values` registers of 50 kB.
fn batch(values: usize) -> Vec<Op> {
    let value = Json::of(&"v".repeat(50_000)).unwrap();
    let change = Change::Set { field: "f".into(), value };
    vec![Op { row: row(), change }; values]
}

fn cut_unencoded(log: &mut OwnLog, applied: TideNo) -> CutSegment {
    log.cut(floors(applied), SendTiming::default(), 0, Instant::now())
}

fn cut(log: &mut OwnLog, applied: TideNo) -> (Seq, Segment) {
    let (position, bytes) = cut_unencoded(log, applied).encode(0);
    (position.seq, Segment::decode(ObjectKey::Segment(position), bytes).unwrap())
}

#[test]
fn a_burst_is_split_into_segments_whose_floors_hold_for_all_later_writes() {
    let mut log = OwnLog::new(1, Nonce(1));
    let sizes_and_tides = [(10, 3), (10, 4), (1, 4), (80, 5), (1, 6), (1, 7)];
    let seqs = sizes_and_tides
        .map(|(values, seen)| append(&mut log, batch(values), seen).dot.position.seq);
    assert_eq!(seqs, [1, 1, 2, 3, 4, 4]);

    for (seq, writes, floor) in [(1, 2, 4), (2, 1, 5), (3, 1, 6), (4, 2, 9)] {
        assert!(log.has_unsent());
        let (cut_seq, segment) = cut(&mut log, 9);
        assert_eq!((cut_seq, segment.writes.len(), segment.floor), (seq, writes, floor));
        assert_eq!(segment.open_from, 100 + floor);
    }
    assert!(!log.has_unsent());
}

#[test]
fn every_unsent_segment_is_refused_when_the_log_ends() {
    let mut log = OwnLog::new(1, Nonce(1));
    let [mut sent, mut full, mut open] = [(); 3].map(|()| append(&mut log, batch(20), 1).outcome);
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
    let mut log = OwnLog::new(1, Nonce(1));
    let op = Op { row: row(), change: Change::Incr { field: "n".into(), by: 1 } };
    for write in 0..WRITES {
        append(&mut log, vec![op.clone(); 2], 1);
        if write == 1000 {
            cut(&mut log, 1);
        }
    }
    let mut report =
        |tide| log.report_overruled(row().as_bytes(), &delete(tide, 2, 1, Past::of_tides(1)));
    assert_eq!([report(2), report(3)], [WRITES, 0]);
}

#[test]
fn a_write_is_overruled_only_if_neither_it_nor_the_delete_has_seen_the_others_segment() {
    let seen_upto = |seq| Past::of_tides(1).with(Position { log: 1, seq });
    // The writes are in the segments 1, 3 and 5, and each has seen the one before.
    for (log_id, seq, seen, overruled) in
        [(2, 9, 0, 3), (2, 9, 3, 1), (1, 3, 1, 1), (1, 3, 0, 2), (1, 7, 5, 0)]
    {
        let mut log = OwnLog::new(1, Nonce(1));
        for _ in 0..3 {
            append(&mut log, batch(1), 1);
            save(&mut log);
        }
        let delete = delete(2, log_id, seq, seen_upto(seen));
        assert_eq!(log.report_overruled(row().as_bytes(), &delete), overruled, "{delete:?}");
    }
}

#[test]
fn a_tombstone_is_wanted_only_while_a_write_of_its_row_may_still_be_reported() {
    let (mut log, key) = (OwnLog::new(1, Nonce(1)), row());
    let delete_row =
        |log: &mut OwnLog| drop(append(log, vec![Op { row: row(), change: Change::Delete }], 1));
    delete_row(&mut log);
    assert!(!log.has_written(key.as_bytes()));
    for later_deletes in [1, 1000] {
        append(&mut log, batch(1), 1);
        (0..later_deletes).for_each(|_| delete_row(&mut log));
        save(&mut log);
        assert!(log.has_written(key.as_bytes()));
        assert_eq!(log.report_overruled(key.as_bytes(), &delete(2, 2, 1, Past::of_tides(1))), 1);
        assert!(later_deletes > 1 || !log.has_written(key.as_bytes()));
    }
}

#[test]
fn a_write_needs_its_own_segments_only_if_they_can_affect_it() {
    let incr = Change::Incr { field: "n".into(), by: 1 };
    let unset = Change::Unset { field: "f".into() };
    for (earlier, key, change, needs_only_tides) in [
        (&incr, "k", &incr, true),
        (&unset, "k", &incr, true),
        (&Change::Delete, "other", &unset, true),
        (&Change::Delete, "k", &incr, false),
        (&unset, "k", &unset, false),
        (&incr, "k", &Change::Delete, false),
    ] {
        let mut log = OwnLog::new(1, Nonce(1));
        append(&mut log, vec![Op { row: row(), change: earlier.clone() }], 1);
        save(&mut log);
        let op = Op { row: RowKey::new("t", key).unwrap(), change: change.clone() };
        append(&mut log, vec![op], 1);
        let write = cut(&mut log, 1).1.writes.remove(0);
        assert_eq!(
            (write.past.plus_of(1), write.needs_only_tides),
            (1, needs_only_tides),
            "{write:?}"
        );
    }
}

#[test]
fn overruled_writes_are_reported_although_more_have_come_since_than_memory_holds() {
    const BUDGET: usize = 1 << 20;
    let incr = |row| Op { row, change: Change::Incr { field: "n".into(), by: 1 } };
    let other = |tide, n| RowKey::new("t", &format!("{tide}-{n}")).unwrap();
    let (mut log, mut next) = (OwnLog::new(1, Nonce(1)), TideHeader::clone(&header(1)));
    for tide in 2..100 {
        if tide < 5 {
            append(&mut log, vec![incr(row())], tide - 1);
        }
        append(&mut log, (0..1000).map(|n| incr(other(tide, n))).collect(), tide - 1);
        next.tide = tide;
        next.vector.logs.insert(1, cut(&mut log, tide - 1).0);
        log.on_tide_applied(&next);
        log.limit_remembered(BUDGET);
    }
    assert!(log.oldest > 70, "most segments have been summarized");

    let by_other_log = |seen| delete(100, 2, 1, Past::of_tides(seen));
    let own = delete(100, 1, 99, Past::of_tides(1).with(Position { log: 1, seq: 98 }));
    let delete = &by_other_log(1);
    let mut report = |row: RowKey, delete: &Tombstone| match log.has_written(row.as_bytes()) {
        true => log.report_overruled(row.as_bytes(), delete),
        false => 0,
    };
    assert_eq!(report(row(), &by_other_log(20)), 0, "it had seen them");
    assert_eq!(report(row(), &own), 0, "it follows them in this log");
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
    let mut log = OwnLog::new(1, Nonce(1));
    let op = Op { row: row(), change: Change::Incr { field: "n".into(), by: 1 } };
    for written in 1..=WRITES {
        append(&mut log, vec![op.clone()], 1);
        if written % 1000 == 0 {
            save(&mut log);
        }
        assert_eq!(count(log.shown_layer(&row(), 1)), written - written % 1000);
    }

    let mut next = TideHeader::clone(&header(2));
    next.vector.logs.insert(1, 198);
    log.on_tide_applied(&next);
    assert_eq!(count(log.shown_layer(&row(), 2)), 1000);
}

/// Visiting all of the row's writes for each of these deletes would take minutes.
#[test]
fn a_row_that_is_deleted_in_every_tide_while_the_tidemark_stands_still() {
    let (mut log, mut next) = (OwnLog::new(1, Nonce(1)), TideHeader::clone(&header(1)));
    let op = Op { row: row(), change: Change::Incr { field: "n".into(), by: 1 } };
    for tide in 2..40_000 {
        (0..10).for_each(|_| drop(append(&mut log, vec![op.clone()], tide - 1)));
        next.tide = tide;
        next.vector.logs.insert(1, cut_unencoded(&mut log, tide - 1).position.seq);
        log.on_tide_applied(&next);
        let delete = delete(tide, 2, tide, Past::of_tides(tide - 1));
        assert_eq!(log.report_overruled(row().as_bytes(), &delete), 10);
    }
}

#[test]
fn a_scan_gets_the_saved_operations_of_its_rows_in_the_order_of_the_log() {
    let op = |key, by| Op {
        row: RowKey::new("t", key).unwrap(),
        change: Change::Incr { field: "n".into(), by },
    };
    let mut log = OwnLog::new(1, Nonce(1));
    for segment in [[("c", 1), ("a", 2), ("c", 3)], [("d", 4), ("c", 5), ("b", 6)]] {
        append(&mut log, segment.map(|(key, by)| op(key, by)).into(), 1);
        save(&mut log);
    }
    append(&mut log, vec![op("b", 7)], 1);
    let shown = |log: &OwnLog| {
        let keys = KeyRange { from: b"t\0b".into(), until: Some(b"t\0d".into()) };
        let ops = log.shown_rows(&keys, 0).into_iter().flat_map(|(_, ops)| ops);
        Vec::from_iter(ops.map(|it| it.op().clone()))
    };
    assert_eq!(shown(&log), [op("b", 6), op("c", 1), op("c", 3), op("c", 5)]);

    let mut next = TideHeader::clone(&header(2));
    next.vector.logs.insert(1, 1);
    log.on_tide_applied(&next);
    assert_eq!(shown(&log), [op("b", 6), op("c", 5)]);
}
