//! What a repair has to say.

use std::collections::BTreeSet;
use std::fmt;

use tidemark_bucket::Key;
use tidemark_bucket::format::Join;
use tidemark_crdt::{LogId, RowKey, Seq};

use crate::LostRange;
use crate::verify::Problem;

/// One piece of damage, and what can be done about it.
#[derive(Clone, Debug)]
pub struct Finding {
    /// The damage.
    pub problem: Problem,
    /// The plan.
    pub remedy: Remedy,
    /// Whether the plan was carried out.
    pub applied: bool,
}

/// What can be done about a damaged object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// End its log at the slot before it, and lose these writes.
    Retire(LostWrites),
    /// Make the tide again from the segments.
    Rebuild,
    /// Write the seal again.
    Reseal,
    /// Nothing needs to be done.
    Unneeded,
    /// It can be judged only once an earlier tide is mended.
    Later,
    /// Move what is left to a new database, and lose the rows with these keys.
    Salvage(Vec<LostRange>),
    /// Nothing can safely be done, for this reason.
    Incurable(&'static str),
}

/// What retiring a log early costs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostWrites {
    /// The log.
    pub log: LogId,
    /// Its replica.
    pub owner: Join,
    /// The first slot lost.
    pub first: Seq,
    /// The last slot lost.
    pub last: Seq,
    /// The lost slots that cannot be read. Nobody knows what they held.
    pub unreadable: Vec<Seq>,
    /// How many writes the other slots hold. They may depend on those before, so they go too.
    pub writes: usize,
    /// The rows that those writes change.
    pub rows: BTreeSet<RowKey>,
}

impl Finding {
    /// Whether the database still suffers from the damage.
    pub fn is_open(&self) -> bool {
        !self.applied && self.remedy != Remedy::Unneeded
    }

    /// Whether a repair that is allowed to act can end the damage.
    pub fn is_curable(&self) -> bool {
        matches!(self.remedy, Remedy::Retire(_) | Remedy::Rebuild | Remedy::Reseal)
    }
}

const MOVE: &str = "save all that is left with `tidemark export --skip-corrupt`, and import that \
                    into a new database";

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.problem)?;
        let action = if self.applied { "  Done: " } else { "  Plan: " };
        match &self.remedy {
            Remedy::Retire(lost) => {
                write!(f, "{lost}{action}retire log {} after slot {}.", lost.log, lost.first - 1)
            }
            Remedy::Rebuild => write!(f, "  Lost: nothing.\n{action}rebuild it from the segments."),
            Remedy::Reseal => write!(f, "  Lost: nothing.\n{action}write the seal again."),
            Remedy::Unneeded => write!(f, "  Lost: nothing. The sweeper will remove it."),
            Remedy::Later => write!(f, "  It can be judged only once the tides are mended."),
            Remedy::Salvage(lost) => {
                if lost.is_empty() {
                    writeln!(f, "  Lost: nothing yet, for all its blocks can be read.")?;
                }
                lost.iter().try_for_each(|range| writeln!(f, "  Lost: any rows {range}."))?;
                write!(
                    f,
                    "  A snapshot file cannot be mended in place. Put a good copy back, if the \
                     bucket keeps one. Otherwise restore from an export, or {MOVE}."
                )
            }
            Remedy::Incurable(why) if self.problem.key == Key::Manifest => write!(
                f,
                "  It cannot be mended: {why}. Put the same version back, if the bucket keeps a \
                 copy. Otherwise restore from an export."
            ),
            Remedy::Incurable(why) => write!(
                f,
                "  It cannot be mended: {why}. Put a good copy back, if the bucket keeps one. \
                 Otherwise {MOVE}; it will lack this tide and all after it."
            ),
        }
    }
}

impl fmt::Display for LostWrites {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { log, owner, first, last, unreadable, writes, rows } = self;
        let Join { name, region, .. } = owner;
        writeln!(f, "  Lost: slots {first} to {last} of log {log}, from {name} in {region}.")?;
        let unreadable: Vec<_> = unreadable.iter().map(Seq::to_string).collect();
        writeln!(f, "        Unreadable, with unknown writes: slot {}.", unreadable.join(", "))?;
        if !rows.is_empty() {
            writeln!(f, "        Readable: {writes} writes, which change these rows:")?;
        }
        rows.iter().try_for_each(|row| writeln!(f, "          {row:?}"))
    }
}
