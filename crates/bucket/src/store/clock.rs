//! Keeping a system clock that is set before 1970 away from the libraries that cannot handle it.
//!
//! The libraries that sign requests, check certificates and write HTTP dates read the system clock
//! themselves, and panic if it is before 1970. So the clock is checked each time before they run.
//! The process then behaves as if it were cut off from the bucket, until the clock is corrected.

use std::fmt;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::{SystemTime, UNIX_EPOCH};

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

/// The system clock is set before 1970.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("this machine's clock is set before 1970; correct it, for example with NTP")]
pub struct InvalidClock;

/// Fails while the system clock is before 1970. It logs when that begins and when it ends.
#[allow(clippy::disallowed_methods, reason = "it checks the clock that the libraries read")]
pub fn check_clock() -> Result<(), InvalidClock> {
    static WAS_VALID: AtomicBool = AtomicBool::new(true);
    let valid = SystemTime::now() >= UNIX_EPOCH;
    if WAS_VALID.load(Ordering::Relaxed) != valid
        && WAS_VALID.swap(valid, Ordering::Relaxed) != valid
    {
        if valid {
            tracing::info!("this machine's clock is valid again");
        } else {
            tracing::error!("{InvalidClock}");
        }
    }
    if valid { Ok(()) } else { Err(InvalidClock) }
}

/// Runs `work`, and drops it instead of polling it if the clock is invalid.
pub async fn while_clock_is_valid<F: Future>(work: F) -> Result<F::Output, InvalidClock> {
    let mut work = pin!(work);
    poll_fn(|context| {
        check_clock()?;
        work.as_mut().poll(context).map(Ok)
    })
    .await
}

/// A store whose requests fail while the clock is invalid.
#[derive(Debug)]
pub(super) struct ClockChecked<S>(pub S);

impl From<InvalidClock> for object_store::Error {
    fn from(error: InvalidClock) -> Self {
        Self::Generic { store: "clock", source: error.into() }
    }
}

fn checked<T: 'static>(mut items: BoxStream<'static, Result<T>>) -> BoxStream<'static, Result<T>> {
    let next = stream::poll_fn(move |context| match check_clock() {
        Ok(()) => items.poll_next_unpin(context),
        Err(error) => Poll::Ready(Some(Err(error.into()))),
    });
    next.boxed()
}

impl<S: fmt::Display> fmt::Display for ClockChecked<S> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[async_trait]
impl<S: ObjectStore> ObjectStore for ClockChecked<S> {
    async fn put_opts(
        &self,
        path: &Path,
        body: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        while_clock_is_valid(self.0.put_opts(path, body, options)).await?
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        while_clock_is_valid(self.0.put_multipart_opts(path, options)).await?
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        while_clock_is_valid(self.0.get_opts(path, options)).await?
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        checked(self.0.delete_stream(paths))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        checked(self.0.list(prefix))
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        checked(self.0.list_with_offset(prefix, offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        while_clock_is_valid(self.0.list_with_delimiter(prefix)).await?
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        while_clock_is_valid(self.0.copy_opts(from, to, options)).await?
    }
}
