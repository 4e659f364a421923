//! Deciding whether a column of a CSV file holds numbers. No I/O.
//!
//! Types go by column. One cell such as `00123` makes its whole column text, so that `10123` is text too.

use std::io;
use std::ops::RangeInclusive;

use crate::{Notes, bad_line};

/// A longer whole number is an id, which many readers of JSON would round.
const MAX_WHOLE_DIGITS: usize = 15;
/// The room around a number for its sign and a unit, such as ` EUR`.
const MAX_UNIT_BYTES: usize = 6;
const TELEPHONE_DIGITS: RangeInclusive<usize> = 7..=15;
const MAX_QUOTED_CHARS: usize = 40;
const SIGNS: [char; 3] = ['+', '-', '\u{2212}'];
const MINUS_SIGNS: [char; 2] = ['-', '\u{2212}'];

/// What separates a number's fraction.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum DecimalMark {
    Point,
    Comma,
}

impl DecimalMark {
    /// The JSON of `cell`, if that is a number with this mark.
    pub fn parse(self, cell: &str) -> Option<String> {
        let (mark, cell) = (if self == Self::Point { '.' } else { ',' }, cell.trim());
        let are_digits = |part: &str| part.bytes().all(|it| it.is_ascii_digit());
        let unsigned = cell.strip_prefix(SIGNS).unwrap_or(cell);
        let (mantissa, exponent) =
            unsigned.split_at(unsigned.find(['e', 'E']).unwrap_or(unsigned.len()));
        let (whole, fraction) = mantissa.split_once(mark).unwrap_or((mantissa, ""));
        let is_number = are_digits(whole)
            && are_digits(fraction)
            && whole.len() + fraction.len() > 0
            && (whole == "0" || !whole.starts_with('0'))
            && whole.len() <= MAX_WHOLE_DIGITS
            && (exponent.is_empty() || exponent[1..].parse::<i16>().is_ok());
        is_number.then(|| {
            let sign = if cell.starts_with(MINUS_SIGNS) { "-" } else { "" };
            let whole = if whole.is_empty() { "0" } else { whole };
            let point = if fraction.is_empty() { "" } else { "." };
            [sign, whole, point, fraction, exponent].concat()
        })
    }
}

/// Whether the number `cell` may be something else: `12E34` an id, `+4930123` a telephone number, and
/// `3.` a rank.
fn may_be_text(cell: &str) -> bool {
    cell.starts_with('+') || cell.ends_with(['.', ',']) || cell.contains(['e', 'E'])
}

/// Whether the number `cell` has a minus, a fraction or a signed exponent, which none of those has.
fn is_surely_number(cell: &str) -> bool {
    let has_fraction = cell.trim_end_matches(['.', ',']).contains(['.', ',']);
    has_fraction || cell.trim_start_matches('+').contains(SIGNS)
}

/// Whether `cell` has the form of an international telephone number: `+4930123456`, or `+49.30123456`,
/// which a longitude has too.
fn may_be_telephone(cell: &str) -> bool {
    let Some(rest) = cell.strip_prefix('+') else { return false };
    let (country, number) = rest.split_once('.').unwrap_or(("", rest));
    let is_digits = country.bytes().chain(number.bytes()).all(|it| it.is_ascii_digit());
    is_digits && country.len() <= 3 && TELEPHONE_DIGITS.contains(&(country.len() + number.len()))
}

/// Whether `cell` is as `1.250`, which is 1250 where the decimal mark is a comma.
pub(crate) fn may_have_thousands_point(cell: &str) -> bool {
    let Some((whole, fraction)) = cell.trim_start_matches(SIGNS).split_once('.') else {
        return false;
    };
    (1..=3).contains(&whole.len())
        && !whole.starts_with('0')
        && fraction.len() == 3
        && fraction.bytes().all(|it| it.is_ascii_digit())
}

/// Whether `cell` is a number as it is written where a point separates thousands: `6,5`, `1.234,50 €`
/// or `1.234.567`.
fn is_of_comma_notation(cell: &str) -> bool {
    let number = cell.trim_matches(|it: char| !it.is_ascii_digit());
    let is_part = |it: char| it.is_ascii_digit() || it.is_whitespace() || ".,'".contains(it);
    // Before a number, `EUR` is a unit and `Bay` is not.
    let has_word = cell.chars().take_while(|it| !it.is_ascii_digit()).any(char::is_lowercase);
    let is_grouped = number.contains('.') && number.contains(',');
    if has_word && !is_grouped
        || cell.len() - number.len() > MAX_UNIT_BYTES
        || !number.chars().all(is_part)
    {
        return false;
    }
    match number.split_once(',') {
        Some((whole, fraction)) => {
            fraction.bytes().all(|it| it.is_ascii_digit())
                && (fraction.len() != 3 || whole.len() > 3 || whole == "0")
        }
        None => number.rsplit_once('.').is_some_and(|(thousands, last)| {
            last.len() == 3 && may_have_thousands_point(thousands)
        }),
    }
}

/// What the cells of one column have shown. Each example is a cell with its line.
#[derive(Clone, Default)]
pub(crate) struct Evidence {
    has_number: bool,
    /// A number that may be text makes its column text, unless another cell is surely a number.
    may_be_text: Option<String>,
    has_sure_number: bool,
    /// The first cells that may be telephone numbers, without a point and with one.
    telephones: [Option<(u64, String)>; 2],
    /// Whether a cell is surely a number, and cannot be a telephone number.
    has_other_sure_number: bool,
    not_with_point: Option<String>,
    not_with_comma: Option<String>,
    /// A mark before three digits may also separate thousands, and so shows nothing.
    has_sure_comma: bool,
    has_sure_point: bool,
    /// Whatever the other cells have.
    has_comma_notation: bool,
    unsure_point: Option<(u64, String)>,
}

/// What all columns together show.
#[derive(Clone, Copy)]
pub(crate) struct FileEvidence {
    allows_comma: bool,
    /// Whether the file comes from where a point may separate thousands.
    doubts_points: bool,
    has_semicolons: bool,
    /// Whether some column has decimal commas, and none has decimal points.
    has_only_commas: bool,
}

impl FileEvidence {
    pub fn of<'a>(columns: impl Iterator<Item = &'a Evidence> + Clone, delimiter: u8) -> Self {
        let has_comma = columns.clone().any(|it| it.has_comma_notation || it.has_decimal_commas());
        let has_comma_column = columns.clone().any(Evidence::has_decimal_commas);
        let has_point =
            columns.into_iter().any(|it| it.not_with_point.is_none() && it.has_sure_point);
        Self {
            has_semicolons: delimiter == b';',
            has_only_commas: has_comma_column && !has_point,
            allows_comma: delimiter != b',',
            doubts_points: has_comma || delimiter == b';' && !has_point,
        }
    }
}

impl Evidence {
    pub fn add(&mut self, line: u64, cell: &str) {
        let example = || format!("line {line} has `{cell:.MAX_QUOTED_CHARS$}`");
        for (mark, misfit) in [
            (DecimalMark::Point, &mut self.not_with_point),
            (DecimalMark::Comma, &mut self.not_with_comma),
        ] {
            match mark.parse(cell) {
                Some(_) => self.has_number = true,
                None => _ = misfit.get_or_insert_with(example),
            }
        }
        let cell = cell.trim();
        if may_be_text(cell) {
            self.may_be_text.get_or_insert_with(example);
        }
        self.has_sure_number |= is_surely_number(cell);
        if may_be_telephone(cell) {
            let first = &mut self.telephones[usize::from(cell.contains('.'))];
            first.get_or_insert_with(|| (line, cell.into()));
        } else {
            self.has_other_sure_number |= is_surely_number(cell);
        }
        self.has_comma_notation |= is_of_comma_notation(cell);
        self.has_sure_comma |= cell.trim_end_matches(',').contains(',')
            && !may_have_thousands_point(&cell.replace(',', "."));
        if may_have_thousands_point(cell) {
            self.unsure_point.get_or_insert_with(|| (line, cell.into()));
        } else {
            self.has_sure_point |= cell.trim_end_matches('.').contains('.');
        }
    }

    fn has_decimal_commas(&self) -> bool {
        self.not_with_comma.is_none() && self.has_sure_comma
    }

    /// For a column of numbers. Fails if only a cell such as `+1.4155551234` makes them so, and others
    /// look like telephone numbers too.
    fn check_for_telephones(&self, name: &str, notes: &mut Notes) -> io::Result<()> {
        match &self.telephones {
            [Some(_), Some((line, cell))] if !self.has_other_sure_number => Err(bad_line(
                *line,
                format!(
                    "`{cell}` in the column `{name}` may be a telephone number or have a fraction; \
                     write it as {} or as {}",
                    cell.replace('.', ""),
                    &cell[1..]
                ),
            )),
            [Some((line, cell)), _] | [_, Some((line, cell))] => {
                notes(format!(
                    "The column `{name}` is read as numbers, which keep no `+` as telephone numbers \
                     need: line {line} has `{cell}`."
                ));
                Ok(())
            }
            [None, None] => Ok(()),
        }
    }

    /// The mark of the column `name` if it holds numbers. Fails if those could be read in two ways.
    pub fn verdict(
        self,
        name: &str,
        file: FileEvidence,
        notes: &mut Notes,
    ) -> io::Result<Option<DecimalMark>> {
        let doubt = self.may_be_text.as_ref().filter(|_| !self.has_sure_number);
        let Some(example) = self.not_with_point.as_ref().or(doubt) else {
            self.check_for_telephones(name, notes)?;
            return match self.unsure_point.filter(|_| !self.has_sure_point) {
                Some((line, cell)) if file.doubts_points => Err(bad_line(
                    line,
                    format!(
                        "the point of `{cell}` in the column `{name}` may separate thousands or a \
                         fraction; write it as {} or as {cell}0",
                        cell.replace('.', "")
                    ),
                )),
                Some((line, cell)) if file.has_semicolons => {
                    notes(format!(
                        "The column `{name}` is read with a decimal point: line {line} has `{cell}`."
                    ));
                    Ok(Some(DecimalMark::Point))
                }
                _ => Ok(Some(DecimalMark::Point)),
            };
        };
        let fits_commas = self.not_with_comma.is_none() && doubt.is_none();
        if file.allows_comma && fits_commas && (self.has_sure_comma || file.has_only_commas) {
            notes(format!("The column `{name}` is read with a decimal comma: {example}."));
            return Ok(Some(DecimalMark::Comma));
        }
        if self.has_number {
            notes(format!("The column `{name}` is read as text, also its numbers: {example}."));
        }
        Ok(None)
    }
}
