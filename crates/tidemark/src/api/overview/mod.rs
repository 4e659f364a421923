//! `/v1/overview`: what the console shows beyond the status, and what takes time to find out.
//!
//! The first call starts background tasks, and each call answers at once with what those have found.
//! They stop soon after the last call. So a process that nobody looks at does no work for this, and
//! many viewers cost no more than one.
//!
//! `buckets` probes and lists each bucket, and `lags` times the replicas' reports.

mod buckets;
mod lags;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tidemark_bucket::Task;
use tidemark_http::{Problem, Response, json};
use tidemark_replica::Replica;
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use self::buckets::{Buckets, BucketsReport};
use self::lags::{Lags, LogLag};
use super::guarded::Guarded;
use super::{Node, schema, shutdown};

/// The tasks stop once there has been no call for between this and twice this.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The health of the buckets, and the lag of the replicas.
#[derive(Serialize, ToSchema)]
struct Overview {
    #[serde(flatten)]
    #[schema(inline)]
    buckets: BucketsReport,
    /// Each live log. A compactor lists none.
    #[schema(inline)]
    logs: Vec<LogLag>,
}

/// Holds the background tasks, while there are any.
#[derive(Default)]
pub struct Observer(Arc<Mutex<Option<Observation>>>);

struct Observation {
    asked_at: Instant,
    buckets: Buckets,
    lags: Arc<Mutex<Lags>>,
    _following_tides: Option<Task<()>>,
}

/// The health of the buckets, and the lag of the replicas
///
/// The process finds these out only while this is being called, so the first answers have nulls.
#[utoipa::path(
    get,
    path = "/v1/overview",
    tag = "operations",
    responses((status = 200, description = "What is known so far", body = Overview), schema::Failures),
)]
pub fn overview(node: Guarded<'_, Node>, observer: &Observer) -> Result<Response, Problem> {
    let (places, replica) = match node.for_everything()? {
        Node::Replica(replica) => (replica.places().clone(), Some(replica)),
        Node::Compactor(compactor, _) => {
            (compactor.lock().as_ref().ok_or_else(shutdown::stopping)?.places().clone(), None)
        }
    };
    let (mut observation, now) = (observer.0.lock(), Instant::now());
    let observation = observation.get_or_insert_with(|| {
        places.env().spawn_detached(stop_when_idle(observer.0.clone()));
        let lags = Arc::<Mutex<Lags>>::default();
        let follow = |it: &Replica| places.env().spawn(run_lag_tracking(it.clone(), lags.clone()));
        let _following_tides = replica.map(follow);
        Observation { asked_at: now, buckets: Buckets::default(), lags, _following_tides }
    });
    observation.asked_at = now;
    let logs = observation.lags.lock().report(now);
    Ok(json(&Overview { buckets: observation.buckets.report(&places, replica.is_none()), logs }))
}

async fn stop_when_idle(observation: Arc<Mutex<Option<Observation>>>) {
    loop {
        sleep(IDLE_TIMEOUT).await;
        if observation.lock().take_if(|it| it.asked_at.elapsed() >= IDLE_TIMEOUT).is_some() {
            return;
        }
    }
}

async fn run_lag_tracking(replica: Replica, lags: Arc<Mutex<Lags>>) {
    let mut tide = 0;
    loop {
        let header = replica.header_after(tide).await;
        let age = replica.status().age_ms.map_or(Duration::MAX, Duration::from_millis);
        tide = header.tide;
        lags.lock().record(&header, age, Instant::now());
    }
}
