//! The control API under `/_store/`. It is never delayed, counted or faulted.

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode, header};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use percent_encoding::percent_decode_str;
use s3s::Body;

use crate::disk::{Disk, WriteError};
use crate::network::Network;
use crate::{Faults, Target};

const PREFIX: &str = "/_store/";
const MAX_BODY: usize = 16 * 1024;

/// Whether `request` is for the control API rather than for a bucket.
pub fn is_control_request(request: &Request<Incoming>) -> bool {
    request.uri().path().starts_with(PREFIX)
}

pub async fn answer(request: Request<Incoming>, network: &Network, disk: &Disk) -> Response<Body> {
    let (head, body) = request.into_parts();
    let route: Vec<_> = head.uri.path()[PREFIX.len()..].split('/').collect();
    let outcome = match (head.method, route.as_slice()) {
        (Method::GET, ["healthz"]) => Ok(()),
        (Method::GET, ["stats"]) => {
            let stats = network.stats(disk.usage());
            let json = serde_json::to_string(&stats).expect("stats are plain data");
            return response(StatusCode::OK, "application/json", json);
        }
        (Method::PUT, ["faults", target]) => set_faults(network, target, body).await,
        (Method::DELETE, ["faults", target]) => {
            parse_target(target).map(|target| network.faults.clear(&target))
        }
        (Method::DELETE, ["faults"]) => {
            network.faults.clear_all();
            Ok(())
        }
        (Method::DELETE, ["partition"]) => {
            network.set_partition(None);
            Ok(())
        }
        (Method::PUT, ["partition"]) => set_partition(network, body).await,
        (Method::DELETE, ["objects"]) => return disk_answer(disk.empty().await),
        (Method::POST, ["backup"]) => {
            disk.back_up();
            Ok(())
        }
        (Method::POST, ["rollback"]) => match disk.roll_back().await {
            Some(outcome) => return disk_answer(outcome),
            None => Err("there is no backup; POST /_store/backup first".into()),
        },
        _ => {
            return text(
                StatusCode::NOT_FOUND,
                "the calls are healthz, stats, faults, partition, objects, backup and rollback",
            );
        }
    };
    match outcome {
        Ok(()) => text(StatusCode::OK, "ok"),
        Err(message) => text(StatusCode::BAD_REQUEST, &message),
    }
}

async fn set_faults(network: &Network, target: &str, body: Incoming) -> Result<(), String> {
    let target = parse_target(target)?;
    let faults: Faults =
        serde_json::from_slice(&read(body).await?).map_err(|error| error.to_string())?;
    faults.check()?;
    tracing::info!(%target, ?faults, "setting faults");
    network.faults.set(target, faults);
    Ok(())
}

async fn set_partition(network: &Network, body: Incoming) -> Result<(), String> {
    network.set_partition(Some(String::from_utf8_lossy(&read(body).await?).parse()?));
    Ok(())
}

async fn read(body: Incoming) -> Result<Bytes, String> {
    let body = Limited::new(body, MAX_BODY).collect().await.map_err(|error| error.to_string())?;
    Ok(body.to_bytes())
}

fn disk_answer(outcome: Result<(), WriteError>) -> Response<Body> {
    match outcome {
        Ok(()) => text(StatusCode::OK, "ok"),
        Err(error) => text(StatusCode::INTERNAL_SERVER_ERROR, &error.to_string()),
    }
}

fn parse_target(target: &str) -> Result<Target, String> {
    // Some HTTP clients escape the colon of `region:sydney`.
    percent_decode_str(target).decode_utf8_lossy().parse().map_err(|error| format!("{error}"))
}

/// An answer of one line of text.
pub fn text(status: StatusCode, line: &str) -> Response<Body> {
    response(status, "text/plain; charset=utf-8", format!("{line}\n"))
}

fn response(status: StatusCode, content_type: &'static str, body: String) -> Response<Body> {
    let response = Response::builder().status(status).header(header::CONTENT_TYPE, content_type);
    response.body(body.into()).expect("the status and header are valid")
}
