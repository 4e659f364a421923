//! The pretended network between a client and the bucket.
//!
//! A request arrives whole, travels for half its region's round trip, takes effect, and travels
//! back. On the way it is counted, and may meet the [`faults`] set for its client or the hiccups
//! of the `tail` profile.
//!
//! As on a real network, a write that has been sent cannot be called back. It takes effect even
//! if its client hangs up or dies while it is travelling.

pub mod faults;
mod payload;
pub mod stats;
mod tail;

use std::time::Duration;

use http::{Method, Request, Response, StatusCode, header};
use hyper::body::{Body as _, Incoming};
use s3s::Body;
use s3s::service::S3Service;
use tokio::time::Instant;

use self::faults::{Access, Cut, FaultTable, Mishap};
use self::stats::{Client, Clients, Verb};
use self::tail::Tail;
use crate::Latency;

/// Closes the connection without an answer.
#[derive(Debug, thiserror::Error)]
#[error("the store hung up")]
pub struct HangUp;

pub struct Network {
    pub clients: Clients,
    pub faults: FaultTable,
    latency: Latency,
    tail: Tail,
    s3: S3Service,
}

/// What is going to happen to one request.
struct Journey {
    /// Half the round trip.
    one_way: Duration,
    /// How much longer than that the request takes to get there.
    holdup: Duration,
    mishap: Option<Mishap>,
}

impl Network {
    pub fn new(latency: Latency, s3: S3Service) -> Self {
        let (clients, faults, tail) = Default::default();
        Self { clients, faults, latency, tail, s3 }
    }

    /// Takes a request to the bucket and brings back its answer.
    pub async fn carry(&self, request: Request<Incoming>) -> Result<Response<Body>, HangUp> {
        let (mut head, body) = request.into_parts();
        // Any secret will do, so the signature is of no use beyond the name in it. Without one,
        // `s3s` does not hash the request.
        let client = self.clients.identify(head.headers.remove(header::AUTHORIZATION).as_ref());
        let verb = Verb::of(&head);

        let cut = self.faults.cut(&client, verb.access());
        if cut == Some(Cut::Reset) {
            return Err(HangUp);
        }
        let body = match payload::receive(&mut head.headers, body).await {
            Ok(body) => body,
            Err(payload::Error::Interrupted) => return Err(HangUp),
            Err(payload::Error::TooLarge) => return Ok(refusal(Refusal::TooLarge)),
            Err(payload::Error::Malformed) => return Ok(refusal(Refusal::Malformed)),
        };
        suffer(cut).await?;
        client.count_request(verb, body.len() as u64);

        let journey = self.plan(&client, verb, &head);
        let response = self.travel(Request::from_parts(head, body.into()), verb, journey).await?;

        // A cut also swallows the answers that were on their way when it began.
        suffer(self.faults.cut(&client, verb.access())).await?;
        client.count_answer(body_length(&response));
        Ok(response)
    }

    fn plan(&self, client: &Client, verb: Verb, head: &http::request::Parts) -> Journey {
        let mishap = self.faults.draw(client, verb);
        let mut journey = Journey { one_way: Duration::ZERO, holdup: Duration::ZERO, mishap };
        let Some(region) = client.region else { return journey };

        if self.latency != Latency::None {
            journey.one_way = region.round_trip() / 2;
        }
        if self.latency == Latency::Tail {
            journey.holdup = Tail::holdup();
            if self.tail.turns_away(head.uri.path(), verb.access()) {
                journey.mishap = Some(Mishap::Unavailable);
            }
        }
        journey
    }

    async fn travel(
        &self,
        request: Request<Body>,
        verb: Verb,
        journey: Journey,
    ) -> Result<Response<Body>, HangUp> {
        let Journey { one_way, holdup, mishap } = journey;
        let is_write = verb.access() == Access::Writes;
        let there = one_way + holdup;

        let (response, overslept) = match mishap {
            Some(Mishap::Unavailable) => (Ok(refusal(Refusal::SlowDown)), pause(there).await),
            Some(Mishap::Conflict) => (Ok(refusal(Refusal::Conflict)), pause(there).await),
            Some(Mishap::LandLate(late)) if is_write => {
                tokio::spawn(deliver(self.s3.clone(), request, there + late));
                (Err(HangUp), pause(there).await)
            }
            Some(Mishap::LandLate(late)) => deliver(self.s3.clone(), request, there + late).await,
            // A task of its own carries a write on when its connection closes.
            _ if is_write => {
                let delivery = tokio::spawn(deliver(self.s3.clone(), request, there));
                delivery.await.map_err(|_| HangUp)?
            }
            _ => deliver(self.s3.clone(), request, there).await,
        };

        // Timers only ever fire late. The way back makes up for it, so the error does not double.
        pause(one_way.saturating_sub(overslept)).await;
        if mishap == Some(Mishap::LoseAnswer) { Err(HangUp) } else { response }
    }
}

/// Lets a request take effect after `delay`. Also returns how late the timer was.
async fn deliver(
    s3: S3Service,
    request: Request<Body>,
    delay: Duration,
) -> (Result<Response<Body>, HangUp>, Duration) {
    let overslept = pause(delay).await;
    let is_head = request.method() == Method::HEAD;
    // Boxed, because the future is large and would sit in every waiting request and connection.
    let response = Box::pin(s3.call(request)).await.map_err(|_| HangUp);
    (if is_head { response.map(headers_only) } else { response }, overslept)
}

/// Sleeps, and returns by how much it overslept.
async fn pause(length: Duration) -> Duration {
    if length.is_zero() {
        return Duration::ZERO;
    }
    let end = Instant::now() + length;
    tokio::time::sleep_until(end).await;
    end.elapsed()
}

/// Returns only if there is no cut. A black hole lasts until the client gives up and hangs up.
async fn suffer(cut: Option<Cut>) -> Result<(), HangUp> {
    match cut {
        None => Ok(()),
        Some(Cut::Reset) => Err(HangUp),
        Some(Cut::Drop) => std::future::pending().await,
    }
}

/// Finishes the answer to a HEAD, which `s3s` leaves as a 200 even for a range.
fn headers_only(mut response: Response<Body>) -> Response<Body> {
    if response.status() == StatusCode::OK && response.headers().contains_key(header::CONTENT_RANGE)
    {
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    response.map(|_| Body::empty())
}

fn body_length(response: &Response<Body>) -> u64 {
    if response.status() == StatusCode::NOT_MODIFIED {
        return 0;
    }
    let declared = || payload::declared_length(response.headers());
    response.body().size_hint().exact().or_else(declared).unwrap_or(0)
}

/// An answer given without troubling the bucket.
enum Refusal {
    SlowDown,
    Conflict,
    TooLarge,
    Malformed,
}

fn refusal(refusal: Refusal) -> Response<Body> {
    let (status, code, message) = match refusal {
        Refusal::SlowDown => (503, "SlowDown", "Please reduce your request rate."),
        Refusal::Conflict => (409, "ConditionalRequestConflict", "Another write got in the way."),
        Refusal::TooLarge => (400, "EntityTooLarge", "Upload anything over 1 GiB in parts."),
        Refusal::Malformed => (400, "IncompleteBody", "The body's chunks are malformed."),
    };
    let xml = format!(
        r#"<?xml version="1.0" encoding="UTF-8"?><Error><Code>{code}</Code><Message>{message}</Message></Error>"#
    );
    let response = Response::builder().status(status);
    let response = response.header(header::CONTENT_TYPE, "application/xml");
    response.body(xml.into()).expect("the status and header are valid")
}
