//! Collects what every crate reports through the `metrics` facade, and renders it for Prometheus.

mod catalogue;

use std::fmt::Write;
use std::time::Duration;

use anyhow::Result;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tidemark_store::prices;

/// Finest where the answers lie: warm reads, and one or two round trips to the bucket.
const SECONDS: &[f64] = &[
    0.000_25, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.75, 1.0,
    1.5, 2.5, 5.0, 10.0, 30.0, 120.0,
];

/// Samples wait in a list until they are counted into buckets, even if nobody ever scrapes them.
const UPKEEP_EVERY: Duration = Duration::from_secs(5);

/// The process's metrics.
pub struct Telemetry {
    recorded: PrometheusHandle,
    dollars_per_gb: f64,
}

impl Telemetry {
    /// Starts collecting. Whatever is set up before this call reports into the void.
    pub fn install(dollars_per_gb: f64) -> Result<Self> {
        let recorded = PrometheusBuilder::new().set_buckets(SECONDS)?.install_recorder()?;
        let untidy = recorded.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(UPKEEP_EVERY).await;
                untidy.run_upkeep();
            }
        });
        catalogue::describe();
        metrics::gauge!("tidemark_build_info", "version" => env!("CARGO_PKG_VERSION")).set(1);
        Ok(Self { recorded, dollars_per_gb })
    }

    /// Every metric, in the text exposition format.
    pub fn render(&self) -> String {
        let mut text = self.recorded.render();
        let bill = bill(&text, self.dollars_per_gb);
        text.push_str(&bill);
        text
    }
}

/// What the process has cost so far. The facade's counters are whole numbers and cannot be read
/// back, so this is worked out from their rendering.
fn bill(rendered: &str, dollars_per_gb: f64) -> String {
    let total = |name: &str, kind: &str| {
        let series = format!("tidemark_store_{name}_total{{kind=\"{kind}\"}} ");
        let value = rendered.lines().find_map(|line| line.strip_prefix(&series));
        value.and_then(|value| value.parse::<f64>().ok()).unwrap_or(0.0)
    };
    let items = [
        ("put", total("requests", "put") * prices::PER_PUT_OR_LIST),
        ("list", total("requests", "list") * prices::PER_PUT_OR_LIST),
        ("get", total("requests", "get") * prices::PER_GET),
        ("transfer", (total("bytes", "get") + total("bytes", "put")) / 1e9 * dollars_per_gb),
    ];
    let mut text = String::from(
        "# HELP tidemark_store_dollars_total What this process has cost, at S3's list prices.\n\
         # TYPE tidemark_store_dollars_total counter\n",
    );
    for (kind, dollars) in items {
        let _ = writeln!(text, "tidemark_store_dollars_total{{kind=\"{kind}\"}} {dollars:.9}");
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_and_bytes_are_priced() {
        let bill = bill(
            "tidemark_store_requests_total{kind=\"put\"} 2000\n\
             tidemark_store_bytes_total{kind=\"get\"} 3000000000\n",
            0.02,
        );
        assert!(bill.contains("{kind=\"put\"} 0.010000000\n"), "{bill}");
        assert!(bill.contains("{kind=\"get\"} 0.000000000\n"), "{bill}");
        assert!(bill.contains("{kind=\"transfer\"} 0.060000000\n"), "{bill}");
    }
}
