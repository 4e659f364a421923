//! Which build this is.

pub const NUMBER: &str = env!("CARGO_PKG_VERSION");
/// Set by `build.rs`.
pub const COMMIT: &str = env!("TIDEMARK_COMMIT");

/// What `--version` prints after the program's name.
pub fn text() -> &'static str {
    format!("{NUMBER} (commit {COMMIT}, format {})", tidemark_bucket::format::VERSION).leak()
}

/// Makes this process tell its version through the bucket, for `tidemark status`.
pub fn declare() {
    tidemark_bucket::format::Version::new(NUMBER, COMMIT).inspect(|it| it.declare());
}
