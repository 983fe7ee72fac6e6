//! One database's past: its state at a moment, its rows, its changes and its records.

use super::plan::Target;
use super::scan::read;
use super::source::{Values, Want};
use super::view::{incomplete, snapshot_cut};
use super::{ALL_DATABASES, Cut, Database, LoggedRecord, OwnSchemaRecord, Rows, StoredRow};
use crate::Lake;
use crate::cache::CacheKey;
use crate::files::{Columns, log};
use crate::layout::{Envelope, OPS};
use crate::manifest::{Head, Lane};
use crate::objects::Outcome;
use arrow::array::{Array, AsArray, Int32Array, RecordBatch};
use arrow::datatypes::UInt32Type;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use std::ops::RangeInclusive;
use std::{collections::BTreeMap, sync::Arc};
use tidewater_model::planted::planted;
use tidewater_model::record::{self, Event};
use tidewater_model::{
    AppId, DbId, GroupId, Lsn, Moment, Result, SnapshotId, TableId, Timestamp, Version,
};

pub(crate) type RowStream = BoxStream<'static, Result<Vec<StoredRow>>>;

impl Lake {
    /// One database at a moment, or `None` if it wasn't yet created. Waits like [`Lake::view`],
    /// but only for this database's history.
    pub async fn database(&self, db: DbId, moment: Option<Moment>) -> Result<Option<Database>> {
        if let Some(known) = moment.and_then(|moment| self.database_again(db, moment)) {
            return Ok(known);
        }
        let resolve = |head: Arc<Head>| async move {
            let cut = match moment {
                None => snapshot_cut(&head, head.snapshot)?,
                Some(Moment::Snapshot(snapshot)) => snapshot_cut(&head, snapshot)?,
                Some(Moment::Time(time)) => {
                    let cut = Cut { snapshot: head.snapshot, time: Some(time), lsn: None };
                    head.horizon.check(cut)?;
                    self.check_complete(&head, db, time).await?;
                    self.check_not_lost(&head, db, time).await?;
                    cut
                }
                Some(Moment::Record { lsn, .. }) => self.record_cut(&head, db, lsn).await?,
            };
            // The state at a complete time is the same in every snapshot that has it.
            let moment = match cut {
                Cut { lsn: Some(lsn), .. } => Moment::Record { lsn, db: None },
                Cut { time: Some(time), .. } => Moment::Time(time),
                Cut { snapshot, .. } => Moment::Snapshot(snapshot),
            };
            let load = async {
                let found = self.database_at(db, cut).await?;
                let own = found.iter().flat_map(|found| &found.own_schema);
                let sql = own.flat_map(|own| &own.tables).map(|table| 4 * table.sql.len());
                let bytes = 2 * size_of::<Database>() + sql.sum::<usize>();
                Ok((found, bytes))
            };
            let found =
                self.objects.cache.get_or_load(CacheKey::Database(db, moment), load).await?;
            Ok(Option::clone(&found).map(|found| Database { cut, ..found }))
        };
        self.once_complete(moment, resolve).await
    }

    pub(super) fn has_looked_up(&self, db: DbId, moment: Moment) -> bool {
        self.objects.cache.peek::<Option<Database>>(&CacheKey::Database(db, moment)).is_some()
    }

    /// A time that was once complete for a database stays so. Finding that out again would take a
    /// request to the store, for as long as any other group is behind.
    fn database_again(&self, db: DbId, moment: Moment) -> Option<Option<Database>> {
        let Moment::Time(time) = moment else { return None };
        let found = self.objects.cache.peek::<Option<Database>>(&CacheKey::Database(db, moment))?;
        let head = self.objects.latest();
        let cut = Cut { snapshot: head.snapshot, time: Some(time), lsn: None };
        (self.is_surely_retained(time)
            && head.horizon.check(cut).is_ok()
            && head.lost_until(time).is_none())
        .then(|| Option::clone(&found).map(|found| Database { cut, ..found }))
    }

    /// Fails with `NOT_YET` unless `head` has every record of the database up to `time`.
    pub(crate) async fn check_complete(
        &self,
        head: &Head,
        db: DbId,
        time: Timestamp,
    ) -> Outcome<()> {
        if time <= head.stamp().complete_to || planted("guess-completeness") {
            return Ok(());
        }
        let newest = self.database_at(db, Cut::at(head.snapshot)).await?;
        let homes: Vec<GroupId> = match &newest {
            Some(newest) if newest.last.time > time || newest.is_deleted() => return Ok(()),
            // After a seal the next record comes from the target, or from the source if it refuses.
            Some(Database {
                group,
                last: LoggedRecord { event: Event::Seal { target }, .. },
                ..
            }) => {
                vec![*group, *target]
            }
            Some(newest) => vec![newest.group],
            None => head.completeness().map(|(group, _)| group).collect(),
        };
        let mut late = homes.into_iter().filter(|group| !head.has_passed(*group, time)).peekable();
        match newest.is_some() && late.peek().is_none() {
            true => Ok(()),
            false => Err(incomplete(head, time, late).into()),
        }
    }

    pub(crate) async fn database_at(&self, db: DbId, cut: Cut) -> Outcome<Option<Database>> {
        let want = self.want(db, Lane::Log, cut, Rows::Live, &Envelope::ALL).await?;
        Ok(self.read_databases(want, cut, |_| true).await?.pop())
    }

    /// The newest state of every database that `keep` accepts, deleted ones too.
    pub async fn databases(
        &self,
        keep: impl Fn(&Database) -> bool,
    ) -> Result<BTreeMap<DbId, Database>> {
        let (head, mut found) = (self.objects.newest().await?, BTreeMap::new());
        let cut = Cut::at(head.snapshot);
        for shard in head.shard_ids() {
            let (lane, rows, databases) = (Lane::Log, Rows::Live, ALL_DATABASES);
            let target = Target { shard, lane, cut, rows, databases };
            let want = Want::new(target, &Envelope::ALL, Values::Encoded);
            found.extend(
                self.read_databases(want, cut, &keep).await?.into_iter().map(|it| (it.db, it)),
            );
        }
        Ok(found)
    }

    /// `want` is of the log's live rows, among which each database's position comes first.
    async fn read_databases(
        &self,
        want: Want,
        cut: Cut,
        keep: impl Fn(&Database) -> bool,
    ) -> Outcome<Vec<Database>> {
        let (mut batches, mut found) = (read(self.objects.clone(), want), Vec::<Database>::new());
        while let Some(batch) = batches.try_next().await? {
            let apps = batch.envelope(Envelope::App).as_primitive::<UInt32Type>();
            for (at, row) in stored_rows(&batch).into_iter().enumerate() {
                match (row.rowid, found.last_mut()) {
                    (log::POSITION_ROW, _) => {
                        found.pop_if(|last| !keep(last));
                        found.push(Database {
                            db: DbId(batch.databases()[at]),
                            name: batch.names().value(at).into(),
                            app: apps.is_valid(at).then(|| AppId(apps.value(at))),
                            version: row.version,
                            own_schema: None,
                            group: GroupId::default(),
                            region: String::new(),
                            first_lsn: Some(Lsn(1)),
                            last: row.logged_record()?,
                            cut,
                        });
                    }
                    (log::HOME_ROW, Some(database)) => {
                        (database.group, database.region) = row.home()?;
                    }
                    (log::OWN_SCHEMA_ROW, Some(database)) => database.own_schema = row.detail()?,
                    (log::COPY_ROW, Some(database)) => database.first_lsn = row.completed_at(),
                    _ => {}
                }
            }
        }
        found.pop_if(|last| !keep(last));
        Ok(found)
    }

    /// The live rows of a table that the database has, in key order.
    pub fn rows(&self, database: &Database, table: TableId) -> RowStream {
        self.stored(database, table, Rows::Live)
    }

    /// As [`Lake::rows`], of just these rowids, which are in order. It skips what lies between.
    pub fn rows_at(&self, database: &Database, table: TableId, rowids: Arc<[i64]>) -> RowStream {
        self.stored_in(
            database,
            Some(table),
            Rows::Live,
            Some(rowids.iter().map(|it| *it..=*it).collect()),
        )
    }

    /// The live rows of all the tables that were written without an app, in order of table and key.
    pub fn rows_without_app(&self, database: &Database) -> RowStream {
        self.stored_in(database, None, Rows::Live, None)
    }

    /// A table's retained changes up to `to`, in order of key, LSN and sequence.
    pub fn all_changes(&self, to: &Database, table: TableId) -> RowStream {
        let after_snapshot = Some(self.objects.latest().horizon.snapshot);
        self.stored(to, table, Rows::Changes { after_snapshot, after_time: None })
    }

    /// A table's changes after `from` and up to `to`, in the same order.
    pub fn changes(&self, from: &Database, to: &Database, table: TableId) -> RowStream {
        let changes = self.stored(to, table, changes_after(from));
        let lsn = from.position().lsn;
        changes.map_ok(move |rows| rows.into_iter().filter(|row| row.lsn > lsn).collect()).boxed()
    }

    /// The records after `from`, or all that are retained, up to `to`, in order.
    pub fn records(
        &self,
        from: Option<&Database>,
        to: &Database,
    ) -> BoxStream<'static, Result<Vec<LoggedRecord>>> {
        let rows = match from {
            Some(from) => self.changes(from, to, Lane::LOG_TABLE),
            None => self.all_changes(to, Lane::LOG_TABLE),
        };
        let first = to.first_lsn.unwrap_or_default();
        let records = move |rows: Vec<StoredRow>| {
            let positions =
                rows.iter().filter(|row| row.rowid == log::POSITION_ROW && row.lsn >= first);
            positions.map(|row| Ok(row.logged_record()?)).collect()
        };
        rows.map(move |rows| records(rows?)).boxed()
    }

    /// The database's own schema at the horizon, and at each change of it up to `to`.
    pub async fn own_schemas(&self, to: &Database) -> Result<Vec<OwnSchemaRecord>> {
        let cut = Cut::at(self.objects.latest().horizon.snapshot);
        let live = self.stored(&Database { cut, ..to.clone() }, Lane::LOG_TABLE, Rows::Live);
        let schemas = |rows: Vec<StoredRow>| {
            let rows = rows.into_iter().filter(|row| row.rowid == log::OWN_SCHEMA_ROW);
            let record = |row: StoredRow| -> Result<_> {
                Ok(row.detail()?.map(|schema| OwnSchemaRecord { schema, row }))
            };
            rows.map(record).filter_map(Result::transpose).collect::<Result<Vec<_>>>()
        };
        live.chain(self.all_changes(to, Lane::LOG_TABLE))
            .map(|rows| schemas(rows?))
            .try_concat()
            .await
    }

    pub(crate) fn stored(&self, database: &Database, table: TableId, rows: Rows) -> RowStream {
        self.stored_in(database, Some(table), rows, None)
    }

    pub(super) fn stored_in(
        &self,
        database: &Database,
        table: Option<TableId>,
        rows: Rows,
        rowids: Option<Arc<[RangeInclusive<i64>]>>,
    ) -> RowStream {
        let (lake, db, cut) = (self.clone(), database.db, database.cut);
        let lane = table.map_or(Lane::Own, |table| Lane::of(database.app, table));
        let all_alive = !database.is_deleted();
        let batches = async move {
            let want = lake.want(db, lane, cut, rows, &STORED_ROW).await?;
            let own_table = table.filter(|_| lane == Lane::Own);
            Outcome::Ok(read(lake.objects.clone(), Want { own_table, rowids, all_alive, ..want }))
        };
        let batches = stream::once(batches).try_flatten();
        batches.map_ok(|batch| stored_rows(&batch)).err_into().boxed()
    }

    pub(crate) async fn want(
        &self,
        db: DbId,
        lane: Lane,
        cut: Cut,
        rows: Rows,
        envelope: &[Envelope],
    ) -> Outcome<Want> {
        let shard = db.shard(self.objects.at_least(cut.snapshot).await?.shards.len() as u32);
        let target = Target { shard, lane, cut, rows, databases: db..=db };
        Ok(Want { is_of_one_database: true, ..Want::new(target, envelope, Values::Encoded) })
    }
}

/// Every change after a state, and perhaps a few before it.
pub(super) fn changes_after(from: &Database) -> Rows {
    // The snapshot that brought one record may have brought the next.
    let after_snapshot = Some(match from.cut.time {
        Some(_) => SnapshotId(from.last.snapshot.0 - 1),
        None => from.cut.last_unsplit(),
    });
    // That record may be long past retention, but the cut is not.
    Rows::Changes { after_snapshot, after_time: from.cut.time }
}

/// The columns that [`stored_rows`] needs.
pub(crate) const STORED_ROW: [Envelope; 12] = {
    use Envelope::*;
    [Table, Rowid, Key, Lsn, Sequence, Time, Snapshot, Version, Writer, Op, Residual, Cause]
};

fn cause_at(causes: &Int32Array, row: usize) -> Option<record::Cause> {
    record::Cause::ALL.get(causes.value(row) as usize).copied().filter(|_| causes.is_valid(row))
}

pub(crate) fn stored_rows(batch: &RecordBatch) -> Vec<StoredRow> {
    let (tables, times, causes) = (batch.tables(), batch.times(), batch.causes());
    let [rowids, lsns, snapshots] =
        [Envelope::Rowid, Envelope::Lsn, Envelope::Snapshot].map(|column| batch.longs(column));
    let [sequences, versions, writers, ops] =
        [Envelope::Sequence, Envelope::Version, Envelope::Writer, Envelope::Op]
            .map(|c| batch.ints(c));
    let [keys, residuals] = [Envelope::Key, Envelope::Residual].map(|c| batch.binaries(c));
    let rows = keys.iter().zip(residuals).enumerate().map(|(row, (key, fields))| StoredRow {
        table: TableId(tables[row]),
        op: OPS[ops[row] as usize],
        lsn: Lsn(lsns[row] as u64),
        sequence: sequences[row] as u32,
        time: Timestamp(times[row]),
        snapshot: SnapshotId(snapshots[row] as u64),
        version: Version(versions[row] as u32),
        writer: Version(writers[row] as u32),
        cause: cause_at(causes, row),
        rowid: rowids[row],
        key: key.map(Bytes::copy_from_slice),
        fields: Bytes::copy_from_slice(fields.unwrap_or_default()),
    });
    rows.collect()
}
