//! A row past 64 MiB.

use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use tidemark_client::{Client, Code, Error, Event, Options, Pull, Scan};

use crate::{FIRST, shipment, start};

#[tokio::test]
async fn a_large_row_is_named_by_scans_and_watches_and_read_in_pages() -> Result<()> {
    let cluster = start(1).await?;
    let minute = Duration::from_secs(60);
    let options = Options { timeout: minute, retry_for: 2 * minute, ..Options::default() };
    let mut db = Client::with_options([cluster.url(FIRST)], options.clone())?;
    let ([first, large, last], value) = (["!", "..", "z"].map(shipment), "v".repeat(65_000));
    for write in 0..18 {
        db.write((0..60).map(|n| large.set(&format!("f{write}-{n}"), &*value))).await?;
    }
    let mut watch = db.watch("shipments", ".").await?;
    db.write([&first, &large, &last].map(|row| row.incr("n", 1))).await?;
    assert!(matches!(watch.next().await?, Event::TooLarge(row) if row.key == ".."));

    assert_eq!(db.get(&large, Pull::None).await.unwrap_err().code(), Some(Code::TooLarge));
    let mut new_session = Client::with_options([cluster.url(FIRST)], options)?;
    assert!(new_session.get(&large, Pull::None).await.is_err());
    assert!(new_session.session_token().is_some(), "the error shows that the row exists");
    let rows: Vec<_> = db.scan("shipments", Scan::default()).collect().await;
    assert!(matches!(&rows[..], [Ok(_), Err(Error::RowTooLarge { key }), Ok(_)] if key == ".."));

    let (mut after, mut fields) = (None, 0);
    loop {
        let page = db.fields(&large, after.as_deref(), 1000, Pull::None).await?.value;
        fields += page.row.map_or(0, |row| row.registers.len() + row.counters.len());
        let Some(next) = page.next else { break };
        after = Some(next);
    }
    assert_eq!(fields, 18 * 60 + 1);
    Ok(())
}
