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
    pub(super) subject: Subject,
}

/// Which streams a bookmark can resume. Its session names the database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Subject {
    /// Any, since it was made from a tide's number alone.
    Any,
    /// A watch. Its request names all its rows, and it tells of each change after any position.
    Watch,
    /// The live query with this [id](super::live::query_id). Its client holds the query's result, and
    /// which rows are in that also depends on the replica's index and on the token's limits.
    Query(u64),
}

/// What a live query's bookmark has after its [`PartialRound`]. A replica that knows no such field
/// ignores it.
#[derive(Serialize, Deserialize)]
struct QueryField {
    id: [u8; 8],
    /// Whether the round has been delivered to its end.
    is_complete: bool,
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
        let field = |id: u64, is_complete| QueryField { id: id.to_le_bytes(), is_complete };
        let (tide, bytes) = match (&self.partial, self.subject) {
            (None, Subject::Any | Subject::Watch) => {
                return write!(f, "{}.{}", self.tide, self.session);
            }
            (Some(round), Subject::Any | Subject::Watch) => (self.tide, postcard::to_stdvec(round)),
            (Some(round), Subject::Query(id)) => {
                (self.tide, postcard::to_stdvec(&(round, field(id, false))))
            }
            // The field needs a round before it, so the last tide is written as one.
            (None, Subject::Query(id)) => {
                let round =
                    PartialRound { upto: self.tide, last_key: Vec::new(), checksum: [0; 4] };
                (self.tide.saturating_sub(1), postcard::to_stdvec(&(round, field(id, true))))
            }
        };
        let round = URL_SAFE_NO_PAD.encode(bytes.map_err(|_| fmt::Error)?);
        write!(f, "{tide}_{round}.{}", self.session)
    }
}

/// Parses what comes before a bookmark's session.
fn parse_position(text: &str) -> Option<(TideNo, Option<PartialRound>, Subject)> {
    let Some((tide, round)) = text.split_once('_') else {
        return Some((text.parse().ok()?, None, Subject::Watch));
    };
    let (tide, bytes) = (tide.parse().ok()?, URL_SAFE_NO_PAD.decode(round).ok()?);
    let (round, rest) = postcard::take_from_bytes::<PartialRound>(&bytes).ok()?;
    if rest.is_empty() {
        return Some((tide, Some(round), Subject::Watch));
    }
    let QueryField { id, is_complete } = postcard::from_bytes(rest).ok()?;
    let subject = Subject::Query(u64::from_le_bytes(id));
    Some(if is_complete { (round.upto, None, subject) } else { (tide, Some(round), subject) })
}

impl FromStr for Bookmark {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (position, session) = text.split_once('.')?;
            let (tide, partial, subject) = parse_position(position)?;
            let bookmark = Self { tide, session: session.parse().ok()?, partial, subject };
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
    /// Changes were missed, or the bookmark was of other rows. Read the rows again; changes continue
    /// from here.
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
