//! Counting the places that a quorum can lose, for `tidemark_spare_places` and the console.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::Task;
use tidemark_bucket::format::Manifest;
use tidemark_history::pin;
use tidemark_places::Places;
use tokio::time::{sleep, timeout};

const INTERVAL: Duration = Duration::from_secs(2);
/// Only the pins that are new since the last count have to be read in this time.
const PINS_TIMEOUT: Duration = Duration::from_secs(30);

/// Counts again and again. It holds the pins, so that the history's files count too.
#[derive(Default)]
pub struct SparePlaces {
    pins: Vec<Arc<Manifest>>,
}

impl SparePlaces {
    /// How many of `places` can be lost now. Waits until they are a quorum.
    pub async fn count(&mut self, places: &Places) -> usize {
        let quorum = places.until_quorum().await;
        let (known, _) = places.home().known_manifest().expect("it has named the quorum");
        let held = timeout(PINS_TIMEOUT, pin::hold_all(places, &known.history)).await;
        let Ok(Ok(pins)) = held else { return 0 };
        self.pins = pins;
        let spare = quorum.spare_places().await;
        // Some objects may still be in only one of the new places.
        if places.leaving().is_some() { 0 } else { spare }
    }
}

/// Keeps `tidemark_spare_places` up to date, until the task is dropped.
pub(crate) fn report_spare_places(places: Places) -> Task<()> {
    let gauge = |mode| metrics::gauge!("tidemark_spare_places", "mode" => mode);
    gauge(if places.quorum().is_some() { "quorum" } else { "home" }).set(0);
    places.env().clone().spawn(async move {
        let mut spare = SparePlaces::default();
        loop {
            let count = spare.count(&places).await;
            gauge("quorum").set(count as f64);
            sleep(INTERVAL).await;
        }
    })
}
