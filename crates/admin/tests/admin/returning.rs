//! `repair` names every saved write that it loses, whenever the log's owner returns, and wherever the
//! repair is interrupted.
//!
//! The test tries every short pattern of faults at the end of a log. For each, the owner acts before
//! every PUT of the repair in turn. The owner is a model of rules L2, L3, W5 and X3, and the gatherer's
//! own search decides where the log ends.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use tidemark_admin::Progress;
use tidemark_admin::repair::{Remedy, repair};
use tidemark_bucket::format::{Seal, Segment, Slot, TideId};
use tidemark_bucket::{Bucket, Env, Error, Nonce, ObjectKey};
use tidemark_crdt::{Position, Seq, Write};
use tidemark_log::{LogEnd, NoSegment, PutOutcome, Search, examine_log_end, put_slot, read_slot};
use tokio::sync::Notify;

use crate::store::{Action, Intercepted, Request};
use crate::test_db::{TestDb, incr};

/// How many more segments an owner that returns tries to store.
const LATER_SEGMENTS: Seq = 5;

/// What became of a PUT that the owner sent before it was cut off.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Stored,
    Damaged,
    /// The store confirmed it, and lost it.
    Lost,
    /// It has not landed.
    Pending,
}

/// What happens just before a PUT of the repair.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    /// The first pending PUT lands, and the owner stays away.
    PutLands,
    /// The owner returns, and stores new segments.
    OwnerWrites,
    /// The owner also stores its lost and damaged segments again.
    OwnerMends,
    /// The repair is killed, and run again after `OwnerMends` and a gatherer's pass.
    KilledAndOwnerMends,
    /// The repair is killed, and run again after a gatherer's pass.
    Killed,
    /// Another repair runs from start to end.
    OtherRepair,
}

/// All that `repair` has printed.
#[derive(Default)]
struct Printed(Mutex<String>);

impl Progress for Printed {
    fn begin(&self, _: &'static str, _: Option<u64>) {}
    fn advance(&self, _: u64) {}
    fn announce(&self, text: &str) {
        *self.0.lock() += &format!("{text}\n");
    }
}

impl Printed {
    fn names(&self, seq: Seq) -> bool {
        self.0.lock().lines().filter_map(|line| line.trim().strip_prefix("Lost: ")).any(|line| {
            let slots = line.split(" of log ").next().unwrap().split(' ');
            let slots: Vec<Seq> = slots.filter_map(|word| word.parse().ok()).collect();
            slots.first().is_some_and(|&first| (first..=slots[slots.len() - 1]).contains(&seq))
        })
    }
}

/// A log whose first slots have had these `fates`.
struct Case {
    bucket: Bucket,
    applied: TideId,
    fates: Vec<Fate>,
    /// Whether each of those segments has a write. Otherwise only the first has.
    is_busy: bool,
    /// The last slot that the owner knows to be stored.
    stored: Mutex<Seq>,
    printed: Arc<Printed>,
}

fn at(seq: Seq) -> Position {
    Position { log: 1, seq }
}

fn key(seq: Seq) -> ObjectKey {
    ObjectKey::Segment(at(seq))
}

impl Case {
    async fn new(store: &InMemory, fates: &[Fate], is_busy: bool) -> Self {
        let mut db = TestDb::on(Arc::new(store.clone())).await;
        db.take_over().await;
        db.admit("london-1");
        db.tide().await;
        let stored = fates.iter().take_while(|&&fate| fate != Fate::Pending).count() as Seq;
        let case = Self {
            applied: db.header.id(),
            bucket: db.bucket,
            fates: fates.into(),
            is_busy,
            stored: Mutex::new(stored),
            printed: Arc::default(),
        };
        for (seq, fate) in (1..).zip(fates) {
            let mut bytes = case.bytes(seq).to_vec();
            *bytes.last_mut().unwrap() ^= u8::from(*fate == Fate::Damaged);
            if matches!(fate, Fate::Stored | Fate::Damaged) {
                case.bucket.put(key(seq), bytes.into()).await.unwrap();
            }
        }
        case
    }

    fn segment(&self, seq: Seq) -> Segment {
        let is_later = seq > self.fates.len() as Seq;
        let write = Write::new(self.applied.tide, seq, vec![incr(&format!("row-{seq}"), 1)]);
        let writes = Vec::from_iter((seq == 1 || self.is_busy || is_later).then(|| write.into()));
        // The first segments were all in flight together, so none shows that another was stored.
        let acknowledged = if is_later { seq - 1 } else { 0 };
        Segment { writes, acknowledged, ..Segment::empty(self.applied) }
    }

    fn bytes(&self, seq: Seq) -> Bytes {
        match seq {
            1 => self.segment(1).encode(at(1)),
            _ => self.segment(seq).carrying(&self.segment(seq - 1)).encode(at(seq)),
        }
    }

    /// The owner repeats its pending PUTs and sends new ones, until one loses its slot.
    async fn owner_writes(&self) {
        let first = *self.stored.lock() + 1;
        for seq in first..=self.fates.len() as Seq + LATER_SEGMENTS {
            if self.fates.get(seq as usize - 1).is_none_or(|&fate| fate == Fate::Pending)
                && put_slot(&self.bucket, key(seq), self.bytes(seq)).await != PutOutcome::Ours
            {
                return;
            }
            *self.stored.lock() = seq;
        }
    }

    async fn owner_mends(&self) {
        self.owner_writes().await;
        let stored = *self.stored.lock();
        for seq in 1..=stored {
            match read_slot::<Segment>(&self.bucket, key(seq)).await {
                Ok(Some(Slot::Sealed(Seal::BY_REPAIR))) => return,
                Ok(Some(Slot::Filled(_))) => {}
                _ => self.bucket.put(key(seq), self.bytes(seq)).await.unwrap(),
            }
        }
    }

    /// The slots whose writes a gatherer takes, and whether the log may end after them.
    async fn gather(&self) -> (BTreeSet<Seq>, bool) {
        let (mut shown, mut seq) = (BTreeSet::new(), 1);
        loop {
            let reason = match read_slot::<Segment>(&self.bucket, key(seq)).await {
                Ok(Some(Slot::Filled(segment))) => {
                    shown.extend((!segment.writes.is_empty()).then_some(seq));
                    seq += 1;
                    continue;
                }
                Ok(Some(Slot::Sealed(seal))) => NoSegment::Sealed(seal),
                Ok(None) => NoSegment::Free,
                Err(Error::Corrupt { .. }) => NoSegment::Damaged,
                Err(error) => panic!("{error}"),
            };
            let end = examine_log_end(&self.bucket, at(seq), Nonce(1), reason, Search::Listing);
            match end.await.unwrap() {
                LogEnd::Carried(both) => shown.extend((!both[0].writes.is_empty()).then_some(seq)),
                found => return (shown, !matches!(found, LogEnd::Lost(_))),
            }
            seq += 1;
        }
    }

    /// Checks that a log which may end now lacks no saved write that `repair` has not named.
    async fn check(&self) -> Result<bool, String> {
        let (shown, may_end) = self.gather().await;
        let saved = (1..*self.stored.lock()).filter(|&seq| !self.segment(seq).writes.is_empty());
        let mut lost = saved.filter(|seq| !shown.contains(seq) && !self.printed.names(*seq));
        match lost.next().filter(|_| may_end) {
            Some(seq) => Err(format!("slot {seq} is lost silently:\n{}", self.printed.0.lock())),
            None => Ok(may_end),
        }
    }

    async fn repair(&self, bucket: &Bucket) {
        for finding in repair(bucket, true, self.printed.clone()).await.unwrap() {
            if finding.applied && matches!(finding.remedy, Remedy::Retire(_) | Remedy::Skip { .. })
            {
                let lost = finding.to_string().lines().nth(1).unwrap().to_owned();
                assert!(self.printed.0.lock().contains(&lost), "not announced: {finding}");
            }
        }
    }
}

/// Lets `event` happen before the repair's PUT with the number `when`. Returns whether there is one.
async fn run(fates: &[Fate], is_busy: bool, event: Event, when: usize) -> Result<bool, String> {
    let store = InMemory::new();
    let case = Arc::new(Case::new(&store, fates, is_busy).await);
    // A gatherer may end a log at two free slots, if it gets there before a repair has filled them.
    let is_hidden = case.check().await.is_err();
    let (puts, killed) = (Arc::new(AtomicUsize::new(0)), Arc::new(Notify::new()));
    let shared = (case.clone(), puts.clone(), killed.clone());
    let hooked = Intercepted::new(move |request| {
        let (case, puts, killed) = shared.clone();
        async move {
            if matches!(request, Request::Put(_)) && puts.fetch_add(1, Ordering::Relaxed) == when {
                match event {
                    Event::PutLands => {
                        let first = case.fates.iter().position(|&fate| fate == Fate::Pending);
                        let seq = first.unwrap_or(case.fates.len()) as Seq + 1;
                        case.bucket.create(key(seq), case.bytes(seq)).await.unwrap();
                    }
                    Event::OwnerWrites => case.owner_writes().await,
                    Event::OwnerMends => case.owner_mends().await,
                    Event::OtherRepair | Event::Killed | Event::KilledAndOwnerMends => {
                        killed.notify_one();
                        tokio::task::yield_now().await;
                    }
                }
            }
            Action::Pass
        }
    });
    let operator = Bucket::new(Arc::new(hooked.over(&store)), Env::system(2));
    let mut first = Box::pin(case.repair(&operator));
    let is_stopped = tokio::select! {
        biased;
        () = killed.notified() => true,
        () = &mut first => false,
    };
    if is_stopped && event == Event::OtherRepair {
        case.repair(&case.bucket).await;
        first.await;
    } else {
        drop(first);
    }
    if event == Event::KilledAndOwnerMends {
        case.owner_mends().await;
    }
    if is_hidden && event == Event::Killed || !case.check().await? {
        case.repair(&case.bucket).await;
        if !case.check().await? {
            return Err(format!("the log is still stopped:\n{}", case.printed.0.lock()));
        }
    }
    case.owner_mends().await;
    case.check().await?;
    Ok(puts.load(Ordering::Relaxed) > when)
}

/// The patterns of up to four slots that begin with a fault. Two lost slots in a row are left out
/// if nothing points to them, which is a limit in `docs/lost-objects.md`.
fn patterns() -> Vec<Vec<Fate>> {
    use Fate::{Damaged, Lost, Pending, Stored};
    let mut all = vec![vec![Damaged], vec![Lost]];
    for length in 1..4 {
        let shorter = Vec::from_iter(all.iter().filter(|it| it.len() == length).cloned());
        for fate in [Stored, Damaged, Lost, Pending] {
            all.extend(shorter.iter().map(|it| [&it[..], &[fate]].concat()));
        }
    }
    all.retain(|fates| {
        let hidden = fates.windows(2).position(|pair| pair == [Lost, Lost]);
        let has_trace = |first: usize| {
            let follows_damage = first > 0 && fates[first - 1] == Damaged;
            fates[first..].contains(&Damaged) || follows_damage && fates[first..].contains(&Stored)
        };
        hidden.is_none_or(has_trace) && !fates.ends_with(&[Pending, Pending])
    });
    all
}

async fn try_everywhere(event: Event) {
    let mut failures = Vec::new();
    for fates in patterns() {
        for is_busy in [false, true] {
            for when in 0.. {
                match run(&fates, is_busy, event, when).await {
                    Ok(true) => {}
                    Ok(false) => break,
                    Err(why) => {
                        failures.push(format!("{fates:?}, busy: {is_busy}, PUT {when}: {why}"));
                        break;
                    }
                }
            }
        }
    }
    assert!(failures.is_empty(), "{} cases fail:\n{}", failures.len(), failures.join("\n"));
}

#[tokio::test(start_paused = true)]
async fn no_saved_write_is_lost_silently_if_a_late_put_lands_during_a_repair() {
    try_everywhere(Event::PutLands).await;
}

#[tokio::test(start_paused = true)]
async fn no_saved_write_is_lost_silently_if_the_owner_writes_during_a_repair() {
    try_everywhere(Event::OwnerWrites).await;
}

#[tokio::test(start_paused = true)]
async fn no_saved_write_is_lost_silently_if_the_owner_mends_its_log_during_a_repair() {
    try_everywhere(Event::OwnerMends).await;
}

#[tokio::test(start_paused = true)]
async fn no_saved_write_is_lost_silently_if_a_repair_is_killed() {
    try_everywhere(Event::Killed).await;
}

#[tokio::test(start_paused = true)]
async fn no_saved_write_is_lost_silently_if_a_repair_is_killed_and_the_owner_returns() {
    try_everywhere(Event::KilledAndOwnerMends).await;
}

#[tokio::test(start_paused = true)]
async fn no_saved_write_is_lost_silently_if_two_repairs_run_at_once() {
    try_everywhere(Event::OtherRepair).await;
}
