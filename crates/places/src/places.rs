//! All places of a database, as one process uses them.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_bucket::format::{File, Manifest, PlaceInfo, PlaceList, TideHeader};
use tidemark_bucket::{Bucket, Env, Nonce, Result};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::find::MayBeSilent;
use crate::mirror::{Connect, Mirror};
use crate::quorum::{Clients, Quorum};

/// The home and the mirrors, or else a quorum. Clones share their clients.
///
/// They are those of the newest manifest that the process has read. So it follows a change of the
/// list with no request or task of its own. A slot belongs to one list, and whoever reads, fills or
/// seals it needs places that are [fixed at](Self::at) that list (rule Q16 in `docs/protocol.md`).
#[derive(Clone)]
pub struct Places {
    first: Arc<List>,
    is_fixed: bool,
    region: Arc<str>,
    clients: Arc<Clients>,
    shared: Arc<Shared>,
    /// The places that did not answer when the database was found.
    pub(crate) unheard: Arc<Mutex<Vec<PlaceInfo>>>,
    pub(crate) may_be_silent: Arc<MayBeSilent>,
}

/// The clients that decide under one list of places.
struct List {
    home: Bucket,
    quorum: Option<Quorum>,
    /// A later list, once one has been used.
    next: OnceLock<Arc<List>>,
}

struct Shared {
    connect: Arc<Connect>,
    /// The last list that was seen, and its mirrors.
    known: Mutex<(PlaceList, Arc<[Arc<Mirror>]>)>,
    subscribers: Mutex<Vec<UnboundedSender<File>>>,
}

impl List {
    fn of_home(home: Bucket) -> Arc<Self> {
        Arc::new(Self { home, quorum: None, next: OnceLock::new() })
    }

    fn of_quorum(quorum: Quorum) -> Arc<Self> {
        let home = quorum.own().bucket().clone();
        Arc::new(Self { home, quorum: Some(quorum), next: OnceLock::new() })
    }

    fn with_shared_clocks(quorum: Quorum) -> Arc<Self> {
        quorum.places().iter().for_each(|place| place.bucket().share_clock());
        Self::of_quorum(quorum)
    }

    fn own_index(&self) -> usize {
        self.quorum.as_ref().map_or(0, |quorum| quorum.own().index())
    }
}

impl Places {
    /// The database whose home is `home`. `connect` makes a client of any other place.
    pub fn new(
        home: Bucket,
        connect: impl Fn(&PlaceInfo) -> Result<Bucket> + Send + Sync + 'static,
    ) -> Self {
        let (known, subscribers) = Default::default();
        let shared = Arc::new(Shared { connect: Arc::new(connect), known, subscribers });
        let true_home = home.quorum_version().is_none().then(|| home.clone());
        let clients = Clients::new(shared.connect.clone(), true_home);
        let first = List::of_home(clients.register_with(home));
        let (unheard, may_be_silent) = (Arc::default(), MayBeSilent::NONE.into());
        Self { first, is_fixed: false, region: "".into(), clients, shared, unheard, may_be_silent }
    }

    /// Lets a [survey](Self::survey) go on without these mirrors.
    pub fn allowing(self, may_be_silent: MayBeSilent) -> Self {
        Self { may_be_silent: may_be_silent.into(), ..self }
    }

    pub(crate) fn with_unheard(self, unheard: &[PlaceInfo]) -> Self {
        Self { unheard: Arc::new(unheard.to_vec().into()), ..self }
    }

    /// Reads files from the place that is named `region`, in either case. Without one, they are read
    /// from the home.
    pub fn in_region(self, region: &str) -> Self {
        Self { region: region.to_ascii_lowercase().into(), ..self }
    }

    /// The quorum that `manifest` lists, with new clients. If none of its places is in this process's
    /// region, the one at the index `nearest` counts as its own.
    pub fn in_quorum(self, manifest: &Manifest, nearest: usize) -> Result<Self> {
        let clients = Clients::new(self.shared.connect.clone(), None);
        clients.connect_all(&manifest.places, |it| self.connect(it))?;
        let own = self.index_of_region(&manifest.places).unwrap_or(nearest);
        let quorum = Quorum::open(&clients, manifest, own, &self.first.home)?;
        Ok(Self { first: List::with_shared_clocks(quorum), clients, ..self })
    }

    fn index_of_region(&self, list: &PlaceList) -> Option<usize> {
        list.quorum.iter().position(|it| *it.name == *self.region)
    }

    fn list(&self) -> &Arc<List> {
        let mut list = &self.first;
        let is_old = |it: &List| it.quorum.as_ref().map(Quorum::version) < it.home.quorum_version();
        while !self.is_fixed && is_old(list) {
            list = match list.next.get() {
                Some(next) => next,
                None => {
                    let (known, _) = list.home.known_manifest().expect("it has named a quorum");
                    let next = List::with_shared_clocks(self.quorum_of(&known.places, list));
                    list.next.get_or_init(|| next)
                }
            };
        }
        list
    }

    /// The quorum of `list`, whose clients are used like those of `model`.
    fn quorum_of(&self, list: &PlaceList, model: &List) -> Quorum {
        let own = self.index_of_region(list).unwrap_or(model.own_index());
        self.clients.quorum(list, own, &model.home)
    }

    /// The quorum of a `list` to which the database may move.
    pub fn proposed(&self, list: &PlaceList) -> Quorum {
        self.quorum_of(list, self.list())
    }

    fn fixed_at(&self, list: Arc<List>) -> Self {
        Self { first: list, is_fixed: true, ..self.clone() }
    }

    /// The places as they are now. They follow no later move.
    pub fn fixed(&self) -> Self {
        self.fixed_at(self.list().clone())
    }

    /// The places of the list `version`, which follow no move. There are none once a move from there
    /// has ended. The snapshot then covers all of their slots.
    pub fn at(&self, version: u32) -> Option<Self> {
        let now = self.list();
        let Some((known, _)) = now.home.known_manifest().filter(|it| it.0.places.is_quorum())
        else {
            return Some(self.fixed_at(now.clone()));
        };
        let list = known.places.at(version)?;
        Some(self.fixed_at(match &list.home {
            _ if now.quorum.as_ref().is_some_and(|it| it.version() == list.version) => now.clone(),
            None => List::of_quorum(self.quorum_of(list, now)),
            Some(home) => {
                let index = known.places.quorum.iter().position(|it| it == home)?;
                List::of_home(self.quorum_of(&known.places, now).places()[index].bucket().clone())
            }
        }))
    }

    /// As [`Self::at`], for the list of `term`, which goes on after the tide `before`.
    pub fn of_term(&self, term: Nonce, before: &TideHeader) -> Option<Self> {
        self.at(self.home().known_manifest().map_or(0, |it| it.0.version_of(term, before)))
    }

    /// As [`Self::at`], for the list from which the database is moving.
    pub fn leaving(&self) -> Option<Self> {
        self.at(self.home().known_manifest()?.0.places.leaving.as_ref()?.version)
    }

    /// The same places, with the client of the home, or each of the quorum's, replaced by what
    /// `change` makes of it.
    pub fn map_clients(&self, change: impl Fn(&Bucket) -> Bucket) -> Self {
        let list = self.list();
        let first = match &list.quorum {
            Some(quorum) => List::of_quorum(quorum.map_clients(change)),
            None => List::of_home(change(&list.home)),
        };
        Self { first, ..self.clone() }
    }

    /// The version of the list of places.
    pub fn version(&self) -> u32 {
        let list = self.list();
        let of_home = |known: &PlaceList| known.version.saturating_sub(known.is_quorum().into());
        let of_home = || list.home.known_manifest().map_or(0, |it| of_home(&it.0.places));
        list.quorum.as_ref().map_or_else(of_home, Quorum::version)
    }

    /// The index of the quorum's [own](Quorum::own) place, or else 0.
    pub fn own_index(&self) -> usize {
        self.list().own_index()
    }

    /// The quorum, if the places are one.
    pub fn quorum(&self) -> Option<&Quorum> {
        self.list().quorum.as_ref()
    }

    /// The client of the home. In a quorum it is that of the process's [own](Quorum::own) place, which
    /// may be down.
    pub fn home(&self) -> &Bucket {
        &self.list().home
    }

    /// Whether the home [queues](Bucket::is_queueing) its requests, or any place of a quorum does. Each
    /// gets every tide, so no queue would end by itself.
    pub fn are_queueing(&self) -> bool {
        self.deciding_places().any(Bucket::is_queueing)
    }

    /// Whether the home [is short](Bucket::is_short), or two places of a quorum are.
    pub fn is_short(&self) -> bool {
        self.quorum().map_or_else(|| self.home().is_short(), Quorum::is_short)
    }

    /// Whether the home [is slow](Bucket::is_slow) for this process. In a quorum that is its own place, in
    /// which a delay shows soonest, or else both others.
    pub fn is_slow(&self) -> bool {
        self.home().is_slow() || self.deciding_places().filter(|it| it.is_slow()).count() > 1
    }

    /// The [gap](Bucket::queue_gap) that the home needs, or two places of a quorum.
    pub fn queue_gap(&self) -> std::time::Duration {
        let mut gaps = Vec::from_iter(self.deciding_places().map(Bucket::queue_gap));
        gaps.sort();
        gaps[gaps.len() / 2]
    }

    /// The client of the home, or that of each place of a quorum.
    pub fn deciding_places(&self) -> impl Iterator<Item = &Bucket> {
        let List { home, quorum, .. } = &**self.list();
        let in_quorum = quorum.iter().flat_map(|it| it.places()).map(|it| it.bucket());
        in_quorum.chain(quorum.is_none().then_some(home))
    }

    /// The process's clock, random number generator and scheduler.
    pub fn env(&self) -> &Env {
        self.first.home.env()
    }

    /// A new client of `place`, which need not belong to the database.
    pub fn connect(&self, place: &PlaceInfo) -> Result<Bucket> {
        (self.shared.connect)(place)
    }

    /// The client of `place`, if that is in the quorum or in the one that it leaves. Unlike a new
    /// client, it fails while the place is unsound.
    pub fn client_in_quorum(&self, place: &PlaceInfo) -> Option<Bucket> {
        let (known, _) = self.home().known_manifest()?;
        let mut lists = [&known.places].into_iter().chain(known.places.leaving.as_deref());
        lists.find_map(|list| {
            let index = list.quorum.iter().position(|it| it == place)?;
            Some(self.quorum_of(list, self.list()).places()[index].bucket().clone())
        })
    }

    /// The mirrors. There are none until a manifest has been read.
    pub fn mirrors(&self) -> Arc<[Arc<Mirror>]> {
        let (list, mirrors) = &mut *self.shared.known.lock();
        if let Some((manifest, _)) =
            self.first.home.known_manifest().filter(|it| it.0.places != *list)
        {
            let mirror_of = |info: &PlaceInfo| {
                let new =
                    || Mirror::new(info.clone(), manifest.database, self.shared.connect.clone());
                mirrors.iter().find(|it| it.info() == info).cloned().unwrap_or_else(|| new().into())
            };
            list.clone_from(&manifest.places);
            *mirrors = list.mirrors.iter().take(PlaceList::MAX_MIRRORS).map(mirror_of).collect();
        }
        mirrors.clone()
    }

    /// The mirror in this process's region, if there is one.
    pub fn local_mirror(&self) -> Option<Arc<Mirror>> {
        self.mirrors().iter().find(|mirror| *mirror.name() == *self.region).cloned()
    }

    /// Stores a new snapshot file, so that a manifest may name it. It is copied to the mirrors
    /// afterwards, and nothing waits for that (rule M2 in `docs/protocol.md`).
    pub async fn put_file(&self, file: &File, bytes: Bytes) -> Result<()> {
        let list = self.list();
        if let Some(quorum) = &list.quorum {
            return quorum.put_file(file, bytes).await;
        }
        list.home.put_file(file, bytes).await?;
        self.shared.subscribers.lock().retain(|subscriber| subscriber.send(file.clone()).is_ok());
        Ok(())
    }

    /// Receives each file that [`Self::put_file`] stores from now on.
    pub(crate) fn subscribe_to_files(&self) -> UnboundedReceiver<File> {
        let (sender, receiver) = unbounded_channel();
        let mut subscribers = self.shared.subscribers.lock();
        subscribers.retain(|subscriber| !subscriber.is_closed());
        subscribers.push(sender);
        receiver
    }
}

impl From<Bucket> for Places {
    /// Reaches the other places by [`Bucket::connect_to_place`].
    fn from(home: Bucket) -> Self {
        Self::new(home.clone(), move |place| home.connect_to_place(place))
    }
}

impl From<&Bucket> for Places {
    fn from(home: &Bucket) -> Self {
        home.clone().into()
    }
}
