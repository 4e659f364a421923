//! Spooling of huge answers to a temporary file, as a proxy does for its slow clients.
//!
//! Only one huge answer fits in memory at a time. If it stayed there until its client had read it, one
//! slow client would delay those of every other token. The disk may be full, slow or wrong: what it
//! does not take stays in memory, and an answer that it damages ends early.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::unsent::EXHAUSTED_TIMEOUT;
use super::{Body, Budget, Permit, Problem, TokenUsage};

/// However small the budget for answers is, a smaller answer is read soon enough.
const MIN_SPOOLED_SIZE: usize = 16 << 20;
const BLOCK_SIZE: usize = 1 << 20;
/// How long an answer keeps its memory while it waits for its token's last one, or for one write to
/// the disk. Another request waits as long for memory.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// An answer ends early if the disk does not give its next block back in this time.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// A folder for the answers that wait for their clients.
pub struct Spool {
    folder: PathBuf,
    min_size: usize,
    disk: Budget,
}

/// A file without a name. A write or read that hangs keeps it, and so its share of the disk.
struct SpoolFile {
    file: File,
    _room: Permit,
}

/// One token's use of the spool. It has one answer there at a time.
#[derive(Debug, Default)]
pub(super) struct SpoolTurn {
    turn: Arc<tokio::sync::Mutex<()>>,
    holder: Mutex<Weak<Spooled>>,
}

/// An answer on the disk.
struct Spooled {
    /// When its client last asked for a block.
    last_read: Mutex<Instant>,
    /// The token's next answer takes these from a client that has stopped reading.
    held: Mutex<Option<(Arc<SpoolFile>, OwnedMutexGuard<()>)>>,
}

impl SpoolTurn {
    async fn take(&self) -> Option<OwnedMutexGuard<()>> {
        let holder = self.holder.lock().upgrade();
        if let Some(late) = holder.filter(|it| it.last_read.lock().elapsed() >= EXHAUSTED_TIMEOUT) {
            late.held.lock().take();
        }
        timeout(WAIT_TIMEOUT, self.turn.clone().lock_owned()).await.ok()
    }

    fn hold(&self, file: Arc<SpoolFile>, turn: OwnedMutexGuard<()>) -> Arc<Spooled> {
        let (last_read, held) = (Instant::now().into(), Some((file, turn)).into());
        let spooled = Arc::new(Spooled { last_read, held });
        *self.holder.lock() = Arc::downgrade(&spooled);
        spooled
    }
}

/// A part of a [`SpoolFile`].
struct Block {
    offset: u64,
    length: usize,
    checksum: u64,
}

impl Spool {
    /// For a replica whose budget for answers is `max_bytes`. The files take twice that, or else
    /// there is only one.
    pub fn new(folder: PathBuf, max_bytes: usize) -> Self {
        let disk = Budget::new(max_bytes.saturating_mul(2));
        Self { folder, min_size: MIN_SPOOLED_SIZE.max(max_bytes / 4), disk }
    }

    /// Whether `body` is large enough to be spooled.
    pub fn takes(&self, body: &Body) -> bool {
        body.whole_length() > self.min_size
    }

    /// The same bytes as `body`, with as few as possible in memory. Fails while the client of the token's
    /// last such answer is still reading it.
    pub async fn store(&self, body: Body, token: &TokenUsage) -> Result<Body, Problem> {
        let turn = token.spool_turn().take().await;
        let turn =
            turn.ok_or_else(|| Problem::too_many("huge answers of this token are unread"))?;
        let Some(file) = self.create(body.whole_length()).await else { return Ok(body) };
        Ok(copy_to(file.clone(), body, token.spool_turn().hold(file, turn)).await)
    }

    async fn create(&self, size: usize) -> Option<Arc<SpoolFile>> {
        let (room, folder) = (self.disk.take(size.min(self.disk.limit()))?, self.folder.clone());
        let create = move || Ok(SpoolFile { file: tempfile::tempfile_in(folder)?, _room: room });
        in_time(create).await.map(Arc::new)
    }
}

async fn in_time<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Option<T> {
    timeout(WAIT_TIMEOUT, spawn_blocking(work)).await.ok()?.ok()?.ok()
}

async fn write(spool: Arc<SpoolFile>, offset: u64, bytes: Bytes) -> Option<Block> {
    in_time(move || {
        spool.file.write_all_at(&bytes, offset)?;
        Ok(Block { offset, length: bytes.len(), checksum: xxh3_64(&bytes) })
    })
    .await
}

async fn read(spool: Arc<SpoolFile>, block: Block) -> Option<Bytes> {
    let read = move || {
        let mut bytes = vec![0; block.length];
        spool.file.read_exact_at(&mut bytes, block.offset).ok()?;
        (xxh3_64(&bytes) == block.checksum).then(|| bytes.into())
    };
    let bytes = timeout(READ_TIMEOUT, spawn_blocking(read)).await.ok().and_then(|it| it.ok()?);
    if bytes.is_none() {
        tracing::warn!("cannot read an answer back from the disk; its client gets only a part");
    }
    bytes
}

/// Moves `body` to `file`, up to the first write that fails. The new body reads it through `spooled`.
async fn copy_to(file: Arc<SpoolFile>, body: Body, spooled: Arc<Spooled>) -> Body {
    let size = body.whole_length();
    let mut chunks = body.into_data_stream().map(|Ok(chunk)| chunk);
    let (mut blocks, mut chunk, mut unstored) = (Vec::new(), Bytes::new(), None);
    for offset in (0..size).step_by(BLOCK_SIZE) {
        // The bytes are copied, so that a write which hangs does not keep the whole answer.
        let length = BLOCK_SIZE.min(size - offset);
        let mut block = Vec::with_capacity(length);
        while block.len() < length {
            if chunk.is_empty() {
                chunk = chunks.next().await.expect("a body has as many bytes as it says");
            }
            block.extend_from_slice(&chunk.split_to(chunk.len().min(length - block.len())));
        }
        let block = Bytes::from(block);
        let Some(written) = write(file.clone(), offset as u64, block.clone()).await else {
            unstored = Some(stream::iter([block, chunk]).chain(chunks));
            break;
        };
        blocks.push(written);
    }
    let stored = stream::iter(blocks).then(move |block| {
        *spooled.last_read.lock() = Instant::now();
        let file = spooled.held.lock().as_ref().map(|(file, _)| file.clone());
        async move { read(file?, block).await }
    });
    let all = stored.chain(stream::iter(unstored).flatten().map(Some));
    // This ends at the first block that cannot be read.
    Body::sized_stream(all.scan((), |_, chunk| async { chunk }), size)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::with_guard;

    const SIZE: usize = MIN_SPOOLED_SIZE + 12_345;

    fn text() -> Bytes {
        (0..SIZE).map(|at| (at % 251) as u8).collect()
    }

    /// An answer in uneven chunks, which holds one unit of `memory`.
    fn answer(memory: &Budget) -> Body {
        let mut start = text();
        let last = with_guard(start.split_off(SIZE - 3), memory.take(1).unwrap());
        let chunks = Vec::from_iter(start.chunks(700_001).map(Bytes::copy_from_slice));
        Body::from_chunks(chunks.into_iter(), SIZE - 3, last)
    }

    async fn held(file: &Arc<SpoolFile>) -> Arc<Spooled> {
        let token = SpoolTurn::default();
        token.hold(file.clone(), token.take().await.unwrap())
    }

    async fn bytes_of(body: Body) -> Bytes {
        body.collect().await.unwrap().to_bytes()
    }

    #[tokio::test]
    async fn an_answer_frees_its_memory_before_it_is_read_and_a_token_has_one_at_a_time() {
        let (folder, memory) = (tempfile::tempdir().unwrap(), Budget::new(1));
        let spool = Spool::new(folder.path().into(), 64 << 20);
        let [greedy, other] = [TokenUsage::default(), TokenUsage::default()];
        let unread = spool.store(answer(&memory), &greedy).await.unwrap();
        assert_eq!((memory.used(), unread.whole_length()), (0, SIZE));
        assert!(spool.store(answer(&memory), &greedy).await.is_err());
        assert!(bytes_of(spool.store(answer(&memory), &other).await.unwrap()).await == text());
        assert!(bytes_of(unread).await == text());
        assert_eq!(spool.disk.used(), 0);
        assert!(spool.store(answer(&memory), &greedy).await.is_ok());
    }

    #[tokio::test]
    async fn a_client_that_has_stopped_reading_gives_way_to_its_tokens_next_answer() {
        let (folder, memory) = (tempfile::tempdir().unwrap(), Budget::new(1));
        let (spool, token) = (Spool::new(folder.path().into(), 64 << 20), TokenUsage::default());
        let unread = spool.store(answer(&memory), &token).await.unwrap();
        tokio::time::pause();
        tokio::time::advance(EXHAUSTED_TIMEOUT).await;
        tokio::time::resume();
        assert!(bytes_of(spool.store(answer(&memory), &token).await.unwrap()).await == text());
        assert_eq!((spool.disk.used(), bytes_of(unread).await.len()), (0, 0));
    }

    #[tokio::test]
    async fn a_client_that_reads_steadily_keeps_its_answer() {
        let (folder, memory) = (tempfile::tempdir().unwrap(), Budget::new(1));
        let (spool, token) = (Spool::new(folder.path().into(), 64 << 20), TokenUsage::default());
        let mut slow = spool.store(answer(&memory), &token).await.unwrap();
        for _ in 0..3 {
            slow.frame().await.unwrap().unwrap();
            tokio::time::pause();
            tokio::time::advance(EXHAUSTED_TIMEOUT / 2).await;
            tokio::time::resume();
        }
        assert!(spool.store(answer(&memory), &token).await.is_err());
        assert!(bytes_of(slow).await == text().slice(3 * BLOCK_SIZE..));
    }

    #[tokio::test]
    async fn an_answer_that_the_disk_does_not_take_is_sent_from_memory() {
        let (spool, memory) = (Spool::new("/no/such/folder".into(), 64 << 20), Budget::new(1));
        let body = spool.store(answer(&memory), &TokenUsage::default()).await.unwrap();
        assert_eq!(memory.used(), 1);
        assert!(bytes_of(body).await == text());

        let read_only = File::open(tempfile::NamedTempFile::new().unwrap()).unwrap();
        let file = Arc::new(SpoolFile { file: read_only, _room: spool.disk.empty() });
        let spooled = held(&file).await;
        assert!(bytes_of(copy_to(file, answer(&memory), spooled).await).await == text());
    }

    #[tokio::test]
    async fn an_answer_ends_before_a_damaged_block() {
        let (folder, memory) = (tempfile::tempdir().unwrap(), Budget::new(1));
        let file = Spool::new(folder.path().into(), 64 << 20).create(SIZE).await.unwrap();
        let spooled = held(&file).await;
        let body = copy_to(file.clone(), answer(&memory), spooled).await;
        file.file.write_all_at(b"damage", 2 * BLOCK_SIZE as u64 + 5).unwrap();
        assert!(bytes_of(body).await == text().slice(..2 * BLOCK_SIZE));
    }
}
