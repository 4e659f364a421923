//! What the operator's commands need of the votes: to see past the published manifests, and to choose
//! a manifest after the places have forgotten too much (rule Q20 in `docs/protocol.md`).

use std::sync::Arc;

use tidemark_bucket::Result;
use tidemark_bucket::format::{Manifest, Vote};

use super::rules::{self, Request};
use super::{Answers, Held, Kind, Place, Purpose, Quorum};

/// A forgotten vote may have promised more rounds than any that is left.
const ROUND_MARGIN: u64 = 1000;

impl Quorum {
    /// The manifest with the highest ballot. It follows every one that has been chosen, but may never
    /// be chosen itself. The process learns of a manifest that the votes show to be chosen.
    pub async fn last_accepted(&self) -> Result<Arc<Manifest>> {
        let (votes, bucket) = (self.read_votes_to(Purpose::Decide).await?, self.own().bucket());
        self.chosen_if(&votes, |_| true).await.map_or(Ok(()), |it| bucket.learn_manifest(it))?;
        votes.newest(bucket)
    }

    /// A swap that overwrites damaged votes, waits for every place that answers, and does not halt at
    /// a second history. `known` is any manifest that has the present list of places.
    ///
    /// It chooses and publishes what `change` makes of the manifest with the highest ballot. Returns
    /// `false` if that is nothing, or if another swap has interfered.
    pub async fn recover(
        &self,
        known: &Arc<Manifest>,
        change: impl FnOnce(Option<&Arc<Manifest>>) -> Option<Arc<Manifest>>,
    ) -> Result<bool> {
        let database = self.own().bucket().for_database(known.database);
        database.learn_manifest(known)?;
        let quorum = self.map_clients(|it| it.sharing_database_with(&database));
        let mut votes = quorum.read_votes().await?;
        for (index, mut held) in Vec::from_iter(votes.held.iter().map(|(at, it)| (at, it.clone())))
        {
            held.vote.get_or_insert_with(Vote::default);
            votes.held.replace(index, held);
        }
        let mut ballot = rules::next_ballot(votes.intact(), u8::MAX, self.env().random());
        ballot.round = ballot.round.saturating_add(ROUND_MARGIN);
        let all_grant =
            |answers: &Answers<Held>, request| answers.count(|it| !it.grants(&request)) == 0;

        votes.held = quorum.send(&votes, Request::Promise(ballot), |_| false).await?;
        let accepted = votes.intact().filter_map(|vote| vote.accepted.as_ref());
        let new = change(accepted.max_by_key(|(ballot, _)| *ballot).map(|(_, it)| it));
        let Some(new) = new.filter(|_| all_grant(&votes.held, Request::Promise(ballot))) else {
            return Ok(false);
        };
        let accept = Request::Accept(ballot, new.clone());
        if !all_grant(&quorum.send(&votes, accept.clone(), |_| false).await?, accept) {
            return Ok(false);
        }
        let publish = |place: Place| {
            let (bucket, new) = (place.bucket().for_database(new.database), new.clone());
            async move { bucket.publish_manifest(&new).await }
        };
        quorum.ask_all(Kind::Promise, publish).await.map(|_| true)
    }
}
