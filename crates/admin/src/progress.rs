//! Progress reports from long commands.

/// Receives a command's progress, from any thread. `()` ignores it.
pub trait Progress: Send + Sync + 'static {
    /// A stage begins, with `total` bytes to process if that is known.
    fn begin(&self, stage: &'static str, total: Option<u64>);
    /// The stage has processed `bytes` more.
    fn advance(&self, bytes: u64);
    /// Says now and then how far a long wait has got, for a receiver that shows no stages.
    fn report(&self, _text: &str) {}
    /// The command is about to do what `text` says, which cannot be undone. The text must have been
    /// shown when this returns.
    fn announce(&self, _text: &str) {}
}

impl Progress for () {
    fn begin(&self, _: &'static str, _: Option<u64>) {}

    fn advance(&self, _: u64) {}
}
