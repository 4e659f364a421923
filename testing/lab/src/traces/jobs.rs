//! The queues of a service that runs functions.
//!
//! How the invocations are shared among applications, how long they run and how many come from
//! timers is from Shahrad et al., "Serverless in the Wild", USENIX ATC 2020. That study is not of a
//! database, so the tables are chosen here. One write puts a job in its application's queue.
//! A later one deletes it, records its run and counts it. Reads poll a queue or look up a run.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::LogNormal;

use super::Model;
use super::format::{Action, Id, Op, Registers, Row};
use super::sample::{hash, text};

/// In thousandths: 18.6% of the applications make 99.6% of the invocations.
const BUSY_APPLICATIONS: u64 = 186;
const BUSY_INVOCATIONS: u64 = 996;
/// The lognormal distribution of a function's running time, in seconds.
const RUNNING_MU: f64 = -0.38;
const RUNNING_SIGMA: f64 = 2.36;
const TIMER_SHARE: f64 = 0.02;

// The rest is chosen.
const WRITES_PER_SECOND_AND_APPLICATION: u64 = 3;
const SECONDS_IN_QUEUE: f64 = 1.0;
/// All timers fire in this second of each minute.
const TIMER_SECOND: u64 = 30;
const PAYLOAD_BYTES: f64 = 200.0;
const JOBS_PER_POLL: usize = 16;
/// A lookup is of one of this many of the newest jobs.
const LOOKED_UP_JOBS: u64 = 50_000;

pub struct Jobs {
    applications: u64,
    /// Jobs are numbered in the order of arrival. This counts the preloaded runs too.
    arrived: u64,
    /// The jobs in the queues, each after the millisecond in which it ends.
    unfinished: BinaryHeap<Reverse<(u64, u64)>>,
}

impl Jobs {
    pub fn new(rows: u64, writes_per_second: u64) -> Jobs {
        let applications = (writes_per_second / WRITES_PER_SECOND_AND_APPLICATION).max(10);
        Jobs { applications, arrived: rows, unfinished: BinaryHeap::new() }
    }

    /// The name of the application that a job belongs to.
    fn application(&self, job: u64) -> String {
        let busy = self.applications * BUSY_APPLICATIONS / 1_000;
        let number = match hash(job, 0) % 1_000 < BUSY_INVOCATIONS {
            true => hash(job, 1) % busy,
            false => busy + hash(job, 1) % (self.applications - busy),
        };
        format!("{:016x}", hash(number, 2))
    }

    fn id(&self, table: &'static str, job: u64) -> Id {
        Id { table, key: format!("{}/{job:012}", self.application(job)) }
    }

    fn enqueue(&mut self, now: f64, random: &mut SmallRng) -> Vec<Op> {
        let running = LogNormal::new(RUNNING_MU, RUNNING_SIGMA).expect("the spread is finite");
        let (job, end) = (self.arrived, now + SECONDS_IN_QUEUE + random.sample(running));
        self.arrived += 1;
        self.unfinished.push(Reverse(((end * 1e3) as u64, job)));
        self.id("queue", job).set([("payload", text(PAYLOAD_BYTES, random))].into())
    }

    fn finish(&self, job: u64, random: &mut SmallRng) -> Vec<Op> {
        let mut ops = self.id("runs", job).set(outcome(random));
        ops.push(self.id("queue", job).delete());
        ops.push(Id { table: "usage", key: self.application(job) }.incr("invocations", 1));
        ops
    }
}

fn outcome(random: &mut SmallRng) -> Registers {
    let (worker, memory) = (random.random_range(0..5_000), random.random_range(100..400));
    [("worker", format!("worker-{worker}").into()), ("memory_mib", memory.into())].into()
}

impl Model for Jobs {
    fn items(&self) -> u64 {
        self.arrived
    }

    fn rows(&self, item: u64, random: &mut SmallRng) -> Vec<Row> {
        vec![self.id("runs", item).row(outcome(random))]
    }

    fn write(&mut self, now: f64, random: &mut SmallRng) -> Vec<Op> {
        match self.unfinished.peek() {
            Some(&Reverse((end_ms, job))) if end_ms as f64 <= now * 1e3 => {
                self.unfinished.pop();
                self.finish(job, random)
            }
            _ => self.enqueue(now, random),
        }
    }

    fn read(&self, random: &mut SmallRng) -> Action {
        let job = random.random_range(self.arrived.saturating_sub(LOOKED_UP_JOBS)..self.arrived);
        if random.random() {
            return Action::Read(self.id("runs", job));
        }
        Action::Scan { table: "queue", prefix: self.application(job) + "/", limit: JOBS_PER_POLL }
    }

    /// A minute's jobs from timers arrive in one second. Half of all writes are arrivals.
    fn burst(&self, now: f64) -> f64 {
        if now as u64 % 60 == TIMER_SECOND { 1.0 + TIMER_SHARE * 60.0 / 2.0 } else { 1.0 }
    }
}
