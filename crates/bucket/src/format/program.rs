//! What a process says about its program: the features that it understands, and its version.

use std::fmt;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use super::Features;

static RUNNING: OnceLock<Version> = OnceLock::new();
/// The hexadecimal digits of a commit that are stored.
const COMMIT_DIGITS: usize = 7;
const COMMIT_BITS: usize = 4 * COMMIT_DIGITS;
/// The bits of each of a version's three numbers.
const NUMBER_BITS: usize = 12;

/// It is stored as one integer with the features in its low half, so earlier formats have no version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub struct Program {
    /// The format features that the program understands.
    pub understands: Features,
    /// For operators. An embedded replica has none.
    pub version: Option<Version>,
}

/// A release's three numbers, and the start of a commit's id or else 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version(u64);

impl Program {
    /// That of this process.
    pub fn running() -> Self {
        Self { understands: Features::known(), version: RUNNING.get().copied() }
    }
}

impl Version {
    /// The version of a release such as `1.2.3`, built from `commit`, which may be any text.
    pub fn new(release: &str, commit: &str) -> Option<Self> {
        let mut numbers = release.split(['.', '-', '+']).map(|it| it.parse::<u64>().ok());
        let mut next = || numbers.next()?.filter(|it| it >> NUMBER_BITS == 0);
        let release = (0..3).try_fold(0, |all, _| Some(all << NUMBER_BITS | next()?))?;
        let commit = commit.get(..COMMIT_DIGITS).and_then(|it| u64::from_str_radix(it, 16).ok());
        Some(Self(release << COMMIT_BITS | commit.unwrap_or(0)))
    }

    /// Makes this the version of [`Program::running`]. Call it before anything uses a bucket.
    pub fn declare(self) {
        RUNNING.get_or_init(|| self);
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let number = |at: usize| (self.0 >> (COMMIT_BITS + at * NUMBER_BITS)) % (1 << NUMBER_BITS);
        write!(f, "{}.{}.{}", number(2), number(1), number(0))?;
        match self.0 % (1 << COMMIT_BITS) {
            0 => Ok(()),
            commit => write!(f, "+{commit:0COMMIT_DIGITS$x}"),
        }
    }
}

impl From<Features> for Program {
    fn from(understands: Features) -> Self {
        Self { understands, version: None }
    }
}

impl From<u128> for Program {
    fn from(stored: u128) -> Self {
        let version = Some(Version((stored >> u64::BITS) as u64)).filter(|it| it.0 != 0);
        Self { understands: Features(stored as u64), version }
    }
}

impl From<Program> for u128 {
    fn from(Program { understands, version }: Program) -> Self {
        Self::from(version.map_or(0, |it| it.0)) << u64::BITS | Self::from(understands.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_is_stored_beside_the_features_and_changes_no_byte_if_absent() {
        for (release, commit, shown) in [
            ("4095.0.12-rc.1", "0a223a66ffff", Some("4095.0.12+0a223a6")),
            ("0.1.0", "unknown", Some("0.1.0")),
            ("4096.0.0", "", None),
        ] {
            let version = Version::new(release, commit);
            let program = Program { understands: Features::TEST, version };
            let stored = postcard::to_stdvec(&program).unwrap();
            assert_eq!(postcard::from_bytes(&stored), Ok(program));
            assert_eq!(version.map(|it| it.to_string()).as_deref(), shown);
            assert_eq!(stored == postcard::to_stdvec(&Features::TEST).unwrap(), shown.is_none());
        }
    }
}
