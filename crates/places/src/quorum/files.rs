//! Snapshot files in a quorum (rule Q12 in `docs/protocol.md`).
//!
//! A file has no twin, since a second place has it. It never changes and has checksums, so a reader
//! asks the nearest place, and hedges with the next.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{OptionFuture, join_all};
use futures::stream::FuturesUnordered;
use tidemark_bucket::format::{File, Manifest, may_be_seal};
use tidemark_bucket::{DownloadWatch, Error, ObjectKey, Priority, Result, decode_download};
use tokio::time::Instant;

use super::{Kind, Place, Quorum, Subset};
use crate::read::{ReadLimits, patience_for, until_late};
use crate::spill::SpillRate;

/// A place that refuses reads is down, and not throttled, once it has served none for this long.
const DOWN_TIMEOUT: Duration = Duration::from_secs(3);

impl Quorum {
    /// Stores `file` in two places. The third gets it too, unless it is silent.
    pub(crate) async fn put_file(&self, file: &File, bytes: Bytes) -> Result<()> {
        let put = |place: Place| {
            place.note_upload(bytes.len());
            let (key, bytes) = (file.key(), bytes.clone());
            async move { place.bucket().put(key, bytes).await }
        };
        self.store_in_two(Kind::FileWrite, put).await
    }

    /// The limits on reads of files. The readers of a throttled place keep to its limit, and add only
    /// their share of a fixed rate in the next.
    pub(crate) fn read_limits(&self) -> ReadLimits {
        let Some(rate) = self.spill_rate() else {
            return ReadLimits::of(self.nearest(Kind::FileRead)[0].bucket());
        };
        let limits = ReadLimits::of(self.own().bucket());
        ReadLimits { fetch_interval: limits.fetch_interval.map(|it| rate.shorten(it)), ..limits }
    }

    /// The rate at which reads may leave the own place, if that is throttled.
    fn spill_rate(&self) -> Option<SpillRate> {
        let own = self.own().bucket();
        // A place also serves no read if all of them fit in the share that leaves it.
        let is_down = || {
            self.own().is_silent(Kind::FileRead)
                && own.last_read().is_none_or(|at| at.elapsed() > DOWN_TIMEOUT)
        };
        if !own.limits(Priority::ColdRead) || is_down() {
            return None;
        }
        let replicas = own.known_manifest()?.0.header.vector.logs.len();
        let limited = self.places().iter().filter(|it| it.bucket().limits(Priority::Background));
        Some(match limited.count() {
            1 => SpillRate::among(replicas / self.places().len()),
            _ => SpillRate::NONE,
        })
    }

    /// Reads and decodes a `range` of `key`, which is a snapshot file or a tide.
    pub(crate) async fn fetch_range<T>(
        &self,
        key: ObjectKey,
        range: &Range<u64>,
        decode: &impl Fn(Bytes) -> Result<T>,
    ) -> Result<T> {
        let result = self.fetch_from_nearest(key, range, decode).await;
        match (result, key) {
            // A tide that a takeover has adopted may be left only as its copy.
            (Err(error), ObjectKey::Tide(term, tide)) => {
                let copy = ObjectKey::TideCopy(tide, term);
                match self.fetch_from_nearest(copy, range, decode).await {
                    // A false seal may have come and gone since the tide was swept.
                    Err(Error::Gone(_))
                        if matches!(error, Error::Corrupt { .. })
                            && self.own().bucket().manifest().await?.value.header.tide >= tide =>
                    {
                        Err(Error::Gone(key))
                    }
                    Err(Error::Gone(_)) => Err(error),
                    result => result,
                }
            }
            (Err(Error::Gone(_)), _) if self.is_in_snapshot(key).await? => {
                Err(Error::lost(key)).inspect_err(Error::raise_alarm)
            }
            (result, _) => result.inspect_err(Error::raise_alarm),
        }
    }

    async fn is_in_snapshot(&self, key: ObjectKey) -> Result<bool> {
        let bucket = self.own().bucket();
        let names = |manifest: &Manifest| bucket.named_file(manifest, key).is_some();
        Ok(bucket.known_manifest().is_some_and(|(known, _)| names(&known))
            && names(&bucket.manifest().await?.value))
    }

    async fn fetch_from_nearest<T>(
        &self,
        key: ObjectKey,
        range: &Range<u64>,
        decode: &impl Fn(Bytes) -> Result<T>,
    ) -> Result<T> {
        let (kind, began, watch) = (Kind::FileRead, Instant::now(), DownloadWatch::default());
        let read = |place: &Place| {
            let (place, watch) = (place.clone(), &watch);
            async move {
                let get = || place.bucket().get_range(key, range.clone());
                let result = match watch.watch(decode_download(key, get, decode)).await {
                    Err(error @ Error::Corrupt { .. }) => {
                        Err(unless_sealed(&place, key, error).await)
                    }
                    result => result,
                };
                (place, result)
            }
        };
        let (own, mut unasked) = (self.own(), self.nearest(kind));
        let spills = self.spill_rate().is_some_and(|rate| own.take_spill(rate));
        unasked.sort_by_key(|it| spills && (it.index() == own.index() || it.is_silent(kind)));
        let first = unasked.remove(0);
        let mut reads = FuturesUnordered::from_iter([read(first)]);
        let is_trial = own.is_silent(kind) && own.take_trial(kind);
        if is_trial {
            reads.extend(unasked.extract_if(.., |it| it.index() == own.index()).map(read));
        }
        let (mut own_has_answered, mut lacking, mut damage, mut failure) = (false, 0, None, None);
        loop {
            if reads.is_empty() && !unasked.is_empty() {
                reads.push(read(unasked.remove(0)));
            }
            let mut is_held_back = false;
            let hedge = unasked.first().copied().map(async |next| {
                until_late(patience_for(next.distance()), &watch).await;
                is_held_back = true;
                self.until_may_ask(next, kind, Subset::from_iter([first.index()])).await;
            });
            let (place, result) = tokio::select! {
                biased;
                Some(answer) = reads.next() => answer,
                Some(()) = OptionFuture::from(hedge) => {
                    reads.push(read(unasked.remove(0)));
                    continue;
                }
                else => break,
            };
            if !matches!(result, Err(Error::Unreachable(_) | Error::Misconfigured(_))) {
                // An answer that a hedge would have beaten must not end a silence that is forming.
                if !is_held_back {
                    place.note_answer(kind);
                }
                own_has_answered |= place.index() == own.index();
            }
            match result {
                Ok(found) => {
                    if !reads.is_empty() && place.index() != first.index() && !is_trial {
                        place.bucket().note_repeat_won();
                    }
                    if !own_has_answered && !spills && (is_trial || !own.is_silent(kind)) {
                        own.note_failure(kind, began);
                    }
                    if damage.is_some() && matches!(key, ObjectKey::File(_)) {
                        own.bucket().report_bad_file(key);
                    }
                    return Ok(found);
                }
                Err(Error::Gone(_)) => lacking += 1,
                Err(error @ Error::Corrupt { .. }) => damage = Some(error),
                Err(error) => failure = Some(error),
            }
            // The object has been swept, and a silent place is not worth the wait.
            let has_silent = self.places().iter().any(|it| it.is_silent(kind));
            if lacking >= self.majority()
                && (has_silent || failure.is_some())
                && !self.is_in_snapshot(key).await?
            {
                return Err(Error::Gone(key));
            }
        }
        Err(failure.or(damage).unwrap_or(Error::Gone(key)))
    }

    /// Reads all of `file` in every place, and stores it again where it is damaged.
    pub async fn restore_file(&self, file: &File) -> Result<()> {
        let reads = self.places().iter().map(|place| place.bucket().get_file(file, file.key()));
        let found = join_all(reads).await;
        let copies = || self.places().iter().zip(&found);
        let copies =
            || copies().filter_map(|(place, it)| Some((place, it.as_ref().ok()?.as_ref()?)));
        let Some((_, intact)) = copies().find(|(_, it)| it.checked.is_ok()) else { return Ok(()) };
        for (place, _) in copies().filter(|(_, it)| it.checked.is_err()) {
            let key = file.key();
            tracing::warn!(place = place.name(), %key, "a place has a damaged file; copying it again");
            place.bucket().put(key, intact.bytes.clone()).await?;
        }
        Ok(())
    }
}

/// The error of a read that has found `damage`. A seal in an adopted tide's slot is none.
async fn unless_sealed(place: &Place, key: ObjectKey, damage: Error) -> Error {
    let ObjectKey::Tide(..) = key else { return damage };
    match Box::pin(place.bucket().head(key)).await {
        Ok(size) if size.is_none_or(may_be_seal) => Error::Gone(key),
        Ok(_) => damage,
        Err(error) => error,
    }
}
