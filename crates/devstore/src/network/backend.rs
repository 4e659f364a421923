//! Where a request takes effect: on this store's disk, or on another S3 server.
//!
//! With another server, this store only delays and counts requests. Each machine of a benchmark
//! can then run its own, and the delay also applies to what a cache behind it answers.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use http::uri::{Scheme, Uri};
use http::{Request, Response, header};
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use percent_encoding::percent_decode_str;
use s3s::Body;
use s3s::service::S3Service;

use super::tide_cache::TideCache;
use super::{Answer, Disconnect};
use crate::disk::Disk;
use crate::{Latency, s3};

thread_local! {
    /// A pool for each thread, so that a request does not wait for another thread's runtime.
    static POOL: Client<HttpConnector, Body> = {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Client::builder(TokioExecutor::new()).build(connector)
    };
}

#[derive(Clone)]
pub enum Backend {
    Disk(Arc<Disk>, S3Service),
    Upstream(SocketAddr, Arc<TideCache>),
}

impl Backend {
    pub fn new(disk: Arc<Disk>, upstream: Option<SocketAddr>, latency: Latency) -> Self {
        match upstream {
            Some(addr) => Self::Upstream(addr, Arc::new(TideCache::new())),
            None => Self::Disk(disk.clone(), s3::service(disk, latency)),
        }
    }

    /// Whether the object at a URL's path is known to exist.
    pub fn is_known_to_have(&self, path: &str) -> bool {
        let Self::Disk(disk, _) = self else { return false };
        disk.get(percent_decode_str(path).decode_utf8_lossy().trim_start_matches('/')).is_some()
    }

    pub async fn call(&self, request: Request<Body>) -> Answer {
        let (addr, tides) = match self {
            Self::Disk(_, s3) => return s3.call(request).await.map_err(|_| Disconnect),
            Self::Upstream(addr, tides) => (*addr, tides),
        };
        let tide = TideCache::applies_to(&request).then(|| request.uri().path().to_owned());
        let fetch = forward(addr, request).map_err(|error| {
            tracing::warn!(?error, "the upstream server did not answer");
            Disconnect
        });
        let answer = match tide {
            Some(path) => tides.get(path, fetch).await?,
            None => fetch.await?,
        };
        Ok(answer.map(Body::from))
    }
}

/// Reads the whole answer, so that the connection is free again while the answer is delayed.
async fn forward(
    addr: SocketAddr,
    mut request: Request<Body>,
) -> Result<Response<Bytes>, Box<dyn std::error::Error + Send + Sync>> {
    let mut uri = request.uri().clone().into_parts();
    (uri.scheme, uri.authority) = (Some(Scheme::HTTP), Some(addr.to_string().parse()?));
    *request.uri_mut() = Uri::from_parts(uri)?;
    let (mut head, body) = POOL.with(|pool| pool.request(request)).await?.into_parts();
    head.headers.remove(header::CONNECTION);
    head.headers.remove(header::TRANSFER_ENCODING);
    Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
}
