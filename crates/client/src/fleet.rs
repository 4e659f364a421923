//! Failover and retries: which replica to ask, and exponential backoff with jitter between rounds.

mod attempt;
mod connections;

use std::sync::Arc;
use std::time::Duration;

use reqwest::Url;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::attempt::{Attempt, Failure};
use self::connections::Connections;
use crate::batches::Batches;
use crate::budget::RetryBudget;
use crate::health::{Condition, Health};
use crate::index_hosts::IndexHosts;
use crate::keys::Keys;
use crate::vectors::LastVector;
use crate::{Code, Error, Options};

const READY_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// Asking for the first key's home saves about this much time, so it may not take longer.
const HOME_CHECK_TIMEOUT: Duration = Duration::from_millis(250);
/// Room for a token from each of 300 replicas, joined, and well below a replica's limit on headers.
const MAX_TOKEN_LENGTH: usize = 16 * 1024;
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// What all the sessions of one client share.
#[derive(Debug)]
pub(crate) struct Fleet {
    connections: Connections,
    replicas: Vec<String>,
    budget: RetryBudget,
    health: Arc<Health>,
    pub keys: Keys,
    pub index_hosts: IndexHosts,
    pub batches: Batches,
    pub last_vector: LastVector,
    has_asked_for_home: OnceCell<()>,
    writers: Option<Box<Fleet>>,
    options: Options,
}

/// How soon a healthy replica answers a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ExpectedLatency {
    /// Within about a second. If it does not, another replica is tried before the full timeout.
    Quick,
    /// It may need the full timeout.
    Slow,
}

impl Fleet {
    pub fn new(replicas: Vec<String>, options: Options) -> Result<Self, Error> {
        if replicas.is_empty() {
            return Err(Error::Usage("name at least one replica".into()));
        }
        let replicas: Vec<_> =
            replicas.iter().map(|url| base_url(url)).collect::<Result<_, _>>()?;
        let (health, keys) = (Arc::new(Health::new(replicas.len())), Keys::new(replicas.len()));
        let connections = Connections::new(&replicas, &options)?;
        Ok(Self {
            writers: crate::writers::fleet_for(&replicas, &options)?.map(Box::new),
            connections,
            replicas,
            budget: RetryBudget::new(),
            health,
            keys,
            index_hosts: IndexHosts::default(),
            batches: Batches::default(),
            last_vector: LastVector::default(),
            has_asked_for_home: OnceCell::new(),
            options,
        })
    }

    /// The fleet that takes the writes.
    pub fn for_writes(&self) -> &Self {
        self.writers.as_deref().unwrap_or(self)
    }

    /// The replica at which calls start.
    pub fn current(&self) -> usize {
        self.health.order()[0]
    }

    /// Tries the replicas in turn until an attempt succeeds, or until another would be useless.
    /// Returns the result and the replica that gave it.
    pub async fn retry<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        expected: ExpectedLatency,
        attempt: impl Fn(Attempt<'a>) -> F,
    ) -> Result<(T, usize), Error> {
        self.retry_with(None, expected, attempt, |_, _| {}).await
    }

    /// As [`Self::retry`], starting at the replica `first` if there is one. `on_failure` sees each
    /// failure before the decision to retry, and may change it.
    pub async fn retry_with<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        first: Option<usize>,
        expected: ExpectedLatency,
        attempt: impl Fn(Attempt<'a>) -> F,
        on_failure: impl Fn(usize, &mut Failure),
    ) -> Result<(T, usize), Error> {
        self.check_nearer_replica();
        let (count, began) = (self.replicas.len(), Instant::now());
        let time_left = || self.options.retry_for.saturating_sub(began.elapsed());
        let from = |first| (first..first + count).map(|replica| replica % count).collect();
        let mut order: Vec<_> = first.map_or_else(|| self.health.order(), from);
        let (mut round, mut tried, mut backoff) = (0, 0, MIN_BACKOFF);
        loop {
            let (replica, full) = (order[tried], self.options.timeout);
            let timeout =
                match expected == ExpectedLatency::Quick && count > 1 && !time_left().is_zero() {
                    true => full.min(self.health.short_timeout(replica) * (1 << round.min(8))),
                    false => full,
                };
            let (this, sent) = (Attempt { fleet: self, replica, timeout }, Instant::now());
            let mut failure = match this.with_timeout(attempt(this)).await {
                Ok(value) => {
                    if expected == ExpectedLatency::Quick {
                        self.health.record_latency(replica, sent.elapsed());
                    }
                    self.budget.record_success();
                    return Ok((value, replica));
                }
                Err(failure) => failure,
            };
            if let Error::Unanswered { .. } = failure.error {
                self.connections.renew(sent, &self.options);
            }
            on_failure(replica, &mut failure);
            if failure.is_final {
                return Err(failure.error);
            }
            if let Some(condition) = this.condition_after(&failure.error).await {
                self.demote(replica, condition);
            }

            tried += 1;
            if tried == order.len() {
                self.budget.record_failed_round();
            } else if failure.error.code() == Some(Code::Overloaded) && !self.budget.take_retry() {
                tried = order.len();
            }
            let was_cut_short = timeout < full && sent.elapsed() >= timeout;
            let is_late = time_left().is_zero() && (round > 0 || tried == count) && !was_cut_short;
            if is_late || self.options.fail_fast && tried == order.len() && !failure.needs_retry {
                return Err(failure.error);
            }
            if tried == order.len() {
                loop {
                    // With jitter, so that the clients of a failed replica do not all return
                    // together.
                    let jittered = backoff.mul_f64(rand::random_range(0.5..1.0));
                    sleep(jittered.max(failure.retry_after).min(time_left())).await;
                    backoff = MAX_BACKOFF.min(backoff * 2);
                    if self.budget.take_retry() {
                        break;
                    } else if time_left().is_zero() {
                        return Err(failure.error);
                    }
                }
                (round, tried) = (round + 1, 0);
                self.check_nearer_replica();
                order = self.health.order_without_unresponsive();
            }
        }
    }

    /// Asks the current replica for its home and clock, once. A write whose key has no home waits
    /// for the gatherer, which is slow when the fleet has been idle.
    pub async fn prepare_first_key(&self) {
        let ask = async || {
            let replica = self.current();
            let url = format!("{}/readyz", self.replicas[replica]);
            let request = self.connections.shared().get(url).timeout(READY_CHECK_TIMEOUT);
            // A late request goes on in its task, since the write needs the connection that it
            // opens.
            let hints = tokio::spawn(async { request.send().await?.json().await });
            if let Ok(Ok(Ok(hints))) = timeout(HOME_CHECK_TIMEOUT, hints).await {
                self.keys.record_hints(replica, hints);
                if self.options.single_write {
                    self.keys.forget_home(replica);
                }
            }
        };
        self.has_asked_for_home.get_or_init(ask).await;
    }

    /// Records whether an answer of `replica` was `stale`.
    pub fn record_freshness(&self, replica: usize, stale: bool) {
        match stale {
            true => self.demote(replica, Condition::Degraded),
            false => self.health.set(replica, Condition::Healthy),
        }
    }

    /// A replica that may give a fresher answer than those `asked` did.
    pub fn take_alternative(&self, asked: &[usize]) -> Option<usize> {
        self.health.take_alternative(asked)
    }

    /// The replicas that failed when a call began at `first` and was answered by `last`.
    pub fn passed_between(&self, first: usize, last: usize) -> impl Iterator<Item = usize> {
        (0..self.replicas.len()).cycle().skip(first).take_while(move |&replica| replica != last)
    }

    /// Makes every session prefer the other replicas, until this one is ready again.
    fn demote(&self, replica: usize, condition: Condition) {
        self.health.set(replica, condition);
        self.keys.forget_home(replica);
    }

    /// Asks in the background whether a demoted replica is ready again.
    fn check_nearer_replica(&self) {
        let Some(replica) = self.health.next_health_check() else { return };
        let (is_ready, health) = (self.is_ready(replica), self.health.clone());
        tokio::spawn(async move {
            if is_ready.await {
                health.set(replica, Condition::Healthy);
            }
        });
    }

    fn is_ready(&self, replica: usize) -> impl Future<Output = bool> + use<> {
        let request = self.connections.exclusive.get(format!("{}/readyz", self.replicas[replica]));
        let answer = request.timeout(READY_CHECK_TIMEOUT).send();
        async { answer.await.is_ok_and(|answer| answer.status().is_success()) }
    }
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
