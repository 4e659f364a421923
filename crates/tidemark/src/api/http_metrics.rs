//! The API's own metrics.

use std::sync::OnceLock;
use std::time::Duration;

use metrics::{Counter, Histogram, counter, gauge, histogram};
use strum::EnumCount;
use tidemark_api::Outcome;

use super::route::Endpoint;
use super::{Limits, Node};
use tidemark_http::Problem;

/// Finding a metric by its name and labels costs more than the rest of a warm read's bookkeeping,
/// so the handles for successful requests are cached.
#[derive(Default)]
pub struct HttpMetrics([OnceLock<(Counter, Histogram)>; Endpoint::COUNT]);

impl HttpMetrics {
    /// Counts a request that has been answered.
    pub fn record(&self, endpoint: Endpoint, problem: Option<&Problem>, took: Duration) {
        let call: &'static str = endpoint.into();
        let requests =
            |code| counter!("tidemark_http_requests_total", "call" => call, "code" => code);
        let Some(problem) = problem else {
            let find = || (requests("ok"), latency_histogram(endpoint));
            let (count, time) = self.0[endpoint as usize].get_or_init(find);
            count.increment(1);
            time.record(took);
            return;
        };
        requests(problem.code.into()).increment(1);
        if problem.outcome == Some(Outcome::Unknown) {
            counter!("tidemark_http_unknown_writes_total").increment(1);
        }
    }
}

/// A save takes a round trip to the bucket, so it has a histogram of its own, where it cannot hide
/// the latency of the other calls.
fn latency_histogram(endpoint: Endpoint) -> Histogram {
    match endpoint {
        Endpoint::Write => histogram!("tidemark_save_seconds"),
        _ => histogram!("tidemark_http_request_seconds", "call" => <&str>::from(endpoint)),
    }
}

/// Gauges are set at each scrape, so they are right even if the task that changes their values is
/// stuck.
pub fn set_gauges(node: Option<&Node>, limits: &Limits, ready: bool) {
    gauge!("tidemark_http_connections").set(limits.connections.used() as f64);
    gauge!("tidemark_http_requests_in_flight").set(limits.requests.used() as f64);
    gauge!("tidemark_http_bytes_in_flight").set(limits.bytes.used() as f64);
    if let Some(Node::Replica(replica)) = node {
        gauge!("tidemark_answer_bytes").set(replica.answer_budget().used() as f64);
    }
    gauge!("tidemark_ready").set(f64::from(ready));
}
