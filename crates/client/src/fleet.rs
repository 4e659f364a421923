//! The list of replicas: which one to ask, and whether to ask again.

mod attempt;
mod connections;

use std::sync::Arc;
use std::time::Duration;

use reqwest::Url;
use tokio::time::{Instant, sleep};

pub(crate) use self::attempt::{Attempt, Failure};
use self::connections::Connections;
use crate::health::{Condition, Health};
use crate::keys::Keys;
use crate::{Error, Options};

const READY_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// Far longer than any session token or bookmark, and far shorter than a replica's limit on headers.
const MAX_TOKEN_LENGTH: usize = 1024;
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// What all the sessions of one client share.
#[derive(Debug)]
pub(crate) struct Fleet {
    connections: Connections,
    replicas: Vec<String>,
    health: Arc<Health>,
    pub keys: Keys,
    options: Options,
}

/// How soon a healthy replica answers a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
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
        Ok(Self { connections, replicas, health, keys, options })
    }

    /// The replica at which calls start.
    pub fn current(&self) -> usize {
        self.health.order()[0]
    }

    /// Goes round the replicas until an attempt succeeds, or until another would be useless. Returns
    /// the result and the replica that gave it.
    pub async fn persist<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        pace: Pace,
        attempt: impl Fn(Attempt<'a>) -> F,
    ) -> Result<(T, usize), Error> {
        self.persist_with(None, pace, attempt, |_, _| {}).await
    }

    /// As [`Self::persist`], starting at the replica `first` if there is one. `on_failure` sees each
    /// failure before it is judged.
    pub async fn persist_with<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        first: Option<usize>,
        pace: Pace,
        attempt: impl Fn(Attempt<'a>) -> F,
        on_failure: impl Fn(usize, &mut Failure),
    ) -> Result<(T, usize), Error> {
        self.probe_nearer_replica();
        let (count, began) = (self.replicas.len(), Instant::now());
        let left = || self.options.retry_for.saturating_sub(began.elapsed());
        let from = |first| (first..first + count).map(|replica| replica % count).collect();
        let mut order: Vec<_> = first.map_or_else(|| self.health.order(), from);
        let (mut round, mut made, mut pause) = (0, 0, FIRST_PAUSE);
        loop {
            let (replica, full) = (order[made], self.options.timeout);
            let timeout = match pace == Pace::Quick && count > 1 && !left().is_zero() {
                true => full.min(self.health.short_timeout(replica) * (1 << round.min(8))),
                false => full,
            };
            let (this, sent) = (Attempt { fleet: self, replica, timeout }, Instant::now());
            let mut failure = match this.within_time(attempt(this)).await {
                Ok(value) => {
                    if pace == Pace::Quick {
                        self.health.note_latency(replica, sent.elapsed());
                    }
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
                self.leave(replica, condition);
            }

            made += 1;
            let was_cut_short = timeout < full && sent.elapsed() >= timeout;
            if left().is_zero() && (round > 0 || made == count) && !was_cut_short {
                return Err(failure.error);
            }
            if made == order.len() {
                // At random, so that the clients of a failed replica do not all return together.
                let jittered = pause.mul_f64(rand::random_range(0.5..1.0));
                sleep(jittered.max(failure.retry_after).min(left())).await;
                (round, made, pause) = (round + 1, 0, LONGEST_PAUSE.min(pause * 2));
                self.probe_nearer_replica();
                order = self.health.order_without_silent();
            }
        }
    }

    /// Notes whether an answer of `replica` was `stale`. Says whether another may do better.
    pub fn note_freshness(&self, replica: usize, stale: bool) -> bool {
        match stale {
            true => self.leave(replica, Condition::Unfit),
            false => self.health.set(replica, Condition::Working),
        }
        stale && self.health.is_any_working()
    }

    /// Has every session prefer the other replicas, until this one is ready again.
    fn leave(&self, replica: usize, condition: Condition) {
        self.health.set(replica, condition);
        self.keys.forget_home(replica);
    }

    /// Asks in the background whether a replica that was left is ready again.
    fn probe_nearer_replica(&self) {
        let Some(replica) = self.health.take_probe() else { return };
        let (is_ready, health) = (self.is_ready(replica), self.health.clone());
        tokio::spawn(async move {
            if is_ready.await {
                health.set(replica, Condition::Working);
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

fn base_url(text: &str) -> Result<String, Error> {
    match Url::parse(text) {
        Ok(url) if matches!(url.scheme(), "http" | "https") => {
            Ok(url.as_str().trim_end_matches('/').into())
        }
        _ => Err(Error::Usage(format!("`{text}` is not a URL such as http://127.0.0.1:7400"))),
    }
}
