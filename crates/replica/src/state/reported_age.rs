//! The age that answers report (rule R2 in `docs/protocol.md`). Only `age_ms` and `stale` depend on
//! it, so it claims no more than the replica has verified.
//!
//! A 404 for the next tide also comes if the bucket has lost that tide. Only a look at the tide's
//! copy rules that out (see `pull::unfilled_slot`). So such 404s count only for a short time after
//! the last tide, or after a look that found no copy.

use std::time::Duration;

use tidemark_crdt::TideNo;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct ReportedAge {
    /// The last tide applied.
    tide: TideNo,
    /// When the tide reader was last confirmed to have the newest tide.
    confirmed_at: Option<Instant>,
    /// The same, without its 404s for the tide after `tide`.
    unfilled_at: Option<Instant>,
    /// Those 404s count until this time.
    trusted_until: Option<Instant>,
}

impl ReportedAge {
    /// Records a step of the tide reader, which has left the replica at `tide`. If that is a new
    /// tide, 404s for the next one count for the time `trust`.
    pub fn record_pull(&mut self, tide: TideNo, confirmed_at: Option<Instant>, trust: Duration) {
        self.confirmed_at = confirmed_at;
        if std::mem::replace(&mut self.tide, tide) != tide || self.unfilled_at.is_none() {
            self.unfilled_at = confirmed_at;
            self.trusted_until = Some(Instant::now() + trust);
        }
    }

    /// Records that the tide after `tide` had no copy `at` that time.
    pub fn record_no_copy(&mut self, tide: TideNo, at: Instant, trust: Duration) {
        if tide == self.tide {
            self.unfilled_at = self.unfilled_at.max(Some(at));
            self.trusted_until = Some(at + trust);
        }
    }

    /// Records that the tide after `tide` has only a copy, and so may have been lost.
    pub fn record_only_copy(&mut self, tide: TideNo) {
        self.trusted_until.take_if(|_| tide == self.tide);
    }

    /// The age by the replica's timer, unless nothing has been confirmed yet.
    pub(super) fn at(&self, now: Instant) -> Option<Duration> {
        let is_trusted = self.trusted_until.is_some_and(|until| now < until);
        let since =
            if is_trusted { self.confirmed_at } else { self.confirmed_at.min(self.unfilled_at) };
        Some(now - since?)
    }
}
