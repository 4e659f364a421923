//! Block size and compression level, against stored size and the time to get at one row.

use std::hint::black_box;
use std::time::Instant;

use tidemark_bucket::format::File;
use tidemark_bucket::sst::{InMemorySst, SstOptions, SstWriter};
use tidemark_bucket::{FileName, Nonce, ObjectKey, Result};

use crate::shipments::Shipments;

const ROWS: u64 = 500_000;

pub fn measure() -> Result<()> {
    let mut shipments = Shipments::new(ROWS);
    let encode = |index| {
        let (mut bytes, (key, row)) = (Vec::new(), shipments.row(index));
        row.encode(&mut bytes);
        (key, bytes)
    };
    let rows: Vec<_> = (0..ROWS).map(encode).collect();
    let per_row = |total: f64| total / ROWS as f64;
    let plain: usize = rows.iter().map(|(key, row)| key.as_bytes().len() + row.len()).sum();
    println!("{:.1} bytes a row before compression", per_row(plain as f64));
    println!(
        "| Block | Level | Bytes a row | Index for 400 M rows | Write, a row | Decode, a block |"
    );

    let sizes = [4, 8, 16, 32, 64, 128].map(|kib| (kib, 3));
    for (kib, level) in sizes.into_iter().chain([-1, 1, 6, 9].map(|level| (32, level))) {
        let name = FileName { epoch: 0, id: Nonce(0) };
        let options = SstOptions { block_size: kib << 10, level, ..SstOptions::BOTTOM };
        let (mut writer, began) = (SstWriter::new(ObjectKey::File(name), options), Instant::now());
        rows.iter().for_each(|(key, row)| writer.push_encoded(key.as_bytes(), row));
        let (file, bytes) = File::encode(name, writer).expect("there are rows");
        let writing = began.elapsed();

        let (table, began) = (InMemorySst::new(file.sst(), bytes)?, Instant::now());
        let index = table.index_in_memory();
        for block in 0..index.blocks() {
            black_box(table.decode(block..block + 1)?);
        }
        println!(
            "| {kib} KiB | {level} | {:.1} | {:.0} MB | {:.2} µs | {:.0?} |",
            per_row(file.size() as f64),
            per_row(index.memory() as f64) * 400.0,
            per_row(writing.as_secs_f64()) * 1e6,
            began.elapsed() / index.blocks() as u32,
        );
    }
    Ok(())
}
