//! Status, liveness, readiness and metrics.

use serde::Serialize;
use tidemark_access::AuditLog;
use tidemark_api::Code;
use tidemark_bucket::Alarm;

use super::guarded::Guarded;
use super::write::keyed_fields;
use super::{Api, Node, schema, shutdown};
use tidemark_http::{KeyedFields, Problem, Response, json, respond};

const TEXT: &str = "text/plain; charset=utf-8";
const READY: &str = "ready\n";

/// The state of this process, and of the fleet as it sees it
#[utoipa::path(
    get,
    path = "/v1/status",
    tag = "operations",
    responses((status = 200, description = "The state", body = schema::Status), schema::Failures),
)]
pub async fn status(node: Guarded<'_, Node>) -> Result<Response, Problem> {
    match node.for_everything()? {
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

/// What a replica may be ready for.
#[derive(Clone, Copy, Default, strum::EnumString, utoipa::ToSchema)]
#[strum(serialize_all = "snake_case")]
#[schema(rename_all = "snake_case")]
enum Purpose {
    Reads,
    #[default]
    Writes,
}

/// Whether the replica is caught up and taking writes
///
/// A replica adds what a client library needs to make the key of its first write. From the moment
/// that a process is told to stop, it is ready for nothing.
#[utoipa::path(
    get,
    path = "/readyz",
    params(("for" = inline(Option<Purpose>), Query, nullable = false,
        description = "With `reads`: whether the replica can answer reads, stale or not")),
    tag = "operations",
    security(),
    responses(
        (status = 200, description = "Ready", content(
            (inline(KeyedFields) = "application/json"),
            (String = "text/plain"),
        )),
        (status = 400, description = "`invalid`", body = Problem, content_type = "application/problem+json"),
        (status = 503, description = "`not_ready`", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub fn readyz(api: &Api, query: &str) -> Result<Response, Problem> {
    // Other parameters are ignored, since some health checkers add their own to defeat caches.
    let purpose = query.split('&').find_map(|pair| pair.strip_prefix("for=")).map(str::parse);
    let purpose =
        purpose.transpose().map_err(|_| Problem::invalid("`for` must be reads or writes"))?;
    if api.shutdown.has_begun() {
        return Err(shutdown::stopping());
    }
    match (api.node()?, purpose.unwrap_or_default()) {
        (Node::Replica(replica), Purpose::Writes) if replica.is_ready() => {
            api.access.audit.as_ref().map_or(Ok(()), AuditLog::check)?;
            Ok(json(&keyed_fields(replica, false, &api.shutdown)))
        }
        (Node::Replica(replica), Purpose::Reads) if replica.can_read() => Ok(respond(TEXT, READY)),
        (Node::Replica(_), _) => Err(Problem::new(
            Code::NotReady,
            "this replica is starting, catching up or unable to reach the bucket; use another",
        )),
        (Node::Compactor(..), _) => Ok(respond(TEXT, READY)),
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
    super::http_metrics::set_gauges(api.node.get(), &api.limits, readyz(api, "").is_ok());
    respond("text/plain; version=0.0.4; charset=utf-8", api.telemetry.render())
}
