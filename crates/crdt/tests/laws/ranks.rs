//! What the random histories leave out of ranks: writes of several operations, and the size of a row.

use proptest::prelude::*;
use tidemark_crdt::{Change, Json, LogId, Op, Rank, Row, TideNo, Write, gather};

use crate::world::keys;

/// A rank, or a `set` without one, or an `unset`.
type Step = Option<Option<Rank>>;

/// The value of each `set` is its index.
fn write(seen: TideNo, seq: u64, steps: &[Step]) -> Write {
    let op = |(index, step): (usize, &Step)| {
        let set = |rank| Change::set("f".into(), Json::of(&index).unwrap(), rank);
        Op { row: keys()[0].clone(), change: step.map_or(Change::Unset { field: "f".into() }, set) }
    };
    Write { seq, ..Write::new(seen, seen + seq, steps.iter().enumerate().map(op).collect()) }
}

fn join(row: &mut Row, tide: TideNo, writes: &[(LogId, Write)]) {
    row.join(gather(tide, writes.iter().map(|it| (it.0, &it.1))).next().unwrap().1, 0);
}

fn shown(row: &Row) -> Option<(String, Option<Rank>)> {
    Some((row.register(&"f".into())?.as_str().into(), row.rank(&"f".into())))
}

proptest! {
    #[test]
    fn the_operations_of_one_write_are_like_writes_that_have_seen_each_other(
        steps in prop::collection::vec(prop::option::weighted(0.8, prop::option::weighted(0.7, 0..4i64)), 1..7),
    ) {
        let mut expected = Some(("0".to_owned(), Some(2)));
        for (index, step) in steps.iter().enumerate() {
            let held = expected.as_ref().and_then(|it| it.1);
            if step.flatten().is_none_or(|rank| Some(rank) >= held) {
                expected = step.map(|rank| (index.to_string(), rank));
            }
        }
        let mut row = Row::default();
        join(&mut row, 2, &[(1, write(1, 1, &[Some(Some(2))]))]);
        join(&mut row, 3, &[(1, write(2, 2, &steps))]);
        prop_assert_eq!(shown(&row), expected);
    }
}

#[test]
fn an_unset_spares_the_rank_of_another_write_in_its_segment() {
    let mut row = Row::default();
    let writes = [write(1, 1, &[Some(Some(7))]), write(1, 1, &[Some(Some(9)), None])];
    join(&mut row, 2, &writes.map(|it| (1, it)));
    assert_eq!(shown(&row), Some(("0".into(), Some(7))));
}

#[test]
fn a_hidden_rank_shows_again_if_an_unset_has_seen_only_the_higher_one() {
    let mut row = Row::default();
    for (tide, log, seen, step, rank) in
        [(2, 1, 1, Some(Some(9)), 9), (3, 2, 2, Some(Some(4)), 9), (4, 3, 2, None, 4)]
    {
        join(&mut row, tide, &[(log, write(seen, 1, &[step]))]);
        row.drop_stable_metadata(2, true);
        assert_eq!(row.rank(&"f".into()), Some(rank));
    }
}

#[test]
fn rising_ranks_keep_one_value_for_each_log_while_the_tidemark_stands_still() {
    let (mut row, mut sizes) = (Row::default(), Vec::new());
    for tide in 2..1000 {
        let of_log = |log| (log, write(tide - 1, tide, &[Some(Some(tide as Rank))]));
        join(&mut row, tide, &[1, 2, 3].map(of_log));
        row.drop_stable_metadata(1, true);
        let mut bytes = Vec::new();
        row.encode(&mut bytes);
        sizes.push(bytes.len());
    }
    assert!(sizes.iter().all(|&size| size < 2 * sizes[0]), "{sizes:?}");
}

#[test]
fn rising_ranks_of_proposals_keep_one_value_while_the_tidemark_stands_still() {
    let mut row = Row::default();
    for tide in 2..1000 {
        let of_log = |log| {
            let mut write = write(tide - 1, tide, &[Some(Some(tide as Rank))]);
            write.commit_mode.is_proposal = true;
            (log, write)
        };
        join(&mut row, tide, &[1, 2, 3].map(of_log));
        row.drop_stable_metadata(1, true);
        assert_eq!((row.rank(&"f".into()), row.outranked().count()), (Some(tide as Rank), 0));
    }
}

#[test]
fn a_lower_rank_stays_while_a_delete_beneath_may_overrule_the_proposal_with_the_higher_one() {
    let (mut row, mut upper) = (Row::default(), Row::default());
    let delete = Write::new(1, 0, vec![Op { row: keys()[0].clone(), change: Change::Delete }]);
    join(&mut row, 2, &[(1, Write { seq: 1, ..delete })]);
    let mut overruled = write(1, 1, &[Some(Some(9))]);
    overruled.commit_mode.is_proposal = true;
    for (tide, log, write) in [(3, 2, write(2, 1, &[Some(Some(4))])), (4, 3, overruled)] {
        upper.join(gather(tide, [(log, &write)]).next().unwrap().1, 2);
    }
    upper.drop_stable_metadata(1, false);
    row.join(upper, 0);
    assert_eq!(row.rank(&"f".into()), Some(4));
}

#[test]
fn the_stored_form_of_a_rank_does_not_change() {
    let (mut row, mut bytes, write) = (Row::default(), Vec::new(), write(1, 1, &[Some(Some(-2))]));
    assert_eq!(postcard::to_stdvec(&write.ops[0].change).unwrap(), [7, 1, b'f', 1, b'0', 3]);
    join(&mut row, 2, &[(1, write)]);
    row.drop_stable_metadata(2, true);
    row.encode(&mut bytes);
    assert_eq!(bytes, [0, 1, 1, b'f', 1, 0, 2, 1, b'0', 3, 0, 0]);
}

#[test]
fn an_unset_that_has_lost_to_a_rank_still_replaces_a_higher_one_beneath() {
    let (mut row, mut upper) = (Row::default(), Row::default());
    join(&mut row, 2, &[(1, write(1, 1, &[Some(Some(9))]))]);
    let lowering = write(2, 2, &[None, Some(Some(4))]);
    upper.join(gather(3, [(1, &lowering)]).next().unwrap().1, 2);
    upper.drop_stable_metadata(3, false);
    row.join(upper, 0);
    assert_eq!(row.rank(&"f".into()), Some(4));
}
