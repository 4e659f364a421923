//! `tidemark repair --restore-log`

use std::time::Duration;

use anyhow::{Context, Result};
use tidemark_admin::Store;
use tidemark_admin::stranded::{self, KeptWrite};
use tidemark_crdt::LogId;
use tidemark_replica::{Config, Error, Hold, Replica, RequestOptions};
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
    let restored = kept.restore(store, async |it| send(&replica, it, forget_keys).await).await;
    replica.shutdown().await;
    restored?;
    say!("The writes are restored.");
    Ok(())
}

async fn send(replica: &Replica, write: KeptWrite, forget_keys: bool) -> Result<(), String> {
    let options = RequestOptions { timeout: WRITE_TIMEOUT, ..RequestOptions::default() };
    let send = async |key| replica.write_keyed(key, write.batch.clone(), false, &options).await;
    let row = &write.batch.ops()[0].row;
    if let Some(key) = &write.client_key {
        match send(key).await.result.map_err(|failure| failure.error) {
            Ok(_) => return Ok(()),
            Err(Error::KeyExpired | Error::KeyInDoubt) if forget_keys => {}
            Err(Error::KeyExpired | Error::KeyInDoubt) => {
                return Err(format!(
                    "the database cannot tell whether a write to {row:?} was sent again. Read its \
                     rows, and add --forget-keys if they lack it"
                ));
            }
            Err(Error::KeyReused | Error::NoSuchRow(_) | Error::RowDeleted(_)) => {
                say!("A write to {row:?} is left out, since its key has had another answer.");
                return Ok(());
            }
            Err(error) => return Err(error.to_string()),
        }
    }
    send(&write.own_key).await.result.map(drop).map_err(|failure| failure.to_string())
}
