//! When a place is down, with a real client and a scripted store.

use std::fmt;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::pending;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult,
};
use tidemark_bucket::format::PlaceInfo;
use tidemark_bucket::{Nonce, note_connected, note_queued};
use tidemark_crdt::Position;
use tokio::time::{Instant, advance, sleep};

use super::*;

/// The key of the decision, and another of the same kind.
const KEY: ObjectKey = ObjectKey::Segment(Position { log: 1, seq: 1 });
const OTHER: ObjectKey = ObjectKey::Segment(Position { log: 1, seq: 2 });
const NEVER: u64 = 1 << 30;

/// What becomes of one GET.
#[derive(Clone, Copy)]
struct Fate {
    queued_ms: u64,
    answer_ms: u64,
    is_refused: bool,
}

const SLOW: Fate = Fate { queued_ms: 0, answer_ms: 2_400, is_refused: false };
const LOST: Fate = Fate { answer_ms: NEVER, ..SLOW };

/// Gives each GET of [`KEY`] its fate, by the milliseconds since the store was made. Those of [`OTHER`] are
/// slow.
#[derive(Debug)]
struct Scripted(InMemory, Instant, fn(u64) -> Fate);

impl fmt::Display for Scripted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a scripted store")
    }
}

#[async_trait]
impl ObjectStore for Scripted {
    async fn get_opts(&self, at: &Path, how: GetOptions) -> object_store::Result<GetResult> {
        let fate = match ObjectKey::parse_stored(at.as_ref()) {
            Some((_, KEY)) => self.2(self.1.elapsed().as_millis() as u64),
            Some((_, OTHER)) => SLOW,
            _ => return self.0.get_opts(at, how).await,
        };
        note_queued();
        sleep(Duration::from_millis(fate.queued_ms)).await;
        note_connected();
        sleep(Duration::from_millis(fate.answer_ms)).await;
        if fate.is_refused {
            let source = "503 Service Unavailable".into();
            return Err(object_store::Error::Generic { store: "S3", source });
        }
        self.0.get_opts(at, how).await
    }

    async fn put_opts(
        &self,
        at: &Path,
        body: PutPayload,
        how: PutOptions,
    ) -> object_store::Result<PutResult> {
        self.0.put_opts(at, body, how).await
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> object_store::Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(at, how).await
    }

    fn delete_stream(
        &self,
        all: BoxStream<'static, object_store::Result<Path>>,
    ) -> BoxStream<'static, object_store::Result<Path>> {
        self.0.delete_stream(all)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, object_store::Result<ObjectMeta>> {
        self.0.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> object_store::Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn copy_opts(
        &self,
        from: &Path,
        to: &Path,
        how: CopyOptions,
    ) -> object_store::Result<()> {
        self.0.copy_opts(from, to, how).await
    }
}

/// A quorum whose last place follows `script`.
async fn new_quorum(script: fn(u64) -> Fate) -> Quorum {
    let places = ["a=s3://a", "b=s3://b", "c=s3://c"].map(|it| it.parse().unwrap()).into();
    let manifest = Manifest::new(Nonce(1), Nonce(2), Default::default()).in_quorum(places);
    let connect = |place: &PlaceInfo| {
        let store: Arc<dyn ObjectStore> = match &*place.name {
            "c" => Arc::new(Scripted(InMemory::new(), Instant::now(), script)),
            _ => Arc::new(InMemory::new()),
        };
        Ok(Bucket::new(store, Env::system(0)))
    };
    let quorum = Quorum::connect(&manifest, 0, connect).unwrap();
    assert!(quorum.begin_marks(Subset::ALL).await.unwrap());
    quorum.places()[2].check_mark().await.unwrap();
    sleep(Duration::from_millis(1)).await;
    quorum
}

/// Decides that [`KEY`] is absent. Returns whether the last place is heard, and when.
async fn decide(quorum: &Quorum) -> (bool, u128) {
    let (began, get) =
        (Instant::now(), |place: Place| async move { place.bucket().get(KEY).await });
    let answers = quorum.ask_for_absence(Kind::SegmentRead, Purpose::Decide, get, |_| false);
    (answers.await.unwrap().is_complete(), began.elapsed().as_millis())
}

/// The same, while the last place answers other requests of that kind.
async fn decide_beside_answers(quorum: &Quorum) -> (bool, u128) {
    let others = async {
        loop {
            quorum.places()[2].bucket().get(OTHER).await.unwrap();
        }
    };
    tokio::select! {
        decided = decide(quorum) => decided,
        never = others => never,
    }
}

/// Uses up the last place's budget for repeats.
fn spend_budget(quorum: &Quorum) {
    while quorum.places()[2].bucket().try_repeat(tidemark_bucket::Priority::Log) {}
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_a_connection_is_not_held_against_a_place() {
    let quorum = new_quorum(|_| Fate { queued_ms: 1_500, ..SLOW }).await;
    assert_eq!(decide(&quorum).await, (true, 3_900));
}

#[tokio::test(start_paused = true)]
async fn nor_are_the_timeouts_that_such_waits_cause() {
    let script = |ms| Fate { queued_ms: if ms < 20_000 { 2_000 } else { 0 }, ..SLOW };
    assert!(matches!(decide(&new_quorum(script).await).await, (true, 20_000..)));
    let script = |ms| Fate { queued_ms: if ms < 20_000 { NEVER } else { 0 }, ..SLOW };
    assert!(matches!(decide_beside_answers(&new_quorum(script).await).await, (true, 20_000..)));
}

#[tokio::test(start_paused = true)]
async fn a_retry_gets_its_own_time() {
    let refused_at_first = |ms| Fate { is_refused: ms < 2_000, ..SLOW };
    assert!(decide(&new_quorum(refused_at_first).await).await.0);
}

#[tokio::test(start_paused = true)]
async fn one_lost_request_is_retried_whatever_the_budget_and_shows_no_outage() {
    let quorum = new_quorum(|ms| if ms < 5 { LOST } else { SLOW }).await;
    spend_budget(&quorum);
    assert!(matches!(decide(&quorum).await, (true, 2_500..3_500)));
}

#[tokio::test(start_paused = true)]
async fn a_place_that_answers_others_is_left_out_only_of_a_request_that_is_stuck() {
    const REFUSED: Fate = Fate { answer_ms: 10, is_refused: true, ..SLOW };
    let for_a_while: [fn(u64) -> Fate; 2] =
        [|ms| if ms < 7_000 { LOST } else { SLOW }, |ms| if ms < 7_000 { REFUSED } else { SLOW }];
    for script in for_a_while {
        assert!(decide_beside_answers(&new_quorum(script).await).await.0);
    }
    for script in [|_| LOST, |_| REFUSED] {
        let quorum = new_quorum(script).await;
        assert!(matches!(decide_beside_answers(&quorum).await, (false, 10_000..13_000)));
        assert!(!quorum.places()[2].is_down(Kind::SegmentRead));
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_the_process_makes_no_outage_of_two_failures() {
    let quorum = new_quorum(|ms| Fate { is_refused: ms < 1_000, ..SLOW }).await;
    let pause = async {
        sleep(Duration::from_millis(2_405)).await;
        advance(Duration::from_secs(3)).await;
        pending().await
    };
    let decided = tokio::select! {
        decided = decide(&quorum) => decided,
        never = pause => never,
    };
    assert!(decided.0);
}

#[tokio::test(start_paused = true)]
async fn a_place_that_is_silent_refuses_or_takes_no_connection_is_down_soon() {
    let scripts: [fn(u64) -> Fate; 3] = [
        |_| LOST,
        |_| Fate { answer_ms: 0, is_refused: true, ..SLOW },
        |_| Fate { queued_ms: NEVER, ..SLOW },
    ];
    for script in scripts {
        assert!(matches!(decide(&new_quorum(script).await).await, (false, 2_500..2_800)));
        let quorum = new_quorum(script).await;
        spend_budget(&quorum);
        // The retry is then sent only once the request is late.
        assert!(matches!(decide(&quorum).await, (false, 2_500..3_300)));
    }
}
