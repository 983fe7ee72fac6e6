//! The real policy on files that are only names, for more history than a test or a benchmark could write.

use super::archive::split_off_archive;
use super::edit::LaneEdit;
use super::policy::{Situation, Task, next_task};
use super::run_writer::{effort_for, span_of};
use crate::files::shred::{shred, shreds_for};
use crate::files::{Effort, FileWriter, GROUP_RAW_BYTES, Style, conform};
use crate::layout::{self, Envelope, Shred};
use crate::manifest::{File, LaneFiles, ObjectId, Run, Span, Tail};
use crate::{Horizon, Options};
use arrow::array::RecordBatch;
use bytes::Bytes;
use std::collections::BTreeSet;
use std::ops::Range;
use tidewater_model::{DbId, SnapshotId, Timestamp};

/// What the files would be like.
pub trait Model {
    fn time_of(&self, snapshot: SnapshotId) -> Timestamp;
    /// Of a run with this many changes to this many keys.
    fn stored_bytes(&self, rows: u64, keys: u64, is_packed: bool) -> u64;
    fn decoded_row_bytes(&self) -> u64;
    fn shreds(&self) -> Vec<Shred>;
    fn databases(&self) -> Range<u64>;
}

pub struct ImaginedLane<M> {
    pub files: LaneFiles,
    pub live_rows: u64,
    pub rewritten_rows: u64,
    model: M,
    options: Options,
    now: Timestamp,
}

impl<M: Model> ImaginedLane<M> {
    pub fn new(model: M, options: Options) -> Self {
        let (files, live_rows, rewritten_rows, now) = Default::default();
        Self { files, live_rows, rewritten_rows, model, options, now }
    }

    /// Takes a run from shredding, of the snapshots after the last run's.
    pub fn add(&mut self, to: SnapshotId, rows: u64, inserts: u64) {
        let first = self.files.runs.last().map_or(SnapshotId(1), |run| run.span.last.next());
        (self.now, self.live_rows) = (self.model.time_of(to), self.live_rows + inserts);
        let run = self.run(self.span(first, to), rows, inserts, Style::Plain);
        self.files.runs.push(run);
    }

    /// Does all that the policy asks for.
    pub fn tend(&mut self, oldest: SnapshotId, shown: SnapshotId) {
        let horizon = Horizon { snapshot: oldest, time: self.model.time_of(oldest) };
        let at = Situation::usual(&self.options, self.now, horizon, shown);
        while let Some(task) = next_task(&self.files, &at) {
            let edit = self.carry_out(&task, task.style(&self.files, shown));
            edit.apply(&mut self.files, horizon).expect("a task fits the lane that it is for");
        }
    }

    fn carry_out(&mut self, task: &Task, style: Style) -> LaneEdit {
        let span = task.inputs().map(|run| run.span).reduce(Span::join).unwrap_or_default();
        let rows = task.inputs().map(Run::rows).sum::<u64>();
        let inserts = task.inputs().map(|run| run.growth as u64).sum::<u64>();
        let made = match task {
            Task::Expire(snapshot) => return LaneEdit::Expire(*snapshot),
            Task::Thin(snapshot) => return LaneEdit::Thin(*snapshot),
            Task::Renew(_) => unreachable!("every file has checksums"),
            Task::Base { .. } => vec![self.run(span, inserts, inserts, style)],
            Task::Merge(_) => vec![self.run(span, rows, inserts, style)],
            Task::Split(_, at) => {
                let share =
                    (at.0 + 1 - span.first.0) as f64 / (span.last.0 + 1 - span.first.0) as f64;
                let [early, new] = [rows, inserts].map(|all| (all as f64 * share).round() as u64);
                vec![
                    self.run(self.span(span.first, *at), early, new, style),
                    self.run(self.span(at.next(), span.last), rows - early, inserts - new, style),
                ]
            }
        };
        self.rewritten_rows += made.iter().map(Run::rows).sum::<u64>();
        task.edit_for(made).expect("no row is lost")
    }

    fn span(&self, first: SnapshotId, last: SnapshotId) -> Span {
        Span { first, last, earliest: self.model.time_of(first), latest: self.model.time_of(last) }
    }

    fn run(&mut self, span: Span, rows: u64, inserts: u64, style: Style) -> Run {
        // Updates fall evenly on the live rows.
        let updated = 1.0 - (-(rows.saturating_sub(inserts) as f64) / self.live_rows as f64).exp();
        let keys = inserts + ((self.live_rows - inserts) as f64 * updated) as u64;
        let bytes = self.model.stored_bytes(rows, keys.min(rows), style == Style::Packed);
        let (count, databases) = (bytes.div_ceil(self.options.file_bytes), self.model.databases());
        let part = |all: u64, place: u64| all * (place + 1) / count - all * place / count;
        let db = |place: u64| databases.start + (databases.end - databases.start) * place / count;
        let file = |place| File {
            id: ObjectId::new(self.now, rand::random()),
            bytes: part(bytes, place),
            tail: Tail { bytes: 100_000, checksum: Some(rand::random()) },
            rows: part(rows, place),
            first_db: DbId(db(place)),
            last_db: DbId(db(place + 1) - 1),
        };
        let files = Vec::from_iter((0..count).map(file));
        let is_plain = style == Style::Plain;
        let group = rows.min(self.options.group_rows as u64) * self.model.decoded_row_bytes();
        let (shreds, group_bytes) = (self.model.shreds(), group.min(GROUP_RAW_BYTES));
        Run { span, files, growth: inserts as i64, shreds, group_bytes, is_plain, ..Run::default() }
    }
}

/// Takes out of a lane what its manifest would leave to an archive.
pub fn archive_of(lane: &mut LaneFiles, options: &Options, now: Timestamp) -> Option<LaneFiles> {
    split_off_archive(lane, options.archive_runs, now)
}

/// A real file to put in the place of a name. `rows` are in order, with their values in the residual.
pub fn real_file(id: ObjectId, rows: &RecordBatch, is_packed: bool, of: &Options) -> (File, Bytes) {
    let shreds = Vec::from_iter(BTreeSet::from_iter(shreds_for(rows, &[])));
    let schema = layout::schema(&Envelope::ALL, &shreds);
    let style = if is_packed { Style::Packed } else { Style::Plain };
    let effort = span_of(rows).map_or(Effort::Quick, effort_for);
    let mut writer = FileWriter::with_effort(id, schema.clone(), (style, effort), of.group_rows);
    writer.write(&conform(&shred(rows, None), &schema));
    writer.finish()
}
