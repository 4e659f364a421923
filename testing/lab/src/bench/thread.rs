//! Threads that each have a single-threaded runtime.

use anyhow::{Context, Result};
use tokio::sync::oneshot;

/// Starts `work` at once, on a thread with a runtime of its own. Unlike a blocking task, such a
/// thread does not keep an interrupted program from exiting.
pub fn on_thread<T, F>(name: &str, work: F) -> impl Future<Output = Result<T>> + use<T, F>
where
    T: Send + 'static,
    F: AsyncFnOnce() -> T + Send + 'static,
{
    let (sender, receiver) = oneshot::channel();
    let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = tidemark_batching::enable(&mut builder).enable_all().build();
        let result = runtime.map(|it| tokio::task::LocalSet::new().block_on(&it, work()));
        let _ = sender.send(result);
    });
    async move {
        thread.context("cannot start a thread")?;
        Ok(receiver.await.context("one of the benchmark's threads panicked")??)
    }
}
