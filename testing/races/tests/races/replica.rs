//! Calls from many threads, which race with pulling, pushing, and moving to new snapshots.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use futures::future::join_all;
use tidemark_crdt::{RowKey, RowValue};
use tidemark_races::{Machine, explore};
use tidemark_replica::{Event, Hold, ReadResult, Replica, RequestOptions, Scan, Session};

use crate::cluster::{self, ROWS, Writer, check_final_count, count_of, keys, pause};

/// The count that was shown at each version, by any replica.
type Shown = Arc<Mutex<BTreeMap<String, i128>>>;

/// What a read or a scan has answered.
struct Reading {
    count: i128,
    version: String,
    session: Session,
}

impl Reading {
    fn of<T>(answer: ReadResult<T>, rows: fn(T) -> Vec<RowValue>) -> Self {
        let version = serde_json::to_string(&answer.version.vector()).unwrap();
        Self { count: count_of(rows(answer.value)), version, session: answer.session }
    }
}

#[test]
fn reads_agree_with_their_versions_on_a_local_snapshot() {
    explore(24, |machine| sessions(machine, Hold::All, 16 << 20));
}

#[test]
fn reads_agree_with_their_versions_with_rows_cached() {
    explore(24, |machine| sessions(machine, Hold::Hot, 16 << 20));
}

/// No row and hardly any tide fits in memory, so every read fetches with the lock released. A local
/// snapshot folds tides that it reads from the bucket, and sometimes the sweeper deletes them
/// first.
#[test]
fn reads_agree_with_their_versions_with_nothing_cached() {
    explore(36, |machine| sessions(machine, Hold::Auto, 4000));
    explore(12, |machine| sessions(machine, Hold::Hot, 4000));
}

/// Every read goes to the buckets, and shares their clients with the tasks that pull and push. A
/// quorum starts so many tasks that a long run would take Shuttle minutes.
#[test]
fn reads_agree_with_their_versions_in_a_quorum() {
    explore(12, |machine| async move {
        machine.stop_preempting();
        cluster::init_quorum(&machine).await;
        let _compactor = cluster::compactor(&machine).await;
        let start = || cluster::replica(&machine, Hold::Hot, 4000);
        let (replicas, shown) = ([start().await, start().await], Shown::default());
        join_all(replicas.iter().map(Replica::ready)).await;

        machine.start_preempting();
        let start = |first| machine.env().spawn(client(replicas.clone(), first, shown.clone()));
        let clients = [0, 1, 2].map(start);
        pause(4000).await;
        machine.stop_preempting();
        let writers = join_all(clients).await;
        assert!(check_final_count(&machine, &writers).await > 0);
    });
}

#[test]
fn a_shutdown_loses_no_saved_write_and_stores_no_refused_one() {
    explore(60, |machine| async move {
        cluster::init(&machine).await;
        let _compactor = cluster::compactor(&machine).await;
        let replica = cluster::replica(&machine, Hold::Hot, 1 << 20).await;
        replica.ready().await;
        let writers = [0, 7, 20].map(|gap| {
            let replica = replica.clone();
            machine.env().spawn(async move {
                let mut writer = Writer::default();
                for _ in 0..20 {
                    writer.write(&replica).await;
                    pause(gap).await;
                }
                writer
            })
        });
        pause(machine.env().random() % 400).await;
        replica.shutdown().await;
        check_final_count(&machine, &join_all(writers).await).await;
    });
}

/// Three clients move between two replicas, and a watch runs on each.
async fn sessions(machine: Machine, hold: Hold, memory: u64) {
    cluster::init(&machine).await;
    let _compactor = cluster::compactor(&machine).await;
    let start = || cluster::replica(&machine, hold, memory);
    let replicas = [start().await, start().await];
    join_all(replicas.iter().map(Replica::ready)).await;

    let (env, shown) = (machine.env(), Shown::default());
    let watches = replicas.clone().map(|replica| {
        let delivered = Arc::<Mutex<[i128; ROWS]>>::default();
        (delivered.clone(), env.spawn(watch(replica, delivered)))
    });
    let clients = [0, 1, 2].map(|first| env.spawn(client(replicas.clone(), first, shown.clone())));
    let count = check_final_count(&machine, &join_all(clients).await).await;
    for replica in &replicas {
        replica.ready().await;
        assert_eq!(cluster::strong_count(replica).await, count);
    }
    pause(1000).await;
    for (delivered, _) in &watches {
        assert_eq!(*delivered.lock().unwrap(), [count; ROWS], "a watch has missed a change");
    }
}

async fn client(replicas: [Replica; 2], first: usize, shown: Shown) -> Writer {
    let (mut writer, mut least) = (Writer::default(), 0);
    for turn in first..first + 16 {
        let replica = &replicas[turn / 4 % 2];
        writer.write(replica).await;
        let call = RequestOptions { session: writer.session, ..RequestOptions::default() };
        let answer =
            if turn % 2 == 0 { read(replica, &call).await } else { scan(replica, &call).await };
        if let Some(Reading { count, version, session }) = answer {
            assert!(count >= least.max(writer.saved), "a session went back to {count}");
            let mut shown = shown.lock().unwrap();
            let earlier = *shown.entry(version).or_insert(count);
            assert_eq!(count, earlier, "two answers at one version");
            (least, writer.session) = (count, Some(session));
        }
        pause(100).await;
    }
    writer
}

async fn read(replica: &Replica, call: &RequestOptions) -> Option<Reading> {
    let answer = replica.read(&keys(), call).await.ok()?;
    Some(Reading::of(answer, |rows| rows.into_iter().flatten().collect()))
}

async fn scan(replica: &Replica, call: &RequestOptions) -> Option<Reading> {
    let scan = Scan { prefix: table(), after: None, limit: ROWS };
    Some(Reading::of(replica.scan(&scan, call).await.ok()?, |page| page.rows))
}

/// Keeps `delivered` equal to the rows' counts, as an application would. A watch that cannot stay
/// current ends, and is resumed from its last bookmark.
async fn watch(replica: Replica, delivered: Arc<Mutex<[i128; ROWS]>>) {
    let read_all = async || loop {
        match read(&replica, &RequestOptions::default()).await {
            Some(answer) => break *delivered.lock().unwrap() = [answer.count; ROWS],
            None => pause(100).await,
        }
    };
    let mut resume = None;
    loop {
        if let Ok(mut watch) =
            replica.watch(table(), resume.clone(), &RequestOptions::default()).await
        {
            while let Some(event) = watch.next().await {
                if resume.is_none() || matches!(event, Event::Reset { .. }) {
                    read_all().await;
                }
                let (Event::Change { bookmark, .. }
                | Event::TooLarge { bookmark, .. }
                | Event::Key { bookmark, .. }
                | Event::Reset { bookmark }
                | Event::Progress { bookmark }) = &event;
                resume = Some(bookmark.clone());
                if let Event::Change { key, row: Some(row), .. } = event {
                    delivered.lock().unwrap()[keys().binary_search(&key).unwrap()] =
                        row.counters["n"];
                }
            }
        }
        pause(100).await;
    }
}

fn table() -> RowKey {
    RowKey::prefix("t", "").unwrap()
}
