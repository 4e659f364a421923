//! Why a command could not finish, and what to do about it.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use tidemark_bucket::format::PlaceInfo;

/// The result of a command.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a command could not finish.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The bucket failed a request.
    #[error(transparent)]
    Bucket(#[from] tidemark_bucket::Error),
    /// A line of an import is not a row.
    #[error("line {line}: {why}. Nothing was imported; correct the line and import again")]
    BadLine {
        /// The line's number, from 1.
        line: u64,
        /// What is wrong with the line.
        why: String,
    },
    /// The input of an import is a backup that is not whole.
    #[error("the backup is not whole: {0}. Nothing was imported; use another copy of it")]
    BadBackup(&'static str),
    /// The input of an import has no bytes but white space, which may be all that is left of a backup.
    #[error(
        "the input is empty, or has only a header; if it is a backup, it was cut short. Nothing was imported"
    )]
    EmptyInput,
    /// The database cannot take an import.
    #[error("{0}. Nothing was imported; create a new database with `tidemark init` and use that")]
    NotEmpty(&'static str),
    /// The database has all the rows of an earlier import.
    #[error(
        "this database already has imported rows: an earlier import is complete, even if it was \
         interrupted. This one added nothing. For other rows, create a new database with `tidemark \
         init` and use that"
    )]
    AlreadyImported,
    /// As [`Self::AlreadyImported`], but some copy cannot be stored for this reason.
    #[error("{}. Not every copy of the earlier import is stored: {}", Self::AlreadyImported, .0)]
    ImportNotCopied(Box<Self>),
    /// An import needs the time, and the two clocks that it can read are this far apart.
    #[error(
        "this machine's clock and the store's are about {} s apart, so the import cannot tell which \
         idempotency keys are older than the rows. Nothing was imported; correct the wrong clock \
         and import again",
        .0.as_secs()
    )]
    ClocksDisagree(Duration),
    /// An import was sent, and whether it took effect cannot be told.
    #[error("the import may or may not have taken effect, since {0}; look with `tidemark status`")]
    Unknown(String),
    /// An upgrade found this damage before it changed the format.
    #[error(
        "the database still has its old format, and must first be repaired with the old program: {0}"
    )]
    NeedsOldRepair(tidemark_bucket::Error),
    /// An upgrade found that the places are being changed.
    #[error(
        "the database still has its old format, since a move is under way; finish that with the \
         old program's `tidemark places` first"
    )]
    NeedsOldMove,
    /// A quorum's upgrade has locked the old processes out, and then failed for this reason.
    #[error(
        "the upgrade has not ended, and until then neither the old program nor the new one can run: \
         {0}. Once that is mended, run `tidemark upgrade` again"
    )]
    HalfUpgraded(Box<Self>),
    /// An upgrade has changed the format, and then failed for this reason.
    #[error(
        "the database has the new format, but not every old process is fenced: {0}. Once that is \
         mended, run `tidemark upgrade` again"
    )]
    NotFenced(Box<Self>),
    /// A list of places cannot be used.
    #[error("{0}. Nothing was changed")]
    BadPlaces(String),
    /// A list of places is in use, but one of its mirrors does not get the snapshot.
    #[error(
        "the list of places is in use, but the mirror {mirror} is not filled: {why}. Its region \
         reads from the home meanwhile. Correct that and run this again, or leave the mirror out"
    )]
    NotFilled {
        /// The mirror's name.
        mirror: String,
        /// What is known of the cause.
        why: String,
    },
    /// A move to other places has begun, and cannot end for this reason.
    #[error(
        "the new places are in use, but the move has not ended: {0}. Keep every bucket, and run \
         this again"
    )]
    MoveNotEnded(String),
    /// A quorum is in use, but one of its places gets nothing.
    #[error(
        "the quorum is in use, but {place} does not answer, or the compactor stores nothing there. \
         The servers may lack access, or the variables {}*. Until that is corrected, no other \
         place can be lost",
        PlaceInfo::variable_prefix(&.place.name)
    )]
    PlaceUnused {
        /// That place.
        place: PlaceInfo,
    },
    /// The command cannot do what was asked, and has changed nothing.
    #[error("{0}")]
    Refused(String),
    /// A version or a tide is older than what the database keeps.
    #[error("{0}. `tidemark status` shows what is kept, and `configure --history` keeps more")]
    NotKept(String),
    /// The database changes faster than it can be read from here.
    #[error("{0}")]
    TooSlow(&'static str),
    /// The input cannot be read.
    #[error("cannot read the input: {0}")]
    Input(io::Error),
    /// The output cannot be written.
    #[error("cannot write the output: {0}")]
    Output(io::Error),
    /// Temporary data cannot be written or read back.
    #[error("cannot keep temporary data in {}: {why}. Choose another `--temp`", folder.display())]
    Temp {
        /// The folder for temporary data.
        folder: PathBuf,
        /// The underlying error.
        why: io::Error,
    },
}

impl Error {
    /// The error for an earlier version of which a file turned out to be gone.
    pub(crate) fn version_was_swept() -> Self {
        Self::NotKept("that version has left the history while it was being read".into())
    }
}
