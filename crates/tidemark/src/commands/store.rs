//! `tidemark store`

use anyhow::Result;

use crate::process;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: tidemark_devstore::Config,
}

impl Args {
    pub fn run(self) -> Result<()> {
        // The store starts threads of its own, and this one only waits for a signal.
        process::run(1, async {
            // It has nothing to reload, but may be sent SIGHUP together with the other servers.
            let _ignored = process::hangups()?;
            Ok(tidemark_devstore::serve(self.config, process::shutdown_signal()?).await?)
        })
    }
}
