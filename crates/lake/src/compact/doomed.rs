//! Says which rows an erasure takes, and finds them in a file by their keys.

use crate::ALL_DATABASES;
use crate::erased::{CATALOG_SQL, has_restores_sql};
use crate::files::{Columns, OpenFile, log};
use crate::layout::Envelope;
use crate::manifest::Lane;
use crate::objects::{Objects, Outcome};
use arrow::array::RecordBatch;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use tidewater_model::DbId;
use tidewater_model::changes::Row;

/// The rows of some erased databases. The catalog is among them if [`CATALOG_SQL`] is, but loses only
/// the rows that have a restore's SQL.
#[derive(Clone)]
pub(super) struct Doomed(BTreeSet<DbId>);

impl FromIterator<DbId> for Doomed {
    fn from_iter<Erased: IntoIterator<Item = DbId>>(erased: Erased) -> Self {
        Self(
            erased
                .into_iter()
                .map(|db| if db == CATALOG_SQL { DbId::CATALOG } else { db })
                .collect(),
        )
    }
}

/// The erasure that takes rows of this database.
pub(super) fn erasure_of(db: DbId) -> DbId {
    if db == DbId::CATALOG { CATALOG_SQL } else { db }
}

impl Doomed {
    pub fn among(&self, databases: RangeInclusive<DbId>) -> impl Iterator<Item = DbId> {
        self.0.range(databases).copied()
    }

    /// A flag for each row. The log keeps a database's positions, so that no late shipment brings it back.
    pub fn rows<'a>(&'a self, batch: &'a RecordBatch) -> impl Iterator<Item = bool> {
        let keys = batch.lanes().zip(batch.longs(Envelope::Rowid)).zip(batch.databases());
        keys.enumerate().map(|(row, ((lane, rowid), db))| match DbId(*db) {
            db if !self.0.contains(&db) => false,
            DbId::CATALOG => {
                lane == Lane::Own
                    && has_restores_sql(Row(batch.binaries(Envelope::Residual).value(row)))
            }
            _ => lane.is_data() || (lane == Lane::Log && *rowid == log::OWN_SCHEMA_ROW),
        })
    }

    /// The databases that have such rows in a file, or with `Find::Any` only some of them. It reads only
    /// the row groups whose bounds leave that open.
    pub async fn find(
        &self,
        objects: &Objects,
        file: &OpenFile,
        find: Find,
    ) -> Outcome<BTreeSet<DbId>> {
        let mut found = BTreeSet::new();
        for group in 0..file.group_rows().count() {
            let Some(first) = self.among(file.databases(group)).next() else { continue };
            let is_needed = |id| match Envelope::from_field_id(id) {
                Some(Envelope::App | Envelope::Table | Envelope::Rowid) => true,
                Some(Envelope::Residual) => first == DbId::CATALOG,
                _ => false,
            };
            let fetched = file.clone().fetch(objects, group, is_needed).await?;
            if let Some((_, keys)) = fetched.decode(&ALL_DATABASES, None)? {
                let doomed =
                    self.rows(&keys).zip(keys.databases()).filter(|(is_doomed, _)| *is_doomed);
                found.extend(doomed.map(|(_, db)| DbId(*db)));
            }
            if find == Find::Any && !found.is_empty() {
                break;
            }
        }
        Ok(found)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Find {
    Any,
    All,
}
