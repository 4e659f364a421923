//! `tidemark completions`

use std::io::Write;

use anyhow::{Context, Result};
use clap::CommandFactory;
use clap_complete::Shell;

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  source <(tidemark completions bash)
  tidemark completions zsh > ~/.zfunc/_tidemark
  tidemark completions fish > ~/.config/fish/completions/tidemark.fish")]
pub struct Args {
    /// The shell that will load them
    shell: Shell,
}

impl Args {
    pub fn run(self) -> Result<()> {
        // Into memory first, because the generator panics if it cannot write.
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut crate::Cli::command(), "tidemark", &mut script);
        std::io::stdout().write_all(&script).context("cannot print the completions")
    }
}
