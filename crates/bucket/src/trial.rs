//! Switches for measuring the other side of a trade-off, read from `TIDEMARK_TRY_<NAME>`.
//!
//! They are here only until the numbers are in the journal.

use std::str::FromStr;
use std::sync::LazyLock;

use crate::log::Probing;

/// `TIDEMARK_TRY_HEDGING=false` sends no twins for slow requests.
pub static HEDGING: LazyLock<bool> = LazyLock::new(|| switch("HEDGING").unwrap_or(true));
/// `TIDEMARK_TRY_MARGIN` is a scouted reader's margin, in milliseconds.
pub static MARGIN: LazyLock<Option<f64>> = LazyLock::new(|| switch("MARGIN"));

/// The value of one switch.
pub fn switch<T: FromStr>(name: &str) -> Option<T> {
    std::env::var(format!("TIDEMARK_TRY_{name}")).ok()?.parse().ok()
}

/// `TIDEMARK_TRY_PROBING=blind` or `creeping` replaces the usual way to probe.
pub fn probing(usual: Probing) -> Probing {
    match switch::<String>("PROBING").as_deref() {
        Some("blind") => Probing::Blind,
        Some("creeping") => Probing::Creeping,
        _ => usual,
    }
}
