//! The thread that writes the audit log, so that a slow disk stops neither reads nor tides.
//!
//! The lines that wait together are synced together, as in a group commit.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_http::Permit;
use tokio::sync::oneshot;

use crate::audit_space::Space;

/// The file hangs if one write or sync takes longer than this.
const HANG_TIMEOUT: Duration = Duration::from_secs(2);
/// The last line that failed is tried again this often. A replica that is not ready gets no writes,
/// so nothing else would show that the file works again.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) enum Job {
    /// The sender is told once the line is on the disk.
    Append(Vec<u8>, Permit, oneshot::Sender<()>),
    /// The outcome of a write that was tried. It is kept until the file takes it.
    Outcome(Vec<u8>, Permit),
    Switch(File, PathBuf),
}

/// What the thread tells others of the file.
#[derive(Default)]
pub(crate) struct Health {
    is_failing: AtomicBool,
    busy_since: Mutex<Option<Instant>>,
    pub space: Mutex<Space>,
}

impl Health {
    pub fn is_failing(&self) -> bool {
        self.is_failing.load(Relaxed)
    }

    pub fn is_hanging(&self) -> bool {
        self.busy_since.lock().is_some_and(|since| since.elapsed() > HANG_TIMEOUT)
    }

    /// A pipe or a terminal has no space to run out of.
    pub fn measure_space(&self, file: &File) {
        let is_file = file.metadata().is_ok_and(|it| it.is_file());
        let disk = rustix::fs::fstatvfs(file).ok().filter(|_| is_file);
        let [free, total] = disk.map_or([0; 2], |disk| {
            [disk.f_bavail, disk.f_blocks].map(|blocks| blocks.saturating_mul(disk.f_frsize))
        });
        self.space.lock().observe(free, total);
    }

    /// Runs one operation on the file. Returns whether it succeeded.
    fn watch(&self, operation: impl FnOnce() -> io::Result<()>) -> bool {
        *self.busy_since.lock() = Some(Instant::now());
        let result = operation();
        *self.busy_since.lock() = None;
        if let Err(error) = &result {
            if !self.is_failing.swap(true, Relaxed) {
                tracing::error!(%error, "cannot write the audit log, so writes are refused");
            }
            count_failure();
        }
        result.is_ok()
    }
}

pub(crate) fn run_jobs(file: File, jobs: &Receiver<Job>, health: &Health) {
    let mut writer = Writer::new(file, health);
    loop {
        match jobs.recv_timeout(RETRY_INTERVAL) {
            Ok(first) => {
                let waiting = Vec::from_iter(jobs.try_iter());
                std::iter::once(first).chain(waiting).for_each(|job| writer.run(job));
            }
            Err(RecvTimeoutError::Timeout) if health.is_failing() => {
                writer.append_outcomes();
                writer.failed.take().into_iter().for_each(|line| _ = writer.append(line));
            }
            Err(RecvTimeoutError::Timeout) if health.space.lock().is_short() => {}
            Err(RecvTimeoutError::Timeout) => continue,
            Err(RecvTimeoutError::Disconnected) => return,
        }
        writer.sync();
    }
}

struct Writer<'a> {
    file: File,
    health: &'a Health,
    /// Who waits for the next sync.
    unsynced: Vec<oneshot::Sender<()>>,
    /// The last line, if it could not be written.
    failed: Option<Vec<u8>>,
    /// No other line is written while any waits, so no further write is tried.
    outcomes: VecDeque<(Vec<u8>, Permit)>,
}

impl<'a> Writer<'a> {
    fn new(file: File, health: &'a Health) -> Self {
        Self { file, health, unsynced: Vec::new(), failed: None, outcomes: VecDeque::new() }
    }

    fn run(&mut self, job: Job) {
        match job {
            Job::Switch(next, path) => {
                self.sync();
                end_torn_line(&next, &path);
                self.file = next;
                *self.health.space.lock() = Space::default();
            }
            Job::Append(line, _permit, written) => {
                if self.append(line) {
                    self.unsynced.push(written);
                }
            }
            Job::Outcome(line, permit) => {
                self.outcomes.push_back((line, permit));
                self.append_outcomes();
            }
        }
    }

    fn append(&mut self, line: Vec<u8>) -> bool {
        let is_written = self.append_outcomes() && self.write(&line);
        self.failed = (!is_written).then_some(line);
        is_written
    }

    /// Returns whether none is left.
    fn append_outcomes(&mut self) -> bool {
        while self.outcomes.front().is_some_and(|(line, _)| self.write(line)) {
            self.outcomes.pop_front();
        }
        self.outcomes.is_empty()
    }

    /// A full disk may take part of a line, to which the next line would be joined. That is undone.
    fn write(&self, line: &[u8]) -> bool {
        let mut file = &self.file;
        self.health.watch(|| {
            let length = file.metadata()?.len();
            file.write_all(line).inspect_err(|_| drop(file.set_len(length)))
        })
    }

    /// A pipe or a terminal has nothing to sync.
    fn sync(&mut self) {
        let file = &self.file;
        let sync = || {
            self.health.measure_space(file);
            if file.metadata()?.is_file() { file.sync_data() } else { Ok(()) }
        };
        let waiting = std::mem::take(&mut self.unsynced);
        if self.health.watch(sync) {
            self.health
                .is_failing
                .store(self.failed.is_some() || !self.outcomes.is_empty(), Relaxed);
            waiting.into_iter().for_each(|written| written.send(()).unwrap_or_default());
        }
    }
}

pub(crate) fn count_failure() {
    metrics::counter!("tidemark_audit_failures_total").increment(1);
}

/// A killed process can leave a part of a line, to which the next line would be joined. A line that
/// is being written looks the same, so this must not run beside the writer.
pub(crate) fn end_torn_line(mut file: &File, path: &Path) {
    let size = file.metadata().ok().filter(|it| it.is_file()).map_or(0, |it| it.len());
    let Some(offset) = size.checked_sub(1) else { return };
    let mut last = *b"\n";
    // The replica may have no right to read the file. If it cannot write, the next line shows that.
    _ = File::open(path).and_then(|it| it.read_exact_at(&mut last, offset));
    if last != *b"\n" {
        _ = file.write_all(b"\n");
    }
}

#[cfg(test)]
mod tests {
    use tidemark_http::Budget;

    use super::*;

    #[test]
    fn outcomes_wait_for_a_file_that_takes_them() {
        let (log, health) = (tempfile::NamedTempFile::new().unwrap(), Health::default());
        let mut writer = Writer::new(File::open(log.path()).unwrap(), &health);
        let permit = || Budget::new(0).empty();
        let attempt = |line: &str| Job::Append(line.into(), permit(), oneshot::channel().0);
        writer.run(Job::Outcome("first\n".into(), permit()));
        writer.run(attempt("refused\n"));
        writer.run(Job::Outcome("second\n".into(), permit()));
        writer.sync();
        assert!(health.is_failing());

        writer.file = log.reopen().unwrap();
        writer.run(attempt("later\n"));
        writer.sync();
        assert!(!health.is_failing());
        assert_eq!(std::fs::read_to_string(log.path()).unwrap(), "first\nsecond\nlater\n");
    }
}
