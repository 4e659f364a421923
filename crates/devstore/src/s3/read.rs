//! GET and HEAD, with their conditions and ranges.

use std::io;
use std::ops::Range;

use http::{HeaderMap, header};
use s3s::dto::{
    self, ETagCondition, GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput,
    StreamingBlob, Timestamp,
};
use s3s::{Body, S3Result, s3_error};

use super::{disk_failure, etag, find, hash_in, last_modified};
use crate::disk::{CHUNK_SIZE, Disk, Meta, Object};

pub async fn get(disk: &Disk, input: &GetObjectInput) -> S3Result<GetObjectOutput> {
    let object = find(disk, &input.bucket, &input.key)?;
    let meta = object.meta;
    must_be_unchanged(&meta, &input.if_match, &input.if_unmodified_since)?;
    must_have_changed(&meta, &input.if_none_match, &input.if_modified_since)?;
    let (range, content_range) = select(&meta, input.range)?;

    let length = range.end - range.start;
    let body = if length <= CHUNK_SIZE {
        Body::from(disk.read(&object, range).await.map_err(disk_failure)?).into()
    } else {
        stream(object, range)
    };
    Ok(GetObjectOutput {
        body: Some(body),
        content_length: Some(length as i64),
        content_range,
        e_tag: Some(etag(&meta)),
        last_modified: Some(last_modified(&meta)),
        ..Default::default()
    })
}

pub fn head(disk: &Disk, input: &HeadObjectInput) -> S3Result<HeadObjectOutput> {
    let meta = find(disk, &input.bucket, &input.key)?.meta;
    must_be_unchanged(&meta, &input.if_match, &input.if_unmodified_since)?;
    must_have_changed(&meta, &input.if_none_match, &input.if_modified_since)?;
    let (range, content_range) = select(&meta, input.range)?;
    Ok(HeadObjectOutput {
        accept_ranges: Some("bytes".to_owned()),
        content_length: Some((range.end - range.start) as i64),
        content_range,
        e_tag: Some(etag(&meta)),
        last_modified: Some(last_modified(&meta)),
        ..Default::default()
    })
}

/// Reads one chunk at a time, as fast as the client takes them. Holding the object keeps its bytes
/// on disk even if it is deleted meanwhile.
fn stream(object: Object, range: Range<u64>) -> StreamingBlob {
    StreamingBlob::wrap(futures::stream::try_unfold(range, move |rest| {
        let object = object.clone();
        async move {
            if rest.is_empty() {
                return io::Result::Ok(None);
            }
            let end = rest.end.min(rest.start + CHUNK_SIZE);
            Ok(Some((object.read(rest.start..end).await?, end..rest.end)))
        }
    }))
}

/// The bytes asked for, and the `Content-Range` header if that was a range.
fn select(meta: &Meta, range: Option<dto::Range>) -> S3Result<(Range<u64>, Option<String>)> {
    let Some(range) = range else { return Ok((0..meta.size, None)) };
    let range = range.check(meta.size)?;
    if range.is_empty() {
        return Err(s3_error!(InvalidRange));
    }
    let content_range = format!("bytes {}-{}/{}", range.start, range.end - 1, meta.size);
    Ok((range, Some(content_range)))
}

fn must_be_unchanged(
    meta: &Meta,
    from: &Option<ETagCondition>,
    since: &Option<Timestamp>,
) -> S3Result<()> {
    match has_changed(meta, from, since) {
        Some(true) => Err(s3_error!(PreconditionFailed)),
        _ => Ok(()),
    }
}

fn must_have_changed(
    meta: &Meta,
    from: &Option<ETagCondition>,
    since: &Option<Timestamp>,
) -> S3Result<()> {
    if has_changed(meta, from, since) != Some(false) {
        return Ok(());
    }
    let mut not_modified = s3_error!(NotModified);
    let etag = etag(meta).to_http_header().expect("an ETag is hexadecimal");
    not_modified.set_headers(HeaderMap::from_iter([(header::ETAG, etag)]));
    Err(not_modified)
}

/// Compares an object with what the client knows of it, if anything. An ETag overrules a date.
fn has_changed(
    meta: &Meta,
    from: &Option<ETagCondition>,
    since: &Option<Timestamp>,
) -> Option<bool> {
    match (from, since) {
        (Some(ETagCondition::Any), _) => Some(false),
        (Some(ETagCondition::ETag(etag)), _) => Some(hash_in(etag) != Some(meta.hash)),
        (None, Some(since)) => {
            // HTTP dates have whole seconds.
            let modified_ms = meta.modified_ms / 1000 * 1000;
            Some(last_modified(&Meta { modified_ms, ..*meta }) > *since)
        }
        (None, None) => None,
    }
}
