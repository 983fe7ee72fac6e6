//! How a retyped column is declared to SQLite, whose hooks (`crates/sqlite`) then store its values as
//! they are written, and compare them by a declared type.
//!
//! Keys and constraints compare by the newest type. Each one that depends on it carries a stamp, a
//! comment that names it, so an upgrade sees a new definition and builds or checks it again.

use crate::names::{HIDDEN, Names, column_mark};
use crate::plan::Plan;
use crate::sql::affinity::Affinity;
use crate::sql::definition::ClauseKind;
use crate::sql::quote;
use crate::sql::type_tests::converting;
use crate::storage::{Clause, Storage, StoredColumn, StoredTable};
use tidewater_model::schema::{AppVersion, Column, Table};
use tidewater_model::{ColumnId, Result, TableId};

const STAMP: &str = " /*__tw_";

fn letter(affinity: Affinity) -> char {
    match affinity {
        Affinity::None => 'w',
        Affinity::Text => 't',
        Affinity::Numeric => 'n',
        Affinity::Real => 'r',
    }
}

/// The type in the `CREATE TABLE` that `reader` is given.
pub fn stored_type(table: &StoredTable, column: &StoredColumn, reader: Option<&Table>) -> String {
    let any = table.strict.then_some("ANY");
    let [own, keys] = [table.affinity(column, reader), key_affinity(table, column)].map(letter);
    format!("{HIDDEN}{own}{keys} {}", any.unwrap_or(column.type_in(reader)))
}

/// The type by which indexes compare a column.
pub fn key_affinity(table: &StoredTable, column: &StoredColumn) -> Affinity {
    if is_unstamped(column) { Affinity::None } else { table.affinity(column, None) }
}

/// In a plan of format 1, a retyped column's keys are ordered by its values as written.
fn is_unstamped(column: &StoredColumn) -> bool {
    column.retyped && !column.has(ClauseKind::Nothing)
}

/// Whether a database's `sqlite_schema` may be from before retyped columns were marked.
pub fn may_lack_marks(storage: &Storage) -> bool {
    storage.tables.iter().flat_map(|table| &table.columns).any(is_unstamped)
}

/// The retyped columns of all the tables that a home at this version stores.
pub fn retyped_columns_in(version: &AppVersion) -> Result<Vec<(TableId, ColumnId)>> {
    let tables = Plan::storage_of(version)?.tables;
    let columns = tables.iter().flat_map(|table| table.columns.iter().map(|it| (table.id, it)));
    Ok(columns.filter(|it| it.1.retyped).map(|(table, column)| (table, column.id)).collect())
}

/// Each retyped column of one of a version's tables, with the type that its clients' SQLite has.
pub fn retyped_columns(version: &AppVersion, table: &Table) -> Result<Vec<(ColumnId, String)>> {
    let storage = Plan::of(version)?.storage;
    let Some(stored) = storage.table(table.id) else { return Ok(Vec::new()) };
    let retyped = stored.columns.iter().filter(|column| column.retyped);
    Ok(retyped.map(|column| (column.id, stored_type(stored, column, Some(table)))).collect())
}

/// The `AS (…)` of each of a `reader`'s table's generated columns as a home at `version` has it, where that
/// is another formula, or converts the retyped columns that it reads.
pub fn generating_clauses(
    [version, reader]: [&AppVersion; 2],
    table: &Table,
) -> Result<Vec<(ColumnId, String)>> {
    let (storage, names) = (Plan::storage_of(version)?, Names::of(&reader.schema));
    let own = (reader.version != version.version).then(|| Plan::storage_of(reader)).transpose()?;
    let own = own.as_ref().and_then(|it| it.table(table.id));
    let clauses = storage.table(table.id).into_iter().flat_map(StoredTable::clauses);
    let other = clauses.filter(|it| {
        let is_new = || own.is_some_and(|own| own.clauses().all(|had| had != *it));
        it.1.kind == ClauseKind::Generated && (it.1.template.contains(STAMP) || is_new())
    });
    let shown = |(column, clause): (Option<ColumnId>, &Clause)| {
        let column = column.filter(|id| table.columns.iter().any(|it| it.id == *id))?;
        Some((column, names.render(unstamped(&clause.template))))
    };
    Ok(other.filter_map(shown).collect())
}

/// The definitions of the columns that a home at `version` has in a `reader`'s table and hides from that,
/// each with its name there. They have no constraints, and are for a table that is `strict` or not.
pub fn hidden_columns<'a>(
    [version, reader]: [&'a AppVersion; 2],
    table: &Table,
    strict: bool,
) -> Result<Vec<(&'a Column, String, String)>> {
    let columns = version.schema.table(table.id).into_iter().flat_map(|it| &it.columns);
    let added =
        Vec::from_iter(columns.filter(|new| table.columns.iter().all(|it| it.id != new.id)));
    if added.is_empty() {
        return Ok(Vec::new());
    }
    let (storage, names) = (Plan::storage_of(version)?, Names::of(&reader.schema));
    let define = |added: &'a Column| {
        let stored = storage.table(table.id)?;
        let (column, name) = (stored.column(added.id)?, names.column(table.id, added.id));
        let mut parts = vec![quote(&name), column.declared_type.clone()];
        if column.retyped {
            parts[1] = stored_type(stored, column, None);
        } else if !strict && stored.affinity(column, None) == Affinity::None {
            parts.pop();
        }
        let kinds = [ClauseKind::Collate, ClauseKind::Generated];
        let clauses = column.clauses.iter().filter(|it| kinds.contains(&it.kind));
        parts.extend(clauses.map(|it| names.render(unstamped(&it.template))));
        Some((added, name, parts.join(" ")))
    };
    Ok(added.into_iter().filter_map(define).collect())
}

pub fn unstamped(template: &str) -> &str {
    template.split_once(STAMP).map_or(template, |(plain, _)| plain)
}

/// Brings every stamp up to date. A retyped column gets a clause that is nothing but its stamp, and
/// checks and generated columns take its values as SQLite would have stored them.
pub fn stamp(storage: &mut Storage) {
    use ClauseKind::{Check, Generated, Nothing, PrimaryKey, Unique};
    for table in &mut storage.tables {
        let retyped = table.columns.iter().filter(|column| column.retyped);
        let retyped: Vec<_> = retyped
            .map(|column| (column_mark(table.id, column.id), letter(table.affinity(column, None))))
            .collect();
        let restamp = |template: &mut String, beside: &str| {
            let used = retyped.iter().filter(|(mark, _)| mark == beside || template.contains(mark));
            let letters: String = used.map(|(_, letter)| letter).collect();
            if !letters.is_empty() {
                *template = format!("{}{STAMP}{letters}*/", unstamped(template));
            }
        };
        let marks: Vec<_> = retyped.iter().map(|(mark, _)| mark.as_str()).collect();
        let lists = table.columns.iter_mut().map(|column| &mut column.clauses);
        for clause in lists.chain([&mut table.constraints]).flatten() {
            if matches!(clause.kind, Check | Generated) && !marks.is_empty() {
                clause.template = converting(&clause.template, &marks);
            }
        }
        for column in &mut table.columns {
            if column.retyped && !column.has(Nothing) {
                column.clauses.push(Clause { kind: Nothing, template: String::new() });
            }
            for Clause { kind, template } in &mut column.clauses {
                match kind {
                    Nothing | PrimaryKey | Unique => {
                        restamp(template, &column_mark(table.id, column.id));
                    }
                    Check | Generated => restamp(template, ""),
                    _ => {}
                }
            }
        }
        for clause in table.constraints.iter_mut().filter(|it| it.kind != ClauseKind::ForeignKey) {
            restamp(&mut clause.template, "");
        }
        for index in storage.indexes.iter_mut().filter(|index| index.table == table.id) {
            restamp(&mut index.template, "");
        }
    }
}
