//! The findings of a repair, and their text for the operator.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::JoinRequest;
use tidemark_crdt::{LogId, RowKey, Seq, TideNo};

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
    /// End the object's log at the slot before it, and lose these writes.
    Retire(LostWrites),
    /// Nothing is left to do, but nothing shows whether these writes were kept.
    Unknown(LostWrites),
    /// Put empty segments in place of missing or corrupt ones, and lose the writes that those held.
    Skip {
        /// The log of the segments.
        log: LogId,
        /// The replica that owns the log.
        owner: JoinRequest,
        /// The slots of the segments.
        slots: RangeInclusive<Seq>,
    },
    /// Rewrite segments of a lost history as if they had seen only the tides that still exist.
    Restamp {
        /// The log of the segments.
        log: LogId,
        /// The slots of the segments.
        slots: RangeInclusive<Seq>,
        /// How many writes the segments hold.
        writes: usize,
        /// The last tide that both histories are known to have.
        tide: TideNo,
        /// The rows that may change.
        rows: BTreeSet<RowKey>,
    },
    /// Put a copy of the manifest back.
    RestoreManifest {
        /// The copy's generation.
        generation: u64,
        /// False if there is a newer copy, which is damaged or lacks a file.
        is_newest: bool,
    },
    /// The same, and give up the second history that has begun on an older manifest.
    ResumeFirstHistory {
        /// The copy's generation.
        generation: u64,
        /// False if there is a newer copy, which is damaged or lacks a file.
        is_newest: bool,
        /// The rows that the second history has written.
        rows: BTreeSet<RowKey>,
    },
    /// Store the manifest's copy again.
    CopyManifest,
    /// Put the tide's copy back.
    RestoreTide,
    /// Store the copy of a tide or of a seal again.
    CopyTide,
    /// Store a segment again from the next one, which carries it.
    RestoreSegment,
    /// Store a copy of a snapshot file again from an intact one.
    RestoreFile,
    /// Give one place of a quorum what the others show that it should have.
    RestoreInPlace,
    /// Let a place that has gone back count again, since no majority is left without it.
    TrustPlace,
    /// Give up some tides, and begin a new term in their place.
    Truncate {
        /// The last tide that is kept.
        after: TideNo,
        /// The last tide that is given up.
        last: TideNo,
        /// The proposals that those tides may have accepted. They are not gathered again.
        proposals: usize,
        /// The rows that may change.
        rows: BTreeSet<RowKey>,
        /// Whether segments of those tides may be gone, so that other rows may change too.
        lacks_segments: bool,
        /// Whether intact tides are among them, and only a cut is missing. The remedy then needs
        /// [`Consent::EndHistory`](super::Consent::EndHistory).
        lacks_only_cuts: bool,
    },
    /// Delete what is left of a lost history.
    Discard {
        /// How many objects.
        objects: usize,
        /// The writes in those objects, all from logs that this history never admitted.
        writes: usize,
        /// The rows that are written in those objects.
        rows: BTreeSet<RowKey>,
        /// Whether a manifest's copy or mark is among them. The rows of its snapshot are not named.
        has_snapshot: bool,
        /// The logs whose marks are among them, each with its last saved slot if the mark is intact.
        marks: Vec<(LogId, Option<Seq>)>,
    },
    /// Make the tide again from its segments and its cut, and so the lost ones that follow it.
    Rebuild,
    /// Write the seal again.
    Reseal,
    /// Nothing needs to be done.
    Unneeded,
    /// A running process has repaired the object meanwhile.
    AlreadyRepaired,
    /// The remedy cannot be applied now, for this reason.
    Blocked(&'static str),
    /// A remedy can be chosen only once an earlier tide is repaired.
    Later,
    /// This remedy will be needed, unless an earlier tide turns out to include the segment.
    AtRisk(Box<Remedy>),
    /// Move what is left to a new database, and lose the rows with these keys.
    Salvage(Vec<LostRange>),
    /// Nothing can safely be done, for this reason.
    Unrepairable(&'static str),
    /// No copy is intact of a file that only the history or a named snapshot needs.
    HistoryIsLost,
}

/// What retiring a log early costs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostWrites {
    /// The log.
    pub log: LogId,
    /// The replica that owns the log.
    pub owner: JoinRequest,
    /// The first slot lost.
    pub first: Seq,
    /// The last slot lost.
    pub last: Seq,
    /// The lost slots that cannot be read. Nobody knows what they held.
    pub unreadable: Vec<RangeInclusive<Seq>>,
    /// How many writes the other slots hold. They may depend on those before, so they go too.
    pub writes: usize,
    /// The rows that those writes change.
    pub rows: BTreeSet<RowKey>,
}

impl LostWrites {
    /// The writes in `slots`, of which nothing has been read.
    pub(super) fn in_slots(log: LogId, owner: JoinRequest, slots: RangeInclusive<Seq>) -> Self {
        let (first, last) = slots.into_inner();
        Self { log, owner, first, last, unreadable: Vec::new(), writes: 0, rows: BTreeSet::new() }
    }
}

impl Remedy {
    /// Whether to apply the remedy gives up writes, or their order.
    pub fn loses_anything(&self) -> bool {
        use Remedy::{Discard, Restamp, RestoreManifest, Retire, Skip, Truncate};
        matches!(
            self,
            Retire(_)
                | Self::Unknown(_)
                | Self::TrustPlace
                | Self::ResumeFirstHistory { .. }
                | Skip { .. }
                | Restamp { .. }
                | Truncate { .. }
                | Discard { .. }
                | RestoreManifest { is_newest: false, .. }
        )
    }
}

impl Finding {
    /// Whether the database still has the damage.
    pub fn is_open(&self) -> bool {
        !self.applied && !matches!(self.remedy, Remedy::Unneeded | Remedy::AlreadyRepaired)
    }

    /// Whether a repair that is allowed to act can end the damage.
    pub fn is_repairable(&self) -> bool {
        self.is_open()
            && !matches!(
                self.remedy,
                Remedy::Later
                    | Remedy::AtRisk(_)
                    | Remedy::Salvage(_)
                    | Remedy::Unrepairable(_)
                    | Remedy::HistoryIsLost
            )
    }
}

const SEGMENTS_ARE_GONE: &str = "  Lost: unknown writes, in any number, whose segments are swept or \
                                 lost. Their rows cannot be named. Prefer a backup, if you have one.\n";
const CUTS_ARE_GONE: &str = "  Intact tides follow, but the lost ones cannot be made again: their cuts \
                             are lost too, or they are from before the upgrade. Put them back if the \
                             bucket keeps old versions. To give up the intact ones instead, add \
                             --end-history.\n";
const SNAPSHOT_IS_GIVEN_UP: &str =
    "  Lost: any unknown writes that only the snapshot of that history has.\n";
const NEWER_SNAPSHOT: &str = "any unknown writes that only a newer snapshot has, whose copy of the \
                              manifest cannot be used. There are none unless later tides have been swept";
const EXPORT_ADVICE: &str = "save all that is left with `tidemark export --skip-corrupt`, and \
                             import that into a new database";

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.problem)?;
        self.describe(&self.remedy, f)
    }
}

impl Finding {
    fn describe(&self, remedy: &Remedy, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let action = if self.applied { "  Done: " } else { "  Plan: " };
        match remedy {
            Remedy::Unknown(lost) => write!(
                f,
                "  Lost: perhaps {lost}  The log has changed meanwhile, and nothing shows whether these \
                 writes were kept. Read the rows before you make any of them again."
            ),
            Remedy::Retire(lost) => {
                write!(
                    f,
                    "  Lost: {lost}{action}retire log {} after slot {}.",
                    lost.log,
                    lost.first - 1
                )
            }
            Remedy::Skip { log, owner: JoinRequest { name, region, .. }, slots } => {
                let slots = Slots(slots);
                writeln!(
                    f,
                    "  Lost: the unknown writes in {slots} of log {log}, from {name} in {region}."
                )?;
                write!(
                    f,
                    "{action}put empty segments there, so that the later writes are gathered."
                )
            }
            Remedy::Restamp { log, slots, writes, tide, rows } => write!(
                f,
                "  Lost: the order between the {writes} writes in {} of log {log} and the writes of \
                 other logs after tide {tide}. A delete among either now wins over the other.\n\
                 {}{action}rewrite those segments as if they had seen only tide {tide}, and seal the log.",
                Slots(slots),
                Rows(rows)
            ),
            Remedy::RestoreManifest { generation, is_newest } => {
                let lost = if *is_newest { "nothing" } else { NEWER_SNAPSHOT };
                write!(
                    f,
                    "  Lost: {lost}.\n{action}put back the manifest's copy, of generation {generation}."
                )
            }
            Remedy::ResumeFirstHistory { generation, is_newest, rows } => {
                if !is_newest {
                    writeln!(f, "  Lost: {NEWER_SNAPSHOT}.")?;
                }
                write!(
                    f,
                    "  Lost: the writes of a second history, which began on the older manifest.\n{}  \
                     Every replica and compactor must be stopped first, and none may be only paused.\n\
                     {action}put back the manifest's copy, of generation {generation}.",
                    Rows(rows)
                )
            }
            Remedy::CopyManifest => {
                write!(f, "  Lost: nothing.\n{action}store it again from the manifest.")
            }
            Remedy::RestoreTide => write!(f, "  Lost: nothing.\n{action}put its copy back."),
            Remedy::CopyTide => {
                write!(f, "  Lost: nothing.\n{action}store it again from the original.")
            }
            Remedy::RestoreSegment => {
                write!(f, "  Lost: nothing.\n{action}store it again from the next segment.")
            }
            Remedy::RestoreFile => {
                write!(f, "  Lost: nothing.\n{action}store it again from an intact copy.")
            }
            Remedy::TrustPlace => write!(
                f,
                "  Lost: any recent writes that this place has lost, and no place that answers has.\n\
                 {action}refill it from those."
            ),
            Remedy::RestoreInPlace => write!(f, "  Lost: nothing.\n{action}store it there again."),
            Remedy::Truncate { after, last, proposals, rows, lacks_segments, lacks_only_cuts } => {
                write!(
                    f,
                    "  Lost: tides {} to {last}. Their writes are gathered again where the segments \
                 still exist, but lose their order across logs. Up to {proposals} keyed writes that \
                 were saved in log 0 are lost; it is safe to send them again.\n{}{}{}  \
                 Every replica and compactor must be stopped first, and none may be only paused.\n\
                 {action}begin a new term after tide {after}, and delete the later tides.",
                    after + 1,
                    if *lacks_segments { SEGMENTS_ARE_GONE } else { "" },
                    Rows(rows),
                    if *lacks_only_cuts { CUTS_ARE_GONE } else { "" },
                )
            }
            Remedy::Discard { objects, writes, rows, has_snapshot, marks } => {
                if *has_snapshot {
                    f.write_str(SNAPSHOT_IS_GIVEN_UP)?;
                }
                for (log, saved) in marks {
                    let slots = match *saved {
                        Some(saved) => Slots(&(1..=saved)).to_string(),
                        None => "an unknown number of slots".to_owned(),
                    };
                    writeln!(
                        f,
                        "  Lost: {slots} of log {log}, saved only in that history. The writes of any \
                         that are gone cannot be named."
                    )?;
                }
                match (writes, rows.len()) {
                    (0, 0) if *has_snapshot || !marks.is_empty() => {}
                    (0, 0) => writeln!(f, "  Lost: nothing.")?,
                    _ => write!(
                        f,
                        "  Lost: the writes that only that history has, among them {writes} of \
                         logs that only it had admitted.\n{}",
                        Rows(rows)
                    )?,
                }
                write!(f, "{action}delete the objects of that history, {objects} in all.")
            }
            Remedy::AlreadyRepaired => {
                write!(f, "  Lost: nothing. A running process has repaired it.")
            }
            Remedy::Blocked(why) => write!(f, "  Not repaired: {why}. Then run the repair again."),
            Remedy::Rebuild => write!(
                f,
                "  Lost: nothing.\n{action}rebuild it, and the lost tides right after it, from their segments and cuts."
            ),
            Remedy::Reseal => write!(f, "  Lost: nothing.\n{action}write the seal again."),
            Remedy::Unneeded => write!(f, "  Lost: nothing. The sweeper will remove it."),
            Remedy::Later => write!(f, "  It can be judged only once the tides are repaired."),
            Remedy::AtRisk(remedy) => {
                writeln!(f, "  Unless the tides include it once they are repaired:")?;
                self.describe(remedy, f)
            }
            Remedy::Salvage(lost) => {
                if lost.is_empty() {
                    writeln!(f, "  Lost: nothing yet, since all its blocks can be read.")?;
                }
                lost.iter().try_for_each(|range| writeln!(f, "  Lost: {range}."))?;
                write!(
                    f,
                    "  No copy is any better, so it cannot be repaired in place. Put a good copy back, if the \
                     bucket keeps one. Otherwise take the rows from a replica that holds them all, \
                     as the runbook describes. Failing that, restore a backup, or {EXPORT_ADVICE}."
                )
            }
            Remedy::HistoryIsLost => write!(
                f,
                "  No copy of it is intact. The live rows do not need it, but some earlier versions \
                 do. To give those up, drop the snapshots that cannot be exported, or set `history` \
                 to 0 and back."
            ),
            Remedy::Unrepairable(why) if self.problem.key == ObjectKey::Manifest => write!(
                f,
                "  It cannot be repaired: {why}. Put the same version back, if the bucket keeps a \
                 copy. Otherwise restore from an export."
            ),
            Remedy::Unrepairable(why) => write!(
                f,
                "  It cannot be repaired: {why}. Put a good copy back, if the bucket keeps one. \
                 Otherwise {EXPORT_ADVICE}; it will lack this tide and all after it."
            ),
        }
    }
}

impl fmt::Display for LostWrites {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { log, owner, first, last, unreadable, writes, rows } = self;
        let JoinRequest { name, region, .. } = owner;
        writeln!(f, "slots {first} to {last} of log {log}, from {name} in {region}.")?;
        let unreadable: Vec<_> = unreadable.iter().map(|run| Slots(run).to_string()).collect();
        if !unreadable.is_empty() {
            writeln!(f, "        Unreadable, with unknown writes: {}.", unreadable.join(", "))?;
        }
        if !rows.is_empty() {
            writeln!(f, "        Readable: {writes} writes, which change these rows:")?;
        }
        rows.iter().try_for_each(|row| writeln!(f, "          {row:?}"))
    }
}

/// Whole lines, or nothing.
struct Rows<'a>(&'a BTreeSet<RowKey>);

impl fmt::Display for Rows<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.0.is_empty() {
            writeln!(f, "        These rows may differ from what was saved:")?;
        }
        self.0.iter().try_for_each(|row| writeln!(f, "          {row:?}"))
    }
}

struct Slots<'a>(&'a RangeInclusive<Seq>);

impl fmt::Display for Slots<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.0.start(), self.0.end()) {
            (first, last) if first == last => write!(f, "slot {first}"),
            (first, last) => write!(f, "slots {first} to {last}"),
        }
    }
}
