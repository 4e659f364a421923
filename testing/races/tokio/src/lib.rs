//! Tokio, with task-local values and `watch` channels that work under Shuttle.
//!
//! Tokio keeps a task-local value in a thread-local variable while its task is polled. All of Shuttle's
//! threads share one system thread and can be switched in the middle of a poll, so here the
//! variable belongs to Shuttle's thread.

use std::cell::RefCell;
use std::pin::Pin;
use std::task::{Context, Poll};

#[doc(hidden)]
pub use shuttle::thread_local as __thread_local;
pub use tokio::*;

/// As [`tokio::sync`].
pub mod sync {
    pub use tokio::sync::*;

    pub mod watch;
}

/// Declares a [`LocalKey`].
#[macro_export]
macro_rules! task_local {
    ($(#[$attribute:meta])* $visibility:vis static $name:ident: $value:ty;) => {
        $(#[$attribute])* $visibility static $name: $crate::LocalKey<$value> = {
            $crate::__thread_local!(
                static SLOT: ::std::cell::RefCell<Option<$value>> = Default::default()
            );
            $crate::LocalKey(&SLOT)
        };
    };
}

/// As [`tokio::task::LocalKey`].
pub struct LocalKey<T: 'static>(pub &'static shuttle::thread::LocalKey<RefCell<Option<T>>>);

/// No value is set.
#[derive(Debug)]
pub struct AccessError;

impl<T> LocalKey<T> {
    /// Sets `value` whenever `future` is polled.
    pub fn scope<F: Future>(&'static self, value: T, future: F) -> Scope<T, F> {
        Scope { key: self, value: Some(value), future: Box::pin(future) }
    }

    /// Calls `read` with the value, which must be set.
    pub fn with<R>(&'static self, read: impl FnOnce(&T) -> R) -> R {
        self.try_with(read).expect("the task-local value is set")
    }

    /// Calls `read` with the value, if it is set.
    pub fn try_with<R>(&'static self, read: impl FnOnce(&T) -> R) -> Result<R, AccessError> {
        self.0.with(|slot| slot.borrow().as_ref().map(read)).ok_or(AccessError)
    }
}

/// See [`LocalKey::scope`].
pub struct Scope<T: 'static, F> {
    key: &'static LocalKey<T>,
    value: Option<T>,
    future: Pin<Box<F>>,
}

impl<T: Unpin, F> Scope<T, F> {
    /// Takes the value back.
    pub fn take_value(mut self: Pin<&mut Self>) -> Option<T> {
        self.value.take()
    }
}

impl<T: Unpin, F: Future> Future for Scope<T, F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let slot = self.key.0;
        let outer = slot.with(|slot| slot.replace(self.value.take()));
        let result = self.future.as_mut().poll(context);
        self.value = slot.with(|slot| slot.replace(outer));
        result
    }
}
