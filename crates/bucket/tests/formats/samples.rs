//! The values that the fixtures were made from. Neighbouring fields differ, so a decoder that swaps
//! two of them fails.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_bucket::format::{
    Ages, Announcements, Ballot, Clocks, Entry, Features, Fences, File, GathererInfo, History,
    JoinRequest, Manifest, Mark, MirrorManifest, Owner, Pin, PlaceList, Placement, Reading,
    RestorePlan, Retained, Retention, Role, Run, SavedMark, Seal, Segment, SendTiming, Settings,
    Signal, Term, Tide, TideHeader, TideId, Vote, WriteTimes, Writer,
};
use tidemark_bucket::sst::{KeyRange, SstOptions, SstWriter};
use tidemark_bucket::{FileName, ListId, Nonce, ObjectKey};
use tidemark_crdt::{
    Change, Dot, Format3Receipts, Json, KeyWindow, Op, Past, Position, Row, RowKey, RowValue, Span,
    VersionVector, Write, gather,
};
use tidemark_history::{pack, pin};

const TERM: Nonce = Nonce(0xa1);
const SEND_TIMING: SendTiming =
    SendTiming { at_ms: 123_456, gap_ms: 100, steady: true, jitter_ms: 35, pressure: 1 };

/// Each object as this version writes it, in the order of the fixtures.
pub fn encoded() -> [Bytes; 17] {
    let (position, writes) = (Position { log: 2, seq: 17 }, writes());
    let rows = |tide| gather(tide, [2, 5, 2].into_iter().zip(&writes));
    let shared = writes.iter().cloned().map(Arc::new).collect();
    let segment = Segment {
        carried: Vec::new(),
        awaited_homes: vec![4],
        next_places: 0b101,
        is_next_empty: false,
        send_timing: SEND_TIMING,
        wall_clock_ms: 1_800_000_000_050,
        acknowledged: 15,
        applied: TideId { term: TERM, tide: 39 },
        floor: 37,
        oldest_seen: 36,
        open_from: 1_799_999_998,
        wants_drain: true,
        writes: shared,
    };

    // The last of these rows is stored in parts.
    let small_blocks = SstOptions { block_size: 100, part_size: 80, ..SstOptions::BOTTOM };
    let (bottom, bottom_bytes) = file(0xf0, small_blocks, (0..6).map(value_only_row));
    let (upper, upper_bytes) =
        file(0xf1, SstOptions::UPPER, rows(40).map(|(key, row)| (key.clone(), row)));
    let name = |id| FileName { epoch: 3, id: Nonce(id) };
    let folded = Tide::encode(&header(40), announcements(), rows(40));
    let folded = Tide::decode(header(40).id().key(), folded).unwrap();
    let (pack, pack_bytes) = pack::encode(name(0xf3), &[folded]).unwrap();
    let manifest = manifest(bottom, upper);
    let pinned =
        pin::contents(&manifest, header(39).into(), manifest.runs[..1].into(), vec![pack.clone()]);
    let (file, pin_bytes) = pin::encode(name(0xf2), &pinned);
    let history = History {
        window: Duration::from_secs(7200),
        since_ms: 1_799_999_000_000,
        pins: vec![Pin { name: Some("before".into()), tide: 40, time_ms: 1_800_000_000_040, file }],
        packs: vec![pack],
    };
    [
        Manifest { history, ..manifest }.encode(),
        join_request().encode(Nonce(0xb2), 1_800_000_000_007),
        segment.encode(position),
        Seal::FINAL.encode(ObjectKey::Segment(Position { seq: 18, ..position })),
        Tide::encode(&header(41), announcements(), rows(41)),
        Tide::encode(&header(42), SEND_TIMING, [].into_iter()),
        Seal { successor: Nonce(0xa2) }.encode(ObjectKey::Tide(TERM, 43)),
        bottom_bytes,
        upper_bytes,
        Signal(350).encode(ObjectKey::Heartbeat(43, TERM)),
        pin_bytes,
        pack_bytes,
        SavedMark { owner: Nonce(0xb2), saved: 17 }.encode(ObjectKey::SavedMark(2)),
        RestorePlan {
            source: Nonce(0xda),
            at: "before".into(),
            tide: 40,
            manifest: empty_manifest(),
        }
        .encode(),
        mirror_manifest().encode(),
        vote().encode(ObjectKey::Vote(1)),
        mark().encode(ListId { version: 1, nonce: Nonce(0xc1) }),
    ]
}

/// It names only the features of format 4, whatever a later version knows.
fn empty_manifest() -> Manifest {
    let (features, compactor_program) = (Features::FORMAT_4, Features::FORMAT_4.into());
    let mut new = Manifest::new(Nonce(0xdb), TERM, settings());
    Arc::make_mut(&mut new.header).gatherer.program.understands = features;
    Manifest { features, compactor_program, ..new }
}

fn places() -> PlaceList {
    let mirrors = ["london=az://b/db", "sydney=gs://c"].map(|it| it.parse().unwrap()).into();
    PlaceList {
        version: 2,
        home: "us-east=s3://a/db".parse().ok(),
        mirrors,
        ..PlaceList::default()
    }
}

fn mirror_manifest() -> MirrorManifest {
    let (places, snapshot) = (places(), Some(empty_manifest()));
    MirrorManifest { database: Nonce(0xdb), name: "london".into(), places, snapshot }
}

/// For a manifest that has terms and two lists of places.
fn vote() -> Vote {
    let list = |last| ["a=s3://a/db", "b=az://b/db", last].map(|it| it.parse().unwrap()).into();
    let mut manifest = empty_manifest().in_quorum(list("c=gs://c"));
    manifest.begin_move(&manifest.places.moving_to(list("d=gs://d"), Nonce(0)));
    let last = manifest.header.tide;
    Arc::make_mut(&mut manifest.header).placement.move_to(1, 2, last);
    let term = Term { id: Nonce(0xa2), first: last + 1, version: 1, home: 0 };
    let accepted = Ballot { round: 7, priority: 3, nonce: 0xba };
    Vote {
        promised: Ballot { round: 8, ..accepted },
        accepted: Some((accepted, manifest.with_term(TERM, term).unwrap().into())),
    }
}

fn mark() -> Mark {
    let mut fences = Fences::default();
    [Writer::Log(2), Writer::Log(3), Writer::Term(6)].into_iter().for_each(|it| fences.insert(it));
    Mark { place: 1, creator: Nonce(0xc2), counters: vec![7, 9, 8], addresses: vec![0xad], fences }
}

fn announcements() -> Announcements {
    Announcements {
        send_timing: SEND_TIMING,
        awaited_homes: vec![4],
        dropped: vec![Dot { position: Position { log: 2, seq: 16 }, index: 1 }],
        offer: Some(vec![5]),
        is_deduced: true,
        write_times: WriteTimes::of([("sydney", [1_800_000_000_037, 1_799_999_999_900])]),
        unread_ms: 0,
        distance_ms: 0,
        link_delay_ms: 0,
        cuts: Default::default(),
        refused: Vec::new(),
        lost: None,
    }
}

fn settings() -> Settings {
    let [retire_after, snapshot_every, keep, remember] =
        [61_000, 9_500, 301_000, 90_000].map(Duration::from_millis);
    Settings { retire_after, snapshot_every, keep, remember }
}

fn join_request() -> JoinRequest {
    JoinRequest { name: "dispatch-7".into(), region: "sydney".into(), program: Features(3).into() }
}

pub fn header(tide: u64) -> TideHeader {
    TideHeader {
        placement: Placement { version: 3, home: 2, is_displaced: true, since: 22 },
        term: TERM,
        gatherer: GathererInfo {
            role: Role::Replica,
            name: "dispatch-1".into(),
            program: Features(5).into(),
        },
        tide,
        lineage: vec![TideId { term: Nonce(0xa0), tide: 21 }],
        acknowledged: 38,
        next_may_be_large: true,
        clocks: Clocks {
            store: Reading { time_s: 1_800_000_000, uptime_s: 4 },
            gatherer: Reading { time_s: 1_800_000_001, uptime_s: 3 },
            ended: [(
                Reading { time_s: 1_799_999_997, uptime_s: 1 },
                Duration::from_millis(19_500),
            )]
            .into(),
            slowest_s: 1_799_999_997,
            ..Clocks::default()
        },
        keys: KeyWindow {
            remember: Duration::from_secs(90),
            uptime: Duration::from_millis(4_321),
            confirmed_uptime: Duration::from_millis(900),
            horizon: 1_799_999_911,
            format_3: Some(Format3Receipts { horizon: 1_799_999_900, next_log: 2, until: 151 }),
        },
        vector: VersionVector { next_log: 6, logs: [(2, 17)].into() },
        owners: [(
            2,
            Owner {
                oldest_seen: 36,
                open_from: 1_799_999_996,
                clock: Reading { time_s: 1_799_999_998, uptime_s: 2 },
                ..Owner::new(37, Nonce(0xb2), join_request())
            },
        )]
        .into(),
        tidemark: 36,
        open_from: 1_799_999_950,
        drain_asked: 33,
        drained: 31,
        caught_up: 29,
        damaged_logs: [2].into(),
    }
}

fn manifest(bottom: File, upper: File) -> Manifest {
    let keys = KeyRange { from: b"a".to_vec(), until: Some(b"z".to_vec()) };
    Manifest {
        log_ends: Default::default(),
        recent_deletes: Default::default(),
        history: Default::default(),
        retention: Retention {
            tides: vec![Retained { what: 30, remaining_ms: 250_000 }],
            files: vec![Retained {
                what: (FileName { epoch: 2, id: Nonce(0xef) }, 4096),
                remaining_ms: 8_000,
            }],
        },
        claim: Some(Nonce(0xc1)),
        ages: Ages { quiet: Duration::from_secs(7), bottom: Duration::from_secs(600) },
        places: places(),
        terms: Default::default(),
        database: Nonce(0xdb),
        features: Features::FORMAT_4,
        generation: 12,
        epoch: 3,
        compactor: "compactor-0".into(),
        compactor_program: Features(9).into(),
        opened: true,
        settings: settings(),
        header: Arc::new(header(40)),
        runs: vec![
            Run {
                span: Span { after: 0, upto: 39 },
                tidemark: 35,
                keys: KeyRange::ALL,
                files: vec![bottom],
            },
            Run { span: Span { after: 39, upto: 40 }, tidemark: 36, keys, files: vec![upper] },
        ],
    }
}

fn file(id: u64, options: SstOptions, rows: impl Iterator<Item = (RowKey, Row)>) -> (File, Bytes) {
    let name = FileName { epoch: 3, id: Nonce(id) };
    let mut writer = SstWriter::new(ObjectKey::File(name), options);
    rows.for_each(|(key, row)| writer.push(key.as_bytes(), &row));
    File::encode(name, writer).unwrap()
}

fn value_only_row(number: i128) -> (RowKey, Row) {
    let mut tags = vec!["fragile".into(), "größer".into()];
    tags.extend((0..12).filter(|_| number == 5).map(|n| format!("pallet-{n}").into()));
    let row = RowValue {
        table: "shipments".into(),
        key: format!("S{number}").into(),
        registers: [("route".into(), Json::of(&["LON", "SYD"]).unwrap())].into(),
        counters: [("scans".into(), -(number << 70))].into(),
        sets: [("tags".into(), tags)].into(),
        ..RowValue::default()
    };
    (row.check().unwrap(), row.into())
}

/// Every kind of change, from writes that have and have not seen the tide before.
fn writes() -> [Write; 3] {
    let op = |key, change| Op { row: RowKey::new("shipments", key).unwrap(), change };
    let changes = |status: &str| {
        [
            Change::Set { field: "status".into(), value: Json::of(&status).unwrap() },
            Change::Unset { field: "route".into() },
            Change::Incr { field: "scans".into(), by: -2 },
            Change::Add { field: "tags".into(), member: status.into() },
            Change::Remove { field: "tags".into(), member: "fragile".into() },
        ]
    };
    let write = |seen, status| {
        let ops = changes(status).map(|change| op("S1", change)).into();
        let plus = [(2, 14), (4, 300)].map(|(log, seq)| Position { log, seq });
        let past = plus.into_iter().fold(Past::of_tides(seen), Past::with);
        Write {
            past,
            seq: 17,
            checked: 39,
            order: tidemark_crdt::Order::of_tie(6),
            ..Write::new(seen, 1_800_000_000_000 + seen, ops)
        }
    };
    let delete =
        Write { ops: vec![op("S2", Change::Delete)], needs_only_tides: true, ..write(39, "") };
    [write(37, "booked"), write(39, "loaded"), delete]
}
