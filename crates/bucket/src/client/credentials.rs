//! Refreshing temporary credentials without delaying or failing requests.
//!
//! `object_store` refreshes a token some minutes before it expires. Every request waits for that
//! refresh, and fails if it fails, although the old token is still good. Here the refresh runs in
//! the background, and requests go on with the old token. A request that has no token waits for the
//! same task, which goes on if the request times out.
//!
//! A source may hold a token that has expired, because the machine was suspended or its clock is
//! wrong. So when the store rejects a request, a new source is asked.

use std::any::Any;
use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use object_store::CredentialProvider;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::{Backoff, Env, Task, while_clock_is_valid};

/// How often the source is asked. It answers from its own cache until a refresh is due.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long a token is used after the source last gave it. The source does not tell when a token
/// expires, but it replaces one that has less than four minutes left (five, except on Google
/// Cloud).
const MAX_AGE: Duration = Duration::from_secs(220);
/// The source is replaced no more often than this. A fetch that takes longer may have been lost, so
/// a new source is asked beside it.
const NEW_SOURCE_INTERVAL: Duration = Duration::from_secs(4);
/// With [`NEW_SOURCE_INTERVAL`], the oldest fetch has more than the 30 s of its own timeout.
const MAX_FETCHES: usize = 10;
/// As often as `object_store` repeats a request.
const MAX_RETRIES: usize = 10;
const RETRY_BACKOFF: Backoff = Backoff::from_millis(500);

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;
/// Makes a source that has no token in its cache.
type NewSource<T> = Box<dyn Fn() -> object_store::Result<Provider<T>> + Send + Sync>;

/// What the credentials and the requests to the store tell each other.
#[derive(Debug, Default)]
pub(super) struct CredentialFlags {
    is_rejected: AtomicBool,
    is_first_fetch_running: AtomicBool,
}

impl CredentialFlags {
    /// Notes that the store has rejected a request in a way that an expired token would explain.
    pub fn note_rejection(&self) {
        self.is_rejected.store(true, Ordering::Relaxed);
    }

    /// Whether there has been a rejection since the last call.
    pub fn take_rejection(&self) -> bool {
        self.is_rejected.swap(false, Ordering::Relaxed)
    }

    pub fn is_first_fetch_running(&self) -> bool {
        self.is_first_fetch_running.load(Ordering::Relaxed)
    }
}

/// The credentials of one bucket. All of a process's clients of it share them, so that one which has
/// been idle has a token too.
#[derive(Default)]
pub(super) struct Credentials {
    pub flags: Arc<CredentialFlags>,
    /// A [`Provider`] of the bucket's cloud.
    provider: Mutex<Option<Box<dyn Any + Send>>>,
}

impl Credentials {
    /// The provider that the first call made from its `new_source`.
    pub fn provider<T: Send + Sync + 'static>(
        &self,
        new_source: NewSource<T>,
        env: &Env,
    ) -> object_store::Result<Provider<T>> {
        let mut shared = self.provider.lock();
        if let Some(provider) = shared.as_ref().and_then(|it| it.downcast_ref::<Provider<T>>()) {
            return Ok(provider.clone());
        }
        let provider = refreshed(new_source, &self.flags, env)?;
        *shared = Some(Box::new(provider.clone()));
        Ok(provider)
    }
}

/// The credentials of the sources that `new_source` makes, refreshed in the background.
fn refreshed<T: Send + Sync + 'static>(
    new_source: NewSource<T>,
    flags: &Arc<CredentialFlags>,
    env: &Env,
) -> object_store::Result<Provider<T>> {
    let fetches =
        Fetches { source: new_source()?, replaced: None, began: None, running: [].into() };
    Ok(Arc::new(Refreshed {
        new_source,
        flags: flags.clone(),
        env: env.clone(),
        latest: watch::Sender::new(Latest { token: None, error: String::new() }),
        fetches: Mutex::new(fetches),
    }))
}

/// `provider`, for requests that `object_store` repeats. It repeats none that failed for want of a token.
pub(super) fn with_retries<T: Send + Sync + 'static>(
    provider: Provider<T>,
    env: &Env,
) -> Provider<T> {
    Arc::new(Retried(provider, env.clone()))
}

struct Retried<T>(Provider<T>, Env);

#[async_trait]
impl<T: Send + Sync + 'static> CredentialProvider for Retried<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        for _ in 0..MAX_RETRIES {
            match self.0.get_credential().await {
                Ok(token) => return Ok(token),
                Err(_) => RETRY_BACKOFF.wait(&self.1).await,
            }
        }
        self.0.get_credential().await
    }
}

impl<T> fmt::Debug for Retried<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Retried").finish_non_exhaustive()
    }
}

struct Refreshed<T> {
    new_source: NewSource<T>,
    flags: Arc<CredentialFlags>,
    env: Env,
    /// Changes whenever a fetch ends.
    latest: watch::Sender<Latest<T>>,
    fetches: Mutex<Fetches<T>>,
}

struct Latest<T> {
    /// A token, and when a source gave it.
    token: Option<(Arc<T>, Instant)>,
    /// Why a fetch last failed.
    error: String,
}

impl<T> Latest<T> {
    fn usable(&self) -> Option<Arc<T>> {
        self.token.as_ref().filter(|(_, given)| given.elapsed() < MAX_AGE).map(|it| it.0.clone())
    }
}

struct Fetches<T> {
    source: Provider<T>,
    /// When the source was last replaced.
    replaced: Option<Instant>,
    /// When the last fetch began.
    began: Option<Instant>,
    /// The oldest is first.
    running: VecDeque<Task<()>>,
}

impl<T: Send + Sync + 'static> Refreshed<T> {
    /// Starts a fetch if one is due. One that `is_needed` waits for no interval.
    fn refresh(&self, is_needed: bool) {
        let mut fetches = self.fetches.lock();
        let has_passed = |at: Option<Instant>, time| at.is_none_or(|at| at.elapsed() >= time);
        if !is_needed && !has_passed(fetches.began, CHECK_INTERVAL) {
            return;
        }
        // Once one fetch has ended, the older ones are of no more use.
        let has_ended = |task: &mut Task<()>| task.now_or_never().is_some();
        if let Some(ended) = fetches.running.iter_mut().rposition(has_ended) {
            fetches.running.drain(..=ended);
        }
        let is_running = !fetches.running.is_empty();
        if is_running && !has_passed(fetches.began, NEW_SOURCE_INTERVAL) {
            return;
        }
        if has_passed(fetches.replaced, NEW_SOURCE_INTERVAL)
            && (self.flags.take_rejection() || is_running)
            && let Ok(source) = (self.new_source)()
        {
            (fetches.source, fetches.replaced) = (source, Some(Instant::now()));
        }
        if fetches.began.replace(Instant::now()).is_none() {
            self.flags.is_first_fetch_running.store(true, Ordering::Relaxed);
        }
        if fetches.running.len() == MAX_FETCHES {
            fetches.running.pop_front();
        }
        let (source, latest, flags) =
            (fetches.source.clone(), self.latest.clone(), self.flags.clone());
        fetches.running.push_back(self.env.spawn(async move {
            let result = match while_clock_is_valid(source.get_credential()).await {
                Ok(result) => result.map_err(|error| error.to_string()),
                Err(error) => Err(error.to_string()),
            };
            flags.is_first_fetch_running.store(false, Ordering::Relaxed);
            latest.send_modify(|latest| match result {
                Ok(token) => latest.token = Some((token, Instant::now())),
                Err(error) => {
                    // Without a token, the requests report the error.
                    if latest.usable().is_some() {
                        tracing::warn!(%error, "cannot refresh the store's credentials");
                    }
                    latest.error = error;
                }
            });
        }));
    }
}

#[async_trait]
impl<T: Send + Sync + 'static> CredentialProvider for Refreshed<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let mut latest = self.latest.subscribe();
        let token = latest.borrow().usable();
        self.refresh(token.is_none());
        if let Some(token) = token {
            return Ok(token);
        }
        // A fetch may be lost, or have ended just before this call.
        while timeout(CHECK_INTERVAL / 4, latest.changed()).await.is_err() {
            self.refresh(true);
        }
        let latest = latest.borrow();
        latest.usable().ok_or_else(|| object_store::Error::Generic {
            store: "credentials",
            source: latest.error.clone().into(),
        })
    }
}

impl<T> fmt::Debug for Refreshed<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Refreshed").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Gives its token after a second, or fails if it has none.
    #[derive(Debug)]
    struct Source(Mutex<Option<u32>>);

    #[async_trait]
    impl CredentialProvider for Source {
        type Credential = u32;

        async fn get_credential(&self) -> object_store::Result<Arc<u32>> {
            sleep(Duration::from_secs(1)).await;
            let failure = || object_store::Error::Generic { store: "test", source: "down".into() };
            self.0.lock().map(Arc::new).ok_or_else(failure)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_old_token_is_used_without_delay_while_refreshes_fail() {
        let source = Arc::new(Source(Mutex::new(Some(1))));
        let shared: Provider<u32> = source.clone();
        let new_source = Box::new(move || Ok(shared.clone()));
        let provider = refreshed(new_source, &Arc::default(), &Env::system(0)).unwrap();
        let token = async || provider.get_credential().await.ok().map(|token| *token);
        let tokens_for = async |seconds| {
            let mut tokens = Vec::new();
            for _ in 0..seconds {
                sleep(Duration::from_secs(1)).await;
                let asked = Instant::now();
                tokens.push(token().await.unwrap());
                assert_eq!(asked.elapsed(), Duration::ZERO);
            }
            tokens.dedup();
            tokens
        };
        assert_eq!(token().await, Some(1));

        *source.0.lock() = None;
        assert_eq!(tokens_for(200).await, [1]);
        *source.0.lock() = Some(2);
        assert_eq!(tokens_for(10).await.last(), Some(&2));

        *source.0.lock() = None;
        sleep(MAX_AGE).await;
        assert_eq!(token().await, None, "a token that may have expired is not used");
    }

    /// Gives its number as the token, after a delay unless that is in its cache.
    #[derive(Debug)]
    struct Caching(u32, Duration, tokio::sync::OnceCell<()>);

    #[async_trait]
    impl CredentialProvider for Caching {
        type Credential = u32;

        async fn get_credential(&self) -> object_store::Result<Arc<u32>> {
            self.2.get_or_init(|| sleep(self.1)).await;
            Ok(Arc::new(self.0))
        }
    }

    /// Credentials whose sources are numbered from 0, and take `seconds` for their tokens.
    fn numbered(seconds: fn(u32) -> u64, flags: &Arc<CredentialFlags>) -> Provider<u32> {
        let next = std::sync::atomic::AtomicU32::new(0);
        let new_source = move || {
            let number = next.fetch_add(1, Ordering::Relaxed);
            let delay = Duration::from_secs(seconds(number));
            Ok(Arc::new(Caching(number, delay, Default::default())) as Provider<u32>)
        };
        refreshed(Box::new(new_source), flags, &Env::system(0)).unwrap()
    }

    /// The token that three requests in a row get, of which each times out after 4 s.
    async fn token_within_three_requests(provider: Provider<u32>) -> Option<u32> {
        for _ in 0..3 {
            if let Ok(token) = timeout(Duration::from_secs(4), provider.get_credential()).await {
                return Some(*token.unwrap());
            }
        }
        None
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_fetch_outlasts_the_request_that_began_it() {
        assert_eq!(token_within_three_requests(numbered(|_| 9, &Arc::default())).await, Some(0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_fetch_is_sent_again() {
        let provider = numbered(|number| if number == 0 { 3600 } else { 1 }, &Arc::default());
        assert_eq!(token_within_three_requests(provider).await, Some(1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_rejected_token_is_replaced_at_a_limited_rate() {
        let flags = Arc::default();
        let provider = numbered(|_| 1, &flags);
        let token_after_20_s = async |is_rejected: bool| {
            for _ in 0..200 {
                provider.get_credential().await.unwrap();
                if is_rejected {
                    flags.note_rejection();
                }
                sleep(Duration::from_millis(100)).await;
            }
            *provider.get_credential().await.unwrap()
        };
        assert_eq!(token_after_20_s(false).await, 0);
        assert!((4..=5).contains(&token_after_20_s(true).await));
    }
}
