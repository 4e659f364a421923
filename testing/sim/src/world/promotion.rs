//! The operator's `places promote`.

use tidemark_admin::places::{Consent, Given, Promoted, promote};
use tidemark_crdt::TideNo;
use tidemark_replica::Pull;

use super::World;
use super::liveness::MAX_DIGEST_TIMEOUT;
use crate::oracle::{bail, ensure, expect_digest};
use crate::{Region, Violation};

impl World {
    /// Runs the real `places promote`. Dropping the future interrupts the command.
    pub async fn promote(
        &self,
        region: Region,
        accept_loss: bool,
    ) -> tidemark_admin::Result<Promoted> {
        tracing::info!(accept_loss, "{region:?} is promoted");
        self.context.oracle.mirrors.lock().expect_promotion_of(region);
        let ((process, link, home), context) = (self.start_operator(), self.context.clone());
        let env = process.env();
        let run = async move {
            let addresses = context.addresses();
            let given =
                Given::read(&addresses, |it| context.connect_to_url(&it.url, &process, &link));
            let (given, places) = (given.await?, context.places(home, &process, &link));
            let consent = Consent { accepts_loss: accept_loss, began_empty: true };
            promote(&places, &region.place(), &given, consent, &()).await
        };
        let result = env.spawn(Box::pin(run)).await;
        tracing::info!("the promotion ends with {result:?}");
        result
    }

    /// Replaces the compactors with new ones in `region`, and returns the world that has those.
    pub fn move_compactors(&self, region: Region) -> Self {
        let compactors = self.compactors.iter().map(|it| it.move_to(region)).collect();
        Self { compactors, ..self.clone() }
    }

    /// The region of the home.
    pub fn home(&self) -> Region {
        self.context.home().region
    }

    /// Whether a promotion has stopped the database, and is neither finished nor undone.
    pub fn is_stopped_for_promotion(&self) -> bool {
        self.context.oracle.lock().is_stopped_for_promotion()
    }

    /// Checks that the database which a forced promotion has made has just the rows of `tide`.
    pub async fn has_salvaged(&self, tide: TideNo) -> Result<(), Violation> {
        let Some(writes) = self.context.oracle.lock().writes_up_to(tide) else {
            bail!(Tides, "a promotion has taken tide {tide}, which never counted");
        };
        let expected = expect_digest(&self.context.oracle.lock(), &writes);
        let (newcomer, mut client) = (self.start_newcomer(self.home()).await?, self.client());
        client.timeout = MAX_DIGEST_TIMEOUT;
        let found = client.digest(&newcomer, Pull::Strong).await.map(|it| it.value);
        let is_equal = found.as_ref().is_ok_and(|it| *it == expected);
        ensure!(is_equal, Answer, "the new database has {found:?}, and tide {tide} {expected:?}");
        self.is_intact().await
    }
}
