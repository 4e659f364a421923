//! Notices a store that queues what it cannot serve, in place of answering 503. No I/O.
//!
//! A long latency says nothing, since the store may be far or slow. But while a queue grows, each
//! request takes longer than those sent just before it. So the latest answers are put into groups, in
//! the order in which their requests were sent, and each group must be slower than the one before.
//! A store that turns slow shows one such step, an outage shows falling latencies, and noise no order.
//!
//! That takes several latencies, in which a queue can grow by seconds. A [rise](Queueing::rise) of the
//! median latency shows much sooner, and requests are spaced out by about that rise. If the store has
//! only turned slow, its new latency is the usual one a few seconds later.
//!
//! A store that stops and starts, or whose queue is already long, shows no growth. It only [keeps
//! answering late](Queueing::is_late). So does a bad link, and the gatherer tells the two apart by how many
//! replicas report it.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::decaying_count::DecayingCount;
use super::throttling::SHORTAGE_TIMEOUT;

const GROUPS: usize = 4;
const GROUP_SIZE: usize = 8;
/// Answers are sampled this often in each latency, so that a queue which grows slowly shows too.
const SAMPLES_PER_LATENCY: u32 = 8;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// Nearly all of a group must exceed the median of the one before by this much.
const MIN_STEP: Duration = Duration::from_millis(10);
/// The last group must have waited this long. A shorter queue costs less time than longer gaps do.
const MIN_WAIT: Duration = Duration::from_millis(250);
/// The first and the last group must have been sent this far apart. A burst's queue ends by itself.
const MIN_GROWTH_TIME: Duration = Duration::from_millis(300);

/// The latency has risen if most of the last so many answers took this much longer than was usual at
/// some point in this time.
const RISE_ANSWERS: usize = 8;
const MIN_RISE: Duration = Duration::from_millis(100);
const RISE_TIME: Duration = Duration::from_secs(4);

/// Any store has a few slow requests. Late answers count only from this share on.
const MIN_LATE_SHARE: f64 = 0.05;
/// Late answers must keep coming for this long. After one pause of the store or of this process, they
/// come all at once.
const MIN_LATE_TIME: Duration = Duration::from_secs(1);
const LATE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
struct Sample {
    sent: Instant,
    took: Duration,
}

/// The latest latencies of one process's reads, or of its small writes.
#[derive(Clone)]
pub(super) struct Queueing {
    answers: DecayingCount,
    late_answers: DecayingCount,
    samples: VecDeque<Sample>,
    last_growth: Option<Instant>,
    /// When the first and the latest of a series of late answers came.
    late: Option<(Instant, Instant)>,
    /// The latencies of the very last answers.
    latest: [Duration; RISE_ANSWERS],
    /// The medians that `samples` has had in the last [`RISE_TIME`], and when. Each is below all later ones.
    medians: VecDeque<(Instant, Duration)>,
}

impl Queueing {
    pub fn new(now: Instant) -> Self {
        Self {
            answers: DecayingCount::zero(now),
            late_answers: DecayingCount::zero(now),
            samples: VecDeque::new(),
            last_growth: None,
            late: None,
            latest: Default::default(),
            medians: VecDeque::new(),
        }
    }

    /// Notes the answer to an attempt that was sent at `sent`. The fastest answers take `min_rtt`.
    pub fn on_answer(&mut self, sent: Instant, now: Instant, min_rtt: Duration, is_late: bool) {
        let took = now - sent;
        self.latest.rotate_right(1);
        self.latest[0] = took;
        self.answers.add(now);
        if is_late {
            self.late_answers.add(now);
            if self.late_answers.count >= MIN_LATE_SHARE * self.answers.count {
                self.late = Some((self.late_series(now).map_or(now, |(first, _)| first), now));
            }
        }

        let next_sample = |last: &Sample| {
            last.sent + last.took + MIN_SAMPLE_INTERVAL.max(last.took / SAMPLES_PER_LATENCY)
        };
        if self.samples.back().is_some_and(|last| now < next_sample(last)) {
            return;
        }
        self.samples.push_back(Sample { sent, took });
        let usual = median(&mut Vec::from_iter(self.samples.iter().map(|it| it.took)));
        while self.medians.pop_front_if(|it| now - it.0 >= RISE_TIME).is_some() {}
        // The median follows a rise late, and more so once requests are spaced out. To note the old
        // latency again meanwhile would prolong the rise.
        let is_outdated = !self.rise(now).is_zero()
            && self.medians.front().is_some_and(|it| usual < it.1 + MIN_RISE);
        if !is_outdated {
            while self.medians.pop_back_if(|it| it.1 >= usual).is_some() {}
            self.medians.push_back((now, usual));
        }
        if self.samples.len() == GROUPS * GROUP_SIZE {
            if took >= min_rtt + MIN_WAIT && self.has_grown_beyond(min_rtt + MIN_WAIT) {
                self.last_growth = Some(now);
            }
            self.samples.pop_front();
        }
    }

    /// Whether a queue has grown lately.
    pub fn is_shortage(&self, now: Instant) -> bool {
        self.last_growth.is_some_and(|at| now - at < SHORTAGE_TIMEOUT)
    }

    /// Whether answers keep coming late. The store then delays requests, and does not lose them.
    pub fn is_late(&self, now: Instant) -> bool {
        self.late_series(now).is_some_and(|(first, latest)| latest - first >= MIN_LATE_TIME)
    }

    fn late_series(&self, now: Instant) -> Option<(Instant, Instant)> {
        self.late.filter(|&(_, latest)| now - latest < LATE_TIMEOUT)
    }

    /// By how much the latency has just risen, if it has. This compares medians, since some requests
    /// pass an unfair queue, and some answers of an uneven store are always quick.
    pub fn rise(&self, now: Instant) -> Duration {
        let before = self.medians.iter().find(|it| now - it.0 < RISE_TIME);
        let rise = before.map(|it| median(&mut { self.latest }).saturating_sub(it.1));
        rise.filter(|&rise| rise >= MIN_RISE).unwrap_or_default()
    }

    fn has_grown_beyond(&self, latency: Duration) -> bool {
        let mut samples = Vec::from(self.samples.clone());
        samples.sort_by_key(|it| it.sent);
        let (groups, _) = samples.as_chunks_mut::<GROUP_SIZE>();
        let (last, middle) = (GROUPS - 1, GROUP_SIZE / 2);
        let growth_time = groups[last][middle].sent - groups[0][middle].sent;
        groups.iter_mut().for_each(|group| group.sort_by_key(|it| it.took));
        // Not every queue is fair, so one request of each group may have passed the others.
        let is_step = |pair: &[[Sample; _]]| pair[1][1].took >= pair[0][middle].took + MIN_STEP;
        growth_time >= MIN_GROWTH_TIME
            && groups[last][middle].took >= latency
            && groups.windows(2).all(is_step)
    }
}

/// The lower one, if there are two.
fn median(latencies: &mut [Duration]) -> Duration {
    *latencies.select_nth_unstable((latencies.len() - 1) / 2).1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a request every 10 ms for ten minutes. `latency` has the time of sending and a random
    /// number from 0 to 1. Returns when each request was sent and answered, if the queueing `shows`
    /// something after that answer. All are seconds.
    fn answers_that(
        shows: fn(&Queueing, Instant) -> bool,
        latency: impl Fn(f64, f64) -> f64,
    ) -> impl Iterator<Item = (f64, f64)> {
        let request = |number: u64| {
            let random = xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()) as f64 / u64::MAX as f64;
            let sent = number as f64 / 100.0;
            (sent, sent + latency(sent, random))
        };
        let mut requests = Vec::from_iter((0..60_000).map(request));
        requests.sort_by(|a, b| a.1.total_cmp(&b.1));
        let (mut queueing, start) = (Queueing::new(Instant::now()), Instant::now());
        let at = move |seconds| start + Duration::from_secs_f64(seconds);
        requests.into_iter().filter(move |&(sent, answered)| {
            let is_late = answered - sent > 0.56;
            queueing.on_answer(at(sent), at(answered), Duration::from_millis(20), is_late);
            shows(&queueing, at(answered))
        })
    }

    /// The latency of the answer that first shows a queue.
    fn latency_when_noticed(latency: impl Fn(f64, f64) -> f64) -> Option<f64> {
        let first = answers_that(Queueing::is_shortage, latency).next();
        first.map(|(sent, answered)| answered - sent)
    }

    fn has_risen(queueing: &Queueing, now: Instant) -> bool {
        !queueing.rise(now).is_zero()
    }

    #[test]
    fn a_rise_shows_at_once_although_a_fifth_of_the_requests_pass_the_queue() {
        let latency = |sent: f64, random| 0.02 + f64::from(random > 0.2) * (sent - 5.0).max(0.0);
        let (_, answered) = answers_that(has_risen, latency).next().unwrap();
        assert!((5.2..5.6).contains(&answered), "{answered}");
    }

    #[test]
    fn a_store_that_stays_slow_or_uneven_soon_shows_no_rise() {
        for slow_share in [0.85, 1.0] {
            let latency =
                |sent, random| if sent > 5.0 && random < slow_share { 0.32 } else { 0.02 };
            let (_, answered) = answers_that(has_risen, latency).last().unwrap();
            assert!(answered < 11.0, "{slow_share}: {answered}");
        }
    }

    #[test]
    fn one_step_of_the_latency_shows_for_no_longer_than_the_rise_time() {
        let latency = |sent, _| if sent > 5.0 { 0.32 } else { 0.02 };
        let risen = Vec::from_iter(answers_that(has_risen, latency).map(|(_, answered)| answered));
        assert!(risen[risen.len() - 1] - risen[0] <= RISE_TIME.as_secs_f64(), "{risen:?}");
    }

    #[test]
    fn answers_are_late_while_a_store_keeps_stalling_and_not_after_one_stall() {
        let stalls_until = |end: f64| {
            move |sent: f64, random: f64| {
                let is_stalling = (5.0..end).contains(&sent);
                0.02 + 0.03 * random + f64::from(is_stalling) * (0.8 - sent % 1.0).max(0.0)
            }
        };
        assert_eq!(answers_that(Queueing::is_late, stalls_until(6.0)).next(), None);
        let late = Vec::from_iter(answers_that(Queueing::is_late, stalls_until(20.0)));
        let (first, last) = (late[0].1, late[late.len() - 1].1);
        assert!((6.8..7.0).contains(&first) && (22.0..23.0).contains(&last), "{first} {last}");
    }

    #[test]
    fn a_growing_queue_is_noticed_while_it_is_short() {
        for growth in [0.03, 0.1, 0.5, 1.0, 3.0] {
            let latency = |sent: f64, random| 0.02 + 0.03 * random + growth * (sent - 5.0).max(0.0);
            let noticed = latency_when_noticed(latency);
            assert!(noticed.is_some_and(|it| it < 0.8 + 0.2 * growth), "{growth}: {noticed:?}");
        }
    }

    #[test]
    fn a_store_that_is_far_slow_erratic_or_out_has_no_queue() {
        let stores: [fn(f64, f64) -> f64; 6] = [
            |_, random| 0.4 + 0.1 * random,
            |sent, random| 0.02 + 0.03 * random + if sent % 20.0 > 10.0 { 1.0 } else { 0.0 },
            |sent, random| 0.02 + random * if sent % 20.0 > 10.0 { 2.0 } else { 0.03 },
            |_, random| 0.02 - 0.3 * random.ln(),
            |_, random| if random < 0.3 { 3.0 } else { 0.02 },
            |sent, random| 0.02 + 0.03 * random + (3.0 - sent % 10.0).max(0.0),
        ];
        assert_eq!(stores.map(latency_when_noticed), [None; 6]);
    }
}
