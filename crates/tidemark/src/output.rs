//! What a command says to people.
//!
//! The exit status tells what a command did, so output that is closed or full changes neither that
//! nor the command's course. `println!` would abort. Where the output is the whole result, as in
//! `export` or `get`, the command writes it itself, and fails if it cannot.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};
use std::sync::Once;

/// Prints a line on stdout, if it can.
macro_rules! say {
    ($($text:tt)*) => { $crate::output::to_stdout(format_args!($($text)*)) };
}

/// Prints a line on stderr, if it can.
macro_rules! note {
    ($($text:tt)*) => { $crate::output::to_stderr(format_args!($($text)*)) };
}

pub(crate) use {note, say};

pub fn to_stdout(line: Arguments<'_>) {
    static WARNING: Once = Once::new();
    // A closed pipe needs no warning: as in `tidemark verify | head -1`, the reader has seen enough.
    if let Err(error) = writeln!(io::stdout(), "{line}")
        && error.kind() != ErrorKind::BrokenPipe
    {
        WARNING.call_once(|| note!("warning: cannot print to stdout: {error}"));
    }
}

pub fn to_stderr(line: Arguments<'_>) {
    writeln!(io::stderr(), "{line}").ok();
}
