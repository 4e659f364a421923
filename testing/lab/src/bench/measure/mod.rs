//! The numbers: how long requests took ([`latency`]), how many succeeded ([`throughput`]), why the
//! others failed ([`causes`]), and when writes showed everywhere ([`visibility`]). No I/O.
//!
//! Where a latency cannot be exact, it is overestimated.

pub mod causes;
pub mod latency;
pub mod reach;
pub mod throughput;
pub mod visibility;

/// The middle value, or the higher of the middle two.
pub fn median(values: impl IntoIterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}

/// Rounds to a whole number, or to four significant digits if that is finer.
pub fn rounded(value: f64) -> f64 {
    if value.abs() >= 1_000.0 {
        value.round()
    } else {
        format!("{value:.3e}").parse().unwrap_or(value)
    }
}
