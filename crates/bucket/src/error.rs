//! Failures, sorted by what the caller does next.

use crate::Key;

const THROTTLED: &str = "it is throttling requests";

/// The result of anything that involves the bucket.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why the bucket did not give what was asked of it.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// No clear answer came. Try again later; a write may have landed, or may yet.
    #[error("the bucket cannot be reached: {0}")]
    Unreachable(String),
    /// The object was swept. Load the manifest again.
    #[error("{0} is no longer in the bucket")]
    Gone(Key),
    /// The object is damaged. Never skip it and never answer from it.
    #[error("{key} is corrupt: {why}")]
    Corrupt {
        /// The object.
        key: Key,
        /// What is wrong with it.
        why: String,
    },
    /// The URL or the credentials are wrong. Tell a person.
    #[error("{0}")]
    Misconfigured(String),
    /// The stored format is older or newer than this program can read. Stop.
    #[error("{0}")]
    Incompatible(String),
    /// The bucket no longer holds the history that this process knows. Stop, and start afresh.
    #[error(
        "the bucket no longer holds the history that this process knows: {0}. It was emptied, \
         replaced or restored from a copy; run `tidemark verify`, then restart this process"
    )]
    Diverged(String),
    /// There is no manifest. Tell a person.
    #[error(
        "there is no database in this bucket; check the URL. If there was one and its manifest is \
         lost, run `tidemark repair`. Otherwise create one with `tidemark init`"
    )]
    NoDatabase,
}

impl Error {
    /// Says that the object at `key` is damaged.
    pub fn corrupt(key: Key, why: impl ToString) -> Self {
        Self::Corrupt { key, why: why.to_string() }
    }

    /// Says that the object at `key` was stored, is still needed, and is not there.
    pub fn lost(key: Key) -> Self {
        Self::corrupt(key, "it was stored and is still needed, but the bucket has lost it")
    }

    /// Whether the store turned the request away because it has too many.
    pub fn is_throttled(&self) -> bool {
        matches!(self, Self::Unreachable(why) if why.starts_with(THROTTLED))
    }

    /// Whether a process that meets this error must stop using the bucket.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::Incompatible(_) | Self::Diverged(_))
    }

    /// Tells the operator, if this is damage that fetching again has not cured.
    pub fn raise_alarm(&self) {
        if let Self::Corrupt { key, why } = self {
            metrics::counter!("tidemark_corrupt_objects_total").increment(1);
            tracing::error!(%key, why, "corrupt object; run `tidemark verify` and `tidemark repair`");
        }
    }
}

/// Makes `attempt` once more if its bytes were damaged, since that may have happened on the way.
pub(crate) async fn twice_if_corrupt<T, F: Future<Output = Result<T>>>(
    attempt: impl Fn() -> F,
) -> Result<T> {
    match attempt().await {
        Err(Error::Corrupt { .. }) => attempt().await,
        result => result,
    }
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        use object_store::Error::{PermissionDenied, Unauthenticated};
        match error {
            PermissionDenied { .. } | Unauthenticated { .. } => {
                Self::Misconfigured(format!("the bucket refuses these credentials: {error}"))
            }
            // `object_store` gives the HTTP status only as text.
            _ => match error.to_string() {
                why if why.contains("503 Service Unavailable") || why.contains("429 Too Many") => {
                    Self::Unreachable(format!("{THROTTLED}: {why}"))
                }
                why => Self::Unreachable(why),
            },
        }
    }
}
