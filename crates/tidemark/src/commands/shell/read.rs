//! `tidemark get`, `scan` and `watch`

use anyhow::{Result, anyhow};
use serde::Serialize;
use tidemark_client::{
    Answer, Client, Code, Error, Event, Pull, Row, RowId, Version, WatchOptions,
};
use tidemark_crdt::limits;

use super::target::{Target, advise};
use super::{RowArgs, print};
use crate::output::note;
use crate::process;

#[derive(Debug, clap::Args)]
pub struct Get {
    #[command(flatten)]
    row: RowArgs,

    /// Read a row of any size in pages, and print one page of it on each line
    // This reads rows over 64 MiB: one of 1,057 MiB took 9 s and 265 pages. Off because the pages
    // may be of different versions. Turn it on when a read says that the row is too large. See
    // journal/large-rows.md.
    #[arg(long, env = "TIDEMARK_PAGES")]
    pages: bool,

    /// How current the answer must be
    #[arg(long, env = "TIDEMARK_PULL", default_value = "recent")]
    pull: Pull,

    #[command(flatten)]
    target: Target,
}

impl Get {
    pub async fn run(self) -> Result<()> {
        #[derive(Serialize)]
        struct Found<'a> {
            row: &'a Option<Row>,
        }
        let mut client = self.target.client()?;
        if self.pages {
            return print_pages(&mut client, &self.row.id(), self.pull).await;
        }
        let answer = client.get(&self.row.id(), self.pull).await;
        let answer = answer.map_err(|error| match error.code() {
            Some(Code::TooLarge) => anyhow!("the row is too large to be read whole; add --pages"),
            _ => advise(error),
        })?;
        print_answer(Found { row: &answer.value }, &answer, &client)
    }
}

async fn print_pages(client: &mut Client, row: &RowId, pull: Pull) -> Result<()> {
    let mut after = None;
    loop {
        let page = client.fields(row, after.as_deref(), limits::ELEMENTS, pull).await;
        let page = warn_if_stale(page.map_err(advise)?);
        page.row.iter().try_for_each(print)?;
        let Some(next) = page.next else { return Ok(()) };
        after = Some(next);
    }
}

/// The value of `page`, for output that has no place for the mark `stale`.
pub(super) fn warn_if_stale<T>(page: Answer<T>) -> T {
    if page.stale {
        note!("warning: this page is stale, and may lack the last {} ms of changes", page.age_ms);
    }
    page.value
}

/// What is printed in place of a row that must be read in pages.
pub(super) fn print_too_large(table: &str, key: &str) -> Result<()> {
    print(&serde_json::json!({"table": table, "key": key, "too_large": true}))
}

#[derive(Debug, clap::Args)]
pub struct Scan {
    #[command(flatten)]
    rows: Rows,

    /// Only keys after this one, such as the `next` of the page before
    #[arg(long, env = "TIDEMARK_AFTER", value_name = "KEY", allow_hyphen_values = true)]
    after: Option<String>,

    /// Only keys before this one. With --reverse, the `next` of the page before
    #[arg(long, env = "TIDEMARK_BEFORE", value_name = "KEY", allow_hyphen_values = true)]
    before: Option<String>,

    /// Begin with the last key
    // This changes the order; there is no gain to measure. Off because keys ascend everywhere else.
    // Turn it on for the newest rows, if keys have a time. See journal/indexes.md.
    #[arg(long, env = "TIDEMARK_REVERSE")]
    reverse: bool,

    /// Rows in a page, up to 1000
    #[arg(long, env = "TIDEMARK_LIMIT", default_value_t = 100)]
    limit: usize,

    /// Read every page, and print one row on each line
    // This saves a loop over `--after`; no gain was measured. Off because a table may have millions
    // of rows, and the pages may be of different versions. Turn it on to list a small table or
    // prefix. No journal entry is about it; journal/scans.md has the cost of a page.
    #[arg(long, env = "TIDEMARK_ALL")]
    all: bool,

    /// How current the answer must be
    #[arg(long, env = "TIDEMARK_PULL", default_value = "recent")]
    pull: Pull,

    #[command(flatten)]
    target: Target,
}

impl Scan {
    pub async fn run(self) -> Result<()> {
        let Self { rows: Rows { table, prefix }, after, before, reverse, limit, all, pull, target } =
            self;
        let mut scan = tidemark_client::Scan {
            prefix: prefix.unwrap_or_default(),
            after,
            before,
            reverse,
            limit: Some(limit),
            pull,
        };
        let mut client = target.client()?;
        if !all {
            let answer = client.page(&table, &scan).await.map_err(advise)?;
            return print_answer(&answer.value, &answer, &client);
        }
        loop {
            let mut page = warn_if_stale(client.page(&table, &scan).await.map_err(advise)?);
            let next = page.next.take();
            for row in scan.rows_of(page) {
                match row {
                    Err(Error::RowTooLarge { key }) => print_too_large(&table, &key)?,
                    row => print(&row.map_err(advise)?)?,
                }
            }
            let Some(next) = next else { return Ok(()) };
            scan = scan.continued(next);
        }
    }
}

#[derive(Debug, clap::Args)]
pub struct Watch {
    #[command(flatten)]
    rows: Rows,

    /// Print the keys of the changed rows and not the rows, which the replica then need not read
    // Reading rows took 70% of a replica's serving thread in the `watch` benchmark, and this reads
    // none. The gain itself was not measured. Off because most callers want the rows, and the
    // replica's own writes then show only with their tide. Turn it on to invalidate a cache. See
    // journal/answer-memory.md.
    #[arg(long, env = "TIDEMARK_KEYS_ONLY")]
    keys_only: bool,

    /// Only the keys in share I of N disjoint ones, for I from 0
    #[arg(long, env = "TIDEMARK_SHARD", value_name = "I/N", value_parser = shard)]
    shard: Option<(u32, u32)>,

    /// Go on after the change that was printed with this `bookmark`
    #[arg(long, env = "TIDEMARK_BOOKMARK")]
    bookmark: Option<String>,

    #[command(flatten)]
    target: Target,
}

impl Watch {
    pub async fn run(self) -> Result<()> {
        let stop = process::shutdown_signal()?;
        tokio::select! {
            () = stop => Ok(()),
            failure = self.follow() => failure,
        }
    }

    async fn follow(self) -> Result<()> {
        let (table, prefix) = (self.rows.table, self.rows.prefix.unwrap_or_default());
        let client = self.target.client()?;
        let Self { keys_only, shard, bookmark, .. } = self;
        let options = WatchOptions { prefix: prefix.clone(), bookmark, keys_only, shard };
        let mut watch = client.watch_with(&table, options).await.map_err(advise)?;
        tracing::info!(table, prefix, "watching");
        loop {
            match watch.next().await {
                Ok(Event::Change(change)) => print_change(change, &client, watch.bookmark())?,
                Ok(Event::Key(change)) => print_change(change, &client, watch.bookmark())?,
                Ok(Event::TooLarge(row)) => print_too_large(&row.table, &row.key)?,
                Ok(Event::Reset) => print(&serde_json::json!({"reset": true}))?,
                Err(error) if error.is_transient() => tracing::warn!(%error, "still trying"),
                Err(error) => return Err(error.into()),
            }
        }
    }
}

#[derive(Debug, clap::Args)]
struct Rows {
    /// The table
    table: String,
    /// Only the rows whose keys start with this
    #[arg(allow_negative_numbers = true)]
    prefix: Option<String>,
}

fn shard(text: &str) -> Result<(u32, u32), &'static str> {
    let parse = |(index, count): (&str, &str)| index.parse().ok().zip(count.parse().ok());
    text.split_once('/').and_then(parse).ok_or("a shard looks like 0/8")
}

fn print_change(change: impl Serialize, client: &Client, bookmark: Option<&str>) -> Result<()> {
    #[derive(Serialize)]
    struct Printed<'a, C> {
        #[serde(flatten)]
        change: C,
        session: Option<String>,
        bookmark: Option<&'a str>,
    }
    print(&Printed { change, session: client.session_token(), bookmark })
}

pub(super) fn print_answer<T>(
    found: impl Serialize,
    answer: &Answer<T>,
    client: &Client,
) -> Result<()> {
    #[derive(Serialize)]
    struct Printed<'a, F> {
        #[serde(flatten)]
        found: F,
        version: &'a Version,
        stale: bool,
        age_ms: u64,
        session: Option<String>,
    }
    let &Answer { ref version, stale, age_ms, .. } = answer;
    print(&Printed { found, version, stale, age_ms, session: client.session_token() })
}
