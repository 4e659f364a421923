//! Compactors that can publish manifests, but cannot store files.

use tokio::time::{Instant, sleep};

use crate::process::{NO_RETIREMENT, assert_counted, database, manifest, start};
use crate::rig::secs;
use crate::writer::LogWriter;

#[tokio::test(start_paused = true)]
async fn a_compactor_whose_folds_all_fail_yields_to_its_standby() {
    let rig = database(NO_RETIREMENT).await;
    let (failing, faults) = start(&rig, "a").await;
    faults.lock().reject_puts = Some("snapshots");
    let mut writer = LogWriter::join(&rig).await;
    let (standby, _) = start(&rig, "b").await;
    writer.count_for(20).await;
    writer.idle_for(12).await;
    assert!(standby.status().compacting && !failing.status().compacting);
    assert_eq!(manifest(&rig).await.epoch, 2);
    assert_counted(&rig, 20).await;
}

#[tokio::test(start_paused = true)]
async fn failing_compactors_take_turns_slowly_and_recover() {
    for names in [&["a"][..], &["a", "b"]] {
        let rig = database(NO_RETIREMENT).await;
        let compactors = futures::future::join_all(names.iter().map(|it| start(&rig, it))).await;
        compactors.iter().for_each(|(_, faults)| faults.lock().reject_puts = Some("snapshots"));
        let mut writer = LogWriter::join(&rig).await;
        writer.count_for(5).await;
        sleep(secs(295)).await;
        let epochs = manifest(&rig).await.epoch;
        assert!((2..=15).contains(&epochs), "{epochs} epochs in 300 s");

        compactors.iter().for_each(|(_, faults)| faults.lock().reject_puts = None);
        writer.idle_for(60).await;
        assert_counted(&rig, 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_the_bucket_does_not_end_the_epoch() {
    let rig = database(NO_RETIREMENT).await;
    let (_compactor, faults) = start(&rig, "a").await;
    let mut writer = LogWriter::join(&rig).await;
    writer.count_for(3).await;
    faults.lock().held_until = Some(Instant::now() + secs(60));
    sleep(secs(60)).await;
    writer.idle_for(12).await;
    assert_eq!(manifest(&rig).await.epoch, 1);
    assert_counted(&rig, 3).await;
}
