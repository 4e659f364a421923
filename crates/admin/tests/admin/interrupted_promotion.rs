//! A move of the home that is interrupted at any step, or that races with another command.

use std::time::Duration;

use object_store::memory::InMemory;
use tidemark_admin::places::{Promoted, make_quorum};
use tidemark_places::Root;
use tidemark_replica::{Pull, RequestOptions};
use tokio::time::{sleep, timeout};

use crate::quorum_places::roll_back;
use crate::three_stores::{SavedRow, Stores, place, shows, write_rows};

async fn root(stores: &Stores, index: usize) -> Root {
    Root::read(&stores.connect(&place(index).url).unwrap()).await.unwrap()
}

async fn assert_serves(stores: &Stores, index: usize, saved: &[SavedRow]) {
    let (_compactor, replica) = stores.serve(index).await;
    let strong = RequestOptions { pull: Pull::Strong, ..Default::default() };
    assert!(shows(&replica, saved.last().unwrap(), &strong).await);
    for row in saved {
        assert!(shows(&replica, row, &RequestOptions::default()).await);
    }
    assert!(!write_rows(&replica, "new", 3).await.is_empty());
}

/// The database after each step of a promotion at which it has stopped and has no home, and its rows.
async fn stopped_states() -> (Vec<Stores>, Vec<SavedRow>) {
    let stores = Stores::new().await;
    let (compactor, replica) = stores.serve(0).await;
    let saved = write_rows(&replica, "a", 3).await;
    drop((compactor, replica));
    let mut states = Vec::new();
    for interrupt_ms in (0..).step_by(20) {
        let copy = Stores(stores.0.each_ref().map(InMemory::fork));
        timeout(Duration::from_millis(interrupt_ms), copy.promote(1, false)).await.ok();
        match (root(&copy, 0).await, root(&copy, 1).await) {
            (_, Root::Home(_)) => break,
            (Root::Mirror(_), _) => states.push(copy),
            _ => {}
        }
    }
    assert!(states.len() > 3);
    (states, saved)
}

#[tokio::test(start_paused = true)]
async fn it_is_finished_although_the_mirror_has_been_emptied() {
    let (states, saved) = stopped_states().await;
    let mut asked = 0;
    for stores in &states {
        roll_back(&stores.0[1], &InMemory::new()).await;
        if let Err(error) = stores.promote(1, false).await {
            assert!(error.to_string().contains("may have been the home"), "{error}");
            assert_eq!(stores.promote(1, true).await.unwrap(), Promoted::MovedAgain(place(0)));
            asked += 1;
        }
        assert_serves(stores, 0, &saved).await;
    }
    assert!((1..states.len() / 2).contains(&asked), "{asked} of {}", states.len());
}

#[tokio::test(start_paused = true)]
async fn it_is_either_undone_or_finished_when_both_are_tried_at_once() {
    let (states, saved) = stopped_states().await;
    let mut undone = 0;
    for stores in &states {
        match tokio::join!(stores.promote(0, false), stores.promote(1, false)) {
            (Ok(Promoted::Undone(_)), Err(_)) => undone += 1,
            (Err(_), Ok(Promoted::Moved(_))) => {}
            outcomes => panic!("{outcomes:?}"),
        }
        assert_serves(stores, 2, &saved).await;
        stores.assert_intact(2).await;
    }
    assert!((1..states.len()).contains(&undone));
}

#[tokio::test(start_paused = true)]
async fn it_reports_no_success_after_a_forced_promotion_of_the_same_mirror() {
    let (states, saved) = stopped_states().await;
    let stores = &states[0];
    let cut_off = Stores([InMemory::new(), stores.0[1].fork(), InMemory::new()]);
    cut_off.promote(1, true).await.unwrap();
    let rival = async {
        sleep(Duration::from_millis(100)).await;
        roll_back(&stores.0[1], &cut_off.0[1]).await;
    };
    let error = tokio::join!(stores.promote(1, false), rival).0.unwrap_err();
    assert!(error.to_string().contains("holds another database"), "{error}");
    assert!(stores.promote(0, false).await.unwrap_err().to_string().contains("--accept-loss"));
    assert_eq!(stores.promote(0, true).await.unwrap(), Promoted::UndoneInDoubt(place(1)));
    assert_serves(stores, 0, &saved).await;
}

#[tokio::test(start_paused = true)]
async fn it_is_not_undone_unasked_after_a_forced_promotion_of_another_mirror() {
    let stores = &stopped_states().await.0[0];
    let cut_off = Stores([InMemory::new(), InMemory::new(), stores.0[2].clone()]);
    cut_off.promote(2, true).await.unwrap();
    assert!(stores.promote(0, false).await.unwrap_err().to_string().contains("another database"));
    assert!(matches!(root(stores, 0).await, Root::Mirror(_)));
}

#[tokio::test(start_paused = true)]
async fn it_is_never_undone_once_it_was_finished_without_a_commit() {
    let stores = &stopped_states().await.0[0];
    let frozen = stores.0[0].fork();
    stores.promote(1, false).await.unwrap();
    roll_back(&stores.0[0], &frozen).await;
    for accept_loss in [false, true] {
        let error = stores.promote(0, accept_loss).await.unwrap_err();
        assert!(error.to_string().contains("has been finished"), "{error}");
    }
    assert!(matches!(root(stores, 0).await, Root::Mirror(_)));
}

#[tokio::test(start_paused = true)]
async fn it_is_undone_in_doubt_if_the_mirror_shows_nothing() {
    let (states, saved) = stopped_states().await;
    let stores = &states[0];
    roll_back(&stores.0[1], &InMemory::new()).await;
    assert_eq!(stores.promote(0, false).await.unwrap(), Promoted::UndoneInDoubt(place(1)));
    assert_serves(stores, 0, &saved).await;
}

#[tokio::test(start_paused = true)]
async fn it_is_not_repeated_over_a_new_home_that_has_lost_its_manifest_or_gone_back() {
    let stores = Stores::new().await;
    write_rows(&stores.serve(0).await.1, "a", 3).await;
    let as_mirror = stores.0[1].fork();
    stores.promote(1, false).await.unwrap();
    write_rows(&stores.serve(1).await.1, "b", 3).await;
    let london = stores.connect(&place(1).url).unwrap();
    london.delete(&[tidemark_bucket::ObjectKey::Manifest]).await.unwrap();
    assert!(stores.promote(1, true).await.unwrap_err().to_string().contains("tidemark repair"));
    roll_back(&stores.0[1], &as_mirror).await;
    assert!(
        stores.promote(1, false).await.unwrap_err().to_string().contains("may have been the home")
    );
}

#[tokio::test(start_paused = true)]
async fn it_is_not_taken_for_a_rollback_of_the_new_home() {
    for stores in &stopped_states().await.0 {
        let error = stores.promote(2, true).await.unwrap_err();
        assert!(error.to_string().contains("the home is moving to"), "{error}");
    }
    let stores = Stores::new().await;
    write_rows(&stores.serve(0).await.1, "a", 3).await;
    let as_mirror = stores.0[1].fork();
    stores.promote(1, false).await.unwrap();
    roll_back(&stores.0[1], &as_mirror).await;
    assert!(matches!(stores.promote(2, false).await, Ok(Promoted::WouldLose(_))));
    assert!(matches!(stores.promote(2, true).await, Ok(Promoted::Forced(_))));
}

#[tokio::test(start_paused = true)]
async fn of_a_promotion_and_a_move_to_a_quorum_exactly_one_takes_effect() {
    for delay_ms in (0..1000).step_by(50) {
        let stores = Stores::new().await;
        let (compactor, replica) = stores.serve(0).await;
        let saved = write_rows(&replica, "a", 1).await;
        let places = stores.find(0).await.unwrap();
        let promotion = async {
            sleep(Duration::from_millis(delay_ms)).await;
            stores.promote(1, false).await
        };
        let quorum = async {
            sleep(Duration::from_millis(400)).await;
            make_quorum(&places, &()).await
        };
        let outcomes = tokio::join!(promotion, quorum);
        assert!(outcomes.0.is_ok() != outcomes.1.is_ok(), "{delay_ms}: {outcomes:?}");
        drop((compactor, replica));
        assert_serves(&stores, 0, &saved).await;
    }
}
