//! Reporting the writes that a delete has overruled, for the replicas that no longer can. No I/O.
//!
//! A replica reports its own writes when it applies the delete. So the gatherer remembers a few bytes
//! of each write until the floor of its log shows that no such report is still to come. Once a log is
//! retired, the gatherer reports what its last floor does not cover. The replica may have reported
//! some of that too, just before it stopped.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidemark_bucket::format::TideHeader;
use tidemark_bucket::sst::KeyHash;
use tidemark_crdt::{Change, Delete, LogId, Past, Position, Row, RowKey, Seq, TideNo, Write};

/// The bytes for writes, and the same again for deletes.
const MAX_MEMORY: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct OverruledWrites {
    /// The writes of each live log, oldest first.
    live: BTreeMap<LogId, VecDeque<Written>>,
    live_memory: usize,
    /// By row, the operations of retired logs that a delete can still overrule, oldest first.
    orphans: BTreeMap<KeyHash, Vec<Orphan>>,
    /// The newest tide of any of those.
    last_orphan: TideNo,
    /// The deletes above the tidemark, oldest first.
    deletes: VecDeque<(RowKey, Delete)>,
    deletes_memory: usize,
    /// Each tide that has moved the tidemark, with its tidemark.
    tidemarks: VecDeque<(TideNo, TideNo)>,
}

struct Written {
    tide: TideNo,
    seq: Seq,
    /// See [`Write::position`].
    position: Position,
    past: Past,
    needs_rows: bool,
    /// Each row that it changes, with the number of its operations.
    rows: Box<[(KeyHash, u32)]>,
}

struct Orphan {
    write: Arc<Written>,
    ops: u32,
    /// The last tide that its replica is known to have applied.
    floor: TideNo,
}

impl OverruledWrites {
    /// Takes the `writes` of the tide with `header`, which follows `before`. Logs each write of a
    /// retired log that is now known to be overruled, and returns how many operations those have.
    pub fn note_tide(
        &mut self,
        before: &TideHeader,
        header: &TideHeader,
        writes: &[(LogId, Arc<Write>)],
    ) -> u64 {
        let mut count = 0;
        if self.adopt_retired(before, header) {
            count += self.deletes.iter().map(|it| report(&mut self.orphans, it)).sum::<u64>();
        }
        for (log, write) in writes {
            self.remember(header.tide, *log, write);
            for delete in deletes_of(header.tide, *log, write) {
                count += report(&mut self.orphans, &delete);
                // The earliest deletes are those that had not seen a dead replica's last writes.
                if self.deletes_memory < MAX_MEMORY {
                    self.deletes_memory += memory_of(&delete);
                    self.deletes.push_back(delete);
                }
            }
        }
        self.forget(header);
        count
    }

    fn remember(&mut self, tide: TideNo, log: LogId, write: &Write) {
        let of_rows = write.ops.chunk_by(|a, b| a.row == b.row);
        let changed = of_rows.filter(|ops| ops[0].change != Change::Delete);
        let hashed = changed.map(|ops| (KeyHash::of(ops[0].row.as_bytes()), ops.len() as u32));
        let rows = Box::<[_]>::from_iter(hashed);
        if !rows.is_empty() {
            let (position, needs_rows) = (write.position(log), write.needs_its_rows());
            let past = write.past.clone();
            let written = Written { tide, seq: write.seq, position, past, needs_rows, rows };
            self.live_memory += written.memory();
            self.live.entry(log).or_default().push_back(written);
        }
    }

    /// Makes orphans of the writes of the logs that `header` retires. Returns whether there are any.
    fn adopt_retired(&mut self, before: &TideHeader, header: &TideHeader) -> bool {
        let mut has_any = false;
        for (log, writes) in self.live.extract_if(.., |log, _| header.vector.is_retired(*log)) {
            let floor = before.owners.get(&log).map_or(0, |owner| owner.floor);
            for write in writes.into_iter().map(Arc::new) {
                self.live_memory -= write.memory();
                (has_any, self.last_orphan) = (true, self.last_orphan.max(write.tide));
                for &(row, ops) in &write.rows {
                    let of_row = self.orphans.entry(row).or_default();
                    let place = of_row.partition_point(|it| it.write.tide <= write.tide);
                    of_row.insert(place, Orphan { write: write.clone(), ops, floor });
                }
            }
        }
        has_any
    }

    /// Drops what no report can need after the tide with `header`, and then what exceeds the memory.
    fn forget(&mut self, header: &TideHeader) {
        let tidemark = header.tidemark;
        if self.last_orphan <= tidemark {
            self.orphans.clear();
        }
        while let Some(delete) = self.deletes.pop_front_if(|(_, it)| it.tide <= tidemark) {
            self.deletes_memory -= memory_of(&delete);
        }
        if self.tidemarks.back().is_none_or(|&(_, last)| last < tidemark) {
            self.tidemarks.push_back((header.tide, tidemark));
        }
        while self.tidemarks.get(1).is_some_and(|&(tide, _)| tide <= tidemark) {
            self.tidemarks.pop_front();
        }
        let floor_of = |log: &LogId| header.owners.get(log).map_or(0, |owner| owner.floor);
        let mut logs = Vec::from_iter(self.live.iter_mut().map(|(log, it)| (floor_of(log), it)));
        for (floor, writes) in &mut logs {
            let applied = self.tidemarks.iter().take_while(|(tide, _)| tide <= floor).last();
            let stable = applied.map_or(0, |&(_, tidemark)| tidemark);
            while let Some(write) = writes.pop_front_if(|it| it.tide <= stable) {
                self.live_memory -= write.memory();
            }
        }
        if self.live_memory > MAX_MEMORY {
            // The replicas with the highest floors are the likeliest to be alive.
            logs.sort_by_key(|&(floor, _)| std::cmp::Reverse(floor));
            for (_, writes) in logs {
                while let Some(write) = writes.pop_front_if(|_| self.live_memory > MAX_MEMORY) {
                    self.live_memory -= write.memory();
                }
            }
        }
    }
}

impl Written {
    fn memory(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.rows) + size_of_val(self.past.plus())
    }

    /// Whether `delete` wins over this write, and neither has seen the other.
    fn is_overruled_by(&self, delete: &Delete) -> bool {
        delete.overrules(self.needs_rows)
            && !self.past.sees(delete.tide, delete.position)
            && !delete.past.sees(self.tide, self.position)
    }
}

fn memory_of(delete @ (row, Delete { past, .. }): &(RowKey, Delete)) -> usize {
    size_of_val(delete) + row.as_bytes().len() + size_of_val(past.plus())
}

fn deletes_of(tide: TideNo, log: LogId, write: &Write) -> impl Iterator<Item = (RowKey, Delete)> {
    write.ops.iter().filter(|op| op.change == Change::Delete).filter_map(move |op| {
        let mut delta = Row::default();
        delta.apply(&op.change, write, log, tide, tide - 1);
        Some((op.row.clone(), delta.tombstone()?.deletes().first()?.clone()))
    })
}

/// Takes out the `orphans` that a delete overrules. Logs and counts those that their replicas may have
/// missed.
fn report(orphans: &mut BTreeMap<KeyHash, Vec<Orphan>>, (row, delete): &(RowKey, Delete)) -> u64 {
    let Some(of_row) = orphans.get_mut(&KeyHash::of(row.as_bytes())) else { return 0 };
    let unseen = of_row.partition_point(|it| it.write.tide <= delete.past.seen);
    let overruled = of_row.extract_if(unseen.., |it| it.write.is_overruled_by(delete));
    let mut count = 0;
    for Orphan { write, ops, floor } in overruled {
        // A replica reports a proposal only once a tide has accepted it.
        let accepted_in = if write.position.seq == 0 { write.tide } else { 0 };
        if delete.tide.max(accepted_in) > floor {
            let (row, log, seq) = (Some(row), write.position.log, write.seq);
            tracing::info!(?row, log, seq, writes = ops, "a concurrent delete overruled a write");
            count += u64::from(ops);
        }
    }
    count
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::Nonce;
    use tidemark_bucket::format::{JoinRequest, Owner};
    use tidemark_crdt::Op;

    use super::*;

    const WRITER: LogId = 1;
    const DELETER: LogId = 2;

    struct Rig {
        overruled: OverruledWrites,
        header: TideHeader,
        count: u64,
    }

    impl Rig {
        /// Two logs with the floor 1.
        fn new() -> Self {
            let mut header = TideHeader::first(Nonce(1));
            for log in [WRITER, DELETER] {
                header.vector.logs.insert(log, 0);
                header.owners.insert(log, Owner::new(1, Nonce(0), JoinRequest::default()));
            }
            header.vector.next_log = DELETER + 1;
            Self { overruled: OverruledWrites::default(), header, count: 0 }
        }

        /// A tide with an increment by the writer and a delete, if the tides that they have seen are given.
        fn tide(&mut self, write: Option<TideNo>, delete: Option<TideNo>) {
            let of = |log, seen: Option<TideNo>, change| {
                let ops = vec![Op { row: RowKey::new("t", "k").unwrap(), change }];
                Some((log, Arc::new(Write { seq: self.header.tide, ..Write::new(seen?, 0, ops) })))
            };
            let write = of(WRITER, write, Change::Incr { field: "n".into(), by: 1 });
            let writes =
                Vec::from_iter(write.into_iter().chain(of(DELETER, delete, Change::Delete)));
            self.next(&writes, |_| {});
        }

        fn next(&mut self, writes: &[(LogId, Arc<Write>)], change: impl FnOnce(&mut TideHeader)) {
            let before = self.header.clone();
            self.header.tide += 1;
            change(&mut self.header);
            self.count += self.overruled.note_tide(&before, &self.header, writes);
        }

        fn raise_floor(&mut self, log: LogId) {
            self.next(&[], |header| {
                let floor = header.tide - 1;
                header.owners.get_mut(&log).unwrap().floor = floor;
                header.tidemark = header.owners.values().map(|it| it.floor).min().unwrap();
            });
        }

        fn retire_writer(&mut self) {
            self.next(&[], |header| {
                header.vector.logs.remove(&WRITER);
                header.owners.remove(&WRITER);
            });
        }
    }

    #[test]
    fn a_retired_logs_write_is_reported_once_wherever_its_delete_is() {
        let (write, delete) = ((Some(1), None), (None, Some(1)));
        for tides in [&[(Some(1), Some(1))][..], &[write, delete], &[delete, write], &[write]] {
            let mut rig = Rig::new();
            tides.iter().for_each(|&(write, delete)| rig.tide(write, delete));
            assert_eq!(rig.count, 0, "its replica may still report it");
            rig.retire_writer();
            assert_eq!(rig.count, u64::from(tides != [write]), "{tides:?}");
            rig.tide(None, Some(1));
            assert_eq!(rig.count, 1, "{tides:?}");
        }
    }

    #[test]
    fn a_write_is_not_reported_if_either_has_seen_the_other_or_its_replica_has_applied_the_delete()
    {
        for (tides, has_applied) in [
            ([(Some(1), None), (None, Some(2))], false),
            ([(None, Some(1)), (Some(2), None)], false),
            ([(Some(1), None), (None, Some(1))], true),
        ] {
            let mut rig = Rig::new();
            tides.into_iter().for_each(|(write, delete)| rig.tide(write, delete));
            if has_applied {
                rig.raise_floor(WRITER);
            }
            rig.retire_writer();
            assert_eq!(rig.count, 0, "{tides:?}");
        }
    }

    #[test]
    fn all_is_forgotten_once_every_replica_has_seen_the_tidemark_pass() {
        let mut rig = Rig::new();
        rig.tide(Some(1), Some(1));
        [WRITER, DELETER, WRITER].into_iter().for_each(|log| rig.raise_floor(log));
        assert_eq!((rig.overruled.live_memory, rig.overruled.deletes_memory), (0, 0));
    }

    #[test]
    fn a_busy_log_gives_up_its_memory_before_one_that_has_stopped() {
        let mut rig = Rig::new();
        rig.tide(Some(1), Some(1));
        rig.raise_floor(DELETER);
        let change = Change::Incr { field: "n".into(), by: 1 };
        let ops = vec![Op { row: RowKey::new("t", "other").unwrap(), change }];
        rig.next(&vec![(DELETER, Arc::new(Write::new(2, 0, ops))); 300_000], |_| {});
        assert!(rig.overruled.live_memory <= MAX_MEMORY);
        rig.retire_writer();
        assert_eq!(rig.count, 1);
    }
}
