//! Asks the policy what each of a shard's lanes needs next, and starts a job for it.

use super::edit::{Edit, LaneEdit};
use super::job::Job;
use super::policy::{Situation, next_merge, next_task};
use crate::manifest::{Apps, Lane, Run, Underway};
use crate::objects::Outcome;
use crate::{ALL_DATABASES, AddedDefault, Lake};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::{ColumnId, ShardId, SnapshotId, Version};

/// The least for a log that is kept for its keys, which would otherwise lie in thousands of runs.
const KEYS_SLACK: Duration = Duration::from_secs(5 * 60);

const SHOWN_TIME: Duration = Duration::from_secs(30);

/// A lane's table under its app's newest version.
#[derive(Default)]
pub(super) struct TableNow {
    pub version: Version,
    pub defaults: Vec<AddedDefault>,
    pub dropped: bool,
    columns: BTreeSet<ColumnId>,
}

impl TableNow {
    /// Whether a run has values in a column that has been dropped.
    pub fn lacks_columns_of(&self, run: &Run) -> bool {
        self.version > Version(0) && run.shreds.iter().any(|it| !self.columns.contains(&it.column))
    }

    pub fn defaulted_columns(&self) -> impl Iterator<Item = ColumnId> {
        self.defaults.iter().map(|default| default.shred.column)
    }
}

impl Lake {
    pub(super) async fn table_now(&self, apps: &Apps, lane: Lane) -> Outcome<TableNow> {
        let Lane::Table(app, table) = lane else { return Ok(TableNow::default()) };
        if apps.newest(app) == Version(0) {
            return Ok(TableNow::default());
        }
        let newest = self.version(app, apps.newest(app)).await?;
        let table = newest.schema.table(table);
        let columns = table.iter().flat_map(|table| &table.columns);
        let defaults = columns.clone().filter_map(AddedDefault::of).collect();
        let columns = columns.map(|column| column.id).collect();
        Ok(TableNow { version: newest.version, defaults, dropped: table.is_none(), columns })
    }

    /// Does the next task of each of a shard's lanes. Says whether there was any.
    pub(super) async fn tend_lanes(&self, shard: ShardId, forced: bool) -> Outcome<bool> {
        let jobs = self.compactor.jobs_of(shard);
        let _turn = jobs.lanes.lock().await;
        let (mut any, shown) = (false, self.shown(shard, forced).await?);
        // A lane with a damaged file fails every time, and must not hold up those after it.
        let mut failure = None;
        for lane in self.manifest(&self.objects.latest(), shard).await?.lanes.keys() {
            match self.tend_lane(shard, *lane, shown, forced).await {
                Ok(did) => any |= did,
                Err(fault) => failure = failure.or(Some(fault)),
            }
        }
        failure.map_or(Ok(any), Err)
    }

    /// No later than the snapshot that outside engines are shown. Finding that out takes every
    /// shard's manifest, so it is done seldom, and only while one of this shard's bases waits for it.
    async fn shown(&self, shard: ShardId, forced: bool) -> Outcome<SnapshotId> {
        let (head, now) = (self.objects.latest(), self.options.now());
        let (shown, looked) = *self.compactor.shown.lock();
        let manifest = self.manifest(&head, shard).await?;
        let mut bases = manifest.lanes.values().filter_map(|lane| lane.bases.last());
        let is_recent = (looked..looked.plus(SHOWN_TIME)).contains(&now);
        if !forced && (is_recent || bases.all(|base| base.span.last <= shown)) {
            return Ok(shown);
        }
        let shown = self.shredded_snapshot(&head).await?;
        *self.compactor.shown.lock() = (shown, now);
        Ok(shown)
    }

    async fn tend_lane(
        &self,
        shard: ShardId,
        lane: Lane,
        shown: SnapshotId,
        forced: bool,
    ) -> Outcome<bool> {
        let head = self.objects.latest();
        let manifest = self.manifest(&head, shard).await?;
        let files = self.whole_lane(shard, &manifest.lanes[&lane]).await?;
        let table = self.table_now(&*self.objects.apps(&head).await?, lane).await?;
        let usual = Situation::usual(&self.options, self.options.now(), head.horizon, shown);
        let slack = usual.slack;
        let held = (lane == Lane::Log).then(|| self.horizon_for_keys(&files, head.horizon));
        let (horizon, slack) =
            held.flatten().map_or((head.horizon, slack), |held| (held, slack.max(KEYS_SLACK)));
        let situation = Situation {
            horizon,
            slack,
            defaults: table.defaults.clone(),
            may_have_ended: match lane {
                // This shard doesn't hear of what ends in the others that have rows there.
                _ if files.bases.first().is_some_and(Run::is_inherited) => true,
                Lane::Log | Lane::Created | Lane::Deleted => false,
                Lane::Own => true,
                Lane::Table(..) => {
                    table.dropped
                        || manifest.lanes.contains_key(&Lane::Deleted)
                        || files.bases.first().is_some_and(|base| table.lacks_columns_of(base))
                }
            },
            forced,
            ..usual
        };
        let pinned = files.underway.as_ref().map(Underway::reach);
        let task = match pinned {
            Some(_) if forced => return self.see_through(shard, lane, shown).await.map(|()| true),
            Some(pinned) => {
                self.keep_going(shard, lane, shown);
                next_merge(files.clone(), pinned, &situation)
            }
            None => next_task(&files, &situation),
        };
        let Some(task) = task else { return Ok(false) };
        if let Some(job) = task.in_steps(self.options.long_job_rows, rand::random()) {
            let begin = Edit::Lane(lane, LaneEdit::Begin(job));
            return Ok(pinned.is_none() && self.commit_edit(shard, begin).await.map(|_| true)?);
        }
        let (databases, style) = (ALL_DATABASES, task.style(&files, shown));
        let time = self.time_for_job(shard, lane, &task, &databases);
        let job = Job { lake: self.clone(), head, shard, lane, databases, table, style, time };
        job.finish(task).await.map(|()| true)
    }
}
