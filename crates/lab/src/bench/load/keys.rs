//! Idempotency keys for the load's writes, and late copies of those that were saved.

use std::rc::Weak;
use std::time::{Duration, SystemTime};

use serde::Deserialize;
use tokio::time::sleep;

use super::client::Client;
use super::http::{Message, Response};
use crate::bench::check::history::Dot;

/// A copy follows its write after up to this long.
const MAX_RESEND_DELAY: Duration = Duration::from_secs(15);

/// Who makes the keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum KeyMaker {
    /// A client library, whose keys name their first replica.
    Library,
    /// The application, whose keys are random.
    Application,
    /// Nobody. A write that fails is then not sent again.
    None,
}

/// How writes are keyed.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Keying {
    /// Who makes the writes' idempotency keys. A write with a key is sent again until it is saved.
    #[arg(long, value_name = "MAKER", num_args = 0..=1)]
    #[arg(default_value = "library", default_missing_value = "library")]
    pub keyed: KeyMaker,
    /// Send this share of the saved writes again, up to 15 s later and to any replica.
    #[arg(long, value_name = "SHARE", default_value_t = 0.001)]
    pub resend: f64,
}

/// What a client library beside one replica would know.
pub struct Keys {
    nonce: u64,
    made: u64,
    home: Option<u64>,
}

impl Default for Keys {
    fn default() -> Keys {
        Keys { nonce: rand::random::<u64>() >> 16, made: 0, home: None }
    }
}

impl Keys {
    /// A new key, whose first copy will go to this replica.
    pub fn make(&mut self, maker: KeyMaker) -> Option<String> {
        self.made += 1;
        let name = match (maker, self.home) {
            (KeyMaker::None, _) => return None,
            (KeyMaker::Application, _) => format!("{:020x}", rand::random::<u128>() >> 48),
            (KeyMaker::Library, Some(home)) => format!("{:012x}{:x}@{home}", self.nonce, self.made),
            (KeyMaker::Library, None) => format!("{:012x}{:x}", self.nonce, self.made),
        };
        Some(dated_key(&name))
    }

    /// Takes in what became of a copy at this replica.
    pub fn learn(&mut self, home: Option<u64>, is_unfit: bool) {
        self.home = home.or(self.home).filter(|_| !is_unfit);
    }
}

/// The key of a write that is first sent now.
fn dated_key(name: &str) -> String {
    format!("{}.{name}", SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs())
}

/// Sends the `request` of a write that was `saved` again. If the copy counted too, the check of the
/// rows would show that. Here only its answer is checked.
pub async fn send_late_copy(client: Weak<Client>, request: Message, saved: Dot) {
    #[derive(Deserialize)]
    struct Repeat {
        saved: Dot,
        replayed: bool,
    }
    sleep(MAX_RESEND_DELAY.mul_f64(rand::random::<f64>().powi(3))).await;
    let Some(client) = client.upgrade() else { return };
    let replica = rand::random_range(0..client.load.fleet.replicas.len());
    let Ok(Response { status, body, .. }) = client.pool.exchange(replica, &request, None).await
    else {
        return;
    };
    let is_repeat = |answer: Repeat| answer.saved == saved && answer.replayed;
    if status < 429 && !serde_json::from_slice(&body).is_ok_and(is_repeat) {
        let body = String::from_utf8_lossy(&body);
        let finding = format!("replica {replica}: a copy of the write at {saved:?} got {body}");
        client.tally.borrow_mut().wrong.add(finding);
    }
}
