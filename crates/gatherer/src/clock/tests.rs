use tidemark_bucket::Nonce;

use super::*;

const START_MS: u64 = 1_800_000_000_000;
const TEN_YEARS_MS: u64 = 315_360_000_000;

/// The readings of a correct machine, `ms` after `began`.
fn readings(began: Instant, ms: u64, store_ms: u64) -> Readings {
    let timer = began + Duration::from_millis(ms);
    Readings { timer, wall_ms: START_MS + ms, store_ms, store_latest_ms: store_ms + 2_000 }
}

fn header_at(clock_ms: u64) -> TideHeader {
    TideHeader { clock_ms, ..TideHeader::first(Nonce(1)) }
}

/// A replica adds the announced step to its timestamps, and a store that is ahead does not limit it.
#[test]
fn an_announced_step_does_not_grow_by_earlier_time_that_the_store_confirms_late() {
    let (began, store_ms) = (Instant::now(), START_MS + TEN_YEARS_MS);
    let mut header = header_at(START_MS - 60_000);
    let mut clock = DatabaseClock::new(&header, readings(began, 0, store_ms));
    // No log reports, so the step waits. The store's lower bound rises only every two seconds.
    for ms in (100..=4_500).step_by(100) {
        header.tide += 1;
        clock.advance(readings(began, ms, store_ms + ms / 2_000 * 2_000), &mut header);
        let lead_ms = (header.clock_ms + header.clock_step_ms) as i64 - (START_MS + ms) as i64;
        assert!((-100..=0).contains(&lead_ms), "the step ends {lead_ms} ms ahead");
    }
}

#[test]
fn a_new_gatherer_takes_from_the_uptime_what_the_last_one_found_it_to_have_gained() {
    let (began, mut header) = (Instant::now(), header_at(START_MS));
    let mut clock = DatabaseClock::new(&header, readings(began, 0, START_MS));
    clock.report(1, START_MS - 5_000, header.tide);
    header.tide += 1;
    clock.advance(readings(began, 0, START_MS), &mut header);
    assert_eq!(header.confirmed_clock_ms(), START_MS - 5_000);

    let mut next = DatabaseClock::new(&header, readings(began, 0, START_MS));
    assert_eq!(next.agreed.uptime_in(Duration::from_secs(20)), Duration::from_secs(15));
}

/// Found by the random run `clocks` 1000005572. A replica whose wall clock is behind stamps by the
/// clock and the announced step.
#[test]
fn a_step_stays_announced_while_the_clock_falls_further_behind() {
    let began = Instant::now();
    let at = |ms| Readings { store_latest_ms: START_MS + ms, ..readings(began, ms, START_MS + ms) };
    for lag_ms in (11_000..13_000).step_by(50) {
        let mut header = TideHeader { clock_unconfirmed_ms: 1_500, ..header_at(START_MS - lag_ms) };
        let mut clock = DatabaseClock::new(&header, at(0));
        // No log reports, so the step waits.
        for ms in (0..19_000).step_by(100) {
            header.tide += 1;
            clock.advance(at(ms), &mut header);
            let behind_ms = (START_MS + ms).saturating_sub(header.clock_ms + header.clock_step_ms);
            assert!(behind_ms < 500, "{behind_ms} ms behind at {ms} ms, from {lag_ms} ms");
        }
    }
}
