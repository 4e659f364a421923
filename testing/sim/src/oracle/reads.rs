//! Checks of reads: their contents, session guarantees and freshness.

use std::fmt::Debug;
use std::time::Duration;

use tidemark_bucket::timing::VERIFY_404_AFTER;
use tidemark_crdt::{GATHERER_LOG, RowKey, RowValue, TideNo, VersionVector};
use tidemark_replica::{Digest, Error, Page, Pull, ReadResult, RequestOptions, Scan, Version};
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3;

use super::{Oracle, Violation, WriteSet, bail, ensure, first_page};

/// How much staler a read may be than it says. A tide's send time is that of its tick.
const MAX_AGE_ERROR: Duration = Duration::from_millis(100);

/// A client's call, and what was known when it was sent.
#[derive(Clone)]
pub(crate) struct Asked {
    pub at: Instant,
    pub call: RequestOptions,
    /// The writes that the call's session had written or been shown.
    pub known: WriteSet,
    /// The writes that had been reported saved, to anyone.
    pub saved: WriteSet,
    /// Whether the call's token comes from a history that the bucket no longer holds.
    pub has_lost_token: bool,
}

impl Oracle {
    /// The writes that `version` includes, if the database has ever been in such a state.
    pub fn writes_at(&self, version: &Version) -> Result<WriteSet, Violation> {
        self.writes_in(version.tide(), &version.vector())
    }

    fn writes_in(&self, number: TideNo, vector: &VersionVector) -> Result<WriteSet, Violation> {
        let Some(tide) = self.tide(number) else {
            bail!(Tides, "a read reports tide {number}, which does not exist");
        };
        let results =
            tide.headers().map(|header| self.check_vector(vector, number, &header.vector));
        results.reduce(Result::or).transpose()?;
        Ok(self.writes_where(|write| self.is_in(vector, write)))
    }

    /// Checks that `vector` is that of the `tide`, plus stored segments of at most one log.
    fn check_vector(
        &self,
        vector: &VersionVector,
        number: TideNo,
        tide: &VersionVector,
    ) -> Result<(), Violation> {
        let mut tide = tide.clone();
        tide.logs.insert(GATHERER_LOG, number);
        let tide = &tide;
        let same_logs = vector.next_log == tide.next_log && vector.logs.keys().eq(tide.logs.keys());
        let own: Vec<_> =
            vector.logs.iter().filter(|&(log, seq)| tide.logs.get(log) != Some(seq)).collect();
        let is_true = same_logs && own.len() <= 1 && vector.descends_from(tide);
        ensure!(is_true, Tides, "a read reports {vector:?}, but tide {number} has {tide:?}");
        for (log, &seq) in own {
            let stored = self.logs.get(log).map_or(0, |log| log.segments.len());
            ensure!(seq <= stored as u64, Saved, "a read shows {log}/{seq}, which is not saved");
        }
        Ok(())
    }

    /// Checks that `answer` is new enough, and is what `expect` makes of the writes in its version.
    /// Returns those writes.
    pub fn check_read<T: PartialEq + Debug>(
        &mut self,
        asked: &Asked,
        answer: &ReadResult<T>,
        expect: impl FnOnce(&Self, &WriteSet) -> T,
    ) -> Result<WriteSet, Violation> {
        let (shown, tide) = (self.writes_at(&answer.version)?, answer.version.tide());
        if let Some(id) = asked.known.without(&self.forfeited).missing_from(&shown) {
            bail!(Session, "a read at tide {tide} lacks write {id}");
        }
        if asked.call.pull == Pull::Strong {
            let missed = self.saved_before(asked).missing_from(&shown);
            ensure!(missed.is_none(), Strong, "a read at tide {tide} lacks write {missed:?}");
            self.tally.strong_answers += 1;
        }
        if let Some(since) = self.evidently_behind_since(tide) {
            let (behind, age) = (asked.at.saturating_duration_since(since), answer.age);
            let is_true = behind <= age + MAX_AGE_ERROR;
            ensure!(is_true, Age, "a read at tide {tide} is {behind:?} behind, and says {age:?}");
        }
        let (got, expected) = (&answer.value, expect(self, &shown));
        ensure!(*got == expected, Answer, "at tide {tide}\n  got {got:?}\n  not {expected:?}");
        self.tally.answers += 1;
        Ok(shown)
    }

    /// From when a replica at `tide` must know that there is a newer one.
    ///
    /// A lost tide looks like one that is still to come, until a later tide acknowledges it and the
    /// reader has had reason to look. The error carries over to the tides after it.
    fn evidently_behind_since(&self, tide: TideNo) -> Option<Instant> {
        if self.losses.lost_tides.is_empty() {
            return self.tide(tide + 1).map(|next| next.stored);
        }
        // A tide that was lost with its copy comes back from an operator, which no reader can tell.
        if self.losses.lost_tides.intersection(&self.losses.lost_copies).next().is_some() {
            return None;
        }
        let mut later = self.tides.iter().skip(tide as usize);
        Some(later.find(|it| it.header.acknowledged > tide)?.stored + VERIFY_404_AFTER)
    }

    /// The writes that a call with `pull=strong` must see.
    pub(super) fn saved_before(&self, asked: &Asked) -> WriteSet {
        asked.saved.without(&self.forfeited).without(&self.behind_double_holes(asked.at))
    }

    /// Rejects the errors that no fault can explain.
    pub fn check_error(&self, asked: &Asked, error: &Error) -> Result<(), Violation> {
        let allowed = match error {
            Error::Invalid(_) => asked.has_lost_token,
            Error::TooLarge
            | Error::NoSuchRow(_)
            | Error::ConditionFailed { .. }
            | Error::RowDeleted(_)
            | Error::KeyExpired
            | Error::KeyInDoubt
            | Error::KeyReused => false,
            Error::Corrupt(_) => self.damage_done,
            _ => true,
        };
        ensure!(allowed, Available, "a good call was told: {error}");
        Ok(())
    }

    pub fn page(&self, scan: &Scan, writes: &WriteSet, max_size: usize) -> Page {
        let wanted = |key: &&RowKey| {
            key.as_bytes().starts_with(scan.prefix.as_bytes()) && Some(*key) > scan.after.as_ref()
        };
        let found = self.row_keys().filter(wanted).filter_map(|key| self.row(key, writes));
        let (rows, has_more) = first_page(found, scan.limit, max_size);
        let next = rows.last().filter(|_| has_more).map(|last| last.key.clone());
        Page { rows, too_large: Vec::new(), next }
    }
}

pub(crate) fn expect_digest(oracle: &Oracle, writes: &WriteSet) -> Digest {
    let (mut hasher, mut rows) = (Xxh3::new(), 0);
    for row in oracle.rows(writes) {
        hasher.update(&postcard::to_stdvec::<RowValue>(&row).expect("a vector takes any bytes"));
        rows += 1;
    }
    Digest { digest: format!("{:032x}", hasher.digest128()), rows }
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::Nonce;
    use tidemark_bucket::format::{Manifest, Settings};

    use super::*;
    use crate::Promise;
    use crate::oracle::TrueTide;

    #[test]
    fn a_version_may_not_name_a_log_that_its_tide_lacks() {
        let header = Manifest::new(Nonce(1), Nonce(2), Settings::default()).header;
        let mut vector = header.vector.clone();
        vector.logs.insert(GATHERER_LOG, 1);
        let tides = vec![TrueTide::new(header)];
        let oracle = Oracle { tides, ..Oracle::default() };
        assert!(oracle.writes_in(1, &vector).is_ok());

        vector.logs.insert(7, 1);
        assert_eq!(oracle.writes_in(1, &vector).unwrap_err().promise, Promise::Tides);
    }
}
