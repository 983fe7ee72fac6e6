//! Finds what a base leaves out, because its database, its table or its own column has ended.

use super::job::Job;
use super::own_columns::OwnColumns;
use crate::files::{Columns, log};
use crate::manifest::Lane;
use crate::objects::Outcome;
use crate::read::database::{STORED_ROW, stored_rows};
use crate::read::merge::Ended;
use crate::read::scan::read;
use crate::read::source::Values;
use crate::{Cut, Rows, StoredRow};
use futures::TryStreamExt;
use rustc_hash::FxHashSet;
use std::sync::Arc;
use tidewater_model::schema::Schema;
use tidewater_model::{AppId, DbId, TableId, Timestamp, Version};

#[derive(Default)]
pub(super) struct LeftOut {
    pub rows: Option<Ended>,
    pub own_columns: Arc<OwnColumns>,
}

impl Job {
    /// What had ended by a cut, and the last such event's time.
    pub(super) async fn ended(&self, cut: Cut) -> Outcome<(LeftOut, Timestamp)> {
        let mut latest = Timestamp(0);
        if !self.lane.is_data() {
            return Ok((LeftOut::default(), latest));
        }
        let mut gone = FxHashSet::default();
        let deleted = self.for_each_row(Lane::Deleted, cut, |db, row| {
            latest = latest.max(row.time);
            gone.insert(db);
            Ok(())
        });
        deleted.await?;

        let mut own_columns = OwnColumns::default();
        let mut whole_copies = FxHashSet::default();
        let dropped_in = match self.lane {
            Lane::Table(app, table) if self.table.dropped => self.dropped_in(app, table).await?,
            _ => None,
        };
        if self.lane == Lane::Own || dropped_in.is_some() {
            let log = self.for_each_row(Lane::Log, cut, |db, row| {
                if self.lane == Lane::Own && row.rowid == log::OWN_SCHEMA_ROW {
                    let schema: Schema = row.detail()?.unwrap_or_default();
                    own_columns.insert(db, row.lsn, &schema);
                } else if self.lane == Lane::Own && row.rowid == log::COPY_ROW {
                    whole_copies.extend(row.completed_at().map(|_| db));
                } else if dropped_in.is_some_and(|version| row.version >= version) {
                    gone.insert(db);
                } else {
                    return Ok(());
                }
                latest = latest.max(row.time);
                Ok(())
            });
            log.await?;
        }
        let own_columns = Arc::new(own_columns);
        let listed = own_columns.clone();
        let ended = move |db, table: TableId| {
            gone.contains(&db)
                // They waited among the own tables' rows, and are in the app's lanes now.
                || (table.belongs_to_app() && whole_copies.contains(&db))
                || (table >= TableId::FIRST_OWN && listed.lacks(db, table))
        };
        Ok((LeftOut { rows: Some(Arc::new(ended)), own_columns }, latest))
    }

    /// The first version from which on no live version knows a table that the newest one lacks.
    async fn dropped_in(&self, app: AppId, table: TableId) -> Outcome<Option<Version>> {
        let mut later = Vec::<(Version, Version)>::new();
        for number in (1..=self.table.version.0).rev().map(Version) {
            let version = self.lake.version(app, number).await?;
            if version.schema.table(table).is_some() {
                let retiring = later.iter().rfind(|(_, oldest_live)| *oldest_live > number);
                return Ok(retiring.map(|(version, _)| *version));
            }
            later.push((number, version.oldest_live));
        }
        Ok(Some(self.table.version))
    }

    async fn for_each_row(
        &self,
        lane: Lane,
        cut: Cut,
        mut visit: impl FnMut(DbId, StoredRow) -> Outcome<()>,
    ) -> Outcome<()> {
        let want = self.want(lane, cut, Rows::Live, &STORED_ROW, Values::Encoded);
        let mut batches = read(self.lake.objects.clone(), want);
        while let Some(batch) = batches.try_next().await? {
            let mut rows = batch.databases().iter().zip(stored_rows(&batch));
            rows.try_for_each(|(db, row)| visit(DbId(*db), row))?;
        }
        Ok(())
    }
}
