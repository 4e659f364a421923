//! An event may wait in the socket while the session's calls see newer versions. Its row is then
//! read again, so that the session never goes backward.

use std::collections::VecDeque;

use tokio::task::JoinSet;

use crate::session::is_covered;
use crate::{Change, Client, Code, Error, Event, Pull, RowId};

const MAX_ROWS_IN_READ: usize = 1000;

/// A message of a watch's stream that the caller has not had yet.
#[derive(Debug)]
pub(crate) struct Pending {
    pub id: Option<String>,
    pub event: Option<Event>,
    pub was_read_again: bool,
}

impl Pending {
    /// The event's row, if it is shown at a version that lacks some of `token`.
    pub fn outdated_row(&self, token: Option<&str>) -> Option<RowId> {
        let Some(Event::Change(change)) = &self.event else { return None };
        (!is_covered(token, &change.version)).then(|| RowId::new(&change.table, &change.key))
    }
}

/// New events for some pending messages, each with that message's index.
type Replacements = Vec<(usize, Option<Event>)>;

/// Reads the rows of outdated events.
#[derive(Debug, Default)]
pub(crate) struct Reader {
    /// A task of its own, or a caller who keeps cancelling its wait would restart it each time.
    reading: JoinSet<Result<Replacements, Error>>,
    events_since_read: usize,
}

impl Reader {
    pub fn count_event(&mut self) {
        self.events_since_read += 1;
    }

    /// The most rows in the next read. The caller's next call may outdate them again, so this is
    /// few more than it used last time.
    pub fn limit(&self) -> usize {
        (2 * self.events_since_read + 1).min(MAX_ROWS_IN_READ)
    }

    /// Starts to read the first outdated rows. `pending` must not change before [`Self::finish`].
    pub fn start(
        &mut self,
        client: Client,
        pending: &VecDeque<Pending>,
        advance_session: impl Fn(&str),
    ) {
        let token = client.session_token();
        let outdated = (pending.iter().enumerate())
            .filter_map(|(index, it)| Some((index, it.outdated_row(token.as_deref())?)));
        let (indexes, rows): (Vec<_>, _) = outdated.take(self.limit()).unzip();
        // The answer replaces the events, so it must not be older than any of them.
        for id in indexes.iter().filter_map(|&index| pending[index].id.as_deref()) {
            advance_session(id);
        }
        self.reading.spawn(read(client, indexes, rows));
        self.events_since_read = 0;
    }

    /// Waits for the read, if one is under way, and puts its rows in `pending`. Safe to cancel.
    pub async fn finish(&mut self, pending: &mut VecDeque<Pending>) -> Result<(), Error> {
        let Some(ended) = self.reading.join_next().await else { return Ok(()) };
        let stopped = |why| Error::Usage(format!("the read of a changed row was stopped: {why}"));
        for (index, event) in ended.map_err(stopped)?? {
            (pending[index].event, pending[index].was_read_again) = (event, true);
        }
        Ok(())
    }
}

/// Reads as many of `rows` as fit in one answer.
async fn read(
    mut client: Client,
    indexes: Vec<usize>,
    mut rows: Vec<RowId>,
) -> Result<Replacements, Error> {
    let answer = loop {
        match client.read(&rows, Pull::None).await {
            Err(error) if error.code() == Some(Code::TooLarge) => match rows.len() {
                // The row has grown since its event, so another event follows.
                1 => return Ok(vec![(indexes[0], None)]),
                count => rows.truncate(count / 2),
            },
            answer => break answer?,
        }
    };
    let events = rows.into_iter().zip(answer.value).map(|(RowId { table, key }, row)| {
        Some(Event::Change(Change { table, key, row, version: answer.version.clone() }))
    });
    Ok(indexes.into_iter().zip(events).collect())
}
