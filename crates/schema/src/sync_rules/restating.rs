//! Finds the rules that a migration must state again, because they could mean something else after it.
//!
//! A rule is kept by ids, and so follows a rename. Its author wrote names, and may still mean those.

use super::{AS_BEFORE, PRAGMA, SyncRule, SyncRules};
use crate::App;
use crate::sql::Tokens;
use tidewater_model::schema::{Schema, Table};
use tidewater_model::{Code, ColumnId, Result, TableId, Version};

/// The refusal of a migration that leaves this rule unstated, if it needs one. `schemas` are those before
/// and after it, and `live` those of the earlier versions that stay live.
pub fn doubt(
    (id, rule): (&TableId, &SyncRule),
    sql: &str,
    schemas @ [first, schema]: [&Schema; 2],
    live: &[&Schema],
) -> Option<String> {
    let old = first.table(*id)?;
    let Some(new) = schema.table(*id) else {
        let name = &old.name;
        return live.iter().any(|it| it.table(*id).is_some()).then(|| {
            format!(
                "{name} is dropped, but users' phones of older versions would still sync it: add \
                 PRAGMA {PRAGMA} = '{name} none' to stop that, or state its rule again to go on"
            )
        });
    };
    let why = name_is_passed_on([old, new], schema).or_else(|| match *rule {
        SyncRule::Whole | SyncRule::ReadOnly => None,
        SyncRule::ByOwner(column) => column_is_in_doubt([old, new], column, sql),
        SyncRule::ByParent(column, parent) => column_is_in_doubt([old, new], column, sql)
            .or_else(|| parent_is_in_doubt(schemas, parent)),
    })?;
    Some(format!(
        "{why}, which could change whose phones get the rows of {}: state its rule again with \
         PRAGMA {PRAGMA}",
        new.name
    ))
}

impl SyncRules {
    /// Fails if these rules, those of the `last` version, have one that a rebuild has moved to a copy of its
    /// column, and that no release has stated since. 0.5.0 published such a rebuild unasked.
    ///
    /// It may read every version of the app.
    pub fn check_none_has_moved(&self, app: &App, last: Version) -> Result<()> {
        let mut open = Vec::from_iter(self.0.iter().filter_map(|(table, rule)| match *rule {
            SyncRule::ByOwner(column) | SyncRule::ByParent(column, _) => Some((*table, column)),
            SyncRule::Whole | SyncRule::ReadOnly => None,
        }));
        let mut versions = app.between(Version(1), last).rev().peekable();
        while let Some(release) = versions.next().filter(|_| !open.is_empty()) {
            let (schema, sql) = (&release.schema, &*release.sql);
            let stated = stated_tables(sql, schema);
            open.retain(|it| !stated.contains(&it.0));
            let Some(before) = versions.peek().filter(|_| !sql.trim_end().ends_with(AS_BEFORE))
            else {
                continue;
            };
            let moved = |&(table, id): &(TableId, ColumnId)| {
                let [old, new] = [before.schema.table(table)?, schema.table(table)?];
                let was = &old.columns.iter().find(|it| it.id == id)?.name;
                let heir = new.columns.iter().find(|it| it.name.eq_ignore_ascii_case(was))?;
                (heir.id != id && !renames(sql, was)).then(|| format!("{}.{was}", new.name))
            };
            if let Some(column) = open.iter().find_map(moved) {
                return Err(Code::Conflict.error(format!(
                    "version {} moved the sync rule on {column} to a copy of that column, so users' phones \
                     could get others' rows: publish a version that states the rule again with PRAGMA {PRAGMA}",
                    release.version
                )));
            }
        }
        Ok(())
    }
}

/// Those that a migration states rules for. It ends with this schema.
fn stated_tables(sql: &str, schema: &Schema) -> Vec<TableId> {
    let tokens = Tokens::new(sql);
    let pragmas =
        tokens.all().filter(|at| tokens.is(*at, "PRAGMA") && tokens.names(at + 1, PRAGMA));
    let names = pragmas.map(|at| Tokens::new(&tokens.name(at + 3)).name(0));
    names.filter_map(|name| Some(schema.table_named(&name)?.id)).collect()
}

fn name_is_passed_on([old, new]: [&Table; 2], schema: &Schema) -> Option<String> {
    schema.table_named(&old.name).filter(|it| it.id != old.id)?;
    Some(format!("{} is now called {}, and another table has its name", old.name, new.name))
}

fn column_is_in_doubt([old, new]: [&Table; 2], id: ColumnId, sql: &str) -> Option<String> {
    let [was, is] = [old, new].map(|table| table.columns.iter().find(|it| it.id == id));
    let (was, is) = (&was?.name, &is?.name);
    let is_passed_on = new.columns.iter().any(|it| it.name.eq_ignore_ascii_case(was));
    // If a rebuild copies the column twice, nothing says which of the copies is its successor.
    let has_new_columns =
        new.columns.iter().any(|it| old.columns.iter().all(|had| had.id != it.id));
    let is_guess = || has_new_columns && !renames(sql, was);
    (!was.eq_ignore_ascii_case(is) && (is_passed_on || is_guess())).then(|| {
        format!("{}.{was} lives on as {is}, but another column may take its place", old.name)
    })
}

fn renames(sql: &str, column: &str) -> bool {
    let tokens = Tokens::new(sql);
    let is_renamed = |at| tokens.follows(at, &["RENAME", "COLUMN"]) && tokens.is(at + 1, "TO");
    tokens.all().any(|at| tokens.names(at, column) && is_renamed(at))
}

fn parent_is_in_doubt([first, schema]: [&Schema; 2], id: TableId) -> Option<String> {
    let (old, new) = (first.table(id)?, schema.table(id)?);
    let is_rekeyed = old.primary_key != new.primary_key;
    name_is_passed_on([old, new], schema)
        .or_else(|| is_rekeyed.then(|| format!("{} has another primary key", new.name)))
}
