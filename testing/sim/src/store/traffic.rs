//! Counters of what a node, or those of one region, have asked of one bucket.

use tidemark_bucket::ObjectKey;

use super::Request;

/// The requests that got past the links, whatever their answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Requests of all kinds.
    pub requests: u64,
    /// GETs and HEADs of any object.
    pub reads: u64,
    /// Those of tides, with their twins and copies.
    pub tide_reads: u64,
    /// Those of segments.
    pub segment_reads: u64,
    /// Those of a quorum's marks.
    pub mark_reads: u64,
    /// Those of the manifest.
    pub manifest_reads: u64,
    /// GETs of snapshot files and their twins.
    pub file_reads: u64,
    /// The bytes sent to the bucket.
    pub bytes_up: u64,
    /// The bytes received from it.
    pub bytes_down: u64,
}

impl Traffic {
    pub(super) fn count(&mut self, request: &Request) {
        use ObjectKey::{File, FileTwin};
        self.requests += 1;
        self.file_reads +=
            u64::from(matches!(request, Request::Get { key: File(_) | FileTwin(_), .. }));
        self.bytes_up += request.body_size() as u64;
        let Request::Get { key, .. } = request else { return };
        self.reads += 1;
        match key.original() {
            ObjectKey::Tide(..) | ObjectKey::TideCopy(..) => self.tide_reads += 1,
            ObjectKey::Segment(_) => self.segment_reads += 1,
            ObjectKey::Mark(_) => self.mark_reads += 1,
            ObjectKey::Manifest => self.manifest_reads += 1,
            _ => {}
        }
    }
}
