//! Threads that end with their owner.

use std::io;
use std::thread::{self, JoinHandle};

/// A thread that is told to stop, and waited for, when this is dropped.
pub struct Background(Option<(Stop, JoinHandle<()>)>);

type Stop = Box<dyn FnOnce() + Send + Sync>;

impl Background {
    /// Starts `run`, which must return soon after `stop` is called.
    pub fn spawn(
        name: &str,
        run: impl FnOnce() + Send + 'static,
        stop: impl FnOnce() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let thread = thread::Builder::new().name(name.to_owned()).spawn(run)?;
        Ok(Self(Some((Box::new(stop), thread))))
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            stop();
            let _ = thread.join();
        }
    }
}
