//! The clients of every place that a process has met in a list (rule Q16 in `docs/protocol.md`).
//!
//! A place that is in two lists has one client, and so keeps its connections and its silence.
//! In each list it counts only while that list's mark shows it to be sound (rule Q29).

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_bucket::format::{Ballot, PlaceInfo, PlaceList};
use tidemark_bucket::{Bucket, Error, ListId, Nonce, Result};
use tokio::time::Instant;

use super::marks::View;
use super::register::QuorumRegister;
use super::{Place, Quorum};
use crate::mirror::Connect;

/// Makes a [`Quorum`] of any list. Its own clients share nothing but connections with those that it
/// hands out, or the two would keep each other alive.
pub(crate) struct Clients {
    connect: Arc<Connect>,
    /// The client of the database's home, unless the process has begun with a quorum.
    home: Option<Bucket>,
    places: Mutex<Vec<(PlaceInfo, Place)>>,
    views: Mutex<BTreeMap<ListId, Vec<Arc<View>>>>,
    /// The last swap that was seen between its steps, and when it was first seen so.
    pub(super) unfinished_swap: Mutex<Option<(Ballot, Instant)>>,
    /// The last term that this process has proposed, and the one that it would follow.
    pub(super) proposed_term: Mutex<Option<(Nonce, Nonce)>>,
}

impl Clients {
    pub fn new(connect: Arc<Connect>, home: Option<Bucket>) -> Arc<Self> {
        let (places, views, unfinished_swap, proposed_term) = Default::default();
        Arc::new(Self { connect, home, places, views, unfinished_swap, proposed_term })
    }

    /// The same `client`, which reads and swaps a quorum's manifest through these clients.
    pub fn register_with(self: &Arc<Self>, client: Bucket) -> Bucket {
        client.with_register(Arc::new(QuorumRegister(self.clone())))
    }

    /// Makes the clients of `list` with `connect`, and fails if that does.
    pub fn connect_all(
        &self,
        list: &PlaceList,
        connect: impl Fn(&PlaceInfo) -> Result<Bucket>,
    ) -> Result<()> {
        PlaceList::check_quorum(&list.quorum).map_err(Error::Misconfigured)?;
        for (index, info) in list.quorum.iter().enumerate() {
            let client = connect(info)?;
            let place = Place::new(index, &info.name, client, self.view(list, index));
            self.places.lock().push((info.clone(), place));
        }
        Ok(())
    }

    /// The quorum of `list`, beside the place `own`. Its clients are [used like](Bucket::used_like)
    /// `model`.
    pub fn quorum(self: &Arc<Self>, list: &PlaceList, own: usize, model: &Bucket) -> Quorum {
        let place = |index| {
            let place = self.place(list, index, model);
            let client = place.bucket().used_like(model).expecting(place.view().clone());
            place.with_client(self.register_with(client))
        };
        let places = (0..list.quorum.len()).map(place).collect();
        Quorum { places, own, version: list.version, clients: self.clone() }
    }

    fn view(&self, list: &PlaceList, index: usize) -> Arc<View> {
        let new_views = || {
            let (places, records) = (list.quorum.iter().cloned().enumerate(), Arc::default());
            let view = |(index, place)| View::new(list.id(), index, place, Arc::clone(&records));
            places.map(view).map(Arc::new).collect()
        };
        self.views.lock().entry(list.id()).or_insert_with(new_views)[index].clone()
    }

    fn place(&self, list: &PlaceList, index: usize, model: &Bucket) -> Place {
        let (info, mut known) = (&list.quorum[index], self.places.lock());
        if let Some((_, place)) = known.iter().find(|it| it.0 == *info && it.1.index() == index) {
            return place.with_view(self.view(list, index));
        }
        let was_home = list.leaving.as_ref().is_some_and(|old| old.home.as_ref() == Some(info));
        let connect = || {
            PlaceList::check_quorum(&list.quorum).map_err(Error::Misconfigured)?;
            self.home
                .clone()
                .filter(|home| was_home && home.has_known_home())
                .map_or_else(|| (self.connect)(info), Ok)
        };
        // A running process goes on with the other two.
        let client = connect().unwrap_or_else(|error| {
            tracing::error!(place = info.name, %error, "this process cannot use a new place");
            Bucket::unusable(error, model.env().clone())
        });
        let place = Place::new(index, &info.name, client, self.view(list, index));
        known.push((info.clone(), place.clone()));
        place
    }
}
