//! What a replica's tasks and calls share.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tidemark_bucket::format::{Header, Manifest, Settings};
use tidemark_bucket::table::KeyRange;
use tidemark_bucket::{Bucket, Nonce};
use tidemark_crdt::{Position, Row, RowKey, TideNo};
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

use crate::config::Budget;
use crate::health::Health;
use crate::layers::{Barrens, Caches, Layers, RowCache, Snapshot};
use crate::load::CpuLoad;
use crate::write::{OwnLog, RecentKeys, StampClock};
use crate::{AnswerBudget, Call, Config, Error, Session, Version};

/// A digest reads every row, so only this many run at once.
const DIGESTS: usize = 2;

pub(crate) struct Shared {
    pub bucket: Bucket,
    pub config: Config,
    /// A reaper shares its process and its metrics with a compactor.
    pub is_reaper: bool,
    pub budget: Budget,
    pub database: Nonce,
    pub settings: Settings,
    pub caches: Arc<Caches>,
    pub cpu: CpuLoad,
    pub answers: Arc<AnswerBudget>,
    state: Mutex<State>,
    changed: Notify,
    /// There is something for the next segment.
    pub push_wanted: Notify,
    /// The snapshot in use should be looked at now.
    pub upkeep_wanted: Notify,
    pub digests: Semaphore,
    /// Held while the manifest is read for a status.
    pub status_refresh: tokio::sync::Mutex<()>,
}

/// Everything in here describes the same moment: the end of the tide in `header`.
pub(crate) struct State {
    pub header: Arc<Header>,
    pub layers: Layers,
    pub rows: RowCache,
    pub barrens: Barrens,
    /// Keys that start with a long run of dead rows, whose end is being looked for.
    pub wading: Option<KeyRange>,
    /// Absent while joining.
    pub own: Option<OwnLog>,
    /// The own log, from when a tide retires it until its waiting writes are seen to.
    pub retired: Option<OwnLog>,
    pub clock: StampClock,
    pub keys: RecentKeys,
    pub health: Health,
    /// The newest manifest seen, and when. It may be ahead of `header`, or behind `layers`.
    pub manifest: (Arc<Manifest>, Instant),
    pub overruled: u64,
    pub closing: bool,
}

impl Shared {
    pub fn new(
        bucket: Bucket,
        disk: Bucket,
        config: Config,
        manifest: Arc<Manifest>,
        is_reaper: bool,
    ) -> Self {
        let budget = Budget::of(config.memory);
        let caches = Arc::new(Caches::new(bucket.clone(), disk, &config, budget));
        Self {
            answers: AnswerBudget::new(config.answer_memory),
            bucket: bucket.clone(),
            config,
            is_reaper,
            budget,
            database: manifest.database,
            settings: manifest.settings,
            state: Mutex::new(State {
                header: manifest.header.clone(),
                layers: Layers::new(Snapshot::in_bucket(&manifest, &caches, None)),
                rows: RowCache::new(budget.rows),
                barrens: Barrens::default(),
                wading: None,
                own: None,
                retired: None,
                clock: StampClock::new(&manifest.header),
                keys: RecentKeys::default(),
                health: Health::new(),
                manifest: (manifest, Instant::now()),
                overruled: 0,
                closing: false,
            }),
            caches,
            cpu: CpuLoad::new(),
            changed: Notify::new(),
            push_wanted: Notify::new(),
            upkeep_wanted: Notify::new(),
            digests: Semaphore::new(DIGESTS),
            status_refresh: Default::default(),
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Tells whoever is in [`Self::wait`] that the state has changed.
    pub fn announce(&self) {
        self.changed.notify_waiters();
    }

    /// Waits until `check` has something to say about the state.
    pub async fn wait<T>(&self, mut check: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(result) = check(&mut self.lock()) {
                return result;
            }
            changed.await;
        }
    }

    /// As [`Self::wait`], giving up at `deadline`.
    pub async fn wait_until<T>(
        &self,
        deadline: Instant,
        check: impl FnMut(&mut State) -> Option<T>,
    ) -> Option<T> {
        tokio::time::timeout_at(deadline, self.wait(check)).await.ok()
    }

    /// Waits for a tide after `tide`, giving up at `deadline`.
    pub async fn next_tide(&self, tide: TideNo, deadline: Instant) -> Option<()> {
        self.wait_until(deadline, |state| (state.header.tide > tide).then_some(())).await
    }

    pub fn is_cut_off(&self, state: &mut State) -> bool {
        state.health.is_cut_off(self.bucket.last_read())
    }

    pub fn check_session(&self, call: &Call) -> Result<(), Error> {
        if call.session.is_some_and(|session| session.database != self.database) {
            let advice = "this session token is from another database; start a new session";
            return Err(Error::Invalid(advice.into()));
        }
        if call.session.is_some_and(|session| self.lock().header.conflicts_with(session.tide)) {
            let advice = "this session token names writes that the database no longer has, as \
                          after a restore; start a new session";
            return Err(Error::Invalid(advice.into()));
        }
        Ok(())
    }

    /// The token of a session that has been shown `version`.
    pub fn session_at(&self, version: &Version) -> Session {
        Session { database: self.database, tide: version.header.id(), plus: version.plus }
    }
}

impl State {
    /// What a read would reflect now.
    pub fn version(&self) -> Version {
        Version { header: self.header.clone(), plus: self.own.as_ref().and_then(OwnLog::shown) }
    }

    /// The own writes to the row `key` that reads show on top of the tides, if there are any.
    pub fn shown_layer(&self, key: &RowKey) -> Option<Row> {
        self.own.as_ref()?.shown_layer(key, self.header.tide)
    }

    /// As [`Self::shown_layer`], with the writes that are not saved yet.
    pub fn stamped_layer(&self, key: &RowKey) -> Option<Row> {
        self.own.as_ref()?.stamped_layer(key, self.header.tide)
    }

    /// Whether the replica has all that `session` has been shown.
    pub fn has_reached(&self, session: Option<Session>) -> bool {
        let Some(session) = session else { return true };
        let has = |position| self.has_saved(position);
        !self.header.rules_out(session.tide) && session.plus.is_none_or(has)
    }

    /// Whether reads show the segment at `position`, if there is one.
    pub fn has_saved(&self, position: Position) -> bool {
        self.header.vector.includes(position)
            || self.own.as_ref().is_some_and(|own| own.has_saved(position))
    }

    /// Forgets all but the own log, and goes on from `snapshot`, whose last tide has `header`.
    ///
    /// Nothing cached may stay. A row that was deleted in the tides skipped would come back, since
    /// its tombstone may be gone from the snapshot.
    pub fn start_over(&mut self, header: Arc<Header>, snapshot: Snapshot) {
        self.layers = Layers::new(snapshot);
        self.rows.clear();
        self.barrens = Barrens::default();
        self.move_to(header);
    }

    /// Makes `header` the present, and lets go of the own segments that it covers.
    pub fn move_to(&mut self, header: Arc<Header>) {
        if let Some(own) = self.own.take_if(|own| header.vector.is_retired(own.id())) {
            self.retired = Some(own);
        }
        if let Some(own) = &mut self.own {
            own.on_tide(&header);
        }
        self.clock.observe(&header);
        self.keys.advance_to(header.clock_ms);
        self.header = header;
    }
}
