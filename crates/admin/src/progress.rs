//! Telling a person how far a long command has come.

/// Hears from a command as it works, from any thread. `()` ignores it all.
pub trait Progress: Send + Sync + 'static {
    /// A stage begins, with `total` bytes to get through if that is known.
    fn begin(&self, stage: &'static str, total: Option<u64>);
    /// The stage has got through `bytes` more.
    fn advance(&self, bytes: u64);
}

impl Progress for () {
    fn begin(&self, _: &'static str, _: Option<u64>) {}

    fn advance(&self, _: u64) {}
}
