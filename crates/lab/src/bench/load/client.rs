//! One request's life: send it, time it, and write down what came back.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use tokio::time::timeout_at;

use super::http::{Pool, Response, Silence};
use super::keys::{Keys, resend};
use super::session::Session;
use super::watch::SpotCheck;
use super::wire::{self, Problem, ReadAnswer, WriteAnswer};
use super::{Failures, Load, SEND_WITHIN, Tally};
use crate::bench::check::history::{Answer, Dot, Version};
use crate::bench::check::journal::{Attempt, Entry};
use crate::bench::check::row::{Change, Row, RowId};
use crate::bench::check::scans::Scan;
use crate::bench::clock::{MILLISECOND, Micros};
use crate::bench::measure::latency::Measure;
use crate::bench::measure::visibility::SavedWrite;
use crate::bench::workload::shipments::Shipments;
use crate::bench::workload::{Action, Request};

const SPOT_CHECK_EVERY: Micros = 200 * MILLISECOND;

/// One thread's means of sending requests.
pub struct Client {
    pub load: Arc<Load>,
    pub pool: Pool,
    pub tally: RefCell<Tally>,
    /// How many of its saved writes were due in the measured time.
    timed_writes: Cell<u64>,
    next_spot_check: Cell<Micros>,
    /// For each replica.
    keys: RefCell<Vec<Keys>>,
}

/// A request that has been answered, or given up on.
struct Call<'a> {
    request: &'a Request,
    /// When its latency starts to count.
    start: Micros,
    sent: Micros,
    answered: Micros,
    /// The newest tide that the replica had shown before it was sent.
    replica_tide: u64,
    healthy: bool,
}

impl Client {
    pub fn new(load: Arc<Load>) -> Client {
        let pool = Pool::new(load.fleet.addresses(), load.connections / load.threads);
        let (timed_writes, next_spot_check) = (Cell::new(0), Cell::new(load.measured.start));
        let keys = RefCell::new(load.fleet.replicas.iter().map(|_| Keys::default()).collect());
        Client { load, pool, tally: RefCell::default(), timed_writes, next_spot_check, keys }
    }

    /// Sends a request now, and times it from `start`. Returns when it was answered.
    pub async fn perform(
        self: &Rc<Self>,
        session: &mut Session,
        request: &Request,
        start: Micros,
    ) -> Micros {
        let replica = &self.load.fleet.replicas[request.replica];
        let (sent, replica_tide) = (self.load.clock.now(), replica.newest_tide());
        let maker = self.load.keying.keyed.filter(|_| matches!(request.action, Action::Write(_)));
        let key = maker.map(|maker| self.keys.borrow_mut()[request.replica].make(maker));
        let bytes = wire::request(&request.action, &session.token, key.as_deref());
        let result = self.send(request, &bytes, sent).await;
        let answered = self.load.clock.now();
        let healthy = replica.healthy_during(start, answered);
        let call = Call { request, start, sent, answered, replica_tide, healthy };

        if key.is_some() {
            self.after_keyed_write(request.replica, bytes, result.as_ref().ok());
        }
        let tally = &mut *self.tally.borrow_mut();
        tally.last_due = tally.last_due.max(request.due);
        tally.failovers += u64::from(session.fails_over_to(request.replica));
        self.count(tally, &call, result.as_ref().ok().map(|response| response.status));
        let recorded = match (&request.action, result) {
            (Action::Write(ops), result) => self.wrote(tally, session, &call, ops, result),
            (_, Ok(response)) if response.status == 200 => {
                self.read(tally, session, &call, &response)
            }
            (_, result) => {
                let failure = Failures { failed_reads: 1, ..Failures::default() };
                self.failed(tally, &call, failure, problem_of(&result));
                Ok(())
            }
        };
        if let Err(error) = recorded {
            let action = format!("{:?}", request.action);
            tally.wrong.add(format!("replica {}: {error:#} ({action:.300})", request.replica));
        }
        answered
    }

    /// Learns the replica's log from its `response`, and sometimes sends the `request` again.
    fn after_keyed_write(
        self: &Rc<Self>,
        replica: usize,
        request: Vec<u8>,
        response: Option<&Response>,
    ) {
        let answer = response.and_then(|it| serde_json::from_slice::<WriteAnswer>(&it.body).ok());
        self.keys.borrow_mut()[replica].home = answer.as_ref().and_then(|answer| answer.home);
        if let Some(answer) = answer.filter(|_| rand::random::<f64>() < self.load.keying.resend) {
            tokio::task::spawn_local(resend(Rc::downgrade(self), request, answer.saved));
        }
    }

    async fn send(
        &self,
        request: &Request,
        bytes: &[u8],
        now: Micros,
    ) -> Result<Response, Silence> {
        let send_by = self.load.clock.instant(now + SEND_WITHIN);
        let gate = &self.load.gates[request.replica];
        let _place = match gate.try_acquire() {
            Ok(place) => place,
            Err(_) => {
                let healthy = self.load.fleet.replicas[request.replica].healthy_during(now, now);
                self.tally.borrow_mut().held_back += u64::from(healthy);
                let place = timeout_at(send_by, gate.acquire()).await;
                place.ok().and_then(Result::ok).ok_or(Silence::NotSent)?
            }
        };
        self.pool.exchange(request.replica, bytes, send_by).await
    }

    /// Counts the call as offered and as answered, and times it if it failed.
    fn count(&self, tally: &mut Tally, call: &Call, status: Option<u16>) {
        let is_write = matches!(call.request.action, Action::Write(_));
        let throughput = if is_write { &mut tally.writes } else { &mut tally.reads };
        if call.healthy {
            throughput.count_offered(call.request.due, status == Some(200));
        }
        match status {
            Some(200) => throughput.count_answered(call.answered),
            Some(429) => drop(self.time(tally, call, Measure::Overloaded)),
            _ => drop(self.time(tally, call, Measure::OtherFailure)),
        }
    }

    fn wrote(
        &self,
        tally: &mut Tally,
        session: &mut Session,
        call: &Call,
        ops: &str,
        result: Result<Response, Silence>,
    ) -> Result<()> {
        tally.last_write_sent = tally.last_write_sent.max(call.sent);
        let rows = Change::parse_all(ops);
        if let Ok(Response { status: 200, body, .. }) = &result {
            let answer: WriteAnswer = serde_json::from_slice(body)?;
            let rows = rows.context("a malformed write was saved")?;
            let first_row = journal_write(tally, session, call, rows, Some(answer.saved))?;
            self.saved(tally, call, answer.saved, first_row);
            session.wrote(call.request.replica, answer);
            return Ok(());
        }

        let problem = problem_of(&result);
        let (refused, is_invalid) = (problem.outcome == "refused", problem.code == "invalid");
        let failure =
            Failures { refused: refused.into(), unknown: (!refused).into(), failed_reads: 0 };
        self.failed(tally, call, failure, problem);
        // The rows of an invalid write may have names that cannot be read back.
        let Some(rows) = rows.ok().filter(|_| !is_invalid) else { return Ok(()) };
        if refused {
            rows.keys().for_each(|id| tally.journal.push(id, &Entry::Refused));
        } else {
            journal_write(tally, session, call, rows, None)?;
        }
        Ok(())
    }

    fn saved(&self, tally: &mut Tally, call: &Call, dot: Dot, row: RowId) {
        self.load.counters.saved.fetch_add(1, Relaxed);
        let Call { request, start, answered, healthy, .. } = *call;
        let write = SavedWrite { dot, replica: request.replica, start, answered, healthy };
        tally.note_saved(write);
        if !self.time(tally, call, Measure::Saved) {
            return;
        }
        let count = self.timed_writes.replace(self.timed_writes.get() + 1);
        if !count.is_multiple_of(self.load.sampling.visible_one_in) {
            return;
        }
        tally.visible_samples.push(write);
        if self.load.is_watched && healthy && row.table == Shipments::id(0).table {
            tally.watched.push((write, row.fingerprint()));
        }
        if healthy && answered >= self.next_spot_check.get() {
            self.next_spot_check.set(answered + SPOT_CHECK_EVERY * self.load.threads as u64);
            let _ = self.load.spot_checks.send(SpotCheck { write, row });
        }
    }

    fn read(
        &self,
        tally: &mut Tally,
        session: &mut Session,
        call: &Call,
        response: &Response,
    ) -> Result<()> {
        let replica = call.request.replica;
        let answer = ReadAnswer::parse(&response.body)?;
        self.load.counters.read.fetch_add(1, Relaxed);
        self.time(tally, call, if response.cold { Measure::ColdRead } else { Measure::WarmRead });
        // A token from elsewhere may have made the replica wait for a tide that it did not have.
        if !session.fails_over_to(replica) {
            self.load.fleet.replicas[replica].heard(answer.version.tide, call.sent, call.answered);
        }

        let one_in = self.load.sampling.rows_one_in;
        let is_drawn = rand::random_range(0..one_in) == 0;
        match &call.request.action {
            Action::Read(id) if is_drawn || id.fingerprint().is_multiple_of(one_in) => {
                tally.journal.push(id, &Entry::Answered(answer.about(id, answer.row, replica)?));
            }
            Action::Scan { start, limit } if is_drawn => {
                journal_scan(tally, start, *limit, replica, &answer)?;
            }
            _ => {}
        }

        session.read(replica, answer.session, answer.version, tally)
    }

    /// Records the call's latency if it was due after the warm-up, and says whether it was.
    fn time(&self, tally: &mut Tally, call: &Call, measure: Measure) -> bool {
        let Call { request, start, answered, healthy, .. } = *call;
        let latency = answered.saturating_sub(start);
        let region = self.load.fleet.replicas[request.replica].region;
        if healthy {
            tally.latencies.plot(measure, region, start, latency);
        }
        let is_measured = request.due >= self.load.measured.start;
        if is_measured {
            tally.latencies.record(measure, healthy.then_some((region, request.kind)), latency);
        }
        is_measured
    }

    fn failed(&self, tally: &mut Tally, call: &Call, failure: Failures, problem: Problem) {
        self.load.counters.failed.fetch_add(1, Relaxed);
        tally.failures.add(failure);
        if call.healthy {
            tally.failures_on_healthy.add(failure);
        }
        *tally.errors.entry(problem.code).or_default() += 1;
    }
}

fn problem_of(result: &Result<Response, Silence>) -> Problem {
    let problem =
        |code: &str, outcome: &str| Problem { code: code.into(), outcome: outcome.into() };
    match result {
        Err(Silence::NotSent) => problem("no_connection", "refused"),
        Err(Silence::Unanswered) => problem("no_answer", "unknown"),
        Ok(Response { status, body, .. }) => serde_json::from_slice(body)
            .unwrap_or_else(|_| problem(&format!("status_{status}"), "unknown")),
    }
}

/// Journals a write that was saved, or may have been, under each of its rows. Returns the first.
fn journal_write(
    tally: &mut Tally,
    session: &Session,
    call: &Call,
    rows: BTreeMap<RowId, Vec<Change>>,
    saved: Option<Dot>,
) -> Result<RowId> {
    let first_row = rows.keys().next().context("an empty write was not refused")?.clone();
    let tide = session.frontier.tide.max(call.replica_tide);
    for (id, changes) in rows {
        let attempt = Attempt {
            replica: call.request.replica,
            after: Version { tide, plus: session.frontier.plus.clone() },
            saved,
            answered_at: call.answered,
            first_row: id == first_row,
        };
        tally.journal.push(&id, &Entry::Wrote(attempt, changes));
    }
    Ok(first_row)
}

fn journal_scan(
    tally: &mut Tally,
    start: &RowId,
    limit: usize,
    replica: usize,
    page: &ReadAnswer,
) -> Result<()> {
    let mut keys = Vec::new();
    for json in &page.rows {
        let (id, row) = Row::parse(json.context("a scan returned null")?.get())?;
        ensure!(id.table == start.table, "a scan returned {id}");
        let answer = Answer { replica, version: page.version.clone(), row: Some(row) };
        tally.journal.push(&id, &Entry::Answered(answer));
        keys.push(id.key);
    }
    let (version, next) = (page.version.clone(), page.next.clone());
    let scan = Scan { start: start.clone(), replica, version, keys, next };
    ensure!(scan.is_well_formed(limit), "a scan is too long, out of order or out of its range");
    tally.scans.push(scan);
    Ok(())
}
