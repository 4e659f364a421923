//! A value and a condition variable. Unlike a `watch` channel, it wakes its waiters in a fixed order, which
//! the simulator needs to replay a run.

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

#[derive(Default)]
pub(super) struct Monitor<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Monitor<T> {
    /// The value. A change that is made through this wakes nobody.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.value.lock()
    }

    /// Changes the value, and wakes all waiters.
    pub fn update(&self, change: impl FnOnce(&mut T)) {
        change(&mut self.lock());
        self.changed.notify_waiters();
    }

    /// Waits until `outcome` makes something of the value.
    pub async fn until<R>(&self, outcome: impl Fn(&T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = outcome(&self.lock()) {
                return found;
            }
            changed.await;
        }
    }
}
