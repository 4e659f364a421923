//! The `tidemark` program: every role of a cluster, and the tools that go with them.
//!
//! The database itself lives in the other crates. This one gives it a command line and a socket:
//!
//! - [`commands`] has one module for each subcommand, and [`flags`] what they have in common.
//! - [`server`] is the lifecycle of a replica or a compactor. It serves the [`api`] over [`http`].
//! - [`logging`], [`telemetry`] and [`process`] set up what the commands run in.
//! - [`output`] prints without aborting.

#![deny(clippy::print_stdout, clippy::print_stderr)]

mod api;
mod bar;
mod commands;
mod flags;
mod logging;
mod negative_numbers;
mod output;
mod process;
mod server;
mod telemetry;
mod version;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;
use crate::logging::LogFlags;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DEV_HINT: &str = match cfg!(feature = "dev") {
    true => "New here? `tidemark dev` starts three regions on this machine.\n",
    false => "",
};

/// A database that lets distant regions write locally and meet only in an object store
#[derive(Debug, Parser)]
#[command(
    name = "tidemark",
    version = version::text(),
    max_term_width = 100,
    after_help = format!("{DEV_HINT}Every flag can also be set in the environment, as TIDEMARK_<FLAG>.")
)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logs: LogFlags,
}

fn main() -> ExitCode {
    // A server may be told to reload before it can catch that signal.
    process::hold_hangups();
    let words = Vec::from_iter(std::env::args_os());
    let Cli { command, logs } = negative_numbers::parse(&words).unwrap_or_else(|it| it.exit());
    if !matches!(command, Command::Replica(_) | Command::Compactor(_)) {
        process::release_hangups();
    }
    // The many processes of a trial would log their every step.
    logs.install(if matches!(command, Command::Check(_)) { "warn" } else { "info" });
    process::raise_open_file_limit();
    version::declare();
    #[cfg(feature = "dev")]
    commands::exit_with_parent();
    // For tests of `upgrade`, which need two versions of this program. See docs/format.md.
    // It gains nothing else, and was not measured. Off because an `upgrade` with it stops every
    // process that lacks it. Set it only in those tests. See journal/upgrade.md.
    if std::env::var_os("TIDEMARK_TEST_FEATURE").is_some() {
        tidemark_bucket::format::Features::understand_test_feature();
    }
    match command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            logs.report(&error);
            if commands::is_outcome_unknown(&error) || error.is::<tidemark_check::Inconclusive>() {
                return ExitCode::from(commands::OUTCOME_UNKNOWN);
            }
            ExitCode::FAILURE
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn every_flag_can_be_set_in_the_environment() {
        let cli = Cli::command();
        cli.clone().debug_assert();
        for command in cli.get_subcommands().chain([&cli]) {
            for flag in command.get_arguments() {
                let Some(long) = flag.get_long() else { continue };
                let expected = format!("TIDEMARK_{}", long.to_uppercase().replace('-', "_"));
                assert_eq!(flag.get_env(), Some(expected.as_ref()), "{}", command.get_name());
            }
        }
    }
}
