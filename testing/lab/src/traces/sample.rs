//! Random keys and values that the models share.

use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::{LogNormal, Zipf};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Each character carries five bits, so that text compresses to five eighths at best.
const ALPHABET: &[u8; 32] = b"abcdefghijklmnopqrstuvwxyz234567";

/// A prime above any number of items, so that multiplying by it permutes them.
const SCATTER: u128 = (1 << 61) - 1;

/// The spread of the sizes of values. The studies give only a mean or a median.
const SIZE_SIGMA: f64 = 0.5;

/// A number that looks random, and depends only on the two given.
pub fn hash(number: u64, salt: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), salt)
}

/// One of `items`, by Zipf's law. The popular ones are scattered over the whole range.
pub fn popular(items: u64, exponent: f64, random: &mut SmallRng) -> u64 {
    let rank = random.sample(Zipf::new(items as f64, exponent).expect("there are items"));
    (rank as u128 * SCATTER % u128::from(items)) as u64
}

/// A string with a lognormal length of this mean.
pub fn text(mean_bytes: f64, random: &mut SmallRng) -> Value {
    let mu = mean_bytes.ln() - SIZE_SIGMA * SIZE_SIGMA / 2.0;
    let length = random.sample(LogNormal::new(mu, SIZE_SIGMA).expect("the spread is finite"));
    let mut bytes = vec![0u8; length.round() as usize];
    random.fill(&mut bytes[..]);
    bytes.iter_mut().for_each(|byte| *byte = ALPHABET[usize::from(*byte) % ALPHABET.len()]);
    String::from_utf8(bytes).expect("the alphabet is ASCII").into()
}
