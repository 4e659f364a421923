//! Real replicas and a real compactor run again after a repair.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectStore, ObjectStoreExt};
use tidemark_admin::repair::{Remedy, repair};
use tidemark_admin::verify::verify;
use tidemark_bucket::ObjectKey;
use tidemark_replica::{Pull, Replica, RequestOptions};

use crate::live::{Cluster, save};
use crate::test_db::row;

async fn counts<const N: usize>(replica: &Replica, keys: [&str; N]) -> Vec<i128> {
    let strong = RequestOptions {
        pull: Pull::Strong,
        timeout: Duration::from_secs(30),
        ..RequestOptions::default()
    };
    let rows = replica.read(&keys.map(row), &strong).await.unwrap().value;
    rows.iter().flatten().map(|row| row.counters["n"]).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_writes_after_a_lost_segment_are_gathered() {
    let cluster = Cluster::new().await;
    let slots = cluster.leave_ungathered(&["k1", "k2", "k3"]).await;
    let bucket = cluster.connect(0);
    bucket.delete(&[slots[1], slots[1].next()].map(ObjectKey::Segment)).await.unwrap();

    let (_compactor, reader) = (cluster.compactor().await, cluster.replica().await);
    let findings = repair(&bucket, true, Arc::new(())).await.unwrap();
    let remedies = Vec::from_iter(findings.iter().map(|it| &it.remedy));
    assert!(matches!(remedies[..], [Remedy::Skip { .. }, Remedy::RestoreSegment]), "{findings:?}");
    assert_eq!(counts(&reader, ["k1", "k2", "k3"]).await, [1, 0, 1]);
    assert_eq!(verify(&bucket, Arc::new(())).await.unwrap().problems, []);
}

/// The old objects replace all others, except for the last few that the processes go on to write.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_database_runs_again_after_a_copy_was_put_back_under_running_processes() {
    let cluster = Cluster::new().await;
    let (compactor, replica) = (cluster.compactor().await, cluster.replica().await);
    save(&replica, &["k1".into()]).await.unwrap();
    let copy = cluster.0.fork();

    for _ in 0..20 {
        save(&replica, &["k2".into()]).await.unwrap();
        counts(&replica, ["k2"]).await;
    }
    let undone: Vec<_> = cluster.0.list(None).map_ok(|it| it.location).try_collect().await.unwrap();
    // Without a compactor nothing is swept, and the replica takes over the gathering.
    drop(compactor);
    save(&replica, &["k3".into()]).await.unwrap();
    counts(&replica, ["k3"]).await;
    save(&replica, &["k3".into()]).await.unwrap();
    drop(replica);
    for path in undone {
        cluster.0.delete(&path).await.unwrap();
    }
    let mut objects = copy.list(None);
    while let Some(object) = objects.next().await {
        let path = object.unwrap().location;
        let bytes = copy.get(&path).await.unwrap().bytes().await.unwrap();
        cluster.0.put(&path, bytes.into()).await.unwrap();
    }

    let bucket = cluster.connect(0);
    assert_ne!(verify(&bucket, Arc::new(())).await.unwrap().problems, []);
    let findings = repair(&bucket, true, Arc::new(())).await.unwrap();
    assert!(findings.iter().all(|finding| !finding.is_open()), "{findings:#?}");

    let (_compactor, replica) = (cluster.compactor().await, cluster.replica().await);
    save(&replica, &["k4".into()]).await.unwrap();
    let counts = counts(&replica, ["k1", "k3", "k4"]).await;
    assert_eq!(counts, [1, 2, 1], "{findings:#?}");
    assert_eq!(verify(&bucket, Arc::new(())).await.unwrap().problems, []);
}
