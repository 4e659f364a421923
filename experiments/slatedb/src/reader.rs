//! A process that follows the writer.
//!
//! A write counts as shown once the reader's status includes its sequence number. That is the
//! earliest that a `get` could return it, and charges SlateDB for no cold read.

use std::sync::Arc;

use anyhow::{Result, ensure};
use object_store::ObjectStore;
use slatedb::config::DbReaderOptions;
use slatedb::{DbReader, DbReaderMode};

use crate::timeline::{Timeline, receive_line, send_line};
use crate::workload::LAST_KEY;
use crate::{DATABASE, Options};

pub async fn read(options: &Options, store: Arc<dyn ObjectStore>) -> Result<()> {
    let tuned = DbReaderOptions { manifest_poll_interval: options.poll, ..Default::default() };
    let reader = DbReader::builder(DATABASE, store)
        .with_reader_mode(DbReaderMode::FollowLatest)
        .with_options(tuned)
        .build()
        .await?;
    send_line(&"ready")?;

    let shown = Timeline::record(reader.subscribe(), receive_line()).await?;
    // The status is updated just before the rows are, so leave a moment between the two.
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    ensure!(reader.get(LAST_KEY).await?.is_some(), "the status claims a write that is not there");
    send_line(&shown)
}
