//! Request classes, each with its own connections (bulkheads). A burst in one class cannot take the
//! connections of another.

use std::borrow::Cow;

use http::header::RANGE;
use object_store::client::HttpRequest;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PoolClass {
    /// Whole tides, read or written.
    Tide,
    /// Whole segments, read or written.
    Segment,
    /// Ranges of any object, listings, snapshot files and the manifest.
    Other,
}

impl PoolClass {
    pub const ALL: [Self; 3] = [Self::Tide, Self::Segment, Self::Other];

    /// Classifies a request. The path is parsed from its end, since the database's prefix is
    /// arbitrary.
    pub fn of(request: &HttpRequest) -> Self {
        // A request for one byte only asks whether the object exists.
        if request.headers().contains_key(RANGE) && range_length(request) != Some(1) {
            return Self::Other;
        }
        let mut path = Cow::from(request.uri().path());
        if path.contains('%') {
            // Requests to Google Cloud Storage escape the slashes in an object's name.
            path = path.replace("%2F", "/").into();
        }
        let name = path.rsplit('/').next().unwrap_or_default();
        // Each tide waits for the PUT of its copy.
        let is_copy = name.starts_with("tide-") && request.method() == http::Method::PUT;
        if is_copy || path.rsplit('/').nth(2) == Some("twins") {
            return Self::Tide;
        }
        let mut folders = path.rsplit('/').skip(3);
        match (folders.next(), folders.next()) {
            (Some("logs"), _) => Self::Segment,
            (_, Some("tides")) => Self::Tide,
            _ => Self::Other,
        }
    }

    /// The label in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Tide => "tide",
            Self::Segment => "segment",
            Self::Other => "other",
        }
    }

    /// The requests a second that should need no new connection, even straight after a silence.
    pub fn ready_rate(self) -> f64 {
        match self {
            Self::Tide => 60.0,
            Self::Segment | Self::Other => 30.0,
        }
    }

    /// The connections to keep beyond those that are usually busy, for hedges and small bursts.
    pub fn spares(self) -> usize {
        match self {
            Self::Tide => 4,
            Self::Segment => 3,
            Self::Other => 2,
        }
    }
}

/// The length of the range that `request` asks for, if it names both ends.
pub fn range_length(request: &HttpRequest) -> Option<u64> {
    let range = request.headers().get(RANGE)?.to_str().ok()?;
    let (first, last) = range.strip_prefix("bytes=")?.split_once('-')?;
    Some(last.parse::<u64>().ok()?.checked_sub(first.parse().ok()?)? + 1)
}

#[cfg(test)]
mod tests {
    use object_store::client::HttpRequestBody;
    use tidemark_crdt::Position;

    use super::*;
    use crate::{FileName, Nonce, ObjectKey};

    fn get(path: &str) -> HttpRequest {
        http::Request::get(format!("http://store/{path}")).body(HttpRequestBody::empty()).unwrap()
    }

    #[test]
    fn the_class_follows_the_key_under_any_prefix() {
        for (key, class) in [
            (ObjectKey::Tide(Nonce(1), 7), PoolClass::Tide),
            (ObjectKey::Segment(Position { log: 3, seq: 9 }), PoolClass::Segment),
            (ObjectKey::File(FileName { epoch: 1, id: Nonce(2) }), PoolClass::Other),
            (ObjectKey::TideCopy(7, Nonce(1)), PoolClass::Other),
            (ObjectKey::Manifest, PoolClass::Other),
        ] {
            let name = key.stored_name(Nonce(5));
            for path in [name.clone(), name.replace('/', "%2F"), format!("a/b/{name}")] {
                assert_eq!(PoolClass::of(&get(&format!("bucket/{path}"))), class, "{path}");
            }
        }
    }

    #[test]
    fn a_range_of_a_tide_is_a_cold_read() {
        let mut request = get(&ObjectKey::Tide(Nonce(1), 7).stored_name(Nonce(5)));
        request.headers_mut().insert(RANGE, "bytes=100-199".parse().unwrap());
        assert_eq!(
            (PoolClass::of(&request), range_length(&request)),
            (PoolClass::Other, Some(100))
        );
    }
}
