//! What a bucket is, by the object under its manifest's key.

use bytes::Bytes;
use tidemark_bucket::format::{Manifest, MirrorManifest, PlaceList};
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Result, Revision, Versioned};

/// The object under a bucket's manifest key.
#[derive(Clone, Debug)]
pub enum Root {
    /// There is none.
    Missing,
    /// The bucket is a database's home.
    Home(Box<Manifest>),
    /// The bucket is a mirror.
    Mirror(Box<Versioned<MirrorManifest>>),
    /// The object is damaged, has another format, or is not Tidemark's.
    Unreadable(Revision, Error),
}

impl Root {
    /// Reads the root of `bucket`. This neither ties the client to a database nor halts it.
    pub async fn read(bucket: &Bucket) -> Result<Self> {
        let read = async || bucket.get_versioned(ObjectKey::Manifest).await.map(Self::decode);
        match read().await? {
            // The damage may have happened in transit.
            Self::Unreadable(..) => read().await,
            root => Ok(root),
        }
    }

    /// As [`Self::read`], but a former home that has lost its final manifest is known by the copy.
    /// The revision is then that of the copy.
    pub async fn read_or_final(bucket: &Bucket) -> Result<Self> {
        let root = Self::read(bucket).await?;
        if root.database().is_some() {
            return Ok(root);
        }
        // If the bucket cannot be listed, nothing runs there without a manifest, and `repair` fails.
        let copy = Self::read_newest_copy(bucket).await.ok();
        Ok(copy.filter(|it| matches!(it, Self::Mirror(_))).unwrap_or(root))
    }

    /// This root of `bucket`. If that is lost, the copy of one that shows a database other than `ours`,
    /// as after a forced promotion.
    pub async fn or_foreign_copy(self, bucket: &Bucket, ours: Nonce) -> Result<Self> {
        if self.database().is_none() {
            for id in bucket.stored_databases().await?.into_iter().filter(|&id| id != ours) {
                let copy = Self::decode(bucket.for_database(id).newest_manifest_copy().await?);
                if copy.database().is_some() {
                    return Ok(copy);
                }
            }
        }
        Ok(self)
    }

    async fn read_newest_copy(bucket: &Bucket) -> Result<Self> {
        let [id] = bucket.databases_with_manifest_copy().await?[..] else {
            return Ok(Self::Missing);
        };
        bucket.for_database(id).newest_manifest_copy().await.map(Self::decode)
    }

    fn decode(object: Option<Versioned<Bytes>>) -> Self {
        let Some(Versioned { value: bytes, revision }) = object else { return Self::Missing };
        let decoded = if MirrorManifest::is_kind_of(&bytes) {
            let versioned = |value| Versioned { value, revision: revision.clone() };
            MirrorManifest::decode(&bytes).map(|value| Self::Mirror(versioned(value).into()))
        } else {
            Manifest::decode(&bytes).map(|manifest| Self::Home(manifest.into()))
        };
        decoded.unwrap_or_else(|error| Self::Unreadable(revision, error))
    }

    /// The places of the database, as the bucket knows them.
    pub fn places(&self) -> Option<&PlaceList> {
        match self {
            Self::Home(manifest) => Some(&manifest.places),
            Self::Mirror(mirror) => Some(&mirror.value.places),
            Self::Missing | Self::Unreadable(..) => None,
        }
    }

    /// The database that the bucket belongs to.
    pub fn database(&self) -> Option<Nonce> {
        match self {
            Self::Home(manifest) => Some(manifest.database),
            Self::Mirror(mirror) => Some(mirror.value.database),
            Self::Missing | Self::Unreadable(..) => None,
        }
    }
}
