use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::pending;
use object_store::memory::InMemory;
use tidemark_bucket::format::{PlaceInfo, Seal, Segment, SendTiming, Tide, TideHeader};
use tidemark_bucket::{Error, Nonce, ObjectKey};
use tidemark_crdt::Position;
use tokio::time::{Instant, sleep, timeout};

use super::*;

const AT: Position = Position { log: 1, seq: 1 };
const KEY: ObjectKey = ObjectKey::Segment(AT);
const TIDE: ObjectKey = ObjectKey::Tide(Nonce(2), 2);

fn new_tide() -> bytes::Bytes {
    let header = TideHeader { tide: 2, ..TideHeader::first(Nonce(2)) };
    Tide::encode(&header, SendTiming::default(), [].into_iter())
}

async fn new_quorum() -> (Quorum, bytes::Bytes) {
    let places = ["a=s3://a", "b=s3://b", "c=s3://c"].map(|it| it.parse().unwrap()).into();
    let manifest = Manifest::new(Nonce(1), Nonce(2), Default::default()).in_quorum(places);
    let connect = |_: &PlaceInfo| Ok(Bucket::new(Arc::new(InMemory::new()), Env::system(0)));
    let segment = Segment::empty(manifest.header.id()).encode(AT);
    let quorum = Quorum::connect(&manifest, 0, connect).unwrap();
    assert!(quorum.begin_marks(Subset::ALL).await.unwrap());
    // Those answers are older than any request of the test.
    sleep(Duration::from_millis(1)).await;
    (quorum, segment)
}

/// Asks places that answer after these times, and returns how many are heard and how long it takes.
async fn ask(quorum: &Quorum, kind: Kind, delays_ms: [Option<u64>; 3]) -> (usize, u128) {
    let began = Instant::now();
    let request = |place: Place| async move {
        let Some(ms) = delays_ms[place.index()] else { return pending().await };
        sleep(Duration::from_millis(ms)).await;
        Ok(())
    };
    (quorum.ask_all(kind, request).await.unwrap().count(|()| true), began.elapsed().as_millis())
}

#[tokio::test(start_paused = true)]
async fn a_far_place_is_waited_for_and_a_silent_one_only_once_for_each_kind() {
    let (quorum, _) = new_quorum().await;
    let (healthy, hung) = ([Some(10), Some(80), Some(400)], [Some(10), Some(80), None]);
    assert_eq!(ask(&quorum, Kind::List, healthy).await, (3, 400));
    assert_eq!(ask(&quorum, Kind::List, hung).await, (2, 760));
    assert_eq!(ask(&quorum, Kind::List, hung).await, (2, 80));
    assert_eq!(ask(&quorum, Kind::Read, healthy).await, (3, 400));

    sleep(Duration::from_secs(1)).await;
    assert_eq!(ask(&quorum, Kind::List, healthy).await, (2, 80));
    sleep(Duration::from_millis(400)).await;
    assert_eq!(ask(&quorum, Kind::List, healthy).await, (3, 400));
}

#[tokio::test(start_paused = true)]
async fn a_place_that_answers_no_get_is_silent_for_all_kinds_but_is_used_if_another_fails() {
    let (quorum, _) = new_quorum().await;
    ask(&quorum, Kind::Read, [Some(10), Some(10), None]).await;
    assert_eq!(ask(&quorum, Kind::Write, [Some(10), Some(10), None]).await, (2, 10));
    assert_eq!(ask(&quorum, Kind::Write, [Some(10), None, Some(10)]).await.0, 2);
}

#[tokio::test(start_paused = true)]
async fn a_place_that_has_begun_to_answer_is_not_late_because_it_has_more_to_send() {
    let (quorum, _) = new_quorum().await;
    let request = |place: Place| async move {
        if place.index() == 2 {
            place.note_progress();
            sleep(Duration::from_secs(2)).await;
        }
        Ok(())
    };
    assert!(quorum.ask_all(Kind::SegmentRead, request).await.unwrap().is_complete());
}

#[tokio::test(start_paused = true)]
async fn a_segment_in_one_place_beats_seals_and_one_seal_stops_its_owner() {
    let (quorum, segment) = new_quorum().await;
    quorum.places()[2].bucket().put(KEY, segment.clone()).await.unwrap();
    let sealed = quorum.seal_slot::<Segment>(KEY, Seal::FINAL).await.unwrap();
    assert!(matches!(sealed, Verdict::Entry(Some(2), ..)));
    let filled = quorum.fill_slot(KEY, segment, Subset::ALL, || ()).await;
    assert_eq!(filled, Filled::Sealed(Seal::FINAL));
}

#[tokio::test(start_paused = true)]
async fn an_owner_uses_the_third_place_only_if_it_must() {
    let (quorum, segment) = new_quorum().await;
    let (first, third) = (Subset::from_iter([0, 2]), quorum.places()[1].bucket());
    assert_eq!(quorum.fill_slot(KEY, segment.clone(), first, || ()).await, Filled::Stored);
    assert_eq!(third.get(KEY).await.unwrap(), None);

    quorum.own().bucket().put(KEY, "damaged".into()).await.unwrap();
    assert_eq!(quorum.fill_slot(KEY, segment.clone(), first, || ()).await, Filled::Stored);
    assert_eq!(third.get(KEY).await.unwrap(), Some(segment));
}

#[tokio::test(start_paused = true)]
async fn a_slot_is_sealed_only_by_every_place_and_damage_in_two_decides_nothing() {
    let (quorum, _) = new_quorum().await;
    let put = async |index: usize, bytes: bytes::Bytes| {
        let bucket = quorum.places()[index].bucket();
        bucket.put(KEY, bytes).await
    };
    let read = async || quorum.read_slot::<Segment>(KEY).await.unwrap();
    assert!(matches!(read().await, Verdict::Free));
    for index in [0, 1] {
        put(index, Seal::FINAL.encode(KEY)).await.unwrap();
        assert!(matches!(read().await, Verdict::PartlySealed));
    }
    put(2, "damaged".into()).await.unwrap();
    assert!(matches!(read().await, Verdict::Sealed));
    put(1, "damaged".into()).await.unwrap();
    assert!(matches!(read().await, Verdict::Damaged(_)));
}

#[tokio::test(start_paused = true)]
async fn a_seal_asks_a_place_that_was_silent_a_moment_ago() {
    let (quorum, _) = new_quorum().await;
    ask(&quorum, Kind::Read, [Some(10), Some(10), None]).await;
    assert_eq!(ask(&quorum, Kind::Seal, [Some(10), Some(10), None]).await, (2, 450));
    assert_eq!(ask(&quorum, Kind::Seal, [Some(10), Some(10), Some(400)]).await, (3, 400));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_timed_out_in_a_pause_is_sent_again() {
    let ((quorum, _), resumed) = (new_quorum().await, Instant::now() + Duration::from_secs(9));
    let request = |place: Place| async move {
        let times_out = place.index() == 2 && Instant::now() < resumed;
        tokio::time::sleep_until(resumed).await;
        if times_out { Err(Error::Unreachable("no answer".into())) } else { Ok(()) }
    };
    assert!(quorum.ask_all(Kind::Seal, request).await.unwrap().is_complete());
}

#[tokio::test(start_paused = true)]
async fn a_large_upload_does_not_make_the_far_place_silent() {
    let (quorum, _) = new_quorum().await;
    let request = |place: Place| {
        place.note_upload(8 << 20);
        sleep(Duration::from_secs(if place.index() == 2 { 7 } else { 0 })).map(Ok)
    };
    assert!(quorum.ask_all(Kind::FileWrite, request).await.unwrap().is_complete());
}

#[tokio::test(start_paused = true)]
async fn a_swept_tide_whose_slot_has_seals_is_gone_and_not_damaged() {
    let ((quorum, _), key) = (new_quorum().await, ObjectKey::Tide(Nonce(2), 7));
    quorum.seal_slot::<Segment>(key, Seal::FINAL).await.unwrap();
    assert!(matches!(quorum.fetch_range(key, &(10..500), &Ok).await, Err(Error::Gone(_))));
}

#[tokio::test(start_paused = true)]
async fn a_place_is_silent_for_one_kind_of_request_although_it_answers_others() {
    let (quorum, _) = new_quorum().await;
    let listing = ask(&quorum, Kind::List, [Some(10), Some(10), None]);
    let (heard, ()) = futures::join!(timeout(Duration::from_secs(1), listing), async {
        for _ in 0..50 {
            quorum.places()[2].bucket().get(KEY).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    });
    assert_eq!(heard.unwrap().0, 2);
}

#[tokio::test(start_paused = true)]
async fn an_owner_does_not_pass_a_seal_that_one_place_has_lost_and_another_never_got() {
    for lost in TIDE.with_twin() {
        let (quorum, tide) = (new_quorum().await.0, new_tide());
        quorum.seal_slot::<Tide>(TIDE, Seal::FINAL).await.unwrap();
        quorum.places()[1].bucket().delete(&TIDE.with_twin()).await.unwrap();
        quorum.places()[0].bucket().delete(&[lost]).await.unwrap();
        let filled = quorum.fill_slot(TIDE, tide, Subset::from_iter([0, 1]), || ()).await;
        assert_eq!(filled, Filled::Sealed(Seal::FINAL));
    }
}

#[tokio::test(start_paused = true)]
async fn an_emptied_place_counts_only_once_it_has_the_entries_of_the_others() {
    let (quorum, tide) = (new_quorum().await.0, new_tide());
    quorum.fill_slot(TIDE, tide.clone(), Subset::from_iter([0, 2]), || ()).await;
    let emptied = quorum.own().bucket().unchecked();
    let [mark, twin] = quorum.mark_key().with_twin();
    emptied.delete(&[mark]).await.unwrap();
    quorum.own().check_mark().await.unwrap();

    emptied.delete(&[&TIDE.with_twin()[..], &[twin]].concat()).await.unwrap();
    assert!(quorum.own().check_mark().await.is_err());
    assert_eq!(quorum.unfit_places().await.unwrap(), [(0, Unfit::GoneBack)].into());
    for key in TIDE.with_twin() {
        emptied.put(key, Seal::FINAL.encode(TIDE)).await.unwrap();
    }
    quorum.refill_at_rest().await.unwrap();
    quorum.own().check_mark().await.unwrap();
    assert_eq!(emptied.get(TIDE.with_twin()[1]).await.unwrap(), Some(tide));
}

/// Decides with a last place that gives this `answer`. Returns whether that is heard, and when.
async fn decide<F>(quorum: &Quorum, answer: impl Fn(Place) -> F) -> (bool, u128)
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let began = Instant::now();
    let request = |place: Place| match place.index() {
        2 => answer(place).boxed(),
        _ => sleep(Duration::from_millis(200)).map(Ok).boxed(),
    };
    let answers = quorum.ask_for_absence(Kind::SegmentRead, Purpose::Decide, request, |_| false);
    (answers.await.unwrap().is_complete(), began.elapsed().as_millis())
}

fn refusal() -> Result<()> {
    Err(Error::Unreachable("refused".into()))
}

#[tokio::test(start_paused = true)]
async fn one_failed_request_does_not_make_a_place_down() {
    let ((quorum, _), requests) = (new_quorum().await, AtomicUsize::new(0));
    let fails_once = |_| {
        let is_first = requests.fetch_add(1, Relaxed) == 0;
        async move { if is_first { refusal() } else { Ok(()) } }
    };
    assert_eq!(decide(&quorum, fails_once).await, (true, 200));
}

#[tokio::test(start_paused = true)]
async fn an_outage_is_waited_for_once_and_again_after_the_place_may_have_returned() {
    for hangs in [true, false] {
        let (quorum, _) = new_quorum().await;
        let dead = |_| async move { if hangs { pending().await } else { refusal() } };
        assert_eq!(decide(&quorum, dead).await, (false, 2_500));
        assert!(matches!(decide(&quorum, dead).await, (false, ..300)));
        sleep(Duration::from_secs(10)).await;
        assert!(decide(&quorum, |_| sleep(Duration::from_secs(2)).map(Ok)).await.0);
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_counts_from_the_first_get_that_has_failed_since_one_was_answered() {
    for (answers_between, limit_ms) in [(false, 1_500), (true, 2_500)] {
        let (quorum, _) = new_quorum().await;
        let fails =
            |place: Place| async move { if place.index() == 2 { refusal() } else { Ok(()) } };
        quorum.ask_all(Kind::TideRead, fails).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        if answers_between {
            quorum.places()[2].note_answer(Kind::Read);
        }
        assert_eq!(decide(&quorum, |_| async { refusal() }).await, (false, limit_ms));
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_place_gets_the_whole_time_for_each_request_although_it_is_asked_last() {
    let (quorum, _) = new_quorum().await;
    let slow = |place: Place| async move {
        for _ in 0..2 {
            sleep(Duration::from_millis(2_400)).await;
            place.bucket().head(KEY).await?;
        }
        Ok(())
    };
    let third = &quorum.places()[2];
    third.note_failure(Kind::SegmentRead, Instant::now());
    assert!(third.take_trial(Kind::SegmentRead));
    assert_eq!(decide(&quorum, slow).await, (true, 5_000));
}
