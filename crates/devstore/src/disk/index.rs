//! The in-memory index: an ordered map from each key to the location of its object.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::blob::Blob;
use super::file;
use super::format::{Meta, Span};
use super::log::LogFile;

/// A longer read would keep its thread's other connections waiting, even from the page cache.
const MAX_CACHED_READ: u64 = 256 * 1024;

/// One version of an object. It stays readable while it is held, whatever happens to its key.
#[derive(Clone)]
pub struct Object {
    pub meta: Meta,
    /// The file that holds the object's record.
    pub(super) file: Arc<LogFile>,
    pub(super) span: Span,
    /// The object's bytes, unless they are in the record.
    pub(super) blob: Option<Arc<Blob>>,
}

impl Object {
    /// Reads without ever making this thread wait for the disk.
    pub async fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        if let Some(bytes) = self.read_if_cached(range.clone()) {
            return Ok(bytes);
        }
        let object = self.clone();
        file::run_blocking(move || object.read_blocking(range)).await
    }

    pub(super) fn read_blocking(&self, range: Range<u64>) -> io::Result<Bytes> {
        let length = range.end - range.start;
        match &self.blob {
            Some(blob) => blob.read(range.start, length),
            None => file::read(self.file.handle(), self.inline_at() + range.start, length),
        }
    }

    fn read_if_cached(&self, range: Range<u64>) -> Option<Bytes> {
        let length = range.end - range.start;
        match &self.blob {
            _ if length > MAX_CACHED_READ => None,
            Some(blob) => blob.read_if_cached(range.start, length),
            None => {
                file::read_if_cached(self.file.handle(), self.inline_at() + range.start, length)
            }
        }
    }

    fn inline_at(&self) -> u64 {
        self.span.end - self.meta.size
    }

    /// Whether this version is the one recorded at `span` of log file number `file`.
    pub(super) fn is_at(&self, file: u64, span: Span) -> bool {
        self.file.number == file && self.span == span
    }
}

/// How much the store holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Usage {
    pub objects: u64,
    pub bytes: u64,
}

/// Asks for the first `limit` names that start with `prefix` and sort after `after`.
pub struct Listing<'a> {
    pub prefix: &'a str,
    pub after: &'a str,
    /// Keys that have this somewhere past the prefix are listed as one name, which ends with it.
    pub delimiter: Option<&'a str>,
    pub limit: usize,
}

impl Listing<'_> {
    fn group_of<'k>(&self, key: &'k str) -> Option<&'k str> {
        let delimiter = self.delimiter?;
        let at = key[self.prefix.len()..].find(delimiter)?;
        Some(&key[..self.prefix.len() + at + delimiter.len()])
    }
}

/// An object, or without `meta` a group of them.
pub struct Entry {
    pub name: String,
    pub meta: Option<Meta>,
}

#[derive(Default)]
pub struct Index {
    objects: BTreeMap<Box<[u8]>, Object>,
    bytes: u64,
}

impl Index {
    pub fn get(&self, key: &str) -> Option<&Object> {
        self.objects.get(key.as_bytes())
    }

    pub fn usage(&self) -> Usage {
        Usage { objects: self.objects.len() as u64, bytes: self.bytes }
    }

    /// Every object, by key.
    pub fn objects(&self) -> BTreeMap<String, Object> {
        self.objects.iter().map(|(key, object)| (text(key).to_owned(), object.clone())).collect()
    }

    pub fn blobs(&self) -> impl Iterator<Item = &Blob> {
        self.objects.values().filter_map(|object| object.blob.as_deref())
    }

    /// Sets or removes a key, and returns what it held.
    pub fn set(&mut self, key: &str, object: Option<Object>) -> Option<Object> {
        let old = match object {
            Some(new) => {
                self.bytes += new.meta.size;
                new.file.live.fetch_add(new.span.size(), Relaxed);
                self.objects.insert(key.as_bytes().into(), new)
            }
            None => self.objects.remove(key.as_bytes()),
        }?;
        self.bytes -= old.meta.size;
        old.file.live.fetch_sub(old.span.size(), Relaxed);
        Some(old)
    }

    pub fn list(&self, listing: &Listing) -> Vec<Entry> {
        let Listing { prefix, after, limit, .. } = *listing;
        let start = if after < prefix { Included(prefix) } else { Excluded(after) };
        let mut rest = self.objects.range::<[u8], _>((start.map(str::as_bytes), Unbounded));

        let mut entries = Vec::new();
        while entries.len() < limit
            && let Some((key, object)) = rest.next()
            && key.starts_with(prefix.as_bytes())
        {
            let key = text(key);
            let Some(group) = listing.group_of(key) else {
                entries.push(Entry { name: key.to_owned(), meta: Some(object.meta) });
                continue;
            };
            if group > after {
                entries.push(Entry { name: group.to_owned(), meta: None });
            }
            // No string has the byte 0xff, so this skips the whole group. It is why keys are bytes.
            let past_group = [group.as_bytes(), &[0xff]].concat();
            rest = self.objects.range::<[u8], _>((Excluded(past_group.as_slice()), Unbounded));
        }
        entries
    }
}

fn text(key: &[u8]) -> &str {
    str::from_utf8(key).expect("keys come in as strings")
}
