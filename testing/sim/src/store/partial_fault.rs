//! A fault of one node's link that affects only some of its requests, as a wrong policy or a bad
//! proxy does.

use std::time::Duration;

use super::{Request, RequestKind};

/// Which requests of a node fail, how many of them, and how.
#[derive(Clone, Copy, Debug)]
pub struct PartialFault {
    /// The kind of the requests, or `None` for all.
    pub kind: Option<RequestKind>,
    /// Their keys begin with this. The twin of a slot or vote goes by its original's key.
    pub prefix: &'static str,
    /// Their bodies have at least this many bytes.
    pub min_size: usize,
    /// The share of those requests that is affected.
    pub share: f64,
    /// What happens to each.
    pub effect: Effect,
}

/// What a [`PartialFault`] does to a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// It gets a 403.
    Denied,
    /// It gets a 503.
    Unavailable,
    /// It never lands, and is never answered.
    Lost,
    /// It is sent this much later.
    Late(Duration),
}

impl PartialFault {
    /// Every request of `kind` for a key under `prefix` is denied.
    pub fn denying(kind: RequestKind, prefix: &'static str) -> Self {
        Self { kind: Some(kind), prefix, min_size: 0, share: 1.0, effect: Effect::Denied }
    }

    pub(super) fn matches(&self, request: &Request) -> bool {
        let is_under_prefix = match request {
            Request::Get { key, .. } | Request::Put { key, .. } => {
                key.original().to_string().starts_with(self.prefix)
            }
            Request::List(folder) => folder.starts_with(self.prefix),
            Request::Delete(keys) => keys.iter().any(|it| it.to_string().starts_with(self.prefix)),
        };
        is_under_prefix
            && self.kind.is_none_or(|kind| kind == RequestKind::of(request))
            && request.body_size() >= self.min_size
    }
}
