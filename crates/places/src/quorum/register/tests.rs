use std::collections::BTreeMap;

use futures::future::join_all;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_bucket::format::{Mark, PlaceInfo, Term};
use tidemark_bucket::{Env, ListId, Nonce};
use tokio::time::sleep;

use super::*;
use crate::Subset;

const VOTE: ObjectKey = ObjectKey::Vote(0);

struct Database {
    first: Manifest,
    stores: BTreeMap<String, InMemory>,
}

impl Database {
    async fn new() -> Self {
        let places = ["a=s3://a", "b=s3://b", "c=s3://c"].map(|it| it.parse().unwrap()).into();
        let first = Manifest::new(Nonce(1), Nonce(2), Default::default()).in_quorum(places);
        let stores = ["a", "b", "c"].map(|name| (name.into(), InMemory::new())).into();
        let database = Self { first, stores };
        let quorum = database.connect("").await;
        quorum.begin_marks(Subset::ALL).await.unwrap();
        for place in quorum.places() {
            place.bucket().put(ObjectKey::Manifest, database.first.encode()).await.unwrap();
            // This is for the list of `choose_move`, whose new place never answers.
            let list = ListId { version: 1, nonce: Nonce(0) };
            let mark = Mark { place: place.index(), counters: vec![1; 3], ..Mark::default() };
            for key in ObjectKey::Mark(list).with_twin() {
                place.bucket().put(key, mark.encode(list)).await.unwrap();
            }
        }
        database
    }

    /// A new process, whose requests to the place `down` hang.
    async fn connect(&self, down: &str) -> Quorum {
        self.connect_with(|name| if name == down { 1 << 30 } else { 50 }).await
    }

    async fn connect_with(&self, round_trip_ms: impl Fn(&str) -> u64) -> Quorum {
        let connect = |place: &PlaceInfo| {
            let wait = Duration::from_millis(round_trip_ms(&place.name));
            let config = ThrottleConfig {
                wait_get_per_call: wait,
                wait_put_per_call: wait,
                ..<_>::default()
            };
            let store = ThrottledStore::new(self.stores[&place.name].clone(), config);
            Ok(Bucket::new(Arc::new(store) as Arc<dyn ObjectStore>, Env::system(0)))
        };
        let quorum = Quorum::connect(&self.first, 0, connect).unwrap();
        quorum.own().bucket().manifest().await.ok();
        quorum
    }
}

/// Adds `letter` to the compactor's name, unless a swap with an unknown outcome has done so.
async fn append(quorum: &Quorum, letter: char) -> String {
    let bucket = quorum.own().bucket();
    loop {
        let old = bucket.manifest().await.unwrap();
        if old.value.compactor.contains(letter) {
            return old.value.compactor.clone();
        }
        let compactor = format!("{}{letter}", old.value.compactor);
        let new = Manifest { compactor, ..Manifest::clone(&old.value) };
        bucket.swap_manifest(&old, new).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn rivals_that_each_miss_another_place_all_finish_and_lose_no_change() {
    let database = Database::new().await;
    let process = async |(letter, down)| append(&database.connect(down).await, letter).await;
    let seen = join_all(('p'..='x').zip(["a", "b", "c"].into_iter().cycle()).map(process)).await;
    let last = append(&database.connect("").await, 'z').await;
    assert!(last.len() == 10 && seen.iter().all(|name| last.starts_with(name)), "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn a_swap_whose_condition_fails_publishes_what_a_dead_winner_has_chosen() {
    let database = Database::new().await;
    let winner = database.connect("c").await;
    let promise =
        winner.promise(winner.read_votes().await.unwrap(), 0, |_| true).await.unwrap().unwrap();
    let change =
        |it: &Manifest| Some(Manifest { generation: 1, compactor: "w".into(), ..it.clone() });
    winner.choose(promise, change).await.unwrap().unwrap();
    assert_eq!(append(&database.connect("a").await, 'x').await, "wx");
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_keeps_the_takeover_that_came_after_it_was_made() {
    let database = Database::new().await;
    let (compactor, standby) = (database.connect("").await, database.connect("").await);
    let old = compactor.own().bucket().manifest().await.unwrap();
    let promise =
        standby.promise(standby.read_votes().await.unwrap(), 1, |_| true).await.unwrap().unwrap();
    let term = Term { id: Nonce(3), first: 2, version: 0, home: 0 };
    standby.choose(promise, |it| it.with_term(Nonce(2), term)).await.unwrap().unwrap();
    let new = Manifest::clone(&old.value);
    let swapped = compactor.own().bucket().swap_manifest(&old, new).await.unwrap().unwrap().value;
    assert_eq!((swapped.rank(), swapped.terms.last()), ((1, 1), Some(&term)));
}

async fn promise(quorum: &Quorum) -> Promise {
    quorum.promise(quorum.read_votes().await.unwrap(), 2, |_| true).await.unwrap().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_swap_chooses_nothing_once_a_higher_ballot_is_promised() {
    let database = Database::new().await;
    let (paused, rival) = (database.connect("").await, database.connect("").await);
    let (old, _) = (promise(&paused).await, promise(&rival).await);
    assert_eq!(paused.choose(old, |_| None).await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn only_the_first_takeover_ends_a_term() {
    let quorum = Database::new().await.connect("").await;
    for id in [3, 4].map(Nonce) {
        let term = Term { id, first: 2, version: 0, home: 0 };
        let takeover = quorum.choose(promise(&quorum).await, |it| it.with_term(Nonce(2), term));
        assert_eq!(takeover.await.unwrap().unwrap().terms.last_id(), Nonce(3));
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_generation_that_was_never_chosen_does_not_undo_a_takeover() {
    let database = Database::new().await;
    let (standby, next) = (database.connect("c").await, database.connect("").await);
    let promised = Ballot { round: 1, priority: 0, nonce: 0 };
    let snapshot = Manifest { generation: 1, ..database.first.clone() };
    let vote = Vote { promised, accepted: Some((promised, snapshot.into())) };
    next.places()[2].bucket().put(VOTE, vote.encode(VOTE)).await.unwrap();

    let term = Term { id: Nonce(3), first: 2, version: 0, home: 0 };
    let takeover = standby.choose(promise(&standby).await, |it| it.with_term(Nonce(2), term));
    let chosen = takeover.await.unwrap().unwrap();
    assert_eq!(promise(&next).await.found, chosen);
}

#[tokio::test(start_paused = true)]
async fn one_place_may_forget_or_damage_its_vote_and_manifest_and_gets_them_back() {
    let database = Database::new().await;
    append(&database.connect("c").await, 'x').await;
    let quorum = database.connect("").await;
    let forgetful = quorum.own().bucket();
    forgetful.delete(&[VOTE, ObjectKey::Manifest]).await.unwrap();
    assert_eq!(append(&database.connect("").await, 'y').await, "xy");
    sleep(Duration::from_secs(1)).await;
    for key in [VOTE, ObjectKey::Manifest] {
        forgetful.put(key, "damaged".into()).await.unwrap();
    }
    assert_eq!(append(&database.connect("").await, 'z').await, "xyz");
    sleep(Duration::from_secs(1)).await;
    assert_eq!(append(&database.connect("b").await, 'w').await, "xyzw");
}

#[tokio::test(start_paused = true)]
async fn a_lost_or_damaged_vote_costs_nothing_while_its_other_holder_is_down() {
    for (key, is_lost) in VOTE.with_twin().into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let database = Database::new().await;
        let winner = database.connect("c").await;
        let change = |old: &Manifest| Some(Manifest { generation: 1, ..renamed(old)? });
        winner.choose(promise(&winner).await, change).await.unwrap().unwrap();
        match is_lost {
            true => winner.own().bucket().delete(&[key]).await.unwrap(),
            false => winner.own().bucket().put(key, "damaged".into()).await.unwrap(),
        }
        assert_eq!(promise(&database.connect("b").await).await.found.compactor, "stale");
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_swap_is_not_accepted_by_a_place_that_has_forgotten_a_higher_promise() {
    let database = Database::new().await;
    let (paused, rival) = (database.connect("").await, database.connect("b").await);
    let (old, _) = (promise(&paused).await, promise(&rival).await);
    paused.own().bucket().delete(&VOTE.with_twin()).await.unwrap();
    assert_eq!(paused.choose(old, renamed).await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn a_vote_that_is_lost_after_its_promise_follows_its_twin() {
    let database = Database::new().await;
    let quorum = database.connect("").await;
    let promised = promise(&quorum).await;
    for place in quorum.places() {
        place.bucket().delete(&[VOTE]).await.unwrap();
    }
    let change = |old: &Manifest| Some(Manifest { generation: 1, ..renamed(old)? });
    assert!(quorum.choose(promised, change).await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_process_halts_if_the_votes_of_all_places_have_gone_back() {
    let database = Database::new().await;
    let quorum = database.connect("").await;
    append(&quorum, 'x').await;
    let old = quorum.own().bucket().get(VOTE).await.unwrap().unwrap();
    append(&quorum, 'y').await;
    sleep(Duration::from_secs(1)).await;
    for (index, place) in quorum.places().iter().enumerate() {
        for key in VOTE.with_twin() {
            place.bucket().put(key, old.clone()).await.unwrap();
        }
        assert_eq!(quorum.check_votes().await.is_err(), index == 2);
    }
    assert!(quorum.own().bucket().check_not_halted().is_err());
}

#[tokio::test(start_paused = true)]
async fn a_promise_that_needs_several_round_trips_does_not_make_its_place_silent() {
    let database = Database::new().await;
    let late = database.connect_with(|name| if name == "c" { 400 } else { 50 }).await;
    let stale = late.read_votes().await.unwrap();
    append(&database.connect("b").await, 'x').await;
    late.own().bucket().delete(&[VOTE]).await.unwrap();
    let promise = late.promise(stale, 2, |_| true).await.unwrap().unwrap();
    assert_eq!(promise.found.compactor, "x");
}

/// Chooses a move that replaces the place `c`, and publishes it nowhere.
async fn choose_move(quorum: &Quorum) -> Arc<Manifest> {
    let promise = quorum.promise(quorum.read_votes().await.unwrap(), 0, |_| true).await.unwrap();
    let change = |old: &Manifest| {
        let mut new = Manifest { generation: old.generation + 1, ..old.clone() };
        let list = ["a=s3://a", "b=s3://b", "d=s3://d"].map(|it| it.parse().unwrap()).into();
        new.begin_move(&new.places.moving_to(list, Nonce(0)));
        Some(new)
    };
    quorum.choose(promise.unwrap(), change).await.unwrap().unwrap()
}

fn renamed(old: &Manifest) -> Option<Manifest> {
    Some(Manifest { compactor: "stale".into(), ..old.clone() })
}

#[tokio::test(start_paused = true)]
async fn the_old_votes_choose_nothing_after_a_move() {
    let database = Database::new().await;
    let stale = database.connect("").await;
    let moved = choose_move(&database.connect("").await).await;
    assert_eq!(stale.amend(renamed).await.unwrap(), None);
    assert_eq!(stale.known_manifest().unwrap(), moved);
}

#[tokio::test(start_paused = true)]
async fn the_old_places_publish_a_move_before_the_new_ones_choose_anything() {
    let database = Database::new().await;
    let mover = database.connect("").await;
    let (moved, new) = (choose_move(&mover).await, mover.newest());
    new.promise(new.read_votes().await.unwrap(), 0, |_| true).await.unwrap().unwrap();
    assert_eq!(database.connect("a").await.known_manifest().unwrap(), moved);
}

#[tokio::test(start_paused = true)]
async fn closed_votes_stop_a_stale_swap_although_the_place_that_left_has_forgotten() {
    let database = Database::new().await;
    let (stale, closer) = (database.connect("a").await, database.connect("").await);
    let moved = choose_move(&database.connect("b").await).await;
    closer.close_votes(&moved).await.unwrap();
    closer.places()[2].bucket().delete(&[VOTE]).await.unwrap();
    assert_eq!(stale.amend(renamed).await.unwrap(), None);
}
