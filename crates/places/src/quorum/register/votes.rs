//! Reading one place's vote, and changing it by compare-and-swap.
//!
//! The vote and its twin are two acceptors, and the place has granted a request once both have (rule
//! Q26 in `docs/protocol.md`). Whichever is then lost or damaged, the other refuses lower ballots and
//! shows what was accepted.

use bytes::Bytes;
use tidemark_bucket::format::{Ballot, Vote};
use tidemark_bucket::{Bucket, Error, ObjectKey, Result, Revision, Versioned};

use super::rules::{self, Request};

/// A request is given up after this many lost races with lower ballots.
const MAX_ATTEMPTS: usize = 8;

/// What one place holds under the key of the votes, and under its twin's.
#[derive(Clone)]
pub(super) struct Held {
    /// Both together. It is `None` if the vote is damaged and has no intact twin, since it may be from a
    /// release that stored none. That place then counts as silent.
    pub vote: Option<Vote>,
    objects: [Object; 2],
}

#[derive(Clone)]
struct Object {
    /// The default, if the object is missing or damaged.
    vote: Vote,
    is_damaged: bool,
    /// `None` if there is no object.
    revision: Option<Revision>,
}

impl Object {
    async fn read(bucket: &Bucket, key: ObjectKey) -> Result<Self> {
        let (found, decode) =
            (bucket.get_versioned(key).await?, |it: &Bytes| Vote::decode(key.original(), it));
        Ok(match bucket.decode_or_confirm_damage(key, found, decode).await? {
            Some(Versioned { value, revision }) => {
                let (is_damaged, revision) = (value.is_none(), Some(revision));
                Self { vote: value.unwrap_or_default(), is_damaged, revision }
            }
            None => Self { vote: Vote::default(), is_damaged: false, revision: None },
        })
    }

    /// Returns what `key` holds once it is what `change` makes of it, or that is nothing. After a
    /// conflict, it goes on only while the change `is_wanted`.
    async fn update(
        mut self,
        bucket: &Bucket,
        key: ObjectKey,
        change: impl Fn(&Vote) -> Option<Vote>,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Self> {
        for attempt in 0..MAX_ATTEMPTS {
            let Some(vote) = change(&self.vote).filter(|_| attempt == 0 || is_wanted()) else {
                return Ok(self);
            };
            if self.is_damaged {
                let why = "it is damaged in one place, and is being put back";
                Error::corrupt(key.original(), why).raise_alarm();
            }
            // A failure may be a conflict with an earlier attempt, which the next read shows.
            let bytes = vote.encode(key.original());
            let revision = bucket.swap_or_create(key, bytes, self.revision).await?;
            if revision.is_some() {
                return Ok(Self { vote, is_damaged: false, revision });
            }
            self = Self::read(bucket, key).await?;
        }
        Err(Error::Unreachable(format!("{key} changes each time that it is read")))
    }
}

impl Held {
    fn of((first, twin): (Object, Object)) -> Self {
        let is_unknown = first.is_damaged && twin.vote == Vote::default();
        let vote = (!is_unknown).then(|| rules::joined(&first.vote, &twin.vote));
        Self { vote, objects: [first, twin] }
    }

    pub async fn read(bucket: &Bucket, key: ObjectKey) -> Result<Self> {
        let [first, twin] = key.with_twin().map(|at| Object::read(bucket, at));
        futures::try_join!(first, twin).map(Self::of)
    }

    /// Returns what the place holds once it has granted `request`, or cannot. After a conflict, it
    /// goes on only while the request `is_wanted`.
    pub async fn apply(
        bucket: &Bucket,
        key: ObjectKey,
        last_seen: Option<Self>,
        request: &Request,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Self> {
        let held = match last_seen {
            Some(held) => held,
            None => Self::read(bucket, key).await?,
        };
        if held.vote.is_none() {
            return Ok(held);
        }
        let held = held.update(bucket, key, |it| request.apply_to(it), &is_wanted).await?;
        let mut votes = held.objects.iter().map(|it| &it.vote);
        let accepted =
            votes.find(|it| matches!(request, Request::Accept(..)) && request.is_granted_by(it));
        let Some(accepted) = accepted.cloned() else { return Ok(held) };
        // An object that has been lost since its promise follows its twin. If it had a higher promise too,
        // that proposer finds the acceptance in the twin.
        let follow = |old: &Vote| (*old == Vote::default()).then(|| accepted.clone());
        held.update(bucket, key, follow, is_wanted).await
    }

    /// Tries `request` once, on one object. So of all who have read the same vote, one succeeds.
    pub async fn race(
        self,
        bucket: &Bucket,
        key: ObjectKey,
        request: &Request,
    ) -> Result<(Self, bool)> {
        let [first, twin] = self.objects;
        let first = first.update(bucket, key, |it| request.apply_to(it), || false).await?;
        let has_won = request.is_granted_by(&first.vote);
        Ok((Self::of((first, twin)), has_won))
    }

    /// Raises this vote to at least `other`, whatever it holds.
    pub async fn raise_to(self, bucket: &Bucket, key: ObjectKey, other: &Vote) -> Result<Self> {
        let raise = |old: &Vote| Some(rules::joined(old, other)).filter(|new| new != old);
        self.update(bucket, key, raise, || true).await
    }

    async fn update(
        self,
        bucket: &Bucket,
        key: ObjectKey,
        change: impl Fn(&Vote) -> Option<Vote>,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Self> {
        let ([first, twin], [key, twin_key]) = (self.objects, key.with_twin());
        let first = first.update(bucket, key, &change, &is_wanted);
        futures::try_join!(first, twin.update(bucket, twin_key, &change, &is_wanted)).map(Self::of)
    }

    pub fn grants(&self, request: &Request) -> bool {
        self.objects.iter().all(|it| request.is_granted_by(&it.vote))
    }

    /// The vote, unless its accepted manifest would not outlast the loss of one object.
    pub fn firm_vote(&self) -> Option<&Vote> {
        let [first, twin] = self.objects.each_ref().map(|it| it.vote.accepted_ballot());
        self.vote.as_ref().filter(|it| first == twin || it.promised == Ballot::LAST)
    }

    pub fn outbids(&self, ballot: Ballot) -> bool {
        self.vote.as_ref().is_some_and(|vote| vote.promised > ballot)
    }
}
