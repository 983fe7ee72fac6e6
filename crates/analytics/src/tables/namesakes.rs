//! Databases that have reached the lake before the deletion of their name's last holder.
//!
//! The two come by different ways. Until the deletion is there the name means the older, as it does
//! in a read of one database's past, and live tables call the newer `NAME#ID`.

use super::written::stored;
use datafusion::arrow::array::{AsArray, RecordBatch, StringViewArray};
use datafusion::arrow::datatypes::UInt64Type;
use datafusion::common::Result;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use tidewater_lake::Suffixes;
use tidewater_lake::layout::Envelope;
use tidewater_lake::manifest::File;
use tidewater_model::DbId;

/// No name has it.
const MARK: char = '#';

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Namesakes(pub Arc<BTreeSet<DbId>>);

impl Namesakes {
    /// Later databases have higher ids.
    pub fn among<'a>(databases: impl Iterator<Item = &'a (DbId, String)>) -> Self {
        let (mut holders, mut later) = (HashMap::new(), BTreeSet::new());
        for (db, name) in databases {
            let holder = holders.entry(name).or_insert(*db);
            if holder != db {
                later.insert(DbId::max(*db, *holder));
                *holder = DbId::min(*db, *holder);
            }
        }
        Self(later.into())
    }

    pub fn shown<'a>(&self, db: DbId, name: &'a str) -> Cow<'a, str> {
        if self.0.contains(&db) { format!("{name}{MARK}{}", db.0).into() } else { name.into() }
    }

    /// For those that the file may hold.
    pub fn suffixes_in(&self, file: &File) -> Suffixes {
        let held = self.0.iter().filter(|db| (file.first_db..=file.last_db).contains(*db));
        held.map(|db| (*db, self.shown(*db, "").into())).collect()
    }

    pub fn name_in(shown: &str) -> &str {
        shown.split_once(MARK).map_or(shown, |(name, _)| name)
    }

    /// Unless there are none, the batch must have its databases' ids and names.
    pub fn rename(&self, batch: RecordBatch) -> Result<RecordBatch> {
        if self.0.is_empty() {
            return Ok(batch);
        }
        let ids = stored(&batch, Envelope::DbId.name())?.as_primitive::<UInt64Type>().values();
        let place = batch.schema_ref().index_of(Envelope::DbName.name())?;
        let names = batch.column(place).as_string_view();
        let shown = (0..ids.len()).map(|row| self.shown(DbId(ids[row]), names.value(row)));
        let mut columns = batch.columns().to_vec();
        columns[place] = Arc::new(StringViewArray::from_iter_values(shown));
        Ok(RecordBatch::try_new(batch.schema(), columns)?)
    }
}
