//! Classes of request, each with latencies and a priority of its own.

use crate::ObjectKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestClass {
    TideRead,
    SegmentRead,
    /// A part of a snapshot file or of a tide, for a cold read or a merge.
    RangeRead,
    OtherRead,
    List,
    TideWrite,
    SegmentWrite,
    OtherWrite,
    Delete,
}

/// A store limits reads and writes separately.
#[derive(Clone, Copy)]
pub(super) enum Direction {
    Reads,
    Writes,
}

impl RequestClass {
    pub const COUNT: usize = Self::Delete as usize + 1;

    /// The class of a GET of all of `key`.
    pub fn read_of(key: ObjectKey) -> Self {
        match key.original() {
            ObjectKey::Tide(..) => Self::TideRead,
            ObjectKey::Segment(_) => Self::SegmentRead,
            _ => Self::OtherRead,
        }
    }

    pub fn write_of(key: ObjectKey) -> Self {
        match key.original() {
            ObjectKey::Tide(..) | ObjectKey::TideCopy(..) => Self::TideWrite,
            ObjectKey::Segment(_) => Self::SegmentWrite,
            _ => Self::OtherWrite,
        }
    }

    /// Whether only a gatherer sends such requests, apart from a takeover or a command.
    pub fn is_gatherers(self) -> bool {
        matches!(self, Self::TideWrite | Self::SegmentRead)
    }

    pub fn is_write(self) -> bool {
        matches!(self, Self::TideWrite | Self::SegmentWrite | Self::OtherWrite | Self::Delete)
    }

    pub fn direction(self) -> Direction {
        if self.is_write() { Direction::Writes } else { Direction::Reads }
    }

    /// Whether writes become visible later when requests of this class are slow.
    pub fn delays_writes(self) -> bool {
        matches!(self, Self::TideRead | Self::SegmentRead | Self::TideWrite | Self::SegmentWrite)
    }

    /// The `kind` label of this class in the metrics, as an index into [`KINDS`].
    pub fn kind(self) -> usize {
        match self {
            Self::List => 2,
            Self::Delete => 3,
            class => usize::from(class.is_write()),
        }
    }
}

pub(super) const KINDS: [&str; 4] = ["get", "put", "list", "delete"];
