//! The clients: open-loop load over HTTP, from a few threads.
//!
//! The load shares a machine with what it measures, so it has to be cheap. Each thread has its own
//! runtime, its own connections ([`http`]) and its own [`Tally`], and parses no more of
//! an answer than it needs ([`wire`]). A request leaves when it is due, whether or not earlier ones
//! have been answered ([`dispatch`]). A [`client`] sends it on a [`session`], times it and writes
//! down what came back. A write is sent again until it is saved ([`copies`]).
//! One more thread, the [`watch`], keeps an eye on the tides that each replica
//! shows, and another may be the [`subscriber`] to a stream of changes.

pub mod client;
mod copies;
pub mod dispatch;
pub mod http;
pub mod keys;
pub mod session;
pub mod subscriber;
pub mod watch;
pub mod wire;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use anyhow::{Context, Result};
use serde::Serialize;
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::check::Findings;
use super::check::history::Dot;
use super::check::journal::Journal;
use super::check::scans::Scan;
use super::clock::{Clock, Micros};
use super::fleet::Fleet;
use super::measure::latency::{Durations, Latencies};
use super::measure::throughput::Throughput;
use super::measure::visibility::SavedWrite;
use super::workload::Forecast;

/// What all of the load's threads share.
pub struct Load {
    pub clock: Clock,
    pub fleet: Arc<Fleet>,
    /// Requests due before this time are checked, but not timed. Only extra load is due after it.
    pub measured: Range<Micros>,
    pub sampling: Sampling,
    /// Whether a client follows the stream of changes.
    pub is_watched: bool,
    pub keying: keys::Keying,
    /// For each replica, the replicas that a write to it tries in turn, starting with itself.
    pub failover: Vec<Vec<usize>>,
    pub protocol: http::Protocol,
    pub threads: usize,
    /// How many HTTP/1.1 connections the threads may have open, in all.
    pub connections: usize,
    /// Caps the HTTP/1.1 requests at each replica, or a frozen one would take every connection.
    pub gates: Vec<Semaphore>,
    pub counters: Counters,
    pub spot_checks: mpsc::UnboundedSender<watch::SpotCheck>,
}

/// Running totals, warm-up included.
#[derive(Debug, Default)]
pub struct Counters {
    pub saved: AtomicU64,
    pub read: AtomicU64,
    pub failed: AtomicU64,
}

/// How much of the traffic is kept for checking and timing.
#[derive(Clone, Copy, Debug)]
pub struct Sampling {
    /// Every answer about one row in this many is checked, and so is one in this many of the rest.
    pub rows_one_in: u64,
    /// The visible time is worked out for one saved write in this many.
    pub visible_one_in: u64,
}

impl Sampling {
    pub fn for_traffic(forecast: Forecast) -> Sampling {
        let affordable_reads = (10_000.0 * forecast.seconds).clamp(100_000.0, 4_000_000.0);
        let excess = forecast.reads / affordable_reads;
        Sampling {
            rows_one_in: if excess <= 1.0 { 1 } else { (2.0 * excess).ceil() as u64 },
            visible_one_in: (forecast.writes as u64 / 200_000).max(1),
        }
    }
}

/// The requests that did not succeed. Each copy of a write counts.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Failures {
    pub refused: u64,
    pub unknown: u64,
    pub failed_reads: u64,
}

impl Failures {
    pub fn total(self) -> u64 {
        self.refused + self.unknown + self.failed_reads
    }

    fn add(&mut self, other: Failures) {
        self.refused += other.refused;
        self.unknown += other.unknown;
        self.failed_reads += other.failed_reads;
    }
}

/// All that one thread has seen, or all threads once merged.
#[derive(Default)]
pub struct Tally {
    pub journal: Journal,
    pub scans: Vec<Scan>,
    pub latencies: Latencies,
    pub writes: Throughput,
    pub reads: Throughput,
    pub failures: Failures,
    pub failures_on_healthy: Failures,
    /// Failures by error code.
    pub errors: BTreeMap<String, u64>,
    /// Answers that were wrong on their face.
    pub wrong: Findings,
    /// Segments that a session knew of, each with the earliest tide that it was then served from.
    pub must_include: BTreeMap<Dot, u64>,
    pub visible_samples: Vec<SavedWrite>,
    /// With `--watch`, those of them that change a shipment, each with that row's fingerprint.
    pub watched: Vec<(SavedWrite, u64)>,
    /// The last saved write of each log.
    pub last_saved: BTreeMap<u64, SavedWrite>,
    pub last_due: Micros,
    pub last_write_sent: Micros,
    pub sessions: u64,
    pub failovers: u64,
    /// Copies of writes that were sent because an earlier one had failed.
    pub resends: u64,
    /// Writes that were given up.
    pub unsaved_writes: u64,
    /// Of the requests to healthy replicas that had to wait for a connection.
    pub connection_waits: Durations,
    /// How many of those were never sent.
    pub found_no_connection: u64,
}

impl Tally {
    pub fn note_must_include(&mut self, dot: Dot, tide: u64) {
        let earliest = self.must_include.entry(dot).or_insert(tide);
        *earliest = tide.min(*earliest);
    }

    pub fn note_saved(&mut self, write: SavedWrite) {
        let last = self.last_saved.entry(write.dot.log).or_insert(write);
        if write.dot > last.dot {
            *last = write;
        }
    }

    pub fn merge(mut self, other: Tally) -> Tally {
        self.journal.merge(other.journal);
        self.scans.extend(other.scans);
        self.latencies.merge(other.latencies);
        self.writes.merge(other.writes);
        self.reads.merge(other.reads);
        self.failures.add(other.failures);
        self.failures_on_healthy.add(other.failures_on_healthy);
        for (code, count) in other.errors {
            *self.errors.entry(code).or_default() += count;
        }
        self.wrong.merge(other.wrong);
        other.must_include.into_iter().for_each(|(dot, tide)| self.note_must_include(dot, tide));
        self.visible_samples.extend(other.visible_samples);
        self.watched.extend(other.watched);
        other.last_saved.into_values().for_each(|write| self.note_saved(write));
        self.last_due = self.last_due.max(other.last_due);
        self.last_write_sent = self.last_write_sent.max(other.last_write_sent);
        self.sessions += other.sessions;
        self.failovers += other.failovers;
        self.resends += other.resends;
        self.unsaved_writes += other.unsaved_writes;
        self.connection_waits.merge(&other.connection_waits);
        self.found_no_connection += other.found_no_connection;
        self
    }
}

/// Starts `work` at once, on a thread with a runtime of its own. Unlike a blocking task, such a
/// thread does not keep an interrupted program from exiting.
pub fn on_thread<T, F>(name: &str, work: F) -> impl Future<Output = Result<T>> + use<T, F>
where
    T: Send + 'static,
    F: AsyncFnOnce() -> T + Send + 'static,
{
    let (sender, receiver) = oneshot::channel();
    let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let result = runtime.map(|it| tokio::task::LocalSet::new().block_on(&it, work()));
        let _ = sender.send(result);
    });
    async move {
        thread.context("cannot start a thread")?;
        Ok(receiver.await.context("one of the benchmark's threads panicked")??)
    }
}
