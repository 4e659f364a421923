//! Three replicas with skewed clocks, a gatherer and a compactor, with no I/O between them.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_crdt::{
    Batch, Change, LogId, LogicalTime, Op, Position, Row, RowKey, Seq, Span, Tested, TideNo, gather,
};

use crate::oracle::{self, Event};

pub fn keys() -> [RowKey; 2] {
    ["a", "b"].map(|key| RowKey::new("t", key).unwrap())
}

#[derive(Clone, Debug, PartialEq)]
pub struct Layer {
    pub span: Span,
    pub rows: BTreeMap<RowKey, Row>,
}

impl Layer {
    pub fn of<'a>(tide: TideNo, events: impl Iterator<Item = &'a Event>) -> Self {
        let rows = gather(tide, events.map(|event| (event.log, &event.write)));
        let rows = rows.map(|(key, row)| (key.clone(), row)).collect();
        Self { span: Span { after: tide - 1, upto: tide }, rows }
    }

    /// The upper layer goes through its stored form, as in production.
    pub fn join(mut self, upper: &Self) -> Self {
        assert_eq!(self.span.upto, upper.span.after);
        self.span.upto = upper.span.upto;
        for (key, row) in &upper.rows {
            let mut bytes = Vec::new();
            row.encode(&mut bytes);
            let stored = Row::decode(&bytes).unwrap();
            self.rows.entry(key.clone()).or_default().join(stored, self.span.after);
        }
        self.rows.retain(|_, row| !row.is_empty());
        self
    }

    pub fn drop_stable_metadata(mut self, tidemark: TideNo) -> Self {
        self.rows.retain(|_, row| {
            row.drop_stable_metadata(tidemark, self.span.is_bottom());
            !row.is_empty()
        });
        self
    }
}

pub fn join_all(layers: &[Layer]) -> Layer {
    layers[1..].iter().fold(layers[0].clone(), Layer::join)
}

#[derive(Clone, Debug)]
pub enum Step {
    Write {
        replica: usize,
        row: usize,
        change: Change,
        /// The gatherer accepts every proposal here.
        is_proposal: bool,
        /// A delete or an unset is then a checked one, if it is a proposal. Another write needs its row.
        has_test: bool,
        /// The write has the token of a read that is made now at this replica.
        token_from: Option<usize>,
        /// Otherwise it is stamped at once, if its replica has all that the token covers.
        waits: bool,
    },
    /// Stamps the writes that are waiting and may be stamped, from number `first` on.
    Stamp {
        replica: usize,
        first: usize,
    },
    /// Sends the open segment, and saves all but the last `unsaved`.
    Push {
        replica: usize,
        unsaved: Seq,
    },
    Pull {
        replica: usize,
        tides: usize,
    },
    /// Takes up to `take[i]` more segments of replica i, starting with replica `first`.
    Gather {
        take: [usize; 3],
        first: usize,
    },
    Restart {
        replica: usize,
        skew: u64,
    },
    Merge {
        from: usize,
        count: usize,
    },
}

pub struct Tide {
    pub layer: Layer,
    pub events: Vec<Event>,
    tidemark: TideNo,
}

struct Replica {
    log: LogId,
    skew: u64,
    /// The writes that have arrived, and are not stamped yet.
    waiting: Vec<Event>,
    events: Vec<Event>,
    sent: Seq,
    saved: Seq,
    gathered: Seq,
    cache: Layer,
}

/// The skew of each replica, and [`World::raises_times`].
pub type Clocks = ([u64; 3], bool);

pub struct World {
    /// Tide n is at index n - 1.
    pub tides: Vec<Tide>,
    runs: Vec<Layer>,
    replicas: Vec<Replica>,
    next_log: LogId,
    now: usize,
    /// Otherwise the writes are as in format 4, and may be dated before those that they have seen.
    raises_times: bool,
}

impl World {
    pub fn new((skews, raises_times): Clocks) -> Self {
        let layer = Layer::of(1, [].iter());
        let first = Tide { layer: layer.clone(), events: vec![], tidemark: 1 };
        let (tides, runs) = (vec![first], vec![layer]);
        let mut world = Self { tides, runs, replicas: vec![], next_log: 1, now: 0, raises_times };
        world.replicas = skews.map(|skew| world.start(skew)).into();
        world
    }

    fn tide(&self, number: TideNo) -> &Tide {
        &self.tides[number as usize - 1]
    }

    /// The runs of the snapshot, then the tides after it up to `upto`.
    fn layers(&self, upto: TideNo) -> Vec<Layer> {
        let after = self.runs.last().unwrap().span.upto;
        let tides = (after + 1..=upto).map(|number| self.tide(number).layer.clone());
        self.runs.iter().cloned().chain(tides).collect()
    }

    fn newest(&self) -> TideNo {
        self.tides.len() as TideNo
    }

    fn start(&mut self, skew: u64) -> Replica {
        self.next_log += 1;
        let (log, cache) = (self.next_log, join_all(&self.layers(self.newest())));
        Replica {
            log,
            skew,
            waiting: vec![],
            events: vec![],
            sent: 0,
            saved: 0,
            gathered: 0,
            cache,
        }
    }

    /// Everything in the tides that `replica` has applied, and then its later saved writes.
    fn known(&self, replica: &Replica) -> (Vec<Event>, Vec<Event>) {
        let tides = &self.tides[..replica.cache.span.upto as usize];
        let pulled: Vec<_> = tides.iter().flat_map(|tide| tide.events.clone()).collect();
        let covered = pulled.iter().filter(|event| event.log == replica.log).count();
        let own = replica.events[covered..]
            .iter()
            .filter(|it| it.write.seq <= replica.saved && !it.write.is_proposal());
        (pulled, own.cloned().collect())
    }

    pub fn step(&mut self, step: &Step) {
        self.now += 1;
        match *step {
            Step::Write { replica, row, ref change, is_proposal, has_test, token_from, waits } => {
                let op = Op { row: keys()[row].clone(), change: change.clone() };
                self.arrive(replica, op, is_proposal, token_from);
                let arrived = self.replicas[replica].waiting.last_mut().unwrap();
                arrived.write.commit_mode.tested = match change {
                    Change::Delete | Change::Unset { .. } if has_test && is_proposal => {
                        Tested::Unchanged
                    }
                    _ if has_test => Tested::NotDeleted,
                    _ => Tested::Nothing,
                };
                if !waits {
                    self.stamp(replica, self.replicas[replica].waiting.len() - 1);
                }
            }
            Step::Stamp { replica, first } => self.stamp(replica, first),
            Step::Push { replica, unsaved } => {
                let replica = &mut self.replicas[replica];
                replica.sent += 1;
                replica.saved = replica.sent - unsaved;
            }
            Step::Pull { replica, tides } => (0..tides).for_each(|_| self.pull(replica)),
            Step::Gather { take, first } => self.gather(take, first),
            Step::Restart { replica, skew } => {
                let mut take = [0; 3];
                take[replica] = usize::MAX;
                self.replicas[replica].sent += 1;
                self.gather(take, 0);
                self.replicas[replica] = self.start(skew);
            }
            Step::Merge { from, count } => {
                let mut layers = self.layers(self.newest());
                let from = from % layers.len().min(self.runs.len() + 1);
                let to = layers.len().min(from + count);
                let merged = join_all(&layers[from..to]);
                let tidemark = self.tide(merged.span.upto).tidemark;
                layers.truncate(to.max(self.runs.len()));
                layers.splice(from..to, [merged.drop_stable_metadata(tidemark)]);
                self.runs = layers;
            }
        }
    }

    fn arrive(&mut self, index: usize, op: Op, is_proposal: bool, token_from: Option<usize>) {
        // The wall clock is coarse, so that timestamps tie.
        let wall_clock = self.now as u64 / 8 + self.replicas[index].skew;
        let is_proposal = is_proposal || matches!(op.change, Change::UnsetCounter { .. });
        let mut write = Batch::new(vec![op]).unwrap().stamp(0, wall_clock);
        (write.order.tie, write.commit_mode.is_proposal) = (self.now as u32, is_proposal);
        let (mut past, mut latest) = (BTreeSet::new(), LogicalTime::default());
        for reader in [index].into_iter().chain(token_from).map(|at| &self.replicas[at]) {
            let (pulled, own) = self.known(reader);
            write.past.seen = write.past.seen.max(reader.cache.span.upto);
            if let Some(last) = own.last() {
                write.past = write.past.with(Position { log: reader.log, seq: last.write.seq });
            }
            past.extend(pulled.iter().chain(&own).map(|seen| seen.id));
            let times = pulled.iter().chain(&own).map(|seen| seen.write.logical_time());
            latest = times.fold(latest, Ord::max);
        }
        if self.raises_times {
            let LogicalTime { era, ms } = latest.next(wall_clock, wall_clock + 1000);
            (write.order.era, write.order.raised_ms) = (era, ms - wall_clock);
        }
        let replica = &mut self.replicas[index];
        replica.waiting.push(Event { id: self.now, log: replica.log, write, past });
    }

    fn stamp(&mut self, index: usize, first: usize) {
        let (pulled, own) = self.known(&self.replicas[index]);
        let shown = BTreeSet::from_iter(pulled.iter().chain(&own).map(|event| event.id));
        let Replica { waiting, events, sent, cache, .. } = &mut self.replicas[index];
        let first = first.min(waiting.len());
        let is_reached =
            |it: &mut Event| it.write.past.seen <= cache.span.upto && it.past.is_subset(&shown);
        for mut event in waiting.extract_if(first.., is_reached) {
            event.write.seq = *sent + 1;
            events.push(event);
        }
    }

    fn pull(&mut self, index: usize) {
        let cache = &mut self.replicas[index].cache;
        if let Some(tide) = self.tides.get(cache.span.upto as usize) {
            *cache = cache.clone().join(&tide.layer).drop_stable_metadata(tide.tidemark);
        }
    }

    fn gather(&mut self, take: [usize; 3], first: usize) {
        let (mut events, mut tidemark) = (Vec::new(), TideNo::MAX);
        for index in (0..3).map(|i| (first + i) % 3) {
            let replica = &mut self.replicas[index];
            let before = replica.gathered;
            replica.gathered = replica.sent.min(before.saturating_add(take[index] as Seq));
            let new = replica.events.iter().filter(|event| event.write.seq > before);
            let (taken, left): (Vec<_>, Vec<_>) =
                new.partition(|it| it.write.seq <= replica.gathered);
            events.extend(taken.into_iter().cloned());
            let seen = left.into_iter().chain(&replica.waiting).map(|event| event.write.past.seen);
            tidemark = seen.fold(tidemark.min(replica.cache.span.upto), TideNo::min);
        }
        self.uncheck_changed(&mut events);
        let layer = Layer::of(self.newest() + 1, events.iter());
        self.tides.push(Tide { layer, events, tidemark });
    }

    /// Makes a checked delete an ordinary one if the real gatherer would drop it: its row has changed
    /// in a tide that it has not seen, or earlier in its own. A removal of a counter then adds 0.
    fn uncheck_changed(&self, events: &mut [Event]) {
        for at in 0..events.len() {
            let ([earlier @ .., event], _) = events.split_at_mut(at + 1) else { unreachable!() };
            let unseen =
                self.tides[event.write.past.seen as usize..].iter().flat_map(|it| &it.events);
            let is_changed =
                unseen.chain(&*earlier).any(|it| it.write.ops[0].row == event.write.ops[0].row);
            if event.write.commit_mode.tested == Tested::Unchanged && is_changed {
                event.write.commit_mode.tested = Tested::Nothing;
            }
            let change = &mut event.write.ops[0].change;
            if let Change::UnsetCounter { field } = change
                && is_changed
            {
                *change = Change::Incr { field: field.clone(), by: 0 };
            }
        }
    }

    /// Every replica reads every row, from its cache and from the snapshot, as the oracle does.
    pub fn check_reads(&self) {
        for replica in &self.replicas {
            let (pulled, own) = self.known(replica);
            let seen = replica.cache.span.upto;
            let cold = join_all(&self.layers(seen));
            for below in [&replica.cache, &cold].into_iter().filter(|l| l.span.upto == seen) {
                let state = below.clone().join(&Layer::of(seen + 1, own.iter()));
                for key in keys() {
                    let got = state.rows.get(&key).and_then(|row| row.value(&key));
                    assert_eq!(got, oracle::read(pulled.iter().chain(&own), &key));
                }
            }
        }
    }

    /// Lets every replica catch up, and compacts everything into one layer.
    pub fn quiesce(&mut self) -> Layer {
        for replica in &mut self.replicas {
            replica.waiting.clear();
            replica.sent += 1;
        }
        self.gather([usize::MAX; 3], 0);
        for replica in 0..3 {
            self.step(&Step::Pull { replica, tides: self.tides.len() });
        }
        self.gather([0; 3], 0);
        join_all(&self.layers(self.newest()))
            .drop_stable_metadata(self.tide(self.newest()).tidemark)
    }
}
