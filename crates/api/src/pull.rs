//! Consistency levels: the query parameter `pull`.

use serde::{Deserialize, Serialize};

/// How current a read must be, or what a write must have seen. Every level includes all that the
/// session has seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "program", derive(clap::ValueEnum))]
#[serde(rename_all = "lowercase")]
pub enum Pull {
    /// Pulled from the bucket within the last second, or else marked stale.
    #[default]
    Recent,
    /// Includes every write that was saved anywhere before the request began, or else fails.
    Strong,
    /// Whatever the replica has.
    None,
}

impl Pull {
    /// The level for the pages after the first. The session includes all that a strong first page
    /// saw, so they need not be strong.
    #[must_use]
    pub fn for_later_pages(self) -> Self {
        if self == Self::Strong { Self::Recent } else { self }
    }
}
