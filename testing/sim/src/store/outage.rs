//! An outage of one kind of request, while the store answers all others as usual.

use std::time::Duration;

use super::Request;
use crate::SimRng;

/// The kinds of request that a store serves by different paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are the S3 requests")]
pub enum RequestKind {
    /// GET and HEAD.
    Get,
    Put,
    List,
    Delete,
}

impl RequestKind {
    pub(super) fn of(request: &Request) -> Self {
        match request {
            Request::Get { .. } => Self::Get,
            Request::Put { .. } => Self::Put,
            Request::List(_) => Self::List,
            Request::Delete(_) => Self::Delete,
        }
    }
}

/// What happens to each request of a kind that is out of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The request is rejected with a 503.
    Error,
    /// The request never lands, and is never answered.
    Hang,
    /// The request lands this much later.
    Delay(Duration),
}

impl Failure {
    pub(crate) fn any(rng: &SimRng) -> Self {
        rng.pick(&[Self::Error, Self::Hang, Self::Delay(rng.millis(300..=6_000))])
    }
}
