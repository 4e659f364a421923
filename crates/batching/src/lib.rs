//! Wake-up coalescing: a busy single-threaded runtime handles its events in batches, as a network
//! card does with interrupt coalescing.
//!
//! A thread that gets thousands of small events a second is woken for nearly each of them. A
//! wake-up costs about as much CPU as the event. It also costs the sender, which has to interrupt
//! another core or give up its own. So while events are dense, the thread sleeps for the rest of a
//! millisecond instead of waiting on its sockets, and then handles all that have arrived.
//!
//! This delays an event by up to a millisecond, which is also the resolution of the runtime's
//! timers. A client that waits for each answer then sends one request in a millisecond. So a
//! replica batches [only while](only_while) it has many requests in flight.

use std::cell::{Cell, OnceCell};
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

/// The time from the start of one batch to the start of the next.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Events count as dense after a wait for one was shorter than this.
const MAX_DENSE_WAIT: Duration = Duration::from_micros(250);

/// The times at which a thread last began to wait for events, and then got some.
#[derive(Clone, Copy)]
struct LastWait {
    began: Instant,
    ended: Instant,
}

impl LastWait {
    /// How long to sleep at `now`, before the next wait.
    fn pause(self, now: Instant) -> Duration {
        if self.ended - self.began < MAX_DENSE_WAIT {
            BATCH_INTERVAL.saturating_sub(now - self.ended)
        } else {
            Duration::ZERO
        }
    }
}

thread_local! {
    static LAST_WAIT: Cell<Option<LastWait>> = const { Cell::new(None) };
    static CONDITION: OnceCell<Box<dyn Fn() -> bool>> = const { OnceCell::new() };
}

/// Makes the runtime of `builder`, which must have one thread, handle dense events in batches.
pub fn enable(builder: &mut Builder) -> &mut Builder {
    builder.on_thread_park(before_wait).on_thread_unpark(after_wait)
}

/// As [`enable`], but the thread batches nothing until it has called [`only_while`].
pub fn prepare(builder: &mut Builder) -> &mut Builder {
    enable(builder).on_thread_park(|| match CONDITION.with(|it| it.get().is_some_and(|it| it())) {
        true => before_wait(),
        false => LAST_WAIT.set(None),
    })
}

/// Lets this thread batch while `condition` holds, if its runtime was [prepared](prepare).
pub fn only_while(condition: impl Fn() -> bool + 'static) {
    CONDITION.with(|it| drop(it.set(Box::new(condition))));
}

fn before_wait() {
    if let Some(last) = LAST_WAIT.get() {
        std::thread::sleep(last.pause(Instant::now()));
    }
    let now = Instant::now();
    LAST_WAIT.set(Some(LastWait { began: now, ended: now }));
}

fn after_wait() {
    LAST_WAIT.set(LAST_WAIT.get().map(|wait| LastWait { ended: Instant::now(), ..wait }));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_sleeps_only_while_events_are_dense_and_never_for_longer_than_the_interval() {
        let pause_us = |waited_us, worked_us| {
            let began = Instant::now();
            let ended = began + Duration::from_micros(waited_us);
            LastWait { began, ended }.pause(ended + Duration::from_micros(worked_us)).as_micros()
        };
        assert_eq!(pause_us(0, 0), 1000);
        assert_eq!(pause_us(100, 400), 600);
        assert_eq!(pause_us(100, 1500), 0, "it is behind");
        assert_eq!(pause_us(900, 50), 0, "events are rare");
    }
}
