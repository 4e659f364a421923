//! A stretch of history: one whole run, or a merge that is making one. No I/O.

use tidemark_bucket::format::{File, Run};
use tidemark_bucket::table::KeyRange;
use tidemark_crdt::Span;

use super::job::Job;

pub(super) struct Tier {
    /// Holds the keys that the merge has passed, or all of them if there is no merge.
    pub run: Run,
    /// Hold the rest.
    pub inputs: Vec<Run>,
    pub job: Job,
}

impl Tier {
    pub fn whole(run: Run) -> Self {
        Self { run, inputs: Vec::new(), job: Job::default() }
    }

    /// A merge that has passed no key yet.
    pub fn merging(inputs: Vec<Run>) -> Self {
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

    /// As a reader needs them: the output so far, and then what is left of the inputs.
    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        let begun = !self.run.keys.ends_before(&[]);
        begun.then_some(&self.run).into_iter().chain(&self.inputs)
    }

    pub fn is_merging(&self) -> bool {
        !self.inputs.is_empty()
    }

    /// Hands the keys below `until`, or all that are left, from the inputs to the output's `files`.
    pub fn advance(&mut self, files: Vec<File>, until: Option<Vec<u8>>) {
        self.run.files.extend(files);
        self.run.keys.until.clone_from(&until);
        let Some(until) = until else { return self.inputs.clear() };
        for input in &mut self.inputs {
            input.files.retain(|file| file.meta.last >= until);
            input.keys.from.clone_from(&until);
        }
    }
}
