//! A client's replicas: sends each call to them as [`tidemark_retry`] says, and checks their health.

mod attempt;
mod connections;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use reqwest::header::CONTENT_LENGTH;
use reqwest::{Method, Url};
pub(crate) use tidemark_retry::{Access, ExpectedLatency};
use tidemark_retry::{Condition, Limits, Retries, Rounds};
use tokio::sync::Mutex;
use tokio::time::{self, Instant};

pub(crate) use self::attempt::{Attempt, Failure};
use self::connections::Connections;
use crate::batches::Batches;
use crate::index_hosts::IndexHosts;
use crate::keys::{Hints, Keys};
use crate::vectors::LastVector;
use crate::{Code, Error, Options};

const READY_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a silent replica is asked again, while answers are stale.
const RECOVERY_POLL: Duration = Duration::from_millis(250);
/// Room for a token from each of 300 replicas, joined, and well below a replica's limit on headers.
const MAX_TOKEN_LENGTH: usize = 16 * 1024;

/// What all the sessions of one client share.
#[derive(Debug)]
pub(crate) struct Fleet {
    connections: Connections,
    replicas: Vec<String>,
    retries: Arc<Retries>,
    pub keys: Keys,
    pub index_hosts: IndexHosts,
    pub batches: Batches,
    pub last_vector: LastVector,
    /// When the last search for the clock ended. It is locked during one.
    clock_search: Mutex<Option<Instant>>,
    writers: Option<Box<Fleet>>,
    options: Options,
}

impl Fleet {
    pub fn new(replicas: Vec<String>, options: Options) -> Result<Self, Error> {
        if replicas.is_empty() {
            return Err(Error::Usage("name at least one replica".into()));
        }
        let replicas: Vec<_> =
            replicas.iter().map(|url| base_url(url)).collect::<Result<_, _>>()?;
        let retries = Arc::new(Retries::new(replicas.len(), options.limits()));
        let keys = Keys::new(replicas.len());
        let connections = Connections::new(&replicas, &options)?;
        Ok(Self {
            writers: crate::writers::fleet_for(&replicas, &options)?.map(Box::new),
            connections,
            replicas,
            retries,
            keys,
            index_hosts: IndexHosts::default(),
            batches: Batches::default(),
            last_vector: LastVector::default(),
            clock_search: Mutex::default(),
            options,
        })
    }

    /// The fleet that takes the writes.
    pub fn for_writes(&self) -> &Self {
        self.writers.as_deref().unwrap_or(self)
    }

    /// The replica at which calls start.
    pub fn current(&self) -> usize {
        self.retries.health.order()[0]
    }

    /// Tries the replicas in turn until an attempt succeeds, or until another would be useless.
    /// Returns the result and the replica that gave it.
    pub async fn retry<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        expected: ExpectedLatency,
        attempt: impl Fn(Attempt<'a>) -> F,
    ) -> Result<(T, usize), Error> {
        self.retry_with(self.begin(None, Access::Read, expected), attempt, |_, _| {}).await
    }

    /// Begins a call, at the replica `first` or else at the best one.
    pub fn begin(
        &self,
        first: Option<usize>,
        access: Access,
        expected: ExpectedLatency,
    ) -> Rounds<'_> {
        self.retries.begin(first, access, expected)
    }

    /// As [`Self::retry`], for a call that has begun. `on_failure` sees each failure
    /// before the decision to retry, and may change it.
    pub async fn retry_with<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        rounds: Rounds<'a>,
        attempt: impl Fn(Attempt<'a>) -> F,
        on_failure: impl Fn(usize, &mut Failure),
    ) -> Result<(T, usize), Error> {
        self.retry_keyed(rounds, || false, attempt, on_failure).await
    }

    /// As [`Self::retry_with`]. `makes_key` says whether the next attempt gets a new key.
    pub async fn retry_keyed<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        mut rounds: Rounds<'a>,
        makes_key: impl Fn() -> bool,
        attempt: impl Fn(Attempt<'a>) -> F,
        on_failure: impl Fn(usize, &mut Failure),
    ) -> Result<(T, usize), Error> {
        if !rounds.wait_for_room().await {
            let detail = "the replicas are shedding load, so this call was never sent".into();
            return Err(Error::Answered {
                replica: "the client".into(),
                code: Code::Overloaded,
                detail,
            });
        }
        let mut without_index = BTreeSet::new();
        loop {
            self.check_nearer_replica();
            if makes_key() && !self.keys.has_clock() {
                // Boxed, so that this rare step does not enlarge the future of every call.
                _ = Box::pin(time::timeout(rounds.spare_time() / 2, self.find_clock())).await;
                if self.keys.has_clock() {
                    rounds.restart_round();
                }
            }
            let (replica, timeout) = rounds.next_attempt();
            let sent = Instant::now();
            let deadline = rounds.until_deadline().and_then(|left| sent.checked_add(left));
            let this = Attempt { fleet: self, replica, timeout, deadline };
            let mut obstacle = None;
            if makes_key() && !self.keys.has_clock() {
                obstacle = Box::pin(self.send_empty_write(this)).await;
            }
            let result = match obstacle {
                Some(failure) => Err(*failure),
                None => this.with_timeout(attempt(this)).await,
            };
            let mut failure = match result {
                Ok(value) => {
                    rounds.succeeded();
                    return Ok((value, replica));
                }
                Err(failure) => failure,
            };
            if let Error::Unanswered { .. } = failure.error {
                self.connections.renew(sent, &self.options);
            }
            on_failure(replica, &mut failure);
            without_index.extend(failure.lacks_index.then_some(replica));
            if failure.is_final || without_index.len() == self.replicas.len() {
                return Err(failure.error);
            }
            let condition =
                time::timeout(rounds.spare_time(), this.condition_after(&failure.error));
            if let Ok(Some(condition)) = condition.await {
                self.demote(replica, condition);
            }
            if !rounds.back_off(failure.setback()).await {
                return Err(failure.error);
            }
        }
    }

    /// Asks the replicas in turn for the clock and their home, until one tells them. Behind a proxy
    /// a key can never be replaced, so this machine's clock dates one only as a last resort.
    async fn find_clock(&self) {
        let began = Instant::now();
        let mut ended = self.clock_search.lock().await;
        if *ended > Some(began) {
            // This call has waited for the search of another.
            return;
        }
        let short =
            if self.replicas.len() > 1 { Limits::default().min_timeout } else { Duration::MAX };
        let limit = short.min(self.options.timeout / 2);
        for replica in self.retries.health.order() {
            if self.keys.has_clock() {
                break;
            }
            let url = format!("{}/readyz", self.replicas[replica]);
            let request = self.connections.shared().get(url).timeout(limit);
            let sent = Instant::now();
            let Ok(answer) = request.send().await else {
                // One that fails at once costs the write no time, and may yet take it.
                if sent.elapsed() >= limit / 2 {
                    self.demote(replica, Condition::Unresponsive);
                }
                continue;
            };
            if answer.status().is_success() {
                self.retries.health.set(replica, Condition::Healthy);
            }
            if let Ok(hints) = answer.json().await {
                self.record_first_hints(replica, hints, sent);
            }
        }
        *ended = Some(Instant::now());
    }

    /// Asks for the clock on the path of the write, since `/readyz` has not told it. Returns a
    /// failure if the write must not follow, since its key could not be replaced.
    async fn send_empty_write(&self, attempt: Attempt<'_>) -> Option<Box<Failure>> {
        let request = attempt.request(Method::POST, "/v1/write", None).header(CONTENT_LENGTH, 0);
        let sent = Instant::now();
        let mut failure = attempt.with_timeout(attempt.send(request)).await.err()?;
        self.record_first_hints(attempt.replica, failure.hints, sent);
        let is_direct = failure.error.code().is_some() && !failure.may_be_repeat;
        (failure.refused, failure.may_be_repeat) = (true, false);
        (!is_direct && !failure.is_final).then(|| Box::new(failure))
    }

    fn record_first_hints(&self, replica: usize, hints: Hints, sent: Instant) {
        self.keys.record_hints(replica, hints, sent);
        if self.options.single_write {
            self.keys.forget_home(replica);
        }
    }

    /// Records whether an answer of `replica` was `stale`.
    pub fn record_freshness(&self, replica: usize, stale: bool) {
        match stale {
            true => self.demote(replica, Condition::Degraded),
            false => self.retries.health.set(replica, Condition::Healthy),
        }
    }

    /// A replica that may give a fresher answer than those `asked` did.
    pub fn take_alternative(&self, asked: &[usize]) -> Option<usize> {
        self.retries.health.take_alternative(asked)
    }

    /// The replicas that failed when a call began at `first` and was answered by `last`.
    pub fn passed_between(&self, first: usize, last: usize) -> impl Iterator<Item = usize> {
        (0..self.replicas.len()).cycle().skip(first).take_while(move |&replica| replica != last)
    }

    /// Makes every session prefer the other replicas, until this one is ready again.
    fn demote(&self, replica: usize, condition: Condition) {
        self.retries.health.set(replica, condition);
        self.keys.forget_home(replica);
    }

    /// Asks in the background whether a demoted replica is ready again.
    fn check_nearer_replica(&self) {
        let Some(replica) = self.retries.health.next_health_check() else { return };
        let (is_ready, retries) = (self.is_ready(replica), self.retries.clone());
        tokio::spawn(async move {
            if is_ready.await {
                retries.health.set(replica, Condition::Healthy);
            }
        });
    }

    /// Waits in the background for the silent replicas, which a stale read has left out.
    pub fn await_silent_replicas(&self) {
        for (replica, until) in self.retries.health.take_silent() {
            // A replica that returns can give fresh answers before it takes writes.
            let url = format!("{}/readyz?for=reads", self.replicas[replica]);
            let (http, retries) = (self.connections.exclusive.clone(), self.retries.clone());
            tokio::spawn(time::timeout_at(until, async move {
                while !ask_ready(&http, &url, until - Instant::now()).await {
                    time::sleep(RECOVERY_POLL).await;
                }
                retries.health.set(replica, Condition::Healthy);
            }));
        }
    }

    fn is_ready(&self, replica: usize) -> impl Future<Output = bool> + use<> {
        let url = format!("{}/readyz", self.replicas[replica]);
        ask_ready(&self.connections.exclusive, &url, READY_CHECK_TIMEOUT)
    }
}

fn ask_ready(
    http: &reqwest::Client,
    url: &str,
    limit: Duration,
) -> impl Future<Output = bool> + use<> {
    let answer = http.get(url).timeout(limit).send();
    async { answer.await.is_ok_and(|answer| answer.status().is_success()) }
}

/// A header that is too long breaks the connection, which would look like a failed replica.
pub(crate) fn check_token(token: Option<&str>) -> Result<(), Error> {
    if token.is_some_and(|token| token.len() > MAX_TOKEN_LENGTH) {
        return Err(Error::Usage("this is too long to be a session token or a bookmark".into()));
    }
    Ok(())
}

pub(crate) fn base_url(text: &str) -> Result<String, Error> {
    // A call's path is appended to the URL, and would be no path after either of these.
    let ends_with_path = !text.contains(['?', '#']);
    match Url::parse(text) {
        Ok(url) if matches!(url.scheme(), "http" | "https") && ends_with_path => {
            Ok(url.as_str().trim_end_matches('/').into())
        }
        _ => Err(Error::Usage(format!("`{text}` is not a URL such as http://127.0.0.1:7400"))),
    }
}
