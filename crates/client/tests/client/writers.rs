//! Writes go to a few replicas, and reads stay at the nearest.

use std::collections::BTreeSet;

use anyhow::Result;
use tidemark_client::{Client, Error, Options, Pull};

use crate::{FIRST, SECOND, THIRD, shipment, start};

#[tokio::test]
async fn a_session_reads_its_writes_while_the_writers_fail_one_after_the_other() -> Result<()> {
    let (cluster, row) = (start(3).await?, shipment("S1"));
    let writers = vec![cluster.url(SECOND), cluster.url(THIRD)];
    let options = Options { writers, ..Options::default() };
    let mut db = Client::with_options([cluster.url(FIRST)], options)?;
    let own_log = db.status().await?["log"].as_u64().unwrap();
    let mut logs = Vec::new();
    for (count, killed) in (1..).zip([None, None, Some(SECOND), Some(THIRD)]) {
        if let Some(node) = killed {
            cluster.kill(node).await?;
        }
        logs.push(u64::from(db.write([row.incr("scans", 1)]).await?.log));
        assert_eq!(db.get(&row, Pull::None).await?.value.unwrap().counters["scans"], count);
    }
    assert!(!logs[..3].contains(&own_log), "{logs:?}");
    assert_eq!(BTreeSet::from_iter(&logs[..2]).len(), 1, "a client keeps its writer");
    Ok(())
}

#[test]
fn a_writer_must_be_a_url() {
    let options = Options { writers: vec!["replica-7".into()], ..Options::default() };
    let client = Client::with_options(["http://127.0.0.1:7400"], options);
    assert!(matches!(client, Err(Error::Usage(_))));
}
