//! Sends the concurrent `get`s of a client's sessions as one read, with no timer.
//!
//! A batch has the calls that begin before its task runs, so it grows with the load and delays none.
//! It asks only for cached rows, since one cold row would delay all the others. Whatever the batch
//! cannot settle, each call then does by itself.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use reqwest::Method;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::client::{Needs, json_body};
use crate::fleet::Fleet;
use crate::session::Session;
use crate::{Answer, Client, Code, Error, Pull, Row, RowId};

/// More would save the replica little, and would be decoded by one thread.
const MAX_ROWS: usize = 128;
/// A batch takes no more calls once its tokens have this many bytes, nor any call with more.
const MAX_TOKENS_SIZE: usize = 3 << 10;

/// A call's row and its session's next token, or why the replicas cannot be read.
type Outcome = Result<(Answer<Option<Row>>, Arc<str>), Error>;

#[derive(Debug, Default)]
pub(crate) struct Batches {
    /// The `get`s that are in progress.
    calls: AtomicUsize,
    /// The batch that takes new calls. Its task owns it, so no call waits for a task that is gone.
    open: Mutex<Weak<Mutex<Option<Batch>>>>,
}

#[derive(Debug, Default)]
struct Batch {
    rows: Vec<RowId>,
    callers: Vec<oneshot::Sender<Outcome>>,
    /// Every token is sent, even one that another covers, so that the replica checks each.
    tokens: BTreeSet<String>,
    tokens_size: usize,
}

/// Counts a `get` until it is dropped.
pub(crate) struct Call<'a> {
    fleet: &'a Arc<Fleet>,
    is_alone: bool,
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.fleet.batches.calls.fetch_sub(1, Relaxed);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<'a> Call<'a> {
    pub fn begin(fleet: &'a Arc<Fleet>) -> Self {
        Self { fleet, is_alone: fleet.batches.calls.fetch_add(1, Relaxed) == 0 }
    }

    /// Reads `row` in a batch. `None` means that the call must send a request of its own.
    pub async fn in_batch(
        &self,
        session: &Session,
        row: &RowId,
        pull: Pull,
    ) -> Option<Result<Answer<Option<Row>>, Error>> {
        if self.is_alone || pull == Pull::Strong {
            return None;
        }
        let sent = session.token();
        if sent.as_ref().is_some_and(|token| token.len() > MAX_TOKENS_SIZE) {
            return None;
        }
        match self.join(row.clone(), sent.as_deref()).await.ok()? {
            Ok((answer, _)) if answer.stale && pull == Pull::Recent => None,
            Ok((answer, token)) => {
                session.advance(sent.as_deref(), &token);
                Some(Ok(answer))
            }
            Err(error) => Some(Err(error)),
        }
    }

    fn join(&self, row: RowId, token: Option<&str>) -> oneshot::Receiver<Outcome> {
        let (caller, outcome) = oneshot::channel();
        let mut open = lock(&self.fleet.batches.open);
        if let Some(shared) = open.upgrade()
            && let Some(batch) = lock(&shared).as_mut().filter(|it| it.has_room())
        {
            batch.add(row, token, caller);
            return outcome;
        }
        let mut batch = Batch::default();
        batch.add(row, token, caller);
        let (shared, fleet) = (Arc::new(Mutex::new(Some(batch))), self.fleet.clone());
        *open = Arc::downgrade(&shared);
        drop(open);
        tokio::spawn(async move {
            // The tasks that are ready run first, and may join.
            tokio::task::yield_now().await;
            let batch = lock(&shared).take();
            if let Some(batch) = batch.filter(|it| it.rows.len() > 1) {
                batch.send(fleet).await;
            }
        });
        outcome
    }
}

impl Batch {
    fn has_room(&self) -> bool {
        self.rows.len() < MAX_ROWS && self.tokens_size < MAX_TOKENS_SIZE
    }

    fn add(&mut self, row: RowId, token: Option<&str>, caller: oneshot::Sender<Outcome>) {
        self.rows.push(row);
        self.callers.push(caller);
        if let Some(token) = token.filter(|&token| !self.tokens.contains(token)) {
            self.tokens_size += token.len() + 1;
            self.tokens.insert(token.into());
        }
    }

    async fn send(self, fleet: Arc<Fleet>) {
        #[derive(Serialize)]
        struct Request {
            rows: Vec<RowId>,
            cached_only: bool,
        }
        #[derive(Deserialize)]
        struct Found {
            rows: Vec<Option<Row>>,
            #[serde(default)]
            missed: BTreeSet<usize>,
        }
        let session = Arc::new(Session::new(Some(Vec::from_iter(self.tokens).join("."))));
        let mut client = Client { fleet, session };
        let body = json_body(&Request { rows: self.rows, cached_only: true });
        let read = client.send_read_of(Needs::NoWait, Method::POST, "/v1/read", Pull::None, body);
        match read.await {
            Ok(Answer { value: Found { rows, missed }, version, stale, age_ms }) => {
                let token: Arc<str> = client.session_token().unwrap_or_default().into();
                let answers = rows.into_iter().zip(self.callers).enumerate();
                for (_, (value, caller)) in answers.filter(|(index, _)| !missed.contains(index)) {
                    let answer = Answer { value, version: version.clone(), stale, age_ms };
                    caller.send(Ok((answer, token.clone()))).ok();
                }
            }
            // The batch has used up the time for retries.
            Err(error) if error.is_transient() && error.code() != Some(Code::BehindSession) => {
                self.callers.into_iter().for_each(|caller| drop(caller.send(Err(error.clone()))));
            }
            // One row or one token may be the cause.
            Err(_) => {}
        }
    }
}
