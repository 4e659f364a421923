//! Asking every other place before a database is used (rule M12 in `docs/protocol.md`).

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidemark_bucket::format::{Manifest, PlaceInfo};
use tidemark_bucket::{Bucket, Error, Result};
use tokio::time::timeout;

use super::{Baseline, Objection};
use crate::Root;

/// For a command that would go on without a place, one that has not answered in this time is gone.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A start waits only this long, since a replica must be ready within 10 s while a place hangs.
pub(super) const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);

/// What some places have said about a [`Baseline`].
#[derive(Default)]
pub struct Survey {
    /// What speaks against using the database.
    pub objections: Vec<Objection>,
    /// The places that have failed, or have not answered in time.
    pub(crate) unheard: Vec<PlaceInfo>,
    /// The newest manifest of a quorum that they have.
    pub(super) quorum: Option<Arc<Manifest>>,
}

impl Baseline<'_> {
    /// Compares the baseline with each of `others` that answers. `connect` makes their clients.
    pub async fn survey(
        &self,
        others: &[PlaceInfo],
        connect: impl Fn(&PlaceInfo) -> Result<Bucket>,
    ) -> Survey {
        let ask = |place: &PlaceInfo| {
            let (place, client) = (place.clone(), connect(place));
            timeout(SURVEY_TIMEOUT, async move {
                let client = client?;
                let root = Root::read(&client).await?;
                let root = Box::pin(root.or_foreign_copy(&client, self.manifest.database)).await?;
                Result::<_>::Ok((self.compare(&place, &client, &root).await?, root))
            })
        };
        let answers = join_all(Vec::from_iter(others.iter().map(ask))).await;
        let mut survey = Survey::default();
        for (place, answer) in others.iter().zip(answers) {
            let (objection, root) = match answer.map(|it| it.map_err(Error::at_first_contact)) {
                Ok(Ok(answer)) => answer,
                // A replica needs access to no mirror but its own, so it does not ask again.
                Ok(Err(Error::Misconfigured(_))) => continue,
                Ok(Err(_)) | Err(_) => {
                    survey.unheard.push(place.clone());
                    continue;
                }
            };
            survey.objections.extend(objection);
            if let Root::Home(found) = root
                && found.database == self.manifest.database
                && found.places.is_quorum()
                && found.rank() > survey.quorum.as_deref().unwrap_or(self.manifest).rank()
            {
                survey.quorum = Some(found.into());
            }
        }
        survey
    }
}
