//! The `Date` of an answer over HTTP/2. `hyper` adds that of HTTP/1.1.

use std::cell::RefCell;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use http::HeaderValue;

/// The start of the year 10000, which a date cannot express.
const END_OF_DATES: u64 = 253_402_300_800;

thread_local! {
    /// The last second that was asked for, and its text.
    static LATEST: RefCell<Option<(u64, HeaderValue)>> = const { RefCell::new(None) };
}

/// The present time, unless the machine's clock is too wrong to be written as a date.
pub fn now() -> Option<HeaderValue> {
    let second = SystemTime::now().duration_since(UNIX_EPOCH).ok()?.as_secs();
    LATEST.with_borrow_mut(|latest| {
        latest.take_if(|(known, _)| *known != second);
        if latest.is_none() && second < END_OF_DATES {
            let text = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_secs(second));
            *latest = Some((second, text.try_into().ok()?));
        }
        Some(latest.as_ref()?.1.clone())
    })
}
