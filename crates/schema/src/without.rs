//! An app as it would be if some of its releases had changed only the schema.

use crate::App;
use crate::names::Names;
use crate::plan::{Manner, Plan, Stage, Step};
use crate::sql::quote;
use crate::storage::Storage;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Table};
use tidewater_model::{ColumnId, Result, TableId, Version};

/// A column whose name has gone to a new one.
pub struct Displaced {
    pub table: TableId,
    pub old: ColumnId,
    pub new: ColumnId,
}

impl App {
    /// The versions after this one whose migrations may change rows. None of them may be packed.
    pub fn changing_rows(&self, after: Version) -> impl Iterator<Item = Version> {
        let later = self.versions().iter().filter(move |version| version.version > after);
        later.filter(|version| Plan::has_stages(version)).map(|version| version.version)
    }

    /// The columns that a release which changes rows makes anew under a name that they had before.
    /// Neither it nor the version before may be packed.
    pub fn displaced(&self, version: Version) -> Vec<Displaced> {
        let new = self.version(version).filter(|it| Plan::has_stages(it));
        let old = self.version(Version(version.0.saturating_sub(1)));
        let Some((old, new)) = old.zip(new) else { return Vec::new() };
        let lacks = |table: &Table, id| table.columns.iter().all(|column| column.id != id);
        let mut displaced = Vec::new();
        for now in new.schema.tables.iter().filter(|table| !table.shadow) {
            let Some(was) = old.schema.table(now.id) else { continue };
            for column in
                now.columns.iter().filter(|it| it.generated.is_none() && lacks(was, it.id))
            {
                let mut gone = was.columns.iter().filter(|it| lacks(now, it.id));
                let namesake = gone.find(|it| it.name.eq_ignore_ascii_case(&column.name));
                displaced.extend(namesake.map(|old| Displaced {
                    table: now.id,
                    old: old.id,
                    new: column.id,
                }));
            }
        }
        displaced
    }

    /// Tables and columns keep their ids through a rebuild, so their rows and values carry over.
    pub fn without_changes_to_rows(&self, left_out: &[Version]) -> Result<Self> {
        if left_out.is_empty() {
            return Ok(self.clone());
        }
        let app = self.unpacked_from(Version(1));
        let kept = |version: &Arc<AppVersion>| {
            if !left_out.contains(&version.version) {
                return Ok(version.clone());
            }
            let plan = Plan::of(version)?;
            let stages =
                Vec::from_iter(refill(version, &plan.storage, &app.displaced(version.version)));
            let plan = Plan { stages, ..plan }.encode();
            Ok(Arc::new(AppVersion { plan, ..AppVersion::clone(version) }))
        };
        app.versions().iter().map(kept).collect()
    }
}

/// The stage that gives each new column the values of the one that it displaced, if that is kept.
fn refill(version: &AppVersion, storage: &Storage, displaced: &[Displaced]) -> Option<Stage> {
    let names = Names::of(&version.schema);
    let step = |it: &Displaced| {
        storage.table(it.table)?.column(it.old)?;
        let [old, new] = [it.old, it.new].map(|id| quote(&names.column(it.table, id)));
        let sql = format!("UPDATE OR IGNORE {} SET {new} = {old}", quote(&names.table(it.table)));
        Some(Step { line: 1, sql, manner: Manner::default() })
    };
    let steps: Vec<_> = displaced.iter().filter_map(step).collect();
    (!steps.is_empty()).then(|| Stage {
        line: 1,
        schema: version.schema.clone(),
        storage: Storage { triggers: Vec::new(), ..storage.clone() },
        checks_keys: true,
        merge: None,
        awaited: Vec::new(),
        steps,
    })
}
