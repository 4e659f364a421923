//! The table of times, and the largest gaps between an interface and plain HTTP.

use std::time::Duration;

use super::Interface;

const GAPS_SHOWN: usize = 8;

pub struct Report<'a> {
    interfaces: &'a [Interface],
    /// Each time as a multiple of that of HTTP.
    gaps: Vec<(f64, &'static str, Interface)>,
}

impl<'a> Report<'a> {
    /// Prints the table's head.
    pub fn new(interfaces: &'a [Interface]) -> Self {
        print_line("Median, ms", interfaces.iter().map(|it| format!("{it:?}")));
        Self { interfaces, gaps: Vec::new() }
    }

    /// Prints the line of a case, which has a time for each interface that offers it.
    pub fn add(&mut self, case: &'static str, times: &[Option<Duration>]) {
        let text = |time: Duration| format!("{:.3}", time.as_secs_f64() * 1e3);
        print_line(case, times.iter().map(|time| time.map_or("-".into(), text)));
        let times = self.interfaces.iter().zip(times).filter_map(|(&it, &time)| Some((it, time?)));
        if let Some((_, http)) = times.clone().find(|&(it, _)| it == Interface::Http) {
            // The shell's gap is always the start of its process.
            let others = times.filter(|&(it, _)| it != Interface::Shell);
            self.gaps.extend(others.map(|(it, time)| (time.div_duration_f64(http), case, it)));
        }
    }

    pub fn print_gaps(mut self) {
        self.gaps.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (gap, case, interface) in self.gaps.iter().take(GAPS_SHOWN).filter(|it| it.0 > 1.0) {
            println!("{gap:.1} times as long as HTTP: {case}, through {interface:?}");
        }
    }
}

fn print_line(name: &str, cells: impl Iterator<Item = String>) {
    println!("{name:<32}{}", String::from_iter(cells.map(|cell| format!("{cell:>11}"))));
}
