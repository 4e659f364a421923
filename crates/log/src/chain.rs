//! Reads the tides that exist now, with readahead, and follows each seal to the next term. This is
//! for readers that do not wait for new tides.
//!
//! A stream ends at the first free slot. That slot may be free because it was swept, which only a
//! manifest that is read afterwards can tell.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{Slot, Tide, TideHeader, TideId, invariants};
use tidemark_bucket::{Bucket, Error, Nonce, Result, Task};

use super::read_slot;

const READ_CONCURRENCY: usize = 32;
/// The memory for readahead, unless the caller gives a limit.
const READAHEAD_MEMORY: u64 = 1 << 30;

/// The tides after `header`. A tide that cannot follow the one before it is corrupt.
pub fn tides_after(
    bucket: &Bucket,
    header: &TideHeader,
) -> impl Stream<Item = Result<Tide>> + use<> {
    tides_after_within(bucket, header, READAHEAD_MEMORY)
}

/// As [`tides_after`], with at most `memory` bytes of tides read ahead.
pub fn tides_after_within(
    bucket: &Bucket,
    header: &TideHeader,
    memory: u64,
) -> impl Stream<Item = Result<Tide>> + use<> {
    let mut before = Arc::new(header.clone());
    let first = TideId { term: header.term, tide: header.tide + 1 };
    let tides =
        slots_within(bucket, first, vec![first.term], memory).try_filter_map(|slot| async {
            Ok(if let Slot::Filled(tide) = slot { Some(tide) } else { None })
        });
    tides.map(move |tide| {
        let tide = tide?;
        invariants::check_monotonic(&before, &tide.header)?;
        before = tide.header.clone();
        Ok(tide)
    })
}

/// The tides and seals from the slot `first` on. A seal is corrupt if it leads back to one of the
/// `terms` that led to `first`, or to any other that the stream has been through.
pub fn slots_from(
    bucket: &Bucket,
    first: TideId,
    terms: Vec<Nonce>,
) -> impl Stream<Item = Result<Slot<Tide>>> + use<> {
    slots_within(bucket, first, terms, READAHEAD_MEMORY)
}

fn slots_within(
    bucket: &Bucket,
    first: TideId,
    terms: Vec<Nonce>,
    memory: u64,
) -> impl Stream<Item = Result<Slot<Tide>>> + use<> {
    let start = (bucket.clone(), TermReader::new(bucket, first, memory), first, terms);
    stream::try_unfold(start, move |(bucket, mut reading, mut next, mut terms)| async move {
        let Some(slot) = reading.next().await? else { return Ok(None) };
        match &slot {
            Slot::Filled(_) => next.tide += 1,
            Slot::Sealed(seal) if terms.contains(&seal.successor) => {
                return Err(Error::corrupt(next.key(), "it leads back to an earlier term"));
            }
            Slot::Sealed(seal) => {
                next.term = seal.successor;
                terms.push(next.term);
                reading = TermReader::new(&bucket, next, memory);
            }
        }
        Ok(Some((slot, (bucket, reading, next, terms))))
    })
}

/// Reads the slots of one term in order. Each slot is read by a task of its own, so that no request
/// times out while the consumer is busy.
struct TermReader {
    bucket: Bucket,
    /// The first slot that has not been returned.
    head: TideId,
    reads: VecDeque<Read>,
    /// The memory that no read has reserved.
    free: u64,
    /// The least that a read reserves.
    share: u64,
    /// The size of the largest recent slot.
    size: u64,
}

struct Read {
    reserved: u64,
    /// The object's size, and its contents. These are `None` if the slot is free, if they did not
    /// fit, or if they failed their checksum.
    task: Task<Result<(u64, Option<Slot<Tide>>)>>,
}

impl TermReader {
    fn new(bucket: &Bucket, head: TideId, memory: u64) -> Self {
        let (bucket, share) = (bucket.clone(), memory / READ_CONCURRENCY as u64);
        Self { bucket, head, reads: VecDeque::new(), free: memory, share, size: 0 }
    }

    async fn next(&mut self) -> Result<Option<Slot<Tide>>> {
        self.read_ahead();
        let key = self.head.key();
        self.head.tide += 1;
        let Some(Read { reserved, task }) = self.reads.pop_front() else {
            self.size -= self.size / 8;
            return read_slot(&self.bucket, key).await;
        };
        let (size, slot) = task.await?;
        (self.free, self.size) = (self.free + reserved, size.max(self.size - self.size / 8));
        if slot.is_none() && size > 0 { read_slot(&self.bucket, key).await } else { Ok(slot) }
    }

    fn read_ahead(&mut self) {
        let reserved = self.share.max(self.size + self.size / 2);
        while self.reads.len() < READ_CONCURRENCY && reserved <= self.free {
            let tide = self.head.tide + self.reads.len() as u64;
            let (bucket, key) = (self.bucket.clone(), TideId { tide, ..self.head }.key());
            let read = async move {
                let size = AtomicU64::new(0);
                let fits = |found: u64| {
                    size.store(found.max(1), Relaxed);
                    found <= reserved
                };
                let bytes = bucket.get_if(key, fits).await;
                let bytes = bytes.inspect_err(|error| bucket.halt_if_fatal(error))?;
                Ok((size.into_inner(), bytes.and_then(|bytes| Slot::decode(key, bytes).ok())))
            };
            self.reads.push_back(Read { reserved, task: self.bucket.env().spawn(read) });
            self.free -= reserved;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use object_store::memory::InMemory;
    use tidemark_bucket::Env;
    use tidemark_bucket::format::SendTiming;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_more_tides_are_read_ahead_than_fit_in_the_memory() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.clone();
        let (mut keys, mut size) = (Vec::new(), 0);
        for tide in 2..100 {
            let header = TideHeader { tide, ..TideHeader::clone(&first) };
            let bytes = Tide::encode(&header, SendTiming::default(), [].into_iter());
            size = bytes.len() as u64;
            keys.push(header.id().key());
            bucket.put(header.id().key(), bytes).await.unwrap();
        }
        for memory in [0, size, 8 * size] {
            let tides: Vec<_> =
                tides_after_within(&bucket, &first, memory).try_collect().await.unwrap();
            assert_eq!(tides.len(), keys.len());
        }

        // Once the tides are deleted, the stream yields only those that it has in memory.
        let mut tides = pin!(tides_after_within(&bucket, &first, 8 * size));
        assert_eq!(tides.as_mut().take(40).count().await, 40);
        tokio::time::sleep(Duration::from_secs(1)).await;
        bucket.delete(&keys).await.unwrap();
        let held = tides.count().await;
        assert!((2..=8).contains(&held), "{held} tides were read ahead");
    }
}
