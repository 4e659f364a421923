//! Encodes a tide from its writes. A large tide is partitioned into key ranges, which are encoded
//! in parallel.
//!
//! The ranges depend only on the writes, and not on the threads. So `repair` gets the same bytes
//! when it rebuilds a damaged tide.

use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use tidemark_crdt::{LogId, LostOp, Op, Row, RowKey, Write, gather_receipts, gather_rows};

use super::{Announcements, LostOps, Tide, TideHeader};
use crate::Env;
use crate::sst::{KeyRange, SstOptions, SstWriter};

/// A range has about this many bytes of operations or more, which take a few milliseconds to
/// encode.
const MIN_RANGE_SIZE: usize = 256 << 10;
/// Together with the receipts, this many ranges occupy all but one of a compactor's urgent threads.
const MAX_RANGES: usize = 4;
/// The receipts of fewer writes take less time to encode than another thread needs to wake.
const MIN_PARALLEL_WRITES: usize = 256;
/// The ranges are chosen from this many writes, and from this many operations of each.
const SAMPLE_SIZE: usize = 128;

/// The writes of one tide, divided into partitions that can be encoded separately.
pub struct TideEncoder<W> {
    header: Arc<TideHeader>,
    writes: Vec<(LogId, W)>,
    /// The partitions, in key order.
    partitions: Vec<Partition>,
}

enum Partition {
    /// The operations in a range of rows: the index of each one's write, and its index there.
    Rows(Vec<(u32, u32)>),
    Receipts,
}

impl<W: Deref<Target = Write>> TideEncoder<W> {
    /// An encoder for the tide with `header`. The `writes` are as [`tidemark_crdt::gather()`] takes
    /// them.
    pub fn new(header: Arc<TideHeader>, writes: Vec<(LogId, W)>) -> Self {
        let ranges = split_keys(&writes);
        let mut ops = vec![Vec::new(); ranges.len()];
        for ((_, write), at) in writes.iter().zip(0..) {
            for op in write.effective_ops() {
                let range = ranges.partition_point(|keys| keys.ends_before(op.row.as_bytes()));
                let index = write.ops.element_offset(op).expect("the write has its operations");
                ops[range].push((at, index as u32));
            }
        }
        let rows = ops.into_iter().map(Partition::Rows);
        Self { header, writes, partitions: rows.chain([Partition::Receipts]).collect() }
    }

    /// The object to store, made on this thread.
    pub fn encode(&self, announcements: Announcements) -> Bytes {
        self.finish(announcements, self.partitions.iter().map(|partition| self.write(partition)))
    }

    /// The same object as [`Self::encode`] gives. If there are several ranges or many writes, the
    /// partitions are encoded on urgent threads.
    pub async fn encode_in_parallel(
        self: &Arc<Self>,
        env: &Env,
        announcements: Announcements,
    ) -> Bytes
    where
        W: Send + Sync + 'static,
    {
        if let [Partition::Rows(..), Partition::Receipts] = self.partitions[..]
            && self.writes.len() < MIN_PARALLEL_WRITES
        {
            return self.encode(announcements);
        }
        let start = |number: usize| {
            let encoder = self.clone();
            env.spawn_urgent(async move { encoder.write(&encoder.partitions[number]) })
        };
        self.finish(announcements, join_all((0..self.partitions.len()).map(start)).await)
    }

    fn writer(&self) -> SstWriter {
        SstWriter::new(self.header.id().key(), SstOptions::TIDE)
    }

    fn write(&self, partition: &Partition) -> (SstWriter, LostOps) {
        let (mut writer, mut lost) = (self.writer(), LostOps::default());
        lost.extend(&self.write_to(partition, &mut writer));
        (writer, lost)
    }

    /// Returns the operations that the rows leave out.
    fn write_to(&self, partition: &Partition, writer: &mut SstWriter) -> Vec<LostOp> {
        let mut lost = Vec::new();
        let push = |(key, row): (&RowKey, Row)| writer.push(key.as_bytes(), &row);
        match partition {
            Partition::Rows(ops) => {
                let op_at = |&(at, index): &(u32, u32)| {
                    let (log, write) = &self.writes[at as usize];
                    (&write.ops[index as usize], &**write, *log)
                };
                let ops = ops.iter().map(op_at).collect();
                gather_rows(self.header.tide, ops, |op| lost.push(op)).for_each(push);
            }
            Partition::Receipts => {
                let writes = self.writes.iter().map(|(_, write)| &**write).collect();
                gather_receipts(self.header.tide, writes).for_each(push);
            }
        }
        lost
    }

    /// Concatenates `writers`, of which there is one for each partition.
    fn finish(
        &self,
        mut announcements: Announcements,
        writers: impl IntoIterator<Item = (SstWriter, LostOps)>,
    ) -> Bytes {
        let (mut sst, mut all_lost) = (self.writer(), LostOps::default());
        for (partition, (writer, lost)) in self.partitions.iter().zip(writers) {
            all_lost.append(lost);
            if !sst.append(writer) {
                self.write_to(partition, &mut sst);
            }
        }
        announcements.lost = announcements.lost.and(Some(all_lost)).filter(|it| !it.is_empty());
        Tide::encode_with_sst(&self.header, announcements, sst)
    }
}

/// Divides all keys into ranges with about equal shares of the operations.
fn split_keys(writes: &[(LogId, impl Deref<Target = Write>)]) -> Vec<KeyRange> {
    let stride = |count: usize| count / SAMPLE_SIZE + 1;
    let sampled_ops = || writes.iter().step_by(stride(writes.len())).map(|(_, write)| &write.ops);
    let size = stride(writes.len()) * sampled_ops().flatten().map(Op::size).sum::<usize>();
    let count = (size / MIN_RANGE_SIZE).min(MAX_RANGES);
    let mut split_points: Vec<&RowKey> = Vec::new();
    if count > 1 {
        let ops = sampled_ops().flat_map(|ops| ops.iter().step_by(stride(ops.len())));
        let mut keys: Vec<_> = ops.map(|op| &op.row).collect();
        keys.sort_unstable();
        split_points.extend((1..count).map(|number| keys[number * keys.len() / count]));
        split_points.dedup();
    }
    let (mut ranges, mut from) = (Vec::new(), Vec::new());
    for until in split_points.into_iter().map(|key| key.as_bytes().to_vec()) {
        ranges.push(KeyRange { from, until: Some(until.clone()) });
        from = until;
    }
    ranges.push(KeyRange { from, until: None });
    ranges
}

#[cfg(test)]
mod tests {
    use tidemark_crdt::{Change, Decision, ElementRange, Json, Receipt, WriteKey, gather};

    use super::*;
    use crate::Nonce;
    use crate::format::{Entry, SendTiming};
    use crate::sst::{KeyHash, Source, SstMeta};

    fn set(row: usize, field: usize, length: usize) -> Op {
        let value = Json::of(&"x".repeat(length)).unwrap();
        let change = Change::Set { field: format!("field{field}").into(), value };
        Op { row: RowKey::new("table", &format!("{row:05}")).unwrap(), change }
    }

    /// Small writes to 5,000 rows. Each of `split_rows` also gets so much that it is stored in
    /// parts.
    fn writes(split_rows: &[usize]) -> Vec<(LogId, Arc<Write>)> {
        let small = (0..12_000).map(|at| {
            let op = set(at * 7919 % 5000, at % 3, 100);
            vec![if at % 11 == 0 { Op { change: Change::Delete, ..op } } else { op }]
        });
        let large = |&row| (0..5).map(|field| set(row, field, 60_000)).collect();
        let stamp = |(at, ops)| {
            let (mut write, key) = (Write::new(0, at, ops), WriteKey::new(1, &format!("{at}@1")));
            let decision = Decision::SavedAtHome(1);
            let receipt = Receipt {
                decision,
                checksum: 0,
                hash: tidemark_crdt::RequestHash::Xxh3,
                proposal: None,
                until: None,
            };
            write.commit_mode.receipt = Some((key.unwrap().receipt_row().clone(), receipt));
            (1, Arc::new(write))
        };
        (1..).zip(small.chain(split_rows.iter().map(large))).map(stamp).collect()
    }

    #[tokio::test]
    async fn a_tide_has_the_same_rows_and_bytes_however_many_threads_make_it() {
        let header = Arc::new(TideHeader { tide: 1, ..TideHeader::first(Nonce(1)) });
        let (key, announcements) = (header.id().key(), Announcements::from(SendTiming::default()));
        for split_rows in [&[][..], &[4000], &[10, 2000, 4999]] {
            let writes = writes(split_rows);
            let encoder = Arc::new(TideEncoder::new(header.clone(), writes.clone()));
            assert_eq!(encoder.partitions.len(), MAX_RANGES + 1);
            let bytes = encoder.encode_in_parallel(&Env::system(2), announcements.clone()).await;
            assert!(bytes == encoder.encode(announcements.clone()));

            let sst = Tide::decode(key, bytes).unwrap().rows.unwrap();
            let filter = sst.filter().unwrap().unwrap();
            let blocks = sst.decode_all().unwrap();
            let rows: Vec<(_, Row)> = gather(1, writes.iter().map(|it| (it.0, &*it.1))).collect();
            for (key, row) in rows.iter().map(|(key, row)| (key.as_bytes(), row)) {
                let value = blocks[sst.index_in_memory().find(key)].get(key).unwrap();
                assert!(sst.row(&value, &ElementRange::ALL).unwrap() == *row);
                assert!(RowKey::is_receipt(key) || filter.may_contain(KeyHash::of(key)));
            }
            let whole = Tide::encode(&header, announcements.clone(), rows.into_iter());
            let counts = |meta| SstMeta { blocks_size: 0, index_size: 0, ..meta };
            let expected = Tide::decode_meta(key, &whole).unwrap().unwrap();
            assert_eq!(counts(sst.sst().meta.clone()), counts(expected));
        }
    }
}
