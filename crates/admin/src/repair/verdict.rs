//! Judging, once and at the end of a repair, what has become of each bad slot of the logs.
//!
//! The gatherer is flushed first, so that it can no longer act on what it has read earlier. Then only
//! a positive fact counts:
//!
//! - A slot is *kept* if its own segment is in a tide, or can be read in a live log with no seal
//!   before it.
//! - It is *lost* if a repair has emptied it, or its log has ended before it.
//! - Any other slot is *perhaps* lost.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tidemark_bucket::format::{Segment, SendTiming, Slot};
use tidemark_bucket::{Error as BucketError, ObjectKey, Prefix};
use tidemark_crdt::{LogId, Position, Seq};
use tokio::time::timeout;

use super::MAX_CONCURRENT_LOGS;
use super::finding::{Finding, LostWrites, Remedy};
use super::flush::flush_gatherer;
use super::ledger::{Ledger, LogFacts};
use super::log_rest::{FirstSeals, read_rest};
use crate::Result;
use crate::Store;

const MAX_CONCURRENT_READS: usize = 64;
/// The tides are read this often during the flush, in case they are swept soon.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Kept,
    Emptied,
    Unknown,
}

/// The findings for each log of the `ledger`, with the losses first.
pub(super) async fn judge(store: &Store, ledger: &Ledger) -> Result<Vec<Finding>> {
    if ledger.logs().is_empty() {
        return Ok(Vec::new());
    }
    let mut head = ledger.follow(store).await?;
    // Nothing can change for a log that has ended, or that can get no further.
    let is_settled = |(log, facts): &(LogId, LogFacts)| {
        head.vector.is_retired(*log)
            || facts.cut_off.as_ref().is_some_and(|it| it.first == facts.gathered + 1)
    };
    if !ledger.logs().iter().all(is_settled) {
        let mut flush = pin!(flush_gatherer(store));
        while timeout(FOLLOW_INTERVAL, &mut flush).await.ok().transpose()?.is_none() {
            ledger.follow(store).await?;
        }
        head = ledger.follow(store).await?;
    }
    let mut verdicts = Vec::new();
    for (log, facts) in ledger.logs() {
        let log = Log { store, ledger, log, facts, is_live: !head.vector.is_retired(log) };
        verdicts.push(async move { log.judge().await });
    }
    futures::stream::iter(verdicts).buffered(MAX_CONCURRENT_LOGS).try_concat().await
}

/// Whether `segment` is one that a repair has put in place of a lost one. A replica's segments all
/// say when the next is due.
fn is_stand_in(segment: &Segment) -> bool {
    segment.writes.is_empty()
        && segment.carried.is_empty()
        && segment.send_timing == SendTiming::default()
}

/// Whether the next slot carries the own segment of `slot`, so that a gatherer may have taken that.
pub(super) async fn has_own_carrier(store: &Store, slot: Position) -> Result<bool> {
    match store.read_carried(slot).await {
        Err(BucketError::Corrupt { .. }) => Ok(false),
        carried => Ok(carried?.is_some_and(|[segment, _]| !is_stand_in(&segment))),
    }
}

struct Log<'a> {
    store: &'a Store,
    ledger: &'a Ledger,
    log: LogId,
    facts: LogFacts,
    is_live: bool,
}

impl Log<'_> {
    async fn judge(&self) -> Result<Vec<Finding>> {
        let LogFacts { gathered, has_ended, .. } = self.facts;
        let sealed = self.facts.cut_off.as_ref().filter(|it| it.first > gathered);
        let (ungathered, seals) = self.read_from(gathered + 1).await?;
        // The first slot that can never be gathered. A retired log may have seals in swept slots.
        let end = match has_ended {
            true => Some(gathered + 1),
            false => {
                let seal = seals.by_repair.filter(|_| self.is_live);
                seal.into_iter().chain(sealed.map(|it| it.first)).min()
            }
        };
        // The first slot that may never be gathered.
        let doubt = if self.is_live { seals.uncarried } else { Some(gathered + 1) };
        let doubt = doubt.filter(|&doubt| end.is_none_or(|end| doubt < end));

        let mut fates = self.fates_before(end.unwrap_or(Seq::MAX)).await?;
        let last = end.map_or(ungathered.last, |end| ungathered.last.min(end - 1));
        // What was emptied is lost wherever the log has ended.
        let is_emptied = |seq: &Seq| fates.get(seq) == Some(&Fate::Emptied);
        let doubt = doubt.and_then(|doubt| (doubt..=last).find(|seq| !is_emptied(seq)));
        fates.retain(|&seq, _| doubt.is_none_or(|doubt| seq < doubt));

        let mut findings = Vec::new();
        for run in Vec::from_iter(fates).chunk_by(|a, b| (a.0 + 1, a.1) == *b) {
            let ((first, fate), (last, _)) = (run[0], run[run.len() - 1]);
            let (log, owner) = (self.log, self.facts.owner.clone());
            let remedy = match fate {
                Fate::Kept => Remedy::AlreadyRepaired,
                Fate::Emptied => Remedy::Skip { log, owner, slots: first..=last },
                Fate::Unknown => Remedy::Unknown(LostWrites::in_slots(log, owner, first..=last)),
            };
            findings.push(self.finding(first, remedy));
        }
        if let Some(first) = doubt {
            let lost = match end {
                Some(_) => LostWrites::in_slots(self.log, self.facts.owner.clone(), first..=last),
                None => self.read_from(first).await?.0,
            };
            findings.push(self.finding(first, Remedy::Unknown(lost)));
        }
        if let Some(first) = end.filter(|&end| end <= ungathered.last) {
            // The sweeper may have taken some of it since it was sealed.
            let lost = match sealed.filter(|it| it.first == first) {
                Some(lost) => lost.clone(),
                None => self.read_from(first).await?.0,
            };
            findings.push(self.finding(first, Remedy::Retire(lost)));
        }
        findings.sort_by_key(|finding| !finding.applied);
        Ok(findings)
    }

    async fn read_from(&self, seq: Seq) -> Result<(LostWrites, FirstSeals)> {
        let owner = self.facts.owner.clone();
        read_rest(self.store, LostWrites::in_slots(self.log, owner, seq..=self.facts.last)).await
    }

    /// A finding about the slots from `first` on. It names the nearest bad slot.
    fn finding(&self, first: Seq, remedy: Remedy) -> Finding {
        let nearest = self.facts.bad.range(first..).next().or(self.facts.bad.last_key_value());
        let problem = nearest.expect("the log has a bad slot").1.clone();
        Finding { problem, applied: remedy != Remedy::AlreadyRepaired, remedy }
    }

    /// The fate of each bad slot before `end`, provided that the log gets that far.
    async fn fates_before(&self, end: Seq) -> Result<BTreeMap<Seq, Fate>> {
        let has_other_repair = self.has_other_repair().await?;
        let slots = Vec::from_iter(self.facts.bad.range(..end).map(|(&seq, _)| seq));
        let judge = |seq| async move { Ok((seq, self.fate_of(seq, has_other_repair).await?)) };
        futures::stream::iter(slots).map(judge).buffered(MAX_CONCURRENT_READS).try_collect().await
    }

    async fn fate_of(&self, seq: Seq, has_other_repair: bool) -> Result<Fate> {
        let slot = Position { log: self.log, seq };
        let segment = match self.store.read_segment(slot).await {
            Ok(Some(Slot::Filled(segment))) => Some(segment),
            Ok(_) | Err(BucketError::Corrupt { .. }) => None,
            Err(error) => return Err(error.into()),
        };
        let (emptied, is_gathered) = (self.facts.emptied.get(&seq), seq <= self.facts.gathered);
        Ok(match segment {
            Some(segment) if is_stand_in(&segment) => {
                let is_sure = emptied != Some(&false) && !has_own_carrier(self.store, slot).await?;
                if is_sure { Fate::Emptied } else { Fate::Unknown }
            }
            Some(_) if !is_gathered => Fate::Kept,
            None if emptied == Some(&true) => Fate::Emptied,
            // An owner can put its segment over an empty one that a tide has already taken.
            _ if is_gathered && emptied.is_none() && !has_other_repair => Fate::Kept,
            _ => Fate::Unknown,
        })
    }

    /// Whether another repair may have emptied slots of this log. It would have reported that first.
    async fn has_other_repair(&self) -> Result<bool> {
        if self.store.head(ObjectKey::last_loss_of(self.log)).await?.is_none() {
            return Ok(false);
        }
        let listed = self.store.list(Prefix::Copies).await?;
        let ours = self.ledger.reports.lock();
        Ok(listed
            .iter()
            .any(|it| matches!(it.key, ObjectKey::LossReport(_)) && !ours.contains_key(&it.key)))
    }
}
