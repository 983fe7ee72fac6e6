//! Carrying out the policy's tasks: merging runs, and cutting bases.

use super::edit::{Edit, LaneEdit};
use super::policy::{Situation, Task, next_task};
use super::run_writer::RunWriter;
use crate::files::Columns;
use crate::files::log;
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
use tidewater_model::planted::planted;
use tidewater_model::schema::Schema;
use tidewater_model::{AppId, DbId, ShardId, TableId, Timestamp, Version};

/// Changes may outlast retention by this fraction of it.
const SLACK_DIVISOR: u32 = 16;

/// A lane's table under its app's newest version.
#[derive(Default)]
pub(super) struct TableNow {
    pub version: Version,
    pub defaults: Vec<AddedDefault>,
    pub dropped: bool,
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
        let defaults = columns.filter_map(AddedDefault::of).collect();
        Ok(TableNow { version: newest.version, defaults, dropped: table.is_none() })
    }

    /// Does the next task of each of a shard's lanes. Says whether there was any.
    pub(super) async fn tend_lanes(&self, shard: ShardId, forced: bool) -> Outcome<bool> {
        let locks = self.compactor.locks(shard);
        let _turn = locks.lanes.lock().await;
        let mut any = false;
        for lane in self.manifest(&self.objects.latest(), shard).await?.lanes.keys() {
            any |= self.tend_lane(shard, *lane, forced).await?;
        }
        Ok(any)
    }

    async fn tend_lane(&self, shard: ShardId, lane: Lane, forced: bool) -> Outcome<bool> {
        let head = self.objects.latest();
        let manifest = self.manifest(&head, shard).await?;
        let files = self.whole_lane(shard, &manifest.lanes[&lane]).await?;
        let table = self.table_now(&*self.objects.apps(&head).await?, lane).await?;
        let now = self.options.now();
        let situation = Situation {
            now,
            horizon: head.horizon,
            slack: now.since(self.options.oldest_retained(now)) / SLACK_DIVISOR,
            base_rows: self.options.base_rows,
            defaults_from: table.defaults.iter().map(|d| d.added_in).max().unwrap_or_default(),
            may_have_ended: match lane {
                Lane::Log | Lane::Created | Lane::Deleted => false,
                Lane::Own => true,
                Lane::Table(..) => table.dropped || manifest.lanes.contains_key(&Lane::Deleted),
            },
            forced,
        };
        let edit = match next_task(&files, &situation) {
            None => return Ok(false),
            Some(Task::Expire(snapshot)) => LaneEdit::Expire(snapshot),
            Some(Task::Thin(snapshot)) => LaneEdit::Thin(snapshot),
            Some(task) => {
                let _permit = self.compactor.mergers.acquire().await;
                let job = Job { lake: self.clone(), head, shard, lane, table };
                self.on_own_thread(job.run(task)).await?
            }
        };
        self.commit_edit(shard, Edit::Lane(lane, edit)).await.map(|_| true)
    }
}

struct Job {
    lake: Lake,
    head: Arc<Head>,
    shard: ShardId,
    lane: Lane,
    table: TableNow,
}

impl Job {
    async fn run(self, task: Task) -> Outcome<LaneEdit> {
        match task {
            Task::Merge(old) => {
                let new = self.rewrite(&old, Rows::ALL, None).await?;
                let rows = old.iter().map(Run::rows).sum::<u64>();
                assert_eq!(new.rows(), rows, "a merge keeps every row");
                Ok(LaneEdit::Merge { old, new })
            }
            Task::Base { from, runs } => {
                let inputs: Vec<_> = from.into_iter().chain(runs).collect();
                let spans = inputs.iter().map(|run| run.span);
                let mut span = spans.reduce(Span::join).expect("a base has inputs");
                // What ended by the horizon has ended for every read that is still allowed.
                let cut = match span.last <= self.head.horizon.snapshot {
                    true => self.head.horizon.cut(),
                    false => Cut { snapshot: span.last, time: None },
                };
                let (ended, latest) = self.ended(cut).await?;
                let base = self.rewrite(&inputs, Rows::Live, ended).await?;
                span.latest = span.latest.max(latest);
                if planted("base-as-a-cut-in-time") {
                    span.latest = base.span.latest;
                }
                Ok(LaneEdit::Base(Run { span, ..base }))
            }
            Task::Expire(_) | Task::Thin(_) => unreachable!("these tasks write no files"),
        }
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

    async fn rewrite(&self, runs: &[Run], rows: Rows, ended: Option<Ended>) -> Outcome<Run> {
        let stored = runs.iter().flat_map(|run| run.shreds.iter().copied());
        let defaults = self.table.defaults.iter().map(|default| default.shred);
        let shreds = Vec::from_iter(stored.chain(defaults).collect::<BTreeSet<_>>());
        let mut writer = RunWriter::new(&self.lake, self.shard, &shreds);
        let cut = Cut { snapshot: self.head.snapshot, time: None };
        let values = Values::Typed(shreds, self.table.defaults.clone());
        let want = self.want(self.lane, cut, rows, &Envelope::ALL, values);
        let sources = runs.iter().map(Source::run).collect();
        let mut batches = merge(self.lake.objects.clone(), want, sources, ended);
        while let Some(batch) = batches.try_next().await? {
            writer.write(&batch).await?;
        }
        writer.finish(self.table.version).await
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
                    let schema: Schema = row.detail().expect("the row holds a schema");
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
