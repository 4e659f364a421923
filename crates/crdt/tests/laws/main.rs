//! Property tests of the join: its algebraic laws, and its agreement with an oracle that keeps
//! every operation.

mod cost;
mod oracle;
mod ranks;
mod world;

use proptest::prelude::*;
use tidemark_crdt::{Change, Json, Op, Row, Tested, Text, Write, gather};
use world::{Clocks, Layer, Step, World, join_all, keys};

/// The weights of deletes, registers, counters, sets and ranks.
type Mix = [u32; 5];

/// Each history uses only a few kinds of change, so that they collide often.
fn change(mix: Mix) -> impl Strategy<Value = Change> {
    let member = || prop_oneof![Just("x"), Just("y")].prop_map(Into::into);
    let set =
        (0..1000).prop_map(|n| Change::Set { field: "f".into(), value: Json::of(&n).unwrap() });
    prop_oneof![
        mix[0] => Just(Change::Delete),
        mix[1] => prop_oneof![2 => set, 1 => Just(Change::Unset { field: "f".into() })],
        mix[2] => prop_oneof![
            3 => any::<i64>().prop_map(|by| Change::Incr { field: "f".into(), by }),
            1 => Just(Change::UnsetCounter { field: "f".into() }),
        ],
        mix[3] => prop_oneof![
            member().prop_map(|member| Change::Add { field: "f".into(), member }),
            member().prop_map(|member| Change::Remove { field: "f".into(), member }),
        ],
        mix[4] => (0..1000, -1..3i64)
            .prop_map(|(n, rank)| Change::set("f".into(), Json::of(&n).unwrap(), Some(rank))),
    ]
}

fn skew() -> impl Strategy<Value = u64> {
    prop::sample::select(vec![0, 995, 1000, 1005, 2000])
}

fn step(mix: Mix, proposals: f64) -> impl Strategy<Value = Step> {
    let row = prop_oneof![4 => Just(0), 1 => Just(1)];
    let token = prop::option::weighted(0.3, 0..3usize);
    prop_oneof![
        30 => (0..3usize, row, change(mix), prop::bool::weighted(proposals), token, any::<[bool; 2]>()).prop_map(
            |(replica, row, change, is_proposal, token_from, [waits, has_test])| {
                Step::Write { replica, row, change, is_proposal, has_test, token_from, waits }
            }
        ),
        25 => (0..3usize, 0..3usize).prop_map(|(replica, first)| Step::Stamp { replica, first }),
        30 => (0..3usize, 0..2u64).prop_map(|(replica, unsaved)| Step::Push { replica, unsaved }),
        32 => (0..3usize, 1..6usize).prop_map(|(replica, tides)| Step::Pull { replica, tides }),
        20 => ([0..4usize, 0..4, 0..4], 0..3usize)
            .prop_map(|(take, first)| Step::Gather { take, first }),
        2 => (0..3usize, skew()).prop_map(|(replica, skew)| Step::Restart { replica, skew }),
        16 => (0..9usize, 1..6usize).prop_map(|(from, count)| Step::Merge { from, count }),
    ]
}

fn history() -> impl Strategy<Value = (Clocks, Vec<Step>)> {
    let mixes = vec![
        [1, 0, 2, 0, 0],
        [1, 3, 0, 0, 0],
        [0, 1, 0, 0, 0],
        [0, 0, 0, 1, 0],
        [1, 0, 0, 4, 0],
        [1, 1, 1, 1, 0],
        [0, 0, 0, 0, 1],
        [0, 1, 0, 0, 2],
        [1, 2, 0, 0, 4],
    ];
    let steps = (prop::sample::select(mixes), prop::sample::select(vec![0.0, 0.3]))
        .prop_flat_map(|(mix, proposals)| prop::collection::vec(step(mix, proposals), 0..130));
    (([skew(), skew(), skew()], any::<bool>()), steps).prop_map(|((skews, raises), steps)| {
        // No write of format 4 has a rank.
        let is_ranked =
            |it: &Step| matches!(it, Step::Write { change: Change::SetRanked { .. }, .. });
        ((skews, raises || steps.iter().any(is_ranked)), steps)
    })
}

fn run_history((clocks, steps): (Clocks, Vec<Step>)) -> World {
    let mut world = World::new(clocks);
    steps.iter().for_each(|step| world.step(step));
    world
}

/// The first replica's value is gathered last, and has the lowest timestamp that there is.
#[test]
fn a_checked_unset_spares_a_concurrent_value_unless_that_has_lost_to_one_which_it_has_seen() {
    let write = |replica, change, is_checked| Step::Write {
        replica,
        row: 0,
        change,
        is_proposal: is_checked,
        has_test: is_checked,
        token_from: None,
        waits: false,
    };
    let set = |n| Change::Set { field: "f".into(), value: Json::of(&n).unwrap() };
    let gather = |replica| {
        let take = [0, 1, 2].map(|it| usize::from(it == replica));
        [Step::Push { replica, unsaved: 0 }, Step::Gather { take, first: 0 }]
    };
    for has_winner in [false, true] {
        let mut steps = vec![write(0, set(0), false)];
        steps.extend(has_winner.then(|| write(1, set(1), false)));
        steps.extend(gather(1));
        steps.push(Step::Pull { replica: 2, tides: 1 });
        steps.push(write(2, Change::Unset { field: "f".into() }, true));
        steps.extend([2, 0].into_iter().flat_map(gather));
        let state = run_history((([0; 3], false), steps)).quiesce();
        assert_eq!(state.rows.is_empty(), has_winner);
    }
}

#[test]
fn a_remove_that_needs_its_row_spares_a_later_add_that_has_become_stable() {
    let (row, field, member) = (keys()[0].clone(), Text::from("f"), Text::from("x"));
    let delta = |tide, seen, tested, change| {
        let mut write = Write::new(seen, 0, vec![Op { row: row.clone(), change }]);
        write.commit_mode.tested = tested;
        gather(tide, [(1, &write)]).next().unwrap().1
    };
    let remove = Change::Remove { field: field.clone(), member: member.clone() };
    let add = Change::Add { field: field.clone(), member: member.clone() };
    let mut upper = delta(3, 1, Tested::NotDeleted, remove);
    upper.join(delta(4, 3, Tested::Nothing, add), 2);
    upper.drop_stable_metadata(4, false);
    let mut state = Row::default();
    state.join(upper, 0);
    assert!(state.has_member(&field, &member));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(9000))]

    #[test]
    fn reads_match_the_oracle_after_any_gathering_and_merging((clocks, steps) in history()) {
        let mut world = World::new(clocks);
        for step in &steps {
            world.step(step);
            world.check_reads();
        }
    }

    /// So two writes are in the same order in every register.
    #[test]
    fn a_write_comes_after_all_that_it_has_seen(((skews, _), steps) in history()) {
        let world = run_history(((skews, true), steps));
        let events = Vec::from_iter(world.tides.iter().flat_map(|tide| &tide.events));
        for event in &events {
            for seen in events.iter().filter(|it| event.past.contains(&it.id)) {
                prop_assert!(seen.write.logical_time() < event.write.logical_time());
            }
        }
    }

    #[test]
    fn the_join_is_associative(history in history(), cuts: [prop::sample::Index; 3]) {
        let layers: Vec<_> = run_history(history).tides.into_iter().map(|tide| tide.layer).collect();
        let mut cuts = cuts.map(|cut| cut.index(layers.len()));
        cuts.sort_unstable();
        let [i, j, k] = cuts;
        if i < j && j < k {
            let (a, b, c) = (join_all(&layers[i..j]), join_all(&layers[j..k]), join_all(&layers[k..]));
            prop_assert_eq!(a.clone().join(&b).join(&c), a.join(&b.join(&c)));
        }
    }

    #[test]
    fn the_value_with_a_layer_on_top_is_that_of_the_join(history in history(), cut: prop::sample::Index) {
        let layers: Vec<_> = run_history(history).tides.into_iter().map(|tide| tide.layer).collect();
        if let cut @ 1.. = cut.index(layers.len()) {
            let (lower, joined) = (join_all(&layers[..cut]), join_all(&layers[..=cut]));
            for (key, upper) in layers[cut].rows.clone() {
                let shown = lower.rows.get(&key).cloned().unwrap_or_default().value_with(upper, &key);
                prop_assert_eq!(shown, joined.rows.get(&key).and_then(|row| row.value(&key)));
            }
        }
    }

    #[test]
    fn reads_do_not_depend_on_the_order_in_which_logs_are_gathered(history in history()) {
        let world = run_history(history);
        let (mut forward, mut backward) = (Vec::new(), Vec::new());
        for tide in &world.tides {
            let mut events = tide.events.clone();
            // The gatherer accepts a checked delete only as the first write to its row.
            events.sort_by_key(|it| (it.write.commit_mode.tested != Tested::Unchanged, std::cmp::Reverse(it.log)));
            forward.push(tide.layer.clone());
            backward.push(Layer::of(tide.layer.span.upto, events.iter()));
        }
        let read = |layer: Layer| keys().map(|key| layer.rows.get(&key)?.value(&key));
        prop_assert_eq!(read(join_all(&forward)), read(join_all(&backward)));
    }

    #[test]
    fn an_empty_layer_is_the_identity_and_dropping_metadata_is_idempotent(history in history(), tidemark in 0..20u64) {
        let layers: Vec<_> = run_history(history).tides.into_iter().map(|tide| tide.layer).collect();
        let state = join_all(&layers).drop_stable_metadata(tidemark);
        let empty = Layer::of(state.span.upto + 1, [].iter());
        prop_assert_eq!(&state.clone().join(&empty).rows, &state.rows);
        prop_assert_eq!(&state.clone().drop_stable_metadata(tidemark), &state);
    }

    #[test]
    fn a_quiescent_row_ends_value_only(history in history()) {
        for (key, row) in run_history(history).quiesce().rows {
            prop_assert!(row.is_value_only());
            prop_assert_eq!(Some(row.clone()), row.value(&key).map(Row::from));
        }
    }

    #[test]
    fn no_bytes_make_the_row_decoder_or_the_join_panic(
        bytes in prop::collection::vec(prop_oneof![4 => 0..3u8, 1 => any::<u8>()], 0..60),
    ) {
        if let Ok(row) = Row::decode(&bytes) {
            let mut state = row.clone();
            state.join(row, 1);
            state.drop_stable_metadata(1, true);
            state.value(&keys()[0]);
        }
    }
}
