//! ListObjectsV2. A continuation token is simply the last name of the page before.

use s3s::dto::{CommonPrefix, ListObjectsV2Input, ListObjectsV2Output, Object};
use s3s::{S3Result, s3_error};
use xxhash_rust::xxh3::xxh3_128;

use super::{etag, last_modified, path};
use crate::disk::{Disk, Entry, Listing};

/// The most keys that S3 handles in one request.
pub const MAX_KEYS: usize = 1_000;

/// The order of a listing's names.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    Sorted,
    /// That of their hashes, as in an S3 directory bucket.
    Hashed,
}

impl Order {
    fn entries(self, disk: &Disk, listing: &Listing, is_continued: bool) -> Vec<Entry> {
        if self == Self::Sorted {
            return disk.list(listing);
        }
        let hash = |name: &str| xxh3_128(name.as_bytes());
        let after = is_continued.then(|| hash(listing.after));
        let mut entries = disk.list(&Listing { after: "", limit: usize::MAX, ..*listing });
        entries.retain(|entry| Some(hash(&entry.name)) > after);
        entries.sort_by_cached_key(|entry| hash(&entry.name));
        entries
    }
}

pub fn page(disk: &Disk, order: Order, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
    let limit = match input.max_keys.map(usize::try_from) {
        None => MAX_KEYS,
        Some(Ok(limit)) => limit.min(MAX_KEYS),
        Some(Err(_)) => return Err(s3_error!(InvalidArgument, "max-keys cannot be negative.")),
    };
    if order == Order::Hashed && input.start_after.is_some() {
        return Err(s3_error!(NotImplemented, "A directory bucket cannot start after a key."));
    }
    let after = input.continuation_token.as_deref().or(input.start_after.as_deref());

    // One entry more than the page holds tells whether another page follows.
    let listing = Listing {
        prefix: &path(&input.bucket, input.prefix.as_deref().unwrap_or("")),
        after: &path(&input.bucket, after.unwrap_or("")),
        delimiter: input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty()),
        limit: limit + 1,
    };
    let mut entries = order.entries(disk, &listing, after.is_some());
    let is_truncated = entries.len() > limit && limit > 0;
    entries.truncate(limit);
    for entry in &mut entries {
        entry.name.drain(..=input.bucket.len());
    }

    let next_continuation_token =
        entries.last().filter(|_| is_truncated).map(|last| last.name.clone());
    let key_count = entries.len() as i32;
    let (mut contents, mut common_prefixes) = (Vec::new(), Vec::new());
    for entry in entries {
        match entry.meta {
            Some(meta) => contents.push(Object {
                key: Some(entry.name),
                size: Some(meta.size as i64),
                e_tag: Some(etag(&meta)),
                last_modified: Some(last_modified(&meta)),
                ..Default::default()
            }),
            None => common_prefixes.push(CommonPrefix { prefix: Some(entry.name) }),
        }
    }

    Ok(ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: input.prefix,
        delimiter: input.delimiter,
        start_after: input.start_after,
        continuation_token: input.continuation_token,
        max_keys: Some(limit as i32),
        key_count: Some(key_count),
        is_truncated: Some(is_truncated),
        next_continuation_token,
        contents: Some(contents),
        common_prefixes: Some(common_prefixes),
        ..Default::default()
    })
}
