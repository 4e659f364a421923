//! The events of a watch, and the position from which to resume it.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use tidemark_crdt::{RowKey, RowValue, TideNo};

use crate::{Error, Session, Version};

/// A resume token: a position in the stream of changes, from which any replica can continue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bookmark {
    /// Every change up to this tide has been delivered.
    pub(super) tide: TideNo,
    /// The newest version that the client has seen, which may be after `tide`.
    pub(super) session: Session,
    /// What has been delivered of the tides after `tide`.
    pub(super) partial: Option<PartialRound>,
}

/// How far a watch has got within a round, whose keys are delivered in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PartialRound {
    /// Every change up to this tide has been delivered, for the keys up to `last_key`.
    pub upto: TideNo,
    /// Without the watch's prefix.
    pub last_key: Vec<u8>,
    /// Also covers the watch's prefix and shard, since this says nothing about other rows.
    pub checksum: [u8; 4],
}

impl Bookmark {
    /// The tide up to which every change has been delivered.
    pub fn tide(&self) -> TideNo {
        self.tide
    }

    /// A token for all that the watch has shown. The client's later calls must carry it, beside
    /// their own: see [`RequestOptions::other_sessions`](crate::RequestOptions::other_sessions).
    pub fn session(&self) -> Session {
        self.session
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.tide)?;
        if let Some(partial) = &self.partial {
            let bytes = postcard::to_stdvec(partial).map_err(|_| fmt::Error)?;
            write!(f, "_{}", URL_SAFE_NO_PAD.encode(bytes))?;
        }
        write!(f, ".{}", self.session)
    }
}

impl FromStr for Bookmark {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (place, session) = text.split_once('.')?;
            let (tide, partial) = match place.split_once('_') {
                Some((tide, partial)) => {
                    (tide, Some(postcard::from_bytes(&URL_SAFE_NO_PAD.decode(partial).ok()?).ok()?))
                }
                None => (place, None),
            };
            let bookmark =
                Self { tide: tide.parse().ok()?, session: session.parse().ok()?, partial };
            let (tide, seen) = (bookmark.tide, bookmark.session.tide().tide);
            let fits = |partial: &PartialRound| tide < partial.upto && partial.upto <= seen;
            (tide <= seen && bookmark.partial.as_ref().is_none_or(fits)).then_some(bookmark)
        };
        parse().ok_or_else(|| {
            Error::Invalid("this is not the id of an event; send one unchanged".into())
        })
    }
}

/// An event that a [`Watch`](super::Watch) delivers.
#[derive(Clone, Debug)]
pub enum Event {
    /// A row was written to.
    Change {
        /// The row's key.
        key: RowKey,
        /// The row's current value, or `None` if the row does not exist.
        row: Option<RowValue>,
        /// The version at which the row was read.
        version: Version,
        /// Where to resume after this event.
        bookmark: Bookmark,
    },
    /// A row was written to, and is too large to be sent. Read it with
    /// [`Replica::read_page`](crate::Replica::read_page).
    TooLarge {
        /// The row's key.
        key: RowKey,
        /// The version at which the row is too large.
        version: Version,
        /// Where to resume after this event.
        bookmark: Bookmark,
    },
    /// A row was written to. Only a watch of [keys](crate::Replica::watch_keys) delivers this.
    Key {
        /// The row's key.
        key: RowKey,
        /// A version that includes the write.
        version: Version,
        /// Where to resume after this event.
        bookmark: Bookmark,
    },
    /// Changes were missed. Read the rows again; changes continue from here.
    Reset {
        /// Where to resume after this event.
        bookmark: Bookmark,
    },
    /// A heartbeat. No row has changed, but the bookmark may have advanced.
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
