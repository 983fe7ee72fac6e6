//! Carries out one of the policy's tasks: merges runs, or cuts a base.

use super::edit::{Edit, LaneEdit};
use super::ended::LeftOut;
use super::lanes::TableNow;
use super::policy::Task;
use super::run_writer::RunWriter;
use crate::files::Style;
use crate::layout::Envelope;
use crate::manifest::{Head, Lane, Run, Span};
use crate::objects::{Fault, Outcome};
use crate::read::merge::merge;
use crate::read::plan::{Source, Target};
use crate::read::source::{Purpose, Values, Want};
use crate::{ALL_DATABASES, Cut, Lake, Rows};
use futures::TryStreamExt;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::planted::planted;
use tidewater_model::{Code, ColumnId, ShardId, SnapshotId};
use tokio::sync::Semaphore;

/// A job that seems to have taken longer than this has met a step of the clock.
const MOST_WASTED_TIME: Duration = Duration::from_secs(24 * 60 * 60);

pub(super) struct Job {
    pub lake: Lake,
    pub head: Arc<Head>,
    pub shard: ShardId,
    pub lane: Lane,
    pub table: TableNow,
    pub style: Style,
    /// More than it should take.
    pub time: Duration,
}

impl Job {
    pub async fn finish(self, task: Task, threads: &Semaphore) -> Outcome<()> {
        let (lake, shard, lane) = (self.lake.clone(), self.shard, self.lane);
        let began = lake.options.now();
        let edit = match task {
            Task::Expire(snapshot) => LaneEdit::Expire(snapshot),
            Task::Thin(snapshot) => LaneEdit::Thin(snapshot),
            Task::Merge(runs) => lake.on_one_of(threads, self.replace(runs, None)).await?,
            Task::Split(run, at) => {
                lake.on_one_of(threads, self.replace(vec![run], Some(at))).await?
            }
            Task::Renew(files) => lake.on_one_of(threads, self.renew(files)).await?,
            Task::Base { .. } => {
                // Asked here, as a bug is planted for a thread and the job gets a new one.
                let cuts_in_time = planted("base-as-a-cut-in-time");
                let base = self.base(task.inputs().cloned().collect(), cuts_in_time);
                match lake.on_one_of(threads, base).await {
                    // It looks up what had ended by the horizon, which has moved. The next try is at once.
                    Err(Fault::Failed(error)) if error.code == Code::PastRetention => return Ok(()),
                    base => base?,
                }
            }
        };
        if !lake.commit_edit(shard, Edit::Lane(lane, edit)).await? {
            let wasted = lake.options.now().since(began).min(MOST_WASTED_TIME);
            lake.compactor.jobs_of(shard).wasted.lock().insert(lane, wasted);
        }
        Ok(())
    }

    /// A large base takes hours, and new runs must go on being merged meanwhile.
    pub fn start_long(self, task: Task) {
        let (lake, key) = (self.lake.clone(), (self.shard, self.lane));
        let last = task.inputs().map(|run| run.span.last).max().unwrap_or_default();
        lake.compactor.pinned.lock().insert(key, last);
        lake.clone().spawn(async move {
            if let Err(fault) = self.finish(task, &lake.compactor.long_mergers).await
                && lake.objects.latest().shard(key.0).is_ok()
            {
                tracing::warn!(shard = %key.0, lane = ?key.1, %fault, "compaction will try again");
                tokio::time::sleep(5 * super::LOOK_TIME).await;
            }
            lake.compactor.pinned.lock().remove(&key);
        });
    }

    /// Makes one run of `old`, or two that part after a snapshot.
    async fn replace(self, old: Vec<Run>, parting: Option<SnapshotId>) -> Outcome<LaneEdit> {
        let (mut new, mut after_snapshot) = (Vec::new(), None);
        for to in parting.into_iter().chain([self.head.snapshot]) {
            let rows = Rows::Changes { after_snapshot, after_time: None };
            new.push(self.rewrite(&old, rows, to, LeftOut::default()).await?);
            after_snapshot = Some(to);
        }
        let [before, after] = [&old, &new].map(|runs| runs.iter().map(Run::rows).sum::<u64>());
        // Only damage to a file without checksums can hide a row from the rewrite.
        if before != after && !old.iter().any(Run::is_inherited) {
            let message = format!("a rewrite found {after} of {before} rows: a file is damaged");
            return Err(tidewater_model::Code::Unavailable.error(message).into());
        }
        Ok(LaneEdit::Replace { old, new })
    }

    async fn base(self, mut inputs: Vec<Run>, cuts_in_time: bool) -> Outcome<LaneEdit> {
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
        Ok(LaneEdit::Base(Run { span, ..base }))
    }

    pub fn want(
        &self,
        lane: Lane,
        cut: Cut,
        rows: Rows,
        envelope: &[Envelope],
        values: Values,
    ) -> Want {
        let target = Target { shard: self.shard, lane, cut, rows, databases: ALL_DATABASES };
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
        let mut writer = RunWriter::new(&self.lake, self.shard, &shreds, self.style, self.time);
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
