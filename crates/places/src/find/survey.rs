//! Asking every other place before a database is used (rule M12 in `docs/protocol.md`).

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_bucket::format::{Manifest, PlaceInfo};
use tidemark_bucket::{Address, Bucket, Error, Result};
use tokio::time::{Instant, timeout};

use super::{Baseline, Objection};
use crate::Root;

/// For a command that would go on without a place, one that has not answered in this time is gone.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A place that may be silent gets only this long, since a replica must be ready within 10 s while
/// it hangs.
pub(super) const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
/// Any other gets this long, so that a slow mirror does not prevent every start.
const REQUIRED_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

/// The mirrors without whose answer a process or command goes on. Any other might have been promoted
/// by force, and the home would not show that.
#[derive(Clone, Debug)]
pub enum MayBeSilent {
    /// An operator vouches for the mirrors with these names.
    Named(Vec<String>),
    /// Nothing will be saved in the database.
    All,
}

impl MayBeSilent {
    /// Every mirror must answer.
    pub const NONE: Self = Self::Named(Vec::new());

    fn includes(&self, place: &PlaceInfo) -> bool {
        match self {
            Self::Named(names) => names.contains(&place.name),
            Self::All => true,
        }
    }
}

/// The time that is left to a place before it counts as silent. Only its own requests use that up, and
/// not those to the home.
pub(super) struct Allowance {
    limit: Duration,
    left: Mutex<Duration>,
}

impl Allowance {
    fn new(limit: Duration) -> Self {
        Self { limit, left: limit.into() }
    }

    /// That of a place which must answer.
    pub fn required() -> Self {
        Self::new(REQUIRED_ANSWER_TIMEOUT)
    }

    /// Runs `request`, and fails if the time is up first.
    pub async fn spend<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let (left, began) = (*self.left.lock(), Instant::now());
        let answer = timeout(left, request).await;
        *self.left.lock() = left.saturating_sub(began.elapsed());
        answer.unwrap_or_else(|_| Err(Error::Unreachable(format!("no answer in {:?}", self.limit))))
    }

    /// Gives the whole time again, since the place has much to tell.
    pub fn renew(&self) {
        *self.left.lock() = self.limit;
    }
}

/// What some places have said about a [`Baseline`].
#[derive(Default)]
pub struct Survey {
    /// What speaks against using the database.
    pub objections: Vec<Objection>,
    /// The places that may be silent, and have failed or have not answered in time.
    pub(crate) unheard: Vec<PlaceInfo>,
    /// The newest manifest of a quorum that they have.
    pub(super) quorum: Option<Arc<Manifest>>,
}

impl Baseline<'_> {
    /// Compares the baseline with each of `others`. `connect` makes their clients.
    pub async fn survey(
        &self,
        others: &[PlaceInfo],
        may_be_silent: &MayBeSilent,
        connect: impl Fn(&PlaceInfo) -> Result<Bucket>,
    ) -> Survey {
        // A quorum must start while any one place is down.
        let is_required =
            |place: &PlaceInfo| !self.manifest.places.is_quorum() && !may_be_silent.includes(place);
        let ask = |place: &PlaceInfo| {
            let limit = if is_required(place) { REQUIRED_ANSWER_TIMEOUT } else { SURVEY_TIMEOUT };
            let answer = self.ask(place.clone(), connect(place), Allowance::new(limit));
            async move { answer.await.map_err(Error::at_first_contact) }
        };
        let answers = join_all(Vec::from_iter(others.iter().map(ask))).await;
        let mut survey = Survey::default();
        let mut silent = Vec::new();
        for (place, answer) in others.iter().zip(answers) {
            let (objection, root) = match answer {
                Ok(answer) => answer,
                Err(why) => {
                    silent.push((place.clone(), why));
                    continue;
                }
            };
            survey.objections.extend(objection);
            if root.database().is_none()
                && is_required(place)
                && Address::from(place).inherits_endpoint()
            {
                survey.objections.push(Objection::Empty(place.clone()));
            }
            if let Root::Home(found) = root
                && found.database == self.manifest.database
                && found.places.is_quorum()
                && found.rank() > survey.quorum.as_deref().unwrap_or(self.manifest).rank()
            {
                survey.quorum = Some(found.into());
            }
        }
        for (place, why) in silent {
            match is_required(&place) {
                true => survey.objections.push(Objection::Silent(place, why)),
                false => survey.unheard.push(place),
            }
        }
        survey
    }

    async fn ask(
        &self,
        place: PlaceInfo,
        client: Result<Bucket>,
        allowance: Allowance,
    ) -> Result<(Option<Objection>, Root)> {
        let (client, ours) = (client?, self.manifest.database);
        let read = async { Root::read(&client).await?.or_foreign_copy(&client, ours).await };
        let root = allowance.spend(Box::pin(read)).await?;
        // A gateway's page looks like a damaged manifest.
        if let Root::Unreadable(_, why) = &root
            && !allowance.spend(client.stored_databases()).await?.iter().eq([&ours])
        {
            return Err(Error::Unreachable(why.to_string()));
        }
        Ok((self.compare_within(&place, &client, &root, &allowance).await?, root))
    }
}
