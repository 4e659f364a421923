//! Commands during which a move begins or ends, or whose reads time out.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use object_store::limit::LimitStore;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_admin::export::Options;
use tidemark_admin::history::{At, snapshots};
use tidemark_admin::repair::{Finding, repair};
use tidemark_admin::verify::verify;
use tidemark_bucket::format::Settings;
use tidemark_bucket::{Address, Bucket, Env, Nonce};
use tidemark_places::{Places, find_database};
use tidemark_replica::Replica;
use tokio::time::{Instant, sleep, timeout};

use crate::quorum_places::{assert_exported, quorum, roll_back};
use crate::quorum_rig::{ALL, Rig};
use crate::test_db::export_with;
use crate::three_stores::{SavedRow, Stores, place, write_rows};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const QUICK: Settings =
    Settings { snapshot_every: ms(2000), keep: Duration::ZERO, ..Settings::DEFAULT };

/// Writes until the compactor has replaced the place. It begins with that in the first 7 s.
async fn empty_sydney_under_load(stores: &Stores, replica: &Replica) {
    roll_back(&stores.0[2], &InMemory::new()).await;
    let list = async || {
        stores.find(0).await.unwrap().home().manifest().await.unwrap().value.places.clone()
    };
    write_rows(replica, "b", 7).await;
    assert_eq!(list().await.version, 2);
    write_rows(replica, "c", 15).await;
    assert!(!list().await.is_moving());
}

/// Runs `verify`, `export` and `snapshot create`, each as a new process, and checks their results.
async fn run_commands(stores: &Stores, saved: &[SavedRow], snapshot: Option<&str>) {
    let find = async || stores.find(0).await.unwrap();
    let verify = async {
        let report = verify(&find().await, Arc::new(())).await.unwrap();
        // Only the emptied place's mark may be missed.
        assert!(report.problems.len() <= report.gone_back.len(), "{report:?}");
        assert!(report.problems.iter().all(|it| it.place.as_deref() == Some("sydney")));
    };
    let snapshot = async {
        let Some(name) = snapshot else { return };
        snapshots::create(&find().await, Some(name)).await.unwrap();
        assert_snapshot_has(&find().await, name, saved).await;
    };
    tokio::join!(verify, async { assert_exported(&find().await, saved).await }, snapshot);
}

async fn assert_snapshot_has(places: &Places, name: &str, saved: &[SavedRow]) {
    let options = Options { at: Some(At::Snapshot(name.into())), ..Options::default() };
    let (rows, _) = export_with(places, &options, Arc::new(())).await.unwrap();
    assert!(saved.iter().all(|it| rows.contains(&format!(r#""key":"{}","#, it.key))), "{rows}");
    assert!(rows.lines().all(|line| line.contains(r#"{"n":1}"#)), "{rows}");
}

#[tokio::test(start_paused = true)]
async fn commands_work_at_whichever_step_a_replacement_begins() {
    let (stopped, compactor, replica) = quorum(Settings::DEFAULT).await;
    let mut saved = write_rows(&replica, "a", 1).await;
    drop(compactor);
    saved.extend(write_rows(&replica, "b", 1).await);
    drop(replica);
    roll_back(&stopped.0[2], &InMemory::new()).await;
    for lead in (0..900).step_by(60) {
        let stores = Stores(stopped.0.each_ref().map(InMemory::fork));
        let replace = async {
            sleep(ms(lead)).await;
            let (places, mut nonce) = (stores.find(0).await.unwrap(), Nonce(9));
            while !places.home().manifest().await.unwrap().value.places.is_replacing() {
                places.quorum().unwrap().begin_replacement(&mut nonce).await.unwrap();
            }
        };
        let commands = async {
            sleep(ms(500)).await;
            run_commands(&stores, &saved, Some("s")).await;
        };
        tokio::join!(replace, commands);
    }
}

#[tokio::test(start_paused = true)]
async fn commands_work_while_a_compactor_replaces_an_emptied_place() {
    // Each snapshot ends the compactor's epoch, so earlier ones would put the replacement off.
    const SNAPSHOT_STEPS: [u64; 2] = [18, 25];
    let (stores, _compactor, replica) = quorum(QUICK).await;
    let saved = write_rows(&replica, "a", 1).await;
    let start = async |step: u64| {
        sleep(ms(400 * step)).await;
        let name = format!("s{step}");
        run_commands(&stores, &saved, SNAPSHOT_STEPS.contains(&step).then_some(&name)).await;
    };
    tokio::join!(empty_sydney_under_load(&stores, &replica), join_all((0..30).map(start)));
    sleep(Duration::from_secs(30)).await;
    let places = stores.find(0).await.unwrap();
    for step in SNAPSHOT_STEPS {
        assert_snapshot_has(&places, &format!("s{step}"), &saved).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_export_does_not_wait_for_the_places_of_a_move_that_has_ended() {
    for lead in (20..100).step_by(15) {
        let rig = Rig::new().await;
        let old_mark = rig.connect().quorum().unwrap().mark_key();
        roll_back(&rig.stores[2], &InMemory::new()).await;
        rig.connect().quorum().unwrap().begin_replacement(&mut Nonce(9)).await.unwrap();
        let mut export = pin!(rig.exported());
        timeout(ms(lead), &mut export).await.unwrap_err();

        // The export is paused meanwhile.
        let (_compactor, replica) = (rig.compactor().await, rig.replica().await);
        while rig.manifest().await.places.is_moving() {
            write_rows(&replica, "a", 1).await;
        }
        for key in old_mark.with_twin() {
            rig.lose(ALL, key).await;
        }
        let exported = timeout(Duration::from_secs(5), export).await;
        assert_eq!(exported.expect("it waits for the old list").unwrap(), [1; 7], "{lead} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn repair_waits_for_a_replacement_and_gives_up_without_a_compactor() {
    let rig = Rig::new().await;
    roll_back(&rig.stores[2], &InMemory::new()).await;
    rig.connect().quorum().unwrap().begin_replacement(&mut Nonce(9)).await.unwrap();
    let error = repair(&rig.connect(), true, Arc::new(())).await.unwrap_err();
    assert!(error.to_string().contains("is moving to other places"), "{error}");

    let (stores, _compactor, replica) = quorum(QUICK).await;
    let saved = write_rows(&replica, "a", 1).await;
    let start = async |step: u64| {
        sleep(ms(400 * step)).await;
        let places = stores.find(0).await.unwrap();
        let findings = repair(&places, step.is_multiple_of(2), Arc::new(())).await.unwrap();
        let is_of_sydney = |it: &Finding| it.problem.place.as_deref() == Some("sydney");
        assert!(findings.iter().all(is_of_sydney), "{findings:?}");
    };
    tokio::join!(empty_sydney_under_load(&stores, &replica), join_all((0..20).map(start)));
    assert_exported(&stores.find(0).await.unwrap(), &saved).await;
}

#[tokio::test(start_paused = true)]
async fn verify_says_that_an_emptied_place_has_gone_back_and_a_silent_one_has_not() {
    let rig = Rig::new().await;
    rig.cut_off(Some(1));
    let report = rig.verify().await;
    assert_eq!((report.unreached, report.gone_back), (["b".into()].into(), [].into()));
    rig.delay(1, 5);
    roll_back(&rig.stores[2], &InMemory::new()).await;
    assert_eq!(rig.verify().await.gone_back, ["c".into()].into());
}

/// The database for a process that gets one answer from each store in 30 ms, as if it lacked CPU.
async fn find_slowly(stores: &Stores) -> Places {
    let delays = ThrottleConfig { wait_get_per_call: ms(30), ..ThrottleConfig::default() };
    let queues =
        stores.0.clone().map(|it| Arc::new(LimitStore::new(ThrottledStore::new(it, delays), 1)));
    let connect = move |url: &str| {
        let index = (0..3).position(|index| place(index).url == url).unwrap();
        Ok(Bucket::new(queues[index].clone(), Env::system(0)))
    };
    let found = find_database(&[Address::from(&place(0))], |it| connect(&it.url)).await.unwrap();
    found.places(Places::new(found.bucket.clone(), move |it| connect(&it.url))).unwrap()
}

#[tokio::test(start_paused = true)]
async fn commands_outlast_the_queue_of_their_own_reads() {
    let home = Stores::with(Settings::DEFAULT).await;
    let (compactor, replica) = home.serve(0).await;
    for (stores, compactor, replica) in
        [(home, compactor, replica), quorum(Settings::DEFAULT).await]
    {
        let saved = write_rows(&replica, "a", 8).await;
        drop((compactor, replica));
        let report = verify(&find_slowly(&stores).await, Arc::new(())).await.unwrap();
        assert!(report.problems.is_empty() && report.segments + report.tides > 200, "{report:?}");
        let plan = repair(&find_slowly(&stores).await, false, Arc::new(())).await.unwrap();
        assert!(plan.iter().all(|it| !it.problem.needed), "{plan:?}");
        assert_exported(&find_slowly(&stores).await, &saved).await;
    }
}

#[tokio::test(start_paused = true)]
async fn commands_outlast_a_short_outage_of_all_places_at_any_step() {
    let rig = Rig::new().await;
    for start in (1..200).step_by(9) {
        let outage = async {
            sleep(ms(start)).await;
            ALL.iter().for_each(|&place| rig.cut_off(Some(place)));
            sleep(Duration::from_secs(9)).await;
            ALL.iter().for_each(|&place| rig.delay(place, 5));
        };
        let (report, exported, ()) = tokio::join!(rig.verify(), rig.exported(), outage);
        assert_eq!((report.problems, exported.unwrap()), (vec![], [1; 7]), "{start} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_command_gives_up_while_two_places_stay_silent() {
    let (rig, began) = (Rig::new().await, Instant::now());
    let outage = async {
        sleep(ms(30)).await;
        [0, 1].into_iter().for_each(|place| rig.cut_off(Some(place)));
    };
    let (exported, ()) = tokio::join!(rig.exported(), outage);
    assert!(exported.unwrap_err().to_string().contains("cannot be reached"));
    assert!(began.elapsed() < Duration::from_secs(45), "{:?}", began.elapsed());
}
