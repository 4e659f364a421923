//! Packs: files that archive tides.
//!
//! A pack begins with the [key list](crate::keys) of its tides. Each tide with rows follows, byte for
//! byte, under a key that sorts after every row's.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_bucket::format::{Entry, Manifest, Pack, Tide};
use tidemark_bucket::sst::{InMemorySst, SstWriter};
use tidemark_bucket::{Error, FileName, Nonce, ObjectKey, Result};
use tidemark_crdt::{Span, TideNo};
use tidemark_places::Places;

/// No UTF-8 text has this byte.
const TIDES: u8 = 0xff;
/// A pack ends once its tides have this many bytes. Its writer sorts their keys in memory.
const MAX_SIZE: usize = 16 << 20;

/// Divides consecutive `tides` among packs, and leaves out those without rows.
pub fn divide(tides: impl IntoIterator<Item = Tide>) -> Vec<Vec<Tide>> {
    let (mut packs, mut size) = (Vec::<Vec<Tide>>::new(), MAX_SIZE);
    for tide in tides {
        let Some(rows) = &tide.rows else { continue };
        if size >= MAX_SIZE {
            packs.push(Vec::new());
            size = 0;
        }
        size += rows.object().len();
        packs.last_mut().expect("one is open").push(tide);
    }
    packs
}

/// The pack `name` of one group from [`divide`], and its bytes.
pub fn encode(name: FileName, tides: &[Tide]) -> Result<(Pack, Bytes)> {
    let mut writer = SstWriter::new(ObjectKey::File(name), crate::FILE_OPTIONS);
    crate::keys::write(&mut writer, tides)?;
    for Tide { header, rows, .. } in tides {
        let key = [&[TIDES][..], &header.tide.to_be_bytes(), &header.term.0.to_be_bytes()].concat();
        writer.push_opaque(&key, rows.as_ref().expect("it has rows").object());
    }
    let (file, bytes) = crate::finish(name, writer);
    let span = Span { after: tides[0].header.tide - 1, upto: tides[tides.len() - 1].header.tide };
    let time_ms = tides.iter().map(Tide::time_ms).fold(0, u64::max);
    Ok((Pack { span, time_ms, file }, bytes))
}

/// The tides in the `bytes` of `pack`, oldest first.
pub fn decode(pack: &Pack, bytes: Bytes) -> Result<Vec<Tide>> {
    let corrupt = |why: &str| Error::corrupt(pack.file.key(), why);
    let sst = InMemorySst::new(pack.file.sst(), bytes)?;
    let (index, mut tides) = (sst.index_in_memory(), Vec::<Tide>::new());
    for block in index.find(&[TIDES])..index.blocks() {
        for (key, value) in sst.decode(block..block + 1)?[0].entries() {
            let [TIDES, id @ ..] = key else { continue };
            let ([tide, term], []) = id.as_chunks() else {
                return Err(corrupt("it is not a pack"));
            };
            let (term, tide) = (Nonce(u64::from_be_bytes(*term)), u64::from_be_bytes(*tide));
            if tide <= tides.last().map_or(pack.span.after, |last| last.header.tide) {
                return Err(corrupt("its tides are out of order"));
            }
            tides.push(Tide::decode(ObjectKey::Tide(term, tide), value.into_owned().into())?);
        }
    }
    match tides.last() {
        Some(last) if last.header.tide == pack.span.upto => Ok(tides),
        _ => Err(corrupt("it does not have the tides that are listed for it")),
    }
}

/// The tides of `pack`, oldest first.
pub async fn read(places: &Places, pack: &Pack) -> Result<Vec<Tide>> {
    decode(pack, crate::download(places, &pack.file).await?)
}

/// The packs that one manifest lists, from some tide on.
pub struct Listed {
    /// Oldest first. The first may begin with earlier tides.
    pub packs: Vec<Pack>,
    /// The packs have every tide with rows up to this one.
    pub upto: TideNo,
    /// See [`crate::pin::read`].
    _pin: Option<Arc<Manifest>>,
}

/// The next packs after the tide `after`, unless the history of `manifest` lacks the next tide.
pub async fn after(places: &Places, manifest: &Manifest, after: TideNo) -> Result<Option<Listed>> {
    let history = &manifest.history;
    if history.from().is_none_or(|from| after < from) || after >= manifest.header.tide {
        return Ok(None);
    }
    let pin = match history.automatic().find(|pin| pin.tide > after) {
        Some(pin) => Some(crate::pin::read(places, pin).await?),
        None => None,
    };
    let Manifest { history, header, .. } = pin.as_deref().unwrap_or(manifest);
    let packs = history.packs.iter().filter(|pack| pack.span.upto > after).cloned().collect();
    Ok(Some(Listed { packs, upto: header.tide, _pin: pin }))
}
