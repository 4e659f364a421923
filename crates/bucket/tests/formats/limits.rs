//! What a writer stores, a reader takes.

use std::sync::Arc;

use tidemark_bucket::format::{Entry, File, SendTiming, Tide, TideHeader};
use tidemark_bucket::sst::{Delta, InMemorySst, Joined, Source, SstOptions, SstWriter};
use tidemark_bucket::{FileName, Nonce, ObjectKey};
use tidemark_crdt::{Change, Json, Op, Row, RowKey, Tested, TideNo, Write, gather, limits};

const NAME: FileName = FileName { epoch: 1, id: Nonce(1) };

fn key() -> RowKey {
    RowKey::new("t", "k").unwrap()
}

fn write(seen: TideNo, changes: impl IntoIterator<Item = Change>) -> Write {
    let ops = changes.into_iter().map(|change| Op { row: key(), change });
    Write { seq: 1, ..Write::new(seen, 0, ops.collect()) }
}

fn in_file(row: &Row) -> Delta {
    let mut writer = SstWriter::new(ObjectKey::File(NAME), SstOptions::UPPER);
    writer.push(key().as_bytes(), row);
    let (file, bytes) = File::encode(NAME, writer).unwrap();
    delta_in(Arc::new(InMemorySst::new(file.sst(), bytes).unwrap()))
}

fn in_tide(row: &Row) -> Delta {
    let header = TideHeader::first(Nonce(1));
    let bytes = Tide::encode(&header, SendTiming::default(), [(&key(), row.clone())].into_iter());
    delta_in(Tide::decode(header.id().key(), bytes).unwrap().rows.unwrap())
}

fn delta_in(sst: Arc<InMemorySst>) -> Delta {
    let block = sst.decode_all().unwrap().remove(0);
    Delta::decode(key().as_bytes(), &block.value(0), &[sst as Arc<dyn Source>]).unwrap()
}

fn joined(deltas: impl IntoIterator<Item = Delta>) -> Joined {
    let mut joined = Joined::new(Row::default(), 0);
    deltas.into_iter().for_each(|delta| joined.push(delta));
    joined
}

/// Earlier programs stored such a file too, with the same bytes.
#[tokio::test]
async fn a_register_of_over_1_gib_is_read_back() {
    const VALUES: u64 = 16_500;
    let (value, mut row) = (Json::of(&"x".repeat(limits::VALUE - 2)).unwrap(), Row::default());
    for tide in 2..2 + VALUES {
        let change = Change::set("f".into(), value.clone(), Some(-(tide as i64)));
        row.apply(&change, &Write { seq: tide, ..write(tide - 1, []) }, 1, tide, 0);
    }
    assert!(row.memory() > 1 << 30);
    let stored = in_file(&std::mem::take(&mut row));
    let read = joined([stored]).read_whole().await.unwrap();
    assert_eq!((read.rank(&"f".into()), read.outranked().count() as u64), (Some(-2), VALUES - 1));
}

#[test]
#[should_panic(expected = "no reader would take this key")]
fn a_key_that_no_reader_takes_is_never_stored() {
    let mut writer = SstWriter::new(ObjectKey::File(NAME), SstOptions::UPPER);
    writer.push_opaque(&[b'k'; RowKey::MAX_SIZE + 1], b"");
}

#[tokio::test]
async fn an_emptied_row_shows_no_element() {
    let names = || (0..10_000).map(|n| format!("name-{n:030}").into());
    let delta = |tide, writes: &[Write]| gather(tide, (1..).zip(writes)).next().unwrap().1;
    let counted = write(1, names().map(|field| Change::Incr { field, by: 1 }));
    let removed = write(2, names().map(|field| Change::UnsetCounter { field }));
    let added = write(1, names().map(|member| Change::Add { field: "s".into(), member }));
    let mut taken_out =
        write(1, names().map(|member| Change::Remove { field: "s".into(), member }));
    taken_out.past = taken_out.past.with(added.position(1));
    taken_out.commit_mode.tested = Tested::NotDeleted;

    let counters = [delta(2, &[counted]), delta(3, &[removed])];
    for layers in [&counters[..], &[delta(3, &[added, taken_out])]] {
        for store in [in_file, in_tide] {
            let row = joined(layers.iter().map(store));
            assert_eq!(row.whole(), None);
            assert_eq!(row.first_visible().await.unwrap(), None);
        }
    }
}
