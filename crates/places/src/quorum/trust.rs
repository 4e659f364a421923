//! Which places' answers may be part of a tide's proof (rule Q30 in `docs/protocol.md`).
//!
//! A place that has gone back has lost its seals, and takes the tides of a gatherer that was replaced.
//! A check after each answer would add a round trip to every tide. So a reader checks the marks of
//! `continuity` in the background, and trusts a place for a short time after each check.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};

use super::marks::Marks;
use super::{Place, Quorum};

/// What the checks have shown of one place.
#[derive(Default)]
pub(super) struct Trust {
    /// When the last check was sent.
    asked: Option<Instant>,
    /// The latest time that passed checks cover without a gap.
    period: Option<RangeInclusive<Instant>>,
}

impl Trust {
    /// Notes that a check which was `sent` has `passed` now, or failed.
    fn note(&mut self, sent: Instant, passed: bool) {
        let (now, until) = (Instant::now(), sent + Quorum::TRUSTED_FOR);
        let running = self.period.take().filter(|it| it.contains(&now));
        self.period =
            passed.then(|| running.map_or(now..=until, |it| *it.start()..=until.max(*it.end())));
    }
}

impl Place {
    /// Whether the place has been trusted ever since a request was `sent`.
    pub fn is_trusted_since(&self, sent: Instant) -> bool {
        let period = self.trust().lock().period.clone();
        period.is_some_and(|it| it.contains(&sent) && it.contains(&Instant::now()))
    }
}

impl Quorum {
    /// No place is expected to take a seal, go back, and take that slot's tide within this time.
    pub const TRUSTED_FOR: Duration = Duration::from_secs(3);

    /// Checks the places in the background, if that is due.
    pub fn renew_trust(&self) {
        let (sent, quorum) = (Instant::now(), self.clone());
        let is_due = |it: &Place| {
            it.trust().lock().asked.is_none_or(|at| sent - at >= Self::TRUSTED_FOR / 2)
        };
        if self.places().iter().any(is_due) {
            self.places().iter().for_each(|it| it.trust().lock().asked = Some(sent));
            self.env().spawn_detached(async move {
                timeout(Self::TRUSTED_FOR, quorum.check_trust(sent)).await.ok();
            });
        }
    }

    /// Judges the places as soon as two have answered, and again with the third.
    async fn check_trust(&self, sent: Instant) {
        let reads = self.places().iter().map(|it| Marks::read(it.clone()));
        let (mut reads, mut all) = (FuturesUnordered::from_iter(reads), Vec::new());
        while let Some(read) = reads.next().await {
            all.extend(read);
            if all.len() >= self.majority() {
                for marks in &all {
                    marks.place().trust().lock().note(sent, marks.is_sound());
                }
            }
        }
    }
}
