//! The tides in which recent drains began and ended.
//!
//! A strong write may look at the tides long after its drain has ended. It did not have to see what
//! came after that end (rule W8 in `docs/protocol.md`), so it needs the exact tide. If that has been
//! forgotten it gets a later one, which is safe.

use std::collections::VecDeque;

use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{LogId, Position, TideNo};

use super::State;

/// Enough for half a minute in which every tide begins or ends a drain.
const MAX_MARKS: usize = 600;

/// The tides of one finished drain.
#[derive(Clone, Copy)]
pub(crate) struct Drained {
    /// A tide that was cut after the request was made.
    pub asked_in: TideNo,
    /// A tide by which every write that was saved before the request had come.
    pub by: TideNo,
}

/// Part of the header of a tide that began or ended a drain.
struct Mark {
    tide: TideNo,
    drain_asked: TideNo,
    drained: TideNo,
    /// The last segment of the own log that the tide includes.
    own: Option<Position>,
}

/// The marks, oldest first.
#[derive(Default)]
pub(super) struct DrainMarks(VecDeque<Mark>);

impl DrainMarks {
    /// Notes the next tide that is applied.
    pub fn note(&mut self, header: &TideHeader, own_log: Option<LogId>) {
        let &TideHeader { tide, drain_asked, drained, .. } = header;
        // A process that starts may go back to an older local snapshot.
        while self.0.pop_back_if(|last| last.tide >= tide).is_some() {}
        if self.0.back().is_some_and(|it| (it.drain_asked, it.drained) == (drain_asked, drained)) {
            return;
        }
        if self.0.len() == MAX_MARKS {
            self.0.pop_front();
        }
        let own =
            own_log.and_then(|log| Some(Position { log, seq: *header.vector.logs.get(&log)? }));
        self.0.push_back(Mark { tide, drain_asked, drained, own });
    }
}

impl State {
    /// The tide that took the request for a drain in the own segment at `position`, if one has.
    pub fn drain_asked_in(&self, position: Position) -> Option<TideNo> {
        self.header.vector.includes(position).then(|| {
            let includes = |own: Position| own.log == position.log && own.seq >= position.seq;
            let marks = self.drain_marks.0.iter().rev();
            let first = marks.take_while(|mark| mark.own.is_some_and(includes)).last();
            first.map_or(self.header.drain_asked, |mark| mark.drain_asked)
        })
    }

    /// The drain that tide `asked_in` asked for. It must have ended.
    pub fn drained(&self, asked_in: TideNo) -> Drained {
        let marks = self.drain_marks.0.iter().rev();
        let first = marks.take_while(|mark| mark.drained >= asked_in).last();
        Drained { asked_in, by: first.map_or(self.header.tide, |mark| mark.tide) }
    }
}
