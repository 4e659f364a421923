//! Request coalescing: fetches each tide from the upstream server once, however many clients ask
//! for it together.
//!
//! A tide does not change, so an answer that has it serves every client. Any other answer, such as
//! a 404, serves only the clients that were already waiting when its request was sent.

use std::sync::Arc;

use bytes::Bytes;
use hashlink::LruCache;
use http::{Method, Request, Response, StatusCode, header};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::Disconnect;

const MAX_TIDES: usize = 256;

/// An answer, and when its request was sent.
type Slot = Mutex<Option<(Response<Bytes>, Instant)>>;

pub struct TideCache(parking_lot::Mutex<LruCache<String, Arc<Slot>>>);

impl TideCache {
    pub fn new() -> Self {
        Self(parking_lot::Mutex::new(LruCache::new(MAX_TIDES)))
    }

    /// Whether this is a GET of a whole tide, with no condition.
    pub fn applies_to<B>(request: &Request<B>) -> bool {
        let has = |name| request.headers().contains_key(name);
        request.method() == Method::GET
            && request.uri().path().contains("/tides/")
            && ![header::RANGE, header::IF_MATCH, header::IF_NONE_MATCH].into_iter().any(has)
    }

    pub async fn get(
        &self,
        path: String,
        fetch: impl Future<Output = Result<Response<Bytes>, Disconnect>>,
    ) -> Result<Response<Bytes>, Disconnect> {
        let asked = Instant::now();
        let slot = {
            let mut slots = self.0.lock();
            let slot = slots.get(&path).cloned().unwrap_or_default();
            slots.insert(path, slot.clone());
            slot
        };
        let mut last = slot.lock().await;
        if let Some((answer, sent)) = &*last
            && (answer.status() == StatusCode::OK || *sent > asked)
        {
            return Ok(answer.clone());
        }
        let sent = Instant::now();
        Ok(last.insert((fetch.await?, sent)).0.clone())
    }
}
