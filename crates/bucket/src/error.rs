//! Errors, classified by what the caller should do next.

use crate::ObjectKey;

const THROTTLED: &str = "it is throttling requests";
const TOO_MANY_REQUESTS: &str = "429 Too Many";
const DISK: &str = "the local disk has failed";
pub(crate) const CONFLICT: &str = "another write to the object was in progress";
pub(crate) const NO_BUCKET: &str = "the store has no bucket of that name";

/// The result of anything that involves the bucket.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation on the bucket failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// No clear answer came. Try again later. A PUT may have taken effect, or may do so later.
    #[error("{}{}", if .0.starts_with(DISK) { "" } else { "the bucket cannot be reached: " }, .0)]
    Unreachable(String),
    /// The object was swept. Load the manifest again.
    #[error("{0} is no longer in the bucket")]
    Gone(ObjectKey),
    /// The object is damaged. Never skip it and never answer from it.
    #[error("{key} is corrupt: {why}")]
    Corrupt {
        /// The object.
        key: ObjectKey,
        /// What is wrong with the object.
        why: String,
    },
    /// The URL or the credentials are wrong. Tell the operator.
    #[error("{0}")]
    Misconfigured(String),
    /// The stored format is older or newer than this program can read, or the home has moved. Stop.
    #[error("{0}")]
    Incompatible(String),
    /// The bucket no longer holds the history that this process knows. The process must exit.
    #[error(
        "the bucket no longer holds the history that this process knows: {0}. It was emptied, \
         replaced or restored from a copy; run `tidemark verify`, then restart this process"
    )]
    Diverged(String),
    /// There is no manifest. Tell the operator.
    #[error(
        "there is no database in this bucket; check the URL. If there was one and its manifest is \
         lost, run `tidemark repair`. Otherwise create one with `tidemark init`"
    )]
    NoDatabase,
}

impl Error {
    /// The error for a damaged object at `key`.
    pub fn corrupt(key: ObjectKey, why: impl ToString) -> Self {
        Self::Corrupt { key, why: why.to_string() }
    }

    /// The error for an object at `key` that was stored, is still needed, and is missing.
    pub fn lost(key: ObjectKey) -> Self {
        Self::corrupt(key, "it was stored and is still needed, but the bucket has lost it")
    }

    /// Whether the store rejected the request because of its rate limit.
    pub fn is_throttled(&self) -> bool {
        matches!(self, Self::Unreachable(why) if why.starts_with(THROTTLED))
    }

    /// Whether that limit may concern only the request's key.
    pub(crate) fn is_429(&self) -> bool {
        matches!(self, Self::Unreachable(why) if why.contains(TOO_MANY_REQUESTS))
    }

    /// Whether the store stored nothing, because another write to the object was in progress.
    pub(crate) fn is_conflict(&self) -> bool {
        matches!(self, Self::Unreachable(why) if why.ends_with(CONFLICT))
    }

    /// Whether the store said that the bucket does not exist.
    pub(crate) fn is_missing_bucket(&self) -> bool {
        matches!(self, Self::Unreachable(why) if why.ends_with(NO_BUCKET))
    }

    /// This error, for a bucket that has never answered. If the store does not know that bucket, the
    /// URL is wrong, and waiting will not help.
    pub fn at_first_contact(self) -> Self {
        match self.is_missing_bucket() {
            true => Self::Misconfigured(format!("{NO_BUCKET}; check the URL")),
            false => self,
        }
    }

    /// Whether a process that meets this error must stop using the bucket.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::Incompatible(_) | Self::Diverged(_))
    }
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        use object_store::Error::{Generic, PermissionDenied, Unauthenticated};
        match error {
            // The names of `object_store`'s files, and of the replica's layers on those.
            Generic { store: "LocalFileSystem" | "disk", source } => {
                Self::Unreachable(format!("{DISK}: {source}"))
            }
            PermissionDenied { .. } | Unauthenticated { .. } => {
                Self::Misconfigured(format!("the bucket refuses these credentials: {error}"))
            }
            // `object_store` gives the HTTP status only as text.
            _ => match error.to_string() {
                why if why.contains("503 Service Unavailable")
                    || why.contains(TOO_MANY_REQUESTS) =>
                {
                    Self::Unreachable(format!("{THROTTLED}: {why}"))
                }
                why => Self::Unreachable(why),
            },
        }
    }
}
