//! `tidemark repair --restore-log`

use std::time::Duration;

use anyhow::{Context, Result};
use tidemark_admin::Store;
use tidemark_admin::stranded::{self, KeptWrite};
use tidemark_crdt::LogId;
use tidemark_replica::{Config, Error, Hold, KeyedAnswer, Pull, Replica, RequestOptions};
use tokio::time::timeout;

use crate::output::say;

const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

/// Sends the kept writes of `log` through a replica of this command's own.
pub async fn restore_log(store: &Store, url: &str, log: LogId, forget_keys: bool) -> Result<()> {
    let kept = stranded::find(store).await?.into_iter().find(|it| it.log() == log);
    let kept = kept.with_context(|| format!("no writes of log {log} are kept"))?;
    say!("{kept}");
    let data = tempfile::tempdir()?;
    let config = Config { name: "repair".into(), hold: Hold::Hot, ..Config::default() };
    let replica = Replica::open(url, data.path(), config).await?;
    timeout(WRITE_TIMEOUT, replica.ready()).await.context("the database takes no writes")?;
    // A saved delete that the replica had not seen would overrule a restored write.
    let (pull, timeout) = (Pull::Strong, WRITE_TIMEOUT);
    replica.read(&[], &RequestOptions { pull, timeout, ..RequestOptions::default() }).await?;
    let mut left_out = 0;
    let restored = kept.restore(store, async |write| {
        if send(&replica, &write, forget_keys).await? == Sent::Superseded {
            let row = &write.batch.ops()[0].row;
            say!("A write to {row:?} is left out, since its key has had another answer.");
            left_out += 1;
        }
        Ok(())
    });
    let restored = restored.await;
    replica.shutdown().await;
    restored?;
    match left_out {
        0 => say!("The writes are restored."),
        _ => say!("The writes are restored, except for the {left_out} named above."),
    }
    Ok(())
}

/// Why the last copy of a write is no longer needed. Either was read from a receipt in the database.
#[derive(PartialEq)]
enum Sent {
    /// The database has the write.
    Saved,
    /// Its client has used the key again, and was told that this write is not saved.
    Superseded,
}

async fn send(replica: &Replica, write: &KeptWrite, forget_keys: bool) -> Result<Sent, String> {
    let options = RequestOptions { timeout: WRITE_TIMEOUT, ..RequestOptions::default() };
    let send = async |key| replica.write_keyed(key, write.batch.clone(), false, &options).await;
    if let Some(key) = &write.client_key {
        let KeyedAnswer { result, replayed } = send(key).await;
        match result.map_err(|failure| failure.error) {
            Ok(_) => return Ok(Sent::Saved),
            Err(Error::KeyReused) => return Ok(Sent::Superseded),
            Err(Error::NoSuchRow(_) | Error::RowDeleted(_)) if replayed => {
                return Ok(Sent::Superseded);
            }
            Err(Error::KeyExpired | Error::KeyInDoubt) if forget_keys => {}
            Err(Error::KeyExpired | Error::KeyInDoubt) => {
                return Err(format!(
                    "the database cannot tell whether a write to {:?} was sent again. Read its \
                     rows, and add --forget-keys if they lack it",
                    write.batch.ops()[0].row
                ));
            }
            Err(error) => return Err(error.to_string()),
        }
    }
    send(&write.own_key).await.result.map(|_| Sent::Saved).map_err(|failure| failure.to_string())
}
