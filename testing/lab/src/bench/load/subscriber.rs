//! The client of `--watch`: it follows the shipments' changes on one replica, and notes when each
//! came.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Load;
use super::wire::ChangeEvent;
use crate::bench::check::history::Version;
use crate::bench::clock::Micros;
use crate::bench::workload::shipments::Shipments;

/// How long the stream may go on after every replica shows every write.
const DRAIN_TIME: Duration = Duration::from_secs(5);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

/// All that arrived on the stream.
#[derive(Debug, Default)]
pub struct Received {
    /// By the row's fingerprint: when each change arrived, and its version.
    pub changes: HashMap<u64, Vec<(Micros, Version)>>,
    pub resets: u64,
    /// How often the stream was opened. It resumes on the same replica.
    pub streams: u64,
    /// When the client stopped listening.
    pub end: Micros,
    last_id: Option<Vec<u8>>,
}

/// Listens until a while after `done` is dropped.
pub async fn run(load: Arc<Load>, replica: usize, done: oneshot::Receiver<()>) -> Result<Received> {
    let http = reqwest::Client::builder().no_proxy().build()?;
    let (address, table) = (load.fleet.replicas[replica].address, Shipments::id(0).table);
    let url = format!("http://{address}/v1/tables/{table}/watch?vector=short");
    let mut received = Received::default();
    {
        let mut listen = std::pin::pin!(async {
            loop {
                // A stream that breaks shows as a count of streams above one, and as lag.
                let _ = received.follow(&load, http.get(&url)).await;
                sleep(RECONNECT_INTERVAL).await;
            }
        });
        tokio::select! {
            () = &mut listen => {}
            _ = done => drop(timeout(DRAIN_TIME, listen).await),
        }
    }
    Ok(Received { end: load.clock.now(), ..received })
}

impl Received {
    async fn follow(&mut self, load: &Load, mut request: reqwest::RequestBuilder) -> Result<()> {
        if let Some(id) = &self.last_id {
            request = request.header("last-event-id", id.as_slice());
        }
        let mut stream = request.send().await?.error_for_status()?;
        self.streams += 1;
        let mut unparsed = Vec::new();
        while let Some(chunk) = stream.chunk().await? {
            unparsed.extend_from_slice(&chunk);
            let whole = unparsed.windows(2).rposition(|it| it == b"\n\n").map_or(0, |at| at + 2);
            let now = load.clock.now();
            unparsed[..whole].split(|&byte| byte == b'\n').for_each(|line| self.note(line, now));
            unparsed.drain(..whole);
        }
        Ok(())
    }

    fn note(&mut self, line: &[u8], now: Micros) {
        let field = |name: &[u8]| line.strip_prefix(name).map(<[u8]>::trim_ascii);
        if let Some(id) = field(b"id:") {
            self.last_id = Some(id.to_vec());
        } else if field(b"event:") == Some(b"reset") {
            self.resets += 1;
        } else if let Some(Ok(change)) = field(b"data:").map(serde_json::from_slice::<ChangeEvent>)
        {
            self.changes.entry(change.row().fingerprint()).or_default().push((now, change.version));
        }
    }
}
