//! Multipart uploads.
//!
//! An upload is a directory of ordinary objects in a bucket that no client can name: an empty
//! marker, and one object for each part. So it survives a restart like anything else, and, as on
//! S3, takes up space until it is completed or aborted.

use bytes::Bytes;
use s3s::dto::*;
use s3s::{S3Result, s3_error};
use xxhash_rust::xxh3::xxh3_64;

use super::{condition, content, etag, hash_in, path};
use crate::disk::{self, Condition, Disk, Listing};

pub const BUCKET: &str = "_store";

const MAX_PARTS: i32 = 10_000;

/// An upload's directory, which is also the key of its marker.
struct Upload(String);

impl Upload {
    /// The target is part of the name, so an id is of no use for any other key.
    fn named(bucket: &str, key: &str, id: &str) -> Self {
        let target = xxh3_64(path(bucket, key).as_bytes());
        Self(format!("{BUCKET}/{target:016x}-{id}/"))
    }

    fn find(disk: &Disk, bucket: &str, key: &str, id: &str) -> S3Result<Self> {
        let upload = Self::named(bucket, key, id);
        disk.get(&upload.0).map(|_| upload).ok_or_else(|| s3_error!(NoSuchUpload))
    }

    fn part_key(&self, number: i32) -> String {
        format!("{}{number}", self.0)
    }

    fn part(&self, disk: &Disk, claimed: &CompletedPart) -> Option<disk::Object> {
        let part = disk.get(&self.part_key(claimed.part_number?))?;
        (hash_in(claimed.e_tag.as_ref()?)? == part.meta.hash).then_some(part)
    }

    async fn remove(self, disk: &Disk) -> S3Result<()> {
        let all = Listing { prefix: &self.0, after: "", delimiter: None, limit: usize::MAX };
        Ok(disk.delete(disk.list(&all).into_iter().map(|entry| entry.name).collect()).await?)
    }
}

pub async fn create(
    disk: &Disk,
    input: CreateMultipartUploadInput,
) -> S3Result<CreateMultipartUploadOutput> {
    let id = format!("{:032x}", rand::random::<u128>());
    let upload = Upload::named(&input.bucket, &input.key, &id);
    disk.put(upload.0, Bytes::new(), Condition::None).await?;
    Ok(CreateMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(id),
        ..Default::default()
    })
}

pub async fn add_part(disk: &Disk, input: UploadPartInput) -> S3Result<UploadPartOutput> {
    if !(1..=MAX_PARTS).contains(&input.part_number) {
        return Err(s3_error!(InvalidArgument, "Parts are numbered from 1 to 10,000."));
    }
    let upload = Upload::find(disk, &input.bucket, &input.key, &input.upload_id)?;
    let content = content(input.body).await?;
    let meta = disk.put(upload.part_key(input.part_number), content, Condition::None).await?;
    Ok(UploadPartOutput { e_tag: Some(etag(&meta)), ..Default::default() })
}

pub async fn complete(
    disk: &Disk,
    input: CompleteMultipartUploadInput,
) -> S3Result<CompleteMultipartUploadOutput> {
    let upload = Upload::find(disk, &input.bucket, &input.key, &input.upload_id)?;
    let condition = condition(input.if_match, input.if_none_match)?;
    let claimed = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
    if !claimed.is_sorted_by(|a, b| a.part_number < b.part_number) {
        return Err(s3_error!(InvalidPartOrder));
    }
    let parts: Option<Vec<_>> = claimed.iter().map(|part| upload.part(disk, part)).collect();
    let parts = parts.filter(|parts| !parts.is_empty()).ok_or_else(|| s3_error!(InvalidPart))?;

    let meta = disk.put_concatenated(path(&input.bucket, &input.key), parts, condition).await?;
    upload.remove(disk).await?;
    Ok(CompleteMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        e_tag: Some(etag(&meta)),
        ..Default::default()
    })
}

pub async fn abort(
    disk: &Disk,
    input: AbortMultipartUploadInput,
) -> S3Result<AbortMultipartUploadOutput> {
    Upload::find(disk, &input.bucket, &input.key, &input.upload_id)?.remove(disk).await?;
    Ok(AbortMultipartUploadOutput::default())
}
