//! When the answers of two places may show that something is absent (rules Q2 and Q27 in
//! `docs/protocol.md`).
//!
//! The third place may be the only one that still has it. So it is left out only if it is *down*, and
//! not just slow, and if neither of the two can be seen to have gone back.

use std::time::Duration;

use futures::future::OptionFuture;
use tidemark_bucket::Result;
use tokio::time::{Instant, sleep_until};

use super::last_check::CHECK_TTL;
use super::place::DOWN_AFTER;
use super::{Answers, Kind, Place, Quorum, Subset};

impl Quorum {
    /// As [`Self::ask_until`], for a caller that acts on an absence if the answers do not `suffice`.
    pub async fn ask_to_decide<T, F>(
        &self,
        kind: Kind,
        request: impl Fn(Place) -> F,
        suffice: impl Fn(&Answers<T>) -> bool,
    ) -> Result<Answers<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let began = Instant::now();
        self.check_early(kind);
        let (mut answers, mut rest) =
            self.ask_with_rest(kind, Subset::ALL, &request, &suffice).await?;
        if let Some(index) = answers.unheard().filter(|_| !suffice(&answers)) {
            let last = &self.places()[index];
            // Rivals would outbid a promise that waited. The votes were read with that patience.
            let waits = kind != Kind::Promise;
            let slow_answer = async {
                tokio::select! {
                    biased;
                    () = until_down(last, kind, began) => None,
                    answer = rest.answer_of(last, &request) => answer.ok(),
                }
            };
            let slow_answer = OptionFuture::from(waits.then_some(slow_answer));
            // A strong read relies on the end of a log at once, so that check must follow the answers.
            let max_age = if kind == Kind::SegmentRead { Duration::ZERO } else { CHECK_TTL };
            let (answer, checked) = futures::join!(slow_answer, self.check_within(index, max_age));
            match (answer.flatten(), checked) {
                (Some(answer), _) => answers.replace(index, answer),
                (None, Ok(())) => {}
                (None, Err(why)) => {
                    answers.replace(index, rest.answer_of(last, &request).await.or(Err(why))?);
                }
            }
        }
        rest.finish(drop);
        Ok(answers)
    }
}

/// Returns once `place` counts as down, for a request of this `kind` that `began` at that time.
async fn until_down(place: &Place, kind: Kind, began: Instant) {
    // A pause of this process must not use up the wait.
    let limit = (began + DOWN_AFTER).max(Instant::now() + DOWN_AFTER / 4);
    loop {
        let down_at = place.down_at(kind).map_or(limit, |at| at.min(limit));
        if down_at <= Instant::now() {
            return;
        }
        sleep_until(down_at).await;
    }
}
