//! Shipments, and scans of them from every region, for the board in `examples/board`.

use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use tidemark_client::{Client, Error, RowId, WriteError};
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
pub async fn seed(replica: &Member) -> Result<()> {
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

/// Scans shipments at each of `replicas`, for ever. A region that is switched off just misses some.
pub fn run_scanners(replicas: &[Member]) -> Result<impl Future<Output = ()> + use<>> {
    let scan = async |(mut db, region): (Client, &str)| {
        loop {
            sleep(SCAN_INTERVAL).await;
            let row = shipment(rand::random_range(0..SHIPMENTS));
            db.write_if_exists([row.incr("scans", 1), row.set("region", region)]).await.ok();
        }
    };
    let scanners = replicas.iter().map(|replica| Ok((client(replica)?, replica.region.name())));
    let scanners = scanners.collect::<Result<Vec<_>>>()?;
    Ok(async move { drop(join_all(scanners.into_iter().map(scan)).await) })
}
