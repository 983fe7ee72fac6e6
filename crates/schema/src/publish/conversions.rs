//! Decides which retyped values are converted for a statement, and refuses one whose values can't be.

use super::Mistake;
use super::rebuilds::Rebuilding;
use super::script::{ScriptEvent, scratch};
use super::stages::{Rule, rules};
use crate::names::{column_mark, table_mark};
use crate::retypes::Retypes;
use crate::seeing::{self, Columns};
use crate::sql::affinity::Affinity;
use crate::sql::definition::ClauseKind::{Check, ForeignKey, Generated, PrimaryKey, Unique};
use crate::sql::{mentions, type_tests};
use crate::storage::Storage;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use tidewater_model::schema::{Column, Object, ObjectKind, Schema, Table};

pub struct Conversions {
    pub retypes: Retypes,
    retyped: Columns,
    /// Those that were [`Retypes::unknowable`] before the file, and still are. A detour in the file
    /// itself is followed value by value.
    unknowable: Columns,
}

impl Conversions {
    pub fn new(retypes: Retypes, storage: &Storage) -> Self {
        let (retyped, unknowable) = (seeing::retyped_in(storage), retypes.unknowable(storage));
        Self { retypes, retyped, unknowable }
    }

    /// Follows DDL. `rebuilding` is the one that it ends, if that copy runs.
    pub fn follow(
        &mut self,
        event: &ScriptEvent,
        rebuilding: Option<&Rebuilding>,
        [before, after]: [&Storage; 2],
    ) {
        let types = |(table, column)| [before, after].map(|it| it.affinity(table, column));
        for &column in self.retyped.iter().filter(|it| event.altered != Some(**it)) {
            match types(column) {
                [_, None] => self.retypes.forget(column),
                [Some(old), Some(new)] if old != new => self.retypes.rebuilt(column, old),
                _ => {}
            }
        }
        if let Some(column) = event.altered {
            let [old, new] = types(column);
            self.retypes.alter(column, old != new);
        }
        let computed = rebuilding.into_iter().flat_map(|Rebuilding { merge, .. }| {
            let filled = merge.columns.iter().filter(|(_, id)| !merge.unchanged.contains(id));
            filled.map(|(_, id)| (merge.table, *id))
        });
        computed.for_each(|column| self.retypes.forget(column));
        self.retyped = seeing::retyped_in(after);
        self.unknowable = &self.unknowable & &self.retypes.unknowable(after);
    }

    /// Refuses a file that gives an unknowable column a check, a key or a generated column, or
    /// makes unknowable one that has any. `was` are the columns that were so before it.
    pub fn check_dependents(
        &self,
        was: &Columns,
        [before, after]: [&Storage; 2],
        schema: &Schema,
    ) -> Result<(), Mistake> {
        let unknowable = self.retypes.unknowable(after);
        let kinds = [Check, ForeignKey, Generated, PrimaryKey, Unique];
        let [had, has] = [before, after].map(|it| rules(it, &kinds));
        for table in schema.tables.iter().filter(|_| !unknowable.is_empty()) {
            for column in table.columns.iter().filter(|it| unknowable.contains(&(table.id, it.id)))
            {
                let is_old = |rule| was.contains(&(table.id, column.id)) && had.contains(rule);
                if has.iter().any(|rule| uses(rule, table, column) && !is_old(rule)) {
                    let reader = "a CHECK, a key or a generated column";
                    let cause = refusal(reader, table, column, "end the file with");
                    return Err(Mistake::new(cause));
                }
            }
        }
        Ok(())
    }

    /// The columns that a statement only copies or compares, and that `ALTER COLUMN` retyped. libSQL
    /// converts nothing there, so a copy of `'007'` into a text column keeps its zeros.
    pub fn copied_as_written(&self, event: &ScriptEvent, schema: &Schema) -> Columns {
        let mut columns = Columns::new();
        let seen = seeing::may_read(&event.sql, schema, &self.retyped);
        let is_view = |it: &Object| it.kind == ObjectKind::View && mentions(&event.sql, &it.name);
        if !seen.is_empty()
            && type_tests::only_copies(&event.sql)
            && !schema.objects.iter().any(is_view)
        {
            columns.extend(seen.iter().map(|(table, column)| (table.id, column.id)));
            for (table, column) in seeing::may_read("", schema, &self.retyped) {
                columns.remove(&(table.id, column.id));
            }
        }
        columns.retain(|column| self.retypes.is_altered(*column));
        columns
    }

    /// The columns to convert before a statement runs. `copy` is the rebuild whose copy it is.
    pub fn needed_by<'a>(
        &self,
        event: &ScriptEvent,
        copy: Option<&Rebuilding>,
        (schema, storage): (&'a Schema, &Storage),
    ) -> Result<Vec<(&'a Table, &'a Column)>, Mistake> {
        let carried_to = |table: &Table, column: &Column| copy?.carries(table, column, storage);
        for (table, column) in seeing::may_use(&event.sql, (schema, storage), &self.unknowable) {
            if carried_to(table, column).is_none() && reads(event, table, column)? {
                let cause = refusal("this", table, column, "put before it");
                return Err(Mistake { line: Some(event.line), cause });
            }
        }
        let mut seen = seeing::may_use(&event.sql, (schema, storage), &self.retyped);
        // A copy converts what it carries, and a number is the same whatever it came from.
        seen.retain(|(table, column)| match carried_to(table, column) {
            Some(Affinity::Numeric | Affinity::Real) => false,
            Some(to) => storage.affinity(table.id, column.id) != Some(to),
            None => true,
        });
        Ok(seen)
    }
}

fn uses(&(of, beside, template): &Rule, table: &Table, column: &Column) -> bool {
    // A key doesn't name the column that it stands beside, and a foreign key may not name its parent's.
    let is_key = (of, beside) == (table.id, Some(column.id))
        && ["REFERENCES", "PRIMARY", "UNIQUE"].iter().any(|word| mentions(template, word));
    let is_parent =
        table.primary_key.contains(&column.id) && template.contains(&table_mark(table.id));
    is_key || is_parent || template.contains(&column_mark(table.id, column.id))
}

/// Asks SQLite. A statement that needs more than the schema to compile counts as reading it.
fn reads(event: &ScriptEvent, table: &Table, column: &Column) -> rusqlite::Result<bool> {
    let mut connection = scratch(&event.after)?;
    let mut names = seeing::searches_of(&event.after, (table.id, column.id));
    names.push((table.name.clone(), column.name.clone()));
    connection.execute_batch("PRAGMA foreign_keys = ON")?;
    connection.authorizer(Some(move |context: AuthContext<'_>| match context.action {
        AuthAction::Read { table_name, column_name }
            if names.iter().any(|(t, c)| t == table_name && c == column_name) =>
        {
            Authorization::Deny
        }
        _ => Authorization::Allow,
    }))?;
    Ok(connection.prepare(&event.sql).is_err())
}

fn refusal(reader: &str, table: &Table, column: &Column, place: &str) -> String {
    let (table, column) = (&table.name, &column.name);
    format!(
        "{reader} reads {table}.{column}, whose values are kept as written through two retypes, where \
         SQLite would have changed some ('007' to '7'): to use them as they are, {place} \
         ALTER TABLE {table} ALTER COLUMN {column} TO and the column's whole definition"
    )
}
