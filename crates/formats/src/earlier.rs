//! How the program of format 4 read a file.
//!
//! The keys of `load` hold a digest of the rows, so a load can be finished only with the rows that began
//! it. That program took fewer cells for numbers, and did not escape the parts of a key. Any further change
//! to the rows of a file that was accepted before needs such a reading too.

use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use crate::numbers::DecimalMark;
use crate::spool::Recorded;
use crate::{Format, Input, Layout, Notes, Opened, open};

/// The most digits before a number's decimal mark.
const MAX_WHOLE_DIGITS: usize = 15;

/// Which program's rules make the rows.
#[derive(Clone, Debug, Default)]
pub(crate) struct Reading {
    is_earlier: bool,
    /// Set once the two have differed. All clones share it.
    differs: Arc<AtomicBool>,
}

impl Reading {
    pub fn is_earlier(&self) -> bool {
        self.is_earlier
    }

    /// Whichever of the two results this reading has.
    pub fn choose<T: PartialEq>(&self, present: T, earlier: T) -> T {
        if present != earlier {
            self.differs.store(true, Relaxed);
        }
        if self.is_earlier { earlier } else { present }
    }
}

/// What the cells of one CSV column showed to the earlier program.
#[derive(Clone, Copy, Default)]
pub(crate) struct EarlierEvidence {
    is_not_with_point: bool,
    is_not_with_comma: bool,
    has_sure_comma: bool,
}

impl EarlierEvidence {
    pub fn add(&mut self, cell: &str) {
        let cell = cell.trim();
        self.is_not_with_point = self.is_not_with_point || !is_number(cell, '.');
        self.is_not_with_comma = self.is_not_with_comma || !is_number(cell, ',');
        self.has_sure_comma |= cell.split_once(',').is_some_and(|it| it.1.len() != 3);
    }

    /// The column's mark, if it held numbers.
    pub fn verdict(self, delimiter: u8) -> Option<DecimalMark> {
        let has_commas = delimiter != b',' && !self.is_not_with_comma && self.has_sure_comma;
        match self.is_not_with_point {
            false => Some(DecimalMark::Point),
            true => has_commas.then_some(DecimalMark::Comma),
        }
    }
}

fn is_number(cell: &str, mark: char) -> bool {
    let are_digits = |part: &str| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit());
    let (mantissa, exponent) = cell.split_once(['e', 'E']).unwrap_or((cell, "+0"));
    let mantissa = mantissa.strip_prefix('-').unwrap_or(mantissa);
    let (whole, fraction) = mantissa.split_once(mark).unwrap_or((mantissa, "0"));
    are_digits(whole)
        && (whole == "0" || !whole.starts_with('0'))
        && whole.len() <= MAX_WHOLE_DIGITS
        && are_digits(fraction)
        && exponent.strip_prefix(['+', '-']).is_some_and(are_digits)
}

/// The JSON of a `cell` in a column of numbers.
pub(crate) fn number(cell: &str) -> String {
    cell.trim().replace(',', ".")
}

/// A copy of a file, to be read as the earlier program did.
pub struct EarlierReading {
    copy: SharedCopy,
    format: Format,
    temp: PathBuf,
}

#[derive(Clone)]
struct SharedCopy(Arc<Mutex<Option<Recorded<Input>>>>);

impl Read for SharedCopy {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let mut recorded = self.0.lock().expect("no reader has panicked");
        recorded.as_mut().map_or(Ok(0), |it| it.read(out))
    }
}

/// As [`open`]. If the file has counters, and the earlier program may have made other rows of it, it is
/// also copied to `temp`.
pub fn open_for_load(
    input: Input,
    format: &Format,
    temp: &Path,
    notes: Notes,
) -> io::Result<(Opened, Option<EarlierReading>)> {
    let mut format = format.clone();
    let is_csv = matches!(format, Format::Csv(_));
    let may_differ = |it: &&mut Layout| it.has_counters() && (is_csv || it.key.len() > 1);
    let Some(layout) = layout_of(&mut format).filter(may_differ) else {
        return Ok((open(input, &format, temp, notes)?, None));
    };
    layout.reading = Reading::default();
    let copy = SharedCopy(Arc::new(Mutex::new(Some(Recorded::new(input, temp)?))));
    let opened = open(Box::new(copy.clone()), &format, temp, notes)?;
    Ok((opened, Some(EarlierReading { copy, format, temp: temp.into() })))
}

impl EarlierReading {
    /// The earlier program's lines, if they are other ones. The present ones must have been read.
    pub fn open(mut self) -> io::Result<Option<Input>> {
        let reading = &mut layout_of(&mut self.format).expect("it was there before").reading;
        if !reading.differs.load(Relaxed) {
            return Ok(None);
        }
        reading.is_earlier = true;
        let copy = self.copy.0.lock().expect("no reader has panicked").take();
        let input = Box::new(copy.expect("only this takes it").replay()?);
        Ok(Some(open(input, &self.format, &self.temp, Box::new(drop))?.lines))
    }
}

fn layout_of(format: &mut Format) -> Option<&mut Layout> {
    match format {
        Format::Rows => None,
        Format::Objects(layout) | Format::Csv(layout) | Format::DynamoDb(layout) => Some(layout),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::*;

    /// The present lines of `file`, and the earlier ones if they differ.
    fn read(file: &'static str, key: &[&str]) -> (String, Option<String>) {
        let key = key.iter().map(|&it| it.into()).collect();
        let format = Format::Csv(Layout::new("t".into(), key, vec!["n".into()], vec![]).unwrap());
        let (input, temp) = (Box::new(Cursor::new(file)), std::env::temp_dir());
        let (opened, earlier) = open_for_load(input, &format, &temp, Box::new(drop)).unwrap();
        let text = |lines| io::read_to_string(lines).unwrap();
        (text(opened.lines), earlier.unwrap().open().unwrap().map(text))
    }

    /// Neither side may change, since a load that a release has begun depends on it.
    #[test]
    fn each_release_keeps_its_reading_of_a_cell() {
        for (file, present, earlier) in [
            ("id,n,w\na,1,2.5\nb,1,-1e+3", "2.5", None),
            ("id;n;w\na;1;2,5", "2.5", None),
            ("id,n,w\na,1,007", r#""007""#, None),
            ("id,n,w\na,1,+49", r#""+49""#, None),
            ("id,n,w\na,1,2.5\nb,1,.5", "2.5", Some(r#""2.5""#)),
            ("id,n,w\na,1,1.25E7", "1.25E7", Some(r#""1.25E7""#)),
            ("id,n,w\na,1,+1.5", "1.5", Some(r#""+1.5""#)),
            ("id;n;w\na;1;0,750", "0.750", Some(r#""0,750""#)),
            ("id,n,w\na,1,1e+99999", r#""1e+99999""#, Some("1e+99999")),
        ] {
            let value = |lines: &str| {
                let rest = lines.split_once(r#""w":"#).unwrap().1;
                rest.split_once('}').unwrap().0.to_owned()
            };
            let (now, then) = read(file, &["id"]);
            assert_eq!(
                (&*value(&now), then.as_deref().map(value).as_deref()),
                (present, earlier),
                "{file}"
            );
        }
    }

    #[test]
    fn the_earlier_program_did_not_escape_a_key() {
        let (now, then) = read("a,b,n\nx/y,z,1", &["a", "b"]);
        assert!(now.contains(r#""key":"x%2Fy/z""#) && then.unwrap().contains(r#""key":"x/y/z""#));
    }
}
