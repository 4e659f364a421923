//! The ways to begin a watch.

use tidemark_api::Query;
use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::{RowKey, TideNo};
use tokio::time::Instant;

use super::backlog::{Backlog, DeliveredEarly};
use super::event::Subject;
use super::live::{LiveQuery, query_id};
use super::{Bookmark, Content, Event, HEARTBEAT_INTERVAL, Sleepers, Watch};
use crate::admission::memory::Priority;
use crate::read::{TYPICAL_ROW_MEMORY, wait_until_fresh};
use crate::{Error, Pull, ReadResult, Replica, RequestOptions};

impl Replica {
    /// Watches the rows that start with `prefix`, from `resume` or else from now.
    ///
    /// The first event is a [`Event::Progress`] that says where the watch begins.
    pub async fn watch(
        &self,
        prefix: RowKey,
        resume: Option<Bookmark>,
        options: &RequestOptions,
    ) -> Result<Watch, Error> {
        self.start_watch(prefix, Content::Rows, None, resume, options).await
    }

    /// As [`Self::watch`], but each change is an [`Event::Key`], and no row is read.
    pub async fn watch_keys(
        &self,
        prefix: RowKey,
        resume: Option<Bookmark>,
        options: &RequestOptions,
    ) -> Result<Watch, Error> {
        self.start_watch(prefix, Content::Keys, None, resume, options).await
    }

    /// As [`Self::watch`], for the rows that `query` selects. One that has matched since the start and
    /// no longer does comes as if it were deleted. After a resume, so may one that never has.
    ///
    /// To have the query's result, read it and then resume from [`Self::bookmark_of`] its first page,
    /// in the same session. If `resume` is of another query, or of an index with other fields, the first
    /// event is a [`Event::Reset`].
    pub async fn watch_query(
        &self,
        query: &Query,
        resume: Option<Bookmark>,
        options: &RequestOptions,
    ) -> Result<Watch, Error> {
        if query.after.is_some() {
            return Err(Error::Invalid("a live query takes no `after`".into()));
        }
        let live = Box::new(LiveQuery::start(&self.shared, query, options.deadline()).await?);
        let prefix = RowKey::prefix(&query.table, &query.prefix)?;
        let subject = Subject::Query(query_id(&self.shared, query)?);
        self.start_watch(prefix, Content::Rows, Some((live, subject)), resume, options).await
    }

    /// A bookmark from which a live `query` tells of every change after `page`, which this replica has
    /// answered it with. Only a first page has one.
    pub fn bookmark_of<T>(&self, query: &Query, page: &ReadResult<T>) -> Option<Bookmark> {
        if query.after.as_deref().is_some_and(|cursor| !cursor.is_empty()) {
            return None;
        }
        let subject = Subject::Query(query_id(&self.shared, query).ok()?);
        Some(Bookmark { tide: page.version.tide(), session: page.session, partial: None, subject })
    }

    /// A bookmark from which a watch tells of every change after `tide`.
    pub async fn bookmark_at(
        &self,
        tide: TideNo,
        options: &RequestOptions,
    ) -> Result<Bookmark, Error> {
        wait_until_fresh(&self.shared, options, options.deadline()).await?;
        let version = self.shared.lock().version();
        let session = self.shared.session_at(&version);
        let bookmark = Bookmark { tide, session, partial: None, subject: Subject::Any };
        (tide <= version.tide()).then_some(bookmark).ok_or(Error::BehindSession)
    }

    async fn start_watch(
        &self,
        prefix: RowKey,
        content: Content,
        live: Option<(Box<LiveQuery>, Subject)>,
        resume: Option<Bookmark>,
        options: &RequestOptions,
    ) -> Result<Watch, Error> {
        let (shared, deadline) = (&self.shared, options.deadline());
        wait_until_fresh(shared, options, deadline).await?;
        if let Some(Bookmark { session, .. }) = resume {
            wait_until_fresh(
                shared,
                &RequestOptions { session: Some(session), pull: Pull::None, ..options.clone() },
                deadline,
            )
            .await?;
        }
        let version = {
            let mut state = shared.lock();
            if !state.has_pulled_lately(Instant::now()) {
                let cut_off = shared.is_cut_off(&mut state);
                return Err(if cut_off { Error::BucketUnreachable } else { Error::NotReady });
            }
            state.version()
        };
        let session = shared.session_at(&version);
        let (mut live, subject) = live.map_or((None, Subject::Watch), |it| (Some(it.0), it.1));
        let now = Bookmark { tide: version.tide(), session, partial: None, subject };
        let (mut first, is_resumed) = match resume {
            None => (Event::Progress { bookmark: now }, false),
            Some(from) if [subject, Subject::Any].contains(&from.subject) => {
                (Event::Progress { bookmark: Bookmark { subject, ..from } }, true)
            }
            Some(_) => (Event::Reset { bookmark: now }, false),
        };
        let delivered = first.bookmark_mut().clone();
        let keys = KeyRange::with_prefix(prefix.as_bytes());
        let own = version.own_segment.filter(|_| !is_resumed);
        let mut backlog = Backlog::new(shared.clone(), keys, content, delivered.tide, own);
        if let Some(live) = live.as_mut().filter(|_| is_resumed) {
            live.resume_at(version.tide());
        }
        backlog.live = live;
        backlog.begin_after(delivered.partial.as_ref());
        Ok(Watch {
            replica: self.clone(),
            content,
            backlog,
            sleepers: Sleepers::share(&shared.sleepers),
            sleep: None,
            delivered,
            delivered_early: DeliveredEarly::new(),
            events: [first].into(),
            memory: shared.answers.empty(Priority::Background),
            row_memory: TYPICAL_ROW_MEMORY,
            next_heartbeat: Instant::now() + HEARTBEAT_INTERVAL,
            reading_since: None,
            slow_row_at: None,
            listing_since: None,
            pending_tide: None,
            lag_then: 0,
            first_tide: version.tide(),
            is_resumed,
            ended: false,
        })
    }
}
