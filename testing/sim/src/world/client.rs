//! An application's session.
//!
//! Each answer is checked inside the replica's process, at the moment it is given, so the oracle
//! also sees the answers that come after their client has stopped waiting.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_bucket::Task;
use tidemark_crdt::{Batch, Op, RowKey, RowValue, limits};
use tidemark_replica::{
    Digest, Error, Outcome, Page, Pull, ReadResult, Replica, RequestOptions, Saved, Scan,
    WriteError,
};
use tokio::time::{Instant, timeout};

use super::{Node, World};
use crate::oracle::{Arrival, Asked, Oracle, SharedOracle, Token, WriteSet, expect_digest};

/// A client waits this much longer than the time that it allows the replica.
const GRACE: Duration = Duration::from_millis(200);

/// Makes one call at a time, to any replica, carrying its session token.
pub struct Client {
    pub(super) oracle: Arc<SharedOracle>,
    pub(super) token: Option<Token>,
    /// The writes that the session has written or been shown.
    pub(super) known: WriteSet,
    /// The time that the client allows each call.
    pub timeout: Duration,
    /// Whether the replica notices when the client gives up. If not, the call stays in the socket.
    pub disconnects: bool,
    /// What the client's writes ask to have seen.
    pub write_pull: Pull,
    /// A page ends with the row that passes this size.
    pub(super) max_page_size: usize,
    /// Gives ranks to the client's writes, if the plan has them.
    ranking: Option<World>,
    abandoned: Vec<BoxFuture<'static, ()>>,
}

impl World {
    /// A new session.
    pub fn client(&self) -> Client {
        Client {
            oracle: self.context.oracle.clone(),
            token: None,
            known: WriteSet::default(),
            timeout: RequestOptions::default().timeout,
            disconnects: true,
            write_pull: Pull::Recent,
            max_page_size: (self.plan().answer_memory as usize / 8).clamp(1 << 20, limits::ANSWER),
            ranking: (self.plan().ranks > 0.0).then(|| self.clone()),
            abandoned: Vec::new(),
        }
    }
}

impl Client {
    /// Forgets the session token, and so starts a new session.
    pub fn forget(&mut self) {
        (self.token, self.known) = (None, WriteSet::default());
    }

    /// Writes `ops`.
    pub async fn write(&mut self, node: &Node, ops: Vec<Op>) -> Result<Saved, WriteError> {
        self.send_write(node, ops, false).await
    }

    /// Sends `batch` without telling the oracle, which cannot follow an `expire`. Returns the error
    /// if the write is refused. A write that is saved fails the run.
    pub async fn refusal_of(&mut self, node: &Node, batch: Batch) -> Option<Error> {
        let call = self.ask(self.write_pull).call;
        let serving =
            node.serve(|replica, _| async move { replica.write(batch, false, &call).await })?;
        let failure = self.wait(serving).await?.err()?;
        (failure.outcome == Outcome::Refused).then_some(failure.error)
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
    ) -> Result<ReadResult<Vec<Option<RowValue>>>, Error> {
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
    ) -> Result<ReadResult<Page>, Error> {
        let (wanted, max_size) = (scan.clone(), self.max_page_size);
        let expect =
            move |oracle: &Oracle, writes: &WriteSet| oracle.page(&wanted, writes, max_size);
        let read = move |replica: Replica, call| async move {
            let answer = replica.scan(&scan, &call).await;
            tracing::debug!("a {pull:?} {scan:?} {}", outcome(&answer));
            answer
        };
        self.send_read(node, pull, read, expect).await
    }

    /// Reads a hash of every row.
    pub async fn digest(&mut self, node: &Node, pull: Pull) -> Result<ReadResult<Digest>, Error> {
        let read = move |replica: Replica, call| async move {
            let answer = replica.digest(&call).await;
            tracing::debug!("a {pull:?} digest {}", outcome(&answer));
            answer
        };
        self.send_read(node, pull, read, expect_digest).await
    }

    pub(super) fn ask(&self, pull: Pull) -> Asked {
        let oracle = self.oracle.lock();
        let has_lost_token = self.token.is_some_and(|token| oracle.is_lost(&token));
        let session = self.token.map(|token| token.session);
        Asked {
            at: Instant::now(),
            call: RequestOptions {
                session,
                timeout: self.timeout,
                pull,
                ..RequestOptions::default()
            },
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
        let (asked, oracle) = (self.ask(self.write_pull), self.oracle.clone());
        let call = asked.call.clone();
        let ops = match &self.ranking {
            Some(world) => world.with_ranks(ops),
            None => ops,
        };
        let (id, ops) = oracle.lock().send(ops, if_exists, asked);
        let batch = Batch::new(ops).expect("scenarios send only good writes");
        let serving = node.serve(|replica, process| async move {
            tracing::debug!(if_exists, "write {id} arrives: {:?}", batch.ops());
            let (at, tide) = (Instant::now(), replica.status().tide);
            oracle.lock().arrived(id, Arrival { at, process: process.number, tide });
            let answer = replica.write(batch, if_exists, &call).await;
            tracing::debug!("write {id} is answered: {:?}", answer.as_ref().map(|it| it.position));
            let known = oracle.check_process(&process, |oracle| oracle.answered(id, &answer));
            answer.map(|saved| (saved, Token::new(saved.session, &process), known.flatten()))
        });
        let down = WriteError { outcome: Outcome::Refused, error: Error::NotReady };
        let silent = WriteError { outcome: Outcome::Unknown, error: Error::Timeout };
        let (saved, token, known) = self.wait(serving.ok_or(down)?).await.ok_or(silent)??;
        (self.token, self.known) = (Some(token), known.unwrap_or_default());
        Ok(saved)
    }

    pub(super) async fn send_read<T, F>(
        &mut self,
        node: &Node,
        pull: Pull,
        read: impl FnOnce(Replica, RequestOptions) -> F + Send + 'static,
        expect: impl FnOnce(&Oracle, &WriteSet) -> T + Send + 'static,
    ) -> Result<ReadResult<T>, Error>
    where
        T: PartialEq + Debug + Send + 'static,
        F: Future<Output = Result<ReadResult<T>, Error>> + Send,
    {
        let (mut asked, oracle) = (self.ask(pull), self.oracle.clone());
        let serving = node.serve(|replica, process| async move {
            if let Some(shown) = oracle.lock().shown_by.get(&process.number) {
                asked.known = asked.known.union(shown);
            }
            let answer = read(replica, asked.call.clone()).await.inspect_err(|error| {
                oracle.check_process(&process, |oracle| oracle.check_error(&asked, error));
            })?;
            let shown = oracle.check_process(&process, |oracle| {
                let shown = oracle.check_read(&asked, &answer, expect)?;
                let so_far = oracle.shown_by.entry(process.number).or_default();
                *so_far = shown.clone().union(so_far);
                oracle.check_caught_up(&process, &shown).map(|()| shown)
            });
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
        if answer.is_none() && !self.disconnects {
            self.abandoned.push(serving.map(drop).boxed());
        }
        // An answer holds memory of its replica until it is dropped.
        self.abandoned.retain_mut(|call| call.now_or_never().is_none());
        answer
    }
}

fn outcome<T>(answer: &Result<ReadResult<T>, Error>) -> String {
    match answer {
        Ok(ReadResult { version, .. }) => {
            format!("is at {} {:?}", version.tide(), version.vector().logs)
        }
        Err(error) => format!("fails: {error:?}"),
    }
}
