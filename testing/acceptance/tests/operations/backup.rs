//! The runbook's backup and restore.

use anyhow::Result;
use tidemark_client::{Client, Code, Pull, RowId};
use tidemark_lab::cluster::{Cluster, ClusterConfig};

use crate::{client, small};

fn shipment(number: usize) -> RowId {
    RowId::new("shipments", format!("S{number:04}"))
}

async fn fill(db: &mut Client) -> Result<()> {
    for batch in 0..10 {
        let book = |number| {
            let row = shipment(number);
            let route = serde_json::json!({"via": ["Zürich", null], "number": number});
            let grams = || row.incr("grams", i64::MAX);
            [row.set("route", route), grams(), grams(), row.add("tags", "fragile\n")]
        };
        db.write((batch * 200..(batch + 1) * 200).flat_map(book)).await?;
    }
    db.write((0..2000).step_by(4).map(|number| shipment(number).delete())).await?;
    Ok(())
}

async fn restore(backup: String, original: &Cluster) -> Result<Cluster> {
    let file = original.dir().join("backup.jsonl");
    std::fs::write(&file, backup)?;
    Cluster::start(ClusterConfig { import: Some(file), ..small() }).await
}

#[tokio::test]
async fn a_restored_database_has_the_same_digest_and_goes_on() -> Result<()> {
    let original = Cluster::start(small()).await?;
    let mut old = client(&original)?;
    fill(&mut old).await?;
    let before = old.digest(Pull::Strong).await?.value;
    assert_eq!(before.rows, 1500);

    let restored = restore(original.run_tool("export", &[]).await?, &original).await?;
    restored.run_tool("verify", &[]).await?;
    let mut new = client(&restored)?;
    assert_eq!(new.digest(Pull::Strong).await?.value, before);

    // Imported counters and sets take changes just as the originals do.
    for db in [&mut old, &mut new] {
        db.write([shipment(1).incr("grams", -5), shipment(1).remove("tags", "fragile\n")]).await?;
    }
    assert_eq!(new.digest(Pull::Strong).await?.value, old.digest(Pull::Strong).await?.value);

    // The restored database has another id, so old session tokens are not valid in it.
    let carried = new.resume(old.session_token().unwrap()).get(&shipment(1), Pull::Recent).await;
    assert_eq!(carried.unwrap_err().code(), Some(Code::Invalid));
    Ok(())
}

#[tokio::test]
async fn a_backup_taken_under_load_splits_no_write() -> Result<()> {
    let original = Cluster::start(small()).await?;
    let mut db = client(&original)?;
    fill(&mut db).await?;

    // Every write moves a pallet from the table's first row to its last.
    let (from, to) = (shipment(1), shipment(1999));
    let transfer = [from.incr("pallets", -1), to.incr("pallets", 1)];
    db.write(transfer.clone()).await?;
    db.get(&from, Pull::Strong).await?;
    let load = (0..16).map(|_| {
        let (mut db, transfer) = (db.clone(), transfer.clone());
        async move { while db.write(transfer.clone()).await.is_ok() {} }
    });
    let export = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        original.run_tool("export", &[]).await
    };
    let backup = tokio::select! {
        backup = export => backup?,
        _ = futures::future::join_all(load) => anyhow::bail!("the writes failed"),
    };

    let restored = restore(backup, &original).await?;
    let rows = client(&restored)?.read(&[from, to], Pull::Strong).await?.value;
    let pallets: Vec<_> = rows.into_iter().map(|row| row.unwrap().counters["pallets"]).collect();
    assert!(pallets[1] > 0 && pallets[0] == -pallets[1], "{pallets:?}");
    Ok(())
}
