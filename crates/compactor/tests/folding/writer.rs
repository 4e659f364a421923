//! The smallest part of a replica that can own a log and fill it.

use tidemark_bucket::format::{JoinRequest, Seal, Segment};
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Task};
use tidemark_crdt::{Change, Op, Position, Write};
use tidemark_log::{Progress, PutOutcome, TideReader, put_slot};
use tokio::sync::watch;
use tokio::time::{Duration, sleep};

use crate::history::key;
use crate::rig::Rig;

pub struct LogWriter {
    bucket: Bucket,
    /// The position of the writer's last segment.
    pub position: Position,
    progress: watch::Receiver<Progress>,
    _reading_tides: Task<()>,
}

impl LogWriter {
    pub async fn join(rig: &Rig) -> Self {
        let (bucket, _) = rig.link();
        let header = bucket.manifest().await.unwrap().value.header.clone();
        let mut tide_reader = TideReader::new(bucket.clone(), header);
        let progress = tide_reader.progress();
        let reading_tides = bucket.env().spawn(async move {
            loop {
                tide_reader.next().await;
            }
        });
        let nonce = Nonce(bucket.env().random());
        loop {
            bucket
                .put(ObjectKey::Join(nonce), JoinRequest::default().encode(nonce, 0))
                .await
                .unwrap();
            sleep(Duration::from_millis(500)).await;
            let admitted = progress.borrow().header.log_of(nonce);
            if let Some(log) = admitted {
                let position = Position { log, seq: 0 };
                return Self { bucket, position, progress, _reading_tides: reading_tides };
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
        let outcome = put_slot(
            &self.bucket,
            ObjectKey::Segment(self.position),
            segment.encode(self.position),
        );
        assert_eq!(outcome.await, PutOutcome::Ours);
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

    /// Ends its log, and returns the two seals.
    pub async fn seal(self) -> [ObjectKey; 2] {
        let keys = [self.position.next(), self.position.next().next()].map(ObjectKey::Segment);
        for key in keys {
            let outcome = put_slot(&self.bucket, key, Seal::FINAL.encode(key)).await;
            assert_eq!(outcome, PutOutcome::Ours);
        }
        keys
    }
}
