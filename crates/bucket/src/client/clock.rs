//! Keeping a system clock that is set before 1970 away from the libraries that cannot handle it.
//!
//! The libraries that sign requests, check certificates and write HTTP dates read the system clock
//! themselves, and panic if it is before 1970. So the clock is checked each time before they run.
//! The process then behaves as if it were cut off from the bucket, until the clock is corrected.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

/// The system clock is set before 1970.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("this machine's clock is set before 1970; correct it, for example with NTP")]
pub struct InvalidClock;

/// Fails while the system clock is before 1970. It logs when that begins and when it ends.
#[allow(clippy::disallowed_methods, reason = "it checks the clock that the libraries read")]
pub fn check_clock() -> Result<(), InvalidClock> {
    static WAS_VALID: AtomicBool = AtomicBool::new(true);
    let valid = SystemTime::now() >= UNIX_EPOCH;
    if WAS_VALID.load(Ordering::Relaxed) != valid
        && WAS_VALID.swap(valid, Ordering::Relaxed) != valid
    {
        if valid {
            tracing::info!("this machine's clock is valid again");
        } else {
            tracing::error!("{InvalidClock}");
        }
    }
    if valid { Ok(()) } else { Err(InvalidClock) }
}

/// Runs `work`, and drops it instead of polling it if the clock is invalid.
pub async fn while_clock_is_valid<F: Future>(work: F) -> Result<F::Output, InvalidClock> {
    let mut work = pin!(work);
    poll_fn(|context| {
        check_clock()?;
        work.as_mut().poll(context).map(Ok)
    })
    .await
}
