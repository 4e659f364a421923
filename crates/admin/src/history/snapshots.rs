//! Named snapshots (rules H1 and H6 in `docs/protocol.md`).
//!
//! A snapshot is a pin of the manifest that is being swapped, with packs of what came after that
//! manifest: the newest tides, and the saved writes that are in none yet. So it needs no running
//! process.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::Serialize;
use tidemark_bucket::format::{Entry, Manifest, Pin, SendTiming, Tide, TideHeader};
use tidemark_bucket::{Bucket, FileName, Nonce};
use tidemark_crdt::{TideNo, VersionVector, gather};
use tidemark_history::{pack, pin};
use tidemark_places::Places;

use super::at::is_name;
use super::gathered::{Gathered, wait_for_saved};
use super::moment::named;
use super::{format_time, now_ms};
use crate::change::{MAX_ATTEMPTS, TOO_SLOW, change_manifest, read_before_change, request_turn};
use crate::export::{Ungathered, read_saved};
use crate::walk::Visitor;
use crate::{Error, Result, Store};

/// Every replica fetches the list with the manifest.
const MAX_SNAPSHOTS: usize = 256;
/// How long the saved writes get to reach a tide. A takeover by a compactor is quicker.
const GATHERING_TIMEOUT: Duration = Duration::from_secs(4);

/// A named snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Snapshot {
    /// Its name.
    pub name: String,
    /// When it was made.
    pub time: String,
    /// The last tide that it includes. It may have saved writes of later ones too.
    pub tide: TideNo,
}

impl Snapshot {
    pub(super) fn of(pin: &Pin) -> Option<Self> {
        Some(Self { name: pin.name.clone()?, time: format_time(pin.time_ms), tide: pin.tide })
    }
}

/// The snapshots, oldest first.
pub async fn list(bucket: &Bucket) -> Result<Vec<Snapshot>> {
    Ok(bucket.manifest().await?.value.history.pins.iter().filter_map(Snapshot::of).collect())
}

/// Drops a snapshot for good. The sweeper then deletes the files that nothing else needs.
pub async fn drop(places: &Places, name: &str) -> Result<()> {
    let manifest = read_before_change(places, |it| it.history.named(name).is_none()).await?;
    let file = named(&manifest, name)?.file.name;
    let unlist = |manifest: &mut Manifest| manifest.history.pins.retain(|it| it.file.name != file);
    change_manifest(places, unlist).await.map(|_| ())
}

/// Makes a snapshot that has every write which was saved before this call. Without a `name`, it is
/// named by the time.
#[crate::boxed]
pub async fn create(places: &Places, name: Option<&str>) -> Result<Snapshot> {
    let (bucket, store) = (places.home(), Store::from(places));
    let mut manifest = bucket.manifest().await?.value;
    let time_ms = now_ms(bucket);
    let name = name.map_or_else(|| format_time(time_ms).replace(':', ""), Into::into);
    check_new(&manifest, &name)?;
    // The compactor sees a request only at its next listing, so that wait runs beside the read.
    let ((), mut saved, ()) = futures::try_join!(
        request_turn(places),
        store.read_across_moves(Saved::read),
        store.read_across_moves(check_files)
    )?;
    let mut sent = Vec::new();
    for _ in 0..MAX_ATTEMPTS {
        manifest = bucket.manifest().await?.value;
        let listed = match manifest.history.pins.iter().any(|pin| sent.contains(pin)) {
            true => manifest,
            false => {
                check_new(&manifest, &name)?;
                let Some((tide, tides)) = saved.after(&manifest.header) else {
                    saved = store.read_across_moves(Saved::read).await?;
                    continue;
                };
                let file = store_pin(places, &manifest, tides).await?;
                let pin = Pin { name: Some(name.clone()), tide, time_ms, file };
                sent.push(pin.clone());
                change_manifest(places, |newest| list_pin(newest, &manifest, &pin)).await?
            }
        };
        if let Some(pin) = listed.history.pins.iter().find(|pin| sent.contains(pin)) {
            return Ok(Snapshot::of(pin).expect("it has a name"));
        }
        request_turn(places).await?;
    }
    Err(TOO_SLOW)
}

fn check_new(manifest: &Manifest, name: &str) -> Result<()> {
    let history = &manifest.history;
    Err(Error::Refused(if !is_name(name) {
        "a snapshot's name must be 1 to 64 letters, digits, `_`, `-` or `.`".into()
    } else if history.named(name).is_some() {
        format!("there is a snapshot `{name}` already; drop it, or choose another name")
    } else if history.pins.len() - history.automatic().count() >= MAX_SNAPSHOTS {
        format!("a database may have {MAX_SNAPSHOTS} snapshots; drop one first")
    } else {
        return Ok(());
    }))
}

/// Fails if a file of the database has no copy left. A snapshot copies none, and could not be read.
async fn check_files(store: Store) -> Result<()> {
    let mut manifest = store.manifest().await?;
    for _ in 0..MAX_ATTEMPTS {
        if store.has_all_files(&manifest).await? {
            return Ok(());
        }
        let checked = std::mem::replace(&mut manifest, store.manifest().await?);
        if checked.generation == manifest.generation {
            let why = "some of the database's files are lost; run `tidemark repair`";
            return Err(Error::Refused(why.into()));
        }
    }
    Err(TOO_SLOW)
}

/// Stores a pin of `manifest`, with the later `tides`. Its files have the next epoch, so no sweeper
/// deletes them while `manifest` can still be swapped.
async fn store_pin(
    places: &Places,
    manifest: &Manifest,
    tides: Vec<Tide>,
) -> Result<tidemark_bucket::format::File> {
    let new_name = || FileName { epoch: manifest.epoch + 1, id: Nonce(places.env().random()) };
    let (mut packs, mut objects) = (Vec::new(), Vec::new());
    for tides in pack::divide(tides) {
        let (pack, bytes) = pack::encode(new_name(), &tides)?;
        objects.push((pack.file.clone(), bytes));
        packs.push(pack);
    }
    let pinned = pin::contents(manifest, manifest.header.clone(), manifest.runs.clone(), packs);
    let (file, bytes) = pin::encode(new_name(), &pinned);
    objects.push((file.clone(), bytes));
    try_join_all(objects.iter().map(|(file, bytes)| places.put_file(file, bytes.clone()))).await?;
    Ok(file)
}

/// Lists `pin` in `newest`, if that is still the manifest that was `pinned`. Deletes of an older one's
/// files may be on their way.
fn list_pin(newest: &mut Manifest, pinned: &Manifest, pin: &Pin) {
    if newest.generation == pinned.generation {
        newest.history.pins.push(pin.clone());
        // An import would delete the pin's file.
        (newest.epoch, newest.opened) = (pin.file.name.epoch, true);
    }
}

/// All the saved writes that some snapshot lacked.
#[derive(Default)]
struct Saved {
    /// The tides after that snapshot that have rows, and then one of the writes that are in none.
    tides: Vec<Tide>,
    /// The newest tide of the database that is sure to count.
    head: TideNo,
    vector: VersionVector,
}

impl Saved {
    async fn read(store: Store) -> Result<Self> {
        store.checking_later(Self::read_once).await
    }

    async fn read_once(store: Store) -> Result<Self> {
        let mut saved = Self::default();
        // If a gatherer runs, the snapshot ends exactly with a tide, from which `changes` can go on.
        let (head, rest) = match wait_for_saved(&store, &mut saved, GATHERING_TIMEOUT).await? {
            Gathered::All(walk) => {
                saved.head = walk.last_stored_tide();
                saved.tides.retain(|tide| tide.header.tide <= saved.head);
                (walk.decided().clone(), Ungathered::none(walk.decided()))
            }
            // The tides may have changed in any way during the wait.
            Gathered::Partly(_) => {
                saved.restart();
                let (walk, rest) = read_saved(&store, &mut saved).await?;
                saved.head = walk.last_stored_tide();
                (walk.head, rest)
            }
        };
        saved.vector = rest.vector.clone();
        let header =
            TideHeader { tide: head.tide + 1, vector: rest.vector, ..Arc::unwrap_or_clone(head) };
        let rows = gather(header.tide, rest.writes.iter().map(|(log, write)| (*log, &**write)));
        let bytes = Tide::encode(&header, SendTiming::default(), rows);
        saved.tides.push(Tide::decode(header.id().key(), bytes)?);
        Ok(saved)
    }

    /// The last tide of the version, and the tides that a later `snapshot` lacks of it. `None` if that
    /// has tides in place of the writes that were in none, but not all those writes.
    fn after(&self, snapshot: &TideHeader) -> Option<(TideNo, Vec<Tide>)> {
        if snapshot.tide > self.head {
            return snapshot.vector.descends_from(&self.vector).then(|| (snapshot.tide, vec![]));
        }
        let later = self.tides.iter().filter(|tide| tide.header.tide > snapshot.tide);
        Some((self.head, later.cloned().collect()))
    }
}

impl Visitor for Saved {
    fn restart(&mut self) {
        self.tides.clear();
    }

    async fn visit(&mut self, _: &TideHeader, tide: &Tide) -> Result<()> {
        self.tides.extend(tide.rows.as_ref().map(|_| tide.clone()));
        Ok(())
    }
}
