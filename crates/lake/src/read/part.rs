//! Reading part of one database's table: some ranges of its rowids, or some of its columns.
//!
//! Files are sorted by rowid, and their footers bound the rowids of each row group. So a read of one
//! row costs a row group of each run, however large the table is.

use super::database::{RowStream, STORED_ROW, stored_rows};
use super::scan::read;
use super::source::Want;
use super::{Database, Rows};
use crate::Lake;
use crate::files::{Columns, OpenFile};
use crate::layout::Envelope;
use crate::manifest::{File, Head, Lane};
use crate::objects::{CONCURRENCY, Objects, Outcome};
use arrow::array::RecordBatch;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use std::ops::RangeInclusive;
use std::sync::Arc;
use tidewater_model::changes::{Op, Row};
use tidewater_model::schema::Column;
use tidewater_model::{DbId, Result, ShardId, TableId, ValueRef, Version};

/// From so few files, values come along with the keys, and the read that follows finds them cached.
/// From more, they would take longer than the request that they save.
const FEW_FILES: usize = 16;

/// What one row group holds of one database's table.
#[derive(Clone, Debug)]
pub struct RowGroup {
    pub rowids: RangeInclusive<i64>,
    pub rows: u64,
    /// Before compression.
    pub bytes: u64,
}

/// Some rows of a table that has rowids, in order. They stay as they were decoded, since a scan for
/// one key looks at millions of them and keeps few.
pub struct LiveRows {
    table: TableId,
    batch: RecordBatch,
}

impl LiveRows {
    /// Hands over each row's rowid and [values](crate::StoredRow::values), until `take` gives up.
    pub fn try_for_each(
        &self,
        columns: &[Column],
        mut take: impl FnMut(i64, &[ValueRef<'_>]) -> Option<()>,
    ) -> Option<()> {
        let (rowids, versions) =
            (self.batch.longs(Envelope::Rowid), self.batch.ints(Envelope::Version));
        let (mut fields, mut values) = (Vec::new(), Vec::new());
        for (row, encoded) in self.batch.binaries(Envelope::Residual).iter().enumerate() {
            fields.clear();
            fields.extend(Row(encoded.unwrap_or_default()).fields());
            let written = (self.table, Version(versions[row] as u32), Op::Insert);
            values.clear();
            values.extend(columns.iter().map(|column| column.value_in(&fields, written)));
            take(rowids[row], &values)?;
        }
        Some(())
    }
}

impl Lake {
    /// Where a table's rows lie, whatever shares their files. It is a guide to the table's size, and
    /// to what is cheap to read together: these rows may be dead, and old files don't say.
    pub async fn row_groups(&self, database: &Database, table: TableId) -> Result<Vec<RowGroup>> {
        let target = &self.live(database, table).await?.target;
        let list = |head: Arc<Head>| async move {
            let sources = target.plan(&self.objects, &head).await?;
            let files = Vec::from_iter(sources.iter().flat_map(|source| &source.files));
            self.groups_in(target.shard, &files, (database.db, table), are_few(&files)).await
        };
        Ok(self.objects.planned(database.cut.snapshot, list).await?)
    }

    pub(super) async fn groups_in(
        &self,
        shard: ShardId,
        files: &[&File],
        of: (DbId, TableId),
        with_values: bool,
    ) -> Outcome<Vec<RowGroup>> {
        let of_file = files.iter().map(|file| async {
            let open = OpenFile::open(&self.objects, shard, file, true).await?;
            let groups = (0..open.group_rows().count())
                .map(|group| held_in(&self.objects, &open, group, of, with_values));
            Outcome::Ok(Vec::from_iter(try_join_all(groups).await?.into_iter().flatten()))
        });
        stream::iter(of_file.collect::<Vec<_>>()).buffered(4 * CONCURRENCY).try_concat().await
    }

    /// The live rows with these rowids, which are in order and don't overlap. Only the values of
    /// `columns` are read.
    pub fn part_of(
        &self,
        database: &Database,
        table: TableId,
        rowids: Arc<[RangeInclusive<i64>]>,
        columns: &[Column],
    ) -> BoxStream<'static, Result<LiveRows>> {
        let (rowids, columns) = (Some(rowids), Some(columns.iter().map(|it| it.id).collect()));
        let envelope = vec![Envelope::Rowid, Envelope::Version, Envelope::Residual];
        let narrow = |live| Want { rowids, columns, envelope, ..live };
        let batches = self.read_part(database, table, narrow);
        batches.map_ok(move |batch| LiveRows { table, batch }).boxed()
    }

    /// As [`Lake::all_changes`], of just one rowid.
    pub fn changes_at(&self, to: &Database, table: TableId, rowid: i64) -> RowStream {
        let after_snapshot = Some(self.objects.latest().horizon.snapshot);
        let batches = self.read_part(to, table, move |mut want| {
            want.target.rows = Rows::Changes { after_snapshot, after_time: None };
            Want { rowids: Some([rowid..=rowid].into()), ..want }
        });
        batches.map_ok(|batch| stored_rows(&batch)).boxed()
    }

    fn read_part(
        &self,
        database: &Database,
        table: TableId,
        narrow: impl FnOnce(Want) -> Want + Send + 'static,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let (lake, database) = (self.clone(), database.clone());
        let batches = async move {
            let want = narrow(lake.live(&database, table).await?);
            Outcome::Ok(read(lake.objects.clone(), want))
        };
        stream::once(batches).try_flatten().err_into().boxed()
    }

    async fn live(&self, database: &Database, table: TableId) -> Outcome<Want> {
        let lane = Lane::of(database.app, table);
        let want = self.want(database.db, lane, database.cut, Rows::Live, &STORED_ROW).await?;
        let own_table = (lane == Lane::Own).then_some(table);
        Ok(Want { own_table, all_alive: !database.is_deleted(), ..want })
    }
}

/// A file that is fetched whole doesn't count, as it brings its values anyway.
fn are_few(files: &[&File]) -> bool {
    files.iter().filter(|file| file.first_read_bytes() < file.bytes).count() <= FEW_FILES
}

/// The footer tells, unless the row group has other databases or tables too. Then its keys do.
async fn held_in(
    objects: &Objects,
    open: &OpenFile,
    group: usize,
    (db, table): (DbId, TableId),
    with_values: bool,
) -> Outcome<Option<RowGroup>> {
    let may_hold = open.may_hold(group, &(db..=db)) && open.may_hold_table(group, table);
    let Some(whole) = may_hold.then(|| open.describe(group)).flatten() else { return Ok(None) };
    if open.holds_one_table(group) {
        return Ok(Some(whole));
    }
    if with_values {
        open.clone().fetch(objects, group, |_| true).await?;
    }
    let keys = open.keys_of(objects, group, db).await?;
    let Some(keys) = &*keys else { return Ok(None) };
    let mut rowids = keys.longs(Envelope::Rowid);
    if keys.column_by_name(Envelope::Table.name()).is_some() {
        let before = |table| keys.tables().partition_point(|it| u64::from(*it) < table);
        rowids = &rowids[before(table.0.into())..before(u64::from(table.0) + 1)];
    }
    let (rows, ends) = (rowids.len() as u64, rowids.first().zip(rowids.last()));
    let bytes = whole.bytes * rows / whole.rows;
    Ok(ends.map(|(first, last)| RowGroup { rowids: *first..=*last, rows, bytes }))
}

/// Whether any of some ranges, which are in order, meets another.
pub(crate) fn meet(ranges: &[RangeInclusive<i64>], other: &RangeInclusive<i64>) -> bool {
    let next = ranges.get(ranges.partition_point(|range| range.end() < other.start()));
    next.is_some_and(|next| next.start() <= other.end())
}
