//! An application that keeps a query's result current, in either way that the manual describes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::Task;
use tidemark_crdt::{RowValue, Text, TideNo};
use tidemark_replica::{
    Bookmark, Error, Event, IndexDefinition, Query, Replica, RequestOptions, Session,
};
use tokio::time::{sleep, timeout};

use super::{Node, World};
use crate::Violation;
use crate::oracle::{Oracle, SharedOracle, WriteSet, ensure, is_selected};

const RECONNECT_AFTER: Duration = Duration::from_millis(100);

/// Follows one query, and resumes on another replica every few seconds.
pub struct LiveQuery {
    screen: Arc<Mutex<Screen>>,
    oracle: Arc<SharedOracle>,
    _following: Task<()>,
}

struct Screen {
    query: Query,
    fields: Vec<Text>,
    /// Whether the watch starts before the query, and not from the query's tide.
    watches_first: bool,
    rows: BTreeMap<Text, RowValue>,
    /// Where to resume, and the token of the query. `None` until that has been read.
    place: Option<(Place, Session)>,
}

#[derive(Clone)]
enum Place {
    Tide(TideNo),
    Bookmark(Bookmark),
}

impl World {
    /// Starts to follow `query` of `index`.
    pub fn live_query(
        &self,
        index: &IndexDefinition,
        query: Query,
        watches_first: bool,
    ) -> LiveQuery {
        let (fields, rows) = (index.fields().to_vec(), BTreeMap::new());
        let screen =
            Arc::new(Mutex::new(Screen { query, fields, watches_first, rows, place: None }));
        let _following = self.spawn(follow_any_replica(self.clone(), screen.clone()));
        LiveQuery { screen, oracle: self.context.oracle.clone(), _following }
    }
}

impl LiveQuery {
    /// Says what is wrong, unless it has the query's result.
    pub fn is_current(&self) -> Result<(), String> {
        let (oracle, screen) = (self.oracle.lock(), self.screen.lock());
        screen.place.as_ref().ok_or("the live query has not begun")?;
        let expected = screen.result_at(&oracle, &oracle.counted());
        match screen.rows == expected {
            true => Ok(()),
            false => Err(format!("{:?} has {:?}, and not {expected:?}", screen.query, screen.rows)),
        }
    }
}

async fn follow_any_replica(world: World, screen: Arc<Mutex<Screen>>) {
    loop {
        let node: Node = world.rng().pick(&world.replicas);
        let (screen, oracle) = (screen.clone(), world.context.oracle.clone());
        if let Some(following) = node.serve(|replica, _| follow(replica, screen, oracle)) {
            timeout(world.rng().millis(200..=8_000), following).await.ok();
        }
        sleep(RECONNECT_AFTER).await;
    }
}

async fn follow(
    replica: Replica,
    screen: Arc<Mutex<Screen>>,
    oracle: Arc<SharedOracle>,
) -> Result<(), Error> {
    let (query, place, watches_first) = {
        let screen = screen.lock();
        (screen.query.clone(), screen.place.clone(), screen.watches_first)
    };
    let mut watch = match place {
        Some((place, session)) => {
            let options = RequestOptions { session: Some(session), ..RequestOptions::default() };
            let bookmark = match place {
                Place::Tide(tide) => replica.bookmark_at(tide, &options).await?,
                Place::Bookmark(bookmark) => bookmark.to_string().parse()?,
            };
            replica.watch_query(&query, Some(bookmark), &options).await?
        }
        None if watches_first => {
            let mut watch = replica.watch_query(&query, None, &RequestOptions::default()).await?;
            let Some(Event::Progress { bookmark }) = watch.next().await else { return Ok(()) };
            load(&replica, &screen, Some(bookmark)).await?;
            watch
        }
        None => return load(&replica, &screen, None).await,
    };
    while let Some(event) = watch.next().await {
        oracle.check(|oracle| screen.lock().apply(event, oracle));
        if screen.lock().place.is_none() {
            break;
        }
    }
    Ok(())
}

/// Reads the rows, and notes where to resume: at `bookmark`, or else at the tide of the first page.
async fn load(
    replica: &Replica,
    screen: &Mutex<Screen>,
    bookmark: Option<Bookmark>,
) -> Result<(), Error> {
    let (mut query, mut rows) = (screen.lock().query.clone(), BTreeMap::new());
    let mut place = bookmark.map(Place::Bookmark);
    loop {
        let page = replica.query(&query, &RequestOptions::default()).await?;
        let place = place.get_or_insert(Place::Tide(page.version.tide()));
        rows.extend(page.value.rows.into_iter().map(|row| (row.key.clone(), row)));
        query.after = page.value.next;
        if query.after.is_none() {
            let screen = &mut *screen.lock();
            (screen.rows, screen.place) = (rows, Some((place.clone(), page.session)));
            return Ok(());
        }
    }
}

impl Screen {
    fn result_at(&self, oracle: &Oracle, writes: &WriteSet) -> BTreeMap<Text, RowValue> {
        let rows = oracle.matches((&self.query, &self.fields), None, writes);
        rows.into_iter().map(|row| (row.key.clone(), row)).collect()
    }

    fn apply(&mut self, event: Event, oracle: &mut Oracle) -> Result<(), Violation> {
        let bookmark = match event {
            Event::Change { key, row, version, bookmark } => {
                let shown = oracle.writes_at(&version)?;
                let is_match = |row: &RowValue| is_selected(row, (&self.query, &self.fields));
                let expected = oracle.row(&key, &shown).filter(is_match);
                ensure!(row == expected, Answer, "{:?} has {row:?} for {key:?}", self.query);
                oracle.tally.live_changes += 1;
                match row {
                    Some(row) => self.rows.insert(key.key().into(), row),
                    None => self.rows.remove(key.key()),
                };
                bookmark
            }
            Event::Progress { bookmark } => bookmark,
            Event::Reset { .. } => {
                self.place = None;
                return Ok(());
            }
            other => panic!("no workload causes {other:?}"),
        };
        self.place = self.place.take().map(|(_, session)| (Place::Bookmark(bookmark), session));
        Ok(())
    }
}
