//! Commands that change many rows of a live database. They are clients like any other, and each can
//! be interrupted and run again.
//!
//! They use optimistic concurrency control. A write that was computed from a read has the condition
//! that no tide since that read has changed its row (`conditional`).
//!
//! - [`load`] writes the rows of a file.
//! - [`revert`] puts rows back to what they were.
//! - [`delete_prefix`] deletes rows.

mod conditional;
mod delete;
mod live;
pub mod load;
mod ops;
pub mod revert;
mod start;

use tidemark_client::WriteError;

pub use self::delete::{Deleted, delete_prefix};
pub use self::start::Start;

/// Why a command could not finish. What it has written until then stays.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A read failed.
    #[error(transparent)]
    Read(#[from] tidemark_client::Error),
    /// A write failed.
    #[error(transparent)]
    Write(#[from] WriteError),
    /// The rows to write cannot be read.
    #[error(transparent)]
    Input(Box<dyn std::error::Error + Send + Sync>),
    /// The command cannot know that its next write would be right.
    #[error("{0}")]
    InDoubt(String),
    /// A temporary file cannot be written or read back.
    #[error("cannot keep a copy of the rows: {0}. Choose another `--temp`")]
    Temp(std::io::Error),
    /// The output cannot be written.
    #[error("cannot write the output: {0}")]
    Output(std::io::Error),
}
