//! Failover: a standby waits for the tides to stop, fences the old gatherer, and takes its place.
//!
//! It fences by sealing a log, as in CORFU and Delos. [`Standby::run`] has the steps:
//!
//! - `wait` finds the slot after the last tide free for longer than the
//!   [failure detector](crate::detector) allows, or finds an offer. Before it displaces a gatherer
//!   that is alive, `rehearsal` checks that this process would do better.
//! - In a quorum, `turn` lets one replica at a time go on, and `latecomer` saves one that has just come a
//!   second wait.
//! - `one_bucket` or `quorum` ends the old term and begins a new one, and explains why that is safe.
//!   `moves` joins the two when the places have changed. `lost_tides` first looks for the cuts of
//!   tides that the bucket has lost.
//! - The new [`Term`] gathers, starting from the last tide's header.
//!
//! Safety does not depend on the timeouts. A needless takeover only delays the tides.

mod latecomer;
mod lost_region;
mod lost_tides;
mod moves;
mod one_bucket;
mod quorum;
mod rehearsal;
mod turn;
mod wait;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::format::{Cuts, Role, TideHeader, TideId};
use tidemark_bucket::{Bucket, Error, Nonce, Priority, Task};
use tidemark_log::Progress;
use tidemark_places::{Kind, Place, Places, Quorum};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tracing::Instrument;

use self::moves::NextTerm;
pub(crate) use self::rehearsal::can_upload;
use self::wait::Watch;
use crate::Config;
use crate::clock::{OwnClocks, SteadyTime};
use crate::detector::{Distance, Ending, FalseTakeovers, Fitness, Standing, StayOut};
use crate::joins::{Requests, watch_joins};
use crate::reader::Readers;
use crate::signals::count_false_takeover;
use crate::term::Term;

/// A process that is ready to gather.
#[derive(Clone)]
pub(crate) struct Standby {
    /// The places as seen from the process's region.
    in_region: Places,
    /// The same, fixed at the list of the term that this process runs, or would begin now.
    pub places: Places,
    /// The client of the nearest of those that serves it, and whether that is not its own.
    pub bucket: Bucket,
    pub is_displaced: bool,
    /// How far this process's tide reader has got.
    pub progress: watch::Receiver<Progress>,
    pub config: Config,
    /// It begins with the process, so that a term knows of a jump that came before it.
    pub steady_time: Arc<Mutex<SteadyTime>>,
    /// Whether this process is running a term.
    active: Arc<AtomicBool>,
    stay_out: StayOut,
    distance: Distance,
    pub next_term: Arc<NextTerm>,
    /// The free slot at which this process has last tried to end a quorum's term.
    last_attempt: Arc<Mutex<Option<TideId>>>,
    /// See [`Standing::handed_over`].
    handed_over: Option<Nonce>,
    /// See [`Standing::jitter`]. It is drawn again for each attempt.
    jitter: f64,
    /// See [`Standing::is_overdue`].
    is_overdue: bool,
}

/// What a standby has prepared for its term.
pub(crate) struct Takeover {
    pub end: End,
    /// The readers of the replicas' logs, if they were started early.
    pub readers: Option<Readers>,
    /// The false takeovers since a term last caught up.
    pub false_takeovers: FalseTakeovers,
    /// Whether the standby has waited as a replica.
    follows_long_silence: bool,
    /// Present if tides are sent ahead. They are of no use if the end moves, and the term then gets this id.
    other_id: Option<Nonce>,
}

/// Why a term has ended, with its last stored tide and its cuts.
type Ended = (Ending, Arc<TideHeader>, Cuts);

/// Where the silent term ends, as far as is known.
pub(crate) struct End {
    /// The seal goes in the slot after this.
    pub after: Progress,
    prepared: quorum::Prepared,
    /// Whether the seals have met a further tide.
    has_moved: bool,
}

impl End {
    fn at(after: Progress) -> Self {
        Self { after, prepared: quorum::Prepared::default(), has_moved: false }
    }
}

impl Standby {
    pub fn new(
        places: Places,
        progress: watch::Receiver<Progress>,
        config: Config,
        active: Arc<AtomicBool>,
    ) -> Self {
        let (bucket, stay_out) = (places.home().clone(), StayOut::default());
        let steady_time = SteadyTime::new(OwnClocks::now(&bucket), bucket.env().timer());
        Self {
            steady_time: Arc::new(Mutex::new(steady_time)),
            in_region: places.clone(),
            places,
            bucket,
            is_displaced: false,
            progress,
            config,
            active,
            stay_out,
            distance: Distance::default(),
            next_term: Arc::default(),
            last_attempt: Arc::default(),
            handed_over: None,
            jitter: 0.0,
            is_overdue: false,
        }
    }

    /// Stands by and gathers in turn. If any step fails, the process stands by again.
    pub async fn run(mut self) {
        // The task that records a false takeover. Dropping a task stops it, so it is kept here.
        let mut _counting = None;
        let (mut watch, mut next) = (Watch::default(), None);
        loop {
            let takeover = match next.take() {
                None => self.wait_for_occasion(&mut watch).await,
                next => next,
            };
            let Some(takeover) = takeover else { continue };
            self.choose_places();
            let (term, requests, (ending, last_stored, cuts)) = match self.take_over(takeover).await
            {
                Ok(ended) => ended,
                Err(term) => {
                    watch.not_begun = Some(term);
                    continue;
                }
            };
            self.handed_over = requests.borrow().handover.then_some(term);
            watch = Watch::default();
            let promise = self.next_term.take();
            if ending.goes_on {
                let last = Progress::after(last_stored.clone(), self.progress.borrow().send_timing);
                let prepared = quorum::Prepared::after_own_term(promise, ending.is_idle);
                let end = End { prepared, ..End::at(Progress { term, cuts, ..last }) };
                next = Some(Takeover::without_waiting(end));
            }
            if ending.has_failed {
                self.stay_out.begin();
            }
            if ending.is_false_takeover {
                let count = count_false_takeover(
                    self.places.clone(),
                    self.bucket.clone(),
                    last_stored.caught_up,
                    ending.has_given_up,
                );
                _counting = Some(self.bucket.env().spawn(count));
            }
        }
    }

    /// Ends the old term, and runs a new one until that ends too. Returns its id, which is an error if it
    /// has not begun.
    async fn take_over(
        &self,
        mut takeover: Takeover,
    ) -> Result<(Nonce, watch::Receiver<Requests>, Ended), Nonce> {
        let term = Nonce(self.bucket.env().random());
        // Finding the join requests takes as long as sealing, so it starts now.
        let watch_joins = |term| watch_joins(&self.places, term, self.progress.clone());
        let (joins, fitness) = (watch_joins(term), Fitness::new(Instant::now()));
        let mut requests = joins.latest.clone();
        let (term, gatherer, _publishing) = if let Some(guess) = self.guess(term, &mut takeover) {
            let mut ahead = Term::new(self, term, guess, joins, fitness);
            let publishing = ahead.run_ahead(self.begin(&mut takeover, term)).await.ok_or(term)?;
            match takeover.other_id.filter(|_| takeover.end.has_moved) {
                None => (term, ahead, publishing),
                Some(other) => {
                    let (joins, fitness) = (watch_joins(other), Fitness::new(Instant::now()));
                    requests = joins.latest.clone();
                    (other, Term::new(self, other, takeover, joins, fitness), publishing)
                }
            }
        } else {
            let publishing = self.begin(&mut takeover, term).await.ok_or(term)?;
            // A replica that gathers may itself be waiting for a log. If the first tide does not admit
            // it, it must wait for a second drain, so it first waits briefly for the join requests.
            if !self.is_compactor() {
                timeout(self.bucket.round_trip(), joins.latest.clone().changed()).await.ok();
            }
            (term, Term::new(self, term, takeover, joins, fitness), publishing)
        };
        Ok((term, requests, self.gather(term, gatherer).await))
    }

    fn choose_places(&mut self) {
        self.places = self.in_region.fixed();
        let serving = self.places.quorum().map(Quorum::nearest_for_gathering);
        self.is_displaced = serving.is_some_and(|it| it.index() != self.places.own_index());
        self.bucket = serving.map_or(self.places.home(), Place::bucket).clone();
    }

    /// Returns where the silent term ends, or `None` if it must not be sealed now.
    async fn find_end(&self, at: Progress) -> Option<End> {
        let old = self.places.of_term(at.term, &at.header)?;
        let find = async {
            match old.quorum() {
                Some(quorum) => self.find_end_in_quorum(quorum, at.clone()).await,
                None => self.at_home(old.clone()).find_end_in_bucket(at.clone()).await.map(End::at),
            }
        };
        let (end, holders) = futures::join!(find, lost_tides::find_later_cuts(&old, &at));
        let end = end?;
        let may_seal = Box::pin(lost_tides::may_seal(&old, &end.after, &holders)).await;
        may_seal.inspect_err(report_failure).ok()?.then_some(end)
    }

    /// Fences the old gatherer. Returns `None` unless `term` may begin, and otherwise any work that
    /// must go on during that term.
    async fn begin(&self, takeover: &mut Takeover, term: Nonce) -> Option<Option<Task<()>>> {
        let Some(quorum) = self.places.quorum() else {
            return self.begin_in_bucket(takeover, term).await;
        };
        let old = self.places.of_term(takeover.end.after.term, &takeover.end.after.header)?;
        if old.quorum().is_none() {
            self.leave_home(old.clone(), takeover).await?;
        }
        let old = old.quorum().unwrap_or(quorum);
        let begun = self.begin_in_quorum(quorum, old, takeover, term).await;
        begun.inspect_err(report_failure).ok()?.map(Some)
    }

    /// Runs `term`, which has begun, until it ends.
    async fn gather(&self, term: Nonce, gatherer: Term<'_>) -> Ended {
        let home = self.places.quorum().map(|quorum| quorum.own().name());
        tracing::info!(%term, home, after_tide = gatherer.first_tide - 1, "gathering");
        metrics::counter!("tidemark_takeovers_total").increment(1);
        self.set_active(true);
        // A compactor keeps the marks at all times.
        let _keeping_marks = (!self.is_compactor()).then(|| self.in_region.keep_marks());
        let span = tracing::info_span!("term", id = %term);
        let ended = tokio::select! {
            biased;
            ended = gatherer.run().instrument(span) => ended,
            never = self.run_move_preparation(term) => match never {},
        };
        self.set_active(false);
        tracing::info!(%term, why = ended.0.why, "no longer gathering");
        ended
    }

    fn set_active(&self, active: bool) {
        self.active.store(active, Ordering::Relaxed);
        metrics::gauge!("tidemark_gathering").set(f64::from(active));
    }

    fn is_compactor(&self) -> bool {
        self.config.gatherer.role == Role::Compactor
    }

    /// This process's [`Distance`]. In a quorum each has a place near it, and this is zero.
    pub fn distance(&self) -> Duration {
        match self.places.quorum() {
            None => self.distance.note(self.bucket.min_rtt()),
            Some(_) => Duration::ZERO,
        }
    }

    /// See [`Standing::rank`].
    pub fn rank(&self) -> Role {
        self.standing().rank()
    }

    fn standing(&self) -> Standing {
        Standing {
            role: self.config.gatherer.role,
            stays_out: self.stay_out.is_in_force(),
            handed_over: self.handed_over,
            jitter: self.jitter,
            is_overdue: self.is_overdue,
            home: self.places.own_index(),
            is_displaced: self.is_displaced,
            is_in_quorum: self.places.quorum().is_some(),
            majority_round_trip: self.places.quorum().map_or(Duration::ZERO, |quorum| {
                quorum.nearest(Kind::TideWrite)[quorum.majority() - 1].distance()
            }),
            key_wait: self.places.deciding_places().map(Bucket::key_wait).max().unwrap_or_default(),
            round_trip: self.bucket.round_trip(),
            distance: self.distance(),
            recent_distance: self.bucket.min_rtt(),
            are_checks_limited: self.bucket.limits(Priority::Check),
            has_read_trouble: self.bucket.has_read_trouble(),
        }
    }
}

fn report_failure(error: &Error) {
    error.raise_alarm();
    tracing::warn!(%error, "cannot take over");
}
