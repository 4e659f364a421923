//! A session, and its calls.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder};
use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::batches::Call;
use crate::envelope::Envelope;
use crate::fleet::{Access, Attempt, ExpectedLatency, Failure, Fleet, check_token};
use crate::session::Session;
use crate::watch::Content;
use crate::{Answer, Code, Digest, Error, Fields, Options, Page, Pull, Row, RowId, Rows, Watch};

const KNOWN_VECTOR: &str = "tidemark-known-vector";
const DIGEST: &str = "/v1/digest";

/// What a read needs of its replica.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Needs<'a> {
    Rows,
    /// Rows, for a call that began at this time, in a batch.
    RowsSince(Instant),
    Index(&'a str),
    /// An index, and the time to add up any number of its entries.
    Totals(&'a str),
    /// Only what it has at once. That it is behind is then no sign of a fault.
    NoWait,
}

/// One session with a database, on whichever of its replicas answers.
///
/// Cloning is cheap. The clone has seen all that this session has, and is an independent session
/// from then on.
#[derive(Debug)]
pub struct Client {
    pub(crate) fleet: Arc<Fleet>,
    /// Shared with this client's watches.
    pub(crate) session: Arc<Session>,
}

impl Clone for Client {
    fn clone(&self) -> Self {
        Self { fleet: self.fleet.clone(), session: Arc::new(Session::new(self.session_token())) }
    }
}

/// Which rows of a table to list.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Scan {
    /// Only keys that start with this.
    pub prefix: String,
    /// Only keys after this.
    pub after: Option<String>,
    /// Only keys before this.
    pub before: Option<String>,
    /// Whether to begin with the last key.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub reverse: bool,
    /// Rows in a page: 100 by default, and 1,000 at most.
    pub limit: Option<usize>,
    /// How current the rows must be.
    #[serde(skip)]
    pub pull: Pull,
}

impl Scan {
    /// The scan for the page that follows one with this [`Page::next`].
    #[must_use]
    pub fn continued(self, next: String) -> Self {
        let pull = self.pull.for_later_pages();
        match self.reverse {
            false => Self { after: Some(next), pull, ..self },
            true => Self { before: Some(next), pull, ..self },
        }
    }

    /// As [`Page::into_rows`], in this scan's direction.
    pub fn rows_of(&self, page: Page) -> Vec<Result<Row, Error>> {
        page.into_rows_by(|row, too_large| (row < too_large) != self.reverse)
    }
}

impl Client {
    /// A new session with default [`Options`]. List the nearest replica first. Sends nothing yet.
    pub fn new(replicas: impl IntoIterator<Item = impl Into<String>>) -> Result<Self, Error> {
        Self::with_options(replicas, Options::default())
    }

    /// As [`Self::new`], with a token, certificates or other timeouts.
    pub fn with_options(
        replicas: impl IntoIterator<Item = impl Into<String>>,
        options: Options,
    ) -> Result<Self, Error> {
        let fleet = Fleet::new(replicas.into_iter().map(Into::into).collect(), options)?;
        Ok(Self { fleet: Arc::new(fleet), session: Arc::new(Session::new(None)) })
    }

    /// A token for all that this session has seen. Put it in a cookie or a message, and
    /// [`Self::resume`] it in another process or region.
    pub fn session_token(&self) -> Option<String> {
        self.session.token()
    }

    /// The session that `token` came from, on this client's replicas and connections.
    pub fn resume(&self, token: impl Into<String>) -> Self {
        Self { fleet: self.fleet.clone(), session: Arc::new(Session::new(Some(token.into()))) }
    }

    /// One row, or `None` if it does not exist. Concurrent calls of a client's sessions may share a
    /// request.
    pub async fn get(&mut self, row: &RowId, pull: Pull) -> Result<Answer<Option<Row>>, Error> {
        let fleet = self.fleet.clone();
        let (call, began) = (Call::begin(&fleet), Instant::now());
        if let Some(result) = call.in_batch(&self.session, row, pull).await {
            return result;
        }
        // In a body and not in the path, where URL parsers would take the key `..` for the parent
        // directory.
        let answer =
            self.read_for(Needs::RowsSince(began), std::slice::from_ref(row), pull).await?;
        Ok(answer.map(|rows| rows.into_iter().next().flatten()))
    }

    /// Up to 1,000 rows at one version, in the order asked for.
    pub async fn read(
        &mut self,
        rows: &[RowId],
        pull: Pull,
    ) -> Result<Answer<Vec<Option<Row>>>, Error> {
        self.read_for(Needs::Rows, rows, pull).await
    }

    async fn read_for(
        &mut self,
        needs: Needs<'_>,
        rows: &[RowId],
        pull: Pull,
    ) -> Result<Answer<Vec<Option<Row>>>, Error> {
        #[derive(Serialize, Deserialize)]
        struct Listed<T> {
            rows: T,
        }
        let body = json_body(&Listed { rows });
        let answer: Answer<Listed<_>> =
            self.send_read_of(needs, Method::POST, "/v1/read", pull, body).await?;
        Ok(answer.map(|found| found.rows))
    }

    /// One page of a row of any size, at one version: up to `limit` registers, counters and set
    /// members, in that order. `after` is the [`Fields::next`] of the page before.
    pub async fn fields(
        &mut self,
        row: &RowId,
        after: Option<&str>,
        limit: usize,
        pull: Pull,
    ) -> Result<Answer<Fields>, Error> {
        let query = (("key", &row.key), ("after", after.unwrap_or("")), ("limit", limit));
        self.send_read(Method::GET, &table_path(&row.table, "fields")?, pull, |request| {
            request.query(&query)
        })
        .await
    }

    /// One page of a table's rows, at one version.
    pub async fn page(&mut self, table: &str, scan: &Scan) -> Result<Answer<Page>, Error> {
        self.send_read(Method::GET, &table_path(table, "rows")?, scan.pull, |request| {
            request.query(scan)
        })
        .await
    }

    /// Every row that `scan` selects, in key order, fetched a page at a time. A later page is never
    /// older than an earlier one, but it may be newer. The stream says whether any was stale.
    ///
    /// A row of more than 64 MiB comes as [`Error::RowTooLarge`], after which the stream goes on.
    /// Any other error is the last item, and the rows after it are missing.
    pub fn scan<'a>(&'a mut self, table: &'a str, scan: Scan) -> Rows<'a> {
        Rows::new(stream::try_unfold((self, Some(scan)), move |(client, scan)| async move {
            let Some(scan) = scan else { return Ok(None) };
            let mut page = client.page(table, &scan).await?;
            let (next, rows) = (page.value.next.take(), page.map(|page| scan.rows_of(page)));
            Ok(Some((rows, (client, next.map(|next| scan.continued(next))))))
        }))
    }

    /// A hash of every row. It reads the whole database, and needs an `admin` token.
    pub async fn digest(&mut self, pull: Pull) -> Result<Answer<Digest>, Error> {
        self.send_read(Method::GET, DIGEST, pull, |request| request).await
    }

    /// The state of the replica that answers.
    pub async fn status(&self) -> Result<serde_json::Value, Error> {
        let attempt = |attempt| async move {
            let response = Attempt::send(attempt, attempt.request(Method::GET, "/v1/status", None));
            response.await?.json().await.map_err(|error| attempt.broken(&error))
        };
        Ok(self.fleet.retry(ExpectedLatency::Quick, attempt).await?.0)
    }

    /// Changes to the rows whose keys start with `prefix`, from the moment this returns.
    ///
    /// The watch is part of this session: later calls see all that its events have shown.
    pub async fn watch(&self, table: &str, prefix: &str) -> Result<Watch, Error> {
        Watch::open(self, table, prefix, Content::Rows, None).await
    }

    /// As [`Self::watch`], going on from an earlier watch's [`Watch::bookmark`].
    pub async fn watch_from(
        &self,
        table: &str,
        prefix: &str,
        bookmark: &str,
    ) -> Result<Watch, Error> {
        Watch::open(self, table, prefix, Content::Rows, Some(bookmark)).await
    }

    /// As [`Self::watch`], but each change is an [`Event::Key`](crate::Event::Key), for which the
    /// replica reads no row. It goes on from `bookmark`, if there is one.
    pub async fn watch_keys(
        &self,
        table: &str,
        prefix: &str,
        bookmark: Option<&str>,
    ) -> Result<Watch, Error> {
        Watch::open(self, table, prefix, Content::Keys, bookmark).await
    }

    /// Makes a read, whose answer has a `T`'s fields in addition to those that every read has.
    pub(crate) async fn send_read<T: DeserializeOwned>(
        &mut self,
        method: Method,
        path: &str,
        pull: Pull,
        build: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Answer<T>, Error> {
        self.send_read_of(Needs::Rows, method, path, pull, build).await
    }

    /// As [`Self::send_read`], for a read with other `needs`.
    pub(crate) async fn send_read_of<T: DeserializeOwned>(
        &mut self,
        needs: Needs<'_>,
        method: Method,
        path: &str,
        pull: Pull,
        build: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Answer<T>, Error> {
        let known = &*self.fleet.last_vector.get();
        let decode = |bytes: &[u8]| -> serde_json::Result<(Answer<T>, String)> {
            let Envelope { value, version, stale, age_ms, session } =
                serde_json::from_slice(bytes)?;
            let version = self.fleet.last_vector.complete(version, known);
            let version = version.ok_or_else(|| de::Error::missing_field("logs"))?;
            Ok((Answer { value, version, stale, age_ms }, session))
        };
        let sent = self.session_token();
        let sent = sent.as_deref();
        check_token(sent)?;
        let attempt = |attempt| {
            let request = Attempt::request(attempt, method.clone(), path, sent);
            let request = build(request).query(&[("pull", pull)]).header(KNOWN_VECTOR, &known.id);
            async move {
                let body = attempt.send(request).await?.bytes().await;
                let body = body.map_err(|error| attempt.broken(&error))?;
                decode(&body).map_err(|error| attempt.broken(&error))
            }
        };
        let expected =
            if pull == Pull::Strong || path == DIGEST || matches!(needs, Needs::Totals(_)) {
                ExpectedLatency::Slow
            } else {
                ExpectedLatency::Quick
            };
        let on_failure = |_, failure: &mut Failure| {
            self.note_failure(sent, failure);
            failure.is_final |=
                needs == Needs::NoWait && failure.error.code() == Some(Code::BehindSession);
        };
        let index =
            if let Needs::Index(index) | Needs::Totals(index) = needs { Some(index) } else { None };
        let host = index.and_then(|index| self.fleet.index_hosts.get(index));
        let began = if let Needs::RowsSince(began) = needs { began } else { Instant::now() };
        let begin = |first| self.fleet.begin(first, Access::Read, expected).since(began);
        let (mut answer, mut replica) =
            self.fleet.retry_with(begin(host), attempt, on_failure).await?;
        if needs != Needs::NoWait {
            self.fleet.record_freshness(replica, answer.0.stale);
        }
        let mut asked = vec![replica];
        while answer.0.stale
            && pull == Pull::Recent
            && !begin(None).spare_time().is_zero()
            && let Some(first) = self.fleet.take_alternative(&asked)
        {
            let retry = self.fleet.retry_with(begin(Some(first)), attempt, |_, _| {});
            // If no other replica answers, a stale answer is better than none.
            let Ok((other, from)) = retry.await else { break };
            asked.extend([first, from]);
            if index.is_some() {
                asked.extend(self.fleet.passed_between(first, from));
            }
            self.fleet.record_freshness(from, other.0.stale);
            if !other.0.stale || other.0.age_ms < answer.0.age_ms {
                (answer, replica) = (other, from);
            }
        }
        if answer.0.stale && pull == Pull::Recent {
            self.fleet.await_silent_replicas();
        }
        if let Some(index) = index {
            self.fleet.index_hosts.record(index, replica);
        }
        self.session.advance(sent, &answer.1);
        Ok(answer.0)
    }

    /// Moves the session, if the failure of a request with the token `sent` has shown it any data.
    pub(crate) fn note_failure(&self, sent: Option<&str>, failure: &Failure) {
        if let Some(received) = &failure.session {
            self.session.advance(sent, received);
        }
    }
}

/// Encodes a body once, for any number of attempts.
pub(crate) fn json_body<T: Serialize>(
    body: &T,
) -> impl Fn(RequestBuilder) -> RequestBuilder + use<T> {
    let body = Bytes::from(serde_json::to_vec(body).expect("requests are plain data"));
    move |request| request.header(CONTENT_TYPE, "application/json").body(body.clone())
}

/// A valid table name needs no escaping, and an invalid one must not change the path's meaning.
pub(crate) fn table_path(table: &str, call: &str) -> Result<String, Error> {
    tidemark_crdt::check_name("table", table).map_err(|why| Error::Usage(why.to_string()))?;
    Ok(format!("/v1/tables/{table}/{call}"))
}
