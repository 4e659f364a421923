//! Stored bytes are a contract with later versions, and are untrusted input.
//!
//! - `tests/fixtures` has one of each object as it is written today, and `samples` what they mean.
//!   The files must never change: a new format gets new ones beside them.
//! - `format3` checks what the fixtures of that format mean now.
//! - `objects` reads each kind of object to the last row.
//! - `hostile` wraps any bytes in valid checksums, so that they reach the decoders behind the
//!   checksums. The coverage-guided fuzzer in `testing/fuzz/` uses it too.

mod cuts;
mod format3;
mod hostile;
mod hot_register;
mod keyed;
mod limits;
mod objects;
mod samples;

use proptest::prelude::*;
use proptest::sample::Index;
use tidemark_bucket::format::{Manifest, Segment, TideHeader};
use tidemark_bucket::{Error, FileName, Nonce, ObjectKey};
use tidemark_crdt::{Change, Op, Position, RowKey, Write};

use self::hostile::Decoder;
use self::objects::{FIXTURES, read};

#[test]
fn every_fixture_still_means_what_it_did() {
    let samples = samples::encoded();
    // For a new fixture: `SAMPLES_TO=folder cargo test` writes them out.
    if let Some(folder) = std::env::var_os("SAMPLES_TO").map(std::path::PathBuf::from) {
        for (fixture, bytes) in FIXTURES.iter().zip(&samples) {
            std::fs::write(folder.join(fixture.name), bytes).unwrap();
        }
    }
    for (fixture, fresh) in FIXTURES.into_iter().zip(&samples) {
        let expected = objects::read_with(&samples[0], fixture.key(), fresh).unwrap();
        assert_eq!(read(fixture.key(), fixture.bytes).unwrap(), expected, "{fixture:?}");
    }
}

#[test]
fn the_extensions_of_a_later_version_are_ignored() {
    for fixture in [objects::MANIFEST, objects::VOTE, objects::SEGMENT, objects::TIDE] {
        let mut plain = Decoder::Packed(fixture).seed();
        assert_eq!(plain.pop(), Some(0), "{fixture:?} does not end with an empty map");
        let plain = postcard::to_extend(&vec![(77u16, "later")], plain).unwrap();
        let later = hostile::rewrap(fixture, &hostile::deflate(&plain));
        assert_eq!(
            read(fixture.key(), &later).unwrap(),
            read(fixture.key(), fixture.bytes).unwrap()
        );
    }
}

#[test]
fn any_flipped_bit_is_an_error() {
    for (key, stored) in FIXTURES.map(|it| (it.key(), it.bytes)) {
        for bit in 0..stored.len() * 8 {
            let mut damaged = stored.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_corrupt(key, &damaged, format_args!("bit {bit}"));
        }
    }
}

#[test]
fn any_truncation_is_an_error() {
    for (key, stored) in FIXTURES.map(|it| (it.key(), it.bytes)) {
        for size in 0..stored.len() {
            assert_corrupt(key, &stored[..size], format_args!("{size} bytes"));
        }
    }
}

#[test]
fn good_bytes_in_the_wrong_place_are_an_error() {
    for (key, stored) in FIXTURES.map(|it| (it.key(), it.bytes)) {
        let elsewhere = match key {
            ObjectKey::Join(_) => ObjectKey::Join(Nonce(1)),
            ObjectKey::Segment(at) => ObjectKey::Segment(Position { log: at.log + 1, ..at }),
            ObjectKey::Tide(_, tide) => ObjectKey::Tide(Nonce(1), tide),
            ObjectKey::File(name) => ObjectKey::File(FileName { epoch: name.epoch + 1, ..name }),
            ObjectKey::SavedMark(log) => ObjectKey::SavedMark(log + 1),
            ObjectKey::Vote(version) => ObjectKey::Vote(version + 1),
            _ => continue,
        };
        assert_corrupt(elsewhere, stored, format_args!("{key}"));
    }
}

#[test]
fn a_later_format_asks_for_an_upgrade_and_is_not_called_corrupt() {
    let later = hostile::envelope(ObjectKey::Manifest, b'M', hostile::VERSION + 1, b"anything");
    assert_incompatible(&later, "upgrade Tidemark");
}

#[test]
fn an_object_that_needs_an_unknown_feature_asks_for_an_upgrade() {
    // The features come first, as a variable-length integer. This one has only bit 20.
    let payload = hostile::deflate(b"\x80\x80\x40 any layout");
    let later = hostile::envelope(ObjectKey::Manifest, b'M', hostile::VERSION, &payload);
    assert_incompatible(&later, "(feature 20); upgrade Tidemark");
}

#[test]
fn a_database_of_an_earlier_format_is_told_how_to_migrate() {
    assert_incompatible(include_bytes!("../fixtures/v1-manifest"), "`tidemark export`");
    assert_incompatible(include_bytes!("../fixtures/v2-manifest"), "`tidemark export`");
}

fn assert_incompatible(manifest: &[u8], advice: &str) {
    let result = Manifest::decode(manifest);
    assert!(matches!(&result, Err(Error::Incompatible(why)) if why.contains(advice)), "{result:?}");
}

#[test]
fn a_stored_name_has_the_id_of_its_database() {
    for fixture in FIXTURES {
        let (key, database) = (fixture.key(), Nonce(0xdb));
        let expected =
            (!matches!(key, ObjectKey::Manifest | ObjectKey::Scratch(_))).then_some(database);
        assert_eq!(ObjectKey::parse_stored(&key.stored_name(database)), Some((expected, key)));
    }
}

#[test]
fn a_segment_with_a_key_that_no_sst_can_hold_is_corrupt() {
    for size in [0, 70_000] {
        let row = RowKey::from_bytes(&vec![b'k'; size]).unwrap();
        let write = Write::new(1, 1, vec![Op { row, change: Change::Delete }]);
        let position = Position { log: 1, seq: 1 };
        let segment = Segment {
            writes: vec![write.into()],
            ..Segment::empty(TideHeader::first(Nonce(1)).id())
        };
        assert_corrupt(
            ObjectKey::Segment(position),
            &segment.encode(position),
            format_args!("{size}"),
        );
    }
}

#[test]
fn the_seeds_get_past_every_check() {
    for decoder in Decoder::ALL {
        decoder.feed(&decoder.seed()).unwrap();
    }
}

fn assert_corrupt(key: ObjectKey, bytes: &[u8], what: std::fmt::Arguments) {
    let result = read(key, bytes);
    let is_named = matches!(&result, Err(Error::Corrupt { key: named, .. }) if *named == key);
    assert!(is_named, "{key}, {what}: {result:?}");
}

/// Replaces a few bytes with a few others, which are often boundary values for a length.
fn edits() -> impl Strategy<Value = Vec<(Index, usize, Vec<u8>)>> {
    let byte = prop_oneof![any::<u8>(), 0..4u8, Just(0x7f), Just(0xff)];
    let replace = (any::<Index>(), Just(1), prop::collection::vec(byte.clone(), 1));
    let splice = (any::<Index>(), 0..8usize, prop::collection::vec(byte, 0..12));
    prop::collection::vec(prop_oneof![3 => replace, 1 => splice], 1..4)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(33_000))]

    #[test]
    fn no_change_under_a_valid_checksum_makes_a_decoder_panic(
        decoder in prop::sample::select(&Decoder::ALL),
        edits in edits(),
    ) {
        let mut bytes = decoder.seed();
        for (at, removed, added) in edits {
            let at = at.index(bytes.len() + 1);
            bytes.splice(at..bytes.len().min(at + removed), added);
        }
        decoder.feed(&bytes).ok();
    }

    #[test]
    fn no_noise_makes_a_decoder_panic(decoder in prop::sample::select(&Decoder::ALL), bytes: Vec<u8>) {
        decoder.feed(&bytes).ok();
    }
}
