//! Refreshing temporary credentials without delaying or failing requests.
//!
//! `object_store` refreshes a token some minutes before it expires. Every request waits for that
//! refresh, and fails if it fails, although the old token is still good. Here the refresh runs in
//! the background, and requests go on with the old token.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use object_store::CredentialProvider;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Env, Task, while_clock_is_valid};

/// How often the source is asked. It answers from its own cache until a refresh is due.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long a token is used after the source last gave it. The source does not tell when a token
/// expires, but it replaces one that has less than four minutes left (five, except on Google
/// Cloud).
const MAX_AGE: Duration = Duration::from_secs(220);

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;
/// A token, and when the source gave it.
type Token<T> = (Arc<T>, Instant);

/// The credentials of `source`, refreshed in the background.
pub(super) fn refreshed<T: Send + Sync + 'static>(source: &Provider<T>, env: &Env) -> Provider<T> {
    let (source, env) = (source.clone(), env.clone());
    Arc::new(Refreshed { source, env, latest: Arc::default(), refresh: Mutex::default() })
}

struct Refreshed<T> {
    source: Provider<T>,
    env: Env,
    latest: Arc<Mutex<Option<Token<T>>>>,
    /// The last refresh, and when it began.
    refresh: Mutex<Option<(Task<()>, Instant)>>,
}

impl<T: Send + Sync + 'static> Refreshed<T> {
    fn start_refresh(&self) {
        let mut refresh = self.refresh.lock();
        if let Some((task, began)) = &mut *refresh
            && (began.elapsed() < CHECK_INTERVAL || task.now_or_never().is_none())
        {
            return;
        }
        let (source, latest) = (self.source.clone(), self.latest.clone());
        let task = self.env.spawn(async move {
            match while_clock_is_valid(source.get_credential()).await {
                Ok(Ok(token)) => *latest.lock() = Some((token, Instant::now())),
                Ok(Err(error)) => tracing::warn!(%error, "cannot refresh the store's credentials"),
                Err(_) => {}
            }
        });
        *refresh = Some((task, Instant::now()));
    }
}

#[async_trait]
impl<T: Send + Sync + 'static> CredentialProvider for Refreshed<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let latest = self.latest.lock().clone();
        match latest.map(|(token, given)| (token, given.elapsed())) {
            Some((token, age)) if age < MAX_AGE => {
                if age >= CHECK_INTERVAL {
                    self.start_refresh();
                }
                Ok(token)
            }
            _ => {
                let token = self.source.get_credential().await?;
                *self.latest.lock() = Some((token.clone(), Instant::now()));
                Ok(token)
            }
        }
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
        let provider = refreshed(&(source.clone() as Provider<u32>), &Env::system(0));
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
}
