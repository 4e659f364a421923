//! Failures, sorted by what the caller does next.

use crate::Key;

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
    /// There is no manifest. Tell a person.
    #[error(
        "there is no database in this bucket; check the URL, or create one with `tidemark init`"
    )]
    NoDatabase,
}

impl Error {
    /// Says that the object at `key` is damaged.
    pub fn corrupt(key: Key, why: impl ToString) -> Self {
        Self::Corrupt { key, why: why.to_string() }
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
            _ => Self::Unreachable(error.to_string()),
        }
    }
}
