//! The store as its clients see it: over sockets, through `object_store` or plain HTTP.

mod browsers;
mod client;
mod cloud;
mod express;
mod faults;
mod kill;
mod latency;
mod partition;
mod protocol;
mod races;
mod regions;
mod rollback;
mod sharing;
mod upstream;
mod workload;

use std::time::{Duration, Instant};

use object_store::aws::AmazonS3;
use object_store::{Error, ObjectStoreExt};
use reqwest::{Method, RequestBuilder};
use tempfile::TempDir;
use tidemark_devstore::{Config, Latency, Server};

/// A store in this process, on a directory of its own.
struct TestStore {
    server: Server,
    dir: TempDir,
    http: reqwest::Client,
}

impl TestStore {
    fn start(latency: Latency) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), latency)
    }

    fn start_in(dir: TempDir, latency: Latency) -> Self {
        Self::start_with(Config::on_free_port(dir.path(), latency), dir)
    }

    /// A store with no latency, and the settings that `change` makes.
    fn configured(change: impl FnOnce(&mut Config)) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut config = Config::on_free_port(dir.path(), Latency::None);
        change(&mut config);
        Self::start_with(config, dir)
    }

    fn start_with(config: Config, dir: TempDir) -> Self {
        let server = Server::start(config).unwrap();
        Self { server, dir, http: reqwest::Client::builder().no_proxy().build().unwrap() }
    }

    fn restart(self) -> Self {
        drop(self.server);
        Self::start_in(self.dir, Latency::None)
    }

    fn client(&self, access_key_id: &str) -> AmazonS3 {
        client::builder(&self.server.endpoint(), access_key_id).build().unwrap()
    }

    /// A plain HTTP request, for tests that care about the exact status.
    fn request(&self, access_key_id: &str, method: Method, path: &str) -> RequestBuilder {
        let authorization = format!("AWS4-HMAC-SHA256 Credential={access_key_id}/20270101/x");
        let url = format!("{}/{path}", self.server.endpoint());
        self.http.request(method, url).header("authorization", authorization)
    }

    /// Stores an object as a client that no test sets faults for.
    async fn store(&self, key: &str, bytes: &[u8]) {
        self.client("observer").put(&key.into(), bytes.to_vec().into()).await.unwrap();
    }

    /// Reads an object as a client that no test sets faults for.
    async fn peek(&self, key: &str) -> Option<bytes::Bytes> {
        match self.client("observer").get(&key.into()).await {
            Err(Error::NotFound { .. }) => None,
            found => Some(found.unwrap().bytes().await.unwrap()),
        }
    }
}

async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds().await {
        assert!(Instant::now() < deadline, "it never came true that {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
