//! Sees a lane's long job through, from whichever step its manifest has reached.
//!
//! The shard's node hands the steps out, to itself and to any lake node that has room, and commits
//! each as it ends. So a node that dies costs only the steps that were running.

use super::edit::{Edit, LaneEdit};
use super::job::Job;
use super::policy::Task;
use super::{COMPACT_TIMEOUT, LOOK_TIME};
use crate::Lake;
use crate::manifest::{Lane, LaneFiles, Run, Underway};
use crate::node::Call;
use crate::objects::Outcome;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_model::config::Role;
use tidewater_model::{NodeId, Result, ShardId, SnapshotId};
use tidewater_net::Service;

/// One step, for any node to carry out.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Errand {
    shard: ShardId,
    lane: Lane,
    job: u64,
    step: usize,
    /// One that has the job.
    snapshot: SnapshotId,
    /// What outside engines are shown.
    shown: SnapshotId,
    /// More than it should take.
    time: Duration,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Stepped {
    Made(Vec<Run>),
    /// The node has no room for it now.
    Busy,
    /// The job has ended, or the horizon has moved under the step.
    Void,
}

impl Lake {
    /// A large base takes hours, and new runs must go on being merged meanwhile.
    pub(super) fn keep_going(&self, shard: ShardId, lane: Lane, shown: SnapshotId) {
        let turn = self.compactor.jobs_of(shard).long_turn(lane);
        let (Ok(turn), lake) = (turn.try_lock_owned(), self.clone()) else { return };
        self.spawn(async move {
            let (_turn, work) = (turn, |_| lake.work_on(shard, lane, shown));
            if let Err(fault) = lake.objects.planned(SnapshotId(0), work).await
                && lake.objects.latest().shard(shard).is_ok()
            {
                tracing::warn!(%shard, ?lane, %fault, "compaction will try again");
                tokio::time::sleep(5 * LOOK_TIME).await;
            }
        });
    }

    pub(super) async fn see_through(
        &self,
        shard: ShardId,
        lane: Lane,
        shown: SnapshotId,
    ) -> Outcome<()> {
        let turn = self.compactor.jobs_of(shard).long_turn(lane);
        let _turn = turn.lock().await;
        self.work_on(shard, lane, shown).await
    }

    /// Tries each step that is left once, and ends the job if all are then done.
    async fn work_on(&self, shard: ShardId, lane: Lane, shown: SnapshotId) -> Outcome<()> {
        let Some((job, task, _)) = self.underway(shard, lane).await? else { return Ok(()) };
        let (snapshot, config) = (self.objects.latest().snapshot, self.net.config());
        let errand = |step| {
            let time = self.time_for_job(shard, lane, &task, &job.databases(step));
            Errand { shard, lane, job: job.id, step, snapshot, shown, time }
        };
        let errands = Mutex::new(job.steps_left().rev().map(errand).collect());
        let me = self.net.me();
        let others = config.with_role(Role::Lake).map(|node| node.id).filter(|id| *id != me);
        let workers = [me].into_iter().chain(others).map(|node| self.hand_out(&errands, node));
        let workers = Vec::from_iter(workers);
        join_all(workers).await.into_iter().collect::<Outcome<()>>()?;
        self.end_if_done(shard, lane).await
    }

    /// Keeps one node busy. Another node that fails is left out, and its step goes to the rest.
    async fn hand_out(&self, errands: &Mutex<Vec<Errand>>, node: NodeId) -> Outcome<()> {
        let next = || errands.lock().pop().filter(|errand| self.looks_after(errand.shard));
        while let Some(errand) = next() {
            let stepped = match node == self.net.me() {
                true => self.take_step(errand, true).await?,
                false => self.ask_for_step(node, errand).await.unwrap_or(Stepped::Void),
            };
            let Stepped::Made(made) = stepped else {
                errands.lock().push(errand);
                if matches!(stepped, Stepped::Void) {
                    break;
                }
                tokio::time::sleep(LOOK_TIME).await;
                continue;
            };
            let Errand { shard, lane, job, step, time, .. } = errand;
            let edit = Edit::Lanes(vec![(lane, LaneEdit::Step { job, step, made })]);
            if !self.commit_edit(shard, edit).await? {
                self.note_wasted(shard, lane, time);
            }
        }
        Ok(())
    }

    async fn ask_for_step(&self, node: NodeId, errand: Errand) -> Option<Stepped> {
        let (call, time) = (Call::Step(errand), errand.time.clamp(10 * LOOK_TIME, COMPACT_TIMEOUT));
        let reply: Result<_> = self.net.call(node, Service::Lake, &call, time).await.ok()?;
        reply.ok()
    }

    /// Writes a step's files, for the shard's node to commit.
    pub(crate) async fn take_step(&self, errand: Errand, may_wait: bool) -> Outcome<Stepped> {
        let Errand { shard, lane, step, shown, time, .. } = errand;
        self.objects.at_least(errand.snapshot).await?;
        let found = self.underway(shard, lane).await?.filter(|(job, ..)| job.id == errand.job);
        let Some((underway, task, files)) = found else { return Ok(Stepped::Void) };
        let pool = &self.compactor.long_mergers;
        if !may_wait && !pool.has_room_for(task.memory_bytes()) {
            return Ok(Stepped::Busy);
        }
        let (head, databases) = (self.objects.latest(), underway.databases(step));
        let table = self.table_now(&*self.objects.apps(&head).await?, lane).await?;
        let style = task.style(&files, shown);
        let job = Job { lake: self.clone(), head, shard, lane, databases, table, style, time };
        let Some(made) = job.make_runs(&task, pool).await? else { return Ok(Stepped::Void) };
        metrics::counter!("tidewater_lake_job_steps_total").increment(1);
        Ok(Stepped::Made(made))
    }

    async fn end_if_done(&self, shard: ShardId, lane: Lane) -> Outcome<()> {
        let found = self.underway(shard, lane).await?;
        let done = found.filter(|(job, ..)| job.steps_left().next().is_none());
        let Some((job, task, _)) = done else { return Ok(()) };
        let edit = task.edit_for(job.made());
        let end = LaneEdit::End { job: job.id, edit: edit.clone().ok().map(Box::new) };
        self.commit_edit(shard, Edit::Lanes(vec![(lane, end)])).await?;
        edit.map(drop)
    }

    async fn underway(
        &self,
        shard: ShardId,
        lane: Lane,
    ) -> Outcome<Option<(Underway, Task, LaneFiles)>> {
        let manifest = self.manifest(&self.objects.latest(), shard).await?;
        let Some(recent) = manifest.lanes.get(&lane) else { return Ok(None) };
        let mut files = self.whole_lane(shard, recent).await?;
        let Some(job) = files.underway.take() else { return Ok(None) };
        Ok(Task::of(&job, &files).map(|task| (job, task, files)))
    }
}
