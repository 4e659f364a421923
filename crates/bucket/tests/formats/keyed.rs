//! What keyed writes and expiry add to a segment, a tide and the manifest.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{
    Announcements, Entry, Manifest, Segment, SendTiming, Tide, TideHeader,
};
use tidemark_crdt::{
    CommitMode, Decision, Dot, ElementRange, Position, Receipt, RowKey, Write, WriteKey, gather,
};

use crate::samples;

const POSITION: Position = Position { log: 2, seq: 17 };
const RECEIPT: Receipt = Receipt {
    decision: Decision::SavedAtHome(17),
    checksum: 0xfeed_face_cafe_beef,
    hash: tidemark_crdt::RequestHash::Xxh3,
    proposal: None,
    until: None,
};

/// The fixture called `name`. With `SAMPLES_TO` set, `fresh` is written there under that name.
fn fixture(name: &str, fresh: Bytes) -> [Bytes; 2] {
    if let Some(folder) = std::env::var_os("SAMPLES_TO").map(std::path::PathBuf::from) {
        std::fs::write(folder.join(name), &fresh).unwrap();
    }
    let path = format!("{}/tests/fixtures/{name}", env!("CARGO_MANIFEST_DIR"));
    [std::fs::read(path).unwrap().into(), fresh]
}

fn header() -> TideHeader {
    samples::header(40)
}

fn keyed_write(key: &str, is_proposal: bool) -> Write {
    let row = key.parse::<WriteKey>().unwrap().receipt_row().clone();
    let proposal = is_proposal.then_some(Dot { position: POSITION, index: 1 });
    let commit_mode = CommitMode {
        is_proposal,
        receipt: Some((row, Receipt { proposal, ..RECEIPT })),
        guards: RowKey::new("loads", "L1").into_iter().filter(|_| is_proposal).collect(),
        ..CommitMode::default()
    };
    Write { commit_mode, ..Write::new(39, 1_800_000_000_039, Vec::new()) }
}

#[test]
fn a_segment_keeps_its_receipts_proposals_and_awaited_homes() {
    let writes =
        [keyed_write("tidemark:1800000000.a@2", false), keyed_write("tidemark:1800000000.b", true)];
    let writes = writes.map(Into::into).into();
    let segment = Segment { writes, awaited_homes: vec![5], ..Segment::empty(header().id()) };
    for bytes in fixture("v4-keyed-segment", segment.encode(POSITION)) {
        assert_eq!(Segment::decode(ObjectKey::Segment(POSITION), bytes).unwrap(), segment);
    }
}

#[test]
fn a_segment_keeps_the_one_that_it_carries() {
    let (empty, next) = (Segment::empty(header().id()), POSITION.next());
    let writes = vec![keyed_write("tidemark:1800000000.b", true).into()];
    let carried =
        Segment { writes, awaited_homes: vec![5], wants_drain: true, floor: 37, ..empty.clone() };
    let carrier = Segment { acknowledged: 16, ..empty }.carrying(&carried);
    for bytes in fixture("v4-carrier-segment", carrier.encode(next)) {
        let read = Segment::decode(ObjectKey::Segment(next), bytes).unwrap();
        assert_eq!(read.previous(next).unwrap().as_ref(), Some(&carried));
        assert_eq!(read, carrier);
    }
}

#[test]
fn a_tide_keeps_its_receipts_and_says_what_it_dropped() {
    let (header, write) = (header(), keyed_write("tidemark:1800000000.a@2", false));
    let mut timing = Announcements::from(SendTiming::default());
    (timing.awaited_homes, timing.dropped) = (vec![5], vec![Dot { position: POSITION, index: 1 }]);
    let fresh = Tide::encode(&header, timing.clone(), gather(header.tide, [(2, &write)]));
    for bytes in fixture("v4-keyed-tide", fresh) {
        let tide = Tide::decode(header.id().key(), bytes).unwrap();
        assert_eq!(tide.announcements, timing);
        let rows = tide.rows.unwrap();
        let block = rows.decode_all().unwrap().remove(0);
        let row =
            rows.row(&block.get(b"~\x001800000000.a@2").unwrap(), &ElementRange::ALL).unwrap();
        assert_eq!(Receipt::from_row(&row), Some(RECEIPT));
    }
}

#[test]
fn a_tide_keeps_the_receipt_of_a_plain_key_with_its_expiry() {
    let (header, mut write) = (header(), Arc::new(keyed_write("order@17", true)));
    write.set_receipt_expiry(&header.keys);
    let fresh = Tide::encode(&header, SendTiming::default(), gather(header.tide, [(2, &*write)]));
    for bytes in fixture("v4-plain-key-tide", fresh) {
        let rows = Tide::decode(header.id().key(), bytes).unwrap().rows.unwrap();
        let block = rows.decode_all().unwrap().remove(0);
        let row = rows.row(&block.get(b"~\0!order@17").unwrap(), &ElementRange::ALL).unwrap();
        let proposal = Some(Dot { position: POSITION, index: 1 });
        let expected = Receipt { proposal, until: Some(155), ..RECEIPT };
        assert_eq!(Receipt::from_row(&row), Some(expected));
    }
}

#[test]
fn a_manifest_keeps_remember_and_the_deadlines_of_its_files() {
    let mut manifest = Manifest::decode(&samples::encoded()[0]).unwrap();
    manifest.settings.remember = Duration::from_secs(90);
    manifest.runs[1].files[0].meta.latest_until = Some(4_000);
    manifest.runs[1].files[0].meta.earliest_deadline_ms = 1_800_000_000_000;
    for bytes in fixture("v4-keyed-manifest", manifest.encode()) {
        assert_eq!(Manifest::decode(&bytes).unwrap(), manifest);
    }
}

#[test]
fn a_segment_carries_all_of_the_one_before_it_except_what_that_one_carried() {
    let (empty, next) = (Segment::empty(header().id()), POSITION.next());
    let mut write = tidemark_crdt::Write::new(1, 1, Vec::new());
    write.commit_mode.is_proposal = true;
    let (writes, awaited_homes) = (vec![write.into()], vec![5]);
    let first = Segment { writes, awaited_homes, wants_drain: true, floor: 1, ..empty.clone() };
    let bytes = empty.clone().carrying(&first.clone().carrying(&empty)).encode(next);
    let carrier = Segment::decode(ObjectKey::Segment(next), bytes).unwrap();
    assert_eq!(carrier.previous(next).unwrap(), Some(first));
    assert_eq!(empty.previous(next).unwrap(), None);
}
