//! What a replica's serving threads need from the program.

use std::io;
use std::time::Duration;

use tidemark_http::{Budget, ThreadHost};
use tidemark_replica::Replica;
use tokio::runtime::Runtime;

use crate::process;

/// With so many requests in flight, they take so long on average that a millisecond more matters little.
const MIN_REQUESTS_TO_BATCH: usize = 128;

/// Lets the calling thread handle its events in batches while many `requests` are in flight.
pub fn batch_while_busy(requests: Budget) {
    tidemark_batching::only_while(move || requests.used() >= MIN_REQUESTS_TO_BATCH);
}

pub struct ReplicaHost {
    pub replica: Replica,
    pub requests: Budget,
}

impl ThreadHost for ReplicaHost {
    fn runtime(&self) -> io::Result<Runtime> {
        process::runtime(1)
    }

    fn prepare_thread(&self) {
        batch_while_busy(self.requests.clone());
        tokio::spawn(self.replica.add_serving_thread());
    }

    fn cpu_time(&self) -> Duration {
        process::thread_cpu_time()
    }

    fn core_wait(&self) -> Duration {
        process::thread_core_wait().unwrap_or_default()
    }

    fn has_queue(&self) -> bool {
        self.replica.is_short_of_cpu()
    }
}
