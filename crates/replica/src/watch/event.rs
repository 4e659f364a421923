//! What a watch tells its client.

use std::fmt;
use std::str::FromStr;

use tidemark_crdt::{RowKey, RowValue, TideNo};

use crate::{Error, Session, Version};

/// A place in a stream of changes, from which any replica can go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bookmark {
    /// Every change up to this tide has been told.
    pub(super) tide: TideNo,
    /// What has been shown, which may be newer.
    pub(super) session: Session,
}

impl Bookmark {
    /// The tide up to which every change has been told.
    pub fn tide(&self) -> TideNo {
        self.tide
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.tide, self.session)
    }
}

impl FromStr for Bookmark {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (tide, session) = text.split_once('.')?;
            let bookmark = Self { tide: tide.parse().ok()?, session: session.parse().ok()? };
            (bookmark.tide <= bookmark.session.tide.tide).then_some(bookmark)
        };
        parse().ok_or_else(|| {
            Error::Invalid("this is not the id of an event; send one unchanged".into())
        })
    }
}

/// What a [`Watch`](super::Watch) has to tell.
#[derive(Clone, Debug)]
pub enum Event {
    /// A row was written to.
    Change {
        /// Which.
        key: RowKey,
        /// What it is now.
        row: Option<RowValue>,
        /// The version at which it is that.
        version: Version,
        /// Where to resume after this event.
        bookmark: Bookmark,
    },
    /// A row was written to, and is too large to be sent. Read it with
    /// [`Replica::read_page`](crate::Replica::read_page).
    TooLarge {
        /// Which.
        key: RowKey,
        /// The version at which it is too large.
        version: Version,
        /// Where to resume after this event.
        bookmark: Bookmark,
    },
    /// A row was written to. Only a watch of [keys](crate::Replica::watch_keys) tells this.
    Key {
        /// Which.
        key: RowKey,
        /// A version that includes the write.
        version: Version,
        /// Where to resume after this event.
        bookmark: Bookmark,
    },
    /// Changes were missed. Read the rows again; changes go on from here.
    Reset {
        /// Where to resume after this event.
        bookmark: Bookmark,
    },
    /// Nothing has changed, but this is a better place to resume from.
    Progress {
        /// Where to resume after this event.
        bookmark: Bookmark,
    },
}

impl Event {
    pub(super) fn bookmark_mut(&mut self) -> &mut Bookmark {
        match self {
            Self::Change { bookmark, .. }
            | Self::TooLarge { bookmark, .. }
            | Self::Key { bookmark, .. }
            | Self::Reset { bookmark }
            | Self::Progress { bookmark } => bookmark,
        }
    }
}
