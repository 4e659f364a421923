//! The `tidemark-speed` program. It starts a small cluster, calls it as users do, checks every
//! answer, and prints the times. `tidemark-lab bench` measures a whole fleet instead.

mod features;
mod rates;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Times Tidemark through the interfaces that users call.
#[derive(Parser)]
#[command(name = "tidemark-speed", version)]
enum Command {
    /// Time one call of each feature through each interface, on small and large inputs.
    Features(features::Options),
    /// The process that `features` embeds a replica in.
    #[command(hide = true)]
    Embedded(features::embedded::Options),
    /// Saturate one replica through the Rust library, and print its rates of reads and writes.
    Rates(rates::Options),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    tidemark_lab::cluster::raise_open_file_limit();
    match Command::parse() {
        Command::Features(options) => features::run(&options).await,
        Command::Embedded(options) => features::embedded::run(options).await,
        Command::Rates(options) => rates::run(&options).await,
    }
}
