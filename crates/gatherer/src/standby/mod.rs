//! Failover: a standby waits for the tides to stop, fences the old gatherer, and takes its place.
//!
//! It fences by sealing a log, as in CORFU and Delos. [`Standby::run`] has the steps:
//!
//! - `wait` finds the slot after the last tide free for longer than the
//!   [failure detector](crate::detector) allows, or finds an offer. Before it displaces a gatherer
//!   that is alive, `rehearsal` checks that this process would do better.
//! - `one_bucket` ends the old term and begins a new one, and explains why that is safe.
//! - The new [`Term`] gathers, starting from the last tide's header.
//!
//! Safety does not depend on time. A needless takeover only delays the tides.

mod one_bucket;
mod rehearsal;
mod wait;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tidemark_bucket::format::{Role, TideHeader};
use tidemark_bucket::{Bucket, Nonce};
use tidemark_log::Progress;
use tidemark_places::Places;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tracing::Instrument;

use self::wait::Watch;
use crate::Config;
use crate::detector::{Ending, FalseTakeovers, Fitness, Standing, StayOut};
use crate::joins::{JoinWatcher, watch_joins};
use crate::reader::Readers;
use crate::signals::count_false_takeover;
use crate::term::Term;

/// A process that is ready to gather.
pub(crate) struct Standby {
    pub places: Places,
    pub bucket: Bucket,
    /// How far this process's tide reader has got.
    pub progress: watch::Receiver<Progress>,
    pub config: Config,
    /// Whether this process is running a term.
    active: Arc<AtomicBool>,
    stay_out: StayOut,
    /// See [`Standing::jitter`]. It is drawn again for each attempt.
    jitter: f64,
}

/// What a standby has prepared for its term.
pub(crate) struct Takeover {
    /// Where the silent term ends. The seal goes in the next slot.
    pub after: Progress,
    /// The readers of the replicas' logs, if they were started early.
    pub readers: Option<Readers>,
    /// The false takeovers since a term last caught up.
    pub false_takeovers: FalseTakeovers,
    /// Whether the standby has waited as a replica.
    follows_long_silence: bool,
}

impl Standby {
    pub fn new(
        places: Places,
        progress: watch::Receiver<Progress>,
        config: Config,
        active: Arc<AtomicBool>,
    ) -> Self {
        let (bucket, stay_out) = (places.home().clone(), StayOut::default());
        Self { places, bucket, progress, config, active, stay_out, jitter: 0.0 }
    }

    /// Stands by and gathers in turn. If any step fails, the process stands by again.
    pub async fn run(mut self) {
        // The task that records a false takeover. Dropping a task stops it, so it is kept here.
        let mut _counting = None;
        let mut watch = Watch::default();
        loop {
            let Some(mut takeover) = self.wait_for_occasion(&mut watch).await else { continue };
            // Finding the join requests takes as long as sealing, so it starts now.
            let term = Nonce(self.bucket.env().random());
            let joins = watch_joins(&self.places, term, self.progress.clone());
            let fitness = Fitness::new(Instant::now());
            if !self.seal(&mut takeover, term).await {
                watch.not_begun = Some(term);
                continue;
            }
            let (ending, last_stored) = self.gather(term, takeover, joins, fitness).await;
            watch = Watch::default();
            if ending.has_failed {
                self.stay_out.begin();
            }
            if ending.is_false_takeover {
                let count = count_false_takeover(self.bucket.clone(), last_stored.caught_up);
                _counting = Some(self.bucket.env().spawn(count));
            }
        }
    }

    /// Runs `term`, which has begun, until it ends.
    async fn gather(
        &self,
        term: Nonce,
        takeover: Takeover,
        joins: JoinWatcher,
        fitness: Fitness,
    ) -> (Ending, Arc<TideHeader>) {
        // A replica that gathers may itself be waiting for a log. If the first tide does not admit
        // it, it must wait for a second drain, so it first waits briefly for the join requests.
        if !self.is_compactor() {
            timeout(self.bucket.round_trip(), joins.latest.clone().changed()).await.ok();
        }
        tracing::info!(%term, after_tide = takeover.after.header.tide, "gathering");
        metrics::counter!("tidemark_takeovers_total").increment(1);
        self.set_active(true);
        let span = tracing::info_span!("term", id = %term);
        let ended = Term::new(self, term, takeover, joins, fitness).run().instrument(span).await;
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

    /// See [`Standing::rank`].
    pub fn rank(&self) -> Role {
        self.standing().rank()
    }

    fn standing(&self) -> Standing {
        Standing {
            role: self.config.gatherer.role,
            stays_out: self.stay_out.is_in_force(),
            jitter: self.jitter,
            round_trip: self.bucket.round_trip(),
            are_reads_limited: self.bucket.limits_reads(),
            was_read_throttled: self.bucket.was_read_throttled(),
            has_read_trouble: self.bucket.has_read_trouble(),
        }
    }
}
