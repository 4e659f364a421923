//! Session tokens that no replica gave out.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde_json::json;

use crate::client::Client;
use crate::{SECOND, start};

/// `token` with the segment `seq` in place of its own, and a checksum that fits.
fn with_segment(token: &str, seq: u64) -> String {
    type Fields = ([u8; 16], u64, Option<(u32, u64)>, [u8; 4]);
    let bytes = URL_SAFE_NO_PAD.decode(token).unwrap();
    let (ids, tide, segment, tag): Fields = postcard::from_bytes(&bytes).unwrap();
    let fields = (ids, tide, segment.map(|(log, _)| (log, seq)), tag);
    let mut bytes = postcard::to_stdvec(&fields).unwrap();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    URL_SAFE_NO_PAD.encode(bytes)
}

/// The last write arrives before the first, so it wins only if it has seen that.
#[tokio::test]
async fn a_write_whose_token_names_a_future_segment_has_seen_all_that_this_has() {
    let set = |value| json!({"op": "set", "table": "t", "key": "k", "field": "v", "value": value});
    let (cluster, client) = start(2, &[]).await;
    let other = Client::of(&cluster, SECOND);
    let advance = async || client.write(&[crate::set("filler", 1)]).await.ok();
    let start = advance().await;
    let future = start["saved"]["seq"].as_u64().unwrap() + 20;
    let token = with_segment(start["session"].as_str().unwrap(), future);
    let (forger, last) = (client.with("Tidemark-Session", &token), json!({"ops": [set("last")]}));
    let mut waiting = forger.begin_post("/v1/write?timeout_ms=60000", last).await;

    let first = other.write(&[set("first")]).await.ok();
    client.after(&first).write(&[crate::set("filler", 1)]).await.ok();
    while advance().await["saved"]["seq"].as_u64() < Some(future) {}
    waiting.send("}").await;
    waiting.answer().await.ok();

    for replica in [&client, &other] {
        let read = replica.get("/v1/tables/t/rows/k?pull=strong&timeout_ms=60000").await.ok();
        assert_eq!(read["row"]["registers"]["v"], "last");
    }
}
