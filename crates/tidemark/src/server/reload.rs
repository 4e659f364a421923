//! What SIGHUP does: the server reads its files again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use tidemark_access::{AuditLog, Tokens};
use tidemark_http::Certificate;
use tokio::signal::unix::Signal;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::api::Access;

/// A file that has not been read after this long is reported. Its reload goes on.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(5);

/// The parts of a server that come from files.
pub struct Reloadable {
    pub access: Arc<Access>,
    pub certificate: Option<Arc<Certificate>>,
}

/// One of those parts. Each is reloaded by itself, so that a file which is bad or hangs cannot delay
/// a revocation.
#[derive(Clone)]
struct Part {
    name: &'static str,
    reload: fn(&Reloadable) -> Option<Result<()>>,
    /// Keeps the reloads of this part in order, and on one thread.
    turn: Arc<Mutex<()>>,
}

impl Reloadable {
    /// Reloads at each of the `hangups`.
    pub async fn run_reloads(self, mut hangups: Signal) {
        let part = |name, reload| Part { name, reload, turn: Arc::default() };
        let parts = [
            part("token file", |it| it.access.tokens.as_ref().map(Tokens::reload)),
            part("certificate", |it| it.certificate.as_deref().map(Certificate::reload)),
            part("audit log", |it| it.access.audit.as_ref().map(AuditLog::reopen)),
        ];
        let files = Arc::new(self);
        metrics::gauge!("tidemark_reload_errors").set(0);
        while hangups.recv().await.is_some() {
            let results = join_all(parts.clone().map(|part| part.reload(files.clone())));
            tokio::spawn(async { report(results.await) });
        }
    }
}

impl Part {
    async fn reload(self, files: Arc<Reloadable>) -> Result<()> {
        let Self { name, reload, turn } = self;
        // The task goes on after the timeout, or a revocation that had to wait would be dropped.
        let done = tokio::spawn(async move {
            let turn = turn.lock_owned().await;
            spawn_blocking(move || (reload(&files).unwrap_or(Ok(())), turn).0).await?
        });
        timeout(RELOAD_TIMEOUT, done)
            .await
            .with_context(|| format!("opening the {name} hangs"))??
    }
}

fn report(results: Vec<Result<()>>) {
    let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    metrics::gauge!("tidemark_reload_errors").set(errors.len() as f64);
    for error in &errors {
        tracing::error!("a reload failed: {error:#}");
    }
    tracing::info!(errors = errors.len(), "reloaded, on SIGHUP");
    metrics::counter!("tidemark_reloads_total").increment(1);
}
