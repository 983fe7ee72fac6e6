//! What the versions that 0.3.0 or earlier published get wrong, and a home has to make up for.

use crate::App;
use crate::describe::implied_value;
use crate::plan::Plan;
use crate::publish::made_again;
use crate::sql::Tokens;
use crate::sql::affinity::Affinity;
use crate::sql::definition::TableDefinition;
use tidewater_model::schema::AppVersion;
use tidewater_model::{ColumnId, TableId, Value, Version};

#[derive(Debug, Default)]
pub struct Flaws {
    pub missed_defaults: Vec<MissedDefault>,
    /// Tables that took a dropped one's name, and so its children, each with the version that made it.
    pub heirs: Vec<(Version, TableId)>,
}

/// An added column's default, which SQLite shows in older rows while the version says NULL.
#[derive(Debug)]
pub struct MissedDefault {
    pub version: Version,
    pub table: TableId,
    pub column: ColumnId,
    sql: String,
    affinity: Affinity,
}

impl MissedDefault {
    pub fn value(&self) -> rusqlite::Result<Value> {
        implied_value(&self.sql, self.affinity)
    }
}

impl Flaws {
    pub fn of(app: &App) -> Self {
        let mut flaws = Self::default();
        for [previous, version] in app.flawed().flat_map(|it| app.steps(Version(it.0 - 1), it)) {
            if Plan::is_current(&version) {
                continue;
            }
            flaws.note_missed_defaults(&previous, &version);
            let made = made_again(app, previous.version, &version.schema).into_iter();
            flaws.heirs.extend(made.map(|(parent, ..)| (version.version, parent.id)));
        }
        flaws
    }

    fn note_missed_defaults(&mut self, previous: &AppVersion, version: &AppVersion) {
        for table in
            version.schema.tables.iter().filter(|it| previous.schema.table(it.id).is_some())
        {
            for (at, column) in table.columns.iter().enumerate() {
                if column.added_in != version.version || column.added_default != Value::Null {
                    continue;
                }
                let tokens = Tokens::new(&table.sql);
                let definition = TableDefinition::new(&tokens);
                let Some(sql) = definition.columns.get(at).and_then(|it| it.default(&tokens))
                else {
                    continue;
                };
                let is_missed = Plan::of(version).is_ok_and(|plan| {
                    let stored = plan.storage.table(table.id).and_then(|it| it.column(column.id));
                    stored.is_some_and(|it| it.default.is_none())
                });
                self.missed_defaults.extend(is_missed.then(|| MissedDefault {
                    version: version.version,
                    table: table.id,
                    column: column.id,
                    sql,
                    affinity: Affinity::of(&column.declared_type, definition.strict),
                }));
            }
        }
    }
}
