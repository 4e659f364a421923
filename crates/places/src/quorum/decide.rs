//! When something is *absent* (rules Q2 and Q32 in `docs/protocol.md`). Every such conclusion is drawn
//! from answers that have passed through [`Quorum::ask_for_absence`] or [`Quorum::confirm_sound`].
//!
//! If all places say so, one of them may have forgotten. If only a majority does, the place that is left
//! out may be the last that has it. So each of the majority must pass a check that follows its answer.

use futures::future::pending;
use tidemark_bucket::format::Writer;
use tidemark_bucket::{Error, Result};

use super::{Answers, Kind, Place, Quorum, Subset};

/// What a caller will do with an absence. That decides when a place may be left out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Nothing yet: it prepares a later request, which decides. It waits as for [`Self::Decide`], and
    /// sends no check.
    Prepare,
    /// The same, but it leaves any silent place out. The caller must ask that one again.
    Glance,
    /// It cannot wait for a slow place, and a later request will hear that. Any silent one is left out.
    Observe,
    /// It acts on the absence. Only a place that is down (rule Q2d) is left out, since a slow one may have what
    /// another has forgotten without a trace.
    Decide,
    /// It also ends the log or term of this writer, which is first fenced in the other places.
    End(Writer),
}

impl Quorum {
    /// As [`Self::ask_until`]. If the answers do not `suffice`, what they lack is absent.
    pub async fn ask_for_absence<T, F>(
        &self,
        kind: Kind,
        purpose: Purpose,
        request: impl Fn(Place) -> F,
        suffice: impl Fn(&Answers<T>) -> bool,
    ) -> Result<Answers<T>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (mut answers, mut rest) =
            self.ask_with_rest(kind, Subset::ALL, &request, &suffice).await?;
        let Some(index) = answers.unheard().filter(|_| !suffice(&answers)) else {
            rest.finish(drop);
            return Ok(answers);
        };
        let (last, heard) = (&self.places()[index], answers.heard());
        let is_awaited = !matches!(purpose, Purpose::Observe | Purpose::Glance);
        let last_answer = async {
            if is_awaited && let Some(answer) = rest.answer_unless_down(last, &request).await {
                return answer;
            }
            let Some(Ok(answer)) = rest.answer().await else { return pending().await };
            answer
        };
        let is_confirmed = async {
            match purpose {
                Purpose::Prepare | Purpose::Glance => return Ok(()),
                Purpose::Observe | Purpose::Decide => {}
                Purpose::End(writer) => self.fence(heard, writer).await?,
            }
            self.confirm_sound(heard).await
        };
        let mut outcome = tokio::select! {
            biased;
            answer = Box::pin(last_answer) => Ok(Some(answer)),
            confirmed = Box::pin(is_confirmed) => confirmed.map(|()| None),
        };
        // The place may be down only now, or have returned during the checks.
        if is_awaited
            && !matches!(outcome, Ok(Some(_)))
            && let Some(answer) = Box::pin(rest.answer_unless_down(last, &request)).await
        {
            outcome = Ok(Some(answer));
        }
        match outcome {
            Ok(Some(answer)) => answers.replace(index, answer),
            Ok(None) => {}
            Err(why) => {
                rest.ask(last, &request);
                let answer = rest.answer().await.and_then(Result::ok);
                answers.replace(index, answer.ok_or_else(|| cannot_do_without(last, why))?);
            }
        }
        rest.finish(drop);
        Ok(answers)
    }
}

fn cannot_do_without(place: &Place, why: Error) -> Error {
    let (Error::Unreachable(why), name) = (&why, place.name()) else { return why };
    Error::Unreachable(format!(
        "{why}, and {name} does not answer; if {name} is lost for good, run \
         `tidemark repair --accept-loss`"
    ))
}
