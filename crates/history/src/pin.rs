//! Pins: files whose one entry is a manifest.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use tidemark_bucket::format::{
    Features, File, History, Manifest, Pack, Pin, RecentDeletes, Run, TideHeader,
};
use tidemark_bucket::sst::{InMemorySst, SstWriter};
use tidemark_bucket::{Error, FileName, ObjectKey, Result};
use tidemark_places::Places;

const KEY: &[u8] = b"m";
const READ_CONCURRENCY: usize = 16;

/// What a pin of the snapshot `runs` holds. It has the settings of `manifest`, and no other pins.
pub fn contents(
    manifest: &Manifest,
    header: Arc<TideHeader>,
    runs: Vec<Run>,
    packs: Vec<Pack>,
) -> Manifest {
    let empty = Manifest::new(manifest.database, header.term, manifest.settings);
    let history = History { packs, ..History::default() };
    // A pin outlives upgrades, and must need no more than the database does.
    let (features, compactor_program) = (manifest.features, Features::NONE.into());
    let recent_deletes = match header.id() == manifest.header.id() {
        true => manifest.recent_deletes.clone(),
        false => RecentDeletes::unknown_up_to(&header),
    };
    Manifest { features, compactor_program, header, runs, history, recent_deletes, ..empty }
}

/// The file `name` that holds `pinned`, and its bytes.
pub fn encode(name: FileName, pinned: &Manifest) -> (File, Bytes) {
    let is_older = |file: &File| file.name.epoch <= name.epoch;
    assert!(pinned.all_files().all(is_older), "an unread pin protects files only up to its epoch");
    let mut writer = SstWriter::new(ObjectKey::File(name), crate::FILE_OPTIONS);
    writer.push_opaque(KEY, &pinned.encode());
    crate::finish(name, writer)
}

/// The inverse of [`encode`].
pub fn decode(file: &File, bytes: Bytes) -> Result<Manifest> {
    let blocks = InMemorySst::new(file.sst(), bytes)?.decode_all()?;
    let entry = blocks.first().and_then(|block| block.get(KEY));
    let entry = entry.ok_or_else(|| Error::corrupt(file.key(), "it is not a pin"))?;
    Manifest::decode_valid(&entry).map_err(|error| match error {
        Error::Corrupt { why, .. } => Error::corrupt(file.key(), why),
        other => other,
    })
}

/// The manifest in `pin`. While the result is held, a file of it that is lost is read from another copy.
pub async fn read(places: &Places, pin: &Pin) -> Result<Arc<Manifest>> {
    if let Some(held) = places.home().held_pin(pin) {
        return Ok(held);
    }
    let pinned = decode(&pin.file, crate::download(places, &pin.file).await?)?;
    Ok(places.home().hold_pin(pin, pinned))
}

/// Each pin of `history`, with the result of reading it.
pub fn read_all(
    places: &Places,
    history: &History,
) -> impl Stream<Item = (Pin, Result<Arc<Manifest>>)> + use<> {
    let places = places.clone();
    let read = move |pin: Pin| {
        let places = places.clone();
        async move {
            let pinned = read(&places, &pin).await;
            (pin, pinned)
        }
    };
    stream::iter(history.pins.clone()).map(read).buffered(READ_CONCURRENCY)
}

/// Every pin of `history` that has not been dropped since. While the result is held,
/// [`Bucket::named_files`](tidemark_bucket::Bucket::named_files) includes their files.
pub async fn hold_all(places: &Places, history: &History) -> Result<Vec<Arc<Manifest>>> {
    let read: Vec<_> = read_all(places, history).map(|(_, pinned)| pinned).collect().await;
    read.into_iter().filter(|it| !matches!(it, Err(Error::Gone(_)))).collect()
}
