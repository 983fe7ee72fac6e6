//! Asks the policy what each of a shard's lanes needs next, and starts a job for it.

use super::edit::{Edit, LaneEdit};
use super::job::Job;
use super::policy::{Situation, Task, next_merge, next_task};
use crate::manifest::{Apps, Lane, LaneFiles, Run, Underway};
use crate::objects::Outcome;
use crate::{ALL_DATABASES, AddedDefault, Lake};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::{ColumnId, ShardId, SnapshotId, Timestamp, Version};

/// The least for a log that is kept for its keys, which would otherwise lie in thousands of runs.
const KEYS_SLACK: Duration = Duration::from_secs(5 * 60);

/// Finished jobs wait about this long for others to share their commit.
const COMMIT_TIME: Duration = Duration::from_secs(10);

/// The edits that will share one manifest.
struct Pass {
    began: Timestamp,
    edits: Vec<(Lane, LaneEdit)>,
}

impl Pass {
    fn new(began: Timestamp) -> Self {
        Self { began, edits: Vec::new() }
    }
}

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
        let Lane::Table(app, id) = lane else { return Ok(TableNow::default()) };
        if apps.newest(app) == Version(0) {
            return Ok(TableNow::default());
        }
        let newest = self.version(app, apps.newest(app)).await?;
        let table = newest.schema.table(id);
        let columns = table.iter().flat_map(|table| &table.columns);
        // Outside engines read the defaults of the version that they are shown.
        let shown = self.version(app, apps.0[&app].released()).await?;
        let shown = shown.schema.table(id).into_iter().flat_map(|table| &table.columns);
        let defaults = shown.filter_map(AddedDefault::of).collect();
        let columns = columns.map(|column| column.id).collect();
        Ok(TableNow { version: newest.version, defaults, dropped: table.is_none(), columns })
    }

    /// Does the next task of each of a shard's lanes. Says whether there was any.
    pub(super) async fn tend_lanes(&self, shard: ShardId, forced: bool) -> Outcome<bool> {
        let jobs = self.compactor.jobs_of(shard);
        let _turn = jobs.lanes.lock().await;
        let head = self.objects.latest();
        let (shown, mut pass) = (head.shredded_snapshot(), Pass::new(self.now()));
        // A lane with a damaged file fails every time, and must not hold up those after it.
        let (mut any, mut failure) = (false, None);
        for lane in self.manifest(&head, shard).await?.lanes.keys() {
            match self.tend_lane(shard, *lane, shown, forced, &mut pass).await {
                Ok(did) => any |= did,
                Err(fault) => failure = failure.or(Some(fault)),
            }
            if self.now().since(pass.began) >= COMMIT_TIME {
                self.commit_pass(shard, &mut pass).await?;
            }
        }
        self.commit_pass(shard, &mut pass).await?;
        failure.map_or(Ok(any), Err)
    }

    async fn commit_pass(&self, shard: ShardId, pass: &mut Pass) -> Outcome<()> {
        let lanes = Vec::from_iter(pass.edits.iter().map(|(lane, _)| *lane));
        let edit = Edit::Lanes(std::mem::take(&mut pass.edits));
        if !lanes.is_empty() && !self.commit_edit(shard, edit).await? {
            let time = self.now().since(pass.began);
            lanes.into_iter().for_each(|lane| self.note_wasted(shard, lane, time));
        }
        pass.began = self.now();
        Ok(())
    }

    /// A task that reads a damaged file would come first for ever, while later runs pile up. Those are
    /// merged first. It is still tried when they are done, as it may not need the damaged part.
    fn around_damage(&self, shard: ShardId, task: Task, lane: &LaneFiles, at: &Situation) -> Task {
        let is_damaged = |run: &&Run| run.files.iter().any(|it| self.is_damaged(shard, it));
        let last = task.inputs().filter(is_damaged).map(|run| run.span.last).max();
        match last.and_then(|last| next_merge(lane.clone(), last, at)) {
            Some(later) => self.around_damage(shard, later, lane, at),
            None => task,
        }
    }

    async fn tend_lane(
        &self,
        shard: ShardId,
        lane: Lane,
        shown: SnapshotId,
        forced: bool,
        pass: &mut Pass,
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
            Some(_) if forced => {
                self.commit_pass(shard, pass).await?;
                return self.see_through(shard, lane, shown).await.map(|()| true);
            }
            Some(pinned) => {
                self.keep_going(shard, lane, shown);
                next_merge(files.clone(), pinned, &situation)
            }
            None => next_task(&files, &situation),
        };
        let task = task.map(|task| self.around_damage(shard, task, &files, &situation));
        let Some(task) = task else { return Ok(false) };
        if let Some(job) = task.in_steps(self.options.long_job_rows, rand::random()) {
            pass.edits.extend(pinned.is_none().then_some((lane, LaneEdit::Begin(job))));
            return Ok(pinned.is_none());
        }
        let (databases, style) = (ALL_DATABASES, task.style(&files, shown));
        let time = self.time_for_job(shard, lane, &task, &databases);
        let job = Job { lake: self.clone(), head, shard, lane, databases, table, style, time };
        let edit =
            job.finish(task).await?.map(|it| LaneEdit::UnlessPurged(files.purged_to, it.into()));
        pass.edits.extend(edit.map(|edit| (lane, edit)));
        Ok(true)
    }
}
