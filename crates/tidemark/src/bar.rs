//! The progress bar of a long command. It is drawn on stderr, and only if that is a terminal.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use tidemark_admin::Progress;

use crate::output::note;

const BOUNDED: &str = "{msg:>11} [{bar:32}] {binary_bytes} of {binary_total_bytes}, {binary_bytes_per_sec}, {eta} left";
const UNBOUNDED: &str = "{msg:>11} {spinner} {binary_bytes}, {binary_bytes_per_sec}, {elapsed}";

struct Bar(ProgressBar);

/// Runs `work` with a bar, and removes the bar afterwards.
pub async fn with_progress<T>(work: impl AsyncFnOnce(Arc<dyn Progress>) -> T) -> T {
    let bar = ProgressBar::no_length();
    let done = work(Arc::new(Bar(bar.clone()))).await;
    bar.finish_and_clear();
    done
}

impl Progress for Bar {
    fn begin(&self, stage: &'static str, total: Option<u64>) {
        let style = ProgressStyle::with_template(if total.is_some() { BOUNDED } else { UNBOUNDED });
        self.0.set_style(style.expect("the templates are valid").progress_chars("=> "));
        self.0.set_message(stage);
        self.0.set_length(total.unwrap_or(0));
        self.0.reset();
        self.0.enable_steady_tick(Duration::from_millis(200));
    }

    fn advance(&self, bytes: u64) {
        self.0.inc(bytes);
    }

    fn report(&self, text: &str) {
        if self.0.is_hidden() {
            note!("{text}");
        }
    }

    fn announce(&self, text: &str) {
        self.0.suspend(|| {
            if writeln!(io::stdout(), "{text}\n").is_err() {
                note!("{text}\n");
            }
        });
    }
}
