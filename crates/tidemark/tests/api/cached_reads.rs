//! What makes warm reads cheap: `cached_only`, and leaving out a vector that the client has.

use serde_json::{Value, json};

use crate::{eventually, set, start};

#[tokio::test]
async fn a_read_of_cached_rows_lists_those_that_are_cold_or_large() {
    let (_cluster, client) = start(1, &[]).await;
    let rows = [set("warm", 1), set("cold", 2), set("large", "x".repeat(50_000))];
    let client = client.after(&client.write(&rows).await.ok());
    let warm = client.get("/v1/tables/t/rows/warm").await.ok();
    client.get("/v1/tables/t/rows/large").await.ok();

    let rows = ["cold", "warm", "large", "warm"].map(|key| json!({"table": "t", "key": key}));
    let body = json!({"rows": rows, "cached_only": true}).to_string();
    let answer = client.post("/v1/read", &body).await.ok();
    assert_eq!(answer["rows"], json!([null, warm["row"], null, warm["row"]]));
    assert_eq!(answer["missed"], json!([0, 2]));
    client.post("/v1/read?pull=strong", &body).await.problem(400, "invalid");

    let all = client.post("/v1/read", json!({"rows": rows}).to_string()).await.ok();
    assert!(all["rows"].as_array().unwrap().iter().all(Value::is_object));
    assert!(all.get("missed").is_none());
}

#[tokio::test]
async fn a_vector_is_left_out_only_for_a_client_that_has_it() {
    const ROW: &str = "/v1/tables/t/rows/k";
    let (_cluster, client) = start(1, &[]).await;
    let knowing = async |id: &str| client.with("Tidemark-Known-Vector", id).get(ROW).await;
    let mut old_id = String::new();
    eventually("three reads had one version", async || {
        let first = knowing("0").await.ok()["version"].take();
        old_id = first["id"].as_str().unwrap().into();
        let full = client.get(ROW).await.ok()["version"].take();
        let short = knowing(&old_id).await.ok()["version"].take();
        let (tide, next_log, logs) = (&first["tide"], &first["next_log"], &first["logs"]);
        if short["tide"] == *tide {
            assert_eq!(full, json!({"tide": tide, "next_log": next_log, "logs": logs}));
            assert_eq!(short, json!({"tide": tide, "plus": {}, "id": old_id}));
        }
        short["tide"] == *tide
    })
    .await;

    client.write(&[set("k", 1)]).await.ok();
    client.get(&format!("{ROW}?pull=strong")).await.ok();
    let later = knowing(&old_id).await.ok()["version"].take();
    assert!(later["id"] != old_id.as_str() && later["logs"].is_object(), "{later}");
    knowing("not an id").await.problem(400, "invalid");
}
