//! Idempotent writes: each is retried under one key until it has an answer.

use std::sync::{Mutex, PoisonError};

use reqwest::Method;
use serde::{Deserialize, Serialize};
use tidemark_api::IfExists;
use tidemark_crdt::WriteKey;
use tokio::time::Instant;

use crate::client::json_body;
use crate::fleet::{Access, Attempt, ExpectedLatency, Failure, check_token};
use crate::keys::{CallStart, Hints};
use crate::{Client, Code, Condition, Error, Op, Pull, RowId, Saved, WriteError};

/// How to make a write.
#[derive(Clone, Debug, Default)]
pub struct WriteOptions {
    /// Refuse the write with [`Code::NoSuchRow`] unless every row that it names exists. It can then
    /// never bring a deleted row back.
    // The gain is that a deleted row stays deleted, which has no figure. Off because such a write
    // cannot create a row, and a miss waits as a strong read does: 559 ms in place of 114 near the
    // bucket. Turn it on to update a row that someone else may delete. See journal/keyed-writes.md.
    pub if_exists: bool,
    /// As [`Self::if_exists`], and in its place, for only these rows.
    pub if_rows_exist: Option<Vec<RowId>>,
    /// Refuse the write with [`Error::ConditionFailed`] unless these 1 to 16 conditions hold. See
    /// [`Client::write_if`].
    pub only_if: Option<Vec<Condition>>,
    /// The write's idempotency key, if the client should not make one: a message's id or any other
    /// text of 1 to 255 bytes without control characters, or the key of a [`WriteError::Unknown`].
    ///
    /// Another call may have sent the same key, so most failures are then [`WriteError::Unknown`].
    pub key: Option<String>,
    /// With [`Pull::Strong`], the write first sees every write that was saved anywhere before. By
    /// default only an `if_exists` that finds no row does that, and with [`Pull::None`] no write
    /// does. If a row is deleted meanwhile, the write is refused with [`Code::RowDeleted`].
    pub pull: Pull,
}

/// What is known of the attempts of one write.
#[derive(Default)]
struct Attempts {
    start: CallStart,
    /// The key of the last attempt.
    key: Option<String>,
    /// When that attempt began.
    began: Option<Instant>,
    /// Whether an attempt may have been stored, so that the key must be used again. That is so from
    /// the start if the caller chose the key, since another call may have sent it.
    may_be_stored: bool,
    /// Whether a key has been replaced because of its time.
    was_redated: bool,
    /// Whether an attempt of this very call was not refused.
    is_in_doubt: bool,
    /// Whether that was so for the last attempt.
    is_last_in_doubt: bool,
}

impl Attempts {
    /// Records why the last attempt failed. While no attempt may have been stored, the next gets a
    /// new key of the same date, which can name its own replica as the home.
    fn on_failure(&mut self, failure: &mut Failure) {
        let code = failure.error.code();
        self.may_be_stored |= failure.may_be_repeat;
        // Until the first answer, keys are dated by this machine's clock, which may be wrong.
        let may_be_misdated =
            matches!(code, Some(Code::KeyExpired | Code::Invalid)) && failure.hints.clock.is_some();
        if may_be_misdated && !self.may_be_stored {
            (failure.refused, failure.is_final) = (true, self.was_redated);
            self.was_redated = true;
            self.start.forget_date();
        }
        self.may_be_stored |= !failure.refused;
        self.is_in_doubt |= !failure.refused;
        self.is_last_in_doubt = !failure.refused;
        failure.needs_retry = self.is_in_doubt || may_be_misdated && !self.may_be_stored;
    }

    fn into_error(self, cause: Error) -> WriteError {
        let is_decided = cause.code().is_some_and(Code::is_from_receipt) && !self.is_last_in_doubt;
        match self.key.filter(|_| self.may_be_stored && !is_decided) {
            Some(_) if cause.code() == Some(Code::KeyExpired) => WriteError::KeyExpired(cause),
            Some(key) => WriteError::Unknown { key, cause },
            None => WriteError::Refused(cause),
        }
    }
}

impl Client {
    /// Saves operations in the bucket, exactly once. They apply in order and become visible
    /// together.
    ///
    /// Dropping the future leaves the write's outcome unknown.
    pub async fn write(&mut self, ops: impl IntoIterator<Item = Op>) -> Result<Saved, WriteError> {
        self.write_with(ops, WriteOptions::default()).await
    }

    /// As [`Self::write`], with [`WriteOptions::if_exists`].
    pub async fn write_if_exists(
        &mut self,
        ops: impl IntoIterator<Item = Op>,
    ) -> Result<Saved, WriteError> {
        self.write_with(ops, WriteOptions { if_exists: true, ..WriteOptions::default() }).await
    }

    /// As [`Self::write`], but only if all `conditions` hold. Otherwise the write is refused with
    /// [`Error::ConditionFailed`].
    ///
    /// Such writes are linearizable across regions, as long as no unconditional write changes what
    /// they test or change. One may test and change 16 rows in all.
    pub async fn write_if(
        &mut self,
        conditions: impl IntoIterator<Item = Condition>,
        ops: impl IntoIterator<Item = Op>,
    ) -> Result<Saved, WriteError> {
        let only_if = Some(conditions.into_iter().collect());
        self.write_with(ops, WriteOptions { only_if, ..WriteOptions::default() }).await
    }

    /// As [`Self::write`], with options.
    pub async fn write_with(
        &mut self,
        ops: impl IntoIterator<Item = Op>,
        WriteOptions { if_exists, if_rows_exist, only_if, key, pull }: WriteOptions,
    ) -> Result<Saved, WriteError> {
        #[derive(Serialize)]
        struct Write {
            ops: Vec<Op>,
            if_exists: IfExists<RowId>,
            #[serde(rename = "if", skip_serializing_if = "Option::is_none")]
            only_if: Option<Vec<Condition>>,
        }
        #[derive(Deserialize)]
        struct Written {
            saved: Saved,
            session: String,
            #[serde(default)]
            replayed: bool,
            #[serde(flatten)]
            hints: Hints,
        }
        key.as_deref().map_or(Ok(()), check_key).map_err(WriteError::Refused)?;
        let ops: Vec<_> = ops.into_iter().collect();
        ops.iter().try_for_each(Op::check).map_err(WriteError::Refused)?;
        only_if.iter().flatten().try_for_each(Condition::check).map_err(WriteError::Refused)?;
        let attempts = Attempts { may_be_stored: key.is_some(), key, ..Attempts::default() };
        let sent = self.session_token();
        let sent = sent.as_deref();
        if let Err(error) = check_token(sent) {
            return Err(attempts.into_error(error));
        }
        let if_exists = if_rows_exist.map_or(IfExists::All(if_exists), IfExists::Rows);
        let is_conditional = only_if.is_some();
        let body = json_body(&Write { ops, if_exists, only_if });
        let fleet = self.fleet.for_writes();
        let attempts = Mutex::new(attempts);
        let lock = || attempts.lock().unwrap_or_else(PoisonError::into_inner);
        let keys = &fleet.keys;

        let attempt = |attempt| {
            let Attempt { replica, .. } = attempt;
            let mut attempts = lock();
            let began = *attempts.began.insert(Instant::now());
            let key = attempts.key.take().filter(|_| attempts.may_be_stored);
            let home = Some(replica).filter(|_| !is_conditional);
            let key = key.unwrap_or_else(|| keys.make(&mut attempts.start, home));
            let key = attempts.key.insert(key);
            let request = attempt.request(Method::POST, "/v1/write", sent);
            let request = body(request).query(&[("pull", pull)]);
            let request = request.header("Idempotency-Key", key_header(key));
            async move {
                let answer = attempt.send(request).await?.json::<Written>().await;
                answer
                    .inspect(|it| keys.record_hints(replica, it.hints, began))
                    .map_err(|it| attempt.broken(&it))
            }
        };
        let on_failure = |replica, failure: &mut Failure| {
            keys.record_hints(replica, failure.hints, lock().began.unwrap_or_else(Instant::now));
            self.note_failure(sent, failure);
            lock().on_failure(failure);
        };
        let is_slow = pull == Pull::Strong || is_conditional;
        let expected = if is_slow { ExpectedLatency::Slow } else { ExpectedLatency::Quick };
        let rounds = fleet.begin(None, Access::Write, expected);
        match fleet.retry_keyed(rounds, || !lock().may_be_stored, attempt, on_failure).await {
            Ok((Written { saved, session, replayed, .. }, replica)) => {
                fleet.record_freshness(replica, false);
                self.session.advance(sent, &session);
                Ok(Saved { replayed, ..saved })
            }
            Err(error) => Err(std::mem::take(&mut *lock()).into_error(error)),
        }
    }
}

fn check_key(key: &str) -> Result<(), Error> {
    if key.bytes().any(|byte| byte.is_ascii_control()) {
        return Err(Error::Usage("an idempotency key must not have control characters".into()));
    }
    key.parse::<WriteKey>().map(drop).map_err(|why| Error::Usage(why.to_string()))
}

/// HTTP drops the spaces around a header's value, and a replica drops one pair of quotes.
fn key_header(key: &str) -> Vec<u8> {
    let needs_quotes = key.starts_with([' ', '"']) || key.ends_with(' ');
    if needs_quotes { format!("\"{key}\"").into() } else { key.into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_deleted_refuses_every_attempt_and_is_not_retried() {
        let (replica, detail) = Default::default();
        let cause = Error::Answered { replica, code: Code::RowDeleted, detail };
        assert!(!cause.is_transient());
        let attempts =
            Attempts { key: Some("k".into()), may_be_stored: true, ..Attempts::default() };
        assert!(matches!(attempts.into_error(cause), WriteError::Refused(_)));
    }
}
