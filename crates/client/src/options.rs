//! How a client reaches its replicas.

use std::fmt;
use std::time::Duration;

use tidemark_retry::Limits;

/// The nanosecond tells the default from fifteen seconds that a program has chosen.
const DEFAULT_RETRY_FOR: Duration = Duration::new(15, 1);

/// A client's settings.
#[derive(Clone)]
pub struct Options {
    /// The bearer token, for replicas that run with `--token-file`.
    pub token: Option<String>,
    /// Certificates, as PEM, to trust in place of the system's.
    pub ca_pem: Option<Vec<u8>>,
    /// The longest that one replica gets for one request. Five seconds by default. If there are
    /// other replicas, it gets less at first.
    pub timeout: Duration,
    /// The longest that a call takes, with all its attempts. If it is zero, each replica gets one.
    /// The default stands for fifteen seconds, which outlast a replica's recovery, or three times
    /// `timeout` if that is more.
    pub retry_for: Duration,
    /// Let a call outlast `retry_for`, to try each replica and to finish its last attempt.
    // Fewer writes then end as unknown. Off because `retry_for` is then no bound. Turn it on as the
    // shell does, where `retry_for` is below `timeout`. See journal/bugs/rust_call_outlasts_retry_for.md.
    pub finish_attempts: bool,
    /// End a call once every replica has failed it, unless it is a write that may have been stored.
    // In an outage, a write then fails in milliseconds and not after 15 s. Off because a replica's
    // restart then fails calls too. Turn it on where a person waits. See journal/load-balancer.md.
    pub fail_fast: bool,
    /// Use HTTP/1.1, with a connection for each call in flight. By default all calls to a replica
    /// share one HTTP/2 connection. Set this for an `http://` proxy that does not support HTTP/2.
    // With HTTP/2, a replica used 9 to 12% more CPU. This is still off because many calls in flight
    // would each need a connection. Turn it on for such a proxy, or for few calls at a time. See
    // journal/http-server.md.
    pub http1: bool,
    /// Name no home in the first write's key. That write then takes one more round trip to the
    /// bucket, but never the 3 s that a wrong home costs behind a load balancer. Set this for a
    /// client that makes only one write.
    // The 3 s that this saves follow from the protocol, and were not measured. Off because the
    // write then takes 0.7 to 0.9 s in an idle fleet, and a client that lives on learns of wrong
    // homes by itself. Turn it on as the shell does, for one write. See
    // journal/bugs/shell_names_wrong_home.md.
    pub single_write: bool,
    /// The URLs of a few replicas in this region that all its clients send their writes to. Each
    /// client picks one at random, and writes to its other replicas only while none of these works.
    // With 30 of 300 replicas writing, a write costs about a third less, and can be saved
    // sooner. Off because a read just after a write then waits for a tide. Turn it on in a large
    // fleet, where that wait does not matter. See journal/few-writers.md.
    pub writers: Vec<String>,
}

impl Options {
    pub(crate) fn limits(&self) -> Limits {
        let Self { timeout, mut retry_for, fail_fast, finish_attempts, .. } = *self;
        if retry_for == DEFAULT_RETRY_FOR && !finish_attempts {
            retry_for = retry_for.max(timeout.saturating_mul(3));
        }
        Limits {
            timeout,
            retry_for,
            fail_fast,
            has_deadline: !finish_attempts,
            ..Limits::default()
        }
    }
}

impl Default for Options {
    fn default() -> Self {
        let Limits { timeout, fail_fast, .. } = Limits::default();
        Self {
            token: None,
            ca_pem: None,
            timeout,
            retry_for: DEFAULT_RETRY_FOR,
            finish_attempts: false,
            fail_fast,
            http1: false,
            single_write: false,
            writers: Vec::new(),
        }
    }
}

// By hand, to keep the token out of logs.
impl fmt::Debug for Options {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Options")
            .field("timeout", &self.timeout)
            .field("retry_for", &self.retry_for)
            .field("finish_attempts", &self.finish_attempts)
            .field("fail_fast", &self.fail_fast)
            .field("http1", &self.http1)
            .field("single_write", &self.single_write)
            .field("writers", &self.writers)
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_timeout_extends_only_the_default_retry_for() {
        let patient = Options { timeout: Duration::from_secs(60), ..Options::default() };
        assert_eq!(patient.limits().retry_for, Duration::from_secs(180));
        let retry_for = Duration::from_secs(15);
        assert_eq!(Options { retry_for, ..patient }.limits().retry_for, retry_for);
    }
}
