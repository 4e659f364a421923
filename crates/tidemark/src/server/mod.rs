//! The lifecycle of a replica or a compactor as a process: listen, open, serve, shut down.

mod reload;
mod threads;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::builder::{BoolishValueParser, RangedU64ValueParser};
use tidemark_access::{AuditLog, Tokens};
use tidemark_origin::{Origin, OriginPolicy};

use self::reload::Reloadable;
use self::threads::{ReplicaHost, batch_while_busy};
use crate::api::{Access, Api, Limits, Node};
use crate::telemetry::{Telemetry, TransferPrices};
use crate::{flags, process};
use tidemark_http::{Budget, Certificate, Listener, ServingThreads, Slots, Spool, Unsent};

/// Enough for a balancer that checks every second, and needs two failures.
const EXPOSED_DRAIN: Duration = Duration::from_secs(5);
const AUDIT_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// A server's address, authentication and limits.
#[derive(Debug, clap::Args)]
pub struct ServerFlags {
    /// The address to serve HTTP on, such as 127.0.0.1:7400
    #[arg(long, env = "TIDEMARK_LISTEN", value_name = "ADDR", value_parser = flags::address)]
    pub listen: SocketAddr,

    /// What a GB to or from the bucket costs from here, for the metrics; 0.02 between AWS regions.
    /// A place that is named after --region costs nothing
    #[arg(long, env = "TIDEMARK_DOLLARS_PER_GB", value_name = "PRICE", default_value_t = 0.0)]
    #[arg(value_parser = flags::price)]
    dollars_per_gb: f64,

    /// What a GB to the bucket costs, where that differs; 0.098 from AWS in Sydney
    #[arg(long, env = "TIDEMARK_DOLLARS_PER_GB_SENT", value_name = "PRICE")]
    #[arg(value_parser = flags::price)]
    dollars_per_gb_sent: Option<f64>,

    /// Ask for a token under /v1/. Each line of the file is
    /// `read|write|admin TOKEN [name=NAME] [table=T,U] [prefix=P]`. SIGHUP reads it again
    // Tokens keep strangers out, and let a reader be given no right to write. Off because the
    // operator must make the file, and loopback needs none. Set it for any address beyond loopback.
    // Its cost was not measured. See journal/hostile-clients.md.
    #[arg(long, env = "TIDEMARK_TOKEN_FILE", value_name = "FILE", help_heading = "Security")]
    token_file: Option<PathBuf>,

    /// Answer beyond loopback, and to any host name, with no tokens, so that anyone who can connect
    /// may do anything
    // This only saves handing out tokens; no gain was measured. Off because anyone who can connect
    // could then delete every row. Turn it on only where the network or a proxy already admits
    // trusted callers alone. See journal/hostile-clients.md.
    #[arg(long, env = "TIDEMARK_INSECURE", help_heading = "Security")]
    #[arg(value_parser = BoolishValueParser::new())]
    insecure: bool,

    /// Serve HTTPS with this chain of certificates, in PEM. SIGHUP reads it again
    // TLS hides tokens and rows from the network. Off because it needs a certificate, and a replica
    // usually serves its own machine. Set it, with `tls_key`, when requests cross a network. Its
    // cost was not measured. See journal/hostile-clients.md.
    #[arg(long, env = "TIDEMARK_TLS_CERT", value_name = "FILE", help_heading = "Security")]
    #[arg(requires = "tls_key")]
    tls_cert: Option<PathBuf>,

    /// The private key of --tls-cert, in PEM
    #[arg(long, env = "TIDEMARK_TLS_KEY", value_name = "FILE", help_heading = "Security")]
    #[arg(requires = "tls_cert")]
    tls_key: Option<PathBuf>,

    /// The most connections to keep open; more get 429
    #[arg(long, env = "TIDEMARK_MAX_CONNECTIONS", value_name = "N", help_heading = "Limits")]
    #[arg(default_value_t = 8192, value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
    max_connections: usize,

    /// The most requests to work on at once; more get 429
    #[arg(long, env = "TIDEMARK_MAX_REQUESTS", value_name = "N", help_heading = "Limits")]
    #[arg(default_value_t = 8192, value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
    max_requests: usize,

    /// The most memory for answers in progress, and again for request bodies; more get 429
    #[arg(long, env = "TIDEMARK_MAX_BYTES", value_name = "SIZE", help_heading = "Limits")]
    #[arg(default_value = "64MiB", value_parser = flags::size)]
    pub max_bytes: u64,
}

/// The flags of a server that has applications as its clients, which a compactor does not.
#[derive(Debug, clap::Args)]
pub struct ServiceFlags {
    /// After SIGTERM, fail /readyz but go on serving for this long, so that a load balancer can turn
    /// away first [default: 5s, or 0s on loopback]
    #[arg(long, env = "TIDEMARK_DRAIN", value_name = "DURATION", value_parser = flags::duration)]
    drain: Option<Duration>,

    /// Let the web pages of this origin, such as `https://app.example.com`, call the API. Repeatable
    #[arg(long, env = "TIDEMARK_ALLOW_ORIGIN", value_name = "URL", help_heading = "Security")]
    #[arg(value_delimiter = ',')]
    allow_origin: Vec<Origin>,

    /// Append to this file which token wrote which rows. A write that cannot be logged is refused
    // This says who changed a row. Off because it takes about 400 bytes of disk for each write, and
    // a full disk then stops writes. Turn it on, with rotation, where several parties hold tokens.
    // See journal/access.md.
    #[arg(long, env = "TIDEMARK_AUDIT_LOG", value_name = "FILE", help_heading = "Security")]
    audit_log: Option<PathBuf>,

    /// Where huge answers wait for their clients.
    #[arg(skip)]
    pub spool_folder: Option<PathBuf>,

    /// How many threads may take the connections over from the main one.
    #[arg(skip)]
    pub serving_threads: usize,
}

impl ServiceFlags {
    pub const NONE: Self = Self {
        drain: Some(Duration::ZERO),
        allow_origin: Vec::new(),
        audit_log: None,
        spool_folder: None,
        serving_threads: 0,
    };
}

impl ServerFlags {
    /// Serves the node that `open` brings up, until the process gets a shutdown signal.
    ///
    /// The port opens first. While `open` waits for the bucket, the process is alive and not ready.
    pub async fn serve(
        &self,
        service: ServiceFlags,
        region: &str,
        open: impl Future<Output = Result<Node>>,
    ) -> Result<()> {
        let (mut stop, hangups) = (pin!(process::shutdown_signal()?), process::hangups()?);
        let access = Arc::new(Access {
            origins: self.origins().allowing(service.allow_origin),
            tokens: self.tokens()?,
            audit: service.audit_log.as_deref().map(AuditLog::open).transpose()?,
        });
        let certificate = self.certificate()?.map(Arc::new);
        let listener = Listener::bind(self.listen, certificate.clone()).with_context(|| {
            format!("cannot listen on {}; choose another --listen", self.listen)
        })?;
        let limits = self.limits(service.spool_folder);
        let (connections, requests) = (limits.connections.clone(), limits.requests.clone());
        batch_while_busy(requests.clone());
        tracing::info!(url = %listener.url(), tokens = access.tokens.is_some(), "listening");
        let (fetched, sent) = (self.dollars_per_gb, self.dollars_per_gb_sent);
        let prices = TransferPrices { fetched, sent: sent.unwrap_or(fetched) };
        let telemetry = Telemetry::install(prices, region)?;
        let api = Arc::new(Api::new(access.clone(), limits, telemetry));
        tokio::spawn(Reloadable { access: access.clone(), certificate }.run_reloads(hangups));
        // Room for as many watches as HTTP/1.1 allows, beside the requests that are being answered.
        let streams = Budget::new(self.max_connections.saturating_add(self.max_requests));
        let threads = ServingThreads::with_main();
        let accepting =
            tokio::spawn(listener.serve(api.clone(), connections, streams, threads.clone()));

        let node = tokio::select! {
            node = open => node?,
            () = &mut stop => return Ok(()),
        };
        let failed = node.failed();
        let _stop_threads = match &node {
            Node::Replica(replica) => {
                let host = ReplicaHost { replica: replica.clone(), requests };
                Some(threads.allow(service.serving_threads, host))
            }
            Node::Compactor(..) => None,
        };
        api.open(node);
        tokio::select! {
            error = failed => return Err(error.into()),
            () = stop => {}
        }

        let drain = service.drain.unwrap_or(self.default_drain());
        tracing::info!(?drain, "shutting down");
        let shut_down = async {
            api.drain(drain).await;
            accepting.abort();
            api.close().await;
            if let Some(audit) = &access.audit {
                tokio::time::timeout(AUDIT_FLUSH_TIMEOUT, audit.flush()).await.ok();
            }
        };
        tokio::select! {
            () = shut_down => tracing::info!("stopped"),
            () = process::shutdown_signal()? => tracing::warn!("stopped at once, on a second signal"),
        }
        Ok(())
    }

    fn is_exposed(&self) -> bool {
        !self.listen.ip().to_canonical().is_loopback()
    }

    /// A server on loopback is seldom behind a load balancer.
    fn default_drain(&self) -> Duration {
        if self.is_exposed() { EXPOSED_DRAIN } else { Duration::ZERO }
    }

    fn tokens(&self) -> Result<Option<Tokens>> {
        let exposed = self.is_exposed();
        ensure!(
            !exposed || self.token_file.is_some() || self.insecure,
            "{} can be reached from other machines, and the data would be unprotected; \
             give --token-file FILE, listen on 127.0.0.1, or give --insecure",
            self.listen
        );
        if exposed && self.token_file.is_some() && self.tls_cert.is_none() {
            tracing::warn!("tokens will cross the network unencrypted; consider --tls-cert");
        }
        self.token_file.as_deref().map(|file| Tokens::load(file, exposed)).transpose()
    }

    fn origins(&self) -> OriginPolicy {
        if self.token_file.is_some() || self.insecure {
            return OriginPolicy::any_host();
        }
        OriginPolicy::listening_on(self.listen)
    }

    fn certificate(&self) -> Result<Option<Certificate>> {
        let files = self.tls_cert.as_deref().zip(self.tls_key.as_deref());
        files.map(|(chain, key)| Certificate::load(chain, key)).transpose()
    }

    fn limits(&self, spool_folder: Option<PathBuf>) -> Limits {
        /// Descriptors for the bucket, the disk, and connections that get 429.
        const RESERVED_FILES: usize = 2048;
        let files = process::open_file_limit();
        let for_clients = files - RESERVED_FILES.min(files / 2);
        let connections = self.max_connections.min(for_clients);
        if connections < self.max_connections {
            tracing::warn!(connections, "`ulimit -n` is too low for --max-connections");
        }
        let max_bytes = usize::try_from(self.max_bytes).unwrap_or(usize::MAX);
        Limits {
            // The other half is left for bursts of connections to the bucket.
            connections: Slots::new(connections, (for_clients - connections) / 2),
            requests: Budget::new(self.max_requests),
            bytes: Budget::new(max_bytes),
            unsent: Unsent::new(max_bytes),
            spool: spool_folder.map(|folder| Spool::new(folder, max_bytes)),
        }
    }
}
