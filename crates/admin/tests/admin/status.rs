//! `status` shows who is at work, and who is behind.

use std::time::Duration;

use futures::StreamExt;
use object_store::ObjectStore;
use serde_json::json;
use tidemark_admin::status::status;

use crate::quorum_rig::Rig;
use crate::test_db::{TestDb, incr};

#[tokio::test(start_paused = true)]
async fn a_new_database_has_nobody_at_work() {
    let status = status(&TestDb::new().await.bucket).await.unwrap();
    assert!(status.gatherer.is_none() && status.compactor.is_none() && status.logs.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_silent_gatherer_and_what_waits_for_it_are_shown() {
    let mut db = TestDb::in_use().await;
    db.push(2, vec![incr("a", 1)]).await;
    let status = status(&db.bucket).await.unwrap();

    let json = serde_json::to_value(&status).unwrap();
    assert_eq!(json["compactor"], json!({"name": "compactor-0", "epoch": 1, "backlog_tides": 1}));
    assert_eq!((&json["tide"], &json["snapshot"]["rows"]), (&json!(4), &json!(3000)));
    assert_eq!(json["logs"][1]["lag_segments"], 1);

    let table = status.to_string();
    assert!(table.contains("Gatherer   compactor-0  (SILENT)"), "{table}");
    let logs = "REPLICA   REGION  LOG  SEQ  FLOOR  TIDES BEHIND  UNGATHERED\n\
                london-1  london    1    1      2             2           0\n\
                sydney-2  sydney    2    1      2             2           1\n";
    assert!(table.ends_with(logs), "{table}");
}

#[tokio::test(start_paused = true)]
async fn a_new_tide_shows_a_live_gatherer_and_a_seal_does_not() {
    for sealed in [false, true] {
        let mut db = TestDb::in_use().await;
        let bucket = db.bucket.clone();
        let fill_next_slot = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            if sealed { db.take_over().await } else { db.tide().await }
        };
        let (status, _) = tokio::join!(status(&bucket), fill_next_slot);
        assert_eq!(status.unwrap().gatherer.unwrap().alive, !sealed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_quorum_is_shown_with_one_place_emptied_and_another_down() {
    let rig = Rig::new().await;
    let _compactor = rig.compactor().await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    let paths = rig.stores[1].list(None).map(|it| it.map(|it| it.location)).boxed();
    rig.stores[1].delete_stream(paths).count().await;
    rig.cut_off(Some(2));
    tokio::time::sleep(Duration::from_secs(3)).await;
    let shown = tokio::time::timeout(Duration::from_secs(60), status(rig.connect())).await;
    let shown = shown.expect("it hangs").unwrap();
    assert!(!shown.is_tide_confirmed && shown.spare_places == Some(0));
    assert!(shown.to_string().contains("TOO FEW PLACES ANSWER"));
}
