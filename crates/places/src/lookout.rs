//! Learning from another place what the home does not say: that the database has become a quorum
//! (rule Q24 in `docs/protocol.md`), or that this process should not have started or should
//! not go on (rule M12).
//!
//! By now the home may be the one place that is lost or rolled back.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use tidemark_bucket::Error;
use tidemark_bucket::format::Role;
use tokio::time::{sleep, timeout};

use crate::{Baseline, MayBeSilent, Mirror, Objection, Places, Root};

/// The mirrors are asked this often, while the home has answered no read for as long.
const INTERVAL: Duration = Duration::from_secs(2);
/// A place that did not answer at the start is asked again after at most this long.
const MAX_UNHEARD_INTERVAL: Duration = Duration::from_secs(30);

impl Places {
    /// Watches the other places, until they are a quorum and each has answered once. A compactor also
    /// closes a former home.
    pub async fn look_out_for_quorum(self, role: Role) {
        let closing =
            OptionFuture::from((role == Role::Compactor).then(|| self.close_former_home()));
        futures::join!(self.ask_mirrors(role), self.ask_unheard(), closing);
    }

    /// Halts the process if a place that did not answer at its start objects later.
    async fn ask_unheard(&self) {
        let (mut unheard, mut interval) = (self.unheard.lock().clone(), INTERVAL);
        while !unheard.is_empty()
            && let Some((manifest, _)) = self.home().known_manifest()
        {
            unheard.retain(|place| manifest.places.iter().any(|it| it == place));
            let baseline = Baseline { bucket: self.home(), manifest: &manifest };
            let survey =
                baseline.survey(&unheard, &MayBeSilent::All, |place| self.connect(place)).await;
            if let Some(objection) = survey.objections.first() {
                return self.home().halt_if_fatal(&Error::Incompatible(objection.to_string()));
            }
            unheard = survey.unheard;
            sleep(interval).await;
            interval = MAX_UNHEARD_INTERVAL.min(2 * interval);
        }
    }

    /// Asks the mirrors at the start, and whenever the home is silent. Returns once the places are a
    /// quorum. At the start a replica asks only its own.
    async fn ask_mirrors(&self, role: Role) {
        let mut asked = match role {
            Role::Compactor => self.mirrors().to_vec(),
            Role::Replica => Vec::from_iter(self.local_mirror()),
        };
        while self.quorum().is_none() {
            let reads = Vec::from_iter(asked.drain(..).map(|mirror| self.learn_from(mirror)));
            timeout(INTERVAL, join_all(reads)).await.ok();
            sleep(INTERVAL).await;
            if self.home().last_read().is_none_or(|at| at.elapsed() >= INTERVAL) {
                asked = self.mirrors().to_vec();
            }
        }
    }

    async fn learn_from(&self, mirror: Arc<Mirror>) -> Option<()> {
        let Root::Home(found) = Root::read(mirror.bucket().ok()?).await.ok()? else { return None };
        let (known, _) = self.home().known_manifest()?;
        if found.database != known.database && found.places.home.as_ref() == Some(mirror.info()) {
            let objection = Objection::Taken(mirror.info().clone());
            self.home().halt_if_fatal(&Error::Incompatible(objection.to_string()));
        }
        let is_ours = found.database == known.database && found.places.is_quorum();
        is_ours.then(|| self.home().learn_manifest(&found.into()).ok())?
    }
}
