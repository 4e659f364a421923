//! What SIGHUP does: the server reads its files again.

use std::sync::Arc;

use anyhow::Result;
use tidemark_access::{AuditLog, Tokens};
use tidemark_http::Certificate;
use tokio::signal::unix::Signal;

use crate::api::Access;

/// The parts of a server that come from files.
#[derive(Clone)]
pub struct Reloadable {
    pub access: Arc<Access>,
    pub certificate: Option<Arc<Certificate>>,
}

impl Reloadable {
    /// Reloads at each of the `hangups`.
    pub async fn run_reloads(self, mut hangups: Signal) {
        metrics::gauge!("tidemark_reload_errors").set(0);
        while hangups.recv().await.is_some() {
            let files = self.clone();
            tokio::task::spawn_blocking(move || files.reload()).await.ok();
        }
    }

    /// Each part is reloaded by itself, so that a bad certificate cannot delay a revocation.
    fn reload(&self) {
        let results = [
            self.access.tokens.as_ref().map(Tokens::reload),
            self.certificate.as_deref().map(Certificate::reload),
            self.access.audit.as_ref().map(AuditLog::reopen),
        ];
        let errors: Vec<_> = results.into_iter().flatten().filter_map(Result::err).collect();
        metrics::gauge!("tidemark_reload_errors").set(errors.len() as f64);
        for error in &errors {
            tracing::error!("the old contents stay in use: {error:#}");
        }
        tracing::info!(errors = errors.len(), "reloaded, on SIGHUP");
        metrics::counter!("tidemark_reloads_total").increment(1);
    }
}
