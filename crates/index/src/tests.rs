//! A tree against a naive model, through random changes, flushes and half-done compactions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use object_store::memory::InMemory;
use parking_lot::Mutex;
use proptest::prelude::*;
use tidemark_api::{Group, Query, Totals};
use tidemark_bucket::format::TideId;
use tidemark_bucket::{Bucket, Env, Nonce, Prefix};
use tidemark_crdt::{Json, Row, RowKey, RowValue};

use crate::compaction::{Compaction, Policy};
use crate::entries::EntryRange;
use crate::files::Files;
use crate::search::Search;
use crate::tree::{Tree, write_run};
use crate::{Entries, IndexDefinition, IndexState, Indexes, Options, RowsState, Selection};

/// An index on one number, and the rows that it should have.
struct Rig {
    definition: IndexDefinition,
    files: Files,
    tree: Tree,
    rows: BTreeMap<String, u32>,
    wasteful_range: Mutex<Option<EntryRange>>,
}

impl Rig {
    fn new(file_size: usize) -> Self {
        let files = Files::new(Bucket::local(Arc::new(InMemory::new()), Env::system(0)), file_size);
        let (tree, rows, wasteful_range) = Default::default();
        Self { definition: "t.i=n".parse().unwrap(), files, tree, rows, wasteful_range }
    }

    fn change(&mut self, changes: impl IntoIterator<Item = (u32, Option<u32>)>) {
        let mut batch = Entries::default();
        for (key, new) in changes {
            let key = key.to_string();
            let old = self.rows.remove(&key);
            self.rows.extend(new.map(|new| (key.clone(), new)));
            for (value, weight) in [(old, -1), (new, 1)] {
                let mut row = RowValue::empty(&RowKey::new("t", &key).unwrap());
                row.registers.extend(value.map(|it| ("n".into(), Json::of(&it).unwrap())));
                self.definition.add_entry(key.as_bytes(), &Row::from(row), weight, &mut batch);
            }
        }
        batch.consolidate();
        self.tree.add_batch(batch);
    }

    async fn flush(&mut self) {
        let batches = std::mem::take(&mut self.tree.batches);
        self.tree.add_run(write_run(&self.files, &batches).await.unwrap());
    }

    async fn compact(&mut self, mut compaction: Compaction, steps: usize) {
        for _ in 0..steps {
            if compaction.is_finished() {
                break;
            }
            let step = compaction.step(&self.tree, &self.files).await.unwrap();
            compaction.install(step, &mut self.tree);
        }
        self.files.delete_unused().await;
    }

    fn selection(&self, query: &Query) -> Selection {
        Selection::new(&self.definition, query).unwrap()
    }

    fn search<'a>(&'a self, selection: &'a Selection) -> Search<'a> {
        let on_waste = Box::new(|range| *self.wasteful_range.lock() = Some(range));
        Search { tree: &self.tree, files: &self.files, selection, on_waste }
    }

    /// Checks the count, the rows, the sum and the groups of a range, in both directions.
    async fn check(&self, (from, to): (u32, u32), prefix: &str) {
        let matches =
            |(key, n): &(&String, &u32)| key.starts_with(prefix) && (from..to).contains(n);
        let mut expected: Vec<_> = self.rows.iter().filter(matches).collect();
        expected.sort_by_key(|&(key, n)| (n, key));
        let forward = Query::new("t", "i").from(from).to(to).prefix(prefix);
        for query in [forward.clone(), forward.reverse()] {
            let (selection, count) = (self.selection(&query), expected.len() as u64);
            assert_eq!(self.search(&selection).count(0).await, Ok(count));
            let keys = Vec::from_iter(expected.iter().map(|&(key, _)| key.clone()));
            assert_eq!(self.all_keys(query.clone()).await, keys);

            let summed = query.clone().sum("n");
            let totals = self.search(&self.selection(&summed)).totals(BTreeMap::new()).await;
            assert_eq!(totals.unwrap().unwrap(), totals_of(&expected, true));
            for (query, has_sum) in [(query, false), (summed, true)] {
                let groups = expected
                    .chunk_by(|a, b| a.1 == b.1)
                    .map(|rows| Group::new(Json::of(rows[0].1).unwrap(), totals_of(rows, has_sum)));
                assert_eq!(self.all_groups(query).await, Vec::from_iter(groups));
            }
            expected.reverse();
        }
    }

    async fn all_keys(&self, mut query: Query) -> Vec<String> {
        let mut found = Vec::new();
        loop {
            let selection = self.selection(&query);
            let page = self.first(&selection, 37).await.unwrap();
            found.extend(page.iter().map(|it| selection.row_of(it).unwrap().key().to_owned()));
            let Some(last) = page.last() else { return found };
            query.after = Some(selection.cursor_after(last));
        }
    }

    async fn all_groups(&self, mut query: Query) -> Vec<Group> {
        let mut found = Vec::new();
        loop {
            let selection = Selection::of_groups(&self.definition, &query).unwrap();
            let page = self.search(&selection).groups(BTreeMap::new(), 5).await.unwrap().unwrap();
            assert!(page.groups.len() == 5 || page.next.is_none());
            found.extend(page.groups);
            let Some(next) = page.next else { return found };
            query = query.after(&next);
        }
    }

    async fn first(&self, selection: &Selection, limit: usize) -> Result<Vec<Vec<u8>>, String> {
        let mut page = crate::Overlay::new(selection, limit).added;
        self.search(selection).fill(&mut page, &BTreeSet::new()).await?;
        Ok(page.in_order().into_iter().map(Vec::from).collect())
    }
}

fn totals_of(rows: &[(&String, &u32)], has_sum: bool) -> Totals {
    let sum = Json::of(&rows.iter().map(|&(_, n)| n).sum::<u32>()).unwrap();
    let sums = BTreeMap::from_iter(has_sum.then(|| ("n".to_owned(), sum)));
    let skipped = sums.keys().map(|field| (field.clone(), 0)).collect();
    Totals { count: rows.len() as u64, sums, skipped }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn pages_counts_and_totals_equal_a_filtered_scan(
        file_size in 100..3000usize,
        rounds in prop::collection::vec(
            (
                prop::collection::vec((0..600u32, prop::option::weighted(0.8, 0..12u32)), 0..300),
                0..4,
                1..20usize,
                (0..12u32, 0..14u32),
                "[1-5]{0,2}",
            ),
            1..16,
        ),
    ) {
        tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(async {
            let mut rig = Rig::new(file_size);
            for (changes, action, steps, (from, to), prefix) in rounds {
                rig.change(changes);
                if action > 0 {
                    rig.flush().await;
                }
                let range = rig.selection(&Query::new("t", "i").from(to / 2).to(from)).range;
                let compaction = match action {
                    2 => Compaction::plan(&rig.tree, &BTreeSet::new(), Policy::FewRuns),
                    3 => Some(Compaction::of_range(&rig.tree, range)),
                    _ => None,
                };
                if let Some(compaction) = compaction {
                    rig.compact(compaction, steps).await;
                }
                rig.check((from, to), &prefix).await;
                rig.check((0, 12), "").await;
            }
        });
    }
}

#[tokio::test]
async fn the_removed_entries_at_the_front_of_a_queue_are_compacted_away() {
    let mut rig = Rig::new(16 << 10);
    rig.change((0..100_000).map(|key| (key, Some(key))));
    rig.flush().await;
    rig.change((0..20_000).map(|key| (key, None)));
    rig.flush().await;
    assert!(Compaction::plan(&rig.tree, &BTreeSet::new(), Policy::FewRuns).is_none());

    let all = rig.selection(&Query::new("t", "i"));
    let front = rig.first(&all, 1).await.unwrap();
    let range = rig.wasteful_range.lock().take().unwrap();
    rig.compact(Compaction::of_range(&rig.tree, range), usize::MAX).await;
    assert_eq!(rig.first(&all, 1).await.unwrap(), front);
    assert_eq!(*rig.wasteful_range.lock(), None);
    assert_eq!(rig.search(&all).count(0).await, Ok(80_000));
}

#[tokio::test]
async fn numbers_that_were_removed_make_no_sum_too_long() {
    let mut rig = Rig::new(16 << 10);
    rig.change([(1, Some(5)), (2, Some(7))]);
    let huge = |definition: &IndexDefinition, weight| {
        let mut batch = Entries::default();
        for key in 1..60_000 {
            let mut row = RowValue::empty(&RowKey::new("t", "huge").unwrap());
            let number = serde_json::from_str(&format!("1e{}", 200 + 18 * key)).unwrap();
            row.registers.insert("n".into(), number);
            definition.add_entry(format!("h{key}").as_bytes(), &row.into(), weight, &mut batch);
        }
        batch.consolidate();
        batch
    };
    rig.tree.add_batch(huge(&rig.definition, 1));
    rig.flush().await;
    let sum = Query::new("t", "i").sum("n");
    assert!(rig.search(&rig.selection(&sum)).totals(BTreeMap::new()).await.unwrap().is_err());
    // A batch is one block, so none of its entries is added up beside the one that it removes.
    rig.tree.add_batch(huge(&rig.definition, -1));
    for query in [sum.clone(), sum.reverse()] {
        let totals = rig.search(&rig.selection(&query)).totals(BTreeMap::new()).await;
        assert_eq!(totals.unwrap().unwrap().sums["n"].as_str(), "12");
    }
}

#[tokio::test]
async fn any_damaged_byte_of_a_file_is_an_error() {
    let mut rig = Rig::new(2000);
    rig.change((0..100).map(|key| (key, Some(key % 7))));
    rig.flush().await;
    let (disk, all) = (&rig.files.disk, rig.selection(&Query::new("t", "i")));
    let key = disk.list(Prefix::Indexes, 1).await.unwrap()[0].key;
    let intact = disk.get(key).await.unwrap().unwrap();
    for at in 0..intact.len() {
        let mut damaged = intact.to_vec();
        damaged[at] ^= 1;
        disk.put(key, damaged.into()).await.unwrap();
        assert!(rig.first(&all, 1000).await.is_err(), "byte {at}");
    }
}

#[tokio::test]
async fn a_restart_takes_over_an_index_only_if_its_build_was_complete() {
    let disk = Bucket::local(Arc::new(InMemory::new()), Env::system(0));
    let options = Options { database: Nonce(1), memory: 1 << 20, file_size: 1000 };
    let open = || Arc::new(Indexes::new(&["t.i=n".parse().unwrap()], disk.clone(), options));
    let (indexes, tide) = (open(), TideId { term: Nonce(2), tide: 3 });
    indexes.align(RowsState { tide, is_on_disk: true, may_be_replaying: false });
    let (targets, _) = indexes.claim(|_| None).unwrap();
    let after_restart = async || {
        indexes.save_through(u64::MAX).await;
        let next = open();
        next.recover().await;
        next.status()[0].state
    };
    assert_eq!(after_restart().await, IndexState::Waiting);
    indexes.finish_scan(&targets[0], 1.0);
    assert_eq!(after_restart().await, IndexState::Ready);
}
