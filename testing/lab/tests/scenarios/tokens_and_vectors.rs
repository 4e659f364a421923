//! The two things that name a version besides the full vector: tokens and short vectors.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use reqwest::Client;
use serde::Deserialize;
use serde_json::{Value, json};
use tidemark_lab::cluster::Node;
use tidemark_lab::torture::api::{Pull, Query, Row, RowId, Version};
use tidemark_lab::torture::{TestRun, short_intervals, start_mixed};

use crate::bad_input::expect_rejection;
use crate::run_scenario;

/// Both databases are young, so the token's tide and log would make sense in either.
#[tokio::test]
async fn a_token_of_another_database_is_rejected() -> Result<()> {
    run_scenario("foreign-token", 1, async |test| {
        let http = Client::builder().no_proxy().build()?;
        let op = RowId::new("shipments", "S1").set("status", "booked");
        let write = |url| http.post(format!("{url}/v1/write")).json(&json!({ "ops": [op] }));

        let other = start_mixed(short_intervals()).await?;
        let answer: Value = write(other.url(Node::Replica(0))).send().await?.json().await?;
        let token = answer["session"].as_str().context("the other database gave no token")?;

        let url = test.cluster.url(Node::Replica(0));
        let foreign = write(url.clone()).header("Tidemark-Session", token);
        expect_rejection(test, "a write with a foreign token", foreign, true).await?;
        for path in ["digest", "tables/t/rows/k?pull=none", "tables/t/rows", "tables/t/watch"] {
            let foreign = http.get(format!("{url}/v1/{path}")).header("Tidemark-Session", token);
            expect_rejection(test, &format!("{path} with a foreign token"), foreign, false).await?;
        }
        ensure!(test.converge_since(test.now()).await?.rows == 0, "the write has made a row");
        Ok(())
    })
    .await
}

#[derive(Debug, Deserialize)]
struct ShortAnswer {
    row: Option<Row>,
    version: ShortVersion,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct ShortVersion {
    tide: u64,
    plus: BTreeMap<u64, u64>,
}

/// Replica 0 saves nothing here, so its full vectors tell what each tide has of the writer's log.
#[tokio::test]
async fn a_short_vector_names_exactly_the_writes_that_the_read_shows() -> Result<()> {
    const WRITER: usize = 1;
    run_scenario("short-vector", 2, async |test| {
        let (http, row) = (Client::builder().no_proxy().build()?, RowId::new("tally", "T1"));
        let url = test.cluster.url(Node::Replica(WRITER));
        let (mut slots, mut answers, mut tides) = (Vec::new(), Vec::new(), BTreeMap::new());
        let write_and_read = async {
            let mut session = test.session();
            for _ in 0..25 {
                slots.push(session.write(WRITER, [row.incr("writes", 1)]).await.saved()?);
                let read = http.get(format!("{url}/v1/tables/tally/rows/T1?vector=short"));
                let read = read.header("Tidemark-Session", session.token().unwrap_or_default());
                answers.push(read.send().await?.json::<ShortAnswer>().await?);
                // Sometimes the write has been gathered by the next read, and `plus` is empty.
                session.read(WRITER, Query::Get(row.clone()), Pull::Strong).await?;
                let read = http.get(format!("{url}/v1/tables/tally/rows/T1?vector=short"));
                answers.push(read.send().await?.json::<ShortAnswer>().await?);
            }
            anyhow::Ok(())
        };
        note_tides_during(test, &row, &mut tides, write_and_read).await?;

        let mut judged = 0;
        for ShortAnswer { row, version } in answers {
            let Some(mut full) = tides.get(&version.tide).cloned() else { continue };
            full.logs.extend(&version.plus);
            let named = slots.iter().filter(|&&slot| full.includes(slot)).count();
            let shown = row.map_or(0, |row| row.counters["writes"]);
            ensure!(shown == named as i128, "{shown} writes are shown at {version:?}, or {full:?}");
            judged += 1;
        }
        ensure!(judged >= 10, "only {judged} reads were at a tide that replica 0 showed too");
        Ok(())
    })
    .await
}

/// Keeps reading at replica 0 until `work` is done, and notes the vector of each tide that it
/// shows.
async fn note_tides_during(
    test: &TestRun<'_>,
    row: &RowId,
    tides: &mut BTreeMap<u64, Version>,
    work: impl Future<Output = Result<()>>,
) -> Result<()> {
    let note = async {
        loop {
            let version = test.session().get(0, row).await?.version;
            tides.insert(version.tide, version);
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        done = work => done,
        failed = note => failed,
    }
}
