//! Judges *stranded* segments: those behind the end of a retired log (rule S4 in `docs/protocol.md`).
//!
//! Any owner that is killed or fenced can leave some, since it has several PUTs in flight. They follow
//! a slot that the owner never filled, so none was saved. But if the store has hidden that slot from
//! the gatherer, they may be the last copy of saved writes.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tidemark_bucket::format::{Gathered, Seal, Segment, Slot};
use tidemark_bucket::{Bucket, Error, ObjectKey, Prefix, Result, read_confirmed};
use tidemark_crdt::{LogId, Position, RowKey, Seq, Write};
use tidemark_places::{Kind, Places};

const READ_CONCURRENCY: usize = 8;

/// Whether the writes in a log's stranded segments were reported as saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WasSaved {
    /// No write was, or `repair` has given them up.
    No,
    /// Either the owner failed before it could store them twice, or the store has lost their other
    /// objects. Both leave the same bucket.
    Perhaps,
    /// A later segment says that some were.
    Yes,
}

/// What the places hold of one retired log, behind its end.
#[derive(Clone, Debug)]
pub struct Stranded {
    /// The log.
    pub log: LogId,
    /// How much of the log the tides have.
    pub gathered: Gathered,
    /// The segments that can be read, in their own slots or in the next.
    pub readable: BTreeSet<Seq>,
    /// The slots that hold a segment, intact or not.
    pub filled: BTreeSet<Seq>,
    /// How many writes the readable segments hold that [may have been saved](may_be_saved).
    pub writes: usize,
    /// The rows that those writes change.
    pub rows: BTreeSet<RowKey>,
    /// Whether every place has answered.
    pub is_complete: bool,
    /// The last slot that any segment says was stored.
    acknowledged: Seq,
    is_given_up: bool,
}

/// What the places hold in one slot.
#[derive(Default)]
struct Held {
    segment: Option<Segment>,
    is_damaged: bool,
    is_ended_by_repair: bool,
    is_complete: bool,
}

/// Whether a write can have been saved although no tide has it. A proposal is saved only by a tide.
pub fn may_be_saved(write: &Write) -> bool {
    !write.is_proposal() && write.ops.iter().any(|op| !RowKey::is_intent(op.row.as_bytes()))
}

impl Stranded {
    /// Reads the stranded segments of `log`. The caller has `listed` these slots.
    pub async fn read(
        places: &Places,
        (log, gathered): (LogId, Gathered),
        listed: BTreeSet<Seq>,
    ) -> Result<Self> {
        let list = move |it: Bucket| async move { it.list(Prefix::Log(log), usize::MAX).await };
        let (listings, is_complete) = ask_each(places, Kind::List, list).await?;
        let mut found = Self {
            log,
            gathered,
            readable: BTreeSet::new(),
            filled: BTreeSet::new(),
            writes: 0,
            rows: BTreeSet::new(),
            is_complete,
            acknowledged: 0,
            is_given_up: false,
        };
        let slots = listings.into_iter().flatten().filter_map(|object| match object.key {
            ObjectKey::Segment(at) => Some(at.seq),
            _ => None,
        });
        let slots = slots.chain(listed).chain([found.first()]);
        let slots = BTreeSet::from_iter(slots.filter(|&seq| !gathered.includes(seq)));
        let read = |seq| Held::read(places, Position { log, seq }).map_ok(move |it| (seq, it));
        let mut reads = stream::iter(slots).map(read).buffered(READ_CONCURRENCY);
        while let Some((seq, held)) = reads.try_next().await? {
            found.add(seq, held);
        }
        if found.was_saved() != WasSaved::No {
            found.is_given_up = found.is_in_a_report(places).await?;
        }
        Ok(found)
    }

    /// The slots of the stranded segments among `keys`, for each log that `gathered` knows as retired.
    pub fn among(
        keys: impl IntoIterator<Item = ObjectKey>,
        gathered: impl Fn(LogId) -> Option<Gathered>,
    ) -> BTreeMap<LogId, BTreeSet<Seq>> {
        let mut logs = BTreeMap::<_, BTreeSet<_>>::new();
        for key in keys {
            if let ObjectKey::Segment(Position { log, seq }) = key
                && gathered(log).is_some_and(|it| !it.includes(seq))
            {
                logs.entry(log).or_default().insert(seq);
            }
        }
        logs
    }

    /// Reads the segment `seq` again, from its own slot or from the next.
    pub async fn segment(&self, places: &Places, seq: Seq) -> Result<Segment> {
        let at = Position { log: self.log, seq };
        let segment = match Held::read(places, at).await?.segment {
            Some(segment) => Some(segment),
            None => Held::read(places, at.next()).await?.carried(at.next()),
        };
        segment.ok_or(Error::lost(ObjectKey::Segment(at)))
    }

    /// The first slot that the tides are not known to have.
    pub fn first(&self) -> Seq {
        if let Gathered::UpTo(last) = self.gathered { last + 1 } else { 1 }
    }

    /// The verdict on what has been read. [`WasSaved::No`] is certain only if [`Self::is_complete`].
    pub fn was_saved(&self) -> WasSaved {
        let first = self.first();
        // A write is saved once its segment is stored, with all before it and with its carrier.
        let needed = first + 1;
        let has_unknown_writes =
            (first..self.acknowledged).any(|seq| !self.readable.contains(&seq));
        let was_first_stored = self.acknowledged >= first || self.readable.contains(&first);
        match self.gathered {
            _ if self.is_given_up => WasSaved::No,
            Gathered::Unknown if self.writes > 0 => WasSaved::Perhaps,
            Gathered::Unknown | Gathered::All => WasSaved::No,
            Gathered::UpTo(_) if self.writes == 0 && !has_unknown_writes => WasSaved::No,
            Gathered::UpTo(_) if self.acknowledged >= needed => WasSaved::Yes,
            Gathered::UpTo(_) if was_first_stored => WasSaved::Perhaps,
            Gathered::UpTo(_) => WasSaved::No,
        }
    }

    fn add(&mut self, seq: Seq, held: Held) {
        self.is_complete &= held.is_complete;
        self.is_given_up |= held.is_ended_by_repair && seq == self.first();
        self.filled.extend((held.is_damaged || held.segment.is_some()).then_some(seq));
        let carried = held.carried(Position { log: self.log, seq });
        for (seq, segment) in [(seq - 1, carried), (seq, held.segment)] {
            let Some(segment) = segment else { continue };
            if self.gathered.includes(seq) || !self.readable.insert(seq) {
                continue;
            }
            self.acknowledged = self.acknowledged.max(segment.acknowledged);
            for write in segment.writes.iter().filter(|it| may_be_saved(it)) {
                self.writes += 1;
                self.rows.extend(write.ops.iter().map(|op| op.row.clone()));
            }
        }
    }

    /// Whether `repair` has reported that it ends the log here. The owner may have deleted that seal.
    async fn is_in_a_report(&self, places: &Places) -> Result<bool> {
        let key = ObjectKey::last_loss_of(self.log);
        let get = move |it: Bucket| async move { it.get(key).await };
        let (reports, _) = ask_each(places, Kind::read_of(key), get).await?;
        let plan = format!("retire log {} after slot {}.", self.log, self.first() - 1);
        let has_plan = |report| String::from_utf8_lossy(report).contains(&plan);
        Ok(self.is_given_up || reports.iter().flatten().any(|report| has_plan(report)))
    }
}

impl Held {
    async fn read(places: &Places, at: Position) -> Result<Self> {
        let key = ObjectKey::Segment(at);
        let read = move |bucket: Bucket| async move {
            match read_confirmed(&bucket, key, |it| Slot::<Segment>::decode(key, it)).await {
                Err(damage @ Error::Corrupt { .. }) => Ok(Some(Err(damage))),
                held => Ok(held?.map(|(slot, _)| Ok(slot))),
            }
        };
        let (answers, is_complete) = ask_each(places, Kind::SegmentRead, read).await?;
        let mut held = Self { is_complete, ..Self::default() };
        for object in answers.into_iter().flatten() {
            match object {
                // `repair` may have put an empty segment in some places.
                Ok(Slot::Filled(it)) if it.writes.is_empty() => _ = held.segment.get_or_insert(it),
                Ok(Slot::Filled(it)) => held.segment = Some(it),
                Ok(Slot::Sealed(seal)) => held.is_ended_by_repair |= seal == Seal::BY_REPAIR,
                Err(_) => held.is_damaged = true,
            }
        }
        Ok(held)
    }

    fn carried(&self, at: Position) -> Option<Segment> {
        self.segment.as_ref()?.previous(at).ok()?
    }
}

/// The answer of the home, or those of a quorum's places, and whether none of them was silent.
async fn ask_each<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    places: &Places,
    kind: Kind,
    request: impl Fn(Bucket) -> F,
) -> Result<(Vec<T>, bool)> {
    let Some(quorum) = places.quorum() else {
        return Ok((vec![request(places.home().clone()).await?], true));
    };
    let answers = quorum.ask_all(kind, |place| request(place.bucket().clone())).await?;
    let is_complete = answers.is_complete();
    Ok((answers.into_pairs().map(|(_, answer)| answer).collect(), is_complete))
}
