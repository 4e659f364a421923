//! A store like Google's: the ETag is a hash of the bytes, and a swap names a generation.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};
use tidemark_bucket::format::{Manifest, Settings};
use tidemark_bucket::{Bucket, Env};

/// The inner store's ETag is a counter, which serves as the generation.
#[derive(Debug, Default)]
struct Generations(InMemory);

impl Generations {
    async fn e_tag(&self, at: &Path) -> Result<String> {
        Ok(xxhash_rust::xxh3::xxh3_64(&self.0.get(at).await?.bytes().await?).to_string())
    }
}

impl fmt::Display for Generations {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a store with generations")
    }
}

#[async_trait]
impl ObjectStore for Generations {
    async fn put_opts(
        &self,
        at: &Path,
        body: PutPayload,
        mut how: PutOptions,
    ) -> Result<PutResult> {
        if let PutMode::Update(old) = &mut how.mode {
            old.e_tag = old.version.take();
        }
        let mut stored = self.0.put_opts(at, body, how).await?;
        stored.version = stored.e_tag.replace(self.e_tag(at).await?);
        Ok(stored)
    }

    async fn get_opts(&self, at: &Path, mut how: GetOptions) -> Result<GetResult> {
        let e_tag = self.e_tag(at).await?;
        if how.if_none_match.take().is_some_and(|known| known == e_tag) {
            return Err(Error::NotModified { path: at.to_string(), source: "unchanged".into() });
        }
        let mut found = self.0.get_opts(at, how).await?;
        found.meta.version = found.meta.e_tag.replace(e_tag);
        Ok(found)
    }

    async fn put_multipart_opts(
        &self,
        at: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(at, how).await
    }

    fn delete_stream(
        &self,
        all: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(all)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, how).await
    }
}

#[tokio::test]
async fn a_swap_succeeds_again_after_the_same_bytes_have_been_stored_twice() {
    let store = Arc::new(Generations::default());
    let bucket = Bucket::new(store.clone(), Env::system(0));
    tidemark_bucket::init(&bucket, Settings::default()).await.unwrap();
    bucket.open_manifest().await.unwrap();
    let read_and_swap = async || {
        let old = bucket.manifest().await.unwrap();
        bucket.swap_manifest(&old, Manifest::clone(&old.value)).await.unwrap().is_some()
    };
    assert!(read_and_swap().await);

    let at = Path::from("manifest");
    let bytes = store.get(&at).await.unwrap().bytes().await.unwrap();
    store.put(&at, bytes.into()).await.unwrap();
    assert!(read_and_swap().await || read_and_swap().await);
}
