//! `export`, `verify` and `repair` on a quorum.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use tidemark_admin::export::Options;
use tidemark_admin::history::{At, snapshots};
use tidemark_admin::repair::{Consent, Remedy, repair};
use tidemark_bucket::format::{Manifest, PlaceInfo, Seal, Segment, TideId};
use tidemark_bucket::{Bucket, Env, Nonce, ObjectKey, Prefix};
use tidemark_places::Places;
use tokio::time::{Instant, sleep};

use crate::quorum_places::roll_back;
use crate::quorum_rig::{ALL, KEYS, NAMES, Rig};
use crate::store::{Action, Intercepted};
use crate::test_db::export_with;
use crate::three_stores::write_rows;

const ANY_DOWN: [Option<usize>; 4] = [None, Some(0), Some(1), Some(2)];
const WHOLE: [i128; 7] = [1; 7];
const VOTE: ObjectKey = ObjectKey::Vote(0);

/// Makes every place lose `key`, and its twin if it has one.
async fn lose_all(rig: &Rig, key: ObjectKey) {
    for key in key.twin().into_iter().chain([key]) {
        rig.lose(ALL, key).await;
    }
}

async fn lose_cuts(rig: &Rig) {
    let listed = rig.direct(0).list(Prefix::Copies, usize::MAX).await.unwrap();
    for object in listed.into_iter().filter(|it| it.key.last_cut().is_some()) {
        rig.lose(ALL, object.key).await;
    }
}

/// Damages `key` in every place, and leaves no twin.
async fn damage_all(rig: &Rig, key: ObjectKey) {
    rig.damage(ALL, key).await;
    if let Some(twin) = key.twin() {
        rig.lose(ALL, twin).await;
    }
}

#[tokio::test(start_paused = true)]
async fn with_any_place_down_an_export_has_every_saved_write_and_verify_names_that_place() {
    for down in ANY_DOWN {
        let rig = Rig::new().await;
        rig.cut_off(down);
        assert_eq!(rig.exported().await.unwrap(), WHOLE);
        let report = rig.verify().await;
        assert_eq!(report.problems, []);
        assert!(report.unreached.iter().eq(down.map(|it| NAMES[it])));
    }
}

#[tokio::test(start_paused = true)]
async fn an_export_has_a_segment_in_one_place_only_if_the_gatherer_takes_it() {
    for (missed, expected) in [(2, [1, 1, 1, 1, 1, 1, 0]), (1, WHOLE)] {
        let rig = Rig::new().await;
        let last = rig.ungathered[2];
        let key = ObjectKey::Segment(last);
        let bytes = rig.direct(0).get(key).await.unwrap().unwrap();
        // The owner has died with this segment in one place, and has sent no later one.
        for slot in std::iter::successors(Some(last), |it| Some(it.next())).take(8) {
            lose_all(&rig, ObjectKey::Segment(slot)).await;
        }
        rig.direct(2).put(key, bytes).await.unwrap();

        let (_compactor, exported) =
            tokio::join!(rig.compactor_without(&ALL[missed..=missed]), rig.exported());
        assert_eq!(exported.unwrap(), expected);
        sleep(Duration::from_secs(120)).await;
        assert!(rig.manifest().await.header.vector.is_retired(last.log));
        assert_eq!(rig.exported().await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn after_the_repair_of_an_emptied_place_another_may_fail() {
    for (emptied, down) in [(0, 1), (1, 0), (2, 0)] {
        let rig = Rig::new().await;
        // Nothing in the buckets shows that a log's last segment was ever in two places.
        let last = rig.ungathered[2];
        for folder in Prefix::OF_DATABASE {
            for object in rig.direct(emptied).list(folder, usize::MAX).await.unwrap() {
                if ![last, last.next()].map(ObjectKey::Segment).contains(&object.key) {
                    rig.lose(&[emptied], object.key).await;
                }
            }
        }
        rig.lose(&[emptied], ObjectKey::Manifest).await;
        assert_eq!(rig.exported().await.unwrap(), WHOLE);
        assert!(!rig.repaired().await.iter().any(Remedy::loses_anything));
        rig.cut_off(Some(down));
        rig.goes_on_with(WHOLE).await;
    }
}

#[tokio::test(start_paused = true)]
async fn damage_to_any_object_in_one_place_is_named_with_that_place_and_costs_nothing() {
    let rig = Rig::new().await;
    let (file, seal) =
        (rig.manifest().await.files().next().unwrap().key(), rig.manifest().await.terms.list[0].id);
    let segment = ObjectKey::Segment(rig.ungathered[0]);
    for key in
        [file, ObjectKey::Tide(seal, 2), rig.tides().await[1], segment, VOTE, ObjectKey::Manifest]
    {
        rig.damage(&[0], key).await;
        let problems = rig.verify().await.problems;
        assert!(
            problems.iter().map(|it| (it.key, it.place.as_deref())).eq([(key, Some("a"))]),
            "{problems:?}"
        );
        assert_eq!(rig.exported().await.unwrap(), WHOLE);
        assert!(!rig.repaired().await.iter().any(Remedy::loses_anything));
    }
    rig.cut_off(Some(1));
    rig.goes_on_with(WHOLE).await;
}

#[tokio::test(start_paused = true)]
async fn an_object_that_only_one_place_still_has_is_stored_in_a_second() {
    let rig = Rig::new().await;
    let (file, seal) =
        (rig.manifest().await.files().next().unwrap().key(), rig.manifest().await.terms.list[0].id);
    for key in [file, ObjectKey::Tide(seal, 2), rig.tides().await[1], VOTE] {
        rig.lose(&[0, 1], key).await;
        assert!(!rig.repaired().await.iter().any(Remedy::loses_anything));
    }
    rig.cut_off(Some(2));
    rig.goes_on_with(WHOLE).await;
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_no_place_shows_costs_only_its_own_writes() {
    for (down, is_damaged) in ANY_DOWN.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let rig = Rig::new().await;
        let key = ObjectKey::Segment(rig.ungathered[1]);
        if is_damaged {
            damage_all(&rig, key).await
        } else {
            lose_all(&rig, key).await
        }
        assert_eq!(rig.exported().await.unwrap(), WHOLE, "its carrier has it");
        lose_all(&rig, ObjectKey::Segment(rig.ungathered[1].next())).await;
        rig.cut_off(down);
        assert!(rig.exported().await.unwrap_err().to_string().contains(&key.to_string()));
        let losses =
            Vec::from_iter(rig.repaired().await.into_iter().filter(Remedy::loses_anything));
        assert!(matches!(losses[..], [Remedy::Skip { .. }]), "{losses:?}");
        rig.goes_on_with([1, 1, 1, 1, 1, 0, 1]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_last_carrier_stops_no_export_while_its_other_place_is_down() {
    let rig = Rig::new().await;
    let carrier = ObjectKey::Segment(rig.ungathered[2].next());
    rig.lose(&[2], carrier).await;
    rig.damage(&[0], carrier).await;
    rig.cut_off(Some(1));
    assert_eq!(rig.exported().await.unwrap(), WHOLE);

    // The same damage to a segment with writes, whose carrier is lost, may hide saved writes.
    let last = ObjectKey::Segment(rig.ungathered[2]);
    rig.lose(&[0], carrier).await;
    rig.lose(&[2], last).await;
    rig.damage(&[0], last).await;
    assert!(rig.exported().await.unwrap_err().to_string().contains(&last.to_string()));
}

#[tokio::test(start_paused = true)]
async fn a_lost_segment_before_a_gap_stops_no_export_while_its_other_place_is_down() {
    let rig = Rig::new().await;
    let (lost, header) = (rig.ungathered[2].next(), rig.manifest().await.header.clone());
    let (behind_gap, empty) = (lost.next().next(), Segment::empty(header.id()));
    let store_witness = async |acknowledged| {
        let bytes = Segment { acknowledged, ..empty.clone() }.encode(behind_gap);
        rig.direct(0).put(ObjectKey::Segment(behind_gap), bytes).await.unwrap();
    };
    rig.lose(&[0, 2], ObjectKey::Segment(lost)).await;
    rig.cut_off(Some(1));
    store_witness(lost.seq).await;
    assert_eq!(rig.exported().await.unwrap(), WHOLE);

    // The gap was filled too, so the lost segment was saved.
    store_witness(lost.seq + 1).await;
    let error = rig.exported().await.unwrap_err().to_string();
    assert!(error.contains(&ObjectKey::Segment(lost).to_string()), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_log_ends_at_the_seal_of_a_repair_although_a_later_segment_shows_a_hole() {
    for down in ANY_DOWN {
        let rig = Rig::new().await;
        let (last, header) = (rig.ungathered[2], rig.manifest().await.header.clone());
        let empty = Segment::empty(header.id());
        let witness = Segment { acknowledged: last.seq, ..empty };
        for bucket in ALL.iter().map(|&place| rig.direct(place)) {
            bucket.put(ObjectKey::Segment(last.next()), witness.encode(last.next())).await.unwrap();
        }
        lose_all(&rig, ObjectKey::Segment(last)).await;
        rig.cut_off(down);
        assert!(matches!(rig.repaired().await[..], [Remedy::Retire(_)]));
        rig.goes_on_with([1, 1, 1, 1, 1, 1, 0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_tide_that_no_place_shows_is_rebuilt_even_if_a_standby_has_sealed_its_slot() {
    for (down, fault) in ANY_DOWN.into_iter().flat_map(|it| [0, 1, 2].map(|fault| (it, fault))) {
        let rig = Rig::new().await;
        let key = rig.tides().await[2];
        if fault == 0 {
            damage_all(&rig, key).await
        } else {
            lose_all(&rig, key).await
        }
        for &place in ALL.iter().filter(|_| fault == 2) {
            rig.direct(place).put(key, Seal::FINAL.encode(key)).await.unwrap();
        }
        rig.cut_off(down);
        assert!(rig.exported().await.unwrap_err().to_string().contains(&key.to_string()));
        assert_eq!(rig.repaired().await, [Remedy::Rebuild]);
        rig.goes_on_with(WHOLE).await;
    }
}

#[tokio::test(start_paused = true)]
async fn all_writes_of_several_lost_tides_are_kept_with_or_without_their_cuts() {
    for (down, kept) in ANY_DOWN.into_iter().flat_map(|it| [(it, 0), (it, 2)]) {
        let rig = Rig::new().await;
        let tides = rig.tides().await;
        for &key in &tides[1..tides.len() - kept] {
            lose_all(&rig, key).await;
        }
        if kept == 0 {
            lose_cuts(&rig).await;
        }
        rig.cut_off(down);
        rig.exported().await.unwrap_err();
        let remedies = rig.repaired().await;
        assert!(
            matches!((kept, &remedies[0]), (0, Remedy::Truncate { .. }) | (2, Remedy::Rebuild)),
            "{remedies:?}"
        );
        rig.goes_on_with(WHOLE).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_writes_of_a_first_history_are_moved_into_the_second() {
    let rig = Rig::new().await;
    for &key in &rig.tides().await[1..] {
        lose_all(&rig, key).await;
    }
    lose_cuts(&rig).await;
    let compactor = rig.compactor().await;
    sleep(Duration::from_secs(8)).await;
    drop(compactor);
    rig.exported().await.unwrap_err();
    assert!(rig.repaired().await.iter().any(|it| matches!(it, Remedy::Restamp { .. })));
    rig.goes_on_with(WHOLE).await;
}

#[tokio::test(start_paused = true)]
async fn the_votes_are_put_back_from_the_manifests_and_those_from_the_votes() {
    for (down, key) in ANY_DOWN.into_iter().flat_map(|it| [(it, VOTE), (it, ObjectKey::Manifest)]) {
        for is_damaged in [false, true] {
            let rig = Rig::new().await;
            if is_damaged {
                damage_all(&rig, key).await
            } else {
                lose_all(&rig, key).await
            }
            rig.cut_off(down);
            assert!(matches!(
                rig.repaired().await[..],
                [Remedy::RestoreManifest { is_newest: true, .. }]
            ));
            rig.goes_on_with(WHOLE).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_cuts_the_tides_off_gives_up_the_terms_after_them() {
    let rig = Rig::new().await;
    let (lost, before) = (rig.tides().await, rig.manifest().await);
    let gatherer = rig.replica().await;
    sleep(Duration::from_secs(2)).await;
    drop(gatherer);
    let taken_over = rig.manifest().await;
    assert!(taken_over.terms != before.terms && taken_over.header == before.header);
    for &key in &lost[1..] {
        lose_all(&rig, key).await;
    }
    lose_cuts(&rig).await;

    let findings = repair(&rig.connect(), Consent::EndHistory, Arc::new(())).await.unwrap();
    assert!(findings[0].applied && matches!(findings[0].remedy, Remedy::Truncate { .. }));
    assert_eq!(rig.manifest().await.terms.number_of(taken_over.terms.last_id()), None);
    assert_eq!(rig.exported().await.unwrap(), WHOLE);
}

#[tokio::test(start_paused = true)]
async fn of_two_published_histories_one_is_given_up() {
    let rig = Rig::new().await;
    let other = Manifest { compactor: "another".into(), ..Manifest::clone(&*rig.manifest().await) };
    rig.direct(2).put(ObjectKey::Manifest, other.encode()).await.unwrap();
    rig.exported().await.unwrap_err();
    assert!(matches!(rig.repaired().await[..], [Remedy::RestoreManifest { is_newest: false, .. }]));
    rig.goes_on_with(WHOLE).await;
}

#[tokio::test(start_paused = true)]
async fn an_export_follows_a_term_that_was_chosen_and_never_published() {
    let rig = Rig::new().await;
    let before = rig.manifest().await;
    let fleet = (rig.compactor().await, rig.replica().await);
    crate::live::save(&fleet.1, &["folded".into()]).await.unwrap();
    drop(fleet);
    sleep(Duration::from_secs(1)).await;
    for &place in ALL {
        rig.direct(place).put(ObjectKey::Manifest, before.encode()).await.unwrap();
    }
    assert_eq!(rig.exported().await.unwrap(), [2, 1, 1, 1, 1, 1, 1]);
    assert_eq!(rig.verify().await.problems, []);
}

#[tokio::test(start_paused = true)]
async fn a_command_does_not_wait_at_each_step_for_a_place_that_has_been_silent() {
    let rig = Rig::new().await;
    let store = tidemark_admin::Store::from(&rig.connect());
    let verify = || tidemark_admin::verify::verify(store.clone(), Arc::new(()));
    rig.cut_off(Some(2));
    verify().await.unwrap();
    rig.delay(2, 2500);
    sleep(Duration::from_secs(60)).await;
    let report = tokio::time::timeout(Duration::from_secs(5), verify()).await.unwrap().unwrap();
    assert!(report.problems.is_empty() && report.unreached.contains("c"));
}

#[tokio::test(start_paused = true)]
async fn a_place_that_times_out_twice_does_not_count_as_two() {
    let places = Rig::new().await.connect();
    let request = |place: tidemark_places::Place| async move {
        place.note_progress();
        sleep(Duration::from_secs(if place.index() == 0 { 4 } else { 1 })).await;
        if place.index() == 0 {
            Err(tidemark_bucket::Error::Unreachable("no answer".into()))
        } else {
            Ok(())
        }
    };
    let answers = places.quorum().unwrap().ask_all(tidemark_places::Kind::Read, request).await;
    assert_eq!(answers.unwrap().iter().count(), 2);
}

#[tokio::test(start_paused = true)]
async fn the_repair_of_a_rollback_takes_little_longer_for_many_logs_than_for_one() {
    let mut times = Vec::new();
    for logs in [1, 9] {
        let rig = Rig::new().await;
        let compactor = rig.compactor().await;
        let replicas = join_all((0..logs).map(|_| rig.replica())).await;
        let generation = rig.manifest().await.generation;
        while rig.manifest().await.generation == generation {
            sleep(Duration::from_millis(200)).await;
        }
        let write = |seconds| join_all(replicas.iter().map(|it| write_rows(it, "a", seconds)));
        let backups = rig.stores.each_ref().map(InMemory::fork);
        write(2).await;
        join_all(rig.stores.iter().zip(&backups).map(|(it, backup)| roll_back(it, backup))).await;
        write(1).await;
        drop((compactor, replicas));
        sleep(Duration::from_secs(1)).await;

        rig.delay(2, 250);
        let began = Instant::now();
        let findings = repair(&rig.connect(), true, Arc::new(())).await.unwrap();
        times.push(began.elapsed());
        assert!(!findings.is_empty() && findings.iter().all(|it| !it.is_open()), "{findings:#?}");
        assert_eq!(rig.verify().await.problems, []);
    }
    assert!(times[1] < times[0] + Duration::from_secs(10), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn the_repair_of_many_logs_takes_no_longer_than_that_of_a_few() {
    let mut times = Vec::new();
    for logs in [2, 12] {
        let rig = Rig::new().await;
        let compactor = rig.compactor().await;
        let replicas = join_all((0..logs).map(|_| rig.replica())).await;
        drop(compactor);
        let write = async |replica| {
            let first = crate::live::save(replica, &["lost".into()]).await.unwrap();
            crate::live::save(replica, &["kept".into()]).await.unwrap();
            first
        };
        let slots = join_all(replicas.iter().map(write)).await;
        drop(replicas);
        sleep(Duration::from_secs(1)).await;
        for slot in slots {
            lose_all(&rig, ObjectKey::Segment(slot)).await;
        }
        rig.delay(2, 250);
        let began = Instant::now();
        assert_eq!(rig.repaired().await.len(), logs);
        times.push(began.elapsed());
    }
    assert!(times[1] < times[0] + Duration::from_secs(3), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn verify_names_a_last_segment_that_one_place_has_lost() {
    let rig = Rig::new().await;
    let [before, slot] = [1, 2].map(|it| ObjectKey::Segment(rig.ungathered[it]));
    rig.lose(&[0], before).await;
    assert!(rig.verify().await.problems.iter().map(|it| it.key).eq([before]));
    rig.repaired().await;
    // No later segment says that the owner has stored this one twice.
    rig.lose(&[0], slot).await;
    assert_eq!(rig.verify().await.in_one_place, [slot].into());
    repair(&rig.connect(), true, Arc::new(())).await.unwrap();
    assert_eq!(rig.verify().await.in_one_place, [].into());
}

#[tokio::test(start_paused = true)]
async fn verify_names_a_segment_of_which_only_carriers_are_left() {
    let rig = Rig::new().await;
    let last = ObjectKey::Segment(rig.ungathered[1]);
    rig.lose(ALL, last).await;
    let problems = rig.verify().await.problems;
    assert!(!problems.is_empty() && problems.iter().all(|it| it.key == last), "{problems:?}");
    rig.repaired().await;
    assert_eq!(rig.verify().await.problems, []);
    rig.goes_on_with(WHOLE).await;
}

#[tokio::test(start_paused = true)]
async fn a_tide_that_is_damaged_in_every_place_is_not_absent() {
    let rig = Rig::new().await;
    let key @ ObjectKey::Tide(term, tide) = rig.tides().await[1] else { unreachable!() };
    damage_all(&rig, key).await;
    let (quorum, id) = (rig.connect().quorum().unwrap().clone(), TideId { term, tide });
    let read = tidemark_log::read_passed_tide(quorum, id).await;
    assert!(matches!(read, Err(tidemark_bucket::Error::Corrupt { .. })));
}

/// How many places can be lost, by `status` and by the gauge.
async fn spare(rig: &Rig) -> (Option<usize>, usize) {
    let by_status = tidemark_admin::status::status(rig.connect()).await.unwrap().spare_places;
    // Every server follows the manifest.
    let places = rig.connect();
    places.open_manifest().await.unwrap();
    (by_status, tidemark_compactor::SparePlaces::default().count(&places).await)
}

#[tokio::test(start_paused = true)]
async fn no_place_is_spare_while_only_one_has_a_file() {
    let rig = Rig::new().await;
    let file = rig.manifest().await.files().next().unwrap().key();
    rig.lose(&[2], file).await;
    assert_eq!(spare(&rig).await, (Some(1), 1));
    rig.lose(&[1], file).await;
    assert_eq!(spare(&rig).await, (Some(0), 0));
}

#[tokio::test(start_paused = true)]
async fn a_place_that_refuses_writes_is_not_spare() {
    let rig = Rig::new().await;
    assert_eq!(spare(&rig).await, (Some(1), 1));
    let refusing = Intercepted::new(|_| async { Action::Reject }).over(&rig.stores[2]);
    let stores: [Arc<dyn ObjectStore>; 3] =
        [Arc::new(rig.stores[0].clone()), Arc::new(rig.stores[1].clone()), Arc::new(refusing)];
    let connect = move |place: &PlaceInfo| {
        let index = NAMES.iter().position(|&it| it == place.name).unwrap();
        Ok(Bucket::new(stores[index].clone(), Env::system(0)))
    };
    let places = Places::new(rig.direct(0), connect).in_quorum(&*rig.manifest().await, 0).unwrap();
    let keeper = places.keep_marks();
    tokio::time::sleep(std::time::Duration::from_secs(9)).await;
    drop(keeper);
    assert_eq!(spare(&rig).await, (Some(0), 0));
}

#[tokio::test(start_paused = true)]
async fn beside_an_emptied_place_a_command_waits_for_the_third_until_repair_gives_that_up() {
    let rig = Rig::new().await;
    roll_back(&rig.stores[0], &InMemory::new()).await;
    rig.delay(1, 3_600_000);
    let error = rig.exported().await.unwrap_err().to_string();
    assert!(error.contains("a has been emptied or rolled back"), "{error}");
    let findings = repair(&rig.connect(), true, Arc::new(())).await.unwrap();
    assert_eq!(findings[0].remedy, Remedy::TrustPlace);
    assert_eq!(rig.exported().await.unwrap()[..4], WHOLE[..4]);
}

#[tokio::test(start_paused = true)]
async fn empty_buckets_that_wrong_variables_lead_to_make_no_majority() {
    let rig = Rig::new().await;
    let (manifest, wrong) = (rig.manifest().await, InMemory::new());
    let astray = || {
        let (own, wrong) = (rig.stores[0].clone(), wrong.clone());
        let connect = move |place: &PlaceInfo| {
            let store = if place.name == "a" { &own } else { &wrong };
            Ok(Bucket::new(Arc::new(store.clone()), Env::system(0)))
        };
        Places::new(rig.direct(0), connect).in_quorum(&manifest, 0).unwrap()
    };
    let error = export_with(&astray(), &Default::default(), Arc::new(())).await.unwrap_err();
    assert!(error.to_string().contains("Check the variables TIDEMARK_PLACE_"), "{error}");
    let places = astray();
    let quorum = places.quorum().unwrap();
    assert!(quorum.publish(&manifest).await.is_err());
    assert!(quorum.begin_replacement(&mut Nonce(1)).await.is_err());
    assert!(repair(&astray(), true, Arc::new(())).await.is_err());
    assert_eq!(wrong.list(None).count().await, 0);
}

#[tokio::test(start_paused = true)]
async fn verify_names_both_places_that_lack_a_segment() {
    let rig = Rig::new().await;
    let key = ObjectKey::Segment(rig.ungathered[1]);
    rig.lose(&[0], key).await;
    let mut lacking = Vec::new();
    for (index, name) in NAMES.iter().enumerate() {
        if rig.direct(index).get(key).await.unwrap().is_none() {
            lacking.push(Some(name.to_string()));
        }
    }
    let report = rig.verify().await;
    let named = report.problems.iter().chain(&report.also_missing);
    assert_eq!(lacking.len(), 2);
    assert_eq!(Vec::from_iter(named.map(|it| it.place.clone())), lacking);
}

/// Place 0 has forgotten all that the snapshot lacks, place 2 never got it, and place 1 is slow.
async fn with_only_a_slow_holder(delay_ms: u64) -> Rig {
    let rig = Rig::new().await;
    let segments = rig.direct(1).list(Prefix::Logs, usize::MAX).await.unwrap();
    for place in [0, 2] {
        let in_others = rig.direct(place).list(Prefix::Logs, usize::MAX).await.unwrap();
        let keys = segments.iter().chain(&in_others).map(|it| it.key);
        for key in
            keys.filter(|key| matches!(key, ObjectKey::Segment(at) if *at >= rig.ungathered[0]))
        {
            let Some(bytes) = rig.direct(place).get(key).await.unwrap() else { continue };
            rig.direct(1).put(key, bytes).await.unwrap();
            rig.lose(&[place], key).await;
        }
    }
    rig.delay(1, delay_ms);
    rig
}

#[tokio::test(start_paused = true)]
async fn an_export_and_a_snapshot_have_the_writes_that_only_a_slow_place_has() {
    for delay_ms in [700, 1300, 2400] {
        let rig = with_only_a_slow_holder(delay_ms).await;
        assert_eq!(rig.exported().await.unwrap(), WHOLE, "{delay_ms} ms");

        let rig = with_only_a_slow_holder(delay_ms).await;
        snapshots::create(&rig.connect(), Some("s")).await.unwrap();
        rig.delay(1, 5);
        let options = Options { at: Some(At::Snapshot("s".into())), ..Options::default() };
        let (text, _) = export_with(&rig.connect(), &options, Arc::new(())).await.unwrap();
        assert!(KEYS.iter().all(|key| text.contains(key)), "{delay_ms} ms: {text}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_export_has_the_tides_and_files_that_only_a_slow_place_has() {
    let rig = Rig::new().await;
    let files = Vec::from_iter(rig.manifest().await.files().map(|it| it.key()));
    let tides = rig.tides().await.into_iter().flat_map(ObjectKey::with_twin);
    for key in tides.chain(files) {
        rig.lose(&[0, 2], key).await;
    }
    rig.delay(1, 2400);
    assert_eq!(rig.exported().await.unwrap(), WHOLE);
}

/// The slow place has newer tides each time that it answers.
#[tokio::test(start_paused = true)]
async fn an_export_of_a_busy_database_ends_although_its_link_to_a_place_is_slow() {
    let rig = Rig::new().await;
    let (_compactor, replica) = (rig.compactor().await, rig.replica().await);
    let export = async {
        sleep(Duration::from_secs(3)).await;
        let export = async |delay_ms| {
            let places = rig.connect_with_delay(1, delay_ms);
            export_with(&places, &Options::default(), Arc::new(())).await.unwrap().0
        };
        join_all([250, 500, 900, 2400].map(export)).await
    };
    tokio::select! {
        biased;
        texts = export => assert!(texts.iter().all(|it| it.contains("busy0"))),
        _ = join_all([0, 1, 2].map(|_| write_rows(&replica, "busy", 60))) => panic!("it never ends"),
    }
}
