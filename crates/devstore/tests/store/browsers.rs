//! Requests that a web page can make its visitor's browser send.

use reqwest::Method;
use tidemark_devstore::Latency;

use crate::TestStore;

#[tokio::test]
async fn a_web_page_reaches_neither_the_objects_nor_the_faults() {
    let store = TestStore::start(Latency::None);
    for (name, value) in [("origin", "http://evil.test"), ("host", "evil.test:9000")] {
        for (method, path) in [
            (Method::PUT, "bkt/key"),
            (Method::POST, "bkt?delete"),
            (Method::GET, "bkt?list-type=2"),
            (Method::PUT, "_store/faults/all"),
        ] {
            let request = store.request("page", method, path).header(name, value).body("{}");
            assert_eq!(request.send().await.unwrap().status(), 403, "{name}, {path}");
        }
    }
    assert_eq!(store.peek("key").await, None);
}
