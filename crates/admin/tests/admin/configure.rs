//! `configure` returns only once the gatherer keeps to the new value.

use std::time::Duration;

use tidemark_admin::configure::set_remember;
use tokio::time::{Instant, sleep, timeout};

use crate::test_db::TestDb;

#[tokio::test(start_paused = true)]
async fn a_change_back_waits_for_a_gatherer_that_has_just_read_the_other_value() {
    let mut db = TestDb::in_use().await;
    let (bucket, old) = (db.bucket.clone(), db.header.keys.remember);
    timeout(Duration::from_secs(1), set_remember(&bucket, old / 2)).await.unwrap_err();

    let gather = async {
        for (remember, delay) in [(old / 2, 1), (old, 5)] {
            sleep(Duration::from_secs(delay)).await;
            db.header.keys.remember = remember;
            db.tide().await;
        }
        Instant::now()
    };
    let change_back = async {
        assert!(set_remember(&bucket, old).await.unwrap().is_in_use);
        Instant::now()
    };
    let (adopted_at, returned_at) = tokio::join!(gather, change_back);
    assert!(returned_at >= adopted_at);
}
