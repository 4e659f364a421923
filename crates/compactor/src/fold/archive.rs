//! The compactor's share of the history: a pack for each fold, and a pin for each hour (rules H1 to
//! H3 in `docs/protocol.md`).
//!
//! Both are stored before the fold begins, and the manifest that publishes the fold lists them. So
//! no tide can be swept before it is archived, whoever folds.

use futures::future::try_join_all;
use tidemark_bucket::format::{History, Manifest, Pack, Pin, RecentDeletes, Tide, TideHeader};
use tidemark_bucket::{FileName, Nonce, Result};
use tidemark_crdt::TideNo;
use tidemark_history::{pack, pin, rules};
use tidemark_lsm::{PendingFiles, Tree};
use tidemark_places::Places;

/// The history of one epoch's tree. The setting changes only between epochs.
pub(super) struct Archive {
    history: History,
    /// What belongs to the fold in progress.
    folding: Option<Addition>,
    /// The files of `history` that no published manifest may name yet.
    unpublished: Vec<PendingFiles>,
}

/// The work for one fold.
pub(super) struct Job {
    places: Places,
    epoch: u64,
    /// The contents and the time of the pin, if one is due.
    pinned: Option<(Manifest, u64)>,
    files: PendingFiles,
}

/// What a [`Job`] has stored.
pub(super) struct Addition {
    upto: TideNo,
    pin: Option<Pin>,
    packs: Vec<Pack>,
    files: PendingFiles,
}

impl Archive {
    pub fn new(claimed: &Manifest) -> Self {
        Self { history: claimed.history.clone(), folding: None, unpublished: Vec::new() }
    }

    /// The job for the next fold of `tree`, unless no history is kept.
    pub fn prepare(&mut self, places: &Places, published: &Manifest, tree: &Tree) -> Option<Job> {
        let history = self.history_at(tree.header());
        if history.window.is_zero() {
            return None;
        }
        let mut files = PendingFiles::new(tree.live_files());
        let pinned = rules::pin_due(history, tree.header()).map(|time_ms| {
            let (header, runs) = (tree.header().clone(), tree.runs().to_vec());
            let mut pinned = pin::contents(published, header, runs, history.packs.clone());
            if pinned.header.tide > published.header.tide {
                pinned.recent_deletes = RecentDeletes::unknown_up_to(&pinned.header);
            }
            // A merge may replace these before the pin is listed.
            pinned.files().for_each(|file| files.add(file.name));
            (pinned, time_ms)
        });
        Some(Job { places: places.clone(), epoch: published.epoch, pinned, files })
    }

    /// Notes that the tree has begun to fold the tides of `addition`.
    pub fn begin_fold(&mut self, addition: Option<Addition>) {
        assert!(self.folding.is_none(), "the packs of a fold would never be listed");
        self.folding = addition;
    }

    /// The history that belongs in a manifest whose snapshot ends with `header`.
    pub fn history_at(&mut self, header: &TideHeader) -> &History {
        if let Some(folded) = self.folding.take_if(|it| it.upto <= header.tide) {
            rules::add(&mut self.history, folded.pin, folded.packs);
            self.unpublished.push(folded.files);
        }
        rules::expire(&mut self.history, header);
        &self.history
    }

    /// To be called once the sweeper knows of a manifest with the last result of [`Self::history_at`].
    pub fn published(&mut self) {
        self.unpublished.clear();
    }
}

impl Job {
    /// Stores the pin, and the packs of `tides`, which end with the tide `upto`.
    pub async fn run(self, tides: Vec<Tide>, upto: TideNo) -> Result<Addition> {
        let Self { places, epoch, pinned, mut files } = self;
        let mut new_name = || {
            let name = FileName { epoch, id: Nonce(places.env().random()) };
            files.add(name);
            name
        };
        let (mut packs, mut objects) = (Vec::new(), Vec::new());
        let pin = pinned.map(|(pinned, time_ms)| {
            let (file, bytes) = pin::encode(new_name(), &pinned);
            objects.push((file.clone(), bytes));
            Pin { name: None, tide: pinned.header.tide, time_ms, file }
        });
        for tides in pack::divide(tides) {
            let (pack, bytes) = pack::encode(new_name(), &tides)?;
            objects.push((pack.file.clone(), bytes));
            packs.push(pack);
        }
        try_join_all(objects.iter().map(|(file, bytes)| places.put_file(file, bytes.clone())))
            .await?;
        Ok(Addition { upto, pin, packs, files })
    }
}
