//! A tier covers one span of tides. It is one whole run, or a merge that is producing one. No I/O.

use tidemark_bucket::format::{File, Run};
use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::Span;

use crate::job::Job;

pub(crate) struct Tier {
    /// The merge's output, with the keys that the merge has passed. Without a merge, it has all
    /// keys.
    pub run: Run,
    /// The merge's inputs, with the remaining keys. Empty if there is no merge.
    pub inputs: Vec<Run>,
    pub job: Job,
}

impl Tier {
    pub fn whole(run: Run) -> Self {
        Self { run, inputs: Vec::new(), job: Job::default() }
    }

    /// A merge that has passed no key yet.
    pub fn merging(inputs: Vec<Run>) -> Self {
        // The tidemark is that of the newest input, and not the current one: writes that had not
        // seen a delete may lie in later runs (rule D4 in `docs/protocol.md`).
        let (oldest, newest) = (&inputs[0], &inputs[inputs.len() - 1]);
        let run = Run {
            span: Span { after: oldest.span.after, upto: newest.span.upto },
            tidemark: newest.tidemark,
            keys: KeyRange { from: Vec::new(), until: Some(Vec::new()) },
            files: Vec::new(),
        };
        Self { run, inputs, job: Job::default() }
    }

    /// The inverse of [`Self::runs`], which is how a merge is resumed by another process.
    pub fn group(runs: Vec<Run>) -> Vec<Self> {
        let mut tiers: Vec<Self> = Vec::new();
        for run in runs {
            match tiers.last_mut() {
                Some(tier) if run.span.after < tier.run.span.upto => tier.inputs.push(run),
                _ => tiers.push(Self::whole(run)),
            }
        }
        tiers
    }

    /// The runs as a reader needs them: the output so far, and then what is left of the inputs.
    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        let begun = !self.run.keys.ends_before(&[]);
        begun.then_some(&self.run).into_iter().chain(&self.inputs)
    }

    pub fn is_merging(&self) -> bool {
        !self.inputs.is_empty()
    }

    /// Adds `files` to the output, and removes the keys below `until` (or all keys) from the
    /// inputs.
    pub fn advance(&mut self, files: Vec<File>, until: Option<Vec<u8>>) {
        assert!(self.is_merging(), "only a merge can add files to a run");
        self.run.files.extend(files);
        self.run.keys.until.clone_from(&until);
        let Some(until) = until else { return self.inputs.clear() };
        for input in &mut self.inputs {
            input.files.retain(|file| file.meta.last >= until);
            input.keys.from.clone_from(&until);
        }
    }
}
