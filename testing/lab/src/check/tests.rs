//! Each rule on certain evidence, which allows one answer, and on uncertain evidence.

use super::Truth::{self, Maybe, No, Yes};
use super::rules::{
    CounterError, Delete, Evidence, Membership, WriteIndex, allows_member, allows_register,
    check_counter, survives_deletes,
};

/// Writes 0 and 1. Write 0 has not seen write 1.
struct TwoWrites {
    counts: [Truth; 2],
    second_saw_first: Truth,
}

impl Evidence for TwoWrites {
    fn counts(&self, write: WriteIndex) -> Truth {
        self.counts[write]
    }

    fn has_seen(&self, write: WriteIndex, other: WriteIndex) -> Truth {
        if (write, other) == (1, 0) { self.second_saw_first } else { No }
    }
}

#[test]
fn a_write_survives_only_the_deletes_that_it_has_seen() {
    let survives = |deletes: &[(Truth, Truth)]| {
        let deletes =
            deletes.iter().map(|&(is_included, was_seen)| Delete { is_included, was_seen });
        survives_deletes(deletes)
    };
    assert_eq!(survives(&[]), Yes);
    assert_eq!(survives(&[(Yes, Yes), (Maybe, Yes), (No, No)]), Yes);
    assert_eq!(survives(&[(Yes, Yes), (Maybe, No)]), Maybe);
    assert_eq!(survives(&[(Yes, Maybe)]), Maybe);
    assert_eq!(survives(&[(Yes, Maybe), (Yes, No)]), No);
}

#[test]
fn a_register_has_the_value_of_a_write_that_no_other_has_seen() {
    let allowed = |counts, second_saw_first| {
        let evidence = TwoWrites { counts, second_saw_first };
        let entries = [(0, Some('a')), (1, Some('b'))];
        [None, Some('a'), Some('b')].map(|shown| allows_register(&evidence, &entries, shown))
    };
    assert_eq!(allowed([Yes, Yes], Yes), [false, false, true]);
    assert_eq!(allowed([Yes, Yes], Maybe), [false, true, true]);
    assert_eq!(allowed([Yes, Maybe], Yes), [false, true, true]);
    assert_eq!(allowed([Yes, No], Yes), [false, true, false]);
    assert_eq!(allowed([Maybe, No], No), [true, true, false]);
}

#[test]
fn a_counter_lies_between_the_sums_that_its_increments_allow() {
    let check = |counts, shown| {
        check_counter(&TwoWrites { counts, second_saw_first: No }, &[(0, 5), (1, -2)], shown)
    };
    let out_of_range = |shown, min, max| Err(CounterError::OutOfRange { shown, min, max });
    assert_eq!(check([Yes, Yes], Some(3)), Ok(()));
    assert_eq!(check([Yes, Yes], Some(5)), out_of_range(5, 3, 3));
    assert_eq!(check([Yes, Maybe], Some(2)), out_of_range(2, 3, 5));
    assert_eq!(check([Yes, No], None), Err(CounterError::Missing));
    assert_eq!(check([Maybe, No], None), Ok(()));
    assert_eq!(check([No, No], Some(0)), Err(CounterError::NeverIncremented { shown: 0 }));
}

#[test]
fn a_member_stays_unless_a_remove_has_seen_its_add() {
    let add = Membership { adds: true, removes: false };
    let remove = Membership { adds: false, removes: true };
    let absent_or_present = |counts, second_saw_first, second| {
        let evidence = TwoWrites { counts, second_saw_first };
        [false, true].map(|is_shown| allows_member(&evidence, &[(0, add), (1, second)], is_shown))
    };
    assert_eq!(absent_or_present([Yes, Yes], Yes, remove), [true, false]);
    assert_eq!(absent_or_present([Yes, Yes], No, remove), [false, true]);
    assert_eq!(absent_or_present([Yes, Yes], Maybe, remove), [true, true]);
    assert_eq!(absent_or_present([Yes, No], Yes, remove), [false, true]);
    assert_eq!(absent_or_present([No, Yes], No, remove), [true, false]);
    let remove_and_add = Membership { adds: true, removes: true };
    assert_eq!(absent_or_present([Yes, Yes], Yes, remove_and_add), [false, true]);
}
