//! A store that runs out of file descriptors. The limit is the process's, so this test has its own.

mod store {
    pub mod client;
}

use std::fs::File;

use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidemark_devstore::{Config, Latency, Server};

/// The largest object that is kept in the log. 32 of them fill a file.
const SIZE: usize = 1 << 20;

#[tokio::test]
async fn a_store_without_descriptors_refuses_writes_and_then_recovers() {
    for spare in 0..3 {
        let dir = tempfile::tempdir().unwrap();
        let start = || {
            let server = Server::start(Config::on_free_port(dir.path(), Latency::None)).unwrap();
            (store::client::builder(&server.endpoint(), "test").build().unwrap(), server)
        };
        let (s3, server) = start();
        let key = |number: u8| Path::from(number.to_string());
        let put = async |number| s3.put(&key(number), PutPayload::from(vec![number; SIZE])).await;
        // This opens the connection.
        put(0).await.unwrap();

        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: Some(512), ..limit }).unwrap();
        let mut taken = Vec::from_iter(std::iter::from_fn(|| File::open("/dev/null").ok()));
        taken.truncate(taken.len() - spare);
        let mut saved = vec![0];
        for number in 1..40 {
            saved.extend(put(number).await.is_ok().then_some(number));
        }
        assert!(spare > 0 || saved.len() < 40, "the log needed no new file");
        drop(taken);
        put(40).await.expect("the store takes writes again");
        saved.push(40);

        drop((s3, server));
        let (s3, _server) = start();
        for number in saved {
            let bytes = s3.get(&key(number)).await.unwrap().bytes().await.unwrap();
            assert!(bytes == vec![number; SIZE], "object {number} has changed");
        }
    }
}
