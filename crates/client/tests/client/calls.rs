//! Every call, with nothing going wrong.

use anyhow::Result;
use futures::TryStreamExt;
use tidemark_client::{Client, Code, Error, Json, Pull, Scan, WriteError, WriteOptions};

use crate::{FIRST, SECOND, client, scans, shipment, start};

#[tokio::test]
async fn the_first_write_of_a_client_does_not_wait_for_the_gatherer() -> Result<()> {
    let cluster = start(1).await?;
    // A busy machine can make a client give up asking for its home.
    for _ in 0..10 {
        if client(&cluster)?.write([shipment("S1").incr("scans", 1)]).await?.log != 0 {
            return Ok(());
        }
    }
    anyhow::bail!("every first write was saved in a tide");
}

#[tokio::test]
async fn every_operation_reads_back() -> Result<()> {
    let cluster = start(1).await?;
    let mut db = client(&cluster)?;
    let row = shipment("S1");
    let long_number: Json = serde_json::from_str("123456789012345678901234567890.5")?;
    db.write([row.set("status", "booked"), row.set("note", "x"), row.add("tags", "old")]).await?;
    let saved = db
        .write([
            row.set_json("customs", long_number.clone()),
            row.unset("note"),
            row.incr("grams", i64::MAX),
            row.incr("grams", i64::MAX),
            row.add("tags", "fragile"),
            row.remove("tags", "old"),
        ])
        .await?;

    let answer = db.get(&row, Pull::Recent).await?;
    assert!(answer.version.includes(saved));
    let found = answer.value.unwrap();
    assert_eq!(found.register("status")?, Some("booked".to_owned()));
    assert_eq!(found.register::<String>("note")?, None);
    assert_eq!(found.registers["customs"], long_number);
    assert_eq!(found.counters["grams"], 2 * i128::from(i64::MAX));
    assert_eq!(Vec::from_iter(&found.sets["tags"]), ["fragile"]);

    let both = db.read(&[shipment("missing"), row.clone()], Pull::None).await?;
    assert_eq!(both.value, [None, Some(found)]);
    assert_eq!(db.digest(Pull::Strong).await?.value.rows, 1);
    assert_eq!(db.status().await?["role"], "replica");

    db.write([row.delete()]).await?;
    let late = db.write_if_exists([row.incr("scans", 1)]).await;
    assert!(matches!(late, Err(WriteError::Refused(why)) if why.code() == Some(Code::NoSuchRow)));
    assert_eq!(db.get(&row, Pull::Recent).await?.value, None);
    Ok(())
}

#[tokio::test]
async fn any_text_is_an_idempotency_key() -> Result<()> {
    let cluster = start(1).await?;
    let (mut db, row) = (client(&cluster)?, shipment("S1"));
    let mut scan = async |key: &str| {
        let options = WriteOptions { key: Some(key.into()), ..WriteOptions::default() };
        db.write_with([row.incr("scans", 1)], options).await
    };
    let longest = format!(" {}", "é".repeat(127));
    let keys = ["a", " a", "a ", "\"a\"", "1042.3@x", "scans@3", &longest];
    for is_repeat in [false, true] {
        for key in keys {
            assert_eq!(scan(key).await?.replayed, is_repeat, "{key:?}");
        }
    }
    for key in ["", "a\nb", &"x".repeat(256)] {
        assert!(matches!(scan(key).await, Err(WriteError::Refused(Error::Usage(_)))), "{key:?}");
    }
    let late = scan("tidemark:1000000000.long-ago").await;
    assert!(matches!(late, Err(WriteError::KeyExpired(_))), "{late:?}");
    assert_eq!(scans(&mut db, &row).await?, 7);
    Ok(())
}

#[tokio::test]
async fn a_scan_covers_every_page_and_unusual_keys() -> Result<()> {
    let cluster = start(1).await?;
    let mut db = client(&cluster)?;
    let keys = [" ", "%2F", ".", "..", "a b&c=d", "a+b", "a/../b", "a?#", "é\n☃"];
    db.write(keys.map(|key| shipment(key).set("key", key))).await?;
    for key in keys {
        assert_eq!(db.get(&shipment(key), Pull::Recent).await?.value.unwrap().key, key);
    }

    for prefix in ["", "a", "a+", "z"] {
        let scan = Scan { prefix: prefix.into(), limit: Some(2), ..Scan::default() };
        let found: Vec<_> = db.scan("shipments", scan).map_ok(|row| row.key).try_collect().await?;
        assert_eq!(found, Vec::from_iter(keys.into_iter().filter(|key| key.starts_with(prefix))));
    }
    assert!(matches!(db.page("..", &Scan::default()).await, Err(Error::Usage(_))));
    Ok(())
}

#[tokio::test]
async fn a_token_carries_the_session_to_another_region() -> Result<()> {
    let cluster = start(2).await?;
    let mut here = Client::new([cluster.url(FIRST)])?;
    let there = Client::new([cluster.url(SECOND)])?;
    let row = shipment("S1");
    for count in 1..=5 {
        here.write([row.incr("scans", 1)]).await?;
        let answer = there.resume(here.session_token().unwrap()).get(&row, Pull::None).await?;
        assert_eq!(answer.value.unwrap().counters["scans"], count);
    }

    let forged = there.resume("forged").get(&row, Pull::None).await;
    assert_eq!(forged.unwrap_err().code(), Some(Code::Invalid));
    Ok(())
}

#[tokio::test]
async fn a_value_with_the_name_that_serde_reserves_is_an_error_and_no_panic() -> Result<()> {
    let cluster = start(1).await?;
    let (mut db, row) = (client(&cluster)?, shipment("S1"));
    // Parsing sorts the members, which puts the reserved name first.
    let text = r#"{"a":1,"$serde_json::private::RawValue":"1"}"#;
    db.write([row.set_json("stored", serde_json::from_str(text)?)]).await?;
    let read = db.get(&row, Pull::None).await?.value.unwrap();
    let value: serde_json::Value = read.register("stored")?.unwrap();
    let copied = db.write([row.incr("scans", 1), row.set("copy", value)]).await;
    assert!(matches!(copied, Err(WriteError::Refused(Error::Usage(_)))), "{copied:?}");
    db.write([row.set_json("copy", read.registers["stored"].clone())]).await?;
    let read = db.get(&row, Pull::None).await?.value.unwrap();
    assert!(read.registers["copy"].as_str() == text && read.counters.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_url_with_a_query_or_a_fragment_is_refused() {
    for url in ["http://127.0.0.1:7400/depot#1", "http://127.0.0.1:7400?pull=strong"] {
        assert!(matches!(Client::new([url]), Err(Error::Usage(_))), "{url}");
    }
}
