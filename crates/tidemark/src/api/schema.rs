//! The OpenAPI descriptions of what several calls share, and of types from the other crates.
//!
//! Those crates know nothing of HTTP, so their types are described here by placeholder types.
//! `scripts/test-web` checks a live replica's answers against the result.

#![expect(dead_code, reason = "these types are only ever described")]

use std::collections::BTreeMap;

use serde::Serialize;
use utoipa::{IntoParams, IntoResponses, ToSchema};

use tidemark_http::Problem;

/// The name of a table.
#[derive(Serialize, ToSchema)]
#[schema(pattern = "^[A-Za-z0-9_-]{1,64}$", examples("shipments"))]
pub struct Name(String);

/// The name of a field.
#[derive(Serialize, ToSchema)]
#[schema(pattern = "^[A-Za-z0-9_.:-]{1,64}$", examples("status"))]
pub struct FieldName(String);

/// A row's key: any text of 1 to 1,024 bytes.
#[derive(Serialize, ToSchema)]
#[schema(min_length = 1, max_length = 1024, examples("S1"))]
pub struct Key(String);

/// A member of a set: any text of up to 1,024 bytes.
#[derive(Serialize, ToSchema)]
#[schema(max_length = 1024, examples("fragile"))]
pub struct Member(String);

/// A token for all that this client has written and read. Send it as `Tidemark-Session`.
#[derive(ToSchema)]
pub struct Session(String);

/// A row. Its three kinds of field have separate names.
#[derive(ToSchema)]
pub struct Row {
    table: Name,
    key: Key,
    /// Any JSON. Of two concurrent writes, the later wins.
    registers: BTreeMap<String, serde_json::Value>,
    /// Exact sums, of up to 128 bits.
    counters: BTreeMap<String, i128>,
    /// Sorted members. An add wins over a concurrent remove.
    sets: BTreeMap<String, Vec<Member>>,
    /// The ranks of the registers that have one. Absent if there are none.
    #[schema(required = false)]
    ranks: BTreeMap<String, i64>,
}

/// One change to one row.
#[derive(Serialize, ToSchema)]
#[serde(tag = "op", rename_all = "lowercase", deny_unknown_fields)]
pub enum Op {
    /// Gives a register a value of up to 65,536 bytes as compact JSON.
    Set {
        table: Name,
        key: Key,
        field: FieldName,
        value: serde_json::Value,
        /// The highest rank wins, in any order of arrival. A `set` without one, and an `unset`, replace
        /// every value that they have seen.
        #[schema(nullable = false)]
        rank: Option<i64>,
    },
    /// Removes a register's value.
    Unset { table: Name, key: Key, field: FieldName },
    /// Adds to a counter.
    Incr { table: Name, key: Key, field: FieldName, by: i64 },
    /// Removes a counter. The write needs `if`, with a test other than `not_deleted_since`.
    #[serde(rename = "unset_counter")]
    UnsetCounter { table: Name, key: Key, field: FieldName },
    /// Puts a member in a set.
    Add { table: Name, key: Key, field: FieldName, member: Member },
    /// Takes a member out of a set.
    Remove { table: Name, key: Key, field: FieldName, member: Member },
    /// Deletes the row, and overrules every concurrent change to it.
    Delete { table: Name, key: Key },
    /// Sets the register `_expires` to this many seconds after the write's own time.
    Expire {
        table: Name,
        key: Key,
        #[schema(maximum = 10_000_000_000u64)]
        after_s: u64,
    },
}

/// One test of one row.
#[derive(Serialize, ToSchema)]
#[serde(untagged, deny_unknown_fields)]
pub enum Condition {
    /// Whether the row exists.
    Row { table: Name, key: Key, exists: bool },
    /// Whether a register has a value.
    Register { table: Name, key: Key, register: FieldName, exists: bool },
    /// A register has this value. Numbers compare by value, and the order of an object's members
    /// makes no difference.
    Equals { table: Name, key: Key, register: FieldName, equals: serde_json::Value },
    /// A register is a number, and is this or more, by exact value.
    RegisterAtLeast { table: Name, key: Key, register: FieldName, at_least: f64 },
    /// A register is a number, and is this or less, by exact value.
    RegisterAtMost { table: Name, key: Key, register: FieldName, at_most: f64 },
    /// A counter is this or more. An absent one is 0, but the test is false if the row has a register
    /// of that name instead.
    AtLeast { table: Name, key: Key, counter: FieldName, at_least: i128 },
    /// A counter is this or less. An absent one is 0, but the test is false if the row has a register
    /// of that name instead.
    AtMost { table: Name, key: Key, counter: FieldName, at_most: i128 },
    /// Whether a set has a member.
    Member { table: Name, key: Key, set: FieldName, member: Member, exists: bool },
    /// Nothing has been written to the row since a read, which is no older than `keep`.
    Unchanged { table: Name, key: Key, unchanged_since: Since },
    /// The row has not been deleted since a read.
    NotDeleted { table: Name, key: Key, not_deleted_since: Since },
}

/// The `version` of a read. Its `tide` alone will do if the read was strong.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum Since {
    Version(Version),
    Tide(u64),
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum IfExists {
    All(bool),
    /// 1 to 1,000 rows.
    Rows(Vec<RequiredRow>),
}

/// A row that must exist.
#[derive(Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RequiredRow {
    table: Name,
    key: Key,
}

/// The segment that holds a write.
#[derive(ToSchema)]
pub struct Position {
    log: u32,
    seq: u64,
}

/// Which writes an answer includes. What a read returns depends on this and on nothing else.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum Version {
    /// Includes a write exactly when `log < next_log`, and either the log is not listed or
    /// `seq <= logs[log]`. Log 0, in which keyed writes may be saved, is listed at the tide.
    Full { tide: u64, next_log: u32, logs: BTreeMap<String, u64> },
    /// The vector of that tide, plus this replica's own newer segments.
    Short { tide: u64, plus: BTreeMap<String, u64> },
}

/// What both replicas and compactors report. Each adds details of its own.
#[derive(ToSchema)]
pub struct Status {
    #[schema(examples("replica", "compactor"))]
    role: String,
    /// Whether this process is the one that joins segments into tides.
    gathering: bool,
    /// The newest tide that this process has.
    tide: u64,
    /// The last object that this process found lost or damaged, if that was within 15 minutes.
    #[schema(inline)]
    alarm: Option<Alarm>,
    /// A replica's secondary indexes.
    #[schema(inline, required = false)]
    indexes: Vec<Index>,
}

#[derive(ToSchema)]
struct Index {
    table: String,
    name: String,
    fields: Vec<String>,
    #[schema(pattern = "^(waiting|building|ready)$")]
    state: String,
    /// The share of the build that is done, from 0 to 1.
    progress: f64,
    /// The size of the index's files.
    bytes: u64,
    runs: u64,
    /// How many builds this process has begun.
    builds: u64,
    /// Why the index was last discarded, until it is ready again.
    problem: Option<String>,
}

#[derive(ToSchema)]
struct Alarm {
    object: String,
    reason: String,
    age_ms: u64,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
pub struct TablePath {
    #[param(inline)]
    table: Name,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
pub struct KeyPath {
    /// Percent-encoded. Some clients remove `.` and `..` from paths; `POST /v1/read` takes any key.
    #[param(inline)]
    key: Key,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct SessionHeader {
    /// The `session` of this client's latest answer, from any replica. Several tokens with dots
    /// between them cover all that any of them has seen.
    #[param(rename = "Tidemark-Session", nullable = false)]
    session: Option<String>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct KeyHeader {
    /// Makes the write take effect once, however often and wherever it is sent: any string of 1 to
    /// 255 bytes. It is remembered for the database's `remember`, and may count as new after that.
    ///
    /// The prefix `tidemark:` is reserved for dated keys, which never count twice. It is followed
    /// by the Unix second of first sending, a dot, and up to 128 visible ASCII characters but `@`.
    #[param(rename = "Idempotency-Key", nullable = false, min_length = 1, max_length = 255)]
    key: Option<String>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Timeout {
    /// How long the call may take.
    #[param(default = 5000, minimum = 1, maximum = 3_600_000)]
    timeout_ms: Option<u32>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Freshness {
    /// `recent`, the default, pulls first unless that was done within a second, and answers with
    /// `stale: true` if it cannot. `strong` sees every write saved anywhere before the read began,
    /// or fails. `none` answers from what is here.
    #[param(inline)]
    pull: Option<Pull>,
    /// `short` names the version by its tide, instead of listing every replica's log.
    #[param(inline)]
    vector: Option<Vector>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WriteFreshness {
    /// With `strong`, the write first sees every write that was saved anywhere before it arrived.
    /// With `recent`, the default, only a condition or a keyed `if_exists` that fails on a missing
    /// row does that, and then looks again. With `none`, no write does.
    #[param(inline)]
    pull: Option<Pull>,
}

#[derive(ToSchema)]
#[schema(rename_all = "lowercase")]
enum Pull {
    Recent,
    Strong,
    None,
}

#[derive(ToSchema)]
#[schema(rename_all = "lowercase")]
enum Vector {
    Full,
    Short,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Prefix {
    /// Only rows whose keys start with this.
    #[param(max_length = 1024)]
    prefix: Option<String>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// Only rows whose keys sort after this: the `next` of the page before.
    #[param(max_length = 1024)]
    after: Option<String>,
    /// Only rows whose keys sort before this. In reverse, it is the `next` of the page before.
    #[param(max_length = 1024)]
    before: Option<String>,
    /// Begin with the last row.
    #[param(default = false)]
    reverse: Option<bool>,
    /// The most rows to return.
    #[param(default = 100, minimum = 1, maximum = 1000)]
    limit: Option<u32>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FieldPaging {
    /// The row to read.
    #[param(inline)]
    key: Key,
    /// Only what comes after this: the `next` of the page before.
    #[param(
        pattern = "^((registers|counters)/[A-Za-z0-9_.:-]{1,64}$|sets/[A-Za-z0-9_.:-]{1,64}/)"
    )]
    after: Option<String>,
    /// The most registers, counters and set members to return.
    #[param(default = 1000, minimum = 1, maximum = 10_000)]
    limit: Option<u32>,
}

#[derive(IntoResponses)]
pub enum Failures {
    /// `invalid`: malformed input, or a session token of another database
    #[response(status = 400, content_type = "application/problem+json")]
    Invalid(Problem),
    /// `unauthenticated`
    #[response(status = 401, content_type = "application/problem+json")]
    Unauthenticated(Problem),
    /// `forbidden`: the token's role is too low, or the call goes beyond its tables or its prefix
    #[response(status = 403, content_type = "application/problem+json")]
    Forbidden(Problem),
    /// `not_found`: no such path, or a call for replicas was sent to a compactor
    #[response(status = 404, content_type = "application/problem+json")]
    NotFound(Problem),
    /// `too_large`
    #[response(status = 413, content_type = "application/problem+json")]
    TooLarge(Problem),
    /// `overloaded`: try again after `Retry-After` seconds
    #[response(status = 429, content_type = "application/problem+json")]
    Overloaded(Problem),
    /// `bucket_unreachable`, `not_ready`, `behind_session`, `unavailable` or `corrupt`: try
    /// another replica. `contended`: send the conditional write again
    #[response(status = 503, content_type = "application/problem+json")]
    Unavailable(Problem),
    /// `timeout`
    #[response(status = 504, content_type = "application/problem+json")]
    Timeout(Problem),
}
