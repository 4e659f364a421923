//! The metric that says which places are silent.

use std::time::Duration;

use tidemark_bucket::Task;
use tidemark_bucket::format::PlaceList;
use tokio::time::sleep;

use super::{Place, Quorum};
use crate::Places;

const SILENCE_INTERVAL: Duration = Duration::from_secs(1);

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

    /// The quorum, once the places are one.
    pub async fn until_quorum(&self) -> &Quorum {
        self.home().until_places(PlaceList::is_quorum).await;
        self.quorum().expect("these places follow the manifest")
    }
}
