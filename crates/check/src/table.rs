//! A [`Report`] for people.

use std::fmt::{Display, Formatter, Result};

use crate::report::{Percentiles, Prediction, Report, StoreReport};

/// No store takes this long to find nothing, in its own region.
const FAR_MISS_MS: f64 = 100.0;
/// A rewrite that takes this much longer than a PUT has waited for its key.
const KEY_WAIT_MS: f64 = 500.0;
const MAX_CLOCK_SKEW_MS: u64 = 1000;
const MAX_LAG_MS: f64 = 25.0;
const MIN_TIMED_WRITES: usize = 100;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let subject = if self.stores.len() == 1 { "The store" } else { "Each store" };
        writeln!(
            f,
            "{subject} has passed the tests of safety: conditional writes are atomic, also"
        )?;
        writeln!(f, "in a race, and a new object can be read and listed at once.\n")?;
        let heading = ["From here, p50 / p99 ms", "PUT", "GET", "404", "LIST", "MB/s up / down"];
        write_table(f, heading.map(String::from).into(), self.stores.iter().map(store_line))?;

        let (regions, Self { replicas, writers, writes_per_s, .. }) =
            (&self.predictions[0].regions, self);
        let writers =
            if writers < replicas { format!(", --writers {writers}") } else { String::new() };
        writeln!(
            f,
            "\nExpect this with --replicas {replicas}{writers} and --rate {writes_per_s} writes a second, if \
             the compactors run here.\n"
        )?;
        let mut heading = vec!["p50 / p99 ms".into(), "visible everywhere".into()];
        heading.extend(regions.iter().map(|region| format!("saved in {region}")));
        heading.extend(["a day", "a million writes"].map(String::from));
        write_table(f, heading, self.predictions.iter().map(prediction_line))?;

        writeln!(f, "\nThe prices leave out storage and cold reads.")?;
        if regions.len() == 1 {
            writeln!(f, "For other regions, give their buckets, or --distance sydney=200ms.")?;
        }
        self.warnings().iter().try_for_each(|warning| writeln!(f, "Warning: {warning}."))
    }
}

impl Report {
    fn warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        let mut warn = |applies: bool, text: &str| warnings.extend(applies.then(|| text.into()));
        warn(
            self.stores.iter().all(|it| it.miss_ms.p50 > FAR_MISS_MS),
            "this machine is far from the store. Run the check in the bucket's region",
        );
        for StoreReport { url, rewrite_ms, put_ms, clock_skew_ms, .. } in &self.stores {
            warn(
                rewrite_ms.p50 > put_ms.p50 + KEY_WAIT_MS,
                &format!("{url} limits the writes to one key, which makes a takeover slower"),
            );
            let skew_ms = clock_skew_ms.unsigned_abs();
            warn(
                skew_ms >= MAX_CLOCK_SKEW_MS,
                &format!("the clocks of this machine and of {url} are {} s apart", skew_ms / 1000),
            );
        }
        let timings = || self.predictions.iter().map(|it| &it.timings);
        let failed: usize = timings().map(|it| it.failed_writes).sum();
        warn(failed > 0, &format!("{failed} writes have failed, and are not in these times"));
        warn(
            timings().any(|it| it.timed_writes < MIN_TIMED_WRITES),
            "few writes were timed. Raise --seconds",
        );
        warn(
            timings().filter_map(|it| it.lag_ms).any(|lag| lag.p99 > MAX_LAG_MS),
            "this machine was short of CPU, so the check could not tell the real times and prices",
        );
        warnings
    }
}

fn times(times: Option<&Percentiles>) -> String {
    times.map_or("-".into(), |Percentiles { p50, p99 }| format!("{p50:.0} / {p99:.0}"))
}

fn store_line(store: &StoreReport) -> Vec<String> {
    let mut line = vec![format!("{}={}", store.region, store.url)];
    let requests = [&store.put_ms, &store.get_ms, &store.miss_ms, &store.list_ms];
    line.extend(requests.map(Some).map(times));
    line.push(format!("{:.1} / {:.1}", store.upload_mb_per_s, store.download_mb_per_s));
    line
}

fn prediction_line(Prediction { layout, regions, timings, cost }: &Prediction) -> Vec<String> {
    let mut line = vec![layout.to_string(), times(timings.visible_ms.as_ref())];
    line.extend(regions.iter().map(|region| times(timings.saved_ms.get(region))));
    let prices = [cost.dollars_per_day, cost.dollars_per_million_writes];
    line.extend(prices.map(|dollars| format!("${dollars:.2}")));
    line
}

/// The first column is aligned to the left, and the others to the right.
fn write_table(
    f: &mut Formatter<'_>,
    heading: Vec<String>,
    lines: impl Iterator<Item = Vec<String>>,
) -> Result {
    let lines = Vec::from_iter([heading].into_iter().chain(lines));
    let width = |column: usize| lines.iter().map(|line| line[column].len()).max().unwrap_or(0);
    for line in &lines {
        write!(f, "{:1$}", line[0], width(0))?;
        (1..line.len())
            .try_for_each(|column| write!(f, "  {:>1$}", line[column], width(column)))?;
        writeln!(f)?;
    }
    Ok(())
}
