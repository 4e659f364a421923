//! Taking turns in a quorum. Hundreds of replicas may find the same silence, and its cause may be an
//! overloaded store. So a replica seals and uploads nothing until it has won the promise.
//!
//! The others let the winner finish. They wait while it sends heartbeats, and longer by as much as
//! the store holds up their own PUTs. That is measured again and again, so no wait outlasts the
//! overload.

use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, future};
use tidemark_bucket::format::TideId;
use tidemark_bucket::{Nonce, Task, UploadWatch};
use tidemark_log::Progress;
use tidemark_places::{Place, Promise, Quorum, Votes, majority};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::Standby;
use super::rehearsal::rehearse_tide;
use super::wait::REPLICA_POLL_INTERVAL;
use crate::signals::{SignalReader, UploadAllowance, send_upload_heartbeats};

/// A healthy store takes up to this much longer for a small PUT than its shortest round trip.
const USUAL_PUT_TIME: Duration = Duration::from_millis(150);
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// A lost request must not delay the next measurement, so they overlap.
const MAX_MEASUREMENTS_AT_ONCE: usize = 5;
/// A new term needs up to this many PUTs in turn until it shows a tide, and a takeover twice as many.
const PUTS_UNTIL_TIDE: f64 = 3.0;
/// Most takeovers are over by then, and send no heartbeat.
const FIRST_HEARTBEAT_AFTER: Duration = Duration::from_millis(700);

/// Keeps measuring for how long the store holds up a PUT to two places.
pub(super) struct PutDelay {
    /// The latest result, and when its PUTs were sent.
    latest: watch::Receiver<Option<(Instant, Duration)>>,
    _measuring: Task<()>,
}

impl PutDelay {
    pub fn start(quorum: &Quorum) -> Self {
        let ((sender, latest), places) = (watch::channel(None), quorum.places().to_vec());
        let measuring = async move {
            let later = stream::repeat(MEASUREMENT_INTERVAL).then(sleep);
            let results = stream::iter([()]).chain(later).map(|()| measure(&places));
            let keep = |new| {
                sender.send_modify(|it| *it = Some(new).max(*it));
                future::ready(())
            };
            results.buffer_unordered(MAX_MEASUREMENTS_AT_ONCE).for_each(keep).await;
        };
        Self { latest, _measuring: quorum.env().spawn(measuring) }
    }

    async fn get(&mut self) -> Duration {
        let latest = self.latest.wait_for(Option::is_some).await.ok().and_then(|it| *it);
        latest.map_or(Duration::ZERO, |(_, delay)| delay)
    }
}

async fn measure(places: &[Place]) -> (Instant, Duration) {
    let (sent, mut puts) = (Instant::now(), FuturesUnordered::new());
    for place in places {
        puts.push(async move { (rehearse_tide(place.bucket()).await, place.distance()) });
    }
    let (mut answered, mut delay) = (0, Duration::ZERO);
    while answered < majority(places.len())
        && let Some((result, distance)) = puts.next().await
    {
        answered += usize::from(result.is_ok());
        delay = sent.elapsed().saturating_sub(distance + USUAL_PUT_TIME);
    }
    (sent, delay)
}

impl Standby {
    /// Returns the promise for ending the `silent` term, and the task of [`Self::start_heartbeats`].
    /// Returns `None` if that term has gone on or ended, or the votes cannot be reached.
    pub(super) async fn win_promise<'a>(
        &'a self,
        silent: &Progress,
        signals: &mut SignalReader<'a>,
        mut put_delay: PutDelay,
        upload: usize,
    ) -> Option<(Promise, Task<()>)> {
        let bid = self.bid(self.places.quorum()?, silent.term);
        loop {
            let turn = self.wait_for_turn(bid.priority, signals, &mut put_delay);
            let (votes, delay) = tokio::select! {
                biased;
                () = self.wait_until_filled(silent) => return None,
                turn = turn => turn?,
            };
            // The wait for the last place's promise can alone outlast the rivals' patience.
            let mut heartbeats = None;
            let on_turn = || {
                self.begin_fence(silent.term, &silent.header);
                heartbeats = Some(self.start_heartbeats(silent.term, upload));
            };
            let promised = bid.promise_now(votes, delay, on_turn).await;
            let promise = promised.inspect_err(super::report_failure).ok()?;
            if promise.is_some() || !bid.is_still_open() {
                return promise.zip(heartbeats);
            }
        }
    }

    /// Returns the votes and the delay of PUTs, once the gatherer and any rival have had their time.
    async fn wait_for_turn<'a>(
        &'a self,
        priority: u8,
        signals: &mut SignalReader<'a>,
        put_delay: &mut PutDelay,
    ) -> Option<(Votes, Duration)> {
        let quorum = self.places.quorum()?;
        let mut read_in = quorum.nearest_for_gathering();
        signals.read_in(read_in.bucket());
        loop {
            let (votes, delay, ()) =
                futures::join!(quorum.read_votes(), put_delay.get(), signals.poll());
            let votes = votes.inspect_err(super::report_failure).ok()?;
            // A place that lacks the rival's promise may not get its heartbeats either.
            let reached = quorum.reached_by_rival(&votes, read_in);
            if std::mem::replace(&mut read_in, reached).index() != reached.index() {
                signals.read_in(reached.bucket());
                continue;
            }
            let extra = delay.mul_f64(PUTS_UNTIL_TIDE * (1.0 + self.jitter));
            let for_rival = quorum.rival_deadline(&votes, priority).map(|it| it + 2 * extra);
            let for_gatherer = signals.deadline() + extra;
            let left = for_rival.map_or(for_gatherer, |it| it.max(for_gatherer)) - Instant::now();
            if left.is_zero() {
                return Some((votes, delay));
            }
            sleep(left.min(REPLICA_POLL_INTERVAL)).await;
        }
    }

    /// Shows the other standbys that this one is ending the term `old`, and has to `upload` so many
    /// bytes for that. A standby that keeps failing must not hold them up, so it does this only once
    /// for each slot.
    pub(super) fn start_heartbeats(&self, old: Nonce, upload: usize) -> Task<()> {
        let free = TideId { term: old, tide: self.progress.borrow().header.tide + 1 };
        let (places, allowance) = (self.places.clone(), UploadAllowance::for_takeover(upload));
        // A replica's rivals may have time to read only one, and take that to count from this time.
        let silence = self.progress.borrow().silence.filter(|_| !self.is_compactor());
        let last_attempt = self.last_attempt.clone();
        self.bucket.env().spawn(async move {
            sleep(FIRST_HEARTBEAT_AFTER).await;
            if last_attempt.lock().replace(free) != Some(free) {
                let since = silence.map_or_else(Instant::now, |(first, _)| first);
                send_upload_heartbeats(places, free, since, UploadWatch::default(), allowance)
                    .await;
            }
        })
    }
}
