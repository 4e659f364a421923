//! What a bucket is, by the object under its manifest's key.

use bytes::Bytes;
use tidemark_bucket::format::{Manifest, MirrorManifest};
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

    /// The database that the bucket belongs to.
    pub fn database(&self) -> Option<Nonce> {
        match self {
            Self::Home(manifest) => Some(manifest.database),
            Self::Mirror(mirror) => Some(mirror.value.database),
            Self::Missing | Self::Unreadable(..) => None,
        }
    }
}
