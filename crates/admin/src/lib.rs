//! The operator's commands. They work on the bucket directly, and need no process to be running.

mod error;
pub mod import;
mod progress;
mod scratch;

pub use error::{Error, Result};
pub use progress::Progress;

/// Runs `work`, which blocks or computes for long, on a thread of its own.
async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let done = tokio::task::spawn_blocking(work).await;
    done.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
