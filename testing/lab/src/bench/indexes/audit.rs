//! Once the writes have stopped: that queries miss no row, and that every client reads the same.

use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::{Value, json};

use super::queries::{Api, INDEXES, any_prefix, place, rows_of};
use crate::bench::check::row::Row;
use crate::bench::measure::rounded;
use crate::bench::workload::shipments::{PORTS, Shipments};
use crate::cluster::Cluster;

/// This many ranges of 10,000 keys are compared.
const RANGES: usize = 20;
/// In each, at most this many of the changed rows are looked for in the second index.
const LOOKUPS_PER_RANGE: usize = 100;
/// Prints what `tidemark query --all` does.
const PYTHON_QUERY: &str = "import dataclasses, json, sys, tidemark
url, port, prefix = sys.argv[1:]
for row in tidemark.Client(url).query('shipments', 'by_dest', [port], prefix=prefix, page_size=100):
    print(json.dumps({it.name: getattr(row, it.name) for it in dataclasses.fields(row)}))";

/// Compares queries with filtered scans, in some ranges of keys.
pub async fn against_scans(api: &Api, shipments: &Shipments) -> Result<Value> {
    api.get("/v1/tables?pull=strong&timeout_ms=60000").await?;
    let (random, [(_, by_dest), (_, by_customer)]) =
        (&mut SmallRng::seed_from_u64(!shipments.seed), INDEXES);
    let (mut compared, mut changed) = (0, 0);
    for _ in 0..RANGES {
        let prefix = any_prefix(shipments, 4, random);
        let mut rows = scan(api, &prefix).await?;
        let is_changed = |row: &&Value| {
            Row::parse(&row.to_string())
                .is_ok_and(|(id, row)| shipments.preloaded(&id) != Some(row))
        };
        let changed_rows: Vec<_> = rows.iter().filter(is_changed).collect();
        (compared, changed) = (compared + rows.len(), changed + changed_rows.len());
        for &row in changed_rows.iter().take(LOOKUPS_PER_RANGE) {
            let Some([customer, eta, key]) = place(row, by_customer) else { continue };
            let query = json!({
                "table": "shipments", "index": "by_customer", "equals": [customer, eta], "prefix": key,
            });
            ensure!(api.all_rows(query).await?.contains(row), "by_customer lacks {row}");
        }
        rows.retain(|row| place(row, by_dest).is_some());
        rows.sort_by(|a, b| place(a, by_dest).cmp(&place(b, by_dest)));
        let mut query = json!({"table": "shipments", "index": "by_dest", "prefix": prefix});
        ensure!(api.all_rows(query.clone()).await? == rows, "{query} differs from a scan");
        query["count"] = true.into();
        ensure!(api.query(&query).await?.0["count"] == rows.len(), "{query} differs from a scan");
    }
    Ok(json!({"rows": compared, "changed_rows": changed}))
}

async fn scan(api: &Api, prefix: &str) -> Result<Vec<Value>> {
    let (mut rows, mut after) = (Vec::new(), String::new());
    loop {
        let target = format!("/v1/tables/shipments/rows?limit=1000&prefix={prefix}&after={after}");
        let page = api.get(&target).await?;
        rows.extend_from_slice(rows_of(&page));
        let Some(next) = page["next"].as_str() else { return Ok(rows) };
        after = next.into();
    }
}

/// Reads one long result over HTTP, by the shell, which uses the Rust client, and by the Python
/// client if this runs in the repository and `httptools` is installed. A time includes the
/// client's start and its output.
pub async fn through_each_client(
    cluster: &Cluster,
    api: &Api,
    shipments: &Shipments,
) -> Result<Value> {
    let (port, prefix) =
        (PORTS[0], any_prefix(shipments, 6, &mut SmallRng::seed_from_u64(shipments.seed)));
    let query =
        json!({"table": "shipments", "index": "by_dest", "equals": [port], "prefix": prefix});
    let began = Instant::now();
    let expected = api.all_rows(query).await?;
    let pages = expected.len().div_ceil(100).max(1);
    let ms_a_page = |began: Instant| rounded(1e3 * began.elapsed().as_secs_f64() / pages as f64);
    let mut figures = json!({"pages": pages, "http": ms_a_page(began)});

    let mut shell = cluster.command("query");
    shell.args(["shipments", "by_dest", port, "--all", "--prefix", &prefix, "--url", &api.url]);
    let (mut python, source) = (Command::new("python3"), Path::new("clients/python/src"));
    python.args(["-B", "-c", PYTHON_QUERY, &api.url, port, &prefix]).env("PYTHONPATH", source);
    let import = Command::new("python3").args(["-c", "import httptools"]).output();
    let has_python = source.exists() && import.is_ok_and(|it| it.status.success());
    for (name, command) in
        [("shell", shell)].into_iter().chain(has_python.then_some(("python", python)))
    {
        let began = Instant::now();
        let output = tokio::process::Command::from(command).output().await?;
        figures[name] = ms_a_page(began).into();
        ensure!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr));
        let rows = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        ensure!(rows.collect::<Result<Vec<Value>, _>>()? == expected, "{name} read other rows");
    }
    Ok(figures)
}
