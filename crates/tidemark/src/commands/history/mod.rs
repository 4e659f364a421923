//! The commands that use the database's past: `snapshot`, `restore`, `revert` and `changes`.

pub mod changes;
pub mod restore;
pub mod revert;
pub mod snapshot;

use std::time::Duration;

use anyhow::Result;
use tidemark_admin::Selection;
use tidemark_bucket::format::History;

use crate::flags;

/// Which rows a command is about.
#[derive(Debug, clap::Args)]
pub struct RowFlags {
    /// Only the rows of this table
    #[arg(long, env = "TIDEMARK_TABLE")]
    pub table: Option<String>,

    /// Only the rows whose keys start with this
    #[arg(long, env = "TIDEMARK_PREFIX", allow_hyphen_values = true)]
    prefix: Option<String>,
}

impl RowFlags {
    pub fn selection(&self) -> Result<Selection> {
        Ok(Selection::new(self.table.as_deref(), self.prefix.as_deref().unwrap_or(""))?)
    }
}

/// Parses the setting `history`.
pub fn window(text: &str) -> Result<Duration, String> {
    match flags::duration(text)? {
        window if window > History::MAX_WINDOW => {
            Err("it may be 35 days at most; named snapshots can be kept for longer".into())
        }
        window => Ok(window),
    }
}
