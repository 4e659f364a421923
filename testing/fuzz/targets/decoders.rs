//! Coverage-guided fuzzing of every decoder of stored bytes. The first byte of an input selects the
//! decoder.

#![no_main]

#[path = "../../../crates/bucket/tests/formats/hostile.rs"]
mod hostile;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../../../crates/bucket/tests/formats/objects.rs"]
mod objects;

use std::fs;
use std::path::Path;

use hostile::Decoder;

/// Starts the corpus with a valid input for each decoder, taken from the fixtures.
fn seed_corpus() {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus/decoders");
    fs::create_dir_all(&corpus).unwrap();
    for (number, decoder) in (0u8..).zip(Decoder::ALL) {
        let input = [vec![number], decoder.seed()].concat();
        fs::write(corpus.join(format!("seed-{decoder:?}")), input).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(init: seed_corpus(), |input: &[u8]| {
    if let Some((&number, input)) = input.split_first() {
        Decoder::ALL[usize::from(number) % Decoder::ALL.len()].feed(input).ok();
    }
});
