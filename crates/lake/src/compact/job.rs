//! Carries out one of the policy's tasks: merges runs, or cuts a base.

use super::edit::LaneEdit;
use super::ended::LeftOut;
use super::lanes::TableNow;
use super::memory::Pool;
use super::policy::Task;
use super::run_writer::{RunWriter, time_for};
use crate::files::Style;
use crate::layout::Envelope;
use crate::manifest::{Head, Lane, Run, Span};
use crate::objects::{Fault, Outcome};
use crate::read::merge::merge;
use crate::read::plan::{Source, Target};
use crate::read::source::{Purpose, Values, Want};
use crate::{Cut, Lake, Rows};
use futures::TryStreamExt;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::planted::planted;
use tidewater_model::{Code, ColumnId, DbId, ShardId, SnapshotId};

/// A job that seems to have taken longer than this has met a step of the clock.
const MOST_WASTED_TIME: Duration = Duration::from_secs(24 * 60 * 60);

pub(super) struct Job {
    pub lake: Lake,
    pub head: Arc<Head>,
    pub shard: ShardId,
    pub lane: Lane,
    pub databases: RangeInclusive<DbId>,
    pub table: TableNow,
    pub style: Style,
    /// More than it should take.
    pub time: Duration,
}

impl Task {
    /// What commits the runs that [`Job::make_runs`] has made for it.
    pub fn edit_for(&self, mut made: Vec<Run>) -> Outcome<LaneEdit> {
        if matches!(self, Self::Base { .. }) {
            return Ok(LaneEdit::Base(made.remove(0)));
        }
        let (old, new) = (Vec::from_iter(self.inputs().cloned()), made);
        let [before, after] = [&old, &new].map(|runs| runs.iter().map(Run::rows).sum::<u64>());
        // Only damage to a file without checksums can hide a row from the rewrite.
        if before != after && !old.iter().any(Run::is_inherited) {
            let message = format!("a rewrite found {after} of {before} rows: a file is damaged");
            return Err(Code::Unavailable.error(message).into());
        }
        Ok(LaneEdit::Replace { old, new })
    }
}

impl Lake {
    /// More than a task should take for these databases.
    pub(super) fn time_for_job(
        &self,
        shard: ShardId,
        lane: Lane,
        task: &Task,
        databases: &RangeInclusive<DbId>,
    ) -> Duration {
        let files = task.files().filter(|file| file.may_hold(databases));
        let wasted = self.compactor.jobs_of(shard).wasted.lock().remove(&lane).unwrap_or_default();
        files.map(|file| time_for(file.rows, file.bytes)).sum::<Duration>().max(2 * wasted)
    }

    pub(super) fn note_wasted(&self, shard: ShardId, lane: Lane, time: Duration) {
        self.compactor.jobs_of(shard).wasted.lock().insert(lane, time.min(MOST_WASTED_TIME));
    }
}

impl Job {
    /// For a task that is done in one go. `None` if it should be tried again at once.
    pub async fn finish(self, task: Task) -> Outcome<Option<LaneEdit>> {
        let lake = self.lake.clone();
        let pool = &lake.compactor.mergers;
        match task {
            Task::Expire(snapshot) => Ok(Some(LaneEdit::Expire(snapshot))),
            Task::Thin(snapshot) => Ok(Some(LaneEdit::Thin(snapshot))),
            Task::Renew(files) => lake.on_one_of((pool, 0), self.renew(files)).await.map(Some),
            Task::Merge(_) | Task::Split(..) | Task::Base { .. } => {
                self.make_runs(&task, pool).await?.map(|made| task.edit_for(made)).transpose()
            }
        }
    }

    /// `None` if it should be tried again at once.
    pub async fn make_runs(self, task: &Task, pool: &Pool) -> Outcome<Option<Vec<Run>>> {
        let (lake, room) = (self.lake.clone(), (pool, task.memory_bytes()));
        let inputs = task.inputs().cloned().collect();
        if !matches!(task, Task::Base { .. }) {
            let parting = if let Task::Split(_, at) = task { Some(*at) } else { None };
            return lake.on_one_of(room, self.replace(inputs, parting)).await.map(Some);
        }
        // Asked here, as a bug is planted for a thread and the job gets a new one.
        let cuts_in_time = planted("base-as-a-cut-in-time");
        match lake.on_one_of(room, self.base(inputs, cuts_in_time)).await {
            // It looks up what had ended by the horizon, which has moved.
            Err(Fault::Failed(error)) if error.code == Code::PastRetention => Ok(None),
            base => Ok(Some(vec![base?])),
        }
    }

    /// Makes one run of `old`, or two that part after a snapshot.
    async fn replace(self, old: Vec<Run>, parting: Option<SnapshotId>) -> Outcome<Vec<Run>> {
        let (mut new, mut after_snapshot) = (Vec::new(), None);
        for to in parting.into_iter().chain([self.head.snapshot]) {
            let rows = Rows::Changes { after_snapshot, after_time: None };
            new.push(self.rewrite(&old, rows, to, LeftOut::default()).await?);
            after_snapshot = Some(to);
        }
        Ok(new)
    }

    async fn base(self, mut inputs: Vec<Run>, cuts_in_time: bool) -> Outcome<Run> {
        let mut span =
            inputs.iter().map(|run| run.span).reduce(Span::join).expect("a base has inputs");
        // What ended by the horizon has ended for every read that is still allowed.
        let horizon = self.lake.objects.latest().horizon;
        let cut = match span.last <= horizon.snapshot {
            true => horizon.cut(),
            false => Cut::at(span.last),
        };
        let (ended, latest) = self.ended(cut).await?;
        if let Lane::Table(app, table) = self.lane
            && inputs.iter().any(|run| self.table.lacks_columns_of(run))
        {
            let shown = self.lake.shown_columns(&self.head, self.shard, (app, table)).await?;
            for run in &mut inputs {
                run.shreds.retain(|shred| shown.contains(&shred.column));
                run.defaults.written.retain(|column| shown.contains(column));
            }
        }
        let base = self.rewrite(&inputs, Rows::Live, self.head.snapshot, ended).await?;
        span.latest = span.latest.max(latest);
        if cuts_in_time {
            span.latest = base.span.latest;
        }
        Ok(Run { span, ..base })
    }

    pub fn want(
        &self,
        lane: Lane,
        cut: Cut,
        rows: Rows,
        envelope: &[Envelope],
        values: Values,
    ) -> Want {
        let target =
            Target { shard: self.shard, lane, cut, rows, databases: self.databases.clone() };
        Want { purpose: Purpose::Compact, ..Want::new(target, envelope, values) }
    }

    async fn rewrite(
        &self,
        runs: &[Run],
        rows: Rows,
        to: SnapshotId,
        ended: LeftOut,
    ) -> Outcome<Run> {
        let stored = runs.iter().flat_map(|run| run.shreds.iter().copied());
        let defaults = self.table.defaults.iter().map(|default| default.shred);
        let shreds = Vec::from_iter(stored.chain(defaults).collect::<BTreeSet<_>>());
        // A base spans all of history, however soon it is replaced.
        let gathered = &runs[usize::from(rows == Rows::Live && runs.len() > 1)..];
        let span = gathered.iter().map(|run| run.span).reduce(Span::join).unwrap_or_default();
        let mut writer = RunWriter::new(&self.lake, self.shard, &shreds, self.style, self.time)
            .for_rows_of(span);
        let cut = Cut::at(to);
        let values = Values::Typed(shreds, self.table.defaults.clone());
        let want = self.want(self.lane, cut, rows, &Envelope::ALL, values);
        let sources = runs.iter().map(Source::run).collect();
        let mut batches = merge(self.lake.objects.clone(), want, sources, ended.rows);
        while let Some(batch) = batches.try_next().await? {
            writer.write(&ended.own_columns.trim(batch)).await?;
        }
        // A column that has since been dropped keeps its default only if every input had it.
        let is_in_all =
            |column: &ColumnId| runs.iter().all(|run| run.defaults.written.contains(column));
        let inherited = runs[0].defaults.written.iter().copied().filter(is_in_all);
        let written: BTreeSet<_> = inherited.chain(self.table.defaulted_columns()).collect();
        writer.finish(written.into_iter().collect()).await
    }
}
