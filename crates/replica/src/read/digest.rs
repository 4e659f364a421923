//! The hash of the whole database.

use serde::Serialize;
use tidemark_bucket::sst::{Joined, KeyRange};
use tidemark_crdt::{Element, ElementKey, FieldKind, RowKey};
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::Xxh3;

use super::walk::{LONG_READAHEAD, READAHEAD_MEMORY, Visitor, walk};
use crate::admission::memory::Priority;
use crate::{Error, ReadResult, Replica, RequestOptions};

/// About the memory that a digest takes. It keeps no rows, so its memory does not grow with the
/// database.
const DIGEST_MEMORY: usize = LONG_READAHEAD.max * READAHEAD_MEMORY;
/// A split row of up to this many bytes is fetched once, in concurrent requests.
const MAX_PREFETCHED_ROW: u64 = DIGEST_MEMORY as u64 / 2;
/// The maps of a row's value, in the order in which they are encoded.
const MAPS: [FieldKind; 3] = [FieldKind::Register, FieldKind::Counter, FieldKind::Set];

/// A summary that is equal on two replicas when they would return the same rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Digest {
    /// A hash of every row as reads return it.
    pub digest: String,
    /// How many rows there are.
    pub rows: u64,
}

impl Replica {
    /// A hash of the whole database, at one version. It reads every row.
    pub async fn digest(&self, options: &RequestOptions) -> Result<ReadResult<Digest>, Error> {
        let deadline = options.deadline();
        let _permit = timeout_at(deadline, self.shared.digests.acquire())
            .await
            .map_err(|_| Error::Timeout)?;
        // A small budget has room for only one digest, so a digest waits for memory as it waits for
        // the permit.
        let _memory = loop {
            match self.shared.answers.reserve(DIGEST_MEMORY, Priority::Request, deadline).await {
                Err(Error::Overloaded) if Instant::now() < deadline => {}
                reserved => break reserved?,
            }
        };
        let options = &RequestOptions { timeout: deadline - Instant::now(), ..options.clone() };
        let rows = KeyRange::without_receipts();
        let answer =
            walk(&self.shared, &rows, LONG_READAHEAD, None, options, Hasher::default).await?;
        let finish = |Hasher { hash, rows, .. }| Digest {
            digest: format!("{:032x}", hash.digest128()),
            rows,
        };
        Ok(answer.map(finish))
    }
}

/// Hashes the `postcard` encoding of each row's value.
#[derive(Clone, Default)]
struct Hasher {
    hash: Box<Xxh3>,
    rows: u64,
    buffer: Vec<u8>,
}

impl Hasher {
    fn add(&mut self, item: impl Serialize) {
        self.buffer.clear();
        postcard::to_io(&item, &mut self.buffer).expect("a vector takes any bytes");
        self.hash.update(&self.buffer);
    }

    /// Adds the same bytes as adding the whole row would, one chunk at a time. Each map and list
    /// starts with its length, so the row is read twice.
    async fn add_split(&mut self, key: &RowKey, mut joined: Joined) -> tidemark_bucket::Result<()> {
        if joined.parts_size() <= MAX_PREFETCHED_ROW {
            joined.prefetch().await?;
        } else {
            joined.prefetch_directories().await?;
        }
        let lengths = Lengths::of(joined.duplicate()).await?;
        if lengths.maps == [0; 3] {
            return Ok(());
        }
        self.add((key.table(), key.key()));
        let mut maps = MAPS.into_iter().zip(lengths.maps).peekable();
        let mut start_map = |this: &mut Self, kind| {
            while let Some((_, length)) = maps.next_if(|(next, _)| *next <= kind) {
                this.add(length);
            }
        };
        let (mut sets, mut open_set, mut ranks) = (lengths.sets.into_iter(), None, Vec::new());
        let mut reader = joined.read_from(ElementKey::MIN);
        while let Some(chunk) = reader.next().await? {
            let Some(value) = chunk.row.value(key) else { continue };
            ranks.extend(value.ranks);
            for register in value.registers {
                start_map(self, FieldKind::Register);
                self.add(register);
            }
            for counter in value.counters {
                start_map(self, FieldKind::Counter);
                self.add(counter);
            }
            for (name, members) in value.sets {
                start_map(self, FieldKind::Set);
                if open_set.as_ref() != Some(&name) {
                    self.add((&name, sets.next().unwrap_or_default()));
                    open_set = Some(name);
                }
                members.iter().for_each(|member| self.add(member));
            }
        }
        start_map(self, FieldKind::Set);
        if !ranks.is_empty() {
            self.add(ranks);
        }
        self.rows += 1;
        Ok(())
    }
}

impl Visitor for Hasher {
    // Only an operator may ask for a digest, so no reader can keep the sweeper waiting.
    const IS_LONG: bool = true;

    async fn visit(&mut self, key: &RowKey, mut joined: Joined) -> tidemark_bucket::Result<bool> {
        let Some(row) = joined.take_whole() else {
            // After a failure the row is visited again, so nothing of it may have been hashed.
            let mut next = self.clone();
            Box::pin(next.add_split(key, joined)).await?;
            *self = next;
            return Ok(true);
        };
        if let Some(value) = row.value(key) {
            self.add(value);
            self.rows += 1;
        }
        Ok(true)
    }
}

/// The lengths of the maps and lists in a row's value.
#[derive(Default)]
struct Lengths {
    /// In the order of [`MAPS`].
    maps: [usize; 3],
    sets: Vec<usize>,
}

impl Lengths {
    async fn of(joined: Joined) -> tidemark_bucket::Result<Self> {
        let (mut lengths, mut open_set) = (Self::default(), None);
        let mut reader = joined.read_from(ElementKey::MIN);
        while let Some(chunk) = reader.next().await? {
            for element in chunk.row.into_elements().filter(Element::exists) {
                let ElementKey { kind, field, .. } = element.key();
                let is_member = *kind == FieldKind::Set;
                match lengths.sets.last_mut() {
                    Some(members) if open_set.as_ref() == Some(field) => *members += 1,
                    _ => {
                        lengths.maps[*kind as usize] += 1;
                        lengths.sets.extend(is_member.then_some(1));
                        open_set = is_member.then(|| field.clone());
                    }
                }
            }
        }
        Ok(lengths)
    }
}
