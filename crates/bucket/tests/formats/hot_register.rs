//! A register keeps one concurrent value for each segment, so it can outgrow any block.

use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Entry, SendTiming, Tide, TideHeader};
use tidemark_crdt::{Change, ElementRange, Json, Op, RowKey, Write, gather};

#[test]
fn a_register_with_over_64_mib_of_concurrent_values_is_read_back_whole() {
    let (key, header) = (RowKey::new("t", "k").unwrap(), TideHeader::first(Nonce(1)));
    let change = Change::Set { field: "v".into(), value: Json::of(&"x".repeat(65_000)).unwrap() };
    let write = Write::new(1, 1, vec![Op { row: key.clone(), change }]);
    let (_, row) = gather(2, (1..=1_100).map(|log| (log, &write))).next().unwrap();
    assert!(row.memory() > 64 << 20);

    let header = TideHeader { tide: 2, ..header };
    let bytes = Tide::encode(&header, SendTiming::default(), [(&key, row.clone())].into_iter());
    let rows = Tide::decode(header.id().key(), bytes).unwrap().rows.unwrap();
    let block = rows.decode_all().unwrap().remove(0);
    let read = rows.row(&block.get(key.as_bytes()).unwrap(), &ElementRange::ALL).unwrap();
    assert!(read == row);
}
