//! A database whose replicas, gatherer and compactor are simulated by the test.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Cursor};
use std::sync::Arc;

use bytes::Bytes;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use tidemark_admin::repair::{Consent, Remedy, repair};
use tidemark_admin::verify::Problem;
use tidemark_admin::{Progress, Result, export, import, verify};
use tidemark_bucket::format::{
    Announcements, Cut, Cuts, File, Intake, JoinRequest, Manifest, Owner, Run, Seal, Segment,
    SendTiming, Settings, TideEncoder, TideHeader, TideId,
};
use tidemark_bucket::sst::{KeyRange, SstOptions, SstWriter};
use tidemark_bucket::{Bucket, Env, FileName, Nonce, ObjectKey, Prefix};
use tidemark_crdt::{
    Change, CommitMode, Dot, LogId, Op, Position, Row, RowKey, Span, Write, gather,
};

/// A clone goes on from the same history, in the same bucket.
#[derive(Clone)]
pub struct TestDb {
    pub bucket: Bucket,
    /// The header of the last tide, but with the term and the logs of the next.
    pub header: TideHeader,
    /// Whether each segment and tide is cut while those before it are still being stored.
    pub pipelined: bool,
    /// The last slot filled in each log.
    pushed: BTreeMap<LogId, u64>,
    waiting: Vec<(Position, Segment)>,
    /// The proposals that the next tide drops.
    pub dropped: Vec<Dot>,
    /// The header of the last tide, as it was stored.
    last: TideHeader,
    /// The cuts that the next tide repeats. No batch of them is stored unless a test does that.
    cuts: Vec<Cut>,
    /// Whether tides have no cuts, as in format 4.
    pub omits_cuts: bool,
    /// The slots whose copies survive their loss. See [`Self::copy`].
    spared: Arc<Mutex<BTreeSet<ObjectKey>>>,
    /// Every row, as of the last tide.
    rows: BTreeMap<RowKey, Row>,
}

impl TestDb {
    pub async fn new() -> Self {
        Self::on(Arc::new(InMemory::new())).await
    }

    pub async fn on(store: Arc<dyn ObjectStore>) -> Self {
        let bucket = Bucket::new(store, Env::system(1));
        let manifest = Manifest::new(Nonce(bucket.env().random()), Nonce(2), Settings::default());
        bucket.put(ObjectKey::Manifest, manifest.encode()).await.unwrap();
        let header = TideHeader::clone(&manifest.header);
        Self {
            bucket,
            last: header.clone(),
            header,
            dropped: Vec::new(),
            cuts: Vec::new(),
            omits_cuts: false,
            pipelined: false,
            pushed: [].into(),
            waiting: vec![],
            spared: Arc::default(),
            rows: [].into(),
        }
    }

    /// Two logs, a snapshot of 3,000 rows, and one tide after it.
    pub async fn in_use() -> Self {
        Self::new().await.filled().await
    }

    /// Makes a new database as [`Self::in_use`] does.
    pub async fn filled(self) -> Self {
        let mut db = self;
        db.take_over().await;
        db.admit("london-1");
        db.admit("sydney-2");
        db.tide().await;
        db.push(1, (0..3000).map(|n| incr(&format!("k{n:04}"), n)).collect()).await;
        db.tide().await;
        db.compact().await;
        db.push(2, vec![incr("k0001", 100), delete("k0002")]).await;
        db.tide().await;
        db
    }

    pub fn admit(&mut self, name: &str) -> LogId {
        let log = self.header.vector.next_log;
        self.header.vector.next_log += 1;
        let join = JoinRequest::new(name, name.split('-').next().unwrap());
        let owner = Owner::new(self.header.tide + 1, Nonce(log.into()), join);
        self.header.owners.insert(log, owner);
        self.pushed.insert(log, 0);
        log
    }

    /// Saves one write, which has seen the last tide.
    pub async fn push(&mut self, log: LogId, ops: Vec<Op>) -> ObjectKey {
        self.push_behind(log, 0, ops).await
    }

    /// Saves one write, which has not seen the last `behind` tides.
    pub async fn push_behind(&mut self, log: LogId, behind: u64, ops: Vec<Op>) -> ObjectKey {
        let seq = self.pushed.entry(log).and_modify(|seq| *seq += 1).or_default();
        let position = Position { log, seq: *seq };
        let key = ObjectKey::Segment(position);
        let segment = self.store_segment(key, self.header.tide - behind, ops).await;
        self.waiting.push((position, segment));
        key
    }

    /// Makes the write in the segment `key`, which is in no tide yet, a proposal.
    pub async fn propose(&mut self, key: ObjectKey, commit_mode: CommitMode) -> Dot {
        let is_it = |(at, _): &&mut (Position, Segment)| ObjectKey::Segment(*at) == key;
        let (position, segment) = self.waiting.iter_mut().find(is_it).unwrap();
        Arc::make_mut(&mut segment.writes[0]).commit_mode = commit_mode;
        self.bucket.put(key, segment.encode(*position)).await.unwrap();
        Dot { position: *position, index: 0 }
    }

    /// Stores a segment of one write, which the gatherer will not take.
    pub async fn store_segment(&self, key: ObjectKey, seen: u64, ops: Vec<Op>) -> Segment {
        let ObjectKey::Segment(position) = key else { panic!("{key} is not in a replica's log") };
        let write = Arc::new(Write::new(seen, seen, ops));
        let applied =
            TideId { term: self.header.term_of(seen).unwrap_or(self.header.term), tide: seen };
        let segment = Segment {
            acknowledged: if self.pipelined { 0 } else { position.seq - 1 },
            writes: vec![write],
            ..Segment::empty(applied)
        };
        self.bucket.put(key, segment.encode(position)).await.unwrap();
        segment
    }

    /// Gathers all that was pushed.
    pub async fn tide(&mut self) -> ObjectKey {
        if !self.pipelined {
            self.header.acknowledged = self.header.tide;
        }
        self.header.tide += 1;
        self.header.vector.logs = self.pushed.clone();
        let mut intake = Intake::default();
        self.waiting.sort_by_key(|(position, _)| *position);
        self.waiting.drain(..).for_each(|(position, segment)| intake.push(position, segment));
        let dropped = std::mem::take(&mut self.dropped);
        let mut announcements =
            Announcements { awaited_homes: vec![2], dropped, ..SendTiming::default().into() };
        let before = std::mem::replace(&mut self.last, self.header.clone());
        if !self.omits_cuts {
            let mut cut = Cut::new(&before, &self.header, &announcements, &intake);
            cut.repeats = self.cuts.len();
            self.cuts.push(cut);
            announcements.cuts = Cuts::pack(&self.cuts);
        }
        let writes = intake.finish(&before, &self.header, &mut announcements);
        for (key, row) in gather(self.header.tide, writes.iter().map(|it| (it.0, &*it.1))) {
            self.rows.entry(key.clone()).or_default().join(row, 0);
        }
        let key = ObjectKey::Tide(self.header.term, self.header.tide);
        let bytes = TideEncoder::new(self.header.clone().into(), writes).encode(announcements);
        self.bucket.put(key, bytes).await.unwrap();
        self.store_copy(key).await;
        key
    }

    /// Stores the cuts so far as a batch with its twin, so that later tides do not repeat them.
    pub async fn store_cuts(&mut self) -> [ObjectKey; 2] {
        let (keys, cuts) =
            (self.last.id().cuts_keys(), Cuts::pack(&std::mem::take(&mut self.cuts)));
        for key in keys {
            self.bucket.put(key, cuts.encode(key)).await.unwrap();
        }
        keys
    }

    /// Seals `log` at its first free slot, which this returns, and at the next.
    pub async fn seal(&self, log: LogId) -> ObjectKey {
        let key = ObjectKey::Segment(Position { log, seq: self.pushed[&log] + 1 });
        let second = ObjectKey::Segment(Position { log, seq: self.pushed[&log] + 2 });
        for key in [key, second] {
            self.bucket.put(key, Seal::FINAL.encode(key)).await.unwrap();
        }
        key
    }

    /// Leaves `log` out of the next tide's vector.
    pub fn retire(&mut self, log: LogId) {
        self.pushed.remove(&log);
        self.header.owners.remove(&log);
    }

    /// Seals the term, and begins another.
    pub async fn take_over(&mut self) -> ObjectKey {
        let key = ObjectKey::Tide(self.header.term, self.header.tide + 1);
        if self.header.lineage.last().is_none_or(|end| end.tide < self.header.tide) {
            self.header.lineage.push(self.header.id());
        }
        self.header.term = Nonce(self.bucket.env().random());
        self.header.gatherer.name = "compactor-0".into();
        self.bucket.put(key, Seal { successor: self.header.term }.encode(key)).await.unwrap();
        self.store_copy(key).await;
        key
    }

    /// Rewrites the snapshot as one file with small blocks, and sweeps at once.
    pub async fn compact(&mut self) {
        let name = FileName { epoch: 1, id: Nonce(self.bucket.env().random()) };
        let options = SstOptions { block_size: 256, ..SstOptions::UPPER };
        let mut writer = SstWriter::new(ObjectKey::File(name), options);
        self.rows.iter().for_each(|(key, row)| writer.push(key.as_bytes(), row));
        let (file, bytes) = File::encode(name, writer).unwrap();
        self.bucket.put_file(&file, bytes).await.unwrap();
        let (header, span) =
            (Arc::new(self.header.clone()), Span { after: 0, upto: self.header.tide });
        let runs = vec![Run { span, tidemark: 1, keys: KeyRange::ALL, files: vec![file] }];
        let compactor = "compactor-0".into();
        self.cuts.clear();
        self.publish(|old| Manifest { opened: true, epoch: 1, compactor, header, runs, ..old })
            .await;
        for folder in [Prefix::Snapshots, Prefix::Tides, Prefix::Logs] {
            for object in self.bucket.list(folder, usize::MAX).await.unwrap() {
                if object.size > Seal::SIZE && !name.keys().contains(&object.key) {
                    self.lose(&[object.key]).await;
                }
            }
        }
    }

    /// Swaps the manifest without checking its invariants, so that a test can break them.
    pub async fn publish(&self, change: impl FnOnce(Manifest) -> Manifest) {
        let new = self.publish_without_copy(change).await;
        self.bucket.put(ObjectKey::ManifestCopy(new.generation), new.encode()).await.unwrap();
        self.lose(&[ObjectKey::ManifestCopy(new.generation - 1)]).await;
    }

    /// The same, as by a process that dies before it stores the copy.
    pub async fn publish_without_copy(
        &self,
        change: impl FnOnce(Manifest) -> Manifest,
    ) -> Manifest {
        let old = self.bucket.manifest().await.unwrap();
        let generation = old.value.generation + 1;
        let new = Manifest { generation, ..change(Manifest::clone(&old.value)) };
        self.bucket.swap(ObjectKey::Manifest, new.encode(), &old.revision).await.unwrap().unwrap();
        new
    }

    pub async fn files(&self) -> Vec<File> {
        self.bucket.manifest().await.unwrap().value.files().cloned().collect()
    }

    pub async fn bytes(&self, key: ObjectKey) -> Bytes {
        self.bucket.get(key).await.unwrap().unwrap()
    }

    /// Flips a bit in the byte that `choose` picks, given the object's size.
    pub async fn flip(&self, key: ObjectKey, choose: impl FnOnce(usize) -> usize) {
        let mut bytes = self.bytes(key).await.to_vec();
        let at = choose(bytes.len());
        bytes[at] ^= 4;
        self.bucket.put(key, bytes.into()).await.unwrap();
        self.lose_copy(key).await;
    }

    /// As [`Self::flip`], and in the twin too if `key` is a snapshot file.
    pub async fn flip_with_twin(&self, key: ObjectKey, choose: impl Fn(usize) -> usize) {
        self.flip(key, &choose).await;
        if let ObjectKey::File(name) = key {
            self.flip(ObjectKey::FileTwin(name), choose).await;
        }
    }

    /// Returns the copy of a tide or a seal, and lets it survive. Otherwise the copy is lost whenever its
    /// slot is lost or damaged.
    pub async fn copy(&self, key: ObjectKey) -> ObjectKey {
        self.spared.lock().insert(key);
        self.store_copy(key).await
    }

    async fn lose_copy(&self, key: ObjectKey) {
        if let ObjectKey::Tide(term, tide) = key
            && !self.spared.lock().contains(&key)
        {
            self.bucket.delete(&[ObjectKey::TideCopy(tide, term)]).await.unwrap();
        }
    }

    pub async fn store_copy(&self, key: ObjectKey) -> ObjectKey {
        let ObjectKey::Tide(term, tide) = key else { panic!("{key} is not a tide") };
        self.bucket.put(ObjectKey::TideCopy(tide, term), self.bytes(key).await).await.unwrap();
        ObjectKey::TideCopy(tide, term)
    }

    pub async fn lose(&self, keys: &[ObjectKey]) {
        self.bucket.delete(keys).await.unwrap();
        for &key in keys {
            self.lose_copy(key).await;
        }
    }

    /// Repairs all damage, and returns the remedies. `verify` must find nothing afterwards.
    pub async fn repaired(&self) -> Vec<Remedy> {
        self.repaired_with(Consent::AcceptLoss).await
    }

    pub async fn repaired_with(&self, consent: Consent) -> Vec<Remedy> {
        let findings = repair(&self.bucket, consent, Arc::new(())).await.unwrap();
        assert!(findings.iter().all(|finding| finding.applied), "{findings:#?}");
        assert_eq!(self.problems().await, []);
        findings.into_iter().map(|finding| finding.remedy).collect()
    }

    pub async fn truncate(&self, key: ObjectKey, size: usize) {
        self.bucket.put(key, self.bytes(key).await.slice(..size)).await.unwrap();
        self.lose_copy(key).await;
    }

    /// What an export at the last tide must print.
    pub fn expected(&self) -> String {
        let rows = self.rows.iter().filter(|(key, _)| !RowKey::is_receipt(key.as_bytes()));
        let rows = rows.filter_map(|(key, row)| row.value(key));
        rows.map(|row| serde_json::to_string(&row).unwrap() + "\n").collect()
    }

    pub async fn import(&self, text: &str, options: &import::Options) -> Result<import::Imported> {
        import::import(&self.bucket, Cursor::new(text.to_owned()), None, options, Arc::new(()))
            .await
    }

    /// The rows, without the white space that says that plain keys are missing.
    pub async fn export(&self) -> Result<String> {
        let (text, _) =
            export_with(&self.bucket, &export::Options::default(), Arc::new(())).await?;
        Ok(text.trim_start().into())
    }

    pub async fn problems(&self) -> Vec<Problem> {
        verify::verify(&self.bucket, Arc::new(())).await.unwrap().problems
    }

    /// The objects that `verify` names.
    pub async fn named(&self) -> Vec<ObjectKey> {
        self.problems().await.iter().map(|problem| problem.key).collect()
    }
}

pub fn row(key: &str) -> RowKey {
    RowKey::new("t", key).unwrap()
}

pub fn incr(key: &str, by: i64) -> Op {
    Op { row: row(key), change: Change::Incr { field: "n".into(), by } }
}

pub fn delete(key: &str) -> Op {
    Op { row: row(key), change: Change::Delete }
}

pub async fn export_with(
    store: impl Into<tidemark_admin::Store>,
    options: &export::Options,
    progress: Arc<dyn Progress>,
) -> Result<(String, export::Exported)> {
    let out = Output::default();
    let done = export::export(store, out.clone(), options, progress).await?;
    Ok((String::from_utf8(out.0.lock().clone()).unwrap(), done))
}

#[derive(Clone, Default)]
struct Output(Arc<Mutex<Vec<u8>>>);

impl io::Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Pauses a command at the start of each stage, to change the database under it.
pub struct StageHook<F>(Mutex<F>);

impl<F: AsyncFnMut(&'static str) + Send + 'static> StageHook<F> {
    pub fn with(hook: F) -> Arc<Self> {
        Arc::new(Self(Mutex::new(hook)))
    }
}

impl<F: AsyncFnMut(&'static str) + Send + 'static> Progress for StageHook<F> {
    fn begin(&self, name: &'static str, _: Option<u64>) {
        let runtime = tokio::runtime::Handle::current();
        tokio::task::block_in_place(|| runtime.block_on(self.0.lock()(name)));
    }

    fn advance(&self, _: u64) {}
}
