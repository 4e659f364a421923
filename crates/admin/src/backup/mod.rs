//! The backup file: an export between a header line and a trailer line.
//!
//! ```text
//! {"tidemark_backup":1,"database":"5f0c9a1e7b3d2c48","tide":1234,"clock":1800000000,"remember_ms":3600000,"uptime_ms":86400000,"next_log":7}
//! {"table":"shipments","key":"S1","registers":{"status":"booked"},"counters":{},"sets":{}}
//! {"tidemark_receipt":"order-17","checksum":3735928559,"until":90000}
//! {"tidemark_backup_end":1,"rows":2,"xxh3":"9b1f0e6c2d7a4853"}
//! ```
//!
//! The trailer counts the lines between it and the header, and its checksum covers every byte
//! before it. Plain JSON Lines that were cut at the end of a line look complete. The header tells
//! an import that a trailer must follow.
//!
//! A backup has the [receipts](receipt) of plain keys, which expire by `uptime_ms`. `clock` is the
//! Unix second of its last write. The imported database rejects the dated keys that were created
//! by then, so only later ones need their receipts. Such a key may name a home, which would take
//! its write without looking for the receipt. So the imported database numbers its logs from
//! `next_log`, and every earlier home counts as retired. `remember_ms` is the database's setting.
//! Older backups lack some of these, and the import then takes safe values.
//!
//! If the export has left out what was damaged, the header has `"incomplete":true`. If it has left
//! out rows that were not selected, it has `"part":true`.

pub(crate) mod receipt;

use std::io::{self, BufRead, BufReader, Cursor, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::Nonce;
use tidemark_crdt::{KeyWindow, LogId, TideNo, VersionVector};
use xxhash_rust::xxh3::Xxh3;

use crate::user_file::NewFile;
use crate::{Error, Result};

pub(crate) const HEADER_START: &str = r#"{"tidemark_backup":"#;
const TRAILER_START: &str = r#"{"tidemark_backup_end":"#;
const VERSION: u32 = 1;
/// A plain export begins with this if its database remembered plain keys. It is white space, so that
/// each line is still a row, with no other property, for any program that reads JSON.
pub(crate) const LACKS_KEYS: &[u8] = b" \t ";
const MAX_HEADER: u64 = 4096;
const MAX_TRAILER: usize = 128;
const READ_SIZE: u64 = 256 << 10;
const TRUNCATED: &str = "it does not end with its trailer, so it was cut short or added to";

/// What a header says about idempotency keys, and whether anything was left out. Plain JSON Lines
/// say nothing.
#[derive(Clone, Copy, Default, serde::Deserialize)]
pub(crate) struct KeySettings {
    clock: Option<u64>,
    remember_ms: Option<u64>,
    uptime_ms: Option<u64>,
    next_log: Option<LogId>,
    #[serde(default)]
    pub incomplete: bool,
    #[serde(default)]
    pub part: bool,
}

/// What an export puts in a header.
pub(crate) struct Origin {
    pub database: Nonce,
    pub tide: TideNo,
    pub keys: KeyWindow,
    pub next_log: LogId,
    pub is_complete: bool,
    pub is_part: bool,
}

/// Where an incomplete export is kept, if the backup was to be at `path`.
pub fn incomplete_path(path: &Path) -> PathBuf {
    path.with_added_extension("incomplete")
}

impl KeySettings {
    pub fn remember(&self) -> Option<Duration> {
        self.remember_ms.map(Duration::from_millis)
    }

    /// Whether the input has the receipt of every dated key in its rows that was born after `clock`.
    /// Backups have had receipts for as long as they have had `uptime_ms`.
    pub fn has_later_receipts(&self) -> bool {
        self.clock.is_some() && self.uptime_ms.is_some() && !self.incomplete
    }

    /// Raises the horizon of the imported database to at least `horizon`.
    pub fn raise_horizon(&mut self, horizon: u64) {
        self.clock = self.clock.max(horizon.checked_sub(1));
    }

    /// Dated keys that were born before this second are rejected.
    pub fn horizon(&self) -> u64 {
        self.clock.map_or(0, |clock| clock.saturating_add(1))
    }

    /// The vector of the imported database, in which all logs of the original are retired.
    pub fn vector(&self) -> VersionVector {
        let empty = VersionVector::default();
        VersionVector { next_log: empty.next_log.max(self.next_log.unwrap_or(0)), ..empty }
    }

    /// The window of the imported database, which was created with the setting `remember`.
    pub fn window(&self, remember: Duration) -> KeyWindow {
        let uptime = Duration::from_millis(self.uptime_ms.unwrap_or(0));
        KeyWindow::resumed(self.remember().unwrap_or(remember), uptime, self.horizon())
    }
}

/// The count and the checksum of the bytes before the trailer.
#[derive(Default)]
struct Summary {
    lines: u64,
    hash: Xxh3,
}

impl Summary {
    fn add(&mut self, bytes: &[u8]) {
        self.lines += memchr::memchr_iter(b'\n', bytes).count() as u64;
        self.hash.update(bytes);
    }

    fn trailer(&self) -> String {
        let (rows, hash) = (self.lines - 1, self.hash.digest());
        format!("{TRAILER_START}{VERSION},\"rows\":{rows},\"xxh3\":\"{hash:016x}\"}}\n")
    }
}

/// A backup that is being written. Nothing of it is left unless it is finished.
pub(crate) struct BackupWriter(Arc<Mutex<(NewFile, Summary)>>);

/// Appends to the file of a [`BackupWriter`].
pub(crate) struct Appender(Arc<Mutex<(NewFile, Summary)>>);

impl BackupWriter {
    pub fn create(path: &Path) -> io::Result<Self> {
        Ok(Self(Arc::new(Mutex::new((NewFile::create(path)?, Summary::default())))))
    }

    /// Writes the header, and returns a writer for the rows.
    pub fn begin(&self, origin: Origin) -> io::Result<Appender> {
        let Origin { database, tide, keys, next_log, is_complete, is_part } = origin;
        let mut rows = Appender(self.0.clone());
        let clock = keys.horizon.saturating_sub(1);
        let header = format!(
            "{HEADER_START}{VERSION},\"database\":\"{database}\",\"tide\":{tide},\"clock\":{clock},\
             \"remember_ms\":{},\"uptime_ms\":{},\"next_log\":{next_log}{}{}}}\n",
            keys.remember.as_millis(),
            keys.uptime.as_millis(),
            if is_complete { "" } else { r#","incomplete":true"# },
            if is_part { r#","part":true"# } else { "" },
        );
        rows.write_all(header.as_bytes())?;
        Ok(rows)
    }

    /// Writes the trailer, and makes the file durable under its name.
    pub fn finish(self) -> io::Result<()> {
        let (mut file, summary) =
            Arc::into_inner(self.0).expect("the rows have been written").into_inner();
        file.write_all(summary.trailer().as_bytes())?;
        file.finish()
    }
}

impl Write for Appender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (file, summary) = &mut *self.0.lock();
        file.write(bytes).inspect(|&written| summary.add(&bytes[..written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.lock().0.flush()
    }
}

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Calls `consume` with the rows in `input`, and with a parser for receipts if that is a backup
/// rather than plain JSON Lines.
///
/// `consume` must read to the end: that is where a backup is checked. Its result is returned with
/// what the header says.
pub(crate) fn read_rows<T>(
    input: impl Read,
    forget_keys: bool,
    consume: impl FnOnce(&mut dyn Read, Option<&receipt::Parser>) -> Result<T>,
) -> Result<(T, KeySettings)> {
    let (mut input, mut first) = (BufReader::new(input), Vec::new());
    // Blank lines alone count as no input.
    let mut checked = 0;
    while first[checked..].trim_ascii().is_empty() {
        checked = first.len();
        let read = input.by_ref().take(MAX_HEADER).read_until(b'\n', &mut first);
        if read.map_err(Error::Input)? == 0 {
            return Err(Error::EmptyInput);
        }
        if checked == 0 && first.starts_with(BYTE_ORDER_MARK) {
            first.drain(..BYTE_ORDER_MARK.len());
        }
    }
    if first[checked..].starts_with(LACKS_KEYS) && !forget_keys {
        return Err(Error::Refused(
            "this export lacks the idempotency keys that its database remembered, so a write that is \
             sent again with a plain key would count twice. Nothing was imported. Import a backup \
             from `export --to`, or add --forget-keys if no earlier write will be sent again"
                .into(),
        ));
    }
    if !first.starts_with(HEADER_START.as_bytes()) && !HEADER_START.as_bytes().starts_with(&first) {
        return Ok((consume(&mut Cursor::new(first).chain(input), None)?, KeySettings::default()));
    }
    if !first.ends_with(b"\n") {
        return Err(Error::BadBackup(TRUNCATED));
    }
    if !first.starts_with(format!("{HEADER_START}{VERSION},").as_bytes()) {
        return Err(Error::BadBackup("its header is damaged, or a later version wrote it"));
    }
    let mut reader = BackupReader::after_header(&first, input);
    // A header that cannot be parsed also fails the checksum.
    let mut keys: KeySettings = serde_json::from_slice(&first).unwrap_or_default();
    let receipts = receipt::Parser::new(
        &keys.window(KeyWindow::DEFAULT_REMEMBER),
        !keys.part && !keys.incomplete,
    );
    // An empty line in place of the header keeps the line numbers in error messages right.
    let consumed = consume(&mut b"\n".chain(&mut reader), Some(&receipts));
    keys.next_log.get_or_insert(receipts.last_home().saturating_add(1));
    let consumed = consumed.map(|value| (value, keys));
    match reader.check_result {
        Some(Err(why)) => Err(Error::BadBackup(why)),
        Some(Ok(())) => consumed,
        None => consumed.and(Err(Error::BadBackup("it was not read to its end"))),
    }
}

/// Yields the bytes between a header and a trailer, and fails unless they match the trailer.
struct BackupReader<R> {
    input: R,
    summary: Summary,
    buffer: Vec<u8>,
    /// The part of `buffer` to yield next. What follows it may be the trailer.
    ready: std::ops::Range<usize>,
    /// Whether the trailer matches. Known once the input has ended.
    check_result: Option<Result<(), &'static str>>,
}

impl<R: Read> BackupReader<R> {
    fn after_header(header: &[u8], input: R) -> Self {
        let mut summary = Summary::default();
        summary.add(header);
        Self { input, summary, buffer: Vec::new(), ready: 0..0, check_result: None }
    }

    fn refill(&mut self) -> io::Result<()> {
        self.buffer.drain(..self.ready.end);
        self.ready = 0..0;
        let read = self.input.by_ref().take(READ_SIZE).read_to_end(&mut self.buffer)?;
        let without_last = &self.buffer[..self.buffer.len().saturating_sub(1)];
        self.ready.end = match read {
            0 => memchr::memrchr(b'\n', without_last).map_or(0, |at| at + 1),
            _ => self.buffer.len().saturating_sub(MAX_TRAILER),
        };
        let (rows, last_line) = self.buffer.split_at(self.ready.end);
        self.summary.add(rows);
        if read == 0 {
            self.check_result = Some(self.check(last_line));
        }
        Ok(())
    }

    fn check(&self, last_line: &[u8]) -> Result<(), &'static str> {
        if last_line == self.summary.trailer().as_bytes() {
            Ok(())
        } else if last_line.starts_with(TRAILER_START.as_bytes()) && last_line.ends_with(b"\n") {
            Err("its rows do not match the count and checksum in its trailer")
        } else {
            Err(TRUNCATED)
        }
    }
}

impl<R: Read> Read for BackupReader<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while self.ready.is_empty() && self.check_result.is_none() {
            self.refill()?;
        }
        if let Some(Err(why)) = self.check_result {
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        let count = (&self.buffer[self.ready.clone()]).read(out)?;
        self.ready.start += count;
        Ok(count)
    }
}
