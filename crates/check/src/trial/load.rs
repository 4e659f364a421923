//! The open-loop load of a trial. Each write makes a new row, and every replica watches for it.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join_all, select_all, try_join_all};
use parking_lot::Mutex;
use tidemark_bucket::Env;
use tidemark_crdt::{Batch, Change, Json, Op, RowKey, WriteKey};
use tidemark_replica::{Bookmark, Event, Replica, RequestOptions, Watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Plan;
use crate::report::{Inconclusive, Percentiles, Timings};

const TABLE: &str = "trial";
/// About the bytes that a write with an empty value takes in a large tide.
const WRITE_OVERHEAD: u32 = 24;
const SHOW_TIMEOUT: Duration = Duration::from_secs(30);
const SHOW_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// When one replica first showed each row.
type Sightings = Arc<Mutex<HashMap<RowKey, Instant>>>;

struct Write {
    row: RowKey,
    due: Instant,
    sent: Instant,
    /// `None` if the write has failed.
    saved: Option<Instant>,
}

/// Writes from now on at the first `writers` of the `replicas`, and times the writes that are due within `timed`.
pub(super) async fn run(
    plan: &Plan,
    env: &Env,
    replicas: &[Replica],
    writers: usize,
    timed: &Range<Instant>,
) -> Result<Timings> {
    let table = RowKey::prefix(TABLE, "")?;
    let watches = try_join_all(replicas.iter().map(|it| open_watch(it, &table, None))).await?;
    let sightings = Vec::from_iter(replicas.iter().map(|_| Sightings::default()));
    let follow = |((replica, watch), seen): ((&Replica, _), _)| {
        env.spawn(note_sightings(replica.clone(), table.clone(), watch, seen))
    };
    let watching = select_all(replicas.iter().zip(watches).zip(sightings.clone()).map(follow));

    let writer = |(index, replica): (usize, &Replica)| {
        let writer = Writer { replica: replica.clone(), index, env: env.clone() };
        env.spawn(writer.write_until(plan.clone(), timed.end))
    };
    let measure = async {
        let mut writes = join_all(replicas[..writers].iter().enumerate().map(writer)).await;
        writes.iter_mut().for_each(|writes| writes.retain(|it| timed.contains(&it.due)));
        let visible = wait_until_shown(&writes, &sightings).await?;
        Ok(summarise(replicas, &writes, visible))
    };
    tokio::select! {
        timings = measure => timings,
        (Err(why), ..) = watching => Err(why.into()),
    }
}

/// Waits for `replica` to be current enough for a watch.
async fn open_watch(
    replica: &Replica,
    table: &RowKey,
    resume: Option<Bookmark>,
) -> Result<Watch, Inconclusive> {
    let deadline = Instant::now() + SHOW_TIMEOUT;
    while Instant::now() < deadline {
        match replica.watch_keys(table.clone(), resume.clone(), &RequestOptions::default()).await {
            Ok(watch) => return Ok(watch),
            Err(_) => sleep(SHOW_POLL_INTERVAL).await,
        }
    }
    Err(Inconclusive(format!("a replica stayed behind for {SHOW_TIMEOUT:?}")))
}

/// A watch ends when its replica falls behind. It is then resumed, as a client library would do.
async fn note_sightings(
    replica: Replica,
    table: RowKey,
    mut watch: Watch,
    sightings: Sightings,
) -> Result<Infallible, Inconclusive> {
    let mut resume = None;
    loop {
        match watch.next().await {
            Some(Event::Key { key, bookmark, .. }) => {
                sightings.lock().entry(key).or_insert_with(Instant::now);
                resume = Some(bookmark);
            }
            Some(Event::Progress { bookmark }) => resume = Some(bookmark),
            Some(Event::Reset { .. }) => {
                return Err(Inconclusive("a replica fell far behind".into()));
            }
            Some(Event::Change { .. } | Event::TooLarge { .. }) => {}
            None => watch = open_watch(&replica, &table, resume.clone()).await?,
        }
    }
}

/// How long each saved write took to show at the last replica.
async fn wait_until_shown(writes: &[Vec<Write>], sightings: &[Sightings]) -> Result<Vec<Duration>> {
    let deadline = Instant::now() + SHOW_TIMEOUT;
    let time_to_show = |write: &Write| {
        let later = |last: Instant, seen: &Sightings| Some(last.max(*seen.lock().get(&write.row)?));
        Some(sightings.iter().try_fold(write.due, later)? - write.due)
    };
    loop {
        let saved = writes.iter().flatten().filter(|it| it.saved.is_some());
        let times: Option<Vec<_>> = saved.map(time_to_show).collect();
        if times.is_some() || Instant::now() > deadline {
            let late = || Inconclusive(format!("a write took over {SHOW_TIMEOUT:?} to show"));
            return Ok(times.ok_or_else(late)?);
        }
        sleep(SHOW_POLL_INTERVAL).await;
    }
}

fn summarise(replicas: &[Replica], writes: &[Vec<Write>], visible: Vec<Duration>) -> Timings {
    let mut saved = BTreeMap::<_, Vec<_>>::new();
    for (replica, writes) in replicas.iter().zip(writes) {
        let times = writes.iter().filter_map(|write| Some(write.saved? - write.due));
        saved.entry(replica.status().region).or_default().extend(times);
    }
    let of_region = |(region, times)| Some((region, Percentiles::of(times)?));
    let all = || writes.iter().flatten();
    Timings {
        timed_writes: visible.len(),
        failed_writes: all().count() - visible.len(),
        visible_ms: Percentiles::of(visible),
        saved_ms: saved.into_iter().filter_map(of_region).collect(),
        lag_ms: Percentiles::of(all().map(|write| write.sent - write.due)),
    }
}

#[derive(Clone)]
struct Writer {
    replica: Replica,
    index: usize,
    env: Env,
}

impl Writer {
    /// Sends this replica's share of the writes, at the times of a Poisson process.
    async fn write_until(self, plan: Plan, end: Instant) -> Vec<Write> {
        let mean_gap = Duration::from_secs(plan.writers.into()) / plan.rate;
        let (mut due, mut writes) = (Instant::now(), Vec::new());
        loop {
            let uniform = (self.env.random() as f64 + 1.0) / u64::MAX as f64;
            due += mean_gap.mul_f64(uniform.ln().abs());
            if due >= end {
                return join_all(writes).await;
            }
            sleep_until(due).await;
            writes.push(self.env.spawn(self.clone().write(writes.len(), plan.write_size, due)));
        }
    }

    async fn write(self, number: usize, size: u32, due: Instant) -> Write {
        let (name, sent) = (format!("{}-{number}", self.index), Instant::now());
        let row = RowKey::new(TABLE, &name).expect("the key is short");
        let saved = self.save(row.clone(), size).await.ok().map(|()| Instant::now());
        Write { row, due, sent, saved }
    }

    /// Gives the write a key as a client library would.
    async fn save(&self, row: RowKey, size: u32) -> Result<()> {
        let (home, clock_ms) = self.replica.key_hints();
        let name = format!("{}@{}", row.key(), home.context("the replica has no log")?);
        let key = WriteKey::new(clock_ms / 1000, &name)?;
        let words = 0..size.saturating_sub(WRITE_OVERHEAD) / 8;
        let text = String::from_iter(words.map(|_| format!("{:016x}", self.env.random())));
        let change = Change::Set { field: "value".into(), value: Json::of(&text)? };
        let batch = Batch::new(vec![Op { row, change }])?;
        self.replica.write_keyed(&key, batch, false, &RequestOptions::default()).await.result?;
        Ok(())
    }
}
