//! A client session, and the promise that it never goes backward.

use anyhow::{Result, ensure};
use bytes::Bytes;

use super::Tally;
use super::wire::WriteAnswer;
use crate::bench::check::history::Version;

/// What a client session carries from one request to the next.
#[derive(Debug, Default)]
pub struct Session {
    pub token: Bytes,
    /// The replica that issued the token.
    home: Option<usize>,
    /// All that the session has read and written, which any later answer must include.
    pub frontier: Version,
}

impl Session {
    /// Whether the session's token comes from another replica than this one.
    pub fn fails_over_to(&self, replica: usize) -> bool {
        self.home.is_some_and(|home| home != replica)
    }

    pub fn wrote(&mut self, replica: usize, WriteAnswer { saved, session, .. }: WriteAnswer) {
        self.frontier.plus.retain(|&dot| !saved.covers(dot));
        self.frontier.plus.push(saved);
        (self.token, self.home) = (session.into(), Some(replica));
    }

    /// Moves on to the version of an answer, and fails if that is a step backward.
    pub fn read(
        &mut self,
        replica: usize,
        token: String,
        version: Version,
        tally: &mut Tally,
    ) -> Result<()> {
        let before = std::mem::replace(&mut self.frontier, version);
        (self.token, self.home) = (token.into(), Some(replica));
        check_step(tally, &before, &self.frontier)
    }
}

/// Whether a tide has a given segment is only known later, so that part is left in the tally.
fn check_step(tally: &mut Tally, before: &Version, now: &Version) -> Result<()> {
    let backward = || format!("a session went back from {before:?} to {now:?}");
    ensure!(now.tide >= before.tide, backward());
    for &dot in &before.plus {
        match now.plus.iter().find(|own| own.log == dot.log) {
            Some(own) => ensure!(own.covers(dot), backward()),
            None => tally.note_must_include(dot, now.tide),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::check::history::Dot;

    #[test]
    fn a_session_may_not_go_backward() {
        let version = |tide, seq: Option<u64>| Version {
            tide,
            plus: seq.map(|seq| Dot { log: 1, seq }).into_iter().collect(),
        };
        let (tally, before) = (&mut Tally::default(), version(5, Some(3)));
        assert!(check_step(tally, &before, &version(4, Some(3))).is_err());
        assert!(check_step(tally, &before, &version(6, Some(2))).is_err());
        assert!(check_step(tally, &before, &version(5, Some(4))).is_ok());
        assert!(tally.must_include.is_empty());
        assert!(check_step(tally, &before, &version(7, None)).is_ok());
        assert_eq!(tally.must_include[&before.plus[0]], 7);
    }
}
