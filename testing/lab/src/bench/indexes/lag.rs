//! How much later one replica shows each tide than another.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::queries::{Api, quantiles};

const POLL_INTERVAL: Duration = Duration::from_millis(3);

/// When an answer first had each tide.
pub type Shown = BTreeMap<u64, Instant>;

/// Polls the replica at `url` until `end`. A replica's queries have the same version as its reads.
pub async fn follow(url: String, end: Instant) -> Result<Shown> {
    let (api, mut shown) = (Api::new(url)?, Shown::new());
    while Instant::now() < end {
        if let Ok(answer) = api.get("/v1/tables/none/rows/none?pull=none&vector=short").await {
            let tide = answer["version"]["tide"].as_u64().context("an answer has no tide")?;
            shown.entry(tide).or_insert_with(Instant::now);
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(shown)
}

/// The milliseconds by which `replica` showed the tides of `base` later. They may be negative.
/// A tide that it has not shown counts as shown now.
pub fn behind(replica: &Shown, base: &Shown) -> Value {
    let lag = |(tide, &at): (&u64, &Instant)| {
        let shown = replica.range(tide..).next().map_or(Instant::now(), |(_, &shown)| shown);
        1e3 * ((shown - at).as_secs_f64() - (at - shown).as_secs_f64())
    };
    quantiles(base.iter().map(lag).collect())
}
