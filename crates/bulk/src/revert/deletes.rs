//! The rows that have been deleted since the earlier version, as far as the tides have been read.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use tidemark_crdt::TideNo;
use tokio::sync::Mutex;

use super::History;
use crate::Error;

/// A replica can test `not_deleted_since` only of a tide that is still kept, so no older one is named.
const MAX_AGE_MS: u64 = 20_000;

pub(super) struct Deletes<'a, H> {
    history: &'a H,
    keys: RefCell<BTreeSet<String>>,
    /// The last tide whose deletes have been looked for.
    tide: Cell<TideNo>,
    /// When that was done, by the store's clock.
    read_at_ms: Cell<u64>,
    /// Whether some tides were no longer kept.
    has_gap: Cell<bool>,
    may_have_gap: bool,
    /// The newest tide that anyone has asked for, so that one read serves all who wait.
    wanted: Cell<TideNo>,
    reading: Mutex<()>,
}

impl<'a, H: History> Deletes<'a, H> {
    /// No delete is known yet of those after the tide `since`.
    pub fn new(history: &'a H, since: TideNo, may_have_gap: bool) -> Self {
        let (keys, read_at_ms, has_gap, wanted, reading) = Default::default();
        Self {
            history,
            keys,
            tide: since.into(),
            read_at_ms,
            has_gap,
            may_have_gap,
            wanted,
            reading,
        }
    }

    pub fn tide(&self) -> TideNo {
        self.tide.get()
    }

    pub fn has_gap(&self) -> bool {
        self.has_gap.get()
    }

    /// Whether the row `key` counts as deleted. After a gap, each that is absent does.
    pub fn includes(&self, key: &str, is_absent: bool) -> bool {
        self.keys.borrow().contains(key) || is_absent && self.has_gap()
    }

    /// As [`Self::reach`], unless the tides have been read lately.
    pub async fn keep_up_with(&self, tide: TideNo) -> Result<(), Error> {
        let is_old = self.history.now_ms().abs_diff(self.read_at_ms.get()) > MAX_AGE_MS;
        if is_old { self.reach(tide).await } else { Ok(()) }
    }

    /// Reads the tides up to `tide`, which a replica has applied.
    pub async fn reach(&self, tide: TideNo) -> Result<(), Error> {
        self.wanted.set(self.wanted.get().max(tide));
        let _reading = self.reading.lock().await;
        if self.tide() >= tide {
            return Ok(());
        }
        let upto = self.wanted.get();
        match self.history.deleted_since(self.tide()).await? {
            Some(keys) => self.keys.borrow_mut().extend(keys),
            None if self.may_have_gap => self.has_gap.set(true),
            None => {
                return Err(Error::InDoubt(
                    "the tides since that version are no longer kept, so a row that was erased and \
                     then written to again looks like one that was changed. Add --without-history \
                     to put such rows back too, with their erased fields"
                        .into(),
                ));
            }
        }
        self.tide.set(upto);
        self.read_at_ms.set(self.history.now_ms());
        Ok(())
    }
}
