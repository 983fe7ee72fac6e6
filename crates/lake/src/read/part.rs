//! Reading part of one database's table: some ranges of its rowids, or some of its columns.
//!
//! Files are sorted by rowid, and their footers bound the rowids of each row group. So a read of one
//! row costs a row group of each run, however large the table is.

use super::database::{RowStream, STORED_ROW, stored_rows};
use super::scan::read;
use super::source::Want;
use super::{Database, Rows};
use crate::Lake;
use crate::files::OpenFile;
use crate::manifest::{Head, Lane};
use crate::objects::{CONCURRENCY, Outcome};
use futures::{StreamExt, TryStreamExt, stream};
use std::ops::RangeInclusive;
use std::sync::Arc;
use tidewater_model::{ColumnId, Result, TableId};

/// A row group that holds one database's changes, starting with those to one table.
#[derive(Clone, Debug)]
pub struct RowGroup {
    pub rowids: RangeInclusive<i64>,
    pub rows: u64,
    /// Before compression.
    pub bytes: u64,
}

impl Lake {
    /// Where most of a large table's rows lie, from the footers that any read of it needs. It is a
    /// guide to what is cheap to read together: rows may lie elsewhere too, and these may be dead.
    pub async fn row_groups(&self, database: &Database, table: TableId) -> Result<Vec<RowGroup>> {
        let target = &self.live(database, table).await?.target;
        let list = |head: Arc<Head>| async move {
            let sources = target.plan(&self.objects, &head).await?;
            let files = sources.iter().flat_map(|source| &source.files);
            let opens = files.map(|file| OpenFile::open(&self.objects, target.shard, file, true));
            let opens = stream::iter(opens.collect::<Vec<_>>()).buffered(4 * CONCURRENCY);
            let groups = |open: OpenFile| open.groups_of(database.db, table);
            opens.map_ok(groups).try_concat().await
        };
        Ok(self.objects.planned(database.cut.snapshot, list).await?)
    }

    /// As [`Lake::rows`], of just these rowids, which are in order and don't overlap. With
    /// `columns`, the values of the others may be missing.
    pub fn part_of(
        &self,
        database: &Database,
        table: TableId,
        rowids: Arc<[RangeInclusive<i64>]>,
        columns: Option<Arc<[ColumnId]>>,
    ) -> RowStream {
        self.read_part(database, table, |live| Want { rowids: Some(rowids), columns, ..live })
    }

    /// As [`Lake::all_changes`], of just one rowid.
    pub fn changes_at(&self, to: &Database, table: TableId, rowid: i64) -> RowStream {
        let after_snapshot = Some(self.objects.latest().horizon.snapshot);
        self.read_part(to, table, move |mut want| {
            want.target.rows = Rows::Changes { after_snapshot, after_time: None };
            Want { rowids: Some([rowid..=rowid].into()), ..want }
        })
    }

    fn read_part(
        &self,
        database: &Database,
        table: TableId,
        narrow: impl FnOnce(Want) -> Want + Send + 'static,
    ) -> RowStream {
        let (lake, database) = (self.clone(), database.clone());
        let batches = async move {
            let want = narrow(lake.live(&database, table).await?);
            Outcome::Ok(read(lake.objects.clone(), want))
        };
        let batches = stream::once(batches).try_flatten();
        batches.map_ok(|batch| stored_rows(&batch)).err_into().boxed()
    }

    async fn live(&self, database: &Database, table: TableId) -> Outcome<Want> {
        let lane = Lane::of(database.app, table);
        let want = self.want(database.db, lane, database.cut, Rows::Live, &STORED_ROW).await?;
        let own_table = (lane == Lane::Own).then_some(table);
        Ok(Want { own_table, all_alive: !database.is_deleted(), ..want })
    }
}

/// Whether any of some ranges, which are in order, meets another.
pub(crate) fn meet(ranges: &[RangeInclusive<i64>], other: &RangeInclusive<i64>) -> bool {
    let next = ranges.get(ranges.partition_point(|range| range.end() < other.start()));
    next.is_some_and(|next| next.start() <= other.end())
}
