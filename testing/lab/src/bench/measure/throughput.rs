//! How many requests were offered and how many succeeded, in each tenth of a second.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::bench::clock::{MILLISECOND, Micros, SECOND};

const SLOT: Micros = 100 * MILLISECOND;

/// The counts for one kind of request, such as writes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Throughput(Vec<Slot>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Slot {
    /// Requests to healthy replicas that were due in this slot, and how many of them failed.
    offered: u32,
    failed: u32,
    /// Successful answers from any replica that came in this slot.
    answered: u32,
}

impl Throughput {
    pub fn count_offered(&mut self, due: Micros, succeeded: bool) {
        let slot = self.slot(due);
        slot.offered += 1;
        slot.failed += u32::from(!succeeded);
    }

    pub fn count_answered(&mut self, at: Micros) {
        self.slot(at).answered += 1;
    }

    pub fn merge(&mut self, other: Throughput) {
        for (index, more) in (0..).zip(other.0) {
            let slot = self.slot(index * SLOT);
            slot.offered += more.offered;
            slot.failed += more.failed;
            slot.answered += more.answered;
        }
    }

    /// Successful answers a second. An answer that comes after `period` does not count, even if its
    /// request was due in time, or a cluster that falls ever further behind would seem to keep up.
    pub fn per_second(&self, period: &Range<Micros>) -> f64 {
        let seconds = (whole_slots(period).len() as Micros * SLOT) as f64 / SECOND as f64;
        if seconds == 0.0 { 0.0 } else { self.sum(period, |slot| slot.answered) as f64 / seconds }
    }

    /// The requests due in `period` that failed on healthy replicas.
    pub fn failed(&self, period: &Range<Micros>) -> u64 {
        self.sum(period, |slot| slot.failed)
    }

    /// The share of the requests due in `period` that healthy replicas served, if any were due.
    pub fn served_share(&self, period: &Range<Micros>) -> Option<f64> {
        let offered = self.sum(period, |slot| slot.offered);
        (offered > 0).then(|| 1.0 - self.failed(period) as f64 / offered as f64)
    }

    fn sum(&self, period: &Range<Micros>, count: fn(&Slot) -> u32) -> u64 {
        whole_slots(period).map_while(|index| self.0.get(index)).map(count).map(u64::from).sum()
    }

    fn slot(&mut self, at: Micros) -> &mut Slot {
        let index = (at / SLOT) as usize;
        self.0.resize(self.0.len().max(index + 1), Slot::default());
        &mut self.0[index]
    }
}

fn whole_slots(period: &Range<Micros>) -> Range<usize> {
    period.start.div_ceil(SLOT) as usize..(period.end / SLOT) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_answer_is_served_but_is_not_throughput() {
        // A thousand requests a second are offered for ten seconds, and answered at half that rate.
        let mut writes = Throughput::default();
        for due in (0..10 * SECOND).step_by(MILLISECOND as usize) {
            writes.count_offered(due, true);
            writes.count_answered(2 * due);
        }
        let measured = 0..10 * SECOND;
        assert_eq!(writes.per_second(&measured), 500.0);
        assert_eq!(writes.served_share(&measured), Some(1.0));
    }
}
