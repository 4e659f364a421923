//! Knowing that a bucket is the place of a quorum that it is taken for (rule Q29 in
//! `docs/protocol.md`).
//!
//! A bucket that has been emptied, or that a wrong endpoint leads to, would grant every write and deny
//! every object. So until its [`Identity`] is known, a place's client sends no write and no listing, and
//! fails a read that finds nothing. An object that it does find is as true as any other.

use std::sync::Arc;

use futures::future::BoxFuture;

use crate::{Bucket, Result};

/// Decides whether a bucket is the place that a client is meant to reach.
pub trait Identity: Send + Sync {
    /// Whether the last look has shown that it is.
    fn is_known(&self) -> bool;
    /// Looks again through an [`unchecked`](Bucket::unchecked) client, and fails unless it is.
    fn check(&self, unchecked: Bucket) -> BoxFuture<'_, Result<()>>;
}

impl Bucket {
    /// The same client, for the place that has this `identity`.
    pub fn expecting(self, identity: Arc<dyn Identity>) -> Self {
        Self { identity: Some(identity), ..self }
    }

    /// The same client, for the requests that find out what its bucket is.
    pub fn unchecked(&self) -> Self {
        Self { identity: None, ..self.clone() }
    }

    /// A hash of the store, the bucket and the prefix to which this client sends its requests. A
    /// client that was not made from a URL has none.
    pub fn address_hash(&self) -> Option<u64> {
        self.shared.address_hash
    }

    /// Fails unless the bucket is known to be the place that this client expects, if any.
    pub async fn check_identity(&self) -> Result<()> {
        match self.identity.as_ref().filter(|it| !it.is_known()) {
            Some(identity) => identity.check(self.unchecked()).await,
            None => Ok(()),
        }
    }
}
