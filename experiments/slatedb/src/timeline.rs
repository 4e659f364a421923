//! The times that the processes record, and their messages to the run that started them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use slatedb::DbStatus;
use tokio::sync::watch;

/// Microseconds on the clock that all the processes share.
pub type Micros = u64;

pub const SECOND: Micros = 1_000_000;

pub fn now() -> Micros {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as Micros
}

/// A timer would round a moment that has already come up to the next millisecond.
pub async fn wait_until(moment: Micros) {
    if let Some(wait) = moment.checked_sub(now()) {
        tokio::time::sleep(Duration::from_micros(wait)).await;
    }
}

/// When a process's durable sequence number advanced, and to what.
#[derive(Default, Serialize, Deserialize)]
pub struct Timeline(Vec<(Micros, u64)>);

impl Timeline {
    /// Notes each advance until the sequence number that `last` yields has been reached.
    pub async fn record(
        mut status: watch::Receiver<DbStatus>,
        last: impl Future<Output = Result<u64>>,
    ) -> Result<Timeline> {
        let mut last = std::pin::pin!(last);
        let (mut timeline, mut reached, mut goal) = (Timeline::default(), 0, None);
        while goal.is_none_or(|goal| reached < goal) {
            tokio::select! {
                seq = &mut last, if goal.is_none() => goal = Some(seq?),
                changed = status.changed() => {
                    changed.context("the database closed")?;
                    reached = reached.max(status.borrow_and_update().durable_seq);
                    timeline.0.push((now(), reached));
                }
            }
        }
        Ok(timeline)
    }

    /// When it first included `seq`, which must be no later than the last that was waited for.
    pub fn reached(&self, seq: u64) -> Micros {
        self.0[self.0.partition_point(|&(_, reached)| reached < seq)].0
    }
}

/// What the writer reports when all its writes are durable.
#[derive(Serialize, Deserialize)]
pub struct Written {
    /// When each write was due, and the sequence number that it got.
    pub writes: Vec<(Micros, u64)>,
    pub saved: Timeline,
}

/// Sends one line to the run.
pub fn send_line(message: &impl Serialize) -> Result<()> {
    println!("{}", serde_json::to_string(message)?);
    Ok(())
}

/// Waits for one line from the run.
pub async fn receive_line<T: DeserializeOwned>() -> Result<T> {
    let line = tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await?;
    Ok(serde_json::from_str(&line.context("the run has ended")??)?)
}
