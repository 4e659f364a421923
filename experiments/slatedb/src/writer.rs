//! The one process that may write.

use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use slatedb::Db;
use slatedb::config::Settings;
use tokio::sync::oneshot;

use crate::timeline::{Micros, SECOND, Timeline, Written, receive_line, send_line, wait_until};
use crate::workload::{LAST_KEY, Workload};
use crate::{DATABASE, Options};

/// Writes on their way into the memtable. None of them waits here to become durable.
const IN_FLIGHT: usize = 1024;

pub async fn write(options: &Options, store: Arc<dyn ObjectStore>) -> Result<()> {
    let settings = Settings { flush_interval: Some(options.flush), ..Settings::default() };
    let db = Db::builder(DATABASE, store).with_settings(settings).build().await?;
    send_line(&"ready")?;
    let start = receive_line().await?;

    let (finish, finished) = oneshot::channel();
    let saved = tokio::spawn(Timeline::record(db.subscribe(), async { Ok(finished.await?) }));
    let writes = offer(options, &db, start).await?;
    let last = db.put(LAST_KEY, "done").await?.seqnum();
    finish.send(last).ok();
    let saved = saved.await??;
    send_line(&last)?;

    // Encoding the notes takes a while, so it waits until the readers have been timed.
    receive_line::<()>().await?;
    send_line(&Written { writes, saved })
}

/// An open loop: each write is due at a fixed time, however slow the earlier ones are.
async fn offer(options: &Options, db: &Db, start: Micros) -> Result<Vec<(Micros, u64)>> {
    let mut workload = Workload::new(options.seed, options.rows);
    stream::iter(0..options.rate * (options.warm_up + options.seconds))
        .then(|index| async move {
            let due = start + index * SECOND / options.rate;
            wait_until(due).await;
            due
        })
        .map(|due| {
            let batch = workload.write();
            async move { Ok((due, db.write(batch).await?.seqnum())) }
        })
        .buffer_unordered(IN_FLIGHT)
        .try_collect()
        .await
}
