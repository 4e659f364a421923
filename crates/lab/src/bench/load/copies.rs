//! Sending a write until it is saved, as the client libraries do, and keeping track of its copies.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::sleep;

use super::client::{Call, Client, problem_of};
use super::http::{Message, Response};
use super::keys::{KeyMaker, send_late_copy};
use super::session::Session;
use super::wire::{self, Problem, WriteAnswer};
use super::{Failures, Tally};
use crate::bench::check::history::{Dot, Version};
use crate::bench::check::journal::{Attempt, Entry};
use crate::bench::check::row::{Change, RowId};
use crate::bench::clock::{Micros, SECOND};
use crate::bench::measure::visibility::SavedWrite;
use crate::bench::workload::Request;

/// A write that is not saved in this time is given up, so that a run ends.
const RESEND_TIMEOUT: Micros = 60 * SECOND;
/// The pause after each round of the replicas doubles from the one to the other.
const MIN_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// A copy that was not refused, and so may be the one that took effect.
#[derive(Clone, Copy)]
struct Candidate {
    replica: usize,
    /// The newest tide that the replica had shown before the copy was sent.
    replica_tide: u64,
}

/// What is known of the copies of one write.
#[derive(Default)]
struct Copies {
    /// They all have one key, which was made for the replica of the first.
    candidates: Vec<Candidate>,
    /// Whether a copy has gone to an unhealthy replica. The write is then timed with those.
    met_a_fault: bool,
    /// Whether such a copy is a candidate. Later copies may then have to wait for that replica.
    has_faulty_candidate: bool,
}

impl Client {
    /// Sends the write `ops` until it is saved, or until another copy would be useless.
    pub(super) async fn write(
        self: &Rc<Self>,
        session: &mut Session,
        request: &Request,
        ops: &str,
        start: Micros,
    ) -> Result<()> {
        let (load, maker) = (&self.load, self.load.keying.keyed);
        let mut message = wire::request(&request.action, &session.token);
        let (mut copies, mut pause) = (Copies::default(), MIN_PAUSE);
        let (replicas, mut sent) = (&load.failover[request.replica], 0);
        loop {
            let replica = replicas[sent % replicas.len()];
            // While no copy may be stored, a library makes a new key, which names the new replica.
            if sent == 0 || (maker == KeyMaker::Library && copies.candidates.is_empty()) {
                message.key = self.keys.borrow_mut()[replica].make(maker).map(Into::into);
            }
            let (mut call, result) = self.send(request, replica, &message, start).await;
            let candidate = Candidate { replica, replica_tide: call.replica_tide };
            self.note_copy(&call, sent > 0);
            if sent == 0 {
                self.count_offered(&call, &result);
            }
            sent += 1;

            if let Ok(Response { status: 200, body, .. }) = &result {
                copies.candidates.push(candidate);
                call.healthy &= !copies.met_a_fault;
                return self.write_saved(session, &call, ops, &copies, message, body);
            }
            let problem = problem_of(&result);
            let is_refused = problem.outcome == "refused";
            copies.candidates.extend((!is_refused).then_some(candidate));
            copies.met_a_fault |= !call.healthy;
            copies.has_faulty_candidate |= !call.healthy && !is_refused;
            call.healthy &= is_refused || !copies.has_faulty_candidate;
            self.keys.borrow_mut()[replica].learn(problem.home, problem.shows_unfit_replica());
            let (refused, unknown) = (is_refused.into(), (!is_refused).into());
            // How soon a failure comes is timed without the copies before it.
            let alone = Call { start: if sent == 1 { start } else { call.sent }, ..call };
            self.failed(&alone, &result, Failures { refused, unknown, failed_reads: 0 }, &problem);

            let is_too_late = call.answered >= start + RESEND_TIMEOUT;
            if maker == KeyMaker::None || problem.is_final() || is_too_late {
                self.write_given_up(session, &call, ops, &copies, &problem);
                return Ok(());
            }
            if sent.is_multiple_of(replicas.len()) {
                // A 429 says `Retry-After: 1`.
                let jittered = pause.mul_f64(rand::random_range(0.5..1.0));
                sleep(if problem.code == "overloaded" { MAX_PAUSE } else { jittered }).await;
                pause = MAX_PAUSE.min(2 * pause);
            }
        }
    }

    fn note_copy(&self, call: &Call, is_resend: bool) {
        let tally = &mut *self.tally.borrow_mut();
        tally.last_write_sent = tally.last_write_sent.max(call.sent);
        tally.resends += u64::from(is_resend);
    }

    fn write_saved(
        self: &Rc<Self>,
        session: &mut Session,
        call: &Call,
        ops: &str,
        copies: &Copies,
        message: Message,
        body: &[u8],
    ) -> Result<()> {
        let answer: WriteAnswer = serde_json::from_slice(body)?;
        let dot = answer.saved;
        self.keys.borrow_mut()[call.replica].learn(answer.home, false);
        if message.key.is_some() && rand::random::<f64>() < self.load.keying.resend {
            tokio::task::spawn_local(send_late_copy(Rc::downgrade(self), message, dot));
        }

        let tally = &mut *self.tally.borrow_mut();
        let row = copies.journal(tally, session, call, ops, Some(dot));
        let row = row.context("a malformed or empty write was saved")?;
        let replica = copies.stamped_by(Some(dot)).unwrap_or(call.replica);
        let Call { start, answered, healthy, .. } = *call;
        self.saved(tally, call, SavedWrite { dot, replica, start, answered, healthy }, row);
        session.wrote(call.replica, answer);
        Ok(())
    }

    fn write_given_up(
        &self,
        session: &Session,
        call: &Call,
        ops: &str,
        copies: &Copies,
        problem: &Problem,
    ) {
        let tally = &mut *self.tally.borrow_mut();
        tally.unsaved_writes += 1;
        // The rows of an invalid write may have names that cannot be read back.
        if problem.code != "invalid" {
            copies.journal(tally, session, call, ops, None);
        }
    }
}

impl Copies {
    /// The replica whose copy took effect, or may, if only one can be meant.
    fn stamped_by(&self, saved: Option<Dot>) -> Option<usize> {
        let first = self.candidates.first()?.replica;
        // Only the key's home saves it in a log. The others propose it for a tide.
        let is_in_a_log = saved.is_some_and(|dot| !dot.is_tide());
        (is_in_a_log || self.candidates.iter().all(|it| it.replica == first)).then_some(first)
    }

    /// Journals the write once under each of its rows, however many copies it had, so that the
    /// checker fails a write that counts twice. Returns the first row, unless `ops` is malformed.
    fn journal(
        &self,
        tally: &mut Tally,
        session: &Session,
        call: &Call,
        ops: &str,
        saved: Option<Dot>,
    ) -> Option<RowId> {
        let rows = Change::parse_all(ops).ok()?;
        let first_row = rows.keys().next()?.clone();
        let replica_tide = self.candidates.iter().map(|it| it.replica_tide).min();
        for (id, changes) in rows {
            let entry = replica_tide.map_or(Entry::Refused, |replica_tide| {
                let Version { tide, plus } = session.frontier.clone();
                let attempt = Attempt {
                    replica: self.stamped_by(saved),
                    after: Version { tide: tide.max(replica_tide), plus },
                    saved,
                    answered_at: call.answered,
                    first_row: id == first_row,
                };
                Entry::Wrote(attempt, changes)
            });
            tally.journal.push(&id, &entry);
        }
        Some(first_row)
    }
}
