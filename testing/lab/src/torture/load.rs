//! The clients that keep a cluster busy while faults are injected.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::api::Pull;
use super::recorder::Recorder;
use super::session::Session;
use super::workload::Workload;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(400);

/// Running clients, of two kinds. Roaming sessions do the work, and hop between replicas. They
/// leave a broken replica, so each replica is also sampled at a fixed rate, whatever it answers.
#[derive(Debug)]
pub struct Load {
    stop: CancellationToken,
    clients: JoinSet<()>,
}

#[derive(Clone)]
struct Client {
    recorder: Arc<Recorder>,
    workload: Arc<Workload>,
    stop: CancellationToken,
    /// Whether most writes of roaming sessions have a key.
    is_keyed: bool,
}

impl Load {
    pub(super) fn start(
        recorder: &Arc<Recorder>,
        workload: &Arc<Workload>,
        sessions: usize,
        is_keyed: bool,
        rng: &mut StdRng,
    ) -> Self {
        let stop = CancellationToken::new();
        let client = Client {
            recorder: recorder.clone(),
            workload: workload.clone(),
            stop: stop.clone(),
            is_keyed,
        };
        let mut clients = JoinSet::new();
        for _ in 0..sessions {
            clients.spawn(client.clone().roam(StdRng::from_rng(rng)));
        }
        for replica in 0..recorder.replicas.len() {
            clients.spawn(client.clone().sample(replica, StdRng::from_rng(rng)));
        }
        Self { stop, clients }
    }

    /// Starts no more calls, and waits for those under way, so that each one is in the history.
    pub async fn stop(mut self) {
        self.stop.cancel();
        std::mem::take(&mut self.clients).join_all().await;
    }
}

/// A call that is abandoned halfway would be missing from the history, and make right answers
/// look wrong. So clients are only ever asked to stop.
impl Drop for Load {
    fn drop(&mut self) {
        self.stop.cancel();
        self.clients.detach_all();
    }
}

impl Client {
    async fn roam(self, mut rng: StdRng) {
        let replicas = self.recorder.replicas.len();
        let mut replica = rng.random_range(0..replicas);
        let mut session = Session::new(self.recorder.clone());
        while !self.stop.is_cancelled() {
            if rng.random_bool(0.01) {
                session = Session::new(self.recorder.clone());
            }
            // Most callers soon give up on a paused replica. Some wait for its answer after it
            // resumes.
            session.timeout = Duration::from_secs(3);
            session.client_timeout =
                Duration::from_secs(if rng.random_bool(0.25) { 15 } else { 4 });

            let succeeded = if rng.random_bool(0.4) {
                let write = self.workload.write(&mut rng);
                let outcome = match self.is_keyed && rng.random_bool(0.8) {
                    true => session.write_keyed(replica, write, &mut rng).await,
                    false => session.write(replica, write).await,
                };
                outcome.saved().is_ok()
            } else {
                let (query, pull) = self.workload.read(&mut rng);
                session.read(replica, query, pull).await.is_ok()
            };
            if rng.random_bool(if succeeded { 0.1 } else { 0.6 }) {
                replica = rng.random_range(0..replicas);
            }
            sleep(Duration::from_millis(rng.random_range(0..60))).await;
        }
    }

    /// Each sample is a new session, so that no token can be the reason for a refusal.
    async fn sample(self, replica: usize, mut rng: StdRng) {
        let mut samples = JoinSet::new();
        while !self.stop.is_cancelled() {
            let (mut writer, mut reader) =
                (Session::new(self.recorder.clone()), Session::new(self.recorder.clone()));
            let write = self.workload.ledger_write();
            let (query, _) = self.workload.read(&mut rng);
            let pull = if rng.random() { Pull::Recent } else { Pull::None };
            samples.spawn(async move { drop(writer.write(replica, write).await) });
            samples.spawn(async move {
                reader.is_ready(replica).await;
                drop(reader.read(replica, query, pull).await);
            });
            sleep(SAMPLE_INTERVAL).await;
            while samples.try_join_next().is_some() {}
        }
        samples.join_all().await;
    }
}
