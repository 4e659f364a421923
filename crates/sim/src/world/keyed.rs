//! A keyed write, whose copies a story sends wherever and whenever it likes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidemark_crdt::{Batch, LogId, Op, WriteKey};
use tidemark_replica::{Error, KeyedAnswer, Outcome, Pull, WriteError};
use tokio::time::{Instant, sleep};

use super::{Client, Node, World};
use crate::Broken;
use crate::oracle::{Referee, Token, WriteId, WriteSet, ensure};

/// With no faults, a key whose home is dead gets its answer within this time.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);

/// One write under one key. Every copy carries the token that its session had at first.
#[derive(Clone)]
pub struct KeyedWrite {
    referee: Arc<Referee>,
    id: WriteId,
    key: WriteKey,
    batch: Batch,
    if_exists: bool,
    pull: Pull,
    token: Option<Token>,
    known: WriteSet,
}

impl World {
    /// A new key with this `home`, which was born `age` seconds ago by the database's clock.
    pub fn new_key(&self, age: i64, home: Option<LogId>) -> WriteKey {
        let born = (self.newest_tide().clock_ms / 1000).saturating_add_signed(-age);
        let home = home.map(|log| format!("@{log}")).unwrap_or_default();
        WriteKey::new(born, &format!("{:x}{home}", self.dice().bits())).expect("it is a good key")
    }

    /// Prepares the next write of `client`, and sends nothing yet.
    pub fn keyed_write(
        &self,
        client: &Client,
        key: WriteKey,
        ops: Vec<Op>,
        if_exists: bool,
    ) -> KeyedWrite {
        let (referee, asked) = (self.stage.referee.clone(), client.ask(client.write_pull));
        let (pull, token, known) = (client.write_pull, client.token, asked.known.clone());
        let (id, ops) = referee.oracle().send_keyed(key.clone(), ops, if_exists, asked);
        let batch = Batch::new(ops).expect("stories send only good writes");
        let write = KeyedWrite { referee, id, key, batch, if_exists, pull, token, known };
        self.stage.keyed_writes.lock().push(write.clone());
        write
    }

    /// Demands that each keyed write that has had no final answer gets one when it is sent again.
    pub async fn answers_every_key(&self) -> Result<(), Broken> {
        let (writes, deadline) =
            (self.stage.keyed_writes.lock().clone(), Instant::now() + ANSWER_TIMEOUT);
        let resend = async |write: &KeyedWrite| {
            while !write.is_answered() {
                let answer = self.client().send(&self.dice().pick(&self.replicas), write).await;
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
    /// Whether any copy was given a final answer, even if that reached no client.
    pub fn is_answered(&self) -> bool {
        self.referee.oracle().is_answered(self.id)
    }
}

impl Client {
    /// Sends one copy of `write`. If that is saved, the session goes on from the answer.
    pub async fn send(&mut self, node: &Node, write: &KeyedWrite) -> KeyedAnswer {
        let KeyedWrite { referee, id, key, batch, if_exists, pull, token, known } = write.clone();
        (self.token, self.known) = (token, known);
        let asked = self.ask(pull);
        let serving = node.serve(|replica, process| async move {
            tracing::debug!(if_exists, "write {id} arrives under {key}: {:?}", batch.ops());
            referee.oracle().copy_arrived(id, &asked);
            let answer = replica.write_keyed(&key, batch, if_exists, &asked.call).await;
            let (told, replayed) = (answer.result.as_ref().map(|it| it.position), answer.replayed);
            tracing::debug!(replayed, "write {id} is answered: {told:?}");
            let known = referee.check_process(&process, |it| it.copy_answered(id, &asked, &answer));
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
