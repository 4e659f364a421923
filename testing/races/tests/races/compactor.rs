//! Races between the tide reader and the fold, and between the LSM tree and the sweeper.

use std::pin::pin;

use futures::future::{Either, select};
use tidemark_races::{Machine, explore};
use tidemark_replica::Hold;

use crate::cluster::{self, Writer, check_final_count, pause};

/// A standby whose tide reader is behind the snapshot still adds old tides to its backlog while its
/// first fold takes tides from there.
#[test]
fn a_standby_that_takes_over_folds_each_tide_once() {
    explore(60, |machine| async move {
        cluster::init(&machine).await;
        let mut active = cluster::compactor(&machine).await;
        let handovers = async {
            for _ in 0..8 {
                let standby = cluster::compactor(&machine).await;
                pause(1000).await;
                std::mem::replace(&mut active, standby).shutdown().await;
            }
        };
        let writer = write_during(&machine, handovers).await;
        check_final_count(&machine, &[writer]).await;
    });
}

#[test]
fn the_sweeper_deletes_no_file_of_the_snapshot() {
    explore(30, |machine| async move {
        cluster::init(&machine).await;
        let _compactor = cluster::compactor(&machine).await;
        let bucket = machine.bucket();
        let checks = async {
            for _ in 0..60 {
                pause(100).await;
                for file in bucket.manifest().await.unwrap().value.files() {
                    if bucket.head(file.key()).await.unwrap().is_none() {
                        let later = bucket.manifest().await.unwrap().value;
                        assert!(later.files().all(|it| it != file), "{} was swept", file.key());
                    }
                }
            }
        };
        let writer = write_during(&machine, checks).await;
        check_final_count(&machine, &[writer]).await;
    });
}

/// Writes to a replica of its own until `work` ends.
async fn write_during(machine: &Machine, work: impl Future<Output = ()>) -> Writer {
    let replica = cluster::replica(machine, Hold::Hot, 1 << 20).await;
    let (mut writer, mut work) = (Writer::default(), pin!(work));
    loop {
        // A write is never cancelled, so that its outcome is always counted.
        let mut write = Box::pin(async {
            writer.write(&replica).await;
            pause(50).await;
        });
        if let Either::Right(_) = select(&mut write, &mut work).await {
            write.await;
            return writer;
        }
    }
}
