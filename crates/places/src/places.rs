//! All places of a database, as one process uses them.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_bucket::format::{File, Manifest, PlaceInfo, PlaceList};
use tidemark_bucket::{Bucket, Env, Result};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::mirror::{Connect, Mirror};
use crate::quorum::{Kind, Place, Quorum};

/// The home and the mirrors, or else a quorum. Clones share their clients.
///
/// The mirrors are those of the newest manifest that the home's client has read. So a process
/// follows a change of the list with no request or task of its own.
#[derive(Clone)]
pub struct Places {
    home: Bucket,
    region: Arc<str>,
    quorum: Option<Quorum>,
    shared: Arc<Shared>,
}

struct Shared {
    connect: Arc<Connect>,
    /// The last list that was seen, and its mirrors.
    known: Mutex<(PlaceList, Arc<[Arc<Mirror>]>)>,
    subscribers: Mutex<Vec<UnboundedSender<File>>>,
}

impl Places {
    /// The database whose home is `home`. `connect` makes a client of any other place.
    pub fn new(
        home: Bucket,
        connect: impl Fn(&PlaceInfo) -> Result<Bucket> + Send + Sync + 'static,
    ) -> Self {
        let (known, subscribers) = Default::default();
        let shared = Arc::new(Shared { connect: Arc::new(connect), known, subscribers });
        Self { home, region: "".into(), quorum: None, shared }
    }

    /// Reads files from the place that is named `region`, in either case. Without one, they are read
    /// from the home.
    pub fn in_region(self, region: &str) -> Self {
        Self { region: region.to_ascii_lowercase().into(), ..self }
    }

    /// The quorum that `manifest` lists, with new clients. If none of its places is in this process's
    /// region, the one at the index `nearest` counts as its own.
    pub fn in_quorum(self, manifest: &Manifest, nearest: usize) -> Result<Self> {
        let in_region = manifest.places.quorum.iter().position(|it| *it.name == *self.region);
        let quorum =
            Quorum::connect(manifest, in_region.unwrap_or(nearest), |it| self.connect(it))?;
        Ok(Self { home: quorum.own().bucket().clone(), quorum: Some(quorum), ..self })
    }

    /// The same places, with the client of the home, or each of the quorum's, replaced by what
    /// `change` makes of it.
    pub fn map_clients(&self, change: impl Fn(&Bucket) -> Bucket) -> Self {
        let quorum = self.quorum.as_ref().map(|quorum| quorum.map_clients(&change));
        let home =
            quorum.as_ref().map_or_else(|| change(&self.home), |it| it.own().bucket().clone());
        Self { home, quorum, ..self.clone() }
    }

    /// The same places, for a gatherer that begins a term now. In a quorum its home is the nearest
    /// place that serves the requests of a gatherer.
    pub fn for_new_term(&self) -> Self {
        let Some(quorum) = &self.quorum else { return self.clone() };
        let nearest = quorum.nearest(Kind::TideRead);
        let serves =
            |it: &&&Place| !it.is_silent(Kind::TideWrite) && !it.is_silent(Kind::SegmentRead);
        let home = nearest.iter().find(serves).unwrap_or(&nearest[0]);
        Self {
            home: home.bucket().clone(),
            quorum: Some(quorum.beside(home.index())),
            ..self.clone()
        }
    }

    /// The version of the list of places.
    pub fn version(&self) -> u32 {
        self.home.known_manifest().map_or(0, |(known, _)| known.places.version)
    }

    /// The index of the quorum's [own](Quorum::own) place, or else 0.
    pub fn own_index(&self) -> usize {
        self.quorum.as_ref().map_or(0, |quorum| quorum.own().index())
    }

    /// The quorum, if the places are one.
    pub fn quorum(&self) -> Option<&Quorum> {
        self.quorum.as_ref()
    }

    /// The client of the home. In a quorum it is that of the process's [own](Quorum::own) place, which
    /// may be down.
    pub fn home(&self) -> &Bucket {
        &self.home
    }

    /// The client of the home, or that of each place of a quorum.
    pub fn deciding_places(&self) -> impl Iterator<Item = &Bucket> {
        let in_quorum = self.quorum.iter().flat_map(|it| it.places()).map(|it| it.bucket());
        in_quorum.chain(self.quorum.is_none().then_some(&self.home))
    }

    /// The process's clock, random number generator and scheduler.
    pub fn env(&self) -> &Env {
        self.home.env()
    }

    /// A new client of `place`, which need not belong to the database.
    pub fn connect(&self, place: &PlaceInfo) -> Result<Bucket> {
        (self.shared.connect)(place)
    }

    /// The mirrors. There are none until a manifest has been read.
    pub fn mirrors(&self) -> Arc<[Arc<Mirror>]> {
        let (list, mirrors) = &mut *self.shared.known.lock();
        if let Some((manifest, _)) = self.home.known_manifest().filter(|it| it.0.places != *list) {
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
        if let Some(quorum) = &self.quorum {
            return quorum.put_file(file, bytes).await;
        }
        self.home.put_file(file, bytes).await?;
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
