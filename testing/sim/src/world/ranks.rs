//! Gives ranks to the writes of any workload, if the plan has them.

use tidemark_crdt::{Change, DEADLINE_FIELD, Op, Rank};

use super::World;

/// The registers of the random workloads. Others have checks of their own.
const FIELDS: [&str; 5] = ["a", "b", "position", "stock", DEADLINE_FIELD];

impl World {
    /// `ops`, with a rank on most sets. Without [`Plan::ranks`](crate::Plan), no random number is drawn.
    pub(super) fn with_ranks(&self, ops: Vec<Op>) -> Vec<Op> {
        let (rng, share, mut ranked) = (self.rng(), self.plan().ranks, Vec::new());
        for Op { row, change } in ops {
            let change = match change {
                Change::Set { field, value }
                    if share > 0.0 && FIELDS.contains(&&*field) && rng.chance(share) =>
                {
                    let unset =
                        Op { row: row.clone(), change: Change::Unset { field: field.clone() } };
                    let unset_at = rng.below(20);
                    ranked.extend((unset_at == 0).then(|| unset.clone()));
                    let set = Change::set(field, value, Some(self.any_rank()));
                    if unset_at == 1 {
                        ranked.push(Op { row, change: set });
                        ranked.push(unset);
                        continue;
                    }
                    set
                }
                other => other,
            };
            ranked.push(Op { row, change });
        }
        ranked
    }

    /// Mostly the second at which a sender that may be late has made its update, so many are equal.
    fn any_rank(&self) -> Rank {
        let (rng, now_s) = (self.rng(), (self.true_time_ms() / 1000) as Rank);
        match rng.below(40) {
            0 => rng.pick(&[Rank::MIN, -1, 0, Rank::MAX]),
            _ => now_s - rng.pick(&[0, 0, 1, 2, 5]),
        }
    }
}
