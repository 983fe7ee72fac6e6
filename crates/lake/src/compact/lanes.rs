//! Carrying out the policy's tasks: merging runs, and cutting bases.

use super::edit::{Edit, LaneEdit};
use super::policy::{Situation, Task, next_merge, next_task, settled_to};
use super::run_writer::{RunWriter, time_for};
use crate::files::{Columns, Style, log};
use crate::layout::Envelope;
use crate::manifest::{Apps, Head, Lane, Run, Span};
use crate::objects::Outcome;
use crate::read::database::{STORED_ROW, stored_rows};
use crate::read::merge::{Ended, merge};
use crate::read::plan::{Source, Target};
use crate::read::scan::read;
use crate::read::source::{Purpose, Values, Want};
use crate::{ALL_DATABASES, AddedDefault, Cut, Lake, Rows, StoredRow};
use futures::TryStreamExt;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::planted::planted;
use tidewater_model::schema::Schema;
use tidewater_model::{AppId, ColumnId, DbId, ShardId, SnapshotId, TableId, Timestamp, Version};
use tokio::sync::Semaphore;

/// Changes may outlast retention by this fraction of it.
const SLACK_DIVISOR: u32 = 16;

const SHOWN_TIME: Duration = Duration::from_secs(30);
/// A job that seems to have taken longer than this has met a step of the clock.
const MOST_WASTED_TIME: Duration = Duration::from_secs(24 * 60 * 60);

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
    fn lacks_columns_of(&self, run: &Run) -> bool {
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
        let tending = self.compactor.tending(shard);
        let _turn = tending.lanes.lock().await;
        let (mut any, shown) = (false, self.shown(shard, forced).await?);
        for lane in self.manifest(&self.objects.latest(), shard).await?.lanes.keys() {
            any |= self.tend_lane(shard, *lane, shown, forced).await?;
        }
        Ok(any)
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
        // A long job commits before it unpins, so `head` must be taken after this.
        let pinned = self.compactor.pinned.lock().get(&(shard, lane)).copied();
        let head = self.objects.latest();
        let manifest = self.manifest(&head, shard).await?;
        let files = self.whole_lane(shard, &manifest.lanes[&lane]).await?;
        let table = self.table_now(&*self.objects.apps(&head).await?, lane).await?;
        let now = self.options.now();
        let situation = Situation {
            now,
            horizon: head.horizon,
            shown,
            slack: self.options.retention() / SLACK_DIVISOR,
            base_rows: self.options.base_rows,
            era_bytes: self.options.file_bytes / 4,
            defaults: table.defaults.clone(),
            may_have_ended: match lane {
                Lane::Log | Lane::Created | Lane::Deleted => false,
                Lane::Own => true,
                Lane::Table(..) => {
                    table.dropped
                        || manifest.lanes.contains_key(&Lane::Deleted)
                        || files.bases.first().is_some_and(|base| table.lacks_columns_of(base))
                }
            },
            forced,
        };
        let settled_to = settled_to(&files, shown);
        let task = match pinned {
            Some(pinned) => next_merge(files, pinned, &situation),
            None => next_task(&files, &situation),
        };
        let Some(task) = task else { return Ok(false) };
        let rows = task.inputs().map(Run::rows).sum::<u64>();
        let wasted = self.compactor.tending(shard).wasted.lock().remove(&lane).unwrap_or_default();
        let time = time_for(rows).max(2 * wasted);
        let is_settled = !matches!(task, Task::Base { .. })
            && task.inputs().all(|run| run.span.last <= settled_to);
        let style = if is_settled { Style::Packed } else { Style::Plain };
        let job = Job { lake: self.clone(), head, shard, lane, table, style, time };
        match pinned {
            _ if rows <= self.options.long_job_rows || forced => {
                job.finish(task, &self.compactor.mergers).await?
            }
            None => job.start_long(task),
            Some(_) => return Ok(false),
        }
        Ok(true)
    }
}

struct Job {
    lake: Lake,
    head: Arc<Head>,
    shard: ShardId,
    lane: Lane,
    table: TableNow,
    style: Style,
    /// More than it should take.
    time: Duration,
}

impl Job {
    async fn finish(self, task: Task, threads: &Semaphore) -> Outcome<()> {
        let (lake, shard, lane) = (self.lake.clone(), self.shard, self.lane);
        let began = lake.options.now();
        let edit = match task {
            Task::Expire(snapshot) => LaneEdit::Expire(snapshot),
            Task::Thin(snapshot) => LaneEdit::Thin(snapshot),
            Task::Merge(runs) => lake.on_one_of(threads, self.replace(runs, None)).await?,
            Task::Split(run, at) => {
                lake.on_one_of(threads, self.replace(vec![run], Some(at))).await?
            }
            Task::Base { .. } => {
                // Asked here, as a bug is planted for a thread and the job gets a new one.
                let cuts_in_time = planted("base-as-a-cut-in-time");
                lake.on_one_of(threads, self.base(task.inputs().cloned().collect(), cuts_in_time))
                    .await?
            }
        };
        if !lake.commit_edit(shard, Edit::Lane(lane, edit)).await? {
            let wasted = lake.options.now().since(began).min(MOST_WASTED_TIME);
            lake.compactor.tending(shard).wasted.lock().insert(lane, wasted);
        }
        Ok(())
    }

    /// A large base takes hours, and new runs must go on being merged meanwhile.
    fn start_long(self, task: Task) {
        let (lake, key) = (self.lake.clone(), (self.shard, self.lane));
        let last = task.inputs().map(|run| run.span.last).max().unwrap_or_default();
        lake.compactor.pinned.lock().insert(key, last);
        lake.clone().spawn(async move {
            if let Err(fault) = self.finish(task, &lake.compactor.long_mergers).await {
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
            new.push(self.rewrite(&old, rows, to, None).await?);
            after_snapshot = Some(to);
        }
        let [before, after] = [&old, &new].map(|runs| runs.iter().map(Run::rows).sum::<u64>());
        assert_eq!(before, after, "a rewrite keeps every row");
        Ok(LaneEdit::Replace { old, new })
    }

    async fn base(self, mut inputs: Vec<Run>, cuts_in_time: bool) -> Outcome<LaneEdit> {
        let mut span =
            inputs.iter().map(|run| run.span).reduce(Span::join).expect("a base has inputs");
        // What ended by the horizon has ended for every read that is still allowed.
        let horizon = self.lake.objects.latest().horizon;
        let cut = match span.last <= horizon.snapshot {
            true => horizon.cut(),
            false => Cut { snapshot: span.last, time: None },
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

    fn want(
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
        ended: Option<Ended>,
    ) -> Outcome<Run> {
        let stored = runs.iter().flat_map(|run| run.shreds.iter().copied());
        let defaults = self.table.defaults.iter().map(|default| default.shred);
        let shreds = Vec::from_iter(stored.chain(defaults).collect::<BTreeSet<_>>());
        let mut writer = RunWriter::new(&self.lake, self.shard, &shreds, self.style, self.time);
        let cut = Cut { snapshot: to, time: None };
        let values = Values::Typed(shreds, self.table.defaults.clone());
        let want = self.want(self.lane, cut, rows, &Envelope::ALL, values);
        let sources = runs.iter().map(Source::run).collect();
        let mut batches = merge(self.lake.objects.clone(), want, sources, ended);
        while let Some(batch) = batches.try_next().await? {
            writer.write(&batch).await?;
        }
        // A column that has since been dropped keeps its default only if every input had it.
        let is_in_all =
            |column: &ColumnId| runs.iter().all(|run| run.defaults.written.contains(column));
        let inherited = runs[0].defaults.written.iter().copied().filter(is_in_all);
        let written: BTreeSet<_> = inherited.chain(self.table.defaulted_columns()).collect();
        writer.finish(written.into_iter().collect()).await
    }

    /// Which rows had ended with their database or table by a cut, and the last such event's time.
    async fn ended(&self, cut: Cut) -> Outcome<(Option<Ended>, Timestamp)> {
        let mut latest = Timestamp(0);
        if !self.lane.is_data() {
            return Ok((None, latest));
        }
        let mut gone = FxHashSet::default();
        let deleted = self.for_each_row(Lane::Deleted, cut, |db, row| {
            latest = latest.max(row.time);
            gone.insert(db);
        });
        deleted.await?;

        let mut own_tables = FxHashMap::<DbId, Vec<TableId>>::default();
        let dropped_in = match self.lane {
            Lane::Table(app, table) if self.table.dropped => self.dropped_in(app, table).await?,
            _ => None,
        };
        if self.lane == Lane::Own || dropped_in.is_some() {
            let log = self.for_each_row(Lane::Log, cut, |db, row| {
                if self.lane == Lane::Own && row.rowid == log::OWN_SCHEMA_ROW {
                    let schema: Schema = row.detail().unwrap_or_default();
                    own_tables.insert(db, schema.tables.iter().map(|table| table.id).collect());
                } else if dropped_in.is_some_and(|version| row.version >= version) {
                    gone.insert(db);
                } else {
                    return;
                }
                latest = latest.max(row.time);
            });
            log.await?;
        }
        let ended = move |db, table: TableId| {
            let is_unlisted = |tables: &Vec<_>| !tables.contains(&table);
            gone.contains(&db)
                || (table >= TableId::FIRST_OWN && own_tables.get(&db).is_some_and(is_unlisted))
        };
        Ok((Some(Arc::new(ended)), latest))
    }

    /// A version from which on no live version knows a table that the newest one lacks.
    async fn dropped_in(&self, app: AppId, table: TableId) -> Outcome<Option<Version>> {
        let newest = self.lake.version(app, self.table.version).await?;
        for live in (newest.oldest_live.0.max(1)..newest.version.0).map(Version) {
            if self.lake.version(app, live).await?.schema.table(table).is_some() {
                return Ok(None);
            }
        }
        Ok(Some(newest.version))
    }

    async fn for_each_row(
        &self,
        lane: Lane,
        cut: Cut,
        mut visit: impl FnMut(DbId, StoredRow),
    ) -> Outcome<()> {
        let want = self.want(lane, cut, Rows::Live, &STORED_ROW, Values::Encoded);
        let mut batches = read(self.lake.objects.clone(), want);
        while let Some(batch) = batches.try_next().await? {
            let rows = batch.databases().iter().zip(stored_rows(&batch));
            rows.for_each(|(db, row)| visit(DbId(*db), row));
        }
        Ok(())
    }
}
