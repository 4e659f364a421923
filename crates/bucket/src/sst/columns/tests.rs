use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use tidemark_crdt::{
    Change, CommitMode, Decision, Json, LogId, Op, Past, Position, Receipt, RowKey, Write,
    WriteKey, gather, visit_cells,
};

use super::*;
use crate::sst::Block;

const TIDE: u64 = 1000;
/// A receipt with a larger number is stored whole, and not in cells.
const MAX_SEQ_IN_CELLS: u64 = (1 << 59) - 1;

type Entries = Vec<(Vec<u8>, Vec<u8>)>;

fn encode(entries: &Entries) -> Vec<u8> {
    let (mut writer, mut out) = (ColumnsWriter::default(), Vec::new());
    entries.iter().for_each(|(key, value)| writer.push(key, value));
    writer.finish(1, &mut out);
    out
}

fn assert_round_trip(entries: &Entries) {
    let block = Block::decode_columns(&encode(entries)).unwrap();
    let decoded: Entries = block.entries().map(|(key, it)| (key.to_vec(), it.to_vec())).collect();
    assert_eq!(decoded, *entries);
    let tombstones: Vec<_> = (entries.iter())
        .filter_map(|(key, value)| Some((&key[..], Value::decode_tombstone(value).ok()??)))
        .collect();
    assert_eq!(block.tombstones(|_| true), tombstones);
    for (at, (_, value)) in entries.iter().enumerate() {
        assert_eq!(block.is_only_tombstone(at), Row::decode(value).is_ok_and(is_only_tombstone));
    }
}

/// Whether `row` equals the row that has its tombstone and three empty lists of fields.
fn is_only_tombstone(row: Row) -> bool {
    row.tombstone().is_some() && row == Row::of_tombstone(row.tombstone())
}

fn gathered(writes: &[(LogId, Write)]) -> Entries {
    let rows = gather(TIDE, writes.iter().map(|(log, write)| (*log, write)));
    rows.map(|(key, row)| (key.as_bytes().to_vec(), postcard::to_stdvec(&row).unwrap())).collect()
}

fn any_op() -> impl Strategy<Value = Op> {
    ("[ab]{1,3}(:end)?", 0..7, "[fg]", "[xy]{0,2}|.{0,150}", any::<i64>()).prop_map(
        |(key, kind, field, text, by)| {
            let (field, value, member) = (field.into(), Json::of(&text).unwrap(), text.into());
            let change = match kind {
                0 => Change::Set { field, value },
                1 => Change::Unset { field },
                2 => Change::Incr { field, by },
                3 => Change::Add { field, member },
                4 => Change::Remove { field, member },
                5 => Change::set(field, value, Some(by)),
                _ => Change::Delete,
            };
            Op { row: RowKey::new("t", &key).unwrap(), change }
        },
    )
}

/// A write whose receipt, if it has one, names a segment up to `max_seq`.
fn any_write(max_seq: u64) -> impl Strategy<Value = (LogId, Write)> {
    let log = prop_oneof![1..4u32, any::<u32>()];
    let receipt =
        prop::option::of((any::<u16>(), prop_oneof![0..1u64 << 30, 0..=max_seq], any::<u64>()));
    let seq = || prop_oneof![0..4u64, any::<u64>()];
    let plus = vec((log.clone(), seq()).prop_map(|(log, seq)| Position { log, seq }), 0..3);
    (
        log,
        (TIDE - 3..TIDE, plus, seq()),
        any::<(u64, u32)>(),
        vec(any_op(), 1..4),
        any::<bool>(),
        receipt,
    )
        .prop_map(|(log, (seen, plus, seq), (timestamp, tie), ops, is_proposal, receipt)| {
            let receipt = receipt.map(|(name, seq, checksum)| {
                let key = WriteKey::new(1_800_000_000, &format!("{name}@7")).unwrap();
                let decision = Decision::SavedAtHome(seq);
                (
                    key.receipt_row().clone(),
                    Receipt {
                        decision,
                        checksum,
                        hash: tidemark_crdt::RequestHash::Xxh3,
                        proposal: None,
                        until: None,
                    },
                )
            });
            let commit_mode = CommitMode { is_proposal, receipt, ..CommitMode::default() };
            let past = plus.into_iter().fold(Past::of_tides(seen), Past::with);
            let order = tidemark_crdt::Order { era: tie % 2, ..tidemark_crdt::Order::of_tie(tie) };
            (log, Write { past, seq, order, commit_mode, ..Write::new(seen, timestamp, ops) })
        })
}

#[test]
fn more_repeated_cells_than_the_dictionary_holds_round_trip() {
    let write = |number: u64| {
        let change = Change::Incr { field: format!("f{}", number % 400).into(), by: 1 };
        let op = Op { row: RowKey::new("t", &number.to_string()).unwrap(), change };
        (1, Write::new(TIDE - 2, number, vec![op]))
    };
    assert_round_trip(&gathered(&(0..1200).map(write).collect::<Vec<_>>()));
}

/// No writer makes such a row, but random bytes can be one. It has a field and yet no element.
#[test]
fn a_tombstone_beside_a_set_without_members_round_trips() {
    assert_round_trip(&vec![(vec![0], vec![3, 0, 0, 0, 0, 1, 0, 0, 0])]);
}

#[test]
fn a_directory_is_not_taken_for_a_row() {
    let directory = [2, 0, 0, 0, 0, 0, 0, 0, 0];
    assert!(Value::is_split(&directory));
    assert!(Row::decode(&directory).is_err() && !Row::is_only_tombstone(&directory));
}

proptest! {
    #[test]
    fn gathered_rows_are_cut_into_cells_and_round_trip(writes in vec(any_write(MAX_SEQ_IN_CELLS), 1..60)) {
        let entries = gathered(&writes);
        assert_round_trip(&entries);
        for (_, row) in &entries {
            prop_assert_eq!(visit_cells(row, |_, _| {}), Ok(()));
            let row = Row::decode(row).unwrap();
            let has_no_element = row.tombstone().is_some() && row.clone().into_elements().count() == 0;
            prop_assert_eq!(is_only_tombstone(row), has_no_element);
        }
    }

    #[test]
    fn receipts_with_any_number_round_trip(writes in vec(any_write(u64::MAX), 1..60)) {
        assert_round_trip(&gathered(&writes));
    }

    #[test]
    fn values_that_are_not_rows_round_trip(
        entries in btree_map(vec(0..3u8, 1..9), vec(prop_oneof![0..3u8, any::<u8>()], 0..24), 1..40),
    ) {
        assert_round_trip(&entries.into_iter().collect());
    }

    #[test]
    fn no_change_to_a_block_makes_a_reader_panic(
        writes in vec(any_write(u64::MAX), 1..6),
        edits in vec(any::<(prop::sample::Index, u8)>(), 40),
    ) {
        let stored = encode(&gathered(&writes));
        for (at, byte) in edits {
            let mut damaged = stored.clone();
            *at.get_mut(&mut damaged) = byte;
            if let Ok(block) = Block::decode_columns(&damaged) {
                block.entries().for_each(drop);
                block.tombstones(|_| true);
            }
        }
    }
}
