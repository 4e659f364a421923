//! Mirrors, in a second store that only the variables `TIDEMARK_PLACE_LONDON_…` lead to.

use std::process::Stdio;

use tidemark_bucket::{ObjectKey, Prefix};
use tidemark_lab::cluster::Node;

use crate::{COMPACTOR, Operator, rows};

const SET: &str = "places set us-east=s3://lab/db london=s3://lab/db";
const ENDPOINT: &str = "TIDEMARK_PLACE_LONDON_AWS_ENDPOINT_URL";
const IN_LONDON: Node = Node::Replica(1);

/// Two stores. The database has the same URL in both, so a lost variable leads to the home.
struct Stores {
    home: Operator,
    london: Operator,
}

impl Stores {
    /// The home has a database with [`rows`], and London's store is empty.
    async fn start() -> Self {
        let (home, london) = tokio::join!(Operator::start(), Operator::start());
        home.succeeds("init --bucket s3://lab/db --snapshot-every 1s", "");
        home.succeeds("import --bucket s3://lab/db -", &rows());
        Self { home, london }
    }

    fn endpoint(&self) -> String {
        self.london.cluster.url(Node::Store)
    }

    /// All that `line` prints, as an `Err` if it fails.
    fn run(&self, line: &str) -> Result<String, String> {
        let mut command = self.home.command(line);
        let output = command.env(ENDPOINT, self.endpoint()).stdin(Stdio::null()).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    /// The sum of the metric `name` at `node`, over the series that have `label`.
    async fn metric(&self, node: Node, name: &str, label: &str) -> f64 {
        let url = self.home.cluster.url(node) + "/metrics";
        let text = reqwest::get(url).await.unwrap().text().await.unwrap();
        let series = text.lines().filter(|line| line.starts_with(name) && line.contains(label));
        series.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }

    /// Reads rows in London, each of which must be right, until `holds`.
    async fn read_until(&self, what: &str, holds: impl AsyncFn() -> bool) {
        let url = self.home.cluster.url(IN_LONDON);
        for row in (0..1200).map(|number| number * 7919 % 20_000) {
            let answer = reqwest::get(format!("{url}/v1/tables/t/rows/{row:05}")).await.unwrap();
            let text = answer.text().await.unwrap();
            assert!(text.contains(&format!(r#""n":{row}}}"#)), "{text}");
            if holds().await {
                return;
            }
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        panic!("it never happened that {what}");
    }
}

#[track_caller]
fn assert_has(text: String, part: &str) {
    assert!(text.contains(part), "{part:?} is not in: {text}");
}

#[tokio::test]
async fn a_bad_place_is_refused_and_changes_nothing() {
    let stores = Stores::start().await;
    stores.run("init --bucket s3://lab/other").unwrap();
    stores.run("init --bucket s3://lab/outer/inner").unwrap();
    stores.run("places set a=s3://lab/other b=s3://lab/its-mirror").unwrap();
    let manifest = async || stores.home.bucket().get(ObjectKey::Manifest).await.unwrap();
    let before = manifest().await;
    for (place, why) in [
        ("paris=s3://lab/other", "belongs to another database"),
        ("paris=s3://lab/its-mirror", "belongs to another database"),
        ("paris=s3://lab/db/snapshots", "lies inside us-east="),
        ("paris=s3://lab", "lies inside paris="),
        ("paris=s3://lab/other/a/b", "lies inside s3://lab/other,"),
        ("paris=s3://lab/outer", "it has the object \"inner/"),
        ("paris=s3://lab/%64b", "the same bucket as us-east"),
        ("paris=https://paris.invalid/db", "must look like s3://"),
        ("Paris=s3://lab/paris", "lower-case"),
        ("s3://lab/paris", "london=s3://name/prefix"),
    ] {
        assert_has(stores.run(&format!("{SET} {place}")).unwrap_err(), why);
    }
    let without_home = "places set --bucket s3://lab/db london=s3://lab/db";
    assert_has(stores.run(without_home).unwrap_err(), "must include the home");
    assert_has(stores.run("places set london=s3://lab/db").unwrap_err(), "tidemark init");
    assert_eq!(stores.london.bucket().get(ObjectKey::Manifest).await.unwrap(), None);
    stores.london.cluster.kill(Node::Store).await.unwrap();
    assert_has(stores.run(SET).unwrap_err(), "TIDEMARK_PLACE_LONDON_");
    assert_eq!(manifest().await, before);
}

#[tokio::test]
async fn commands_find_the_home_through_a_mirror_and_check_and_mend_both() {
    let stores = Stores::start().await;
    assert_has(stores.run(SET).unwrap(), "london=s3://lab/db was added");
    let status = stores.run("status --bucket london=s3://lab/db").unwrap();
    assert!(status.ends_with("but not of its home, us-east.\n"), "{status}");
    assert_has(stores.run("init --bucket london=s3://lab/db").unwrap_err(), "already a database");
    stores.run("init --bucket s3://lab/other").unwrap();
    let mixed = "status --bucket london=s3://lab/db,s3://lab/other";
    assert_has(stores.run(mixed).unwrap_err(), "different databases");

    let home = stores.home.bucket();
    let manifest = home.manifest().await.unwrap().value;
    let (file, mirror) = (manifest.files().next().unwrap(), stores.london.bucket());
    let zeros = vec![0; file.size() as usize];
    mirror.for_database(manifest.database).put(file.key(), zeros.into()).await.unwrap();
    assert_has(stores.run("verify --bucket s3://lab/db").unwrap(), "fails its checksums");
    assert_has(stores.run("repair --bucket s3://lab/db --accept-loss").unwrap(), "copied again");

    home.delete(&file.name.keys()).await.unwrap();
    assert_has(stores.run("verify --bucket s3://lab/db").unwrap_err(), "-twin is missing");
    assert!(stores.run("export --bucket s3://lab/db").unwrap().starts_with(&rows()));
    assert_has(stores.run("repair --bucket s3://lab/db --accept-loss").unwrap(), "Lost: nothing");
    stores.london.cluster.kill(Node::Store).await.unwrap();
    let both = "--bucket london=s3://lab/db,s3://lab/db,az://has-no-account/db";
    assert_has(stores.run(&format!("verify {both}")).unwrap(), "The database is intact");
    assert_has(stores.run(&format!("status {both}")).unwrap(), "mirror, SILENT");
    assert_has(stores.run("places set us-east=s3://lab/db").unwrap(), "was removed");
}

#[tokio::test]
async fn running_servers_use_a_new_mirror_and_outlive_it() {
    let stores = Stores::start().await;
    let endpoint = stores.endpoint();
    for node in [COMPACTOR, IN_LONDON] {
        let no_cache = [("TIDEMARK_MEMORY", "1KiB"), ("TIDEMARK_DISK", "0")];
        stores.home.spawn(node, &[(ENDPOINT, &endpoint), no_cache[0], no_cache[1]]);
        stores.home.cluster.wait_ready(node).await.unwrap();
    }
    stores.run(SET).unwrap();
    let in_london = async |name| stores.metric(IN_LONDON, name, r#"place="london""#).await;
    let is_read = async || in_london("tidemark_store_bytes_total").await > 20_000.0;
    stores.read_until("London reads its mirror", is_read).await;

    let database = stores.home.bucket().database().await.unwrap();
    let mirror = stores.london.bucket().for_database(database);
    let files = async || mirror.list(Prefix::Snapshots, usize::MAX).await.unwrap();
    let keys = files().await.into_iter().map(|it| it.key).chain([ObjectKey::Manifest]);
    mirror.delete(&Vec::from_iter(keys)).await.unwrap();
    stores.read_until("the mirror is filled again", async || !files().await.is_empty()).await;

    stores.london.cluster.kill(Node::Store).await.unwrap();
    let is_silent = async || in_london("tidemark_place_silent").await == 1.0;
    stores.read_until("the mirror counts as silent", is_silent).await;
    stores
        .read_until("a read falls back", async || {
            in_london("tidemark_place_fallbacks_total").await > 0.0
        })
        .await;
    assert_eq!(stores.metric(IN_LONDON, "tidemark_corrupt_objects_total", "").await, 0.0);
}

#[tokio::test]
async fn a_compactor_whose_mirror_leads_to_the_home_or_to_another_database_writes_nothing_there() {
    let (stores, other) = tokio::join!(Stores::start(), Operator::start());
    other.succeeds("init --bucket s3://lab/db", "");
    stores.run(SET).unwrap();
    for (wrong, why) in [(&stores.home, "leads to the home"), (&other, "of another database")] {
        stores.home.spawn(COMPACTOR, &[(ENDPOINT, &wrong.cluster.url(Node::Store))]);
        crate::wait_until(why, || stores.home.cluster.log(COMPACTOR).contains(why));
        stores.home.cluster.terminate(COMPACTOR).await.unwrap();
        assert_eq!(wrong.bucket().stored_databases().await.unwrap().len(), 1);
        assert_has(wrong.succeeds("verify --bucket s3://lab/db", ""), "The database is intact");
    }
}
