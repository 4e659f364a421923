//! The report as one HTML page, with its plots as inline SVG and no scripts.

use super::Report;
use super::timeline::Second;
use crate::bench::measure::rounded;

const WIDTH: f64 = 920.0;
const HEIGHT: f64 = 250.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 24.0;
const TOP: f64 = 48.0;
const BOTTOM: f64 = HEIGHT - 26.0;

/// These stay apart for readers with any common colour blindness.
const COLOURS: [&str; 5] = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#555555"];

/// A line's name, and its value in each second.
type Line = (&'static str, fn(&Second) -> Option<f64>);

const PLOTS: &[(&str, &[Line])] = &[
    (
        "Writes, ms",
        &[
            ("visible p99", |it| it.visible_p99),
            ("visible p50", |it| it.visible_p50),
            ("saved p99", |it| it.saved_p99),
        ],
    ),
    ("Warm reads, ms", &[("p99", |it| it.warm_read_p99)]),
    ("Cold reads, ms", &[("p99", |it| it.cold_read_p99)]),
    (
        "Client requests a second",
        &[
            ("saved", |it| Some(it.writes_per_s)),
            ("failed", |it| Some(it.failed_per_s)),
            ("read", |it| Some(it.reads_per_s)),
        ],
    ),
    (
        "Store requests a second",
        &[
            ("GET", |it| Some(it.store_requests_per_s.get)),
            ("PUT", |it| Some(it.store_requests_per_s.put)),
            ("DELETE", |it| Some(it.store_requests_per_s.delete)),
            ("LIST", |it| Some(it.store_requests_per_s.list)),
        ],
    ),
    ("Bucket size, MB", &[("stored", |it| Some(it.bucket_bytes as f64 / 1e6))]),
    ("Bucket objects", &[("stored", |it| Some(it.bucket_objects as f64))]),
    (
        "Cores",
        &[
            ("replicas", |it| Some(it.cores.replicas)),
            ("compactors", |it| Some(it.cores.compactors)),
            ("store", |it| Some(it.cores.store)),
            ("lab", |it| Some(it.cores.lab)),
            ("whole machine", |it| Some(it.cores.machine)),
        ],
    ),
    (
        "Resident memory, MiB",
        &[
            ("median replica", |it| Some(it.replica_rss_mib)),
            ("compactor", |it| Some(it.compactor_rss_mib)),
        ],
    ),
];

pub fn render(report: &Report) -> String {
    let plots: Vec<String> =
        PLOTS.iter().map(|(title, lines)| plot(report, title, lines)).collect();
    format!(
        include_str!("page.html"),
        command = escape(&report.setup.command),
        summary = escape(&report.to_string()),
        plots = plots.join("\n"),
        method = escape(report.visible.visible_method),
    )
}

/// Maps seconds and values to the plot's coordinates.
struct Frame {
    seconds: f64,
    ceiling: f64,
}

impl Frame {
    fn x(&self, second: f64) -> f64 {
        (LEFT + (RIGHT - LEFT) * (second / self.seconds).min(1.0)).round()
    }

    fn y(&self, value: f64) -> f64 {
        (BOTTOM - (BOTTOM - TOP) * value / self.ceiling).round()
    }

    fn axes(&self) -> String {
        let level = |value: f64| {
            let (x, y) = (LEFT - 8.0, self.y(value));
            format!(r##"<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>"##)
                + &format!(r#"<text x="{x}" y="{y}" dy="4" text-anchor="end">{value}</text>"#)
        };
        let moment = |second: f64| {
            let (x, y) = (self.x(second), BOTTOM + 18.0);
            format!(r#"<text x="{x}" y="{y}" text-anchor="middle">{second} s</text>"#)
        };
        ticks(self.ceiling, 5.0).map(level).chain(ticks(self.seconds, 10.0).map(moment)).collect()
    }

    fn band(&self, from: f64, to: f64, colour: &str, title: &str) -> String {
        let (x, width, height) = (self.x(from), self.x(to) - self.x(from), BOTTOM - TOP);
        let place = format!(r#"x="{x}" y="{TOP}" width="{width}" height="{height}""#);
        format!(r#"<rect {place} fill="{colour}" opacity="0.12"><title>{title}</title></rect>"#)
    }

    /// A second without a value leaves a gap.
    fn line(&self, timeline: &[Second], (_, value): &Line, colour: &str) -> String {
        let mut path = String::new();
        let mut is_drawing = false;
        for second in timeline {
            if let Some(value) = value(second) {
                let (x, y) = (self.x(second.at_s as f64 + 0.5), self.y(value));
                path += &if is_drawing { format!("L{x} {y}") } else { format!("M{x} {y}h0") };
            }
            is_drawing = value(second).is_some();
        }
        let pen = r#"fill="none" stroke-width="1.6" stroke-linecap="round""#;
        format!(r#"<path d="{path}" stroke="{colour}" {pen}/>"#)
    }
}

fn plot(report: &Report, title: &str, lines: &[Line]) -> String {
    let values = lines.iter().flat_map(|(_, value)| report.timeline.iter().filter_map(value));
    let highest = values.fold(0.1, f64::max);
    let step = round_step(highest / 5.0);
    let seconds = report.setup.warm_up_s + report.setup.seconds;
    let frame = Frame { seconds, ceiling: (highest / step).ceil() * step };

    let mut svg = format!(r#"<text x="{LEFT}" y="18" font-weight="bold">{title}</text>"#);
    svg += &frame.band(0.0, report.setup.warm_up_s, "gray", "warm-up");
    for together in report.faults.chunk_by(|a, b| (a.at_s, a.for_s) == (b.at_s, b.for_s)) {
        let each = together.iter().map(|it| format!("{} {}", it.fault, it.nodes.join(", ")));
        let (from, names) = (together[0].at_s, each.collect::<Vec<_>>().join("; "));
        svg += &frame.band(from, from + together[0].for_s, "orangered", &names);
    }
    svg += &frame.axes();
    for (position, (line, colour)) in lines.iter().zip(COLOURS).enumerate() {
        let (x, name) = (LEFT + 130.0 * position as f64, line.0);
        svg += &format!(r#"<text x="{x}" y="37" fill="{colour}">&#9632; {name}</text>"#);
        svg += &frame.line(&report.timeline, line, colour);
    }
    let style = r#"xmlns="http://www.w3.org/2000/svg" font-family="sans-serif" font-size="13""#;
    format!(r#"<svg viewBox="0 0 {WIDTH} {HEIGHT}" {style}>{svg}</svg>"#)
}

/// The smallest of 1, 2 or 5 times a power of ten that is at least `step`.
fn round_step(step: f64) -> f64 {
    let power = 10_f64.powf(step.log10().floor());
    [1.0, 2.0, 5.0].into_iter().map(|it| it * power).find(|&it| it >= step).unwrap_or(10.0 * power)
}

/// Round values from zero to `end`, in at most this many steps.
fn ticks(end: f64, steps: f64) -> impl Iterator<Item = f64> {
    let step = round_step(end / steps * 0.999);
    let ticks = (0..).map(move |index| rounded(f64::from(index) * step));
    ticks.take_while(move |&tick| tick <= end * 1.001)
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
