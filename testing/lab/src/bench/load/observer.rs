//! The observer: reads with no session token, which find out what the replicas show.
//!
//! - A *probe* asks a replica that the load has had no answer from for 10 ms which tide it shows.
//! - Each new tide's *full vector* is fetched from the first few replicas that show it.
//! - A *spot check* reads a freshly written row elsewhere until the write appears, as a user would.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::Load;
use super::http::{Message, Pool};
use super::wire::{self, FullAnswer, ReadAnswer};
use crate::bench::check::history::{Answer, Dot};
use crate::bench::check::row::RowId;
use crate::bench::check::tides::{ReportedVector, Vector};
use crate::bench::clock::{MILLISECOND, Micros, SECOND};
use crate::bench::measure::latency::Durations;
use crate::bench::measure::visibility::{SavedWrite, Spotted};
use crate::cluster::Share;

const PROBE_INTERVAL: Micros = 10 * MILLISECOND;
const POLL_INTERVAL: Micros = MILLISECOND;
/// A replica is late if it takes longer to show the last writes. It is waited for as long again after each
/// step towards them, so that a late write does not count as lost.
const CATCH_UP_TIMEOUT: Micros = 30 * SECOND;

/// The vectors of two replicas determine a tide, since each can be ahead only in its own log. The
/// third is a spare.
const VECTORS_PER_TIDE: usize = 3;

/// A write to look for on another replica.
#[derive(Debug)]
pub struct SpotCheck {
    pub write: SavedWrite,
    pub row: RowId,
}

/// What the observer saw.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Observations {
    pub vectors: Vec<ReportedVector>,
    pub spotted: Vec<Spotted>,
    /// The rows that the spot checks ended on, to be checked like any other answer.
    pub answers: Vec<(RowId, Answer)>,
    pub probes: u64,
    /// For each moment of the measured time, how long it was until the observer next polled.
    pub lag: Durations,
    pub connection_waits: Durations,
    /// The replicas that showed every saved write in the end.
    pub caught_up: Vec<usize>,
    /// How many of them were late.
    pub late: usize,
}

impl Observations {
    pub fn merge(&mut self, other: Observations) {
        self.vectors.extend(other.vectors);
        self.spotted.extend(other.spotted);
        self.answers.extend(other.answers);
        self.probes += other.probes;
        self.lag.merge(&other.lag);
        self.connection_waits.merge(&other.connection_waits);
        self.caught_up.extend(other.caught_up);
        self.late += other.late;
    }
}

struct Observer {
    load: Arc<Load>,
    pool: Pool,
    /// A row that nobody writes, and so the cheapest read there is.
    probe_row: RowId,
    /// For each replica, when it may next be probed.
    next_probe: Vec<Cell<Micros>>,
    seen: RefCell<Observations>,
}

/// How many connections the observer may have open.
pub fn connections(replicas: usize) -> usize {
    2 * replicas + 64
}

/// The shares take turns, because each must later hold the vectors of all. A tide goes to
/// neighbouring shares, which are in different regions.
fn vectors_to_fetch(share: Share, tide: u64) -> usize {
    (tide as usize..).take(VECTORS_PER_TIDE).filter(|&turn| share.has(turn)).count()
}

/// Observes until it is given each log's last saved write, and then until all replicas show those.
/// It probes only in the given periods, and only the replicas of its own share.
pub async fn run(
    load: Arc<Load>,
    probing: Vec<Range<Micros>>,
    spot_checks: mpsc::UnboundedReceiver<SpotCheck>,
    last_saved: oneshot::Receiver<Vec<Dot>>,
) -> Observations {
    let replicas = load.fleet.replicas.len();
    let observer = Rc::new(Observer {
        pool: Pool::new(load.clone(), connections(replicas)),
        load,
        probe_row: RowId { table: "lab".into(), key: "probe".into() },
        next_probe: vec![Cell::new(0); replicas],
        seen: RefCell::default(),
    });
    spawn_local(observer.clone().run_polling(probing, spot_checks));
    let last_saved = last_saved.await.unwrap_or_default();
    let catch_up = |replica| observer.catch_up(replica, &last_saved);
    let caught_up = join_all(observer.load.fleet.hosted().map(catch_up)).await;
    let caught_up = caught_up.into_iter().flatten().collect();
    Observations { caught_up, connection_waits: observer.pool.waits.take(), ..observer.seen.take() }
}

impl Observer {
    async fn run_polling(
        self: Rc<Self>,
        probing: Vec<Range<Micros>>,
        mut spot_checks: mpsc::UnboundedReceiver<SpotCheck>,
    ) {
        let fleet = &self.load.fleet;
        let mut noticed = vec![0; fleet.replicas.len()];
        let mut vectors_of_tide = BTreeMap::<u64, usize>::new();
        loop {
            let now = self.load.clock.now();
            let may_probe = probing.iter().any(|period| period.contains(&now));
            for index in fleet.hosted() {
                let (tide, last_answer_at) = {
                    let record = fleet.replicas[index].record.lock();
                    (record.newest_tide(), record.last_answer_at)
                };
                if may_probe
                    && now >= (last_answer_at + PROBE_INTERVAL).max(self.next_probe[index].get())
                {
                    self.next_probe[index].set(Micros::MAX);
                    spawn_local(self.clone().probe(index));
                }
                if std::mem::replace(&mut noticed[index], tide) < tide {
                    let vectors = vectors_of_tide.entry(tide).or_default();
                    if *vectors < vectors_to_fetch(fleet.share, tide) {
                        *vectors += 1;
                        spawn_local(self.clone().record_vector(index));
                    }
                }
            }
            while let Ok(check) = spot_checks.try_recv() {
                spawn_local(self.clone().spot_check(check));
            }
            sleep(Duration::from_micros(POLL_INTERVAL)).await;
            if self.load.measured.contains(&now) {
                let lag = self.load.clock.now().saturating_sub(now + POLL_INTERVAL);
                self.seen.borrow_mut().lag.record_stall(lag, POLL_INTERVAL);
            }
        }
    }

    async fn probe(self: Rc<Self>, replica: usize) {
        self.seen.borrow_mut().probes += 1;
        self.read_short(replica, &self.probe_row).await;
        self.next_probe[replica].set(self.load.clock.now() + PROBE_INTERVAL);
    }

    async fn record_vector(self: Rc<Self>, replica: usize) {
        let reported = self.fetch_vector(replica).await;
        self.seen.borrow_mut().vectors.extend(reported);
    }

    async fn fetch_vector(&self, replica: usize) -> Option<ReportedVector> {
        let vector = self.read_full(replica, &self.probe_row).await?;
        // If the replica adds no segment of its own to the same tide now, it added nothing a moment
        // ago.
        let after = self.read_short(replica, &self.probe_row).await.map(|answer| answer.version);
        let is_tide_only = after.is_some_and(|it| it.tide == vector.tide && it.plus.is_empty());
        Some(ReportedVector { replica, vector, is_tide_only })
    }

    async fn spot_check(self: Rc<Self>, SpotCheck { write, row }: SpotCheck) -> Option<()> {
        let Load { fleet, clock, .. } = &*self.load;
        let is_healthy = |it: usize| fleet.replicas[it].healthy_during(write.start, clock.now());
        let others = (0..fleet.replicas.len()).filter(|&it| it != write.replica && is_healthy(it));
        let replica = others.choose(&mut rand::rng())?;
        let shows_it = |vector: Vector| vector.includes(write.dot);
        while !self.read_full(replica, &row).await.is_some_and(shows_it) {
            if !is_healthy(replica) || clock.now() > write.start + CATCH_UP_TIMEOUT {
                break;
            }
            sleep(Duration::from_micros(PROBE_INTERVAL)).await;
        }
        if is_healthy(replica) {
            self.seen.borrow_mut().spotted.push(Spotted { write, replica, at: clock.now() });
        }
        let answer = self.read_short(replica, &row).await?;
        self.seen.borrow_mut().answers.push((row, answer));
        Some(())
    }

    /// Waits until the replica's tide has all of these segments, and then returns its index.
    async fn catch_up(&self, replica: usize, last_saved: &[Dot]) -> Option<usize> {
        let clock = &self.load.clock;
        let late_at = clock.now() + CATCH_UP_TIMEOUT;
        let (mut deadline, mut least_missing) = (late_at, u64::MAX);
        while clock.now() < deadline {
            if let Some(reported) = self.fetch_vector(replica).await {
                let missing = reported.vector.segments_missing(last_saved);
                if missing == 0 && reported.is_tide_only {
                    let mut seen = self.seen.borrow_mut();
                    seen.vectors.push(reported);
                    seen.late += usize::from(clock.now() > late_at);
                    return Some(replica);
                }
                if missing < least_missing {
                    (deadline, least_missing) = (clock.now() + CATCH_UP_TIMEOUT, missing);
                }
            }
            sleep(Duration::from_millis(250)).await;
        }
        None
    }

    async fn read_full(&self, replica: usize, row: &RowId) -> Option<Vector> {
        let body = self.get(replica, &wire::full_read(row)).await?;
        serde_json::from_slice::<FullAnswer>(&body).ok().map(|answer| answer.version)
    }

    async fn read_short(&self, replica: usize, row: &RowId) -> Option<Answer> {
        let Load { fleet, clock, .. } = &*self.load;
        let asked = clock.now();
        let body = self.get(replica, &wire::short_read(row)).await?;
        let answer = ReadAnswer::parse(&body).ok()?;
        fleet.replicas[replica].note_answer(answer.version.tide, asked, clock.now());
        answer.about(row, answer.row, replica).ok()
    }

    async fn get(&self, replica: usize, request: &Message) -> Option<Vec<u8>> {
        let response = self.pool.exchange(replica, request, None).await.ok()?;
        (response.status == 200).then_some(response.body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tide_has_as_many_vectors_with_any_number_of_shares() {
        for (count, tide) in [(1, 7), (2, 7), (3, 8), (24, 23), (24, 1_000)] {
            let of_share = |index| vectors_to_fetch(Share { index, count }, tide);
            assert_eq!((0..count).map(of_share).sum::<usize>(), VECTORS_PER_TIDE);
        }
    }
}
