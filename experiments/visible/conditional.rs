//! Conditional writes from the first replica of each region. `journal/conditional-writes.md` has the
//! results.

use std::time::Duration;

use futures::future::join_all;
use tidemark_crdt::{Batch, Change, Condition, Json, Op, Precondition, RowKey, Test};
use tidemark_devstore::Region;
use tidemark_replica::{Error, Pull, Replica, RequestOptions};
use tokio::time::{Instant, sleep_until};

use crate::{Record, WARM_UP, percentiles};

/// A call's region, how long it took, and whether it was saved.
pub type Outcome = (Region, Duration, bool);

/// Sends `rate` writes a second at random times, each to any of this many `rows`. The row is
/// read first, so that it is warm.
pub async fn run_writer(
    replica: Replica,
    region: Region,
    rate: f64,
    rows: u64,
    all: Record<Outcome>,
) {
    let (began, mut sent) = (Instant::now(), Instant::now());
    loop {
        sent += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
        sleep_until(sent).await;
        let (replica, all) = (replica.clone(), all.clone());
        tokio::spawn(async move {
            let row = RowKey::new("loads", &rand::random_range(0..rows).to_string()).unwrap();
            let options = RequestOptions { pull: Pull::None, ..RequestOptions::default() };
            replica.read(std::slice::from_ref(&row), &options).await.expect("nothing fails");
            let sent = Instant::now();
            let batch = unless_closed(row, Change::Incr { field: "n".into(), by: 1 });
            let is_saved = replica.write(batch, false, &options).await.is_ok();
            all.lock().extend((sent > began + WARM_UP).then(|| (region, sent.elapsed(), is_saved)));
        });
    }
}

pub fn report(outcomes: &[Outcome]) {
    for region in Region::ALL {
        let calls = Vec::from_iter(outcomes.iter().filter(|it| it.0 == region));
        if !calls.is_empty() {
            let [p50, p99] = percentiles(calls.iter().map(|it| it.1), [50, 99]);
            let saved = 100.0 * calls.iter().filter(|it| it.2).count() as f64 / calls.len() as f64;
            println!("{region}: {} conditional, {p50} / {p99} ms, {saved:.1}% saved", calls.len());
        }
    }
}

/// Every replica tries to close one row, at the same moment.
pub async fn race(replicas: &[Replica], name: &str) {
    let (row, options) = (RowKey::new("loads", name).unwrap(), RequestOptions::default());
    let set = |field: &str| Change::Set { field: field.into(), value: Json::of(&true).unwrap() };
    let write = async |replica: &Replica, field| {
        replica.write(unless_closed(row.clone(), set(field)), false, &options).await
    };
    write(&replicas[0], "open").await.expect("nothing fails");
    let began = Instant::now() + Duration::from_secs(2);
    sleep_until(began).await;
    let answers = join_all(replicas.iter().map(|replica| write(replica, "closed"))).await;
    let failures = answers.iter().filter_map(|it| it.as_ref().err());
    let lost = failures.filter(|it| matches!(it.error, Error::ConditionFailed { .. })).count();
    println!(
        "{} won and {lost} lost, within {:?}",
        answers.iter().flatten().count(),
        began.elapsed()
    );
}

fn unless_closed(row: RowKey, change: Change) -> Batch {
    let test = Test::Register { field: "closed".into(), exists: false };
    let conditions = Precondition::Conditions(vec![Condition { row: row.clone(), test }]);
    Batch::new(vec![Op { row, change }]).unwrap().only_if(conditions).unwrap()
}
