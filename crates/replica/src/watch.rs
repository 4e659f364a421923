//! Live changes.
//!
//! A watch is a reader with a place in the tides. It does its own work when it is polled, and the
//! replica keeps no queue for it, so a slow listener holds nothing up: at worst the tides that it
//! has yet to look at are forgotten, and it is told to start afresh.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use tidemark_bucket::table::{KeyRange, Layer, Merge, Readahead};
use tidemark_crdt::{Position, RowKey, RowValue, TideNo};
use tokio::time::{Instant, sleep};

use crate::state::State;
use crate::{Call, Error, Pull, Replica, Session, Version};

const TIDES_AT_ONCE: usize = 20;
const ROWS_AT_ONCE: usize = 256;
const PROGRESS_EVERY: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// A place in a stream of changes, from which any replica can go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bookmark {
    /// Every change up to this tide has been told.
    tide: TideNo,
    /// What has been shown, which may be newer.
    session: Session,
}

impl Bookmark {
    /// The tide up to which every change has been told.
    pub fn tide(&self) -> TideNo {
        self.tide
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.tide, self.session)
    }
}

impl FromStr for Bookmark {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (tide, session) = text.split_once('.')?;
            let bookmark = Self { tide: tide.parse().ok()?, session: session.parse().ok()? };
            (bookmark.tide <= bookmark.session.tide).then_some(bookmark)
        };
        parse().ok_or_else(|| {
            Error::Invalid("this is not the id of an event; send one unchanged".into())
        })
    }
}

/// What a [`Watch`] has to tell.
#[derive(Clone, Debug)]
pub enum Event {
    /// A row was written to.
    Change {
        /// Which.
        key: RowKey,
        /// What it is now.
        row: Option<RowValue>,
        /// The version at which it is that.
        version: Version,
        /// Where to resume after this event.
        bookmark: Bookmark,
    },
    /// Changes were missed. Read the rows again; changes go on from here.
    Reset {
        /// Where to resume after this event.
        bookmark: Bookmark,
    },
    /// Nothing has changed, but this is a better place to resume from.
    Progress {
        /// Where to resume after this event.
        bookmark: Bookmark,
    },
}

/// A stream of changes to the rows with one prefix.
pub struct Watch {
    replica: Replica,
    keys: KeyRange,
    told: Bookmark,
    /// The last own segment looked at.
    own: Option<Position>,
    /// Rows told of as soon as they were saved here, so that their tide need not tell them again.
    told_early: BTreeMap<RowKey, Option<RowValue>>,
    round: Option<Round>,
    events: VecDeque<Event>,
    next_progress: Instant,
}

/// The rows that changed in some tides and own segments, and have yet to be read.
struct Round {
    upto: TideNo,
    /// Each with whether it is in one of the tides.
    rows: BTreeMap<RowKey, bool>,
}

impl Replica {
    /// Watches the rows that start with `prefix`, from `resume` or else from now.
    pub async fn watch(
        &self,
        prefix: RowKey,
        resume: Option<Bookmark>,
        call: &Call,
    ) -> Result<Watch, Error> {
        let (shared, deadline) = (&self.shared, call.deadline());
        shared.freshen(call, deadline).await?;
        if let Some(Bookmark { session, .. }) = resume {
            shared
                .freshen(&Call { session: Some(session), pull: Pull::None, ..*call }, deadline)
                .await?;
        }
        let version = shared.lock().version();
        let session =
            Session { database: shared.database, tide: version.tide(), plus: version.plus };
        Ok(Watch {
            replica: self.clone(),
            keys: KeyRange::with_prefix(prefix.as_bytes()),
            told: resume.unwrap_or(Bookmark { tide: session.tide, session }),
            own: version.plus.filter(|_| resume.is_none()),
            told_early: BTreeMap::new(),
            round: None,
            events: VecDeque::new(),
            next_progress: Instant::now(),
        })
    }
}

impl Watch {
    /// The next event, or `None` once the replica is shutting down. Safe to cancel.
    pub async fn next(&mut self) -> Option<Event> {
        loop {
            if let Some(event) = self.events.pop_front() {
                self.next_progress = Instant::now() + PROGRESS_EVERY;
                return Some(event);
            }
            if self.replica.shared.lock().closing {
                return None;
            }
            if Instant::now() >= self.next_progress {
                self.events.push_back(Event::Progress { bookmark: self.told });
            } else if self.round.is_some() {
                self.read_some().await;
            } else {
                self.find_changes().await;
            }
        }
    }

    async fn find_changes(&mut self) {
        let shared = self.replica.shared.clone();
        let has_news = |state: &mut State| {
            let shown = state.version().plus;
            (state.header.tide > self.told.tide || shown > self.own || state.closing).then_some(())
        };
        shared.wait_until(self.next_progress, has_news).await;

        let (tides, upto, own, shown) = {
            let state = shared.lock();
            let tides = state.layers.tides_after(self.told.tide).map(|tides| {
                tides
                    .take(TIDES_AT_ONCE)
                    .map(|(number, tide)| (number, tide.clone()))
                    .collect::<Vec<_>>()
            });
            let own = state.own.as_ref().map_or(Vec::new(), |own| {
                own.shown_rows(
                    &self.keys,
                    self.own.filter(|at| at.log == own.id()).map_or(0, |at| at.seq),
                )
            });
            (tides, state.header.tide, own, state.version().plus)
        };
        let Some(tides) = tides else { return self.reset() };
        let upto = tides.get(TIDES_AT_ONCE - 1).map_or(upto, |(last, _)| *last);
        let layers = tides.into_iter().map(|(_, tide)| Layer::of_table(tide)).collect();
        let Ok(in_tides) = self.keys_in(layers).await else { return self.reset() };

        let mut rows: BTreeMap<_, _> = own.into_iter().map(|(key, _)| (key, false)).collect();
        rows.extend(in_tides.into_iter().map(|key| (key, true)));
        self.own = self.own.max(shown);
        self.round = Some(Round { upto, rows });
    }

    async fn keys_in(&self, tides: Vec<Layer>) -> tidemark_bucket::Result<BTreeSet<RowKey>> {
        let (env, readahead) =
            (self.replica.shared.bucket.env(), Readahead { first: 1, most: 8, depth: 1 });
        let mut merge = Merge::open(env, tides, &self.keys, readahead).await?;
        let mut keys = BTreeSet::new();
        while let Some(versions) = merge.next().await? {
            keys.insert(versions.row_key()?);
        }
        Ok(keys)
    }

    fn reset(&mut self) {
        self.told.tide = self.replica.shared.lock().header.tide;
        self.told.session.tide = self.told.tide;
        self.told_early.clear();
        self.events.push_back(Event::Reset { bookmark: self.told });
    }

    async fn read_some(&mut self) {
        let Some(round) = &mut self.round else { return };
        let keys: Vec<_> = round.rows.keys().take(ROWS_AT_ONCE).cloned().collect();
        let call = Call { session: Some(self.told.session), pull: Pull::None, ..Call::default() };
        let Ok(answer) = self.replica.read(&keys, &call).await else {
            return sleep(RETRY_AFTER).await;
        };

        self.told.session = answer.session;
        for (key, row) in keys.into_iter().zip(answer.value) {
            let already_told = if round.rows.remove(&key) == Some(true) {
                self.told_early.remove(&key)
            } else {
                self.told_early.insert(key.clone(), row.clone())
            };
            if already_told.as_ref() != Some(&row) {
                let (version, bookmark) = (answer.version.clone(), self.told);
                self.events.push_back(Event::Change { key, row, version, bookmark });
            }
        }
        // Only the round's last event may claim the round's tides.
        if let Some(round) = self.round.take_if(|round| round.rows.is_empty()) {
            self.told.tide = round.upto;
            if let Some(Event::Change { bookmark, .. }) = self.events.back_mut() {
                *bookmark = self.told;
            }
        }
    }
}
