//! The metrics that say which places are silent, and whether one more can be lost.

use std::time::Duration;

use tidemark_bucket::format::PlaceList;
use tidemark_bucket::{ObjectKey, Task};
use tokio::time::sleep;

use super::{Kind, Place, Quorum};
use crate::Places;

const SILENCE_INTERVAL: Duration = Duration::from_secs(1);
const SPARE_PLACES_INTERVAL: Duration = Duration::from_secs(2);

impl Places {
    /// Keeps `tidemark_place_silent` up to date while the places are a quorum, until the task is
    /// dropped. This sends no request.
    pub fn report_silence(&self) -> Task<()> {
        let places = self.clone();
        let report = |place: &Place, is_silent: bool| {
            let name = place.name().to_owned();
            metrics::gauge!("tidemark_place_silent", "place" => name).set(f64::from(is_silent));
        };
        self.env().spawn(async move {
            loop {
                let quorum = places.until_quorum().await;
                quorum.places().iter().for_each(|place| report(place, place.is_silent_for_any()));
                sleep(SILENCE_INTERVAL).await;
                if quorum.version() != places.version() {
                    quorum.places().iter().for_each(|place| report(place, false));
                }
            }
        })
    }

    /// Does the same for `tidemark_spare_places`, and asks each place for its manifest for that.
    pub fn report_spare_places(&self) -> Task<()> {
        let gauge = |mode| metrics::gauge!("tidemark_spare_places", "mode" => mode);
        gauge(if self.quorum().is_some() { "quorum" } else { "home" }).set(0);
        let places = self.clone();
        self.env().spawn(async move {
            loop {
                let spare = places.until_quorum().await.spare_places().await;
                // Some objects may still be in only one of the new places.
                gauge("quorum").set(if places.leaving().is_some() { 0.0 } else { spare as f64 });
                sleep(SPARE_PLACES_INTERVAL).await;
            }
        })
    }

    async fn until_quorum(&self) -> &Quorum {
        self.home().until_places(PlaceList::is_quorum).await;
        self.quorum().expect("these places follow the manifest")
    }
}

impl Quorum {
    /// How many places beyond a majority have a manifest, have not gone back, take writes, and are
    /// silent for no kind of request.
    pub async fn spare_places(&self) -> usize {
        let head = |place: Place| async move { place.bucket().head(ObjectKey::Manifest).await };
        let asked = futures::try_join!(self.ask_all(Kind::Read, head), self.unfit_places());
        let Ok((sizes, unfit)) = asked else { return 0 };
        let is_sound = |&(index, size): &(usize, &Option<u64>)| {
            size.is_some()
                && !unfit.contains_key(&index)
                && !self.places()[index].is_silent_for_any()
        };
        sizes.iter().filter(is_sound).count().saturating_sub(Self::MAJORITY)
    }
}
