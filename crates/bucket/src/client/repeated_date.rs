//! The store's date for expiry: one that two answers in a row have shown. No I/O.
//!
//! The [bounds](super::date) judge an answer by this machine's timer, so a fast timer lets one wrong
//! `Date` pass. That may be the only clock that holds expiry back, so this rule uses no timer.

#[derive(Clone, Copy)]
pub(super) struct RepeatedDate {
    /// Two answers in a row had this date or a later one, unless there has been only one answer.
    pub date_ms: u64,
    last_answer_ms: u64,
}

impl RepeatedDate {
    /// Records the date of an answer, after which the bounds have `believed_ms` as their newest.
    pub fn record(known: &mut Option<Self>, answer_ms: u64, believed_ms: u64) {
        // A late answer does not lower the date, or each would add a second to the counted uptime.
        let by_two_ms = |it: Self| it.date_ms.max(it.last_answer_ms.min(answer_ms));
        let date_ms = known.map_or(answer_ms, by_two_ms).min(believed_ms);
        *known = Some(Self { date_ms, last_answer_ms: answer_ms });
    }
}
