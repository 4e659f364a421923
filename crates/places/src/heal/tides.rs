//! Sweeps the early tides of one mirror, by the same rules as the home's.
//!
//! No tide is copied to a mirror that lacks it: its readers ask the home, and the next snapshot
//! replaces it.

use tidemark_bucket::{Listed, Prefix, Result};
use tokio::time::sleep;

use super::{Epoch, Healer};

impl Healer {
    pub(super) async fn run_tide_sweeps(&self, epoch: &impl Epoch) {
        loop {
            sleep(self.listing_interval()).await;
            if self.root().is_some() {
                self.report("sweep the tides of", self.sweep_tides(epoch).await);
            }
        }
    }

    async fn sweep_tides(&self, epoch: &impl Epoch) -> Result<()> {
        let bucket = self.mirror.bucket()?;
        let mut listing = bucket.listing(Prefix::Tides);
        while let Some(page) = listing.next_page().await? {
            // A mirror has no seals, so an object of a seal's size is a truncated tide.
            let tides = page.into_iter().map(|it| Listed { size: u64::MAX, ..it });
            bucket.delete(&epoch.garbage_among(tides.collect()).await?).await?;
        }
        Ok(())
    }
}
