//! Ranks through `import`, `set`, `load`, `changes`, `revert`, `restore` and a backup.

use serde_json::json;
use tidemark_client::Pull;

use super::{DB, Database, file, row};

#[tokio::test(flavor = "multi_thread")]
async fn ranks_come_back_from_every_copy() {
    let ranked = |key: &str, value, rank| {
        (key.to_owned(), json!({"registers": {"at": value}, "ranks": {"at": rank}}))
    };
    let plain = ("c".to_owned(), json!({"registers": {"at": 0}}));
    let mut db =
        Database::start("--history 1h", [ranked("a", 0, 5), ranked("b", 0, -5), plain]).await;
    let good = db.export();
    assert!(good.contains(r#""sets":{},"ranks":{"at":-5}}"#), "{good}");

    db.operator.succeeds(&db.load(), &file([ranked("a", 1, 4), ranked("c", 0, 4)]));
    db.operator.succeeds(&format!("set t b at 2 --rank -4 {}", db.target), "");
    let rows = db.client.read(&["a", "b", "c"].map(row), Pull::Strong).await.unwrap().value;
    let shown = rows.iter().flatten().map(|it| (it.registers["at"].as_str(), it.ranks["at"]));
    assert_eq!(Vec::from_iter(shown), [("0", 5), ("2", -4), ("0", 4)]);
    let changes = db.operator.succeeds(&format!("changes {DB} --from good"), "");
    assert!(changes.contains(r#""key":"b","set":{"at":2},"ranks":{"at":-4}}"#), "{changes}");
    assert!(!changes.contains(r#""key":"a""#), "{changes}");

    db.operator.succeeds(&db.revert("--apply"), "");
    assert_eq!(db.export(), good);

    db.operator.succeeds(&format!("export {DB} --to backup"), "");
    db.operator.succeeds("init --bucket s3://lab/imported", "");
    db.operator.succeeds("import --bucket s3://lab/imported backup", "");
    db.operator.succeeds(&format!("restore {DB} --at good --into s3://lab/restored"), "");
    for copy in ["imported", "restored"] {
        assert_eq!(db.operator.succeeds(&format!("export --bucket s3://lab/{copy}"), ""), good);
    }
}
