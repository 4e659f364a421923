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

/// Nothing shows what such a write has seen. It must not be taken to have seen the later delete.
#[tokio::test]
async fn a_write_whose_token_cannot_be_confirmed_is_refused_until_a_tide_has_its_segment() {
    let (cluster, client) = start(2, &[]).await;
    let other = Client::of(&cluster, SECOND);
    let advance = async || client.write(&[crate::set("filler", 1)]).await.ok();
    let start = advance().await;
    let future = start["saved"]["seq"].as_u64().unwrap() + 20;
    let token = with_segment(start["session"].as_str().unwrap(), future);
    let (forger, late) = (client.with("Tidemark-Session", &token), crate::set("k", "late"));
    let mut waiting = forger.begin_post("/v1/write?timeout_ms=60000", json!({"ops": [late]})).await;

    let deleted = other.write(&[json!({"op": "delete", "table": "t", "key": "k"})]).await.ok();
    client.after(&deleted).write(&[crate::set("filler", 1)]).await.ok();
    while advance().await["saved"]["seq"].as_u64() < Some(future) {}
    waiting.send("}").await;
    waiting.answer().await.refused(503, "behind_session");

    for replica in [&other, &client] {
        let read = replica.get("/v1/tables/t/rows/k?pull=strong&timeout_ms=60000").await.ok();
        assert!(read["row"].is_null());
    }
    forger.write(&[crate::set("k", "again")]).await.ok();
}
