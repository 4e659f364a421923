//! A stored cut still makes its tide, and the cuts of a large fleet stay small.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{
    Announcements, Cut, Cuts, Entry, Intake, JoinRequest, Owner, Segment, SendTiming, Tide,
    TideEncoder, TideHeader,
};
use tidemark_bucket::sst::Source;
use tidemark_bucket::{Error, Nonce, ObjectKey};
use tidemark_crdt::{
    Change, Check, CommitMode, Decision, Dot, LogId, Op, Position, Read, Receipt, RequestHash, Row,
    RowKey, Test, Write, WriteKey,
};

const FIXTURE: &[u8] = include_bytes!("../fixtures/v5-cuts");
const KEY: ObjectKey = ObjectKey::Cuts(41, Nonce(0xa1));
const NOW_MS: u64 = 1_800_000_000_000;

fn fleet(logs: LogId) -> TideHeader {
    let mut header = TideHeader { tide: 40, ..TideHeader::first(Nonce(0xa1)) };
    for log in 1..=logs {
        let join = JoinRequest { name: format!("replica-{log}").into(), ..Default::default() };
        header.owners.insert(log, Owner::new(30, Nonce(log.into()), join));
        header.vector.logs.insert(log, u64::from(log) * 7);
    }
    header.vector.next_log = logs + 1;
    header
}

/// The header that follows `before`, and the next segment of each of `logs`.
fn next_tide(before: &TideHeader, logs: impl Iterator<Item = LogId>) -> (TideHeader, Intake) {
    let (mut header, mut intake) = (before.clone(), Intake::default());
    (header.tide, header.acknowledged) = (before.tide + 1, before.tide - 1);
    header.keys.uptime += Duration::from_nanos(50_000_000 + before.tide.pow(5) % 999_983);
    header.keys.confirmed_uptime = header.keys.uptime / 2;
    for log in logs {
        let op = Op { row: RowKey::new("t", &log.to_string()).unwrap(), change: Change::Delete };
        let wall_clock_ms = NOW_MS + 50 * before.tide;
        let writes = vec![Arc::new(Write::new(before.tide, wall_clock_ms, vec![op]))];
        let segment = Segment { writes, wall_clock_ms, ..Segment::empty(before.id()) };
        let seq = header.vector.logs.entry(log).and_modify(|seq| *seq += 1).or_default();
        header.owners.get_mut(&log).unwrap().include(&segment, header.keys.uptime);
        intake.push(Position { log, seq: *seq }, segment);
    }
    (header, intake)
}

/// The tide retires log 2, admits log 5, and drops the write of log 1.
#[test]
fn a_stored_cut_still_makes_its_tide() {
    let before = fleet(4);
    let sample = || next_tide(&before, [3, 4, 1].into_iter());
    let (mut header, intake) = sample();
    header.vector.logs.remove(&2);
    header.owners.remove(&2);
    header.vector.logs.insert(5, 0);
    header.owners.insert(5, Owner::new(41, Nonce(5), JoinRequest::default()));
    header.vector.next_log = 6;
    let dropped = vec![Dot { position: Position { log: 1, seq: 8 }, index: 0 }];
    let announcements = Announcements { dropped, unread_ms: 9, ..SendTiming::default().into() };
    if let Some(folder) = std::env::var_os("SAMPLES_TO").map(std::path::PathBuf::from) {
        let fresh = Cuts::pack(&[Cut::new(&before, &header, &announcements, &intake)]);
        std::fs::write(folder.join("v5-cuts"), fresh.encode(KEY)).unwrap();
    }

    let [cut] = &Cuts::decode(KEY, FIXTURE).unwrap()[..] else { panic!("it has one cut") };
    let slots = Vec::from_iter(cut.slots(&before).map(|slot| (slot.log, slot.seq)));
    assert_eq!(slots, [(3, 22), (4, 29), (1, 8)]);
    let (_, bytes) = cut.rebuild(&before, sample().1, Cuts::default()).unwrap().unwrap();
    let tide = Tide::decode(header.id().key(), bytes).unwrap();
    assert_eq!((&*tide.header, tide.announcements.unread_ms), (&header, 9));
    assert_eq!(tide.rows.unwrap().sst().meta.rows, 2);
}

#[test]
fn a_cut_makes_the_same_bytes_of_a_tide_that_refuses_a_write() {
    let (before, row) = (fleet(4), RowKey::new("t", "stock").unwrap());
    let dot = Dot { position: Position { log: 4, seq: 29 }, index: 0 };
    let read = Read::of(&Test::AtLeast { field: "n".into(), bound: 1 }, &Row::default());
    let (decision, hash) = (Decision::SavedInTide(0), RequestHash::Sha256);
    let receipt = Receipt { decision, checksum: 7, hash, proposal: Some(dot), until: None };
    let commit_mode = CommitMode {
        is_proposal: true,
        receipt: Some((WriteKey::new(1, "a").unwrap().receipt_row().clone(), receipt)),
        checks: [Check { row: row.clone(), read }].into_iter().collect(),
        ..CommitMode::default()
    };
    let ops = vec![Op { row, change: Change::Incr { field: "n".into(), by: -1 } }];
    let writes = vec![Arc::new(Write { commit_mode, ..Write::new(before.tide, NOW_MS, ops) })];
    let segment = Segment { writes, ..Segment::empty(before.id()) };
    let stored = Segment::decode(ObjectKey::Segment(dot.position), segment.encode(dot.position));
    assert_eq!(stored.unwrap(), segment);
    let sample = || {
        let (mut header, mut intake) = next_tide(&before, [3].into_iter());
        header.vector.logs.insert(4, 29);
        intake.push(dot.position, segment.clone());
        (header, intake)
    };

    let ((header, intake), refusal) = (sample(), Decision::ConditionFailed { index: 0, tide: 9 });
    let mut said = Announcements { refused: vec![(dot, refusal)], ..SendTiming::default().into() };
    let cuts = Cuts::pack(&[Cut::new(&before, &header, &said, &intake)]);
    let writes = intake.finish(&before, &header, &mut said);
    let refused = &writes[1].1;
    let decision = refused.commit_mode.receipt.as_ref().map(|it| it.1.decision);
    assert_eq!((refused.ops.len(), decision), (0, Some(refusal)));
    let first = TideEncoder::new(header.into(), writes).encode(said);
    let cut = cuts.unpack(KEY).unwrap().remove(0);
    assert_eq!(cut.rebuild(&before, sample().1, Cuts::default()).unwrap().unwrap().1, first);
}

#[test]
fn a_cut_makes_the_same_list_of_lost_operations() {
    let (before, row) = (fleet(4), RowKey::new("t", "3").unwrap());
    let op = Op { row, change: Change::Incr { field: "n".into(), by: 1 } };
    let sample = || {
        let (mut header, mut intake) = next_tide(&before, [3].into_iter());
        let writes = vec![Arc::new(Write::new(before.tide, NOW_MS, vec![op.clone()]))];
        header.vector.logs.insert(4, 29);
        intake
            .push(Position { log: 4, seq: 29 }, Segment { writes, ..Segment::empty(before.id()) });
        (header, intake)
    };
    let ((header, intake), mut said) = (sample(), Announcements::from(SendTiming::default()));
    let (key, cut) = (header.id().key(), Cut::new(&before, &header, &said, &intake));
    let writes = intake.finish(&before, &header, &mut said);
    let first = TideEncoder::new(header.into(), writes).encode(said);
    assert_eq!(cut.rebuild(&before, sample().1, Cuts::default()).unwrap().unwrap().1, first);
    let lost = Tide::decode(key, first).unwrap().announcements.lost.unwrap().unpack(key).unwrap();
    assert_eq!(Vec::from_iter(lost.into_iter().map(|it| it.op)), [op]);
}

#[test]
fn the_writes_have_the_order_of_the_cuts_slots_although_their_logs_were_interleaved() {
    let before = fleet(4);
    let (header, mut intake) = next_tide(&before, [3, 1, 4, 3, 1, 2].into_iter());
    let cut = Cut::new(&before, &header, &SendTiming::default().into(), &intake);
    let taken = Vec::from_iter(intake.writes().iter().map(|(dot, _)| dot.position));
    assert_eq!(taken, Vec::from_iter(cut.slots(&before)));
}

#[test]
fn any_damage_to_a_batch_is_an_error() {
    let is_corrupt =
        |key, bytes: &[u8]| matches!(Cuts::decode(key, bytes), Err(Error::Corrupt { .. }));
    for at in 0..FIXTURE.len() {
        let mut damaged = FIXTURE.to_vec();
        damaged[at] ^= 1 << (at % 8);
        assert!(is_corrupt(KEY, &damaged) && is_corrupt(KEY, &FIXTURE[..at]), "byte {at}");
    }
    assert!(is_corrupt(ObjectKey::Cuts(42, Nonce(0xa1)), FIXTURE));
}

/// That is 3,000 segments a second. A tide holds up to about 24 cuts, and half as many on average.
#[test]
fn a_cut_takes_few_bytes_with_300_logs_and_20_tides_a_second() {
    let (mut before, mut cuts, mut random) = (fleet(300), Vec::new(), 1u64);
    for count in 1..=24 {
        let has_segment = |_: &LogId| {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            random >> 63 == 0
        };
        let (header, intake) = next_tide(&before, (1..=300).filter(has_segment));
        let send_timing = SendTiming { at_ms: 50 * header.tide, ..SendTiming::default() };
        cuts.push(Cut::new(&before, &header, &send_timing.into(), &intake));
        let size = Cuts::pack(&cuts).encode(KEY).len();
        println!("{count} cuts take {size} bytes");
        assert!(size < 250 + 130 * count);
        before = header;
    }
}
