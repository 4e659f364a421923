//! Clock synchronization by Cristian's algorithm, so that the clocks of all shares start together,
//! whatever their machines' wall clocks say.
//!
//! The first share answers UDP datagrams with the time of its monotonic clock. It read that time
//! between the question and the answer, so the middle of the two is wrong by at most half of the
//! round trip. If both directions are equally slow, the real error is far smaller.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::bench::clock::{ClockError, Micros, micros};
use crate::cluster::Port;

/// Of this many readings, the one with the shortest round trip is used.
const READINGS: usize = 16;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// A time server, which runs until it is dropped.
pub struct TimeSource {
    pub port: u16,
    _task: JoinSet<()>,
}

impl TimeSource {
    pub async fn start(is_exposed: bool) -> Result<TimeSource> {
        let interface = if is_exposed { Ipv4Addr::UNSPECIFIED } else { Ipv4Addr::LOCALHOST };
        let port = Port::reserve()?.address().port();
        let (socket, origin) = (UdpSocket::bind((interface, port)).await?, Instant::now());
        let mut task = JoinSet::new();
        task.spawn(async move {
            while let Ok((_, asker)) = socket.recv_from(&mut [0; 8]).await {
                let _ = socket.send_to(&micros(origin.elapsed()).to_le_bytes(), asker).await;
            }
        });
        Ok(TimeSource { port, _task: task })
    }
}

/// The time of a [`TimeSource`] at one moment of this machine.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    at: Instant,
    time: Micros,
    error: Micros,
}

impl Reading {
    pub async fn take(source: SocketAddr) -> Result<Reading> {
        let mut readings = Vec::new();
        for _ in 0..READINGS {
            // With a new socket, a late answer cannot be mistaken for the answer to the next
            // request.
            let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
            socket.connect(source).await?;
            let (mut time, asked) = ([0; 8], Instant::now());
            socket.send(&time).await?;
            if let Ok(Ok(_)) = timeout(ANSWER_TIMEOUT, socket.recv(&mut time)).await {
                let (half, time) = (asked.elapsed() / 2, Micros::from_le_bytes(time));
                readings.push(Reading { at: asked + half, time, error: micros(half) });
            }
        }
        let best = readings.into_iter().min_by_key(|reading| reading.error);
        best.with_context(|| format!("the first share does not answer on UDP at {source}"))
    }

    /// The source's time at a later moment.
    pub fn time_at(self, moment: Instant) -> Micros {
        self.time + micros(moment - self.at)
    }

    /// The moment at which the source has a later time.
    pub fn moment_of(self, time: Micros) -> Instant {
        self.at + Duration::from_micros(time - self.time)
    }

    /// How wrong a clock was that relied on this reading until the `later` one.
    pub fn error_until(self, later: Reading) -> ClockError {
        let drift = self.time_at(later.at).abs_diff(later.time);
        ClockError { at_start: self.error, at_end: later.error, drift }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::clock::{MILLISECOND, SECOND};

    #[tokio::test]
    async fn two_readings_of_a_source_agree_within_their_errors() {
        let source = TimeSource::start(false).await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
        let read = || Reading::take((Ipv4Addr::LOCALHOST, source.port).into());
        let (first, second) = (read().await.unwrap(), read().await.unwrap());
        let ClockError { at_start, at_end, drift } = first.error_until(second);
        let rounding = 4;
        assert!(drift <= at_start + at_end + rounding, "{first:?} {second:?}");
    }

    #[test]
    fn only_a_drift_that_the_round_trips_cannot_explain_fails_the_run() {
        let error_with = |error| {
            let first = Reading { at: Instant::now(), time: SECOND, error };
            let at = first.moment_of(60 * SECOND);
            first.error_until(Reading { at, time: 60 * SECOND - 40 * MILLISECOND, error })
        };
        assert_eq!(error_with(MILLISECOND).at_most(), 41 * MILLISECOND);
        assert!(error_with(MILLISECOND).failure().is_some());
        assert!(error_with(40 * MILLISECOND).failure().is_none());
    }
}
