//! Values and options.

use anyhow::Result;
use tidemark_client::{Client, Error, Json, Options, Pull, Query, WriteError};

use crate::{client, shipment, start};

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
async fn a_query_with_a_float_that_would_become_null_is_not_sent() -> Result<()> {
    let cluster = start(1).await?;
    let (mut db, all) = (client(&cluster)?, || Query::new("shipments", "by_weight"));
    for query in [all().equals(f64::NAN), all().from(f64::INFINITY), all().to(f32::NAN).limit(1)] {
        let counted = db.count(&query, Pull::None).await;
        assert!(matches!(counted, Err(Error::Usage(why)) if why.contains("JSON cannot hold")));
        assert!(query.check().is_err());
    }
    Ok(())
}

#[tokio::test]
async fn the_bearer_token_does_not_show_in_logs() -> Result<()> {
    let options = Options { token: Some("secret".into()), ..Options::default() };
    let db = Client::with_options(["http://127.0.0.1:7400"], options)?;
    assert!(!format!("{db:?}").contains("secret"));
    Ok(())
}

#[tokio::test]
async fn a_long_decimal_keeps_its_digits() -> Result<()> {
    let cluster = start(1).await?;
    let (mut db, row) = (client(&cluster)?, shipment("S1"));
    let number: Json = serde_json::from_str("123456789012345678901234567890.5")?;
    db.write([row.set_json("customs", number.clone())]).await?;
    assert_eq!(db.get(&row, Pull::None).await?.value.unwrap().registers["customs"], number);
    Ok(())
}
