//! An application's session.
//!
//! Each answer is judged inside the replica's process, at the moment it is given, so the oracle
//! also sees the answers that come after their client has stopped waiting.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_bucket::Task;
use tidemark_crdt::{Batch, Op, RowKey, RowValue};
use tidemark_replica::{
    Answer, Call, Digest, Error, Outcome, Page, Pull, Replica, Saved, Scan, WriteError,
};
use tokio::time::{Instant, timeout};

use super::{Node, World};
use crate::oracle::{Asked, Oracle, Referee, Token, WriteSet, expect_digest};

/// A client waits this much longer than the time that it allows the replica.
const GRACE: Duration = Duration::from_millis(200);

/// Makes one call at a time, to any replica, carrying its session token.
pub struct Client {
    referee: Arc<Referee>,
    pub(super) token: Option<Token>,
    /// All that the session has written or been shown.
    pub(super) known: WriteSet,
    /// The time that it allows each call.
    pub timeout: Duration,
    /// Whether the replica notices when it gives up. If not, the call stays in the socket.
    pub hangs_up: bool,
    /// What its writes ask to have seen.
    pub write_pull: Pull,
    abandoned: Vec<BoxFuture<'static, ()>>,
}

impl World {
    /// A new session.
    pub fn client(&self) -> Client {
        Client {
            referee: self.stage.referee.clone(),
            token: None,
            known: WriteSet::default(),
            timeout: Call::default().timeout,
            hangs_up: true,
            write_pull: Pull::Recent,
            abandoned: Vec::new(),
        }
    }
}

impl Client {
    /// Forgets its token, and so starts a new session.
    pub fn forget(&mut self) {
        (self.token, self.known) = (None, WriteSet::default());
    }

    /// Writes `ops`.
    pub async fn write(&mut self, node: &Node, ops: Vec<Op>) -> Result<Saved, WriteError> {
        self.send_write(node, ops, false).await
    }

    /// Writes `ops`, if all their rows exist.
    pub async fn update(&mut self, node: &Node, ops: Vec<Op>) -> Result<Saved, WriteError> {
        self.send_write(node, ops, true).await
    }

    /// Reads the rows `keys`.
    pub async fn read(
        &mut self,
        node: &Node,
        keys: Vec<RowKey>,
        pull: Pull,
    ) -> Result<Answer<Vec<Option<RowValue>>>, Error> {
        let wanted = keys.clone();
        let expect = move |oracle: &Oracle, writes: &WriteSet| {
            wanted.iter().map(|key| oracle.row(key, writes)).collect()
        };
        let read = move |replica: Replica, call| async move {
            let answer = replica.read(&keys, &call).await;
            tracing::debug!("a {pull:?} read of {keys:?} {}", outcome(&answer));
            answer
        };
        self.send_read(node, pull, read, expect).await
    }

    /// Reads a page of a table.
    pub async fn scan(
        &mut self,
        node: &Node,
        scan: Scan,
        pull: Pull,
    ) -> Result<Answer<Page>, Error> {
        let wanted = scan.clone();
        let expect = move |oracle: &Oracle, writes: &WriteSet| oracle.page(&wanted, writes);
        let read = move |replica: Replica, call| async move {
            let answer = replica.scan(&scan, &call).await;
            tracing::debug!("a {pull:?} {scan:?} {}", outcome(&answer));
            answer
        };
        self.send_read(node, pull, read, expect).await
    }

    /// Reads a hash of every row.
    pub async fn digest(&mut self, node: &Node, pull: Pull) -> Result<Answer<Digest>, Error> {
        let read = move |replica: Replica, call| async move {
            let answer = replica.digest(&call).await;
            tracing::debug!("a {pull:?} digest {}", outcome(&answer));
            answer
        };
        self.send_read(node, pull, read, expect_digest).await
    }

    pub(super) fn ask(&self, pull: Pull) -> Asked {
        let oracle = self.referee.oracle();
        let has_lost_token = self.token.is_some_and(|token| oracle.is_lost(&token));
        let session = self.token.map(|token| token.session);
        Asked {
            at: Instant::now(),
            call: Call { session, timeout: self.timeout, pull },
            known: if has_lost_token { WriteSet::default() } else { self.known.clone() },
            saved: oracle.saved(),
            has_lost_token,
        }
    }

    async fn send_write(
        &mut self,
        node: &Node,
        ops: Vec<Op>,
        if_exists: bool,
    ) -> Result<Saved, WriteError> {
        let (asked, referee) = (self.ask(self.write_pull), self.referee.clone());
        let call = asked.call.clone();
        let (id, ops) = referee.oracle().send(ops, if_exists, asked);
        let batch = Batch::new(ops).expect("stories send only good writes");
        let serving = node.serve(|replica, process| async move {
            tracing::debug!(if_exists, "write {id} arrives: {:?}", batch.ops());
            referee.oracle().arrived(id);
            let answer = replica.write(batch, if_exists, &call).await;
            tracing::debug!("write {id} is answered: {:?}", answer.as_ref().map(|it| it.position));
            let known = referee.check_process(&process, |oracle| oracle.answered(id, &answer));
            answer.map(|saved| (saved, Token::new(saved.session, &process), known.flatten()))
        });
        let down = WriteError { outcome: Outcome::Refused, error: Error::NotReady };
        let silent = WriteError { outcome: Outcome::Unknown, error: Error::Timeout };
        let (saved, token, known) = self.wait(serving.ok_or(down)?).await.ok_or(silent)??;
        (self.token, self.known) = (Some(token), known.unwrap_or_default());
        Ok(saved)
    }

    async fn send_read<T, F>(
        &mut self,
        node: &Node,
        pull: Pull,
        read: impl FnOnce(Replica, Call) -> F + Send + 'static,
        expect: impl FnOnce(&Oracle, &WriteSet) -> T + Send + 'static,
    ) -> Result<Answer<T>, Error>
    where
        T: PartialEq + Debug + Send + 'static,
        F: Future<Output = Result<Answer<T>, Error>> + Send,
    {
        let (asked, referee) = (self.ask(pull), self.referee.clone());
        let serving = node.serve(|replica, process| async move {
            let answer = read(replica, asked.call.clone()).await.inspect_err(|error| {
                referee.check_process(&process, |oracle| oracle.check_error(&asked, error));
            })?;
            let shown = referee
                .check_process(&process, |oracle| oracle.check_read(&asked, &answer, expect));
            let token = Token::new(answer.session, &process);
            Ok::<_, Error>((answer, token, shown.unwrap_or_default()))
        });
        let serving = serving.ok_or(Error::NotReady)?;
        let (answer, token, shown) = self.wait(serving).await.ok_or(Error::Timeout)??;
        (self.token, self.known) = (Some(token), shown);
        Ok(answer)
    }

    pub(super) async fn wait<T: Send + 'static>(&mut self, mut serving: Task<T>) -> Option<T> {
        let answer = timeout(self.timeout + GRACE, &mut serving).await.ok();
        if answer.is_none() && !self.hangs_up {
            self.abandoned.push(serving.map(drop).boxed());
        }
        // An answer holds memory of its replica until it is dropped.
        self.abandoned.retain_mut(|call| call.now_or_never().is_none());
        answer
    }
}

fn outcome<T>(answer: &Result<Answer<T>, Error>) -> String {
    match answer {
        Ok(Answer { version, .. }) => {
            format!("is at {} {:?}", version.tide(), version.vector().logs)
        }
        Err(error) => format!("fails: {error:?}"),
    }
}
