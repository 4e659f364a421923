//! How the manifest's [`History`] changes (rules H2 to H4 in `docs/protocol.md`). No I/O.
//!
//! An entry that is removed never comes back, because a delete of its files may be on its way.

use std::time::Duration;

use tidemark_bucket::format::{History, Pack, Pin, TideHeader};

const MAX_PIN_INTERVAL: Duration = Duration::from_secs(3600);
/// A short window has this many pins, so that little more than the window is kept.
const MIN_PINS_PER_WINDOW: u32 = 4;
/// Every replica fetches the manifest, so it lists at most about this many packs.
const MAX_LISTED_PACKS: usize = 1024;

/// The time between two automatic pins. A restore folds at most this much of the tides.
pub fn pin_interval(window: Duration) -> Duration {
    MAX_PIN_INTERVAL.min(window / MIN_PINS_PER_WINDOW)
}

/// The time for an automatic pin of the snapshot that ends with `header`, if one is due.
pub fn pin_due(history: &History, header: &TideHeader) -> Option<u64> {
    if history.window.is_zero() {
        return None;
    }
    let Some(last) = history.automatic().next_back() else { return Some(history.since_ms) };
    let cut_ms = header.clocks.store.time_s.saturating_mul(1000);
    let time_ms = history.packs.iter().map(|pack| pack.time_ms).fold(cut_ms, u64::max);
    // A clock that has been set back must not stop the pins.
    let age = Duration::from_millis(time_ms.abs_diff(last.time_ms));
    let is_due = age >= pin_interval(history.window) || history.packs.len() >= MAX_LISTED_PACKS;
    (is_due && header.tide > last.tide).then_some(time_ms)
}

/// Adds what one fold has stored: a `pin` of the snapshot before it, which has taken over the listed
/// packs, and the `packs` of its own tides.
pub fn add(history: &mut History, pin: Option<Pin>, packs: Vec<Pack>) {
    if let Some(pin) = pin {
        history.pins.push(pin);
        history.packs.clear();
    }
    history.packs.extend(packs);
}

/// Drops the automatic pins that no moment within the window needs. That is judged by the slowest
/// clock in `header`, as the deadlines of rows are.
pub fn expire(history: &mut History, header: &TideHeader) {
    let window_ms = history.window.as_millis() as u64;
    let is_old = |pin: &&Pin| pin.time_ms.saturating_add(window_ms) <= header.clocks.slowest_ms();
    let base = history.automatic().rfind(is_old).map(|pin| pin.tide);
    if let Some(base) = base {
        history.pins.retain(|pin| pin.name.is_some() || pin.tide >= base);
    }
}

/// Changes the setting, at the store's time `now_ms`.
pub fn set_window(history: &mut History, window: Duration, now_ms: u64) {
    if window.is_zero() {
        history.pins.retain(|pin| pin.name.is_some());
        (history.packs, history.since_ms) = Default::default();
    } else if history.window.is_zero() {
        history.since_ms = now_ms;
    }
    history.window = window;
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::format::{Clocks, File, Reading};
    use tidemark_bucket::{FileName, Nonce};

    use super::*;

    const HOUR_S: u64 = 3600;

    fn header(time_s: u64) -> TideHeader {
        let clocks = Clocks::at(Reading { time_s, uptime_s: 0 });
        TideHeader { tide: time_s, clocks, ..TideHeader::first(Nonce(0)) }
    }

    fn pin(name: Option<&str>, tide: u64, time_ms: u64) -> Pin {
        let file = File { name: FileName { epoch: 1, id: Nonce(tide) }, meta: Default::default() };
        Pin { name: name.map(Into::into), tide, time_ms, file }
    }

    fn fold(history: &mut History, header: &TideHeader) {
        let due = pin_due(history, header).map(|time_ms| pin(None, header.tide, time_ms));
        add(history, due, Vec::new());
        expire(history, header);
    }

    fn day() -> History {
        let mut history = History { pins: vec![pin(Some("kept"), 0, 0)], ..History::default() };
        set_window(&mut history, Duration::from_secs(24 * HOUR_S), 1000);
        history
    }

    #[test]
    fn the_pins_cover_the_window_and_at_most_one_interval_more() {
        let mut history = day();
        for now_s in (1..100 * HOUR_S).step_by(60) {
            fold(&mut history, &header(now_s));
            let covered_s = now_s - history.automatic().next().unwrap().time_ms / 1000;
            assert!(((now_s - 1).min(24 * HOUR_S)..=25 * HOUR_S).contains(&covered_s), "{now_s}");
        }
        assert_eq!((history.automatic().count(), history.named("kept").is_some()), (25, true));
    }

    #[test]
    fn one_clock_that_is_ahead_drops_no_pin_and_stops_no_later_one() {
        let mut history = day();
        fold(&mut history, &header(1));
        let ahead = Clocks { slowest_s: 2, ..header(1000 * HOUR_S).clocks };
        fold(&mut history, &TideHeader { clocks: ahead, ..header(2) });
        assert_eq!(history.from(), Some(1));
        (3..30 * HOUR_S).step_by(60).for_each(|now_s| fold(&mut history, &header(now_s)));
        assert_eq!(history.automatic().count(), 25);
    }

    #[test]
    fn a_window_of_zero_keeps_only_the_named_pins_and_a_new_one_starts_afresh() {
        let mut history = day();
        fold(&mut history, &header(1));
        set_window(&mut history, Duration::ZERO, 5000);
        fold(&mut history, &header(6));
        assert_eq!(history, History { pins: vec![pin(Some("kept"), 0, 0)], ..History::default() });
        set_window(&mut history, Duration::from_secs(60), 7000);
        assert_eq!(pin_due(&history, &header(6)), Some(7000));
    }
}
