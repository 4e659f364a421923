//! The three regions. Each has a bucket, and any number of nodes.

use tidemark_bucket::format::PlaceInfo;

/// Where a node or a bucket is. A database is created in the bucket of US-East.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Region {
    /// A round trip of 80 ms to its own bucket, with [`crate::Latency::Standard`], as in each region.
    UsEast,
    /// A round trip of 150 ms to US-East.
    London,
    /// A round trip of 300 ms to either of the others.
    Sydney,
}

impl Region {
    /// Every region.
    pub const ALL: [Self; 3] = [Self::UsEast, Self::London, Self::Sydney];

    /// The regions whose buckets can be mirrors.
    pub const MIRRORS: [Self; 2] = [Self::London, Self::Sydney];

    /// The name of the region, and of its place.
    pub fn name(self) -> &'static str {
        match self {
            Self::UsEast => "us-east",
            Self::London => "london",
            Self::Sydney => "sydney",
        }
    }

    /// The URL by which a manifest names the region's bucket.
    pub fn bucket_url(self) -> String {
        format!("s3://{}/db", self.name())
    }

    /// The region's entry in a list of places.
    pub fn place(self) -> PlaceInfo {
        PlaceInfo { name: self.name().into(), url: self.bucket_url() }
    }

    /// The region whose bucket has this URL.
    pub fn of_bucket_url(url: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|region| region.bucket_url() == url)
    }
}
