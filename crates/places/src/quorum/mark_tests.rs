//! Tests of the marks: which places are sound, and what becomes of one that is not.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use tidemark_bucket::format::{Mark, PlaceInfo, Segment};
use tidemark_bucket::{Error, Nonce, Prefix};
use tidemark_crdt::Position;
use tokio::time::{sleep, timeout};

use super::*;

const AT: Position = Position { log: 1, seq: 1 };
const KEY: ObjectKey = ObjectKey::Segment(AT);
const NAMES: [&str; 3] = ["a", "b", "c"];

struct Database {
    first: Manifest,
    stores: [InMemory; 3],
}

impl Database {
    async fn without_marks() -> Self {
        let places = NAMES.map(|it| format!("{it}=s3://{it}").parse().unwrap()).into();
        let first = Manifest::new(Nonce(1), Nonce(2), Default::default()).in_quorum(places);
        let database = Self { first, stores: Default::default() };
        for index in 0..3 {
            database.direct(index).put(ObjectKey::Manifest, database.first.encode()).await.unwrap();
        }
        database
    }

    async fn new() -> Self {
        let database = Self::without_marks().await;
        assert!(database.connect().begin_marks(Subset::ALL).await.unwrap());
        database
    }

    fn direct(&self, index: usize) -> Bucket {
        Bucket::new(Arc::new(self.stores[index].clone()), Env::system(0)).for_database(Nonce(1))
    }

    /// A process that has just started.
    fn connect(&self) -> Quorum {
        let index_of = |place: &PlaceInfo| NAMES.iter().position(|&it| it == place.name).unwrap();
        Quorum::connect(&self.first, 0, |place| Ok(self.direct(index_of(place)))).unwrap()
    }

    /// A process that cannot reach the place at `down`.
    fn connect_without(&self, down: usize) -> Quorum {
        let connect = |place: &PlaceInfo| match NAMES.iter().position(|&it| it == place.name) {
            Some(index) if index != down => Ok(self.direct(index)),
            _ => Ok(Bucket::unusable(Error::Unreachable("it is down".into()), Env::system(0))),
        };
        Quorum::connect(&self.first, 0, connect).unwrap()
    }

    async fn mark(&self, index: usize) -> Bytes {
        self.direct(index).get(ObjectKey::Mark(self.first.places.id())).await.unwrap().unwrap()
    }

    async fn put_back(&self, index: usize, mark: &Bytes) {
        for key in ObjectKey::Mark(self.first.places.id()).with_twin() {
            self.direct(index).put(key, mark.clone()).await.unwrap();
        }
    }

    async fn empty(&self, index: usize) {
        let store = &self.stores[index];
        let paths = store.list(None).map_ok(|it| it.location).boxed();
        store.delete_stream(paths).try_collect::<Vec<_>>().await.unwrap();
    }

    async fn unsound(&self) -> Vec<usize> {
        self.connect().unfit_places().await.unwrap().into_keys().collect()
    }

    fn segment(&self) -> Bytes {
        Segment::empty(self.first.header.id()).encode(AT)
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_in_order_of_key_takes_both_marks_first() {
    let database = Database::new().await;
    let quorum = database.connect();
    quorum.fill_slot(KEY, database.segment(), Subset::ALL, || ()).await;
    quorum.amend(|_| None).await.unwrap();
    let first = database.stores[0].list(None).take(2).map_ok(|it| it.location.to_string());
    let expected = quorum.mark_key().with_twin().map(|it| it.stored_name(Nonce(1)));
    assert_eq!(first.try_collect::<Vec<_>>().await.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn no_late_put_and_no_repeated_start_makes_an_emptied_place_sound() {
    let database = Database::new().await;
    let (quorum, list) = (database.connect(), database.first.places.id());
    database.empty(0).await;
    assert!(!quorum.begin_marks(Subset::ALL).await.unwrap());
    assert!(quorum.own().update_mark(|mark| mark.raise(0, 9)).await.is_err());
    assert_eq!(database.direct(0).list(Prefix::Copies, 1).await.unwrap(), []);
    for counter in [0, 1] {
        let late = Mark { counters: vec![counter], ..Mark::default() };
        database.direct(0).put(quorum.mark_key(), late.encode(list)).await.unwrap();
        assert_eq!(database.unsound().await, [0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_another_place_is_not_sound() {
    let database = Database::new().await;
    for object in database.stores[1].list(None).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = database.stores[1].get(&object.location).await.unwrap().bytes().await.unwrap();
        database.stores[0].put(&object.location, bytes.into()).await.unwrap();
    }
    assert_eq!(database.unsound().await, [0]);
}

#[tokio::test(start_paused = true)]
async fn an_unsound_place_gives_what_it_has_but_denies_and_takes_nothing() {
    let database = Database::new().await;
    database.direct(0).delete(&database.connect().mark_key().with_twin()).await.unwrap();
    let quorum = database.connect();
    let place = quorum.own().bucket();
    assert!(place.get(ObjectKey::Manifest).await.unwrap().is_some());
    assert!(place.get(KEY).await.is_err() && place.head(KEY).await.is_err());
    assert!(place.list(Prefix::Logs, 1).await.is_err());
    assert!(place.put(KEY, database.segment()).await.is_err());
    assert!(place.create_or_get(KEY, &database.segment()).await.is_err());
    assert!(place.delete(&[ObjectKey::Manifest]).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_place_that_has_lost_one_mark_or_both_is_replaced_and_never_counts_in_the_old_list() {
    for lost in [1, 2] {
        let database = Database::new().await;
        let (old, mut nonce) = (database.connect(), Nonce(7));
        assert_eq!(old.look_after_places().await.unwrap(), Upkeep::Done);
        database.direct(0).delete(&old.mark_key().with_twin()[..lost]).await.unwrap();
        assert_eq!(old.look_after_places().await.unwrap(), Upkeep::NeedsReplacement);
        assert_eq!(old.begin_replacement(&mut nonce).await.unwrap(), Upkeep::HasEndedEpoch);

        let published = database.direct(1).published_manifest().await.unwrap().unwrap();
        assert!(published.places.is_replacing() && published.places.nonce == nonce);
        assert!(old.newest().are_all_sound().await.unwrap());
        assert_eq!(old.own().check_mark().await.is_ok(), lost == 1);
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_replaced_without_a_sound_majority() {
    let database = Database::new().await;
    database.empty(0).await;
    database.empty(1).await;
    assert!(database.connect().begin_replacement(&mut Nonce(7)).await.is_err());
    assert_eq!(database.stores[0].list(None).count().await, 0);
}

#[tokio::test(start_paused = true)]
async fn the_upgrade_gives_no_mark_to_an_emptied_place_and_can_be_repeated() {
    let database = Database::without_marks().await;
    assert_eq!(database.unsound().await, [0, 1, 2]);
    database.empty(2).await;
    for _ in 0..2 {
        database.connect().upgrade_marks().await.unwrap();
        assert_eq!(database.unsound().await, [2]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_upgrade_gives_no_mark_to_a_place_whose_old_counter_has_gone_back() {
    let database = Database::without_marks().await;
    for (index, counters) in [[5, 4, 4], [1, 2, 1], [4, 4, 5]].into_iter().enumerate() {
        let bytes = Mark::encode_format_4(0, counters);
        database.direct(index).put(ObjectKey::Continuity(0), bytes).await.unwrap();
    }
    database.connect().upgrade_marks().await.unwrap();
    assert_eq!(database.unsound().await, [1]);
}

#[tokio::test(start_paused = true)]
async fn a_place_that_has_gone_back_since_an_unfinished_upgrade_loses_its_mark() {
    let database = Database::without_marks().await;
    database.connect().upgrade_marks().await.unwrap();
    for (index, counters) in [[5, 4, 4], [1, 2, 1], [4, 4, 5]].into_iter().enumerate() {
        let bytes = Mark::encode_format_4(0, counters);
        database.direct(index).put(ObjectKey::Continuity(0), bytes).await.unwrap();
    }
    database.connect().upgrade_marks().await.unwrap();
    assert_eq!(database.unsound().await, [1]);
}

#[tokio::test(start_paused = true)]
async fn the_upgrade_does_without_one_place_which_is_replaced_when_it_answers() {
    let database = Database::without_marks().await;
    let without = |down: &'static [&str]| {
        let connect = |place: &PlaceInfo| match NAMES.iter().position(|&it| it == place.name) {
            Some(index) if !down.contains(&NAMES[index]) => Ok(database.direct(index)),
            _ => Ok(Bucket::unusable(Error::Unreachable("it is down".into()), Env::system(0))),
        };
        Quorum::connect(&database.first, 0, connect).unwrap()
    };
    let error = without(&["b", "c"]).upgrade_marks().await.unwrap_err();
    assert!(error.to_string().contains("b and c do not answer"), "{error}");
    without(&["c"]).upgrade_marks().await.unwrap();
    assert_eq!(database.unsound().await, [2]);
    let quorum = database.connect();
    quorum.begin_replacement(&mut Nonce(7)).await.unwrap();
    assert!(quorum.newest().are_all_sound().await.unwrap());
}

async fn keep_marks(quorum: Quorum, seconds: u64) {
    timeout(Duration::from_secs(seconds), quorum.keep_marks(|| true)).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn rounds_between_two_places_show_a_rollback_and_rounds_with_the_third_do_not_hide_it() {
    let database = Database::new().await;
    keep_marks(database.connect_without(2), 5).await;
    let old = database.mark(0).await;
    keep_marks(database.connect_without(2), 5).await;
    assert_eq!(database.unsound().await, [0; 0]);
    database.put_back(0, &old).await;
    assert_eq!(database.unsound().await, [0]);

    keep_marks(database.connect_without(1), 60).await;
    assert_ne!(database.mark(0).await, old);
    assert_eq!(database.unsound().await, [0]);
    database.connect().refill_at_rest().await.unwrap();
    assert_eq!(database.unsound().await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn rounds_between_two_places_lift_no_counter_past_the_record_of_the_third() {
    let database = Database::new().await;
    let old = [database.mark(0).await, database.mark(1).await];
    keep_marks(database.connect(), 7).await;
    database.put_back(0, &old[0]).await;
    database.put_back(1, &old[1]).await;
    keep_marks(database.connect_without(2), 60).await;
    assert_eq!(database.unsound().await, [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn several_keepers_make_no_more_rounds_than_one() {
    let database = Database::new().await;
    let round = async || {
        Mark::decode(database.first.places.id(), &database.mark(0).await).unwrap().last_round()
    };
    let before = round().await;
    let keep = async |start_ms| {
        sleep(Duration::from_millis(start_ms)).await;
        keep_marks(database.connect(), 21).await;
    };
    futures::join!(keep(0), keep(0), keep(300), keep(900));
    assert_eq!(round().await - before, 10);
}

#[tokio::test(start_paused = true)]
async fn a_place_with_slow_reads_makes_no_place_seem_unsound() {
    for delay_ms in [2_200, 3_300] {
        let database = Database::new().await;
        let wait_get_per_call = Duration::from_millis(delay_ms);
        let config = ThrottleConfig { wait_get_per_call, ..ThrottleConfig::default() };
        let slow = Arc::new(ThrottledStore::new(database.stores[2].clone(), config));
        let connect = |place: &PlaceInfo| match NAMES.iter().position(|&it| it == place.name) {
            Some(2) => Ok(Bucket::new(slow.clone(), Env::system(0)).for_database(Nonce(1))),
            index => Ok(database.direct(index.unwrap())),
        };
        let quorum = Quorum::connect(&database.first, 0, connect).unwrap();
        let look = async {
            for _ in 0..10 {
                assert_eq!(quorum.look_after_places().await.unwrap(), Upkeep::Done);
                assert!(!quorum.places().iter().any(Place::is_unsound));
                sleep(Duration::from_millis(700)).await;
            }
        };
        futures::join!(look, keep_marks(quorum.clone(), 60), keep_marks(database.connect(), 60));
    }
}
