//! Compares the digests of whole replicas, which also covers the rows that nobody touched.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use crate::bench::fleet::Fleet;

/// A digest reads every row. This many, over all replicas together, take some seconds.
const MAX_DIGESTED_ROWS: u64 = 15_000_000;
const DIGEST_CONCURRENCY: usize = 8;

/// A write with an unknown outcome may still land between two digests, so a mismatch is retried.
const MAX_ATTEMPTS: usize = 3;

#[derive(Deserialize)]
struct Digest {
    digest: String,
}

/// How many replicas were compared, and whether their digests were the same.
pub struct Comparison {
    pub replicas: usize,
    pub agree: bool,
}

/// Takes the digests of as many of these replicas as the size allows, if that is at least two.
pub async fn compare(fleet: &Fleet, replicas: &[usize], rows: u64) -> Result<Comparison> {
    let replicas = &replicas[..replicas.len().min((MAX_DIGESTED_ROWS / rows.max(1)) as usize)];
    if replicas.len() < 2 {
        return Ok(Comparison { replicas: 0, agree: true });
    }
    for _ in 0..MAX_ATTEMPTS {
        let digests = stream::iter(replicas).map(|&replica| digest(fleet, replica));
        if digests.buffer_unordered(DIGEST_CONCURRENCY).try_collect::<BTreeSet<_>>().await?.len()
            == 1
        {
            return Ok(Comparison { replicas: replicas.len(), agree: true });
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    Ok(Comparison { replicas: replicas.len(), agree: false })
}

async fn digest(fleet: &Fleet, replica: usize) -> Result<String> {
    let url = format!("http://{}/v1/digest?timeout_ms=120000", fleet.replicas[replica].address);
    let answer = fleet.http.get(url).timeout(Duration::from_secs(125)).send().await?;
    Ok(answer.error_for_status()?.json::<Digest>().await?.digest)
}
