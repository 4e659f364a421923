//! Reading the replicas' logs and the tides.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::{self, BoxStream};
use tidemark_bucket::format::{Entry, Manifest, Seal, Segment, Slot, Tide, TideId, may_be_seal};
use tidemark_bucket::{Error, Nonce, ObjectKey, Result};
use tidemark_crdt::{Position, Seq, TideNo};
use tidemark_log::{Carried, Witness, carried_by, or_carried};

use super::end::End;
use super::{Holding, Store};

const READ_CONCURRENCY: usize = 32;

/// What says where each term ends.
#[derive(Clone)]
pub(crate) enum Chain {
    /// The seal that ends a term names the next.
    Seals,
    /// This manifest lists the terms, and a seal shows nothing (rule Q8 in `docs/protocol.md`).
    Listed(Arc<Manifest>),
}

impl Chain {
    /// Whether a reader that has passed the tide `last` cannot go on in `term`.
    pub fn rules_out(&self, last: TideId, term: Nonce) -> bool {
        let Self::Listed(manifest) = self else { return false };
        manifest.terms.holding(last.tide).is_some_and(|it| it.id != last.term)
            || manifest.terms.list.iter().all(|it| it.id != term)
    }

    /// The last slot of `term` that the manifest shows to have held a tide, or 0.
    pub fn last_settled(&self, term: Nonce) -> TideNo {
        let Self::Listed(manifest) = self else { return 0 };
        let next = manifest.terms.list.iter().skip_while(|it| it.id != term).nth(1);
        next.map_or(manifest.header.tide, |next| next.first - 1)
    }
}

impl Store {
    /// What `seal` shows in this `slot` of a replica's log. In a quorum, the slots before it may have
    /// been read in the only place that had them (rule Q4).
    pub(crate) fn witness_of(&self, seal: Seal, slot: Seq) -> Witness {
        Witness::of_log_seal(seal, if self.quorum().is_none() { slot } else { 0 })
    }

    pub(crate) async fn read_slot<T: Entry>(&self, key: ObjectKey) -> Result<Option<Slot<T>>> {
        match self.quorum() {
            Some(_) => self.read(key, |bytes| Slot::decode(key, bytes)).await,
            None => self.retry(|| tidemark_log::read_slot(self.home(), key)).await,
        }
    }

    /// See [`tidemark_log::read_segment`].
    pub(crate) async fn read_segment(&self, slot: Position) -> Result<Option<Slot<Segment>>> {
        let held = self.read_slot(ObjectKey::Segment(slot)).await;
        or_carried(held, self.read_carried(slot)).await
    }

    /// See [`tidemark_log::read_carried`].
    pub(crate) async fn read_carried(&self, slot: Position) -> Result<Option<Carried>> {
        carried_by(self.read_slot(ObjectKey::Segment(slot.next())).await?, slot)
    }

    /// Whether two places have different entries in the slot `key`, so that a gatherer may take either.
    pub(crate) async fn is_disputed(&self, key: ObjectKey) -> Result<bool> {
        let Some(quorum) = self.quorum() else { return Ok(false) };
        let objects = self.read_each(quorum, key).await?.into_iter().filter_map(|(_, it)| it);
        let entries = Vec::from_iter(objects.filter(|it| it.holding == Holding::Entry));
        Ok(entries.windows(2).any(|pair| pair[0].stored.value != pair[1].stored.value))
    }

    /// The tides from the slot `first` on, with a seal that names each next term. `terms` have led to
    /// `first`. A tide that the `chain` shows to be missing is [`Error::Gone`].
    pub(crate) fn slots_from(
        &self,
        chain: &Chain,
        first: TideId,
        terms: Vec<Nonce>,
    ) -> BoxStream<'static, Result<Slot<Tide>>> {
        let Chain::Listed(manifest) = chain else {
            return tidemark_log::slots_from(self.home(), first, terms).boxed();
        };
        let mut streams = Vec::new();
        let end = Arc::new(End::new(self, first.tide));
        for term in manifest.terms.list.iter().skip_while(|it| it.id != first.term) {
            if term.id != first.term {
                streams.push(stream::iter([Ok(Slot::Sealed(Seal { successor: term.id }))]).boxed());
            }
            let settled = chain.last_settled(term.id);
            let last = if manifest.terms.last() == Some(term) { TideNo::MAX } else { settled };
            let (store, id, end) = (self.clone(), term.id, end.clone());
            let start = move |tide| {
                let (reader, id, end) = (store.clone(), TideId { term: id, tide }, end.clone());
                store.env().spawn(async move {
                    match tide <= settled {
                        true => Some(reader.read_settled(id).await),
                        false => end.read_tide(id).await.transpose(),
                    }
                })
            };
            let reads = stream::iter(term.first.max(first.tide)..=last).map(start);
            let tides = reads.buffered(READ_CONCURRENCY).scan((), |(), tide| ready(tide));
            streams.push(tides.map(|tide| tide.map(Slot::Filled)).boxed());
        }
        stream::iter(streams).flatten().boxed()
    }

    /// The tide `id`, which is known to count: from its slot, or else from its copy.
    pub(crate) async fn read_settled(&self, id: TideId) -> Result<Tide> {
        let error = match self.read_tide(id, id.key()).await {
            Ok(Some(tide)) => return Ok(tide),
            Ok(None) => Error::Gone(id.key()),
            Err(error @ Error::Corrupt { .. }) => error,
            Err(error) => return Err(error),
        };
        self.read_tide_copy(id).await?.ok_or(error)
    }

    /// The copy of the slot `id`, if that is an intact tide.
    pub(crate) async fn read_tide_copy(&self, id: TideId) -> Result<Option<Tide>> {
        match self.read_tide(id, id.copy_key()).await {
            Err(Error::Corrupt { .. }) => Ok(None),
            copy => copy,
        }
    }

    pub(super) async fn read_tide(&self, id: TideId, key: ObjectKey) -> Result<Option<Tide>> {
        Ok(match self.read(key, |bytes| Slot::decode(id.key(), bytes)).await? {
            Some(Slot::Filled(tide)) => Some(tide),
            Some(Slot::Sealed(_)) | None => None,
        })
    }

    /// What `slot` holds, unless it is free or damaged.
    pub(crate) async fn read_intact_tide_slot(&self, slot: TideId) -> Result<Option<Slot<Tide>>> {
        match self.read_slot(slot.key()).await {
            Err(Error::Corrupt { .. }) => Ok(None),
            held => held,
        }
    }

    /// Whether a tide, or else this `seal`, has won `slot`. It is `None` while that is undecided.
    pub(crate) async fn has_won(&self, slot: TideId, seal: Option<Seal>) -> Result<Option<bool>> {
        let Some(quorum) = self.quorum() else {
            return Ok(self.read_intact_tide_slot(slot).await?.map(|held| match held {
                Slot::Sealed(held) => seal == Some(held),
                Slot::Filled(_) => seal.is_none(),
            }));
        };
        let holders = self.sizes(slot.key()).await?.into_iter().filter(|&it| !may_be_seal(it));
        if holders.count() >= quorum.majority() {
            return Ok(Some(true));
        }
        let chain = Chain::Listed(self.manifest().await?);
        Ok(match chain.rules_out(slot, slot.term) {
            true => Some(false),
            false => (slot.tide <= chain.last_settled(slot.term)).then_some(true),
        })
    }
}
