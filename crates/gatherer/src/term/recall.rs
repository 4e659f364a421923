//! Holding back the proposals from before the term until they can be judged (rule K10 in
//! `docs/protocol.md`).
//!
//! The previous term may have decided such a proposal in a further tide, which the store has lost with
//! its copy and its cut. To drop it unexamined could lose a saved write. To accept it before the other
//! logs are read could let a refused write count.
//!
//! So its log waits until the term has read the other logs to their ends, and the tides since the
//! proposal's `checked`. The tides of the term go on meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use tidemark_bucket::format::{REPAIR_GATHERER, TideHeader, TideId};
use tidemark_bucket::sst::KeyHash;
use tidemark_bucket::{Backoff, Error, Result, Task};
use tidemark_crdt::{ElementRange, LogId, RowKey, TideNo};
use tidemark_history::unswept;
use tidemark_log::TroubleReport;
use tidemark_places::Places;
use tokio::time::Instant;

use crate::header_builder::HeaderBuilder;
use crate::proposals::{Proposals, Recalled};
use crate::reader::{Reader, ReaderEvent, Readers};

const MAX_CONCURRENT_READS: usize = 32;
const BACKOFF: Backoff = Backoff::from_millis(200);

/// What a tide touched, or `None` if that can never be known.
type Rows = Option<Recalled>;

pub(super) struct Recall {
    /// The last tide before the term.
    last: Arc<TideHeader>,
    /// The next segment of each log that waits, and the oldest `checked` of its proposals.
    held: BTreeMap<LogId, (ReaderEvent, TideNo)>,
    /// Whether each log has been read to its end, or to a segment that waits.
    has_drained: bool,
    /// The reads of the next tides to recall, newest first.
    reading: Option<Task<Vec<(TideNo, Rows)>>>,
    /// Whether the next tide to recall can never be known. Older proposals are then dropped.
    has_ended: bool,
    pub trouble: TroubleReport,
}

impl Recall {
    /// The state for a term that follows the tide `last`.
    pub fn after(last: Arc<TideHeader>) -> Self {
        let (held, trouble) = (BTreeMap::new(), TroubleReport::default());
        Self { last, held, has_drained: false, reading: None, has_ended: false, trouble }
    }

    /// The next event of the `reader` of `log`, unless that has to wait.
    pub fn take(
        &mut self,
        log: LogId,
        reader: &mut Reader,
        proposals: &Proposals,
    ) -> Option<ReaderEvent> {
        let event = self.held.remove(&log).map(|(event, _)| event).or_else(|| reader.take())?;
        let checked = event.oldest_checked().filter(|&checked| checked <= self.last.tide);
        match checked {
            Some(checked) if !self.has_drained || self.next_tide(checked, proposals).is_some() => {
                self.held.insert(log, (event, checked));
                None
            }
            _ => Some(event),
        }
    }

    /// Notes how far the `readers` have got with the term's first drain.
    pub fn note_drain(&mut self, readers: &Readers, builder: &HeaderBuilder) {
        let is_read = |log| self.held.contains_key(log) || builder.has_read(*log, self.last.tide);
        // If the logs that wait have all the memory, the drain could never end.
        let is_stuck = readers.are_full() && !self.held.is_empty();
        self.has_drained =
            self.has_drained || is_stuck || self.last.vector.logs.keys().all(is_read);
    }

    /// Gives `proposals` the tides that have been read, and reads those that are still needed.
    pub fn read_tides(&mut self, places: &Places, proposals: &mut Proposals) {
        if let Some(tides) = self.reading.as_mut().and_then(FutureExt::now_or_never) {
            for (tide, rows) in tides {
                match rows {
                    Some(rows) => proposals.recall(tide, rows),
                    None => self.has_ended = true,
                }
            }
            self.reading = None;
            self.trouble.clear();
        }
        if self.reading.is_none()
            && let Some(checked) = self.held.values().map(|&(_, checked)| checked).min()
            && let Some(newest) = self.next_tide(checked, proposals)
        {
            let read = |tide| {
                let rows = read_rows(places.clone(), self.last.clone(), tide, self.trouble.clone());
                rows.map(move |rows| (tide, rows))
            };
            let reads = (checked + 1..=newest).rev().take(MAX_CONCURRENT_READS).map(read);
            self.reading = Some(places.env().spawn_urgent(join_all(reads)));
        }
    }

    /// The next tide to read for a proposal that has `checked` this one, if any.
    fn next_tide(&self, checked: TideNo, proposals: &Proposals) -> Option<TideNo> {
        proposals
            .next_to_recall()
            .filter(|&tide| !self.has_ended && (checked + 1..=self.last.tide).contains(&tide))
    }
}

/// The rows of `tide` in the chain of `last`. This retries until the store answers.
async fn read_rows(
    places: Places,
    last: Arc<TideHeader>,
    tide: TideNo,
    trouble: TroubleReport,
) -> Rows {
    let id = TideId { term: last.term_of(tide)?, tide };
    let places = places.at(last.placement.version_at(tide)).unwrap_or(places);
    loop {
        let sent = Instant::now();
        match trouble.watch(places.home(), try_read_rows(&places, id)).await {
            Ok(rows) => return rows,
            Err(Error::Corrupt { .. }) => return None,
            Err(_) => trouble.note(sent),
        }
        BACKOFF.wait(places.env()).await;
    }
}

async fn try_read_rows(places: &Places, id: TideId) -> Result<Rows> {
    let tide = unswept::read(places, id).await?;
    // `repair` lowers `checked` to before its tide, although the proposal has seen other rows.
    let Some(tide) = tide.filter(|it| &*it.header.gatherer.name != REPAIR_GATHERER) else {
        return Ok(None);
    };
    let mut recalled = Recalled::default();
    let Some(rows) = tide.rows else { return Ok(Some(recalled)) };
    for block in rows.decode_all()? {
        recalled.rows.extend(block.keys().map(KeyHash::of));
        for (key, value) in block.entries().take_while(|(key, _)| !RowKey::is_receipt(key)) {
            recalled.touches.add_delta(key, &rows.row(&value, &ElementRange::ALL)?);
        }
    }
    Ok(Some(recalled))
}
