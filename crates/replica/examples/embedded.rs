//! A replica inside a Rust program: no HTTP, and warm reads are function calls.
//!
//! ```sh
//! tidemark init --bucket s3://name/prefix
//! cargo run --example embedded -- s3://name/prefix /tmp/depot
//! ```
//!
//! The program is a full member of the database. Others see its writes and it sees theirs, and it
//! gathers if nobody else does.

use std::error::Error;
use std::path::Path;

use tidemark_crdt::{Batch, Change, Json, Op, RowKey};
use tidemark_replica::{Config, Outcome, Replica, RequestOptions};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [bucket, data] = &args[..] else {
        return Err("usage: embedded BUCKET_URL DATA_DIR".into());
    };

    let config = Config { name: "depot".into(), region: "sydney".into(), ..Config::default() };
    let replica = Replica::open(bucket, Path::new(data), config).await?;
    replica.ready().await;

    let result = scan_a_shipment(&replica).await;
    // Without this the others would wait `retire-after` before giving up on its log.
    replica.shutdown().await;
    result
}

async fn scan_a_shipment(replica: &Replica) -> Result<(), Box<dyn Error>> {
    let shipment = RowKey::new("shipments", "S1")?;
    let changes = [
        Change::Set { field: "status".into(), value: Json::of(&"at the depot")? },
        Change::Incr { field: "scans".into(), by: 1 },
    ];
    let batch = Batch::new(changes.map(|change| Op { row: shipment.clone(), change }).into())?;

    let if_exists = false;
    let saved =
        replica.write(batch, if_exists, &RequestOptions::default()).await.map_err(|failure| {
            match failure.outcome {
                Outcome::Refused => format!("not saved, and safe to try again: {failure}"),
                Outcome::Unknown => {
                    format!("perhaps saved, so look before trying again: {failure}")
                }
            }
        })?;

    // The session would make any other replica show the write too, here or over HTTP.
    let call = RequestOptions { session: Some(saved.session), ..RequestOptions::default() };
    let answer = replica.read(&[shipment], &call).await?;
    println!("{}", serde_json::to_string(&answer.value[0])?);
    Ok(())
}
