//! The decisions of the acceptors and of the proposer. No I/O.

use std::sync::Arc;

use tidemark_bucket::format::{Ballot, Manifest, Term, Vote};
use tidemark_bucket::{Error, Result};

use crate::Subset;

/// What a proposer wants of each place.
#[derive(Clone)]
pub(super) enum Request {
    Promise(Ballot),
    Accept(Ballot, Arc<Manifest>),
}

impl Request {
    /// Whether `vote` shows that its place has done this.
    pub fn is_granted_by(&self, vote: &Vote) -> bool {
        match *self {
            Self::Promise(ballot) => vote.promised == ballot,
            Self::Accept(ballot, _) => vote.accepted_ballot() == Some(ballot),
        }
    }

    /// The vote that replaces `vote`, unless this request is granted already or must be refused.
    ///
    /// A vote that lacks a ballot's promise may have forgotten a higher one too, so it does not accept.
    pub fn apply_to(&self, vote: &Vote) -> Option<Vote> {
        let (&promised, accepted) = match self {
            Self::Promise(ballot) => (ballot, vote.accepted.clone()),
            Self::Accept(ballot, _) if vote.promised != *ballot => return None,
            Self::Accept(ballot, manifest) => (ballot, Some((*ballot, manifest.clone()))),
        };
        let is_outbid = vote.promised > promised;
        (!is_outbid && !self.is_granted_by(vote)).then_some(Vote { promised, accepted })
    }
}

/// The higher promise and the later manifest of two votes.
pub(super) fn joined(one: &Vote, other: &Vote) -> Vote {
    let later = if other.accepted_ballot() > one.accepted_ballot() { other } else { one };
    Vote { promised: one.promised.max(other.promised), accepted: later.accepted.clone() }
}

/// A ballot above all that `votes` have promised.
pub(super) fn next_ballot<'a>(
    votes: impl Iterator<Item = &'a Vote>,
    priority: u8,
    nonce: u64,
) -> Ballot {
    let highest = votes.map(|vote| vote.promised.round).max().unwrap_or(0);
    Ballot { round: highest.saturating_add(1), priority, nonce }
}

/// The highest ballot, if no place has accepted it. Its proposer is between two steps, or dead.
pub(super) fn unfinished<'a>(votes: impl Iterator<Item = &'a Vote>) -> Option<Ballot> {
    let last = votes.max_by_key(|vote| (vote.promised, vote.accepted_ballot()))?;
    (last.promised != last.accepted_ballot().unwrap_or_default()).then_some(last.promised)
}

/// A manifest that a `majority` of `votes` has accepted under one ballot, and the places of those.
pub(super) fn chosen<'a>(
    votes: impl Iterator<Item = (usize, &'a Vote)>,
    majority: usize,
) -> Option<(&'a Arc<Manifest>, Subset)> {
    let accepted =
        Vec::from_iter(votes.filter_map(|(at, vote)| Some((at, vote.accepted.as_ref()?))));
    accepted.iter().find_map(|(_, (ballot, manifest))| {
        let holders = accepted.iter().filter(|(_, it)| it.0 == *ballot).map(|&(index, _)| index);
        (holders.clone().count() >= majority).then(|| (manifest, holders.collect()))
    })
}

/// The manifest that a swap must go on from. `known` was chosen before the `votes` were read. If they
/// have accepted nothing, it is the first of its list of places.
pub(super) fn newest<'a>(
    votes: impl Iterator<Item = &'a Vote>,
    known: &Arc<Manifest>,
) -> Result<Arc<Manifest>> {
    let accepted = votes.filter_map(|vote| vote.accepted.as_ref());
    let newest = accepted.max_by_key(|(ballot, _)| *ballot).map(|(_, manifest)| manifest);
    let is_behind = match newest {
        Some(newest) => newest.rank() < known.rank(),
        None => {
            let is_of_this_list = |term: &Term| term.version == known.places.version;
            known.terms.takeovers > 0 && known.terms.last().is_some_and(is_of_this_list)
        }
    };
    match is_behind {
        true => Err(Error::Diverged("its votes are older than a manifest that was chosen".into())),
        false => Ok(newest.unwrap_or(known).clone()),
    }
}

/// `new`, if it is the generation after `found`. A takeover may have come since it was made.
pub(super) fn next_generation(found: &Manifest, new: Manifest) -> Option<Manifest> {
    let terms = found.terms.after_snapshot(new.header.tide);
    (found.generation + 1 == new.generation).then_some(Manifest { terms, ..new })
}
