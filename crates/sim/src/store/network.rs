//! The bucket, and the way there and back.

use std::collections::BTreeMap;
use std::sync::Arc;

use object_store::PutMode;
use parking_lot::Mutex;
use tidemark_bucket::format::{Manifest, Seal};
use tidemark_bucket::{Key, Nonce};
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use super::objects::{Object, Response};
use super::weather::Mishap;
use super::{Damage, Failure, Latency, Objects, Request, RequestKind, Throttle, Weather};
use crate::machine::{Process, WallClock};
use crate::oracle::Referee;
use crate::{Dice, Region};

pub(super) const RESET: Response = Response::Failed("connection reset");

pub(crate) struct Network {
    /// Carries the requests, so that they go on when their senders do not.
    pub(super) carrier: Arc<Process>,
    pub(super) referee: Arc<Referee>,
    pub(super) dice: Dice,
    /// The id of the database whose manifest is in the bucket, and its objects.
    pub(super) database: Mutex<Option<Nonce>>,
    pub objects: Mutex<Objects>,
    /// What processes have stored under the ids of other databases.
    leftovers: Mutex<Objects>,
    /// The clock that dates the answers.
    pub clock: Arc<WallClock>,
    latency: Latency,
    pub throttle: Mutex<Option<Throttle>>,
    pub weather: Mutex<Weather>,
    pub outages: Mutex<Vec<(RequestKind, Failure)>>,
    /// Delayed writes, each waiting for its key to change.
    ambushes: Mutex<BTreeMap<Key, Vec<oneshot::Sender<()>>>>,
    /// What the objects that are now damaged held before.
    pub(super) pristine: Mutex<BTreeMap<Key, Object>>,
    pub(super) lost: Mutex<BTreeMap<Key, Object>>,
    healed: Notify,
}

impl Network {
    pub fn new(carrier: Arc<Process>, referee: Arc<Referee>, latency: Latency, dice: Dice) -> Self {
        Self {
            carrier,
            referee,
            dice,
            database: Mutex::default(),
            objects: Mutex::default(),
            leftovers: Mutex::default(),
            clock: WallClock::new(),
            latency,
            throttle: Mutex::default(),
            weather: Mutex::default(),
            outages: Mutex::default(),
            ambushes: Mutex::default(),
            pristine: Mutex::default(),
            lost: Mutex::default(),
            healed: Notify::new(),
        }
    }

    /// Ends the bad weather, the throttling and the outages. Whatever is delayed lands now.
    pub fn calm(&self) {
        *self.weather.lock() = Weather::default();
        self.throttle.lock().take();
        self.outages.lock().clear();
        self.ambushes.lock().clear();
        self.healed.notify_waiters();
    }

    /// Stores the first manifest of a database and its copy, as `init` does.
    pub fn create_database(&self, manifest: &Manifest) {
        *self.database.lock() = Some(manifest.database);
        let bytes = manifest.encode();
        for key in [Key::Manifest, Key::ManifestCopy(manifest.generation)] {
            let bytes = bytes.clone();
            self.land(&self.carrier, &Request::Put { key, bytes, mode: PutMode::Create });
        }
    }

    /// Deletes every object.
    pub fn empty(&self) {
        *self.database.lock() = None;
        *self.objects.lock() = Objects::default();
    }

    /// Lets `request` take effect on the objects of `database`, which the manifest's name lacks.
    fn land_in(
        &self,
        database: Option<Nonce>,
        sender: &Arc<Process>,
        request: &Request,
    ) -> Response {
        if database.is_some() && database != *self.database.lock() {
            return self.leftovers.lock().apply(request);
        }
        self.land(sender, request)
    }

    /// Lets `request` take effect.
    pub fn land(&self, sender: &Arc<Process>, request: &Request) -> Response {
        if let Request::Put { key, bytes, .. } = request {
            self.spare_contested_slot(*key, bytes, sender);
        }
        let response = self.objects.lock().apply(request);
        if request.is_write() {
            tracing::debug!("{}: {request} → {response}", sender.name);
        } else {
            tracing::trace!("{}: {request} → {response}", sender.name);
        }
        if self.referee.oracle().is_suspended() {
            return response;
        }
        if let Response::Stored { .. } | Response::Deleted = response
            && !Arc::ptr_eq(sender, &self.carrier)
        {
            self.referee.check(|oracle| oracle.check_writer(sender, request));
        }
        match (request, &response) {
            (Request::Put { key, bytes, .. }, Response::Stored { .. }) => {
                let objects = self.objects.lock();
                self.referee.check(|oracle| oracle.stored(*key, bytes, sender, &objects));
                self.ambushes.lock().remove(key);
            }
            (Request::Get { key, .. }, Response::Missing) => {
                self.referee.oracle().found_free(*key, sender);
            }
            (Request::List(prefix), Response::Listed(_)) => {
                self.referee.oracle().listed(prefix, sender);
            }
            (Request::Delete(keys), _) => keys.iter().for_each(|&key| self.on_deleted(key)),
            _ => {}
        }
        response
    }

    fn on_deleted(&self, key: Key) {
        self.ambushes.lock().remove(&key);
        let false_seal = self.weather.lock().false_seal;
        let was_filled = self.referee.check(|oracle| oracle.deleted(key));
        if was_filled == Some(true) && self.dice.chance(false_seal) {
            let successor = Nonce(self.dice.bits());
            let seal = if let Key::Tide(..) = key { Seal { successor } } else { Seal::FINAL };
            self.land(&self.carrier, &Request::seal(key, seal));
        }
    }

    /// Waits a long time, or for the worst moment: a delayed PUT lands just after its slot is swept,
    /// and a delayed DELETE just after its key is written again.
    async fn delay(&self, request: &Request) {
        let target = match request {
            Request::Put { key, .. } => Some(*key),
            Request::Delete(keys) => Some(self.dice.pick(keys)),
            Request::Get { .. } | Request::List(_) => None,
        };
        if let Some(key) = target.filter(|_| self.dice.chance(0.5)) {
            let (spring, sprung) = oneshot::channel();
            self.ambushes.lock().entry(key).or_default().push(spring);
            sprung.await.ok();
        } else {
            self.dawdle().await;
        }
    }

    async fn dawdle(&self) {
        timeout(self.dice.long_or_short(), self.healed.notified()).await.ok();
    }

    fn mishap(&self, request: &Request) -> Option<Mishap> {
        if self.throttle.lock().as_mut().is_some_and(|throttle| !throttle.admits(request)) {
            self.referee.oracle().tally.throttled += 1;
            return Some(Mishap::Unavailable);
        }
        if self.latency.fails(&self.dice) {
            return Some(Mishap::Unavailable);
        }
        self.weather.lock().mishap(request, &self.dice)
    }

    /// Takes `request` to the bucket, and its answer back. Dropping `reply` is a silent loss.
    pub(super) async fn carry(
        self: Arc<Self>,
        sender: Arc<Process>,
        database: Option<Nonce>,
        request: Request,
        region: Region,
        reply: oneshot::Sender<Response>,
    ) {
        let travel = || sleep(self.latency.one_way(region, &self.dice));
        travel().await;
        let service = self.latency.service_time(&request, &self.objects.lock(), &self.dice);
        if let Some((before_effect, _)) = service {
            sleep(before_effect).await;
        }
        let kind = RequestKind::of(&request);
        let failure = self.outages.lock().iter().find(|it| it.0 == kind).map(|it| it.1);
        match failure {
            Some(Failure::Hang) => return,
            Some(Failure::Delay(time)) => drop(timeout(time, self.healed.notified()).await),
            Some(Failure::Error) | None => {}
        }
        let mishap = match failure {
            Some(Failure::Error) => Some(Mishap::Unavailable),
            _ => self.mishap(&request),
        };
        if let Some(mishap) = mishap {
            tracing::debug!("{}: {request} meets with a mishap: {mishap:?}", sender.name);
        }
        let land = || self.land_in(database, &sender, &request);
        let mut response = match mishap {
            Some(Mishap::Unavailable) => Response::Failed("503 Service Unavailable"),
            Some(Mishap::Conflict) => Response::Conflict,
            Some(Mishap::Late | Mishap::Twice) => {
                let first = if mishap == Some(Mishap::Twice) { land() } else { RESET };
                // The sender hears of the first attempt, or else waits for the second.
                if self.dice.chance(0.6) {
                    reply.send(first).ok();
                    self.delay(&request).await;
                    return drop(land());
                }
                self.delay(&request).await;
                land()
            }
            _ => land(),
        };
        match (mishap, &mut response) {
            (Some(Mishap::LostAnswer), _) if self.dice.chance(0.5) => return,
            (Some(Mishap::LostAnswer), response) => *response = RESET,
            (Some(Mishap::SlowAnswer), _) => self.dawdle().await,
            (Some(Mishap::Garbled), Response::Found(object)) => {
                Damage::any(&self.dice).inflict(&mut object.bytes, &self.dice);
            }
            _ => {}
        }
        if let Some((_, after_effect)) = service {
            sleep(after_effect).await;
        }
        travel().await;
        reply.send(response).ok();
    }
}
