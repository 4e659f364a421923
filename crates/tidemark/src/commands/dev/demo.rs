//! Shipments, and scans of them from every region, for the board in `examples/board`.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tidemark_client::{Client, Error, RowId, WriteError};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::fleet::Member;

/// What the board needs of each replica. Its README says how to serve it from that origin.
pub const REPLICA_FLAGS: [&str; 2] =
    ["--index=shipments.by_depot=depot,status", "--allow-origin=http://localhost:7410"];

const SHIPMENTS: usize = 36;
const DEPOTS: [&str; 3] = ["JFK", "LHR", "SYD"];
const CARGO: [&str; 5] = ["cellos", "vaccines", "turbine blades", "coffee", "bicycles"];
const SCAN_INTERVAL: Duration = Duration::from_millis(700);

fn shipment(number: usize) -> RowId {
    RowId::new("shipments", format!("HF-{}", 2001 + number))
}

fn client(replica: &Member) -> Result<Client> {
    Ok(Client::new([format!("http://{}", replica.addr)])?)
}

/// Books the shipments that do not exist, so that claims survive a restart.
async fn seed(replica: &Member) -> Result<()> {
    let db = client(replica)?;
    let book = async |number| {
        let row = shipment(number);
        let ops = [
            row.set("depot", DEPOTS[number % DEPOTS.len()]),
            row.set("cargo", CARGO[number % CARGO.len()]),
            row.set("status", "open"),
        ];
        match db.clone().write_if([row.is_missing()], ops).await {
            Ok(_) | Err(WriteError::Refused(Error::ConditionFailed { .. })) => Ok(()),
            Err(error) => Err(error),
        }
    };
    try_join_all((0..SHIPMENTS).map(book)).await?;
    Ok(())
}

/// Books the shipments, and starts a scanner at each of `replicas`. They stop when the set is dropped.
pub async fn start(replicas: &[Member]) -> Result<JoinSet<()>> {
    seed(&replicas[0]).await?;
    let mut scanners = JoinSet::new();
    for replica in replicas {
        scanners.spawn(run_scanner(client(replica)?, replica.region.name()));
    }
    Ok(scanners)
}

/// A region that is switched off just misses its scans.
async fn run_scanner(mut db: Client, region: &str) {
    loop {
        sleep(SCAN_INTERVAL).await;
        let row = shipment(rand::random_range(0..SHIPMENTS));
        db.write_if_exists([row.incr("scans", 1), row.set("region", region)]).await.ok();
    }
}
