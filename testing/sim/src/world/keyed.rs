//! A keyed write, whose attempts a scenario sends to any replica at any time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidemark_crdt::{Batch, Condition, LogId, Op, Precondition, WriteKey};
use tidemark_replica::{Error, KeyedAnswer, Outcome, Pull, WriteError};
use tokio::time::{Instant, sleep};

use super::{Client, Node, World};
use crate::oracle::{Arrival, ENDED_LOG_TTL, SharedOracle, Token, WriteId, WriteSet, ensure};
use crate::{Promise, Violation};

/// With no faults, a key whose home is dead gets its answer within this time.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);
/// A row takes one conditional change at a time. With no faults, each delays its rivals by less than this.
const TURN_TIMEOUT: Duration = Duration::from_secs(1);
/// With no faults, a compactor that was just started gathers within this time.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(10);

/// One write under one key. Every attempt carries the token that its session had at first.
#[derive(Clone)]
pub struct KeyedWrite {
    oracle: Arc<SharedOracle>,
    id: WriteId,
    key: WriteKey,
    batch: Batch,
    if_exists: bool,
    pull: Pull,
    token: Option<Token>,
    known: WriteSet,
}

impl World {
    /// A new key with this `home`, which was born `age` seconds ago.
    pub fn new_key(&self, age: i64, home: Option<LogId>) -> WriteKey {
        let born = (self.true_time_ms() / 1000).saturating_add_signed(-age);
        let home = home.map(|log| format!("@{log}")).unwrap_or_default();
        WriteKey::new(born, &format!("{:x}{home}", self.rng().bits())).expect("it is a good key")
    }

    /// A new plain key, which may look like one with a time and a home.
    pub fn new_plain_key(&self) -> WriteKey {
        let (start, end) = self.rng().pick(&[("", ""), ("1042.", "@x")]);
        format!("{start}{:x}{end}", self.rng().bits()).parse().expect("it is a good key")
    }

    /// The writes with a plain key that have been prepared so far.
    pub fn plain_writes(&self) -> Vec<KeyedWrite> {
        let writes = self.context.keyed_writes.lock();
        writes.iter().filter(|write| write.key.born().is_none()).cloned().collect()
    }

    /// Waits until no receipt of a plain key is needed, and checks that the uptime keeps pace.
    pub(super) async fn outlive_plain_keys(&self) -> Result<(), Violation> {
        let until = self.context.oracle.lock().plain_receipts_needed_until();
        let has_passed = || match self.newest_tide().keys.confirmed_uptime {
            uptime if uptime >= until => Ok(()),
            uptime => Err(format!("the uptime is only {uptime:?}")),
        };
        let left = until.saturating_sub(self.newest_tide().keys.confirmed_uptime);
        // An idle log confirms it only now and then. After a dead log, it catches up at double speed.
        let retire_after = self.plan().settings.retire_after;
        let limit =
            (left.mul_f64(1.05) + retire_after / 6).max(retire_after + ENDED_LOG_TTL + left / 2);
        self.within(limit + TAKEOVER_TIMEOUT, Promise::Bounded, has_passed).await
    }

    /// Prepares the next write of `client`, and sends nothing yet.
    pub fn keyed_write(
        &self,
        client: &Client,
        key: WriteKey,
        ops: Vec<Op>,
        if_exists: bool,
    ) -> KeyedWrite {
        self.prepare(client, key, ops, if_exists, Vec::new())
    }

    /// As [`Self::keyed_write`], for a write that is saved only if `conditions` hold.
    pub fn conditional_write(
        &self,
        client: &Client,
        key: WriteKey,
        conditions: Vec<Condition>,
        ops: Vec<Op>,
    ) -> KeyedWrite {
        self.prepare(client, key, ops, false, conditions)
    }

    fn prepare(
        &self,
        client: &Client,
        key: WriteKey,
        ops: Vec<Op>,
        if_exists: bool,
        conditions: Vec<Condition>,
    ) -> KeyedWrite {
        let (oracle, asked) = (self.context.oracle.clone(), client.ask(client.write_pull));
        let (pull, token, known) = (client.write_pull, client.token, asked.known.clone());
        let ops = self.with_ranks(ops);
        let (id, ops) = oracle.lock().send_keyed(key.clone(), ops, if_exists, asked);
        let batch = match conditions.is_empty() {
            true => Batch::new(ops),
            false => {
                oracle.lock().add_conditions(id, conditions.clone());
                Batch::new(ops).and_then(|it| it.only_if(Precondition::Conditions(conditions)))
            }
        };
        let batch = batch.expect("scenarios send only good writes");
        let write = KeyedWrite { oracle, id, key, batch, if_exists, pull, token, known };
        self.context.keyed_writes.lock().push(write.clone());
        write
    }

    /// Checks that each keyed write that has had no final answer gets one when it is sent again.
    pub async fn answers_every_key(&self) -> Result<(), Violation> {
        let (writes, deadline) =
            (self.context.keyed_writes.lock().clone(), Instant::now() + ANSWER_TIMEOUT);
        let saved_before = self.tally().true_conditions;
        let resend = async |write: &KeyedWrite| {
            let is_conditional = !write.batch.precondition().conditions().is_empty();
            while !write.is_answered() {
                let answer = self.client().send(&self.rng().pick(&self.replicas), write).await;
                let turns =
                    if is_conditional { self.tally().true_conditions - saved_before } else { 0 };
                let deadline = deadline + TURN_TIMEOUT * turns as u32;
                let (id, is_in_time) = (write.id, Instant::now() < deadline);
                ensure!(is_in_time, Available, "write {id} is still told {answer:?}");
                sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        };
        try_join_all(writes.iter().map(resend)).await.map(drop)
    }
}

impl KeyedWrite {
    /// Whether any attempt was given a final answer, even if that reached no client.
    pub fn is_answered(&self) -> bool {
        self.oracle.lock().is_answered(self.id)
    }
}

impl Client {
    /// Sends one attempt of `write`. If that is saved, the session goes on from the answer.
    pub async fn send(&mut self, node: &Node, write: &KeyedWrite) -> KeyedAnswer {
        let KeyedWrite { oracle, id, key, batch, if_exists, pull, token, known } = write.clone();
        (self.token, self.known) = (token, known);
        let asked = self.ask(pull);
        let serving = node.serve(|replica, process| async move {
            tracing::debug!(if_exists, "write {id} arrives under {key}: {:?}", batch.ops());
            let (at, tide) = (Instant::now(), replica.status().tide);
            let arrival = Arrival { at, process: process.number, tide };
            oracle.lock().attempt_arrived(id, &asked, arrival);
            let answer = replica.write_keyed(&key, batch, if_exists, &asked.call).await;
            let (told, replayed) = (answer.result.as_ref().map(|it| it.position), answer.replayed);
            tracing::debug!(replayed, "write {id} is answered: {told:?}");
            let known = oracle
                .check_process(&process, |it| it.attempt_answered(id, &asked, arrival, &answer));
            let token = answer.result.as_ref().ok().map(|it| Token::new(it.session, &process));
            (answer, token, known.flatten())
        });
        let failed = |outcome, error| KeyedAnswer {
            result: Err(WriteError { outcome, error }),
            replayed: false,
        };
        let Some(serving) = serving else { return failed(Outcome::Refused, Error::NotReady) };
        let Some((answer, token, known)) = self.wait(serving).await else {
            return failed(Outcome::Unknown, Error::Timeout);
        };
        if token.is_some() {
            (self.token, self.known) = (token, known.unwrap_or_default());
        }
        answer
    }
}
