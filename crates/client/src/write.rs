//! Writes, each of which is sent under one key until it has an answer.

use std::sync::{Mutex, PoisonError};

use reqwest::Method;
use serde::{Deserialize, Serialize};

use crate::client::json_body;
use crate::fleet::{Attempt, Failure, Pace, check_token};
use crate::keys::Hints;
use crate::{Client, Code, Error, Op, Pull, Saved, WriteError};

/// How to make a write.
#[derive(Clone, Debug, Default)]
pub struct WriteOptions {
    /// Refuse it with [`Code::NoSuchRow`] unless every row that it names exists. It can then never
    /// bring a deleted row back.
    pub if_exists: bool,
    /// Its idempotency key, if the client should not make one: that of a [`WriteError::Unknown`], a
    /// UUIDv7, or `BORN.NAME`, where `BORN` is the Unix second of the write's first sending.
    ///
    /// Another call may have sent the same key, so most failures are then [`WriteError::Unknown`].
    pub key: Option<String>,
    /// With [`Pull::Strong`], it first sees every write that was saved anywhere before. By default
    /// only an `if_exists` that finds no row does that, and with [`Pull::None`] no write does.
    pub pull: Pull,
}

/// What is known of the copies of one write.
#[derive(Default)]
struct Copies {
    /// The key of the last copy.
    key: Option<String>,
    /// Whether a copy may have been stored, so that the key must be used again. That is so from the
    /// start if the caller chose the key, since another call may have sent it.
    may_be_stored: bool,
    /// Whether a key has been replaced because of its time.
    was_redated: bool,
}

impl Copies {
    /// Takes in why the last copy failed. While no copy may have been stored, the next gets a new
    /// key, which can name its own replica as the home.
    fn failed(&mut self, failure: &mut Failure) {
        let code = failure.error.code();
        // Until the first answer, keys are dated by this machine's clock, which may be wrong.
        let may_be_misdated =
            matches!(code, Some(Code::KeyExpired | Code::Invalid)) && failure.hints.clock.is_some();
        if may_be_misdated && !self.may_be_stored {
            (failure.refused, failure.is_final) = (true, self.was_redated);
            self.was_redated = true;
        }
        self.may_be_stored |= !failure.refused;
    }

    fn into_error(self, cause: Error) -> WriteError {
        // A receipt says so, and holds for every copy.
        let is_settled = matches!(cause.code(), Some(Code::NoSuchRow | Code::KeyReused));
        match self.key {
            Some(key) if self.may_be_stored && !is_settled => WriteError::Unknown { key, cause },
            _ => WriteError::Refused(cause),
        }
    }
}

impl Client {
    /// Saves operations in the bucket, exactly once. They apply in order and become visible together.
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

    /// As [`Self::write`], with options.
    pub async fn write_with(
        &mut self,
        ops: impl IntoIterator<Item = Op>,
        WriteOptions { if_exists, key, pull }: WriteOptions,
    ) -> Result<Saved, WriteError> {
        #[derive(Serialize)]
        struct Write {
            ops: Vec<Op>,
            if_exists: bool,
        }
        #[derive(Deserialize)]
        struct Written {
            saved: Saved,
            session: String,
            #[serde(flatten)]
            hints: Hints,
        }
        if let Some(Err(why)) = key.as_deref().map(str::parse::<tidemark_crdt::WriteKey>) {
            return Err(WriteError::Refused(Error::Usage(why.to_string())));
        }
        let copies = Copies { may_be_stored: key.is_some(), key, ..Copies::default() };
        let session = self.session_token();
        if let Err(error) = check_token(session) {
            return Err(copies.into_error(error));
        }
        let body = json_body(&Write { ops: ops.into_iter().collect(), if_exists });
        let copies = Mutex::new(copies);
        let lock = || copies.lock().unwrap_or_else(PoisonError::into_inner);
        let keys = &self.fleet.keys;

        let attempt = |attempt| {
            let Attempt { replica, .. } = attempt;
            let mut copies = lock();
            let key = copies.key.take().filter(|_| copies.may_be_stored);
            let key = copies.key.insert(key.unwrap_or_else(|| keys.make(replica)));
            let request = attempt.request(Method::POST, "/v1/write", session);
            let request = body(request).query(&[("pull", pull)]).header("Idempotency-Key", &*key);
            async move {
                let answer = attempt.send(request).await?.json::<Written>().await;
                answer.inspect(|it| keys.learn(replica, it.hints)).map_err(|it| attempt.broken(&it))
            }
        };
        let on_failure = |replica, failure: &mut Failure| {
            keys.learn(replica, failure.hints);
            lock().failed(failure);
        };
        let pace = if pull == Pull::Strong { Pace::Slow } else { Pace::Quick };
        match self.fleet.persist_with(None, pace, attempt, on_failure).await {
            Ok((Written { saved, session, .. }, replica)) => {
                self.fleet.note_freshness(replica, false);
                self.session = Some(session);
                Ok(saved)
            }
            Err(error) => Err(std::mem::take(&mut *lock()).into_error(error)),
        }
    }
}
