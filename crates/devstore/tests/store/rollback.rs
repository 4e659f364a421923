//! Emptying a running store, and rolling it back.

use reqwest::Method;
use serde_json::Value;
use tidemark_devstore::Latency;

use crate::TestStore;

#[tokio::test]
async fn a_rollback_undoes_writes_and_deletes_for_good() {
    let store = TestStore::start(Latency::None);
    let call = async |method, path| store.control(method, path, Value::Null).await;
    assert_eq!(call(Method::POST, "rollback").await, 400, "there is no backup yet");

    let old = [("small", vec![1; 10]), ("changed", vec![2; 10]), ("large", vec![3; 2 << 20])];
    for (key, bytes) in &old {
        store.store(key, bytes).await;
    }
    assert_eq!(call(Method::POST, "backup").await, 200);
    assert_eq!(call(Method::DELETE, "objects").await, 200);
    assert_eq!(store.server.stats().objects, 0);
    for key in ["changed", "new"] {
        store.store(key, b"later").await;
    }
    for _ in 0..2 {
        assert_eq!(call(Method::POST, "rollback").await, 200);
    }

    let store = store.restart();
    assert_eq!(store.peek("new").await, None);
    for (key, bytes) in old {
        assert!(store.peek(key).await.is_some_and(|found| found == bytes), "{key}");
    }
}
