//! The values that the fixtures were made from. Neighbouring fields differ, so a decoder that swaps
//! two of them fails.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_bucket::format::{
    Clocks, Features, File, GathererInfo, JoinRequest, Manifest, Owner, Reading, Role, Run, Seal,
    Segment, SendTiming, Settings, Signal, Tide, TideHeader, TideId,
};
use tidemark_bucket::sst::{KeyRange, SstOptions, SstWriter};
use tidemark_bucket::{FileName, Nonce, ObjectKey};
use tidemark_crdt::{
    Change, Format3Receipts, Json, KeyWindow, Op, Past, Position, Row, RowKey, RowValue, Span,
    VersionVector, Write, gather,
};

const TERM: Nonce = Nonce(0xa1);
const SEND_TIMING: SendTiming =
    SendTiming { at_ms: 123_456, gap_ms: 100, steady: true, jitter_ms: 35, pressure: 1 };

/// Each object as this version writes it, in the order of the fixtures.
pub fn encoded() -> [Bytes; 10] {
    let (position, writes) = (Position { log: 2, seq: 17 }, writes());
    let rows = |tide| gather(tide, [2, 5, 2].into_iter().zip(&writes));
    let shared = writes.iter().cloned().map(Arc::new).collect();
    let segment = Segment {
        carried: Vec::new(),
        awaited_homes: Vec::new(),
        next_places: 0,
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
    [
        manifest(bottom, upper).encode(),
        join_request().encode(Nonce(0xb2), 1_800_000_000_007),
        segment.encode(position),
        Seal::FINAL.encode(ObjectKey::Segment(Position { seq: 18, ..position })),
        Tide::encode(&header(41), SEND_TIMING, rows(41)),
        Tide::encode(&header(42), SEND_TIMING, [].into_iter()),
        Seal { successor: Nonce(0xa2) }.encode(ObjectKey::Tide(TERM, 43)),
        bottom_bytes,
        upper_bytes,
        Signal(350).encode(ObjectKey::Heartbeat(43, TERM)),
    ]
}

fn join_request() -> JoinRequest {
    JoinRequest { name: "dispatch-7".into(), region: "sydney".into(), understands: Features(3) }
}

fn header(tide: u64) -> TideHeader {
    TideHeader {
        placement: Default::default(),
        term: TERM,
        gatherer: GathererInfo {
            role: Role::Replica,
            name: "dispatch-1".into(),
            understands: Features(5),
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
    let [retire_after, snapshot_every, keep] = [61_000, 9_500, 301_000].map(Duration::from_millis);
    let keys = KeyRange { from: b"a".to_vec(), until: Some(b"z".to_vec()) };
    Manifest {
        history: Default::default(),
        retention: Default::default(),
        claim: None,
        ages: Default::default(),
        places: Default::default(),
        terms: Default::default(),
        database: Nonce(0xdb),
        features: Features::NONE,
        generation: 12,
        epoch: 3,
        compactor: "compactor-0".into(),
        compactor_understands: Features(9),
        opened: true,
        settings: Settings { retire_after, snapshot_every, keep, ..Settings::DEFAULT },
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
    let (mut file, bytes) = File::encode(name, writer).unwrap();
    // This field came with a later feature, whose fixtures are in `keyed`.
    file.meta.earliest_deadline_ms = 0;
    (file, bytes)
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
            tie: 6,
            ..Write::new(seen, 1_800_000_000_000 + seen, ops)
        }
    };
    let delete =
        Write { ops: vec![op("S2", Change::Delete)], needs_only_tides: true, ..write(39, "") };
    [write(37, "booked"), write(39, "loaded"), delete]
}
