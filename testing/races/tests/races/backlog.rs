//! Every interleaving of the tide reader and a fold, on the compactor's backlog.

#[allow(dead_code, reason = "the compactor uses the rest")]
#[path = "../../../../crates/compactor/src/fold/backlog.rs"]
mod source;

use std::sync::Arc;

use shuttle::future::block_on;
use shuttle::{check_dfs, thread};
use tidemark_bucket::format::{SendTiming, Tide, TideHeader};
use tidemark_bucket::{Bucket, Env, Nonce};
use tidemark_crdt::{Span, TideNo};
use tidemark_places::Places;

use self::source::TideBuffer;

fn header(tide: TideNo) -> Arc<TideHeader> {
    Arc::new(TideHeader { tide, ..TideHeader::first(Nonce(1)) })
}

/// The snapshot ends at tide 3, and the tide reader is still on its way from tide 1 to tide 5.
#[test]
fn a_batch_holds_no_tide_that_is_in_the_snapshot() {
    let unused = Places::from(Bucket::local(
        Arc::new(object_store::memory::InMemory::new()),
        Env::system(1),
    ));
    let interleaving = move || {
        let recent = TideBuffer::new(&header(1));
        let backlog = recent.clone();
        let tide_reader = thread::spawn(move || {
            for header in (2..=5).map(header) {
                backlog.push(Tide {
                    header,
                    announcements: SendTiming::default().into(),
                    rows: None,
                });
            }
        });
        let first =
            block_on(recent.clone().batch_after(unused.clone(), header(3), header(1))).unwrap();
        assert_eq!(first.tides.span(), Span { after: 3, upto: first.header.tide });

        tide_reader.join().unwrap();
        let second =
            block_on(recent.batch_after(unused.clone(), first.header.clone(), header(5))).unwrap();
        assert_eq!(second.tides.span(), Span { after: first.header.tide, upto: 5 });
    };
    check_dfs(interleaving, None);
}
