//! The real workload, run against the naive database by replicas that lag and restart.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::broken_promises;
use super::naive::{Bug, Naive, Stored};
use super::script::{failure, refused, unknown};
use crate::torture::Promise;
use crate::torture::api::{Answer, Digest, Outcome, Pull, Query, Slot, Version, Write};
use crate::torture::history::{Call, Exchange, History};
use crate::torture::workload::Workload;

const REPLICAS: usize = 3;
const SESSIONS: usize = 8;
const CALLS: u64 = 3000;

#[test]
fn a_correct_database_breaks_no_promise() {
    for seed in 0..10 {
        let violations = crate::torture::check::check(&Simulation::run_scenario(seed, None));
        assert!(violations.is_empty(), "seed {seed}: {violations:#?}");
    }
}

#[test]
fn every_bug_is_caught_by_every_seed() {
    let expectations = [
        (Bug::LosesWrites, Promise::Saved),
        (Bug::RepeatsWrites, Promise::Once),
        (Bug::TearsWrites, Promise::Saved),
        (Bug::AppliesRefusedWrites, Promise::Refused),
        (Bug::IgnoresTokens, Promise::Session),
        (Bug::IgnoresIfExists, Promise::IfExists),
        (Bug::StrongReadsDoNotWait, Promise::Strong),
        (Bug::DeletesSpareConcurrentWrites, Promise::Deleted),
        (Bug::TombstonesExpire, Promise::Deleted),
        (Bug::RemovesBeatConcurrentAdds, Promise::Conflicts),
        (Bug::TimestampsIgnoreCausality, Promise::Conflicts),
    ];
    for (bug, promise) in expectations {
        for seed in 0..2 {
            let broken = broken_promises(&Simulation::run_scenario(seed, Some(bug)));
            assert!(broken.contains(&promise), "{bug:?} with seed {seed} broke only {broken:?}");
        }
    }
}

struct Replica {
    /// Its log, and the last seq that it wrote.
    head: Slot,
    tide: Version,
}

impl Replica {
    fn version(&self) -> Version {
        let mut version = self.tide.clone();
        version.logs.insert(self.head.log, self.head.seq);
        version
    }
}

struct Simulation {
    rng: StdRng,
    database: Naive,
    replicas: Vec<Replica>,
    newest_tide: Version,
}

impl Simulation {
    fn run_scenario(seed: u64, bug: Option<Bug>) -> History {
        let mut world = Self::new(seed, bug);
        let (workload, mut history) = (Workload::default(), History::default());
        let mut places: Vec<usize> = (0..SESSIONS).map(|session| session % REPLICAS).collect();
        for step in 0..CALLS {
            world.drift();
            let session = world.rng.random_range(0..SESSIONS);
            if world.rng.random_bool(0.1) {
                places[session] = world.rng.random_range(0..REPLICAS);
                if bug != Some(Bug::IgnoresTokens) {
                    world.catch_up(places[session]);
                }
            }
            let replica = places[session];
            let exchange = if world.rng.random_bool(0.4) {
                let write = workload.write(&mut world.rng);
                let outcome = world.write(replica, &write);
                Exchange::Write(write, outcome)
            } else {
                let (query, pull) = workload.read(&mut world.rng);
                let answer = world.read(replica, &query, pull);
                Exchange::Read(query, pull, Ok(answer))
            };
            // Calls overlap with their neighbours, as they do in a real run.
            let (session, sent, answered) = (session as u64, step, step + 5);
            history.calls.push(Call {
                is_keyed: false,
                session,
                replica,
                sent,
                answered,
                exchange,
            });
        }
        history
    }

    fn new(seed: u64, bug: Option<Bug>) -> Self {
        let logs = 0..REPLICAS as u64;
        let tide = Version {
            tide: 0,
            next_log: logs.end,
            logs: logs.clone().map(|log| (log, 0)).collect(),
        };
        let replicas = logs.map(|log| Replica { head: Slot { log, seq: 0 }, tide: tide.clone() });
        let mut database = Naive::default();
        database.bug = bug;
        Self {
            rng: StdRng::seed_from_u64(seed),
            database,
            replicas: replicas.collect(),
            newest_tide: tide,
        }
    }

    /// What happens between calls: tides are gathered and pulled, and replicas start new logs.
    fn drift(&mut self) {
        let replica = self.rng.random_range(0..REPLICAS);
        match self.rng.random_range(0..200) {
            0..10 => self.gather(),
            10..20 => self.replicas[replica].tide = self.newest_tide.clone(),
            20 => {
                self.replicas[replica].head = Slot { log: self.newest_tide.next_log, seq: 0 };
                self.newest_tide.next_log += 1;
                self.catch_up(replica);
            }
            _ => {}
        }
    }

    fn gather(&mut self) {
        self.newest_tide.tide += 1;
        self.newest_tide.logs = self.replicas.iter().map(|it| (it.head.log, it.head.seq)).collect();
    }

    fn catch_up(&mut self, replica: usize) {
        self.gather();
        self.replicas[replica].tide = self.newest_tide.clone();
    }

    fn write(&mut self, replica: usize, write: &Write) -> Outcome {
        let (bug, past) = (self.database.bug, self.replicas[replica].version());
        let exists = write.ops.iter().all(|op| self.database.row(&op.row, &past).is_some());
        if write.if_exists && !exists && bug != Some(Bug::IgnoresIfExists) {
            return Outcome::Refused(failure(409, "no_such_row"));
        }

        let head = &mut self.replicas[replica].head;
        head.seq += 1;
        let (outcome, lands) = match self.rng.random_range(0..20) {
            0 => (refused(), bug == Some(Bug::AppliesRefusedWrites)),
            1 | 2 => (unknown(), self.rng.random()),
            _ => (Outcome::Saved(*head), true),
        };
        let mut ops = write.ops.clone();
        match bug.filter(|_| self.rng.random_bool(0.01)) {
            Some(Bug::LosesWrites) => ops.clear(),
            Some(Bug::RepeatsWrites) => ops.extend(write.ops.clone()),
            Some(Bug::TearsWrites) => drop(ops.pop()),
            _ => {}
        }
        if lands {
            self.database.store(Stored { slot: *head, past, ops });
        }
        outcome
    }

    fn read(&mut self, replica: usize, query: &Query, pull: Pull) -> Answer {
        if pull == Pull::Strong && self.database.bug != Some(Bug::StrongReadsDoNotWait) {
            self.catch_up(replica);
        }
        let (database, version) = (&self.database, self.replicas[replica].version());
        let (mut next, mut digest) = (None, None);
        let rows = match query {
            Query::Get(id) => vec![database.row(id, &version)],
            Query::Batch(ids) => ids.iter().map(|id| database.row(id, &version)).collect(),
            Query::Scan(scan) => {
                let rows = database.rows(&scan.table, &version).filter(|row| {
                    row.key.starts_with(&scan.prefix) && Some(&row.key) > scan.after.as_ref()
                });
                let rows: Vec<_> = rows.take(scan.limit).collect();
                next = rows.get(scan.limit - 1).map(|row| row.key.clone());
                rows.into_iter().map(Some).collect()
            }
            Query::Digest => {
                let rows: Vec<_> = database.rows("cargo", &version).collect();
                digest = Some(Digest { digest: format!("{rows:?}"), rows: rows.len() as u64 });
                Vec::new()
            }
        };
        Answer { version, stale: false, rows, next, digest }
    }
}
