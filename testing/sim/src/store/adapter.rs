//! The `ObjectStore` interface, over anything that answers a [`Request`].

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};
use tidemark_bucket::{Nonce, ObjectKey};

use super::objects::{Object, Request, Response};

pub(crate) trait Backend: Send + Sync + 'static {
    /// Sends a request for objects whose names have the id of `database`, or no id.
    fn send(
        &self,
        database: Option<Nonce>,
        request: Request,
    ) -> impl Future<Output = Response> + Send;

    /// The id of the database that was last created here.
    fn database(&self) -> Option<Nonce> {
        None
    }

    /// Receives `body`, whose first byte has arrived.
    fn download(self: Arc<Self>, body: Bytes) -> BoxStream<'static, Bytes> {
        stream::iter([body]).boxed()
    }
}

pub(crate) struct Adapter<B>(pub Arc<B>);

impl<B> fmt::Display for Adapter<B> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a simulated store")
    }
}

impl<B> fmt::Debug for Adapter<B> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[async_trait]
impl<B: Backend> ObjectStore for Adapter<B> {
    async fn put_opts(&self, at: &Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        let creating = opts.mode == PutMode::Create;
        let (database, key) = parse(at);
        let request = Request::Put { key, bytes: body.into(), mode: opts.mode };
        let (path, source) = (at.to_string(), "the condition does not hold".into());
        match self.0.send(database, request).await {
            Response::Stored { tag } => {
                let e_tag = Some(tag.to_string());
                Ok(PutResult { e_tag, version: None, extensions: Default::default() })
            }
            Response::Conflict if creating => Err(Error::AlreadyExists { path, source }),
            Response::Conflict => Err(Error::Precondition { path, source }),
            other => Err(failure(other)),
        }
    }

    async fn get_opts(&self, at: &Path, options: GetOptions) -> Result<GetResult> {
        let GetOptions { head, range, if_none_match, .. } = options;
        let (database, key) = parse(at);
        let request = Request::Get { key, head, range: range.clone(), if_none_match };
        let Object { bytes, tag } = match self.0.send(database, request).await {
            Response::Found(object) => object,
            Response::Missing => Err(Error::NotFound { path: at.to_string(), source: "".into() })?,
            Response::Unchanged => {
                Err(Error::NotModified { path: at.to_string(), source: "".into() })?
            }
            other => Err(failure(other))?,
        };
        let size = bytes.len() as u64;
        let range = range.map_or(Ok(0..size), |range| range.as_range(size)).map_err(failure)?;
        let body = bytes.slice(range.start as usize..range.end as usize);
        Ok(GetResult {
            payload: GetResultPayload::Stream(self.0.clone().download(body).map(Ok).boxed()),
            meta: ObjectMeta { e_tag: Some(tag.to_string()), ..describe(at.clone(), size) },
            range,
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let backend = self.0.clone();
        let delete = async move {
            let paths: Vec<_> = paths.try_collect().await?;
            let (databases, keys): (Vec<_>, _) = paths.iter().map(parse).unzip();
            match backend.send(databases[0], Request::Delete(keys)).await {
                Response::Deleted => Ok(stream::iter(paths).map(Ok)),
                other => Err(failure(other)),
            }
        };
        delete.boxed().try_flatten_stream().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let backend = self.0.clone();
        let mut parts: Vec<_> = prefix.iter().flat_map(|it| it.as_ref().split('/')).collect();
        let database = if parts.len() > 1 { parts.remove(1) } else { "0" };
        let database =
            Nonce(u64::from_str_radix(database, 16).expect("a folder names its database"));
        let request = Request::List(parts.iter().map(|part| format!("{part}/")).collect());
        let entry = move |(key, size): (ObjectKey, u64)| {
            Ok(describe(key.stored_name(database).into(), size))
        };
        let list = async move {
            match backend.send(Some(database), request).await {
                Response::Listed(objects) => Ok(stream::iter(in_no_order(objects)).map(entry)),
                other => Err(failure(other)),
            }
        };
        list.boxed().try_flatten_stream().boxed()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("Tidemark stores each object with one request")
    }

    /// Tidemark asks this only of a top folder, to learn the ids of the databases in it. What
    /// earlier databases have left is not shown.
    async fn list_with_delimiter(&self, top: Option<&Path>) -> Result<ListResult> {
        let mut common_prefixes = Vec::new();
        if let Some((top, database)) = top.zip(self.0.database()) {
            let folder = Path::from(format!("{top}/{database}"));
            common_prefixes.extend(self.list(Some(&folder)).try_next().await?.map(|_| folder));
        }
        Ok(ListResult { common_prefixes, objects: Vec::new(), extensions: Default::default() })
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("Tidemark copies nothing")
    }
}

/// A store may list in any order. This one uses no random number, so it changes no run.
fn in_no_order<T>(objects: Vec<T>) -> impl Iterator<Item = T> {
    let mut numbered = Vec::from_iter((1_u64..).zip(objects));
    numbered.sort_by_key(|(number, _)| number.reverse_bits());
    numbered.into_iter().map(|(_, object)| object)
}

fn parse(path: &Path) -> (Option<Nonce>, ObjectKey) {
    ObjectKey::parse_stored(path.as_ref()).expect("Tidemark uses only its own keys")
}

fn describe(location: Path, size: u64) -> ObjectMeta {
    ObjectMeta { location, last_modified: Default::default(), size, e_tag: None, version: None }
}

fn failure(why: impl ToString) -> Error {
    Error::Generic { store: "simulated", source: why.to_string().into() }
}
