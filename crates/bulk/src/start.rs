//! The moment at which a command began, and the rows that have been written to since.
//!
//! A scan reads each page at a newer version, and a replica can test only recent tides. So a watch
//! from the first tide on names the rows that are newer than the command, and a condition covers the
//! tides that the watch has not delivered yet.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_client::{Client, Event, Pull, Scan, Watch};
use tidemark_crdt::TideNo;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::Error;

/// A heartbeat moves the bookmark without an event, so the bookmark is read this often.
const BOOKMARK_INTERVAL: Duration = Duration::from_millis(100);

/// The version with every write that was saved before a command began.
pub struct Start {
    pub(crate) tide: TideNo,
    /// A session that has seen that version.
    pub client: Client,
    later: watch::Sender<Later>,
    watching: JoinSet<()>,
}

/// The writes after the start.
#[derive(Default)]
struct Later {
    /// Has each key after `done` that the tides up to `tide` have a write to.
    keys: BTreeSet<String>,
    tide: TideNo,
    done: String,
    /// Why the watch has ended.
    failure: Option<String>,
}

impl Start {
    /// Makes a strong read of the rows under `prefix`. With `follow`, it watches them from then on.
    /// A command that deletes needs that.
    pub async fn now(
        mut client: Client,
        table: &str,
        prefix: &str,
        follow: bool,
    ) -> Result<Self, tidemark_client::Error> {
        let (limit, pull) = (Some(1), Pull::Strong);
        let first = Scan { prefix: prefix.into(), limit, pull, ..Scan::default() };
        let tide = client.page(table, &first).await?.version.tide;
        let (later, mut watching) =
            (watch::Sender::new(Later { tide, ..Later::default() }), JoinSet::new());
        if follow {
            let session = client.session_token().expect("every read gives a session");
            let bookmark = format!("{tide}.{session}");
            let watch = client.clone().watch_keys(table, prefix, Some(&bookmark)).await?;
            watching.spawn(run_watch(watch, later.clone()));
        }
        Ok(Self { tide, client, later, watching })
    }

    /// Whether the row `key` has been written to since the start. Otherwise that is known of the
    /// tides up to the one returned.
    pub(crate) fn untouched_until(&self, key: &str) -> Option<TideNo> {
        let later = self.later.borrow();
        (!later.keys.contains(key)).then_some(later.tide)
    }

    /// Waits until the writes of the tides up to `tide` are known.
    pub(crate) async fn reach(&self, tide: TideNo) -> Result<(), Error> {
        assert!(!self.watching.is_empty(), "nothing follows the writes");
        let mut later = self.later.subscribe();
        let later = later.wait_for(|it| it.tide >= tide || it.failure.is_some()).await;
        match &later.expect("the sender is in `self`").failure {
            Some(why) => Err(Error::InDoubt(format!(
                "cannot tell which rows were written after the command began: {why}"
            ))),
            None => Ok(()),
        }
    }

    /// Forgets the keys up to `key`, about which nothing more will be asked.
    pub(crate) fn forget_upto(&self, key: &str) {
        self.later.send_if_modified(|later| {
            later.keys = later.keys.split_off(key);
            later.done = key.into();
            false
        });
    }
}

async fn run_watch(mut watch: Watch, later: watch::Sender<Later>) {
    let failure = loop {
        let key = match timeout(BOOKMARK_INTERVAL, watch.next()).await {
            Ok(Ok(Event::Key(change))) => Some(change.key),
            Ok(Ok(_)) => break "the tides since then are no longer kept".into(),
            Ok(Err(error)) => break error.to_string(),
            Err(_) => None,
        };
        let tide = watch.bookmark().and_then(|it| it.split_once(['.', '_'])?.0.parse().ok());
        let Some(tide) = tide else { break "the replica's bookmark names no tide".into() };
        later.send_if_modified(|later| {
            later.keys.extend(key.filter(|key| *key > later.done));
            std::mem::replace(&mut later.tide, tide) != tide
        });
    };
    later.send_modify(|later| later.failure = Some(failure));
}
