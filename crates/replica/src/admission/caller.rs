//! The token that a task is working for, as a task-local value.
//!
//! The memory for answers and writes, and the fetches, are shared out by token. Work with no
//! caller, such as all that an embedded replica does, has no share to keep to.

tokio::task_local! {
    static CALLER: Option<Caller>;
}

/// One of a server's tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Caller {
    /// Tells the token from the server's others.
    pub token: u64,
    /// Whether it must leave half of the memory for answers, and for writes, to other tokens.
    pub must_share: bool,
}

impl Caller {
    /// Runs `work`, and counts what its reads use against `caller`.
    pub fn run<F: Future>(caller: Option<Self>, work: F) -> impl Future<Output = F::Output> {
        CALLER.scope(caller, work)
    }

    pub(crate) fn current() -> Option<Self> {
        CALLER.try_with(|caller| *caller).ok().flatten()
    }
}
