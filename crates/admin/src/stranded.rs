//! The writes that the sweeper keeps because no tide has them, although they may have been saved (rule
//! S4 in `docs/protocol.md`). `verify` names them, and `repair` restores them or gives them up.

use std::cmp::Reverse;
use std::fmt;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{Gathered, LogEnds, Manifest, Tide, TideHeader, may_be_seal};
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Prefix};
use tidemark_crdt::{Batch, Dot, Invalid, LogId, Position, Seq, Write, WriteKey};
use tidemark_log::{Stranded, WasSaved, may_be_saved};

use crate::walk::{Visitor, Walk};
use crate::{Error, Progress, Result, Store};

const COPY_CONCURRENCY: usize = 32;

/// The stranded segments of one log that may hold saved writes.
#[derive(Clone, Debug)]
pub struct KeptWrites(Stranded);

/// One of those writes, to be sent again.
#[derive(Clone, Debug)]
pub struct KeptWrite {
    /// Its client's idempotency key, if it had one. That client may have sent the write again.
    pub client_key: Option<WriteKey>,
    /// A key that is made from its place in the log, for a restore that is interrupted and repeated.
    pub own_key: WriteKey,
    /// Its operations.
    pub batch: Batch,
}

impl KeptWrite {
    fn new(
        Dot { position: Position { log, seq }, index }: Dot,
        write: &Write,
    ) -> Result<Self, Invalid> {
        Ok(Self {
            client_key: write
                .commit_mode
                .receipts()
                .find_map(|(row, receipt)| Some(WriteKey::of_receipt(row)?.restoring(receipt))),
            own_key: WriteKey::from_bytes(
                format!("tidemark-repair-{log}-{seq}-{index}").as_bytes(),
            )?,
            batch: Batch::new(write.ops.clone())?,
        })
    }
}

/// Finds the kept writes of every log.
pub async fn find(store: &Store) -> Result<Vec<KeptWrites>> {
    store.outside_replacement(|| find_now(store)).await
}

/// As [`find`], but fails if a move has begun that `store` does not read across.
#[crate::boxed]
pub(crate) async fn find_now(store: &Store) -> Result<Vec<KeptWrites>> {
    let (logs, copies) = futures::try_join!(store.list(Prefix::Logs), store.list(Prefix::Copies))?;
    let mut later_ends = LogEnds::default();
    let walk = Walk::to_end(store, &mut later_ends).await?;
    let mut ends = walk.manifest.log_ends.clone();
    ends.append(later_ends);
    let gathered = |log| walk.decided().vector.is_retired(log).then(|| ends.of(log));
    // In a quorum's listing, a seal in one place hides a segment in another.
    let may_be_segment = |size| store.quorum().is_some() || !may_be_seal(size);
    let listed = logs.into_iter().chain(copies).filter(|it| may_be_segment(it.size));
    let mut kept = Vec::new();
    for (log, slots) in Stranded::among(listed.map(|it| it.key), gathered) {
        let read = || Stranded::read(store.places(), (log, ends.of(log)), slots.clone());
        let stranded = store.retry(read).await?;
        kept.extend((stranded.was_saved() != WasSaved::No).then_some(KeptWrites(stranded)));
    }
    Ok(kept)
}

/// Gives `to` the stranded segments in the buckets `from`, which may be about to leave. `head` is the
/// tide of `manifest`, or a later one. The sweeper judges them as before.
pub(crate) async fn copy_stranded(
    from: &[Bucket],
    to: &Bucket,
    manifest: &Manifest,
    head: &TideHeader,
) -> Result<(), tidemark_bucket::Error> {
    let mut listed = Vec::new();
    for bucket in from {
        let objects = bucket.list(Prefix::Logs, usize::MAX).await?;
        listed.extend(objects.into_iter().map(|it| (it, bucket)));
    }
    let gathered = |log| {
        let since = head.vector.is_retired(log).then_some(Gathered::Unknown);
        manifest.gathered_of(log).or(since)
    };
    let segments = listed.iter().filter(|it| !may_be_seal(it.0.size)).map(|it| it.0.key);
    let logs = Stranded::among(segments, gathered);
    // A log's seals show whether `repair` has given it up. Another place's segment goes before one.
    listed.retain(|(it, _)| {
        matches!(it.key, ObjectKey::Segment(at) if logs.contains_key(&at.log)
        && gathered(at.log).is_some_and(|it| !it.includes(at.seq)))
    });
    listed.sort_by_key(|(it, _)| (it.key, Reverse(it.size)));
    listed.dedup_by_key(|(it, _)| it.key);
    let copy = async |key, source: &Bucket| match source.get(key).await? {
        Some(bytes) => to.create(key, bytes).await.map(drop),
        None => Ok(()),
    };
    let copies = Vec::from_iter(listed.iter().map(|(it, source)| copy(it.key, source)));
    stream::iter(copies).buffer_unordered(COPY_CONCURRENCY).try_collect().await
}

impl Visitor for LogEnds {
    fn restart(&mut self) {
        *self = Self::default();
    }

    async fn visit(&mut self, before: &TideHeader, tide: &Tide) -> Result<()> {
        self.record(&before.vector, &tide.header.vector);
        Ok(())
    }
}

impl KeptWrites {
    /// The log.
    pub fn log(&self) -> LogId {
        self.0.log
    }

    /// Whether the bucket shows that some of the writes were reported as saved.
    pub fn were_saved(&self) -> bool {
        self.0.was_saved() == WasSaved::Yes
    }

    /// Passes each write to `send`, in order, and then deletes the segments.
    pub async fn restore(
        &self,
        store: &Store,
        mut send: impl AsyncFnMut(KeptWrite) -> Result<(), String>,
    ) -> Result<()> {
        let log = self.log();
        let refused = |why| Error::Refused(format!("log {log} is not wholly restored: {why}"));
        if self.0.gathered == Gathered::Unknown {
            return Err(refused("the database may have its writes already".into()));
        }
        self.require_all_places()?;
        for &seq in &self.0.readable {
            let segment = self.0.segment(store.places(), seq).await?;
            for (index, write) in segment.writes.iter().enumerate() {
                if may_be_saved(write) {
                    let kept =
                        KeptWrite::new(Dot { position: Position { log, seq }, index }, write);
                    send(kept.map_err(|why| refused(why.to_string()))?).await.map_err(refused)?;
                }
            }
        }
        self.delete(store).await
    }

    /// Names the writes in a report in the bucket, and then deletes their segments.
    pub async fn give_up(&self, store: &Store, progress: &dyn Progress) -> Result<()> {
        self.require_all_places()?;
        let text = format!("{self}  They are given up.\n");
        progress.announce(&text);
        store.put(ObjectKey::LossReport(Nonce(store.env().random())), text.into()).await?;
        self.delete(store).await
    }

    /// A silent place may have more of the log, which could no longer be told from garbage.
    fn require_all_places(&self) -> Result<()> {
        let why = || format!("the writes of log {} stay until every place answers", self.log());
        self.0.is_complete.then_some(()).ok_or_else(|| Error::Refused(why()))
    }

    /// The first slot goes last. Without it, the sweeper would take the others for garbage.
    async fn delete(&self, store: &Store) -> Result<()> {
        let key = |&seq: &Seq| ObjectKey::Segment(Position { log: self.log(), seq });
        for key in self.0.filled.iter().rev().map(key) {
            for bucket in store.places().deciding_places() {
                // Another place may have a seal in this slot, which must stay (rule L5).
                if bucket.head(key).await?.is_some_and(|size| !may_be_seal(size)) {
                    bucket.delete(&[key]).await?;
                }
            }
        }
        Ok(())
    }
}

/// Whole lines.
impl fmt::Display for KeptWrites {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Stranded { log, writes, rows, readable, gathered, .. } = &self.0;
        let (first, last) = (self.0.first(), readable.last().copied().unwrap_or(0));
        if *gathered == Gathered::Unknown {
            writeln!(
                f,
                "Log {log} ended long ago, and the database may lack {writes} of its writes."
            )?;
        } else {
            let saved = if self.were_saved() { "Some were" } else { "They may have been" };
            writeln!(
                f,
                "Log {log} ended without slots {first} to {last}, so the database lacks {writes} of \
                 its writes. {saved} reported as saved."
            )?;
            if let gone @ 1.. = (first..last).filter(|seq| !readable.contains(seq)).count() {
                writeln!(f, "  Any further writes in {gone} of those slots cannot be read.")?;
            }
        }
        writeln!(f, "  The writes are kept in the bucket, and change these rows:")?;
        rows.iter().try_for_each(|row| writeln!(f, "    {row:?}"))
    }
}
