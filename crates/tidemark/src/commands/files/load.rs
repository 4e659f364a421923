//! `tidemark load`

use std::io::{BufRead, BufReader, Read};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tidemark_admin::Progress;
use tidemark_admin::import::parse_row;
use tidemark_bulk::Error;
use tidemark_bulk::load::{Checked, Loaded, check, load};
use tidemark_crdt::{RowValue, limits};
use tidemark_formats::Input;

use super::FileFlags;
use crate::commands::shell::Target;
use crate::output::{note, say};
use crate::{bar, process};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    file: FileFlags,

    #[command(flatten)]
    target: Target,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let (Self { file, target }, began) = (self, Instant::now());
        let is_stream = file.file.metadata().map_or(file.file == *"-", |it| !it.is_file());
        ensure!(!is_stream, "`load` reads its input twice, so that must be a file");
        process::run(4, async {
            let client = target.bulk_client()?;
            let done = bar::with_progress(async |bar| {
                let (input, size) = file.open()?;
                bar.begin("checking", size);
                let checked = check(rows(input, &*bar)).context("nothing was written")?;
                bar.begin("writing", size);
                let loaded = load(&client, &checked, rows(file.open()?.0, &*bar)).await;
                let advice = "the load is not complete; run it again with the same file, within \
                              the database's `remember`";
                anyhow::Ok((checked, loaded.context(advice)?))
            });
            let (checked, loaded) = done.await?;
            summarize(&checked, loaded, began.elapsed().as_secs_f64());
            Ok(())
        })
    }
}

fn summarize(checked: &Checked, loaded: Loaded, took: f64) {
    let [rows, rate] = [checked.rows, (checked.rows as f64 / took) as u64].map(HumanCount);
    say!("Loaded {rows} rows in {took:.1} s ({rate} a second).");
    if loaded.replayed > 0 {
        let [replayed, writes] = [loaded.replayed, loaded.writes].map(HumanCount);
        note!("{replayed} of the {writes} writes had been made before, and counted only once.");
    }
    if let rows @ HumanCount(1..) = HumanCount(checked.without_fields) {
        note!("{rows} rows have no field, and were left out.");
    }
}

/// Each row with its line.
fn rows(input: Input, bar: &dyn Progress) -> impl Iterator<Item = Result<(u64, RowValue), Error>> {
    let (mut input, mut text, mut line) = (BufReader::with_capacity(1 << 16, input), Vec::new(), 0);
    let mut next = move || loop {
        text.clear();
        line += 1;
        let read = input.by_ref().take(limits::ROW as u64).read_until(b'\n', &mut text)?;
        bar.advance(read as u64);
        let row = match text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text).trim_ascii_end() {
            _ if read == 0 => return Ok(None),
            _ if read == limits::ROW => Err("it is longer than 64 MiB".into()),
            [] => continue,
            text => parse_row(text),
        };
        return Ok(Some((line, row.map_err(|why| format!("line {line}: {why}"))?)));
    };
    std::iter::from_fn(move || next().map_err(Error::Input).transpose())
}
