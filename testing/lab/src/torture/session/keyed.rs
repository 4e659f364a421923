//! Writes with an idempotency key. However many attempts one has, it is recorded as one call, so
//! the checks demand that it takes effect once.

use std::time::{Duration, Instant, SystemTime};

use rand::RngExt;
use rand::rngs::StdRng;
use reqwest::{Method, RequestBuilder};
use tokio::time::sleep;

use super::{CallFailure, Session, WriteBody, parse, send};
use crate::torture::api::{Outcome, Write};
use crate::torture::history::{Call, Exchange};

/// Longer than any injected fault.
const RESEND_TIMEOUT: Duration = Duration::from_secs(90);
const MAX_DUPLICATE_DELAY_MS: u64 = 30_000;
/// The refusals that are final for a key, so that none of its attempts may ever take effect.
const FROM_RECEIPT: [&str; 2] = ["no_such_row", "row_deleted"];

impl Session {
    /// Sends `write` to `replica`, and then to any replicas until it has an answer. Sometimes one
    /// more attempt is sent, at once or long afterwards, and its answer is ignored.
    pub async fn write_keyed(&mut self, replica: usize, write: Write, rng: &mut StdRng) -> Outcome {
        let created = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let home = self.homes.remove(&replica).filter(|_| rng.random_bool(0.8));
        let home = home.map(|log| format!("@{log}")).unwrap_or_default();
        let key = format!("tidemark:{created}.{:x}{home}", rng.random::<u64>());
        let (replicas, sent) = (self.recorder.replicas.len(), self.recorder.now());
        if rng.random_bool(0.3) {
            let duplicate = self.attempt(rng.random_range(0..replicas), &write, &key);
            let max_delay_ms = if rng.random() { 100 } else { MAX_DUPLICATE_DELAY_MS };
            let delay = Duration::from_millis(rng.random_range(0..max_delay_ms));
            tokio::spawn(async move {
                sleep(delay).await;
                send(duplicate).await.ok();
            });
        }

        let (mut replica, began) = (replica, Instant::now());
        let outcome = loop {
            match send(self.attempt(replica, &write, &key)).await {
                Ok(body) => {
                    break parse(&body).map_or_else(Outcome::Unknown, |body: WriteBody| {
                        self.token = Some(body.session);
                        self.homes.extend(body.home.map(|log| (replica, log)));
                        Outcome::Saved(body.saved)
                    });
                }
                Err(CallFailure { failure, .. })
                    if FROM_RECEIPT.contains(&failure.code.as_str()) =>
                {
                    break Outcome::Refused(failure);
                }
                Err(CallFailure { failure, .. }) => {
                    let is_final = failure.status.is_some_and(|status| status < 429);
                    if is_final || began.elapsed() > RESEND_TIMEOUT {
                        break Outcome::Unknown(failure);
                    }
                }
            }
            sleep(Duration::from_millis(50)).await;
            replica = rng.random_range(0..replicas);
        };
        let call = self.call(replica, sent, Exchange::Write(write, outcome.clone()));
        self.recorder.history().calls.push(Call { is_keyed: true, ..call });
        outcome
    }

    fn attempt(&self, replica: usize, write: &Write, key: &str) -> RequestBuilder {
        let request = self.request(Method::POST, replica, &["v1", "write"]);
        request.header("Idempotency-Key", key).json(write)
    }
}
