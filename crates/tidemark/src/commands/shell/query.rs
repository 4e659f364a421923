//! `tidemark query` and `tables`

use anyhow::{Result, ensure};
use clap::error::ErrorKind;
use serde::Serialize;
use serde_json::json;
use tidemark_client::{Client, Event, Json, LiveQuery, Pull, Row};

use super::print;
use super::read::{print_answer, print_too_large, warn_if_stale};
use super::target::{Target, advise};
use super::write::json_or_string;
use crate::output::note;
use crate::process;

#[derive(Debug, clap::Args)]
#[command(group(clap::ArgGroup::new("totals").multiple(true)))]
pub struct Query {
    /// The table
    table: String,
    /// The index's name, as in `replica --index TABLE.NAME=...`
    index: String,
    /// The values of the index's leading fields. Each is JSON, or else taken as a string
    #[arg(value_name = "VALUE", value_parser = json_or_string, allow_negative_numbers = true)]
    equals: Vec<Json>,

    /// The lowest value of the next field
    #[arg(long, env = "TIDEMARK_FROM", value_name = "VALUE", value_parser = json_or_string)]
    #[arg(allow_hyphen_values = true)]
    from: Option<Json>,

    /// The next field must be below this
    #[arg(long, env = "TIDEMARK_TO", value_name = "VALUE", value_parser = json_or_string)]
    #[arg(allow_hyphen_values = true)]
    to: Option<Json>,

    /// Only the rows whose keys start with this
    #[arg(long, env = "TIDEMARK_PREFIX", allow_hyphen_values = true)]
    prefix: Option<String>,

    /// The `next` of the page before
    #[arg(long, env = "TIDEMARK_AFTER", value_name = "CURSOR", allow_hyphen_values = true)]
    after: Option<String>,

    /// Rows or groups in a page, up to 1000
    #[arg(long, env = "TIDEMARK_LIMIT", default_value_t = 100)]
    limit: usize,

    /// Read every page, and print one row or group on each line
    // This saves a loop over `--after`; no gain was measured. Off because an index may have millions
    // of rows. Turn it on for a small result. journal/indexes.md has the cost of a page.
    #[arg(long, env = "TIDEMARK_ALL")]
    all: bool,

    /// Print how many rows there are, and not the rows
    // A count reads no row, so its time does not grow with the result. Off because most callers want
    // the rows. Turn it on for totals. See journal/indexes.md.
    #[arg(long, env = "TIDEMARK_COUNT", group = "totals")]
    count: bool,

    /// Print how many rows there are, and the exact sums of these fields of the index
    #[arg(long, env = "TIDEMARK_SUM", value_name = "FIELD,...", value_delimiter = ',')]
    #[arg(group = "totals")]
    sum: Vec<String>,

    /// Print --count or --sum for each value of the first field that has no VALUE
    // Off because it changes the form of the answer. It saves one query for each value.
    #[arg(long, env = "TIDEMARK_GROUP", requires = "totals")]
    group: bool,

    /// Begin with the last row or group
    // Off because the index's own order is the usual one. Turn it on for the newest or the largest.
    #[arg(long, env = "TIDEMARK_REVERSE")]
    reverse: bool,

    /// Print every row as a change, and then each change to them as it happens
    // Off because it never ends. It saves repeating the query; see journal/live-queries.md.
    #[arg(long, env = "TIDEMARK_LIVE", conflicts_with_all = ["after", "all", "totals", "reverse"])]
    live: bool,

    /// How current the answer must be
    #[arg(long, env = "TIDEMARK_PULL", default_value = "recent")]
    pull: Pull,

    #[command(flatten)]
    target: Target,
}

impl Query {
    pub async fn run(self) -> Result<()> {
        let mut query = tidemark_client::Query::new(&self.table, &self.index)
            .prefix(&self.prefix.unwrap_or_default())
            .limit(self.limit);
        (query.equals, query.from, query.to) = (self.equals, self.from, self.to);
        let has_totals = self.count || !self.sum.is_empty();
        if self.all && has_totals && !self.group {
            let why = "--all cannot be used with --count or --sum, unless --group is given too\n";
            clap::Error::raw(ErrorKind::ArgumentConflict, why).exit();
        }
        let (mut client, mut pull) = (self.target.client()?, self.pull);
        check_for_text(&mut client, &query, pull).await?;
        query.after = self.after.map(Into::into);
        query.reverse = self.reverse;
        query = self.sum.iter().fold(query, |query, field| query.sum(field));
        if self.live {
            let stop = process::shutdown_signal()?;
            return tokio::select! {
                () = stop => Ok(()),
                failure = follow(&client, &query, pull) => failure,
            };
        } else if self.group {
            return print_groups(&mut client, query, pull, self.all).await;
        } else if query.sum.is_some() {
            let answer = client.sum(&query, pull).await.map_err(advise)?;
            return print_answer(&answer.value, &answer, &client);
        } else if self.count {
            let answer = client.count(&query, pull).await.map_err(advise)?;
            return print_answer(json!({"count": answer.value}), &answer, &client);
        }
        loop {
            let answer = client.query_page(&query, pull).await.map_err(advise)?;
            if !self.all {
                return print_answer(&answer.value, &answer, &client);
            }
            let page = warn_if_stale(answer);
            page.rows.iter().try_for_each(print)?;
            page.too_large.iter().try_for_each(|key| print_too_large(&self.table, key))?;
            let Some(next) = page.next else { return Ok(()) };
            (query, pull) = (query.after(&next), pull.for_later_pages());
        }
    }
}

/// Prints the rows of `query` and their changes, in the form of `tidemark watch`.
async fn follow(client: &Client, query: &tidemark_client::Query, pull: Pull) -> Result<()> {
    #[derive(Serialize)]
    struct Printed<'a> {
        table: &'a str,
        key: &'a str,
        row: Option<&'a Row>,
    }
    let table = &query.table;
    let print_row = |key: &str, row: Option<&Row>| print(&Printed { table, key, row });
    let print_all = |live: &LiveQuery| {
        live.rows().iter().try_for_each(|(key, row)| print_row(key, Some(row)))?;
        live.too_large().iter().try_for_each(|key| print_too_large(table, key))
    };
    let mut live = client.live_query(query, pull).await.map_err(advise)?;
    print_all(&live)?;
    loop {
        match live.next().await {
            Ok(Event::Change(change)) => print_row(&change.key, change.row.as_ref())?,
            Ok(Event::TooLarge(row)) => print_too_large(table, &row.key)?,
            Ok(_) => print(&json!({"reset": true})).and_then(|()| print_all(&live))?,
            Err(error) if error.is_transient() => tracing::warn!(%error, "still trying"),
            Err(error) => return Err(error.into()),
        }
    }
}

/// Prints the first page of groups, or `all` groups with one on each line.
async fn print_groups(
    client: &mut Client,
    mut query: tidemark_client::Query,
    mut pull: Pull,
    all: bool,
) -> Result<()> {
    loop {
        let answer = client.groups(&query, pull).await.map_err(advise)?;
        if !all {
            return print_answer(&answer.value, &answer, client);
        }
        let page = warn_if_stale(answer);
        page.groups.iter().try_for_each(print)?;
        let Some(next) = page.next else { return Ok(()) };
        (query, pull) = (query.after(&next), pull.for_later_pages());
    }
}

/// A shell removes quotes, so `2000` may have been meant as text. Fails if only the text is in the index,
/// and warns if both are.
async fn check_for_text(
    client: &mut Client,
    query: &tidemark_client::Query,
    pull: Pull,
) -> Result<()> {
    const LEFT_OUT: &str = "rows that have it as text are left out";
    let as_text = |value: &Json| match value.as_str().starts_with(['"', '[', '{']) {
        true => value.clone(),
        false => Json::of(&value.as_str()).expect("a string is JSON"),
    };
    let mut readings = Vec::new();
    for (at, value) in query.equals.iter().enumerate() {
        let mut given = query.clone();
        given.equals.truncate(at + 1);
        (given.from, given.to) = (None, None);
        let mut text = given.clone();
        text.equals[at] = as_text(value);
        readings.push((value, given, text, LEFT_OUT));
    }
    // Numbers sort before all strings. So a range of strings begins at the first string, and a range of
    // numbers ends there.
    let (mut given, mut text, first_string) = (query.clone(), query.clone(), Json::of(&"")?);
    if let Some(to) = query.to.as_ref().filter(|to| as_text(to) != **to) {
        text.from = Some(query.from.as_ref().map_or(first_string, as_text));
        text.to = Some(as_text(to));
        readings.push((to, given, text, LEFT_OUT));
    } else if let Some(from) = &query.from {
        // The strings that the range takes in. Arrays follow the last string.
        (given.to, text.from) = (Some(first_string.clone()), Some(first_string));
        text.to = query
            .to
            .clone()
            .filter(|to| to.as_str().starts_with('"'))
            .or(Some(Json::of(&[(); 0])?));
        readings.push((from, given, text, "all text counts as above it"));
    }

    let mut has_rows = async |query: tidemark_client::Query| {
        let page = client.query_page(&query.limit(1), pull).await.map_err(advise)?.value;
        anyhow::Ok(!page.rows.is_empty() || !page.too_large.is_empty())
    };
    for (value, given, text, effect) in readings {
        if as_text(value) != *value && has_rows(text).await? {
            let value = value.as_str();
            let advice = format!("write '\"{value}\"' for the text");
            ensure!(
                has_rows(given).await?,
                "{value} is read as JSON, and only text matches; {advice}"
            );
            note!("warning: {value} is read as JSON, and {effect}; {advice}");
        }
    }
    Ok(())
}

#[derive(Debug, clap::Args)]
pub struct Tables {
    /// How current the answer must be
    #[arg(long, env = "TIDEMARK_PULL", default_value = "recent")]
    pull: Pull,

    #[command(flatten)]
    target: Target,
}

impl Tables {
    pub async fn run(self) -> Result<()> {
        let mut client = self.target.client()?;
        let answer = client.tables(self.pull).await.map_err(advise)?;
        print_answer(json!({"tables": answer.value}), &answer, &client)
    }
}
