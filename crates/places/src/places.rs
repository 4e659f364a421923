//! All places of a database, as one process uses them.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_bucket::format::{File, PlaceInfo, PlaceList};
use tidemark_bucket::{Bucket, Env, Result};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::mirror::{Connect, Mirror};

/// The home and the mirrors. Clones share their clients.
///
/// The mirrors are those of the newest manifest that the home's client has read. So a process
/// follows a change of the list with no request or task of its own.
#[derive(Clone)]
pub struct Places {
    home: Bucket,
    region: Arc<str>,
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
        Self { home, region: "".into(), shared }
    }

    /// Reads files from the place that is named `region`, in either case. Without one, they are read
    /// from the home.
    pub fn in_region(self, region: &str) -> Self {
        Self { region: region.to_ascii_lowercase().into(), ..self }
    }

    /// The same places, with another client of the home.
    pub fn with_home(self, home: Bucket) -> Self {
        Self { home, ..self }
    }

    /// The client of the home.
    pub fn home(&self) -> &Bucket {
        &self.home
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
