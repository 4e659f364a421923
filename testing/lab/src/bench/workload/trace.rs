//! Streams a recorded trace, which may be far larger than memory.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::mpsc::UnboundedSender;
use xxhash_rust::xxh3::xxh3_64;

use super::{Action, Forecast, Kind, Request};
use crate::bench::check::row::{Name, RowId};
use crate::bench::clock::{Clock, MILLISECOND, Micros, SECOND};
use crate::bench::faults::{Fault, FaultKind};
use crate::cluster::Share;

/// How far the reader runs ahead of the clock. It bounds the memory that a trace takes.
const READ_AHEAD: Micros = SECOND;
const SAMPLED_LINES: usize = 500_000;

/// A `trace.jsonl`, with what its first lines suggest about the rest.
#[derive(Clone, Debug)]
pub struct Trace {
    path: PathBuf,
    pub forecast: Forecast,
    /// How many replicas those lines need.
    pub replicas: usize,
}

enum Event {
    Request { session: u64, request: Request },
    Fault(Fault),
}

#[derive(Deserialize)]
struct Line<'a> {
    at_ms: f64,
    session: Option<u64>,
    replica: Option<usize>,
    #[serde(borrow)]
    write: Option<&'a RawValue>,
    read: Option<RowId>,
    scan: Option<ScanLine>,
    fault: Option<&'a str>,
    target: Option<&'a str>,
    for_ms: Option<u64>,
}

#[derive(Deserialize)]
struct ScanLine {
    table: Name,
    #[serde(default)]
    prefix: Name,
    limit: Option<usize>,
}

impl Trace {
    pub fn survey(dir: &Path) -> Result<Trace> {
        let mut trace =
            Trace { path: dir.join("trace.jsonl"), forecast: Forecast::default(), replicas: 1 };
        let (mut seen, mut bytes_seen) = (Forecast::default(), 1);
        for event in trace.events()?.take(SAMPLED_LINES) {
            let (event, bytes) = event?;
            bytes_seen += bytes;
            let Event::Request { request, .. } = event else { continue };
            trace.replicas = trace.replicas.max(request.replica + 1);
            seen.seconds = request.due as f64 / SECOND as f64;
            match request.action {
                Action::Write(_) => seen.writes += 1.0,
                Action::Read(_) => seen.reads += 1.0,
                Action::Scan { limit, .. } => seen.reads += limit as f64,
            }
        }
        let scale = trace.path.metadata()?.len() as f64 / bytes_seen as f64;
        let Forecast { seconds, writes, reads } = seen;
        trace.forecast =
            Forecast { seconds: seconds * scale, writes: writes * scale, reads: reads * scale };
        Ok(trace)
    }

    /// Hands each request to the thread that owns its session, a little before it is due.
    /// A session belongs to the share that has its first replica.
    pub fn feed(
        &self,
        clock: Clock,
        end: Micros,
        replicas: usize,
        share: Share,
        threads: &[UnboundedSender<(u64, Request)>],
        faults: &UnboundedSender<Fault>,
    ) -> Result<()> {
        let mut is_own_session = HashMap::new();
        for event in self.events()? {
            let (event, _) = event?;
            let due = match &event {
                Event::Request { request, .. } => request.due,
                Event::Fault(fault) => fault.during.start,
            };
            if due >= end {
                break;
            }
            while due > clock.now() + READ_AHEAD && !faults.is_closed() {
                std::thread::sleep(Duration::from_millis(20));
            }
            let delivered = match event {
                Event::Fault(fault) => faults.send(fault).is_ok(),
                Event::Request { session, request } => {
                    let replica = request.replica;
                    ensure!(
                        replica < replicas,
                        "the trace names replica {replica}; raise --replicas"
                    );
                    if !*is_own_session.entry(session).or_insert(share.has(replica)) {
                        continue;
                    }
                    let thread = xxh3_64(&session.to_le_bytes()) as usize % threads.len();
                    threads[thread].send((session, request)).is_ok()
                }
            };
            ensure!(delivered, "the run ended before the trace did");
        }
        Ok(())
    }

    /// Each event, with the length of its line.
    fn events(&self) -> Result<impl Iterator<Item = Result<(Event, usize)>> + use<>> {
        let path = self.path.clone();
        let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        let lines = BufReader::with_capacity(1 << 20, file).lines().zip(1..);
        let lines = lines.filter(|(line, _)| !line.as_ref().is_ok_and(|it| it.trim().is_empty()));
        Ok(lines.map(move |(line, number): (_, u64)| {
            let line = line?;
            let event = parse(&line).with_context(|| format!("{}, line {number}", path.display()));
            Ok((event?, line.len() + 1))
        }))
    }
}

fn parse(line: &str) -> Result<Event> {
    let line: Line = serde_json::from_str(line)?;
    let due = (line.at_ms * MILLISECOND as f64) as Micros;
    if let Some(kind) = line.fault {
        let kind: FaultKind = kind.parse()?;
        ensure!(!kind.is_load(), "a trace lists its requests one by one");
        return Ok(Event::Fault(Fault {
            kind,
            target: line.target.context("a fault needs a target")?.parse()?,
            during: due..due + line.for_ms.context("a fault needs for_ms")? * MILLISECOND,
        }));
    }
    let (action, kind) = match (line.write, line.read, line.scan) {
        (Some(ops), None, None) => (Action::Write(ops.get().into()), Kind::Ordinary),
        (None, Some(row), None) => (Action::Read(row), Kind::Ordinary),
        (None, None, Some(ScanLine { table, prefix, limit })) => {
            let start = RowId { table, key: prefix };
            (Action::Scan { start, limit: limit.unwrap_or(100) }, Kind::Scan)
        }
        _ => bail!("a line needs exactly one of write, read, scan and fault"),
    };
    let replica = line.replica.context("a request needs a replica")?;
    let session = line.session.context("a request needs a session")?;
    Ok(Event::Request { session, request: Request { due, replica, action, kind } })
}
