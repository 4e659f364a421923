//! The watch: reads with no session token, which find out what the replicas show.
//!
//! - A *probe* asks a replica that the load has not heard from for 10 ms which tide it shows.
//! - A *sighting* fetches a new tide's full vector, from the first few replicas that show it.
//! - A *spot check* reads a freshly written row elsewhere until the write appears, as a user would.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rand::seq::IteratorRandom;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::Load;
use super::http::{Message, Pool};
use super::wire::{self, FullAnswer, ReadAnswer};
use crate::bench::check::history::{Answer, Dot};
use crate::bench::check::row::RowId;
use crate::bench::check::tides::{Sighting, Vector};
use crate::bench::clock::{MILLISECOND, Micros, SECOND};
use crate::bench::measure::latency::Durations;
use crate::bench::measure::visibility::SavedWrite;
use crate::bench::workload::Action;

const QUIET: Micros = 10 * MILLISECOND;
const PATROL_INTERVAL: Micros = MILLISECOND;
const CATCH_UP_PATIENCE: Micros = 30 * SECOND;

/// Two replicas pin a tide down, since each can be ahead only in its own log. The third is a spare.
const SIGHTINGS_PER_TIDE: u8 = 3;

/// A write to look for on another replica.
#[derive(Debug)]
pub struct SpotCheck {
    pub write: SavedWrite,
    pub row: RowId,
}

/// When a spot check found its write.
#[derive(Debug)]
pub struct Spotted {
    pub write: SavedWrite,
    pub replica: usize,
    pub at: Micros,
}

/// What the watch saw.
#[derive(Debug, Default)]
pub struct Observations {
    pub sightings: Vec<Sighting>,
    pub spotted: Vec<Spotted>,
    /// The rows that the spot checks ended on, to be checked like any other answer.
    pub answers: Vec<(RowId, Answer)>,
    pub probes: u64,
    /// For each moment of the measured time, how long it was until the watch next looked.
    pub lag: Durations,
    pub connection_waits: Durations,
    /// The replicas that showed every saved write in the end.
    pub caught_up: Vec<usize>,
}

struct Watch {
    load: Arc<Load>,
    pool: Pool,
    /// A row that nobody writes, and so the cheapest read there is.
    probe_row: RowId,
    /// For each replica, when it may next be probed.
    next_probe: Vec<Cell<Micros>>,
    seen: RefCell<Observations>,
}

/// How many connections the watch may have open.
pub fn connections(replicas: usize) -> usize {
    2 * replicas + 64
}

/// Watches until it is given each log's last saved write, and then until all replicas show those.
/// It probes only in the given periods.
pub async fn run(
    load: Arc<Load>,
    probing: Vec<Range<Micros>>,
    spot_checks: mpsc::UnboundedReceiver<SpotCheck>,
    last_saved: oneshot::Receiver<Vec<Dot>>,
) -> Observations {
    let replicas = load.fleet.replicas.len();
    let watch = Rc::new(Watch {
        pool: Pool::new(load.clone(), connections(replicas)),
        load,
        probe_row: RowId { table: "lab".into(), key: "probe".into() },
        next_probe: vec![Cell::new(0); replicas],
        seen: RefCell::default(),
    });
    spawn_local(watch.clone().patrol(probing, spot_checks));
    let last_saved = last_saved.await.unwrap_or_default();
    let catch_up = |replica| watch.catch_up(replica, &last_saved);
    let caught_up = join_all((0..replicas).map(catch_up)).await.into_iter().flatten().collect();
    Observations { caught_up, connection_waits: watch.pool.waits.take(), ..watch.seen.take() }
}

impl Watch {
    async fn patrol(
        self: Rc<Self>,
        probing: Vec<Range<Micros>>,
        mut spot_checks: mpsc::UnboundedReceiver<SpotCheck>,
    ) {
        let replicas = &self.load.fleet.replicas;
        let mut noticed = vec![0; replicas.len()];
        let mut sightings_of_tide = BTreeMap::<u64, u8>::new();
        loop {
            let now = self.load.clock.now();
            let may_probe = probing.iter().any(|period| period.contains(&now));
            for (index, replica) in replicas.iter().enumerate() {
                let (tide, last_heard) = {
                    let record = replica.record.lock();
                    (record.newest_tide(), record.last_heard)
                };
                if may_probe && now >= (last_heard + QUIET).max(self.next_probe[index].get()) {
                    self.next_probe[index].set(Micros::MAX);
                    spawn_local(self.clone().probe(index));
                }
                if std::mem::replace(&mut noticed[index], tide) < tide {
                    let sightings = sightings_of_tide.entry(tide).or_default();
                    if *sightings < SIGHTINGS_PER_TIDE {
                        *sightings += 1;
                        spawn_local(self.clone().sight(index));
                    }
                }
            }
            while let Ok(check) = spot_checks.try_recv() {
                spawn_local(self.clone().spot_check(check));
            }
            sleep(Duration::from_micros(PATROL_INTERVAL)).await;
            if self.load.measured.contains(&now) {
                let lag = self.load.clock.now().saturating_sub(now + PATROL_INTERVAL);
                self.seen.borrow_mut().lag.record_stall(lag, PATROL_INTERVAL);
            }
        }
    }

    async fn probe(self: Rc<Self>, replica: usize) {
        self.seen.borrow_mut().probes += 1;
        self.read_short(replica, &self.probe_row).await;
        self.next_probe[replica].set(self.load.clock.now() + QUIET);
    }

    async fn sight(self: Rc<Self>, replica: usize) {
        let sighting = self.take_sighting(replica).await;
        self.seen.borrow_mut().sightings.extend(sighting);
    }

    async fn take_sighting(&self, replica: usize) -> Option<Sighting> {
        let vector = self.read_full(replica, &self.probe_row).await?;
        // If it adds nothing of its own to the same tide now, it added nothing a moment ago.
        let after = self.read_short(replica, &self.probe_row).await.map(|answer| answer.version);
        let bare = after.is_some_and(|it| it.tide == vector.tide && it.plus.is_empty());
        Some(Sighting { replica, vector, bare })
    }

    async fn spot_check(self: Rc<Self>, SpotCheck { write, row }: SpotCheck) -> Option<()> {
        let Load { fleet, clock, .. } = &*self.load;
        let is_healthy = |it: usize| fleet.replicas[it].healthy_during(write.start, clock.now());
        let others = (0..fleet.replicas.len()).filter(|&it| it != write.replica && is_healthy(it));
        let replica = others.choose(&mut rand::rng())?;
        let shows_it = |vector: Vector| vector.includes(write.dot);
        while !self.read_full(replica, &row).await.is_some_and(shows_it) {
            if !is_healthy(replica) || clock.now() > write.start + CATCH_UP_PATIENCE {
                break;
            }
            sleep(Duration::from_micros(QUIET)).await;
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
        let deadline = self.load.clock.now() + CATCH_UP_PATIENCE;
        while self.load.clock.now() < deadline {
            if let Some(sighting) = self.take_sighting(replica).await
                && sighting.bare
                && last_saved.iter().all(|&dot| sighting.vector.includes(dot))
            {
                self.seen.borrow_mut().sightings.push(sighting);
                return Some(replica);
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
        let body =
            self.get(replica, &wire::request(&Action::Read(row.clone()), &Bytes::new())).await?;
        let answer = ReadAnswer::parse(&body).ok()?;
        fleet.replicas[replica].heard(answer.version.tide, asked, clock.now());
        answer.about(row, answer.row, replica).ok()
    }

    async fn get(&self, replica: usize, request: &Message) -> Option<Vec<u8>> {
        let response = self.pool.exchange(replica, request, None).await.ok()?;
        (response.status == 200).then_some(response.body)
    }
}
