//! One step of a merge: a few files' worth of keys, from where the last step ended.

use futures::future::try_join_all;
use tidemark_bucket::Result;
use tidemark_bucket::format::{File, Run};
use tidemark_bucket::table::{KeyRange, Layer, Merge, Readahead};

use super::output::{Output, Piece, Workshop};

/// A slice goes on rather than end in a very small file, but for no more stretches than this.
const MOST_STRETCHES: usize = 8;
/// Enough to learn whether a layer has any key in a range.
const GLANCE: Readahead = Readahead { first: 1, most: 1, depth: 1 };

pub(super) struct Slice {
    shop: Workshop,
    /// The output's span and tidemark.
    target: Run,
    inputs: Vec<Run>,
    layers: Vec<Layer>,
}

impl Slice {
    /// Prepares to go on from the first key for which `inputs` still count.
    pub fn new(shop: &Workshop, output: &Run, inputs: &[Run]) -> Self {
        Self {
            shop: shop.clone(),
            target: Run { files: Vec::new(), keys: KeyRange::ALL, ..*output },
            inputs: inputs.to_vec(),
            layers: inputs.iter().map(|run| Layer::of_run(&shop.bucket, run)).collect(),
        }
    }

    pub async fn run(self) -> Result<Piece> {
        let mut output = Output::new(&self.shop, &self.target);
        let reached = self.write(&mut output).await;
        output.finish(reached).await
    }

    async fn write(&self, output: &mut Output) -> Result<Option<Vec<u8>>> {
        let mut from = self.inputs[0].keys.from.clone();
        for _ in 0..MOST_STRETCHES {
            let keys = self.stretch(from);
            self.write_stretch(&keys, output).await?;
            match keys.until {
                Some(until) if output.would_leave_dust() => from = until,
                until => return Ok(until),
            }
        }
        Ok(Some(from))
    }

    /// The keys from `from` to the end of some input file, at least a file's worth further on.
    ///
    /// That end can cut through another file only if it is a key inside it, and such a file could
    /// not have been carried over anyway.
    fn stretch(&self, from: Vec<u8>) -> KeyRange {
        let files = || self.inputs.iter().flat_map(|run| &run.files);
        let mut ahead: Vec<_> = files().filter(|file| file.meta.first >= from).collect();
        ahead.sort_by_key(|file| &file.meta.last);
        let mut size = 0;
        let last = ahead.into_iter().find(|file| {
            size += file.size();
            size >= self.shop.effort.file_size as u64
        });
        let last = last.filter(|last| files().any(|file| file.meta.last > last.meta.last));
        KeyRange { from, until: last.and_then(|file| keys_of(file).until) }
    }

    async fn write_stretch(&self, keys: &KeyRange, output: &mut Output) -> Result<()> {
        let readahead = self.shop.effort.readahead;
        let mut rest = keys.clone();
        for files in self.untouched(keys).await? {
            let KeyRange { from, until } = keys_of(&files[0]);
            let before = KeyRange { from: rest.from, until: Some(from) };
            output.rewrite(&self.layers, &before, readahead).await?;
            output.carry(files).await?;
            rest.from = until.expect("a file has a last key");
        }
        output.rewrite(&self.layers, &rest, readahead).await
    }

    /// The files within `keys` that can go into the output as they are, in key order. Each comes
    /// with its continuations.
    async fn untouched(&self, keys: &KeyRange) -> Result<Vec<&[File]>> {
        let mut checks = Vec::new();
        let within =
            |file: &File| keys.contains(&file.meta.first) && keys.contains(&file.meta.last);
        for (input, run) in self.inputs.iter().enumerate() {
            let groups = run.files.chunk_by(|_, next| next.meta.continuation.is_some());
            for files in groups.filter(|files| within(&files[0]) && self.is_fit(run, files)) {
                checks.push(self.if_alone(input, files));
            }
        }
        let mut groups: Vec<_> = try_join_all(checks).await?.into_iter().flatten().collect();
        groups.sort_by_key(|files| &files[0].meta.first);
        Ok(groups)
    }

    /// Whether there is nothing to gain from rewriting a file and its continuations for their own
    /// sake.
    fn is_fit(&self, run: &Run, files: &[File]) -> bool {
        // Above the bottom there is little that a trim may drop.
        let trimmed = !self.target.span.is_bottom()
            || files.iter().all(|file| file.meta.unsettled == 0)
            || run.span.is_bottom() && run.tidemark == self.target.tidemark;
        trimmed
            && !self.shop.expired.may_be_in(&files[0])
            && (files.len() > 1 || files[0].size() >= self.shop.effort.dust() as u64)
    }

    /// `files`, unless another input has a key between their first and last.
    async fn if_alone<'a>(&self, input: usize, files: &'a [File]) -> Result<Option<&'a [File]>> {
        let mut others = self.layers.clone();
        others.remove(input);
        let keys = keys_of(&files[0]);
        let mut merge = Merge::open(self.shop.bucket.env(), others, &keys, GLANCE).await?;
        Ok(merge.next().await?.is_none().then_some(files))
    }
}

/// From the first key of `file` to its last, and no further.
fn keys_of(file: &File) -> KeyRange {
    KeyRange { from: file.meta.first.clone(), until: Some([&file.meta.last[..], &[0]].concat()) }
}
