//! A tree panics rather than fold a tide twice, or skip one.

use tidemark_crdt::TideNo;

use crate::history::{History, set};
use crate::rig::TINY;

/// Folds `tides` into a tree that ends at tide 2. Tides 3 and 5 have rows, and tide 4 has none.
async fn fold<const N: usize>(after: TideNo, tides: [TideNo; N]) {
    let mut history = History::new(TINY);
    history.change(0..1, set).await;
    for has_rows in [true, false, true] {
        if has_rows {
            history.write(0, 0, set(1));
        }
        history.cut_tide();
    }
    history.start_fold_of(after, tides);
}

#[tokio::test(start_paused = true)]
async fn the_next_tides_are_accepted() {
    fold(2, [3, 4, 5]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "folded twice")]
async fn a_tide_that_is_in_the_tree_already() {
    fold(1, [2, 3, 4, 5]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "tide 3 would be folded twice")]
async fn a_tide_that_is_given_twice() {
    fold(2, [3, 3, 4, 5]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "skipped")]
async fn the_first_tide_is_missing() {
    fold(3, [4, 5]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "tide 4 would be skipped")]
async fn an_empty_tide_in_the_middle_is_missing() {
    fold(2, [3, 5]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "skipped")]
async fn the_last_tide_is_missing() {
    fold(2, [3, 4]).await;
}
