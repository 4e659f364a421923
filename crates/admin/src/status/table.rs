//! The status, for people.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytesize::ByteSize;
use tidemark_bucket::format::Role;

use super::{LogStatus, PlaceStatus, Size, SnapshotStatus, Status};

/// More replicas than this of one version are only counted.
const MAX_NAMED_REPLICAS: usize = 5;

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = Duration::from_millis;
        writeln!(
            f,
            "Database   {}  (retire after {:?}, snapshot every {:?}, keep {:?}, remember {:?})",
            self.database,
            time(self.settings.retire_after_ms),
            time(self.settings.snapshot_every_ms),
            time(self.settings.keep_ms),
            time(self.settings.remember_ms),
        )?;
        self.roles(f)?;
        self.versions(f)?;
        writeln!(f, "Tide       {}", self.tide)?;
        if !self.is_tide_confirmed {
            writeln!(
                f,
                "           or later: TOO FEW PLACES ANSWER to tell, or to see the gatherer"
            )?;
        }
        if let Some(slot) = &self.corrupt {
            writeln!(f, "           {slot} is CORRUPT; run `tidemark repair`")?;
        }
        let behind = self.tide.saturating_sub(self.tidemark);
        writeln!(f, "Tidemark   {}  ({behind} tides behind)", self.tidemark)?;
        let SnapshotStatus { generation, tide, runs, files, bytes, rows, tombstones, receipts } =
            self.snapshot;
        writeln!(f, "Snapshot   at tide {tide}, generation {generation}, {}", ByteSize(bytes))?;
        writeln!(
            f,
            "           runs {runs}, files {files}, rows {rows}, \
             tombstones {tombstones}, receipts {receipts}"
        )?;
        writeln!(f, "{}", self.history)?;

        let sizes = &self.sizes;
        let folders = [
            ("snapshots", sizes.snapshots),
            ("tides", sizes.tides),
            ("logs", sizes.logs),
            ("joins", sizes.joins),
            ("copies", sizes.copies),
        ];
        let folder = |(name, size): (&str, Size)| {
            [name.into(), size.objects.to_string(), ByteSize(size.bytes).to_string()]
        };
        columns(f, ["FOLDER", "OBJECTS", "SIZE"], 1, folders.map(folder).into())?;
        self.logs(f)?;
        self.places(f)
    }
}

impl Status {
    fn logs(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.logs.is_empty() {
            return writeln!(f, "\nNo replica has a live log.");
        }
        writeln!(f)?;
        let titles = ["REPLICA", "REGION", "LOG", "SEQ", "FLOOR", "TIDES BEHIND", "UNGATHERED"];
        columns(f, titles, 2, self.logs.iter().map(cells).collect())
    }

    fn places(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(home) = self.places.first() else { return Ok(()) };
        writeln!(f)?;
        let titles =
            ["PLACE", "URL", "STATE", "REPLICAS", "ROUND TRIP", "TIDES BEHIND", "FILES MISSING"];
        let cells = |place| place_cells(place, self.spare_places.is_some());
        columns(f, titles, 3, self.places.iter().map(cells).collect())?;
        for PlaceStatus { name, error, .. } in &self.places {
            error
                .iter()
                .try_for_each(|why| writeln!(f, "{name} cannot be read from here: {why}"))?;
        }
        if !self.moving_from.is_empty() {
            let from = self.moving_from.join(" ");
            writeln!(f, "\nThe move from {from} has not ended.")?;
            writeln!(
                f,
                "If its command is not running, run `tidemark places set` with the places above."
            )?;
        }
        match self.spare_places {
            Some(0) => {
                writeln!(f, "\nNO PLACE CAN BE SPARED: the loss of another may stop the database.")
            }
            Some(_) => writeln!(f, "\nThe database survives the loss of any one place."),
            None => writeln!(
                f,
                "\nThe database survives the loss of any mirror, but not of its home, {}.",
                home.name
            ),
        }
    }

    /// A line for each version that runs, with who runs it.
    fn versions(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut users = BTreeMap::<_, (Vec<&str>, Vec<&str>)>::new();
        let gatherer = self.gatherer.iter().map(|it| (&it.version, "the gatherer"));
        let compactor = self.compactor.iter().map(|it| (&it.version, "the compactor"));
        for (version, role) in gatherer.chain(compactor) {
            users.entry(version).or_default().0.push(role);
        }
        self.logs.iter().for_each(|it| users.entry(&it.version).or_default().1.push(&it.name));
        users.into_iter().try_for_each(|(version, (roles, replicas))| {
            let count = format!("{} replicas", replicas.len());
            let replicas =
                if replicas.len() > MAX_NAMED_REPLICAS { vec![&*count] } else { replicas };
            let version = version.as_deref().unwrap_or("unknown");
            writeln!(f, "Version    {version}  ({})", [roles, replicas].concat().join(", "))
        })
    }

    fn roles(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.gatherer {
            None => writeln!(f, "Gatherer   none yet")?,
            Some(it) => {
                let role = if it.role == Role::Replica { "a replica, standing in; " } else { "" };
                let state = if it.alive { "tides are flowing" } else { "SILENT" };
                writeln!(f, "Gatherer   {}  ({role}{state})", it.name)?;
            }
        }
        match &self.compactor {
            None => writeln!(f, "Compactor  none"),
            Some(it) => writeln!(
                f,
                "Compactor  {}  (epoch {}, {} tides to fold)",
                it.name, it.epoch, it.backlog_tides
            ),
        }
    }
}

fn cells(log: &LogStatus) -> [String; 7] {
    let [id, seq, floor, tides, segments] =
        [log.log.into(), log.seq, log.floor, log.lag_tides, log.lag_segments]
            .map(|n| n.to_string());
    [log.name.clone(), log.region.clone(), id, seq, floor, tides, segments]
}

fn place_cells(place: &PlaceStatus, in_quorum: bool) -> [String; 7] {
    let state = match place {
        PlaceStatus { error: Some(_), .. } if in_quorum => "SILENT",
        PlaceStatus { lag_tides: None, .. } if in_quorum => "NO MANIFEST",
        PlaceStatus { home: true, .. } if in_quorum => "answers, gathering",
        _ if in_quorum => "answers",
        PlaceStatus { home: true, .. } => "home",
        PlaceStatus { error: Some(_), .. } => "mirror, SILENT",
        PlaceStatus { lag_tides: None, .. } => "mirror, filling",
        _ => "mirror",
    };
    let or_dash = |cell: Option<String>| cell.unwrap_or_else(|| "-".into());
    [
        place.name.clone(),
        place.url.clone(),
        state.into(),
        place.replicas.to_string(),
        or_dash(place.round_trip_ms.map(|ms| format!("{ms} ms"))),
        or_dash(place.lag_tides.map(|tides| tides.to_string())),
        or_dash(place.missing_files.map(|files| files.to_string())),
    ]
}

/// Lines `rows` up under `titles`. The first `names` columns are text, and the rest numbers.
fn columns<const N: usize>(
    f: &mut fmt::Formatter<'_>,
    titles: [&str; N],
    names: usize,
    mut rows: Vec<[String; N]>,
) -> fmt::Result {
    rows.insert(0, titles.map(String::from));
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; N] = std::array::from_fn(|column| width(column).unwrap_or(0));
    for row in &rows {
        let pad = |column: usize| match (&row[column], widths[column]) {
            (cell, width) if column < names => format!("{cell:<width$}"),
            (cell, width) => format!("{cell:>width$}"),
        };
        writeln!(f, "{}", (0..N).map(pad).collect::<Vec<_>>().join("  "))?;
    }
    Ok(())
}
