//! Alarms tell the operator that an object is lost or damaged: in the process's log, in a metric,
//! and in the status.

use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::Instant;

use crate::Error;

/// A status shows an alarm for this long after it was last raised, as the Prometheus alert does.
const ALARM_TTL: Duration = Duration::from_secs(15 * 60);

/// The latest alarm. Like the metric, it is global to the process. Only the status reads it.
static LATEST: Mutex<Option<(Instant, Alarm)>> = Mutex::new(None);

/// An object that this process has found lost or damaged.
#[derive(Clone, Debug, Serialize)]
pub struct Alarm {
    /// The object's key.
    pub object: String,
    /// What is wrong with the object.
    pub reason: String,
    /// How long ago the alarm was raised.
    pub age_ms: u64,
}

impl Alarm {
    /// The last alarm that this process raised, if that was in the last quarter of an hour.
    pub fn latest() -> Option<Self> {
        let (raised, alarm) = LATEST.lock().clone()?;
        let age = raised.elapsed();
        (age < ALARM_TTL).then_some(Self { age_ms: age.as_millis() as u64, ..alarm })
    }
}

impl Error {
    /// Raises an alarm if this error is [`Error::Corrupt`]. Call it once a second GET has also
    /// failed.
    pub fn raise_alarm(&self) {
        if let Self::Corrupt { key, why } = self {
            metrics::counter!("tidemark_corrupt_objects_total").increment(1);
            tracing::error!(%key, why, "corrupt object; run `tidemark verify` and `tidemark repair`");
            let alarm = Alarm { object: key.to_string(), reason: why.to_string(), age_ms: 0 };
            *LATEST.lock() = Some((Instant::now(), alarm));
        }
    }
}
