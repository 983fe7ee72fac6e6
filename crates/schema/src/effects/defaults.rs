//! The rules on nothing but new columns that an older client's row may break, by the defaults and formulas
//! that the upgrade gives it.

use super::Access;
use super::rules::{read, read_parents};
use crate::names::{Names, column_mark, table_mark};
use crate::sql::definition::ClauseKind::{
    Check, Collate, ForeignKey, Generated, NotNull, PrimaryKey, Unique,
};
use crate::sql::definition::is_constant;
use crate::sql::{Tokens, commas};
use crate::storage::{Storage, StoredColumn, StoredTable};
use rusqlite::Connection;
use tidewater_model::TableId;
use tidewater_model::schema::Schema;

/// As reads. `is_written` tells the tables that the migration writes to.
pub fn at_stake(
    [before, after]: [&Storage; 2],
    schema: &Schema,
    is_written: impl Fn(TableId) -> bool,
) -> Access {
    let mut access = Access::default();
    for (old, new) in after.tables.iter().filter_map(|new| Some((before.table(new.id)?, new))) {
        let mut keys = after.unique_indexes(new.id).filter(|it| !before.indexes.contains(it));
        if keys.any(|it| is_all_computed(&it.template)) {
            read(&mut access, old, |_| false);
        }
        if new.columns.iter().all(|it| old.column(it.id).is_some() && !has_new_formula(old, it)) {
            continue;
        }
        for column in new.columns.iter().filter(|_| new.strict) {
            read_inputs(&mut access, [old, new], column);
        }
        let clauses = new.clauses().map(|(beside, it)| (beside, it.kind, &it.template));
        let indexes = after.unique_indexes(new.id).map(|it| (None, Unique, &it.template));
        for (beside, kind, template) in clauses.chain(indexes) {
            let is_tested = |id| beside == Some(id) || template.contains(&column_mark(new.id, id));
            let tested = Vec::from_iter(new.columns.iter().filter(|it| is_tested(it.id)));
            let is_rule = [Check, ForeignKey, NotNull, PrimaryKey, Unique].contains(&kind);
            for column in tested.iter().filter(|_| is_rule) {
                read_inputs(&mut access, [old, new], column);
            }
            if tested.iter().any(|it| old.column(it.id).is_some()) {
                continue;
            }
            let may_break = match kind {
                ForeignKey | PrimaryKey | Unique => tested.iter().any(|it| has_value(it)),
                Check => !defaults_pass(new, &tested, template, schema),
                _ => false,
            };
            if may_break {
                read(&mut access, old, |_| false);
            }
            let is_computed = tested.iter().any(|it| it.generated.is_some());
            if kind == ForeignKey && (may_break || is_computed || is_written(new.id)) {
                read_parents(&mut access, before, template);
            }
        }
    }
    access
}

/// Such a key can have a value though all its columns are NULL.
fn is_all_computed(index: &str) -> bool {
    let tokens = Tokens::new(index);
    tokens.list(tokens.inside(0)).into_iter().all(|term| {
        tokens.is_literal(term.start)
            || term.len() > 1 && !tokens.is_any(term.start + 1, &["COLLATE", "ASC", "DESC"])
    })
}

fn has_new_formula(old: &StoredTable, column: &StoredColumn) -> bool {
    let mut formula = column.clauses.iter().filter(|it| it.kind == Generated);
    formula.any(|it| old.column(column.id).is_none_or(|was| !was.clauses.contains(it)))
}

/// Those of a new formula.
fn read_inputs(access: &mut Access, [old, new]: [&StoredTable; 2], column: &StoredColumn) {
    if has_new_formula(old, column) {
        read(access, old, |id| new.with_generated_from(vec![id]).contains(&column.id));
    }
}

fn has_value(column: &StoredColumn) -> bool {
    column.default.as_ref().is_some_and(|it| !it.eq_ignore_ascii_case("NULL"))
}

/// Asks SQLite, with a table of just these columns.
fn defaults_pass(
    table: &StoredTable,
    tested: &[&StoredColumn],
    check: &str,
    schema: &Schema,
) -> bool {
    let names = Names::of(schema);
    let columns = tested.iter().map(|it| {
        let collation = it.clauses.iter().find(|it| it.kind == Collate);
        format!(
            "{} {} DEFAULT {} {}",
            names.render(&column_mark(table.id, it.id)),
            table.affinity(it, None).declared(),
            it.default.as_deref().unwrap_or("NULL"),
            collation.map_or("", |it| &it.template)
        )
    });
    let parts = commas(columns.chain([format!("\"\" {}", names.render(check))]));
    let name = names.render(&table_mark(table.id));
    let sql = format!("CREATE TABLE {name}({parts}); INSERT INTO {name} DEFAULT VALUES");
    tested.iter().all(|it| it.default.as_deref().is_none_or(is_constant))
        && Connection::open_in_memory().and_then(|it| it.execute_batch(&sql)).is_ok()
}
