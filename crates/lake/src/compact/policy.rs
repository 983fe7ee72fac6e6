//! What to do next to one lane, judged from its manifest alone.
//!
//! An era is the runs between two bases. The rules keep a read of the newest snapshot within twice
//! the live rows, a read of any older one within five times their bytes, and old bases within a
//! fifth of all bytes. Each row is rewritten once for every eightfold growth of its run.
//!
//! An era is settled once outside engines are shown a snapshot at or after its end. They need
//! none of its runs from then on, so those are packed, and merged so that a key's images meet.

use super::memory::{POOL_BYTES, bytes_to_merge};
use crate::files::Style;
use crate::manifest::{File, LaneFiles, Run, Span};
use crate::{Cut, Horizon, Options};
use std::time::Duration;
use tidewater_model::{SnapshotId, Timestamp};

/// Changes may outlast retention by this fraction of it.
const SLACK_DIVISOR: u32 = 16;
/// This many runs of about one size are merged.
const FAN_IN: usize = 8;
/// A merge has requests out for each of its runs.
const MOST_RUNS: usize = 32;
/// Runs below this many rows count as one size.
const SMALL_ROWS: u64 = 4096;
/// An old base is kept if the changes since the last kept one are this many times its size.
const BASE_SPACING: u64 = 4;
/// A settled run may span this many times the slack. Its start is cut off as it expires.
const SETTLED_SLACKS: u32 = 8;
/// A run this small takes one request, so cutting it by time would save a reader nothing.
const SMALL_BYTES: u64 = 1 << 20;
/// With less slack than this, cutting a run would make more garbage than it frees.
const LEAST_SPLIT_TIME: Duration = Duration::from_secs(10 * 60);
/// However short the retention is, a base is cut again for what has ended at most this often.
const LEAST_PURGE_TIME: Duration = Duration::from_secs(10);
/// Old files are renewed about this much at a time, so that the lane's other tasks get their turn.
const RENEWAL_BYTES: u64 = 64 << 20;

pub(super) struct Situation {
    pub now: Timestamp,
    pub horizon: Horizon,
    /// Outside engines are shown this snapshot or a later one.
    pub shown: SnapshotId,
    /// How far past retention changes may linger. Only settled runs span more.
    pub slack: Duration,
    pub longest_run: Duration,
    pub base_rows: u64,
    /// The least between old bases, so that small tables too end up in large files.
    pub era_bytes: u64,
    /// Whether rows of this lane may have ended with their database or table, or values with
    /// their column.
    pub may_have_ended: bool,
    /// An operator asked for compaction, so nothing waits for a better time.
    pub forced: bool,
}

impl Situation {
    /// Of a lane in which nothing has ended.
    pub fn usual(options: &Options, now: Timestamp, horizon: Horizon, shown: SnapshotId) -> Self {
        Self {
            now,
            horizon,
            shown,
            slack: options.retention() / SLACK_DIVISOR,
            longest_run: options.longest_run,
            base_rows: options.base_rows,
            era_bytes: options.file_bytes / 4,
            may_have_ended: false,
            forced: false,
        }
    }

    fn settled_span(&self) -> Duration {
        if self.slack < LEAST_SPLIT_TIME { self.slack } else { SETTLED_SLACKS * self.slack }
    }
}

#[derive(Debug, PartialEq)]
pub(super) enum Task {
    /// Drop what lies before the base at this snapshot.
    Expire(SnapshotId),
    /// Drop the base at this snapshot.
    Thin(SnapshotId),
    /// Fold runs into the base before them. With no runs, the new base replaces that one.
    Base {
        from: Option<Run>,
        runs: Vec<Run>,
    },
    Merge(Vec<Run>),
    /// Cut a run in two, after this snapshot.
    Split(Run, SnapshotId),
    /// Write these files again, as they have no checksums.
    Renew(Vec<File>),
}

impl Task {
    /// The runs that it reads, in order.
    pub fn inputs(&self) -> impl Iterator<Item = &Run> + Clone {
        let (from, runs) = match self {
            Self::Expire(_) | Self::Thin(_) | Self::Renew(_) => (None, &[][..]),
            Self::Base { from, runs } => (from.as_ref(), &runs[..]),
            Self::Merge(runs) => (None, &runs[..]),
            Self::Split(run, _) => (Some(run), &[][..]),
        };
        from.into_iter().chain(runs)
    }

    /// The files that it reads.
    pub fn files(&self) -> impl Iterator<Item = &File> {
        let renewed = if let Self::Renew(files) = self { &files[..] } else { &[] };
        self.inputs().flat_map(|run| &run.files).chain(renewed)
    }

    pub fn memory_bytes(&self) -> u64 {
        bytes_to_merge(self.inputs())
    }

    pub fn style(&self, lane: &LaneFiles, shown: SnapshotId) -> Style {
        let settled_to = snapshot_of(lane.bases.iter().rfind(|base| base.span.last <= shown));
        let is_settled = self.inputs().all(|run| run.span.last <= settled_to);
        if is_settled && !matches!(self, Self::Base { .. }) { Style::Packed } else { Style::Plain }
    }
}

const END: SnapshotId = SnapshotId(u64::MAX);

pub(super) fn next_task(lane: &LaneFiles, at: &Situation) -> Option<Task> {
    expiry(lane, at)
        .or_else(|| thinning(lane, at))
        .or_else(|| base(lane, at))
        .or_else(|| merge(lane, at))
        .or_else(|| renewal(lane))
}

/// The newest come first, as most reads are there.
fn renewal(lane: &LaneFiles) -> Option<Task> {
    let mut unchecked: Vec<_> = lane.files().filter(|it| it.tail.checksum.is_none()).collect();
    unchecked.sort_by_key(|file| std::cmp::Reverse(file.id));
    let mut bytes = 0;
    let files = unchecked.into_iter().take(MOST_RUNS).take_while(|file| {
        bytes += file.bytes;
        bytes - file.bytes < RENEWAL_BYTES
    });
    Some(Vec::from_iter(files.cloned())).filter(|files| !files.is_empty()).map(Task::Renew)
}

/// While a long job has the lane up to `pinned`, only later runs may be merged.
pub(super) fn next_merge(mut lane: LaneFiles, pinned: SnapshotId, at: &Situation) -> Option<Task> {
    lane.runs.retain(|run| run.span.first > pinned);
    merge(&lane, at)
}

fn snapshot_of(base: Option<&Run>) -> SnapshotId {
    base.map_or(SnapshotId(0), |base| base.span.last)
}

fn rows(runs: &[Run]) -> u64 {
    runs.iter().map(Run::rows).sum()
}

impl Horizon {
    /// Every cut that can still be read includes this one.
    pub(super) fn cut(self) -> Cut {
        Cut { snapshot: self.snapshot, time: Some(self.time), lsn: None }
    }
}

fn expiry(lane: &LaneFiles, at: &Situation) -> Option<Task> {
    let is_past = |run: &Run| run.span.within(at.horizon.cut());
    let floor = lane.bases.iter().rfind(|base| is_past(base));
    let snapshot = snapshot_of(floor);
    let mut all = lane
        .bases
        .iter()
        .map(|base| base.span.last.next())
        .chain(lane.runs.iter().map(|run| run.span.last));
    if all.any(|end| end <= snapshot) {
        return Some(Task::Expire(snapshot));
    }
    let next = lane.bases.iter().find(|base| base.span.last > snapshot);
    let era = lane.runs_between(snapshot, next.map_or(END, |base| base.span.last));
    let mut past = &era[..era.iter().take_while(|run| is_past(run)).count()];
    let is_overdue = |run: &Run| run.span.earliest.plus(at.slack) <= at.horizon.time;
    if let Some(run) = era.get(past.len()).filter(|run| is_overdue(run))
        && (run.span.first..run.span.last).contains(&at.horizon.snapshot)
        && past.is_empty()
        && run.span.latest.since(run.span.earliest) >= LEAST_SPLIT_TIME
    {
        return Some(Task::Split(run.clone(), at.horizon.snapshot));
    }
    if next.is_some_and(|next| past.last().is_some_and(|run| run.span.last == next.span.last)) {
        // That base serves as soon as the events in it have passed the horizon too.
        past = &[];
    }
    let overdue = past.first().is_some_and(|run| at.forced || is_overdue(run));
    let born = floor.and_then(|base| base.files.last()).map(|file| file.id.born);
    let purge = at.may_have_ended
        && born.is_some_and(|born| at.now.since(born) > at.slack.max(LEAST_PURGE_TIME));
    (overdue || purge).then(|| base_of(floor, past))
}

fn thinning(lane: &LaneFiles, at: &Situation) -> Option<Task> {
    let mut kept = SnapshotId(0);
    // Outside engines may need a base until they are shown the next.
    for [base, next] in lane.bases.array_windows().filter(|[_, next]| next.span.last <= at.shown) {
        let changes = lane.runs_between(kept, base.span.last);
        let is_spaced = rows(changes) >= BASE_SPACING * at.base_rows
            && changes.iter().map(Run::bytes).sum::<u64>()
                >= at.era_bytes.max(BASE_SPACING * base.bytes());
        let is_floor = lane.expired.is_some_and(|expired| base.span.last <= expired.snapshot);
        if !is_floor && !is_spaced {
            // Unless all will be merged at once, the runs that join the era are packed first.
            let [all, joining] =
                [kept, base.span.last].map(|start| mergeable(lane, start, next.span.last, at));
            let unpacked = stretches(joining, at.settled_span(), at).find(|runs| runs.len() > 1);
            let merged = stretches(all, at.settled_span(), at).last().is_some_and(pays);
            return Some(unpacked.filter(|_| !merged).map_or(Task::Thin(base.span.last), merge_of));
        }
        kept = base.span.last;
    }
    None
}

fn base(lane: &LaneFiles, at: &Situation) -> Option<Task> {
    let from = lane.bases.last();
    let runs = lane.runs_between(snapshot_of(from), END);
    let (base_rows, changes) = (from.map_or(0, Run::rows), rows(runs));
    let live = base_rows.saturating_add_signed(runs.iter().map(|run| run.growth).sum());
    let worthwhile = changes >= at.base_rows && base_rows + changes >= 2 * live;
    worthwhile.then(|| base_of(from, runs))
}

fn merge(lane: &LaneFiles, at: &Situation) -> Option<Task> {
    let ends: Vec<_> = lane.bases.iter().map(|base| base.span.last).chain([END]).collect();
    let is_settled = |era: usize| ends.get(era).is_some_and(|end| *end <= at.shown);
    // The newest era comes first, as most reads are there.
    (0..ends.len()).rev().find_map(|era| {
        let start = era.checked_sub(1).map_or(SnapshotId(0), |before| ends[before]);
        // Until the next era has settled, this one's base may yet be thinned, and it would go on.
        let is_final = is_settled(era + 1) || at.forced;
        let all = mergeable(lane, start, ends[era], at);
        let longest = if is_settled(era) { at.settled_span() } else { at.slack };
        let window = stretches(all, longest, at).find_map(|runs| {
            // No later run will ever join a stretch that another follows.
            let is_full = runs.as_ptr_range().end != all.as_ptr_range().end;
            let awaits_packing = |run: &Run| run.is_plain && run.bytes() > SMALL_BYTES;
            let is_due = match runs {
                [run] => is_settled(era) && (is_final || is_full) && awaits_packing(run),
                _ => is_final || is_full || (is_settled(era) && pays(runs)),
            };
            match is_due {
                true => Some(runs),
                false => tier(runs),
            }
        });
        window.map(merge_of)
    })
}

/// The runs between two snapshots, less those that have begun to expire.
fn mergeable<'a>(
    lane: &'a LaneFiles,
    from: SnapshotId,
    to: SnapshotId,
    at: &Situation,
) -> &'a [Run] {
    let runs = lane.runs_between(from, to);
    &runs[runs.partition_point(|run| run.span.first <= at.horizon.snapshot)..]
}

/// A key's first image in each run is stored whole, so rewriting the largest for the rest pays.
fn pays(runs: &[Run]) -> bool {
    let largest = runs.iter().map(Run::rows).max().unwrap_or(0);
    2 * (rows(runs) - largest) >= largest
}

/// Of as many of the last runs as fit in memory.
fn merge_of(runs: &[Run]) -> Task {
    let mut runs = &runs[runs.len().saturating_sub(MOST_RUNS)..];
    while runs.len() > 2 && bytes_to_merge(runs.iter()) > POOL_BYTES {
        runs = &runs[1..];
    }
    Task::Merge(runs.to_vec())
}

/// With as many of the first runs as fit in memory. The next base takes the rest.
fn base_of(from: Option<&Run>, runs: &[Run]) -> Task {
    let fits = |end: &usize| bytes_to_merge(from.into_iter().chain(&runs[..*end])) <= POOL_BYTES;
    let end = Vec::from_iter(1..=runs.len()).partition_point(fits).max(1).min(runs.len());
    Task::Base { from: from.cloned(), runs: runs[..end].to_vec() }
}

/// Splits runs into stretches that each span no more than `longest`, or are a single run.
fn stretches<'a>(
    mut runs: &'a [Run],
    longest: Duration,
    at: &Situation,
) -> impl Iterator<Item = &'a [Run]> {
    std::iter::from_fn(move || {
        let (mut span, mut bytes): (Span, _) = (runs.first()?.span, runs[0].bytes());
        let fits = runs[1..].iter().take_while(|run| {
            (span, bytes) = (span.join(run.span), bytes + run.bytes());
            let length = span.latest.since(span.earliest);
            length <= longest && (length <= at.longest_run || bytes <= SMALL_BYTES)
        });
        let length = 1 + fits.count();
        runs.split_off(..length)
    })
}

/// The smallest runs of which enough lie together, with any still smaller ones between them.
fn tier(runs: &[Run]) -> Option<&[Run]> {
    let level = |run: &Run| (FAN_IN as u64 * run.rows() / SMALL_ROWS).max(1).ilog(FAN_IN as u64);
    (0..=runs.iter().map(level).max()?).find_map(|wanted| {
        let mut windows = runs.split(|run| level(run) > wanted);
        windows.find(|runs| runs.iter().filter(|run| level(run) == wanted).count() >= FAN_IN)
    })
}
