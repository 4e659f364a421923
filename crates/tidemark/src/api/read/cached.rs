//! The answer to a read of cached rows, which is copied together from their JSON.

use serde::Serialize;
use tidemark_crdt::RowKey;
use tidemark_http::{Problem, Response, respond};
use tidemark_replica::{Error, Pull, ReadResult, Replica, RequestOptions};

use super::{ReadMetadata, finish_reply};
use crate::api::params::Vector;

/// Room for a usual row, and for the rest of an answer.
const USUAL_SIZE: usize = 400;

/// The JSON that comes before the rows of a call, and after them.
pub struct Shape(&'static str, &'static str);

pub const ONE_ROW: Shape = Shape(r#"{"row":"#, "");
pub const MANY_ROWS: Shape = Shape(r#"{"rows":["#, "]");

/// An answer whose JSON ends after its rows, with the indexes of those that were missed.
pub struct CachedRows(Vec<u8>, ReadResult<Vec<usize>>);

impl CachedRows {
    pub fn read(
        replica: &Replica,
        keys: &[RowKey],
        options: &RequestOptions,
        Shape(before, after): Shape,
    ) -> Result<Self, Error> {
        let mut json = Vec::with_capacity((keys.len() + 1) * USUAL_SIZE);
        json.extend_from_slice(before.as_bytes());
        let answer = replica.read_cached(keys, options, &mut json)?;
        json.extend_from_slice(after.as_bytes());
        Ok(Self(json, answer))
    }

    /// The answer to an ordinary read, if that would not have to wait for anything.
    pub fn try_reply(
        replica: &Replica,
        keys: &[RowKey],
        options: &RequestOptions,
        shape: Shape,
        vector: Vector,
    ) -> Option<Response> {
        if options.pull == Pull::Strong {
            return None;
        }
        let rows = Self::read(replica, keys, options, shape).ok()?;
        let is_complete = rows.1.value.is_empty() && (!rows.1.stale || options.pull == Pull::None);
        is_complete.then(|| rows.reply(vector).ok())?
    }

    pub fn reply(self, vector: Vector) -> Result<Response, Problem> {
        #[derive(Serialize)]
        struct Rest<'a> {
            #[serde(skip_serializing_if = "<[_]>::is_empty")]
            missed: &'a [usize],
            #[serde(flatten)]
            metadata: ReadMetadata<'a>,
        }
        let Self(mut json, answer) = self;
        let rest = Rest { missed: &answer.value, metadata: ReadMetadata::of(&answer, vector) };
        // The fields of that object go on the one that has begun.
        let brace = json.len();
        serde_json::to_writer(&mut json, &rest).expect("answers are made of JSON's own types");
        json[brace] = b',';
        json.push(b'\n');
        finish_reply(answer, respond("application/json", json))
    }
}
