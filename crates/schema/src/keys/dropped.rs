//! The foreign keys that only older versions have, as a release dropped their tables or columns.

use super::ForeignKey;
use crate::App;
use crate::names::Names;
use crate::plan::Plan;
use tidewater_model::schema::{Schema, Table};
use tidewater_model::{Result, Version};

/// It goes by the names in storage.
#[derive(Clone, Debug, PartialEq)]
pub struct DroppedKey {
    pub child: String,
    pub parent: String,
    /// The child's columns, each with the one that it refers to.
    pub columns: Vec<(String, String)>,
    /// The last version that has the key, and its name for the child.
    pub last_known: (Version, String),
}

impl App {
    /// Those of a database at `stored` that a live version has, and whose parent is not dropped.
    pub fn dropped_keys(&self, stored: Version) -> Result<Vec<DroppedKey>> {
        let app = self.unpacked_from(self.oldest_live().min(stored));
        let Some(newest) = app.version(stored) else { return Ok(Vec::new()) };
        let (storage, names) = (Plan::of(newest)?.storage, Names::of(&newest.schema));
        let span = (self.oldest_live().0..=stored.0).filter_map(|it| app.version(Version(it)));
        let mut found = Vec::new();
        for pair in Vec::from_iter(span).windows(2) {
            let (last, next) = (pair[0], &pair[1].schema);
            if !drops_a_column([&last.schema, next]) {
                continue;
            }
            let had = Plan::of(last)?.storage;
            for key in ForeignKey::all(&had).filter(|it| it.is_dropped_in(next)) {
                let child = last.schema.table(key.child);
                let holds = key.fits(&storage) && newest.schema.table(key.parent).is_some();
                let Some(child) = child.filter(|_| holds) else { continue };
                let from = key.columns.iter().map(|id| names.column(key.child, *id));
                let to = key.parent_columns.iter().map(|id| names.column(key.parent, *id));
                found.push(DroppedKey {
                    child: names.table(key.child),
                    parent: names.table(key.parent),
                    columns: from.zip(to).collect(),
                    last_known: (last.version, child.name.clone()),
                });
            }
        }
        Ok(found)
    }
}

fn drops_a_column([last, next]: [&Schema; 2]) -> bool {
    let is_whole = |table: &Table| {
        let kept = next.table(table.id).map_or(&[][..], |it| &it.columns);
        table.columns.iter().all(|column| kept.iter().any(|it| it.id == column.id))
    };
    !last.tables.iter().all(is_whole)
}
