//! A sealer misses the place `c`, the writer misses `a`, and `b` forgets.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use tidemark_bucket::format::{Manifest, PlaceInfo, Seal, Segment};
use tidemark_bucket::{Bucket, Env, Error, Nonce};
use tidemark_crdt::Position;
use tokio::time::{Instant, timeout};

use super::*;
use crate::{Filled, Verdict};

const AT: Position = Position { log: 1, seq: 1 };
const SEGMENT: ObjectKey = ObjectKey::Segment(AT);
const TIDE: ObjectKey = ObjectKey::Tide(Nonce(2), 1);

struct Database {
    manifest: Manifest,
    stores: [InMemory; 3],
}

impl Database {
    async fn new() -> Self {
        let places = ["a=s3://a", "b=s3://b", "c=s3://c"].map(|it| it.parse().unwrap()).into();
        let manifest = Manifest::new(Nonce(1), Nonce(2), Default::default()).in_quorum(places);
        let database = Self { manifest, stores: Default::default() };
        assert!(database.process_without("").begin_marks(Subset::ALL).await.unwrap());
        database
    }

    fn process_without(&self, missed: &str) -> Quorum {
        let connect = |place: &PlaceInfo| {
            let index = self.manifest.places.quorum.iter().position(|it| it == place).unwrap();
            Ok(match place.name == missed {
                true => Bucket::unusable(Error::Unreachable("it is down".into()), Env::system(0)),
                false => Bucket::new(Arc::new(self.stores[index].clone()), Env::system(0)),
            })
        };
        Quorum::connect(&self.manifest, 1, connect).unwrap()
    }

    fn entry(&self) -> Bytes {
        Segment::empty(self.manifest.header.id()).encode(AT)
    }

    async fn empty_b(&self) {
        for object in self.stores[1].list(None).try_collect::<Vec<_>>().await.unwrap() {
            self.stores[1].delete(&object.location).await.unwrap();
        }
    }

    /// What becomes of the `writer`'s entry within a minute.
    async fn fill(&self, writer: &Quorum, key: ObjectKey) -> Option<Filled> {
        let filled = writer.fill_slot(key, self.entry(), Subset::ALL, || ());
        timeout(Duration::from_secs(60), filled).await.ok()
    }
}

/// Runs `sealing` while the `writer` keeps its leases.
async fn seal_beside(writer: &Quorum, sealing: impl Future<Output = Result<Verdict<Segment>>>) {
    let [_, b, c] = writer.places() else { unreachable!() };
    let verdict = b.with_lease(c.with_lease(async {
        sleep(LEASE).await;
        sealing.await
    }));
    assert!(matches!(verdict.await, Ok(Verdict::Sealed)));
}

#[tokio::test(start_paused = true)]
async fn no_lease_outlasts_the_end_of_its_log_or_term() {
    for key in [SEGMENT, TIDE] {
        let database = Database::new().await;
        let [sealer, writer] = ["c", "a"].map(|it| database.process_without(it));
        seal_beside(&writer, sealer.seal_slot(key, Seal::FINAL)).await;
        database.empty_b().await;
        assert_ne!(database.fill(&writer, key).await, Some(Filled::Stored), "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_lease_from_just_before_the_fence_outlasts_it() {
    let database = Database::new().await;
    let [sealer, writer] = ["c", "a"].map(|it| database.process_without(it));
    writer.confirm_sound(Subset::from_iter([1, 2])).await.unwrap();
    let began = Instant::now();
    sealer.seal_slot::<Segment>(SEGMENT, Seal::FINAL).await.unwrap();
    database.empty_b().await;
    assert!(began.elapsed() > 2 * LEASE, "the sealer's timer may run twice as fast");
    assert_eq!(database.fill(&writer, SEGMENT).await, None);
}

#[tokio::test(start_paused = true)]
async fn seals_that_another_has_left_end_a_log_only_with_a_fence() {
    let database = Database::new().await;
    let [sealer, writer] = ["c", "a"].map(|it| database.process_without(it));
    for place in &sealer.places()[..2] {
        place.bucket().put(SEGMENT, Seal::FINAL.encode(SEGMENT)).await.unwrap();
    }
    seal_beside(&writer, sealer.read_end(SEGMENT)).await;
    database.empty_b().await;
    assert_ne!(database.fill(&writer, SEGMENT).await, Some(Filled::Stored));
}

#[tokio::test(start_paused = true)]
async fn a_fence_stops_the_writer_although_the_place_has_lost_its_seal() {
    let database = Database::new().await;
    let [sealer, writer] = ["c", "a"].map(|it| database.process_without(it));
    sealer.seal_slot::<Segment>(SEGMENT, Seal::FINAL).await.unwrap();
    sealer.own().bucket().delete(&[SEGMENT]).await.unwrap();
    assert_eq!(database.fill(&writer, SEGMENT).await, Some(Filled::Sealed(Seal::FINAL)));
    let of_another_log = ObjectKey::Segment(Position { log: 2, ..AT });
    assert_eq!(database.fill(&writer, of_another_log).await, Some(Filled::Stored));
}

#[tokio::test(start_paused = true)]
async fn a_check_from_before_a_place_was_emptied_shows_no_absence() {
    let database = Database::new().await;
    let [reader, writer] = ["c", "a"].map(|it| database.process_without(it));
    assert!(matches!(reader.read_slot::<Segment>(SEGMENT).await, Ok(Verdict::Free)));
    assert_eq!(database.fill(&writer, SEGMENT).await, Some(Filled::Stored));
    database.empty_b().await;
    assert!(reader.read_slot::<Segment>(SEGMENT).await.is_err());
    assert!(reader.seal_slot::<Segment>(SEGMENT, Seal::FINAL).await.is_err());
    assert!(reader.last_accepted().await.is_err());
    assert!(reader.own().bucket().manifest().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_while_all_places_answer() {
    let (database, began) = (Database::new().await, Instant::now());
    let process = database.process_without("");
    assert_eq!(database.fill(&process, TIDE).await, Some(Filled::Stored));
    process.seal_slot::<Segment>(SEGMENT, Seal::FINAL).await.unwrap();
    assert!(began.elapsed() < WAIT_STEP);
}

#[tokio::test(start_paused = true)]
async fn a_vote_that_was_rolled_back_chooses_no_manifest() {
    let database = Database::new().await;
    let [newer, older] = ["c", "a"].map(|it| database.process_without(it));
    let promise = async |it: &Quorum| {
        it.promise(it.read_votes().await.unwrap(), u8::MAX, |_| true).await.unwrap().unwrap()
    };
    let old_promise = promise(&older).await;
    let (b, mut old_votes) = (older.own().bucket(), Vec::new());
    for key in ObjectKey::Vote(0).with_twin() {
        old_votes.push((key, b.get(key).await.unwrap().unwrap()));
    }
    assert!(newer.choose(promise(&newer).await, |_| None).await.unwrap().is_some());
    database.empty_b().await;
    for (key, bytes) in old_votes {
        b.put(key, bytes).await.unwrap();
    }
    let change = |it: &Manifest| Some(Manifest { generation: it.generation + 1, ..it.clone() });
    assert!(!matches!(older.choose(old_promise, change).await, Ok(Some(_))));
}
