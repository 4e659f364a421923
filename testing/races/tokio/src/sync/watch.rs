//! A `watch` channel whose value may be borrowed while Shuttle switches threads.
//!
//! Tokio guards the value with a lock of the system. All of Shuttle's threads share one system thread,
//! so a sender that waited for that lock would stop the borrower too. Here it first waits in Shuttle.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use shuttle::sync::{Condvar, Mutex};
use tokio::sync::watch as real;
pub use tokio::sync::watch::error;

/// A readers-writer lock that one thread may take for reading several times. Shuttle can switch
/// threads in it only while some thread waits, so a short borrow counts as a single step.
#[derive(Debug, Default)]
struct Gate {
    borrows: AtomicUsize,
    writers: AtomicUsize,
    waiters: AtomicUsize,
    waiting: (Mutex<()>, Condvar),
}

/// One of the borrows or writers of a gate.
struct Hold<'a>(&'a Gate, &'a AtomicUsize);

impl Gate {
    fn hold_for_reading(&self) -> Hold<'_> {
        self.hold(&self.borrows, || self.writers.load(Relaxed) > 0)
    }

    fn read<'a, T>(&'a self, borrow: impl FnOnce() -> real::Ref<'a, T>) -> Ref<'a, T> {
        Ref { _hold: self.hold_for_reading(), value: borrow() }
    }

    fn write<T>(&self, change: impl FnOnce() -> T) -> T {
        let is_held = || self.borrows.load(Relaxed) + self.writers.load(Relaxed) > 0;
        let _hold = self.hold(&self.writers, is_held);
        change()
    }

    fn hold<'a>(&'a self, count: &'a AtomicUsize, must_wait: impl Fn() -> bool) -> Hold<'a> {
        while must_wait() {
            let (mutex, released) = &self.waiting;
            self.waiters.fetch_add(1, Relaxed);
            drop(released.wait_while(mutex.lock().unwrap(), |()| must_wait()));
            self.waiters.fetch_sub(1, Relaxed);
        }
        count.fetch_add(1, Relaxed);
        Hold(self, count)
    }
}

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        let Self(Gate { waiters, waiting: (mutex, released), .. }, count) = self;
        count.fetch_sub(1, Relaxed);
        if waiters.load(Relaxed) > 0 {
            drop(mutex.lock());
            released.notify_all();
        }
    }
}

/// As [`real::Ref`].
pub struct Ref<'a, T> {
    // This is dropped first.
    value: real::Ref<'a, T>,
    _hold: Hold<'a>,
}

impl<T> Deref for Ref<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

/// One end of a channel. The methods that do not touch the value are those of Tokio's end `E`.
#[derive(Clone, Debug, Default)]
pub struct End<E>(E, Arc<Gate>);

/// As [`real::Sender`].
pub type Sender<T> = End<real::Sender<T>>;
/// As [`real::Receiver`].
pub type Receiver<T> = End<real::Receiver<T>>;

impl<E> Deref for End<E> {
    type Target = E;

    fn deref(&self) -> &E {
        &self.0
    }
}

impl<E> DerefMut for End<E> {
    fn deref_mut(&mut self) -> &mut E {
        &mut self.0
    }
}

/// As [`real::channel`].
pub fn channel<T>(value: T) -> (Sender<T>, Receiver<T>) {
    let sender = Sender::new(value);
    let receiver = sender.subscribe();
    (sender, receiver)
}

#[allow(missing_docs, reason = "each is as in Tokio")]
impl<T> Sender<T> {
    pub fn new(value: T) -> Self {
        Self(real::Sender::new(value), Arc::default())
    }

    pub fn subscribe(&self) -> Receiver<T> {
        End(self.0.subscribe(), self.1.clone())
    }

    pub fn borrow(&self) -> Ref<'_, T> {
        self.1.read(|| self.0.borrow())
    }

    pub fn send(&self, value: T) -> Result<(), error::SendError<T>> {
        self.1.write(|| self.0.send(value))
    }

    pub fn send_replace(&self, value: T) -> T {
        self.1.write(|| self.0.send_replace(value))
    }

    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        self.1.write(|| self.0.send_modify(modify));
    }

    pub fn send_if_modified(&self, modify: impl FnOnce(&mut T) -> bool) -> bool {
        self.1.write(|| self.0.send_if_modified(modify))
    }
}

#[allow(missing_docs, reason = "each is as in Tokio")]
impl<T> Receiver<T> {
    pub fn borrow(&self) -> Ref<'_, T> {
        self.1.read(|| self.0.borrow())
    }

    pub fn borrow_and_update(&mut self) -> Ref<'_, T> {
        self.1.read(|| self.0.borrow_and_update())
    }

    pub async fn wait_for(
        &mut self,
        mut is_wanted: impl FnMut(&T) -> bool,
    ) -> Result<Ref<'_, T>, error::RecvError> {
        let Self(receiver, gate) = self;
        loop {
            {
                let hold = gate.hold_for_reading();
                if is_wanted(&receiver.borrow_and_update()) {
                    return Ok(Ref { value: receiver.borrow(), _hold: hold });
                }
            }
            receiver.changed().await?;
        }
    }
}
