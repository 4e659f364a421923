//! Which replicas a verb calls, and with which credentials.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tidemark_client::{Client, Error, Options};

use crate::flags;

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Target {
    /// The replica to ask, or several to try in turn, with commas between
    #[arg(long, env = "TIDEMARK_URL", default_value = "http://127.0.0.1:7400")]
    #[arg(value_delimiter = ',')]
    url: Vec<String>,

    /// The bearer token. The variable keeps it out of `ps` and the shell's history
    #[arg(long, env = "TIDEMARK_TOKEN", hide_env_values = true)]
    token: Option<String>,

    /// Certificates to trust in place of the system's, as PEM
    #[arg(long, env = "TIDEMARK_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,

    /// The `session` of an earlier answer, to see at least all that it saw
    #[arg(long, env = "TIDEMARK_SESSION", allow_hyphen_values = true)]
    session: Option<String>,

    /// How long one replica gets to answer
    #[arg(long, env = "TIDEMARK_TIMEOUT", default_value = "5s")]
    #[arg(value_name = "DURATION", value_parser = flags::period)]
    timeout: Duration,

    /// How long to keep trying while no replica gives an answer
    #[arg(long, env = "TIDEMARK_RETRY_FOR", default_value = "2s")]
    #[arg(value_name = "DURATION", value_parser = flags::duration)]
    retry_for: Duration,

    /// Give up once every replica has failed, unless a write may have been stored
    // See `Options::fail_fast` for why this is off.
    #[arg(long, env = "TIDEMARK_FAIL_FAST")]
    fail_fast: bool,
}

impl Target {
    /// A verb makes one call at a time, and HTTP/1.1 passes every proxy.
    pub fn client(self) -> Result<Client> {
        self.client_with(|options| Options { http1: true, single_write: true, ..options })
    }

    /// A client for many calls at once, in a command that should outlast a replica's restart.
    pub fn bulk_client(self) -> Result<Client> {
        let patient = Options::default().retry_for;
        self.client_with(|it| Options { retry_for: it.retry_for.max(patient), ..it })
    }

    fn client_with(self, adjust: impl FnOnce(Options) -> Options) -> Result<Client> {
        let Self { url, token, tls_ca, session, timeout, retry_for, fail_fast } = self;
        let read = |path: PathBuf| {
            std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))
        };
        let ca_pem = tls_ca.map(read).transpose()?;
        let options = Options {
            token,
            ca_pem,
            timeout,
            retry_for,
            fail_fast,
            finish_attempts: true,
            ..Options::default()
        };
        let client = Client::with_options(url, adjust(options))?;
        Ok(match session {
            Some(token) => client.resume(token),
            None => client,
        })
    }
}

/// Adds what to do to an error that does not say so itself.
pub fn advise(error: Error) -> anyhow::Error {
    match error {
        Error::Unreachable { .. } => anyhow!("{error}. {UNREACHABLE_ADVICE}"),
        error => error.into(),
    }
}

/// The failure of a `command` that changes many rows.
pub fn unfinished(command: &str, error: tidemark_bulk::Error) -> anyhow::Error {
    let advice = match error {
        tidemark_bulk::Error::InDoubt(_) => "",
        _ => "; it is safe to run the same command again",
    };
    anyhow::Error::from(error).context(format!("the {command} is not complete{advice}"))
}

pub const UNREACHABLE_ADVICE: &str = match cfg!(feature = "dev") {
    true => "Check --url (and --tls-ca, for https), or start replicas with `tidemark dev`",
    false => "Check --url (and --tls-ca, for https)",
};
