//! The service times and errors of `cloud` and `express`, after published measurements of S3.
//! Their connections are modelled in [`link`](super::link).

use std::f64::consts::TAU;
use std::time::Duration;

use rand::{Rng, RngExt};

use super::faults::InjectedFault;

const ERROR_SHARE: f64 = 1e-4;
const MIB: f64 = (1 << 20) as f64;

/// The classes of request, each with its own distribution of service times.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RequestClass {
    /// A PUT or DELETE with a body of this many bytes.
    Write(u64),
    /// A GET that returns an object, or a LIST.
    Read,
    /// A HEAD, or a GET that is answered with 404 or 304.
    Lookup,
}

/// The random part of one request's service time. It is drawn before the request's class is known,
/// because the class of a GET depends on its outcome.
#[derive(Debug, Clone, Copy)]
pub struct ServiceTime {
    standard_normal: f64,
    /// The share of the service time that passes before the request takes effect.
    effect_share: f64,
    is_express: bool,
}

impl ServiceTime {
    pub fn draw(random: &mut impl Rng) -> Self {
        // The Box-Muller transform.
        let radius = (-2.0 * (1.0 - random.random::<f64>()).ln()).sqrt();
        let standard_normal = radius * (TAU * random.random::<f64>()).cos();
        Self { standard_normal, effect_share: random.random(), is_express: false }
    }

    /// The same time, for a request that takes effect only when it is over.
    pub fn with_effect_at_end(self) -> Self {
        Self { effect_share: 1.0, ..self }
    }

    /// The same draw, for a request to S3 Express One Zone.
    pub fn on_express(self) -> Self {
        Self { is_express: true, ..self }
    }

    pub fn total(self, class: RequestClass) -> Duration {
        let for_size_ms = |bytes| 20.0 * bytes as f64 / MIB;
        let (median_ms, sigma) = match (self.is_express, class) {
            (false, RequestClass::Write(bytes)) => (60.0 + for_size_ms(bytes), 0.29),
            (false, RequestClass::Read) => (26.0, 0.51),
            (false, RequestClass::Lookup) => (10.0, 0.41),
            // These give the published p99, which is 37 ms for a PUT and 9 ms for a GET.
            (true, RequestClass::Write(bytes)) => (22.0 + for_size_ms(bytes), 0.2235),
            (true, RequestClass::Read | RequestClass::Lookup) => (2.5, 0.5507),
        };
        Duration::from_secs_f64(median_ms / 1e3 * (sigma * self.standard_normal).exp())
    }

    pub fn until_effect(self, class: RequestClass) -> Duration {
        self.total(class).mul_f64(self.effect_share)
    }
}

/// Draws whether a request gets a 500 or a 503, and has no effect.
pub fn draw_error(random: &mut impl Rng) -> Option<InjectedFault> {
    let fails = random.random_bool(ERROR_SHARE);
    fails.then(|| {
        if random.random() { InjectedFault::InternalError } else { InjectedFault::Unavailable }
    })
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    const DRAWS: usize = 200_000;

    fn sorted_draws(of: impl Fn(ServiceTime) -> f64) -> Vec<f64> {
        let random = &mut SmallRng::seed_from_u64(1);
        let mut values: Vec<f64> = (0..DRAWS).map(|_| of(ServiceTime::draw(random))).collect();
        values.sort_by(f64::total_cmp);
        values
    }

    #[test]
    fn each_class_has_its_lognormal_distribution() {
        for (class, median_ms, sigma) in [
            (RequestClass::Write(0), 60.0, 0.29),
            (RequestClass::Write(8 << 20), 220.0, 0.29),
            (RequestClass::Read, 26.0, 0.51),
            (RequestClass::Lookup, 10.0, 0.41),
        ] {
            let times = sorted_draws(|time| time.total(class).as_secs_f64() * 1e3);
            for (quantile, z) in [(0.01, -2.326), (0.5, 0.0), (0.9, 1.282), (0.99, 2.326)] {
                let drawn = times[(quantile * DRAWS as f64) as usize];
                let ratio = drawn / (median_ms * f64::exp(sigma * z));
                assert!((0.985..1.015).contains(&ratio), "{class:?} at {quantile}: {drawn} ms");
            }
        }
    }

    #[test]
    fn express_has_its_published_median_and_p99() {
        for (class, published_ms) in
            [(RequestClass::Write(0), [22.0, 37.0]), (RequestClass::Read, [2.5, 9.0])]
        {
            let times = sorted_draws(|time| time.on_express().total(class).as_secs_f64() * 1e3);
            for (rank, ms) in [DRAWS / 2, DRAWS / 100 * 99].into_iter().zip(published_ms) {
                assert!((0.985..1.015).contains(&(times[rank] / ms)), "{class:?}: {ms} ms");
            }
        }
    }

    #[test]
    fn the_effect_is_spread_evenly_over_the_service_time() {
        let class = RequestClass::Write(0);
        let shares =
            sorted_draws(|time| time.until_effect(class).div_duration_f64(time.total(class)));
        for (rank, share) in shares.into_iter().enumerate() {
            assert!((share - rank as f64 / DRAWS as f64).abs() < 0.005);
        }
    }

    #[test]
    fn one_request_in_ten_thousand_gets_a_500_or_a_503() {
        let random = &mut SmallRng::seed_from_u64(1);
        let errors: Vec<_> = (0..10_000_000).filter_map(|_| draw_error(random)).collect();
        for kind in [InjectedFault::InternalError, InjectedFault::Unavailable] {
            let count = errors.iter().filter(|error| **error == kind).count();
            assert!((420..580).contains(&count), "{count} of {kind:?}");
        }
    }
}
