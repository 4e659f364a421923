//! The metric of how long writes take to show.

use std::time::{Duration, Instant};

use crate::client::Client;
use crate::{SECOND, eventually, set, start};

async fn visible(client: &Client, part: &str, labels: &str) -> f64 {
    client.metric(&format!("tidemark_visible_seconds_{part}{{{labels}}}")).await.unwrap_or(0.0)
}

#[tokio::test]
async fn each_write_counts_once_under_its_region_with_the_time_until_it_showed() {
    const US_EAST: &str = r#"from_region="us-east""#;
    const LONDON: &str = r#"from_region="london""#;
    let (cluster, us_east) = start(2, &[]).await;
    let london = Client::of(&cluster, SECOND);
    london.write(&[set("from london", 1)]).await.ok();
    eventually("it shows", async || visible(&us_east, "count", LONDON).await == 1.0).await;

    cluster.pause(SECOND).unwrap();
    let began = Instant::now();
    let write = async |number: u32| us_east.write(&[set("a", number), set("b", number)]).await.ok();
    futures::future::join_all((0..40).map(write)).await;
    let keyed = us_east.with("Idempotency-Key", "sent twice");
    keyed.write(&[set("c", 1)]).await.ok();
    keyed.write(&[set("c", 1)]).await.ok();
    tokio::time::sleep(Duration::from_millis(1500)).await;
    cluster.resume(SECOND).unwrap();

    assert_eq!(london.keys().await.len(), 4);
    assert_eq!(visible(&london, "count", US_EAST).await, 41.0);
    assert_eq!(visible(&london, "bucket", &format!(r#"{US_EAST},le="1""#)).await, 0.0);
    assert_eq!(visible(&london, "bucket", &format!(r#"{US_EAST},le="120""#)).await, 41.0);
    let mean = visible(&london, "sum", US_EAST).await / 41.0;
    assert!((1.4..began.elapsed().as_secs_f64() * 1.1).contains(&mean), "{mean}");

    cluster.restart(SECOND).await.unwrap();
    cluster.wait_ready(SECOND).await.unwrap();
    assert_eq!(london.keys().await.len(), 4);
    assert_eq!(visible(&london, "count", US_EAST).await, 0.0, "a start delays no write");
}
