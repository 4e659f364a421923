//! Which part each bucket plays. An operator's commands can change that during a run.

use crate::Region;

/// All buckets share one of these.
#[derive(Clone, Copy)]
pub(crate) struct Roles {
    /// The bucket that has the logs and the tides. In a quorum, it is the first place.
    pub home: Region,
    pub is_quorum: bool,
}
