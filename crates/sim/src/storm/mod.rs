//! The random story: clients write and read while anything may break, and then everything heals.
//!
//! Each seed draws only a few kinds of fault. That finds more than drawing from all of them every
//! time, since a fault that is always present hides the paths that it cuts short.

mod clocks;
mod faults;
mod keyed;
mod loss;
mod restore;
mod slow;
mod workload;

use std::time::Duration;

use tokio::time::sleep;
use tracing::Level;

pub use self::slow::large_write;
pub use self::workload::Workload;
use crate::{Broken, Dice, Failure, Node, Plan, Promise, Report, RequestKind, World, simulate};

/// Under load, this long after the last fault, a write must again be shown everywhere so soon.
const RECOVERS_IN: Duration = Duration::from_secs(10);
const FLOWS_IN: Duration = Duration::from_secs(3);
/// A watch may have to move to another replica before it hears of the last changes.
const WATCH_CATCHES_UP_IN: Duration = Duration::from_secs(10);

/// What a storm draws from. Every kind has the faults of the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Crashes, freezes, cuts, damage, and requests that land late or twice.
    Faults,
    /// Lognormal latency, throttling, little bandwidth, slow CPUs and large writes.
    Slow,
    /// The bucket loses objects.
    Loss,
    /// The bucket is rolled back, or emptied and initialised again.
    Restore,
    /// Any of the machines' clocks are wrong, or the store's, or both. In half, rows expire.
    Clocks,
    /// Most writes have a key, and are sent many times. In half of these storms, rows expire.
    Keyed,
    /// Such writes, in a storm of one of the four kinds above that.
    KeyedMixed,
}

impl Kind {
    /// Runs the storm of this kind that `seed` picks.
    pub fn run(self, seed: u64, level: Level) -> Report {
        let dice = Dice::new(!seed);
        self.run_with(seed, Plan::any(&dice), dice, level)
    }

    fn run_with(self, seed: u64, plan: Plan, dice: Dice, level: Level) -> Report {
        match self {
            Self::Keyed => {
                let plan = Plan { expire: dice.chance(0.5), ..keyed::plan(plan, &dice) };
                simulate(seed, plan, level, story)
            }
            Self::KeyedMixed => {
                let kind = dice.pick(&[Self::Slow, Self::Loss, Self::Restore, Self::Clocks]);
                kind.run_with(seed, keyed::plan(plan, &dice), dice, level)
            }
            Self::Faults => simulate(seed, plan, level, story),
            Self::Slow => simulate(seed, slow::plan(plan, &dice), level, slow::story),
            Self::Loss => simulate(seed, plan, level, loss::story),
            Self::Restore => simulate(seed, plan, level, restore::story),
            Self::Clocks => simulate(seed, clocks::plan(plan, &dice), level, clocks::story),
        }
    }
}

/// Runs the storm of [`Kind::Faults`] that `seed` picks.
pub fn storm(seed: u64, level: Level) -> Report {
    Kind::Faults.run(seed, level)
}

async fn story(world: &World) -> Result<(), Broken> {
    let dice = world.dice();
    let workload = Workload::any(dice);
    tracing::info!("{workload:?}");
    let watcher = world.watcher(workload.any_prefix(dice));
    let clients = workload.start(world);
    let faults = world.spawn(faults::rage(world.clone(), faults::Omit::Nothing));
    sleep(dice.millis(6_000..=24_000)).await;
    drop(faults);

    heal(world);
    // Recovery needs only GET and PUT.
    if dice.chance(0.2) {
        world.fail_requests(RequestKind::List, Failure::any(dice));
        world.fail_requests(RequestKind::Delete, Failure::any(dice));
    }
    if dice.chance(0.25) {
        sleep(RECOVERS_IN).await;
        world.flows_within(FLOWS_IN).await?;
    }
    drop(clients);
    world.converge().await?;
    world.answers_every_key().await?;
    world.within(WATCH_CATCHES_UP_IN, Promise::Watch, || watcher.is_current()).await?;
    world.serve_all_requests();
    world.sweep().await
}

/// Ends every fault, and leaves all, some or none of the compactors running.
fn heal(world: &World) {
    match world.dice().below(4) {
        0 => world.compactors.iter().for_each(Node::kill),
        1 => {}
        _ => world.compactors.iter().for_each(Node::start),
    }
    world.heal();
}
