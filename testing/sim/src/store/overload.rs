//! A bucket that one node finds slow: its 503s take as long as its answers, and connections to it run short.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

use super::Request;

pub(super) struct Overload {
    pub latency: Duration,
    /// The share of requests that get a 503.
    pub unavailable: f64,
    /// Reads and writes wait apart, as in the real pool.
    connections: [Semaphore; 2],
}

impl Overload {
    pub fn new(latency: Duration, unavailable: f64, connections: usize) -> Self {
        Self { latency, unavailable, connections: [connections; 2].map(Semaphore::new) }
    }

    /// Waits for a connection, which is busy until the result is dropped.
    pub async fn connect(&self, request: &Request) -> SemaphorePermit<'_> {
        let connections = &self.connections[usize::from(request.is_write())];
        connections.acquire().await.expect("it is never closed")
    }
}
