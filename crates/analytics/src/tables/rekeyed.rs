//! A release can give a table another primary key. Earlier changes don't name their rows by it: a
//! delete lacks it, an update may change it unannounced, and two rows may share it. So a consumer
//! that replayed them by today's key would go wrong, and is told to read the table again.

use super::remade::Follower;
use super::stored;
use crate::errors::from_lake;
use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::Int32Type;
use datafusion::common::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_lake::layout::{Envelope, op_number};
use tidewater_lake::{App, Lake, Scan};
use tidewater_model::changes::Op;
use tidewater_model::schema::{AppVersion, Table};
use tidewater_model::{Code, ColumnId, Error, Version};
use tidewater_schema::following::is_same_key;

/// What a scan that follows the feed takes its rows to be known by.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedKey {
    table: String,
    columns: Vec<ColumnId>,
    /// The version that has it.
    version: Version,
}

impl FeedKey {
    /// `None` for a scan that can't be a replay. Refuses one that goes on from before a change of
    /// key. Otherwise `scan` is changed to read what [`FeedKey::check`] needs.
    pub fn of(
        app: &App,
        table: &Table,
        follower: &Follower,
        scan: &mut Scan,
    ) -> Result<Option<Self>, Error> {
        if !follower.replays || !scan.envelope.contains(&Envelope::Op) || scan.shreds.is_empty() {
            return Ok(None);
        }
        let (columns, version) = (table.primary_key.clone(), app.version.version);
        let key = Self { table: table.name.clone(), columns, version };
        follower.versions.iter().try_for_each(|then| key.compare(then, scan))?;
        if !scan.envelope.contains(&Envelope::Version) {
            scan.envelope.push(Envelope::Version);
        }
        Ok(Some(key))
    }

    /// Refuses changes that were made under another key. A database may upgrade long after a release,
    /// or in a stage before it.
    pub async fn check(&self, lake: &Lake, scan: &Scan, batch: &RecordBatch) -> Result<()> {
        let numbers =
            |of: Envelope| stored(batch, of.name()).map(|it| it.as_primitive::<Int32Type>());
        let (versions, ops) =
            (numbers(Envelope::Version)?.values(), numbers(Envelope::Op)?.values());
        let mut suspects: BTreeSet<_> = versions.iter().map(|it| *it as u32).collect();
        // An upgrade's deletes have the new version, and the old key.
        let parts = scan.shreds.iter().filter(|it| self.columns.contains(&it.column));
        let parts = parts
            .map(|it| Ok((it.column, stored(batch, &it.name())?)))
            .collect::<Result<Vec<_>>>()?;
        let lacks = |row, column| parts.iter().all(|it| it.0 != column || it.1.is_null(row));
        let is_keyless = |row: &usize| {
            ops[*row] == op_number(Op::Delete) && parts.iter().any(|it| lacks(*row, it.0))
        };
        let last_keyless = (0..batch.num_rows()).filter(is_keyless).map(|row| versions[row]).max();
        suspects.extend(1..last_keyless.unwrap_or(0) as u32);
        for version in
            suspects.into_iter().map(Version).filter(|it| ![Version(0), self.version].contains(it))
        {
            let version = lake.version(scan.app, version).await.map_err(from_lake)?;
            self.compare(&version, scan).map_err(from_lake)?;
        }
        Ok(())
    }

    fn compare(&self, earlier: &AppVersion, scan: &Scan) -> Result<(), Error> {
        let Some(old) = earlier.schema.table(scan.table) else { return Ok(()) };
        let (ours, theirs) = (&self.columns, &old.primary_key);
        let is_read = |id: &ColumnId| scan.shreds.iter().any(|it| it.column == *id);
        if is_same_key(ours, theirs) || !ours.iter().chain(theirs).any(is_read) {
            return Ok(());
        }
        Err(Code::PastRetention.error(format!(
            "{} has had another primary key, under version {}, so these changes can't be replayed \
             by today's: read the whole table again, and follow its changes from the snapshot of \
             that reply. To just look at them, leave out _seq and choose them by _time",
            self.table, earlier.version
        )))
    }
}
