//! The process behind the API: a replica or a compactor.

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_compactor::Compactor;
use tidemark_replica::{Reaper, Replica};

pub enum Node {
    Replica(Replica),
    /// In `Option`s, because shutting down consumes the compactor, and its reaper if it has one.
    Compactor(Mutex<Option<Compactor>>, Mutex<Option<Reaper>>),
}

impl Node {
    /// Waits for an error that the node cannot recover from.
    pub fn failed(&self) -> BoxFuture<'static, tidemark_bucket::Error> {
        match self {
            Self::Replica(replica) => replica.failed().boxed(),
            Self::Compactor(compactor, _) => match &*compactor.lock() {
                Some(compactor) => compactor.failed().boxed(),
                None => std::future::pending().boxed(),
            },
        }
    }

    /// Stops the node cleanly.
    pub async fn shutdown(&self) {
        match self {
            Self::Replica(replica) => replica.shutdown().await,
            Self::Compactor(compactor, reaper) => {
                // The reaper goes first, since retiring its log needs a gatherer.
                let reaper = reaper.lock().take();
                if let Some(reaper) = reaper {
                    reaper.shutdown().await;
                }
                let running = compactor.lock().take();
                if let Some(compactor) = running {
                    compactor.shutdown().await;
                }
            }
        }
    }
}
