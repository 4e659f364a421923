//! Status, liveness, readiness and metrics.

use serde::Serialize;
use tidemark_api::Code;
use tidemark_bucket::Alarm;

use super::write::keyed_fields;
use super::{Api, Node, schema};
use tidemark_http::{KeyedFields, Problem, Response, json, respond};

const TEXT: &str = "text/plain; charset=utf-8";

/// The state of this process, and of the fleet as it sees it
#[utoipa::path(
    get,
    path = "/v1/status",
    tag = "operations",
    responses((status = 200, description = "The state", body = schema::Status), schema::Failures),
)]
pub async fn status(node: &Node) -> Result<Response, Problem> {
    match node {
        Node::Replica(replica) => Ok(with_alarm(replica.current_status().await)),
        Node::Compactor(compactor, _) => match &*compactor.lock() {
            Some(compactor) => Ok(with_alarm(compactor.status())),
            None => Err(Problem::new(Code::NotReady, "this compactor is stopping; ask another")),
        },
    }
}

fn with_alarm(status: impl Serialize) -> Response {
    #[derive(Serialize)]
    struct WithAlarm<S> {
        #[serde(flatten)]
        status: S,
        alarm: Option<Alarm>,
    }
    json(&WithAlarm { status, alarm: Alarm::latest() })
}

/// Whether the process is alive
///
/// This also succeeds while the bucket cannot be reached, since a restart would not help.
#[utoipa::path(
    get,
    path = "/healthz",
    tag = "operations",
    security(),
    responses((status = 200, description = "Alive", body = String)),
)]
pub fn healthz() -> Response {
    respond(TEXT, "ok\n")
}

/// Whether the replica is caught up and taking writes
///
/// A replica adds what a client library needs to make the key of its first write.
#[utoipa::path(
    get,
    path = "/readyz",
    tag = "operations",
    security(),
    responses(
        (status = 200, description = "Ready", content(
            (inline(KeyedFields) = "application/json"),
            (String = "text/plain"),
        )),
        (status = 503, description = "`not_ready`", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub fn readyz(node: &Node) -> Result<Response, Problem> {
    match node {
        Node::Replica(replica) if !replica.is_ready() => Err(Problem::new(
            Code::NotReady,
            "this replica is starting, catching up or unable to reach the bucket; use another",
        )),
        Node::Replica(replica) => Ok(json(&keyed_fields(replica, false))),
        Node::Compactor(..) => Ok(respond(TEXT, "ready\n")),
    }
}

/// Metrics, for Prometheus
#[utoipa::path(
    get,
    path = "/metrics",
    tag = "operations",
    security(),
    responses((status = 200, description = "The text exposition format", body = String)),
)]
pub fn metrics(api: &Api) -> Response {
    super::http_metrics::set_gauges(api.node.get(), &api.limits);
    respond("text/plain; version=0.0.4; charset=utf-8", api.telemetry.render())
}
