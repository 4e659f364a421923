//! An open-loop load of queries, each of whose pages is checked against its own query.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::bench::measure::rounded;
use crate::bench::workload::shipments::{CUSTOMERS, PORTS, STATUSES, Shipments};

/// Each index's name and fields. The first has few distinct values, and the second very many.
pub const INDEXES: [(&str, [&str; 2]); 2] =
    [("by_dest", ["dest", "status"]), ("by_customer", ["customer", "eta"])];

/// One replica's HTTP API.
#[derive(Clone)]
pub struct Api {
    pub url: String,
    http: reqwest::Client,
}

impl Api {
    pub fn new(url: String) -> Result<Self> {
        Ok(Self { url, http: reqwest::Client::builder().no_proxy().build()? })
    }

    pub async fn get(&self, target: &str) -> Result<Value> {
        Ok(send(self.http.get(format!("{}{target}", self.url))).await?.0)
    }

    /// The checked answer to `query`, and when its last byte came.
    pub async fn query(&self, query: &Value) -> Result<(Value, Instant)> {
        let request = self.http.post(format!("{}/v1/query", self.url)).json(query);
        let (answer, answered) = send(request).await?;
        check_page(query, &answer).with_context(|| format!("a wrong answer to {query}"))?;
        Ok((answer, answered))
    }

    /// The rows of all pages of `query`.
    pub async fn all_rows(&self, mut query: Value) -> Result<Vec<Value>> {
        let mut rows = Vec::new();
        loop {
            let (mut page, _) = self.query(&query).await?;
            rows.extend_from_slice(rows_of(&page));
            query["after"] = page["next"].take();
            if query["after"].is_null() {
                return Ok(rows);
            }
        }
    }
}

async fn send(request: reqwest::RequestBuilder) -> Result<(Value, Instant)> {
    let response = request.send().await?;
    let (outcome, body) = (response.error_for_status_ref().map(drop), response.text().await?);
    let answered = Instant::now();
    outcome.with_context(|| body.clone())?;
    Ok((serde_json::from_str(&body)?, answered))
}

pub fn rows_of(page: &Value) -> &[Value] {
    page["rows"].as_array().map_or(&[], Vec::as_slice)
}

/// Where `row` sorts in an index on `fields`, if it is in it. All indexed values here are strings.
pub fn place<'a>(row: &'a Value, [first, second]: [&str; 2]) -> Option<[&'a str; 3]> {
    let registers = &row["registers"];
    Some([registers[first].as_str()?, registers[second].as_str()?, row["key"].as_str()?])
}

/// Checks that the rows match and ascend, and that the page is full if another follows.
fn check_page(query: &Value, page: &Value) -> Result<()> {
    let (_, fields) =
        INDEXES.into_iter().find(|(name, _)| query["index"] == *name).context("no index")?;
    let text = |name: &str| query[name].as_str();
    let equals: Vec<_> =
        query["equals"].as_array().into_iter().flatten().filter_map(Value::as_str).collect();
    let mut previous = None;
    for row in rows_of(page) {
        let place = place(row, fields).with_context(|| format!("{row} lacks a field"))?;
        let matches = place.starts_with(&equals)
            && text("from").is_none_or(|from| place[equals.len()] >= from)
            && text("prefix").is_none_or(|prefix| place[2].starts_with(prefix));
        ensure!(matches && previous.replace(place) < Some(place), "{row} does not belong there");
    }
    ensure!(page["next"].is_null() || rows_of(page).len() == 100, "a page is not full");
    Ok(())
}

/// Sends `rate` queries a second until `end`. Returns the latencies of each kind, from when each
/// query was due.
pub async fn offer(api: &Api, shipments: &Shipments, rate: u32, end: Instant) -> Result<Value> {
    let random = &mut SmallRng::seed_from_u64(shipments.seed);
    let (mut due, mut calls) = (Instant::now(), JoinSet::new());
    while due < end {
        sleep_until(due).await;
        calls.spawn(timed(
            api.clone(),
            any_query(shipments, random),
            random.random_range(1..=2),
            due,
        ));
        due += Duration::from_secs_f64(random.sample::<f64, _>(Exp1) / f64::from(rate));
    }
    let mut latencies = BTreeMap::<_, Vec<_>>::new();
    for call in calls.join_all().await {
        call?.into_iter().for_each(|(kind, ms)| latencies.entry(kind).or_default().push(ms));
    }
    Ok(latencies.into_iter().map(|(kind, all)| (kind, quantiles(all))).collect())
}

/// Reads up to this many `pages`. Short pages are timed apart, so that they flatter no figure.
async fn timed(
    api: Api,
    mut query: Value,
    pages: u32,
    mut due: Instant,
) -> Result<Vec<(&'static str, f64)>> {
    let mut latencies = Vec::new();
    for _ in 0..pages {
        let (mut answer, answered) = match api.query(&query).await {
            Err(error) if error.is::<reqwest::Error>() => (Value::Null, Instant::now()),
            checked => checked?,
        };
        let kind = match rows_of(&answer).len() {
            _ if answer.is_null() => "failed",
            _ if answer["count"].is_u64() => "count",
            100 => "page_of_100",
            _ => "shorter_page",
        };
        latencies.push((kind, 1e3 * (answered - due).as_secs_f64()));
        (query["after"], due) = (answer["next"].take(), Instant::now());
        if query["after"].is_null() {
            break;
        }
    }
    Ok(latencies)
}

/// A few ports and customers get most queries. Bounds and prefixes make most pages new ones.
fn any_query(shipments: &Shipments, random: &mut SmallRng) -> Value {
    let mut popular = |count: u64| {
        random.sample(Zipf::new(count as f64, 1.0).expect("the count is positive")) as usize - 1
    };
    let (port, status) =
        (PORTS[popular(PORTS.len() as u64)], STATUSES[popular(STATUSES.len() as u64)]);
    let customer = format!("C{:06}", popular(CUSTOMERS));
    let from = format!("2027-{:02}-{:02}", random.random_range(1..9), random.random_range(1..29));
    let prefix = any_prefix(shipments, 5, random);
    let mut query = match random.random_range(0..10) {
        0 => json!({"index": "by_dest", "equals": [port, status]}),
        1..4 => json!({"index": "by_dest", "equals": [port, status], "prefix": prefix}),
        4 => json!({"index": "by_dest", "equals": [port], "count": true}),
        _ => json!({"index": "by_customer", "equals": [customer], "from": from}),
    };
    query["table"] = "shipments".into();
    query
}

/// A preloaded key without its last `digits`.
pub fn any_prefix(shipments: &Shipments, digits: usize, random: &mut SmallRng) -> String {
    let key = Shipments::id(random.random_range(0..shipments.rows)).key;
    key[..key.len() - digits].into()
}

pub fn quantiles(mut values: Vec<f64>) -> Value {
    values.sort_by(f64::total_cmp);
    let at = |percent: usize| {
        values.get(values.len() * percent / 100).or(values.last()).copied().map(rounded)
    };
    json!({"n": values.len(), "p50": at(50), "p99": at(99), "max": at(100)})
}
