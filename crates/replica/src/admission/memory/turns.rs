//! Tokens take turns at something that only one request at a time may have.
//!
//! Only one request of each token is in the common queue. So however many a token sends, another
//! token waits for only one of them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::Caller;

/// It is first in, first out.
type Queue = tokio::sync::Mutex<()>;

#[derive(Debug, Default)]
pub(super) struct Turns {
    common: Arc<Queue>,
    /// The queues of the tokens that have the turn, or wait for it.
    own: Mutex<BTreeMap<Caller, Weak<Queue>>>,
}

/// Dropping it passes the turn on.
#[derive(Debug)]
pub(super) struct Turn {
    _common: OwnedMutexGuard<()>,
    _own: OwnedMutexGuard<()>,
}

impl Turns {
    pub fn try_take(&self, caller: Caller) -> Option<Turn> {
        let own = self.queue_of(caller).try_lock_owned().ok()?;
        Some(Turn { _own: own, _common: self.common.clone().try_lock_owned().ok()? })
    }

    pub async fn take(&self, caller: Caller) -> Turn {
        let own = self.queue_of(caller).lock_owned().await;
        Turn { _own: own, _common: self.common.clone().lock_owned().await }
    }

    /// Whether `caller` would have to wait, and only for other tokens.
    pub fn only_others_are_ahead(&self, caller: Caller) -> bool {
        self.queue_of(caller).try_lock().is_ok() && self.common.try_lock().is_err()
    }

    fn queue_of(&self, caller: Caller) -> Arc<Queue> {
        while_in_use(&mut self.own.lock(), caller, Arc::default)
    }
}

/// The value of `caller` in `map`, which keeps a value only while it is in use.
pub(super) fn while_in_use<T>(
    map: &mut BTreeMap<Caller, Weak<T>>,
    caller: Caller,
    new: impl FnOnce() -> Arc<T>,
) -> Arc<T> {
    map.get(&caller).and_then(Weak::upgrade).unwrap_or_else(|| {
        let value = new();
        map.retain(|_, value| value.strong_count() > 0);
        map.insert(caller, Arc::downgrade(&value));
        value
    })
}
