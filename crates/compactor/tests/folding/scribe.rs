//! As little of a replica as it takes to own a log and fill it.

use tidemark_bucket::format::{Join, Seal, Segment};
use tidemark_bucket::log::{Follower, Holder, Progress, fill};
use tidemark_bucket::{Bucket, Key, Nonce, Task};
use tidemark_crdt::{Change, Op, Position, Write};
use tokio::sync::watch;
use tokio::time::{Duration, sleep};

use crate::history::key;
use crate::rig::Rig;

pub struct Scribe {
    bucket: Bucket,
    /// That of its last segment.
    pub position: Position,
    progress: watch::Receiver<Progress>,
    _following: Task<()>,
}

impl Scribe {
    pub async fn join(rig: &Rig) -> Self {
        let (bucket, _) = rig.link();
        let header = bucket.manifest().await.unwrap().value.header.clone();
        let mut follower = Follower::new(bucket.clone(), header);
        let progress = follower.progress();
        let following = bucket.env().spawn(async move {
            loop {
                follower.next().await;
            }
        });
        let nonce = Nonce(bucket.env().random());
        loop {
            bucket.put(Key::Join(nonce), Join::default().encode(nonce, 0)).await.unwrap();
            sleep(Duration::from_millis(500)).await;
            let admitted = progress.borrow().header.log_of(nonce);
            if let Some(log) = admitted {
                let position = Position { log, seq: 0 };
                return Self { bucket, position, progress, _following: following };
            }
        }
    }

    /// Saves one `change` to each of `rows`, and pauses.
    pub async fn save(&mut self, rows: impl Iterator<Item = usize>, change: fn(usize) -> Change) {
        self.position.seq += 1;
        let applied = self.progress.borrow().header.id();
        let seen = applied.tide;
        let ops: Vec<_> = rows.map(|row| Op { row: key(row), change: change(row) }).collect();
        let write = (!ops.is_empty()).then(|| Write::new(seen, self.position.seq, ops));
        let writes = write.into_iter().map(Into::into).collect();
        let segment = Segment { writes, ..Segment::empty(applied) };
        let holder = fill(&self.bucket, Key::Segment(self.position), segment.encode(self.position));
        assert_eq!(holder.await, Holder::Us);
        sleep(Duration::from_millis(230)).await;
    }

    /// Adds 1 to each of 50 counters, four times a second.
    pub async fn count_for(&mut self, seconds: u64) {
        for _ in 0..4 * seconds {
            self.save(0..50, |_| Change::Incr { field: "c".into(), by: 1 }).await;
        }
    }

    /// Writes nothing, but keeps raising its floor.
    pub async fn idle_for(&mut self, seconds: u64) {
        for _ in 0..4 * seconds {
            self.save(0..0, |_| Change::Delete).await;
        }
    }

    /// Ends its log, and returns where.
    pub async fn seal(self) -> Key {
        let key = Key::Segment(Position { seq: self.position.seq + 1, ..self.position });
        assert_eq!(fill(&self.bucket, key, Seal::FINAL.encode(key)).await, Holder::Us);
        key
    }
}
