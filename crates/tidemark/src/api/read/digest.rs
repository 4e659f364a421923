//! The digest of every row.

use serde::Serialize;
use tidemark_http::{Problem, Response, json};
use tidemark_replica::RequestKind;
use utoipa::ToSchema;

use super::{ReadMetadata, reply};
use crate::api::guarded::Guarded;
use crate::api::input::Input;
use crate::api::schema;

/// A fingerprint of the database.
#[derive(Serialize, ToSchema)]
struct DigestAnswer<'a> {
    /// A hash of every row as reads return it, and of nothing else.
    digest: &'a str,
    /// How many rows there are.
    rows: u64,
    #[serde(flatten)]
    metadata: ReadMetadata<'a>,
}

/// Hash every row
///
/// Replicas at the same version give the same digest. It reads the whole database, so it needs the
/// role `admin`, and a large database needs a large `timeout_ms`.
#[utoipa::path(
    get,
    path = "/v1/digest",
    tag = "operations",
    params(schema::SessionHeader, schema::Freshness, schema::Timeout),
    responses((status = 200, description = "The digest", body = DigestAnswer), schema::Failures),
)]
pub async fn digest(replica: Guarded<'_>, input: &Input<'_>) -> Result<Response, Problem> {
    let (replica, params) = (replica.for_everything()?, input.params()?);
    let options = input.admit(replica, RequestKind::ColdRead, &params).await?;
    let answer = replica.digest(&options).await?;
    reply(replica, answer, params.vector, |all, metadata| {
        json(&DigestAnswer { digest: &all.digest, rows: all.rows, metadata })
    })
    .await
}
