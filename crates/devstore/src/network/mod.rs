//! The simulated network between a client and the bucket.
//!
//! A request arrives whole, travels for half the round trip between its client's region and the
//! store's, takes effect, and travels back. On the way it is counted ([`stats`]), and may meet the
//! [`faults`] set for its client or a [`throttle`]. The [`tail`] profile adds rare delays and
//! errors. The [`cloud`], `harsh` and `express` profiles add a service time, and the costs of the
//! connection ([`link`]). A directory bucket gives [`sessions`].
//!
//! As on a real network, a write that has been sent cannot be cancelled. It takes effect even if
//! its client disconnects or dies while it is in flight.

pub mod backend;
mod cloud;
pub mod faults;
pub mod folders;
pub mod link;
mod payload;
mod refusal;
mod sessions;
pub mod stats;
mod tail;
mod throttle;
pub mod upstream;

use std::time::{Duration, SystemTime};

use http::request::Parts;
use http::{HeaderValue, Method, Request, Response, StatusCode, header};
use hyper::body::{Body as _, Incoming};
use parking_lot::RwLock;
use s3s::Body;
use tokio::time::Instant;

use self::backend::Backend;
use self::cloud::{RequestClass, ServiceTime};
use self::faults::{Access, Cut, FaultTable, InjectedFault, Subject};
use self::link::Link;
use self::refusal::Refusal;
use self::stats::{Clients, Verb};
use self::throttle::Throttle;
use crate::disk::Usage;
use crate::{Latency, Partition, Region, Stats};

/// Closes the connection without an answer.
#[derive(Debug, thiserror::Error)]
#[error("the store closed the connection")]
pub struct Disconnect;

type Answer = Result<Response<Body>, Disconnect>;

pub struct Network {
    region: Region,
    clients: Clients,
    pub faults: FaultTable,
    pub latency: Latency,
    /// Whether the real network has the distance between regions.
    real_distance: bool,
    /// The limits of `--partition`, for each bucket.
    buckets: RwLock<Option<Throttle>>,
    /// The limits of the `tail` profile, for each prefix.
    prefixes: Throttle,
    backend: Backend,
}

/// What is going to happen to one request.
struct Plan {
    /// Half the round trip.
    one_way: Duration,
    /// When the whole request has reached the bucket.
    arrival: Instant,
    /// The request's service time, and the class that it is expected to be in.
    service: Option<(ServiceTime, RequestClass)>,
    fault: Option<InjectedFault>,
}

impl Network {
    pub fn new(
        region: Region,
        latency: Latency,
        real_distance: bool,
        partition: Option<Partition>,
        backend: Backend,
    ) -> Self {
        let (clients, faults) = Default::default();
        let (buckets, prefixes) =
            (RwLock::new(partition.map(Throttle::new)), Throttle::new(Partition::S3));
        Self { region, clients, faults, latency, real_distance, buckets, prefixes, backend }
    }

    pub fn stats(&self, usage: Usage) -> Stats {
        Stats { latency: self.latency, ..self.clients.stats(self.region, usage) }
    }

    /// Sets the limits of each bucket, or lifts them.
    pub fn set_partition(&self, partition: Option<Partition>) {
        *self.buckets.write() = partition.map(Throttle::new);
    }

    /// Takes a request to the bucket and brings back its answer.
    pub async fn handle(&self, request: Request<Incoming>, link: &Link) -> Answer {
        let (mut head, body) = request.into_parts();
        // Any secret is accepted, so the signature is needed only for the client's name. Without a
        // signature, `s3s` does not hash the request.
        let authorization = head.headers.remove(header::AUTHORIZATION);
        let client = self.clients.identify(authorization.as_ref());
        let verb = Verb::of(&head);
        if link.begin_request() {
            client.count_connection();
        }
        let region = client.region.filter(|_| self.latency.models_connections());
        let link_round_trip = region.map(|it| self.latency.round_trip(it, self.region));

        let uri = head.uri.clone();
        let subject = Subject { client: &client, verb, path: uri.path() };
        let cut = self.faults.cut(subject);
        if cut == Some(Cut::Reset) {
            return Err(Disconnect);
        }
        let body = match payload::receive(&mut head.headers, body).await {
            Ok(body) => body,
            Err(payload::Error::Interrupted) => return Err(Disconnect),
            Err(payload::Error::TooLarge) => return Ok(Refusal::TooLarge.response()),
            Err(payload::Error::Malformed) => return Ok(Refusal::Malformed.response()),
        };
        apply_cut(cut).await?;
        if let Some(round_trip) = link_round_trip {
            // A client that gives up during the handshake has sent nothing.
            wait_until(link.established(round_trip, self.is_really_far(subject))).await;
        }
        client.count_request(verb, body.len() as u64);
        let get = (verb == Verb::Get).then(|| client.folders.count_request(&head));

        let plan = self.plan(subject, link, &head, &body);
        let (answer, due) = match sessions::answer(&head, authorization.as_ref(), SystemTime::now())
        {
            Some(response) => (Ok(response), plan.arrival + plan.one_way),
            None => self.execute(Request::from_parts(head, body.into()), verb, plan).await,
        };
        if let (Some(get), Ok(response)) = (get, &answer) {
            get.count_outcome(response.status());
        }
        let response = match (answer, link_round_trip) {
            (Ok(response), Some(round_trip)) => {
                if self.latency == Latency::Harsh {
                    link.shrink_idle_window(due, round_trip);
                }
                send_back(response, due, link, round_trip).await
            }
            (answer, _) => {
                wait_until(due).await;
                link.end_request(due);
                answer?
            }
        };

        // A cut also drops the answers that were in flight when it began.
        apply_cut(self.faults.cut(subject)).await?;
        client.count_answer(body_length(&response));
        Ok(response)
    }

    fn is_really_far(&self, subject: Subject) -> bool {
        self.real_distance && subject.client.region != Some(self.region)
    }

    fn plan(&self, subject: Subject, link: &Link, head: &Parts, body: &[u8]) -> Plan {
        let Subject { client, verb, .. } = subject;
        // A client that names no region is not delayed.
        let latency = if client.region.is_some() { self.latency } else { Latency::None };
        let round_trip =
            client.region.map_or(Duration::ZERO, |it| latency.round_trip(it, self.region));
        let one_way = if self.is_really_far(subject) { Duration::ZERO } else { round_trip / 2 };
        let mut plan = Plan {
            one_way,
            arrival: Instant::now() + one_way + self.faults.delay(subject),
            service: None,
            fault: self.faults.draw(subject),
        };
        match latency {
            Latency::None | Latency::Standard => {}
            Latency::Tail => {
                plan.arrival += tail::draw_delay();
                plan.fault =
                    tail::draw_unavailable().then_some(InjectedFault::Unavailable).or(plan.fault);
            }
            Latency::Cloud | Latency::Harsh | Latency::Express => {
                let (random, bytes) = (&mut rand::rng(), body.len() as u64);
                plan.arrival += link.upload(bytes, round_trip).duration();
                let mut time = ServiceTime::draw(random);
                if latency == Latency::Harsh && verb == Verb::Put {
                    time = time.with_effect_at_end();
                } else if latency == Latency::Express {
                    time = time.on_express();
                }
                plan.service = Some((time, self.expected_class(verb, head, bytes)));
                plan.fault = cloud::draw_error(random).or(plan.fault);
            }
        }
        if !self.admits(latency, verb, head, body) {
            client.count_throttled();
            plan.fault = Some(InjectedFault::Unavailable);
        }
        plan
    }

    fn admits(&self, latency: Latency, verb: Verb, head: &Parts, body: &[u8]) -> bool {
        let (path, access) = (head.uri.path(), verb.access());
        let bucket_admits = |buckets: &Throttle| {
            let bucket = path.trim_start_matches('/').split('/').next().unwrap_or_default();
            let cost = if verb == Verb::Delete { payload::deleted_keys(body) } else { 1 };
            buckets.admits(bucket, access, cost)
        };
        (latency != Latency::Tail || self.prefixes.admits(tail::prefix(path), access, 1))
            && self.buckets.read().as_ref().is_none_or(bucket_admits)
    }

    /// A GET's service time depends on its outcome, but the outcome is decided within that time. So
    /// the moment of its effect follows from the likely outcome, and the moment of its answer from
    /// the real one.
    fn expected_class(&self, verb: Verb, head: &Parts, bytes: u64) -> RequestClass {
        let will_be_found = || {
            !head.headers.contains_key(header::IF_NONE_MATCH)
                && self.backend.is_known_to_have(head.uri.path())
        };
        match verb {
            Verb::Put | Verb::Delete => RequestClass::Write(bytes),
            Verb::List => RequestClass::Read,
            Verb::Get if head.method == Method::GET && will_be_found() => RequestClass::Read,
            Verb::Get => RequestClass::Lookup,
        }
    }

    /// Lets the request take effect. Returns its answer, and when that reaches the client.
    async fn execute(&self, request: Request<Body>, verb: Verb, plan: Plan) -> (Answer, Instant) {
        let Plan { one_way, arrival, service, fault } = plan;
        let is_write = verb.access() == Access::Writes;
        let is_get = verb == Verb::Get && request.method() == Method::GET;
        let effect =
            arrival + service.map_or(Duration::ZERO, |(time, class)| time.until_effect(class));

        let refuse = |refusal: Refusal| (Ok(refusal.response()), effect);
        let (answer, finished) = match fault {
            Some(InjectedFault::Unavailable) => refuse(Refusal::SlowDown),
            Some(InjectedFault::InternalError) => refuse(Refusal::InternalError),
            Some(InjectedFault::Denied) => refuse(Refusal::Denied),
            Some(InjectedFault::Conflict) => refuse(Refusal::Conflict),
            Some(InjectedFault::LandLate(late)) if is_write => {
                tokio::spawn(deliver(self.backend.clone(), request, effect + late));
                (Err(Disconnect), effect)
            }
            Some(InjectedFault::LandLate(late)) => {
                deliver(self.backend.clone(), request, effect + late).await
            }
            // A write runs in its own task, so that it continues if its connection closes.
            _ if is_write => {
                let (backend, arrival) = (self.backend.clone(), service.map(|_| arrival));
                let delivery = tokio::spawn(deliver_write(backend, request, arrival, effect));
                delivery.await.unwrap_or((Err(Disconnect), effect))
            }
            _ => deliver(self.backend.clone(), request, effect).await,
        };

        let service_time = service.map_or(Duration::ZERO, |(time, expected)| {
            time.total(match answer.as_ref().map(Response::status) {
                Ok(StatusCode::NOT_FOUND | StatusCode::NOT_MODIFIED) => RequestClass::Lookup,
                _ if is_get => RequestClass::Read,
                _ => expected,
            })
        });
        let due = finished.max(arrival + service_time) + one_way;
        (if fault == Some(InjectedFault::LoseAnswer) { Err(Disconnect) } else { answer }, due)
    }
}

/// Lets a request take effect at a given moment. Also returns when the bucket would have finished
/// with it if the timer had been exact, so that a late timer does not delay the answer twice.
async fn deliver(backend: Backend, request: Request<Body>, at: Instant) -> (Answer, Instant) {
    wait_until(at).await;
    let (began, is_head) = (Instant::now(), request.method() == Method::HEAD);
    // Boxed, because the future is large and would sit in every waiting request and connection.
    let response = Box::pin(backend.call(request)).await;
    (if is_head { response.map(headers_only) } else { response }, at + began.elapsed())
}

/// As [`deliver`], for a write whose service time began at `arrival`, if it has one. As on S3, a create
/// gets a 409 and not a 412 if another write has taken its key meanwhile.
async fn deliver_write(
    backend: Backend,
    request: Request<Body>,
    arrival: Option<Instant>,
    effect: Instant,
) -> (Answer, Instant) {
    let is_create = request.headers().contains_key(header::IF_NONE_MATCH);
    let Some(arrival) = arrival.filter(|_| is_create) else {
        return deliver(backend, request, effect).await;
    };
    wait_until(arrival).await;
    let path = request.uri().path().to_owned();
    let was_taken = backend.is_known_to_have(&path);
    let (answer, finished) = deliver(backend.clone(), request, effect).await;
    let has_lost = answer.as_ref().is_ok_and(|it| it.status() == StatusCode::PRECONDITION_FAILED);
    let is_overtaken = has_lost && !was_taken && backend.is_known_to_have(&path);
    (if is_overtaken { Ok(Refusal::Conflict.response()) } else { answer }, finished)
}

/// Sends an answer over a connection of the `cloud` profile. Its headers arrive when it is `due`.
async fn send_back(
    mut response: Response<Body>,
    due: Instant,
    link: &Link,
    round_trip: Duration,
) -> Response<Body> {
    let length = body_length(&response);
    let transfer = link.download(length, round_trip);
    let complete = due + transfer.duration();
    link.end_request(complete);
    if link.has_reached_request_limit() {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    if !transfer.is_chunked() {
        wait_until(complete).await;
        return response;
    }
    wait_until(due).await;
    response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    response.map(|body| transfer.pace(body, due))
}

async fn wait_until(moment: Instant) {
    // The timer rounds up to a millisecond, even for a moment that has just passed.
    if moment > Instant::now() {
        tokio::time::sleep_until(moment).await;
    }
}

/// Returns only if there is no cut. A black hole lasts until the client disconnects.
async fn apply_cut(cut: Option<Cut>) -> Result<(), Disconnect> {
    match cut {
        None => Ok(()),
        Some(Cut::Reset) => Err(Disconnect),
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
