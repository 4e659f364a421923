//! Model-based tests of the lists against a `BTreeMap`.

use std::collections::BTreeMap;

use proptest::prelude::*;

use super::InlineList;

#[derive(Clone, Debug)]
enum Step {
    /// Inserts this many keys, spread over the whole range.
    Insert(u16),
    /// Removes this many neighbouring keys.
    Remove(u16),
    Change,
    /// Keeps one key in this many.
    Retain(u16),
    Reload,
}

/// Enough keys for a tree of three levels.
const KEYS: u16 = 4096;

fn step() -> impl Strategy<Value = (Step, u16)> {
    let count = || prop_oneof![1..4u16, 1..KEYS];
    let step = prop_oneof![
        3 => count().prop_map(Step::Insert),
        3 => count().prop_map(Step::Remove),
        1 => Just(Step::Change),
        1 => count().prop_map(Step::Retain),
        1 => Just(Step::Reload),
    ];
    (step, 0..KEYS)
}

fn items(list: &InlineList<(u16, usize)>) -> Vec<(u16, usize)> {
    let mut items = Vec::new();
    list.clone().consume(&mut |item| items.push(item));
    assert!(list.iter().eq(&items));
    assert_eq!((list.len(), list.first_from(&0)), (items.len(), items.first()));
    items
}

proptest! {
    #[test]
    fn a_list_behaves_like_a_map_and_its_clones_do_not_change(
        steps in prop::collection::vec(step(), 1..16),
    ) {
        let (mut list, mut map) = (InlineList::default(), BTreeMap::new());
        for (value, (step, key)) in steps.into_iter().enumerate() {
            let (clone, before) = (list.clone(), items(&list));
            match step {
                Step::Insert(count) => {
                    for key in (0..count).map(|n| n.wrapping_mul(2731).wrapping_add(key) % KEYS) {
                        list.insert((key, value));
                        map.insert(key, value);
                    }
                }
                Step::Remove(count) => {
                    for key in (key..key + count).map(|key| key % KEYS) {
                        list.remove(&key);
                        map.remove(&key);
                    }
                }
                Step::Change => {
                    list.get_mut(&key).into_iter().for_each(|item| item.1 = value);
                    map.entry(key).and_modify(|old| *old = value);
                }
                Step::Retain(every) => {
                    list.retain_mut(&mut |item| item.0 % every == 1);
                    map.retain(|key, _| key % every == 1);
                }
                Step::Reload => {
                    list = postcard::from_bytes(&postcard::to_stdvec(&list).unwrap()).unwrap();
                }
            }
            prop_assert_eq!(items(&list), Vec::from_iter(map.clone()));
            prop_assert_eq!(items(&clone), before);
            let next = map.range(key..).next().map(|(&key, &value)| (key, value));
            if let InlineList::List(tree) = &list {
                prop_assert_eq!(tree.first_from(&key).copied(), next);
            }
        }
    }
}
