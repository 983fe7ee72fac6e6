//! Rewrites inserts and updates so that they mean, on the stored table, what they would mean on
//! the table that their writer knows.
//!
//! Each value is still computed once, and parameters keep their order. Constraints, triggers and
//! `RETURNING` see the final row, since nothing is patched up afterwards.

use super::affinity::Affinity;
use super::insert::Insert;
use super::tokens::Span;
use super::{Edits, Tokens, commas, quote, stars};
use crate::names::KEEP;
use std::borrow::Cow;
use std::collections::HashMap;

/// How one table, as its writer knows it, differs from the stored one.
#[derive(Clone, Debug, Default)]
pub struct TableMapping {
    /// What `*` means, in order.
    pub columns: Vec<String>,
    /// The columns that an insert without a list fills.
    pub insertable: Vec<String>,
    /// Whether SQLite would get those two wrong by itself.
    pub reordered: bool,
    /// The affinity that the writer declares for each column that has none in storage.
    pub converted: Vec<(String, Affinity)>,
    /// The columns that a `REPLACE` must keep.
    pub kept: Vec<String>,
    /// Columns, each with another that an assignment to it must empty.
    pub forgotten: Vec<(String, String)>,
    /// Whether a constraint says `ON CONFLICT REPLACE`.
    pub replaces: bool,
    /// A full-text table's columns that a `REPLACE` must read from the row that it replaces.
    pub looked_up: Vec<String>,
    /// Further columns that a trigger's insert keeps, if it is a `REPLACE` only because the client's statement is.
    pub unseen: Vec<String>,
}

impl TableMapping {
    pub fn matters(&self) -> bool {
        self.reordered
            || !self.converted.is_empty()
            || !self.kept.is_empty()
            || !self.unseen.is_empty()
            || !self.forgotten.is_empty()
    }

    fn affinity(&self, column: &str) -> Affinity {
        let found = self.converted.iter().find(|(name, _)| name.eq_ignore_ascii_case(column));
        found.map_or(Affinity::None, |(_, affinity)| *affinity)
    }

    fn converts(&self, columns: &[String]) -> bool {
        columns.iter().any(|column| self.affinity(column) != Affinity::None)
    }

    /// The values for `columns`, read from a source that [`BEFORE`] has named.
    fn values(&self, columns: &[String]) -> Vec<String> {
        let value = |(at, column): (usize, &String)| self.affinity(column).stored(&field(at));
        columns.iter().enumerate().map(value).collect()
    }
}

/// The tables that differ, by lower-case name.
#[derive(Clone, Debug, Default)]
pub struct TableMappings(HashMap<String, TableMapping>);

/// The offset stops SQLite from merging the source into its reader, which would compute a value
/// such as `random()` again at each use. The names keep it from converting any retyped value.
const BEFORE: &str = "AS (SELECT * FROM (";
const AFTER: &str = ") __tw_source LIMIT -1 OFFSET 0) SELECT";

fn field(at: usize) -> String {
    format!("__tw_new.v{at}")
}

fn with_source(columns: usize) -> String {
    format!("WITH __tw_new({}) {BEFORE}", commas((0..columns).map(|at| format!("v{at}"))))
}

/// SQLite's message for a rewritten statement, without the name that its values were given.
pub fn as_for_its_writer(message: &str) -> &str {
    message.strip_prefix("table __tw_new has ").unwrap_or(message)
}

impl TableMappings {
    pub fn add(&mut self, table: &str, difference: TableMapping) {
        self.0.insert(table.to_ascii_lowercase(), difference);
    }

    pub fn get(&self, table: &str) -> Option<&TableMapping> {
        self.0.get(&table.to_ascii_lowercase())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Rewrites one statement, which may create a view or a trigger.
    pub fn rewrite<'a>(&self, sql: &'a str) -> Cow<'a, str> {
        if self.is_empty() {
            return sql.into();
        }
        let tokens = Tokens::new(sql);
        let mut edits = Edits::new(&tokens);
        let mut target = None;
        for at in tokens.all() {
            if let Some(insert) = Insert::at(&tokens, at) {
                target = self.get(&insert.table);
                target.inspect(|table| rewrite_insert(&tokens, &insert, table, &mut edits));
            } else if tokens.is(at, "UPDATE") && !tokens.follows(at, &["DO", "ON"]) {
                let mut name = at + if tokens.is(at + 1, "OR") { 3 } else { 1 };
                target = self.get(&tokens.eat_name(&mut name));
            } else if tokens.eat(&mut { at }, &["DELETE", "FROM"]) {
                target = self.get(&tokens.eat_name(&mut (at + 2)));
            } else if tokens.is(at, "SELECT") {
                stars::expand_select(&tokens, at, self, &mut edits);
            } else if tokens.is(at, "IN") && !tokens.is(at + 1, "(") {
                stars::expand_in(&tokens, at, self, &mut edits);
            } else if let Some(table) = target {
                if tokens.is(at, "SET") {
                    rewrite_assignments(&tokens, at + 1, table, &mut edits);
                } else if tokens.is(at, "RETURNING") {
                    stars::expand_returning(&tokens, at, table, &mut edits);
                }
            }
        }
        if edits.is_empty() { sql.into() } else { edits.apply(tokens.all()).into() }
    }
}

fn rewrite_insert(tokens: &Tokens, insert: &Insert, table: &TableMapping, edits: &mut Edits) {
    let columns = match insert.columns(tokens) {
        Some(columns) => columns,
        None if tokens.is(insert.source.start, "DEFAULT") => Vec::new(),
        None => table.insertable.clone(),
    };
    let says_replace = insert.on_conflict.as_ref().map_or(table.replaces, |word| word == "REPLACE");
    // A trigger's insert becomes a `REPLACE` if the statement that fires it is one.
    let may_replace = says_replace || tokens.is(0, "CREATE");
    // A database's own trigger may name a column that this client doesn't know.
    let is_kept =
        |kept: &&String| may_replace && !columns.iter().any(|it| it.eq_ignore_ascii_case(kept));
    let kept = table.kept.iter().chain(table.unseen.iter().filter(|_| !says_replace));
    let kept = kept.filter(is_kept).map(|column| format!("{KEEP}{column}"));
    let mut listed: Vec<_> = columns.iter().cloned().chain(kept).map(|name| quote(&name)).collect();
    let is_rowid =
        |name: &String| ["rowid", "_rowid_", "oid"].iter().any(|it| name.eq_ignore_ascii_case(it));
    // A column with the table's own name makes the insert a command.
    let is_command = columns.iter().any(|name| name.eq_ignore_ascii_case(&insert.table));
    let rowid = columns.iter().position(is_rowid).filter(|_| may_replace && !is_command);
    let mut values = table.values(&columns);
    if let Some(rowid) = rowid.map(field) {
        for column in table.looked_up.iter().map(|column| quote(column)) {
            let from = quote(&insert.table);
            values.push(format!("(SELECT {column} FROM {from} WHERE rowid = {rowid})"));
            listed.push(column);
        }
    }
    if listed.len() > columns.len() || (table.reordered && !listed.is_empty()) {
        edits.replace(insert.column_list.clone(), format!("({}) ", commas(listed)));
    }
    if table.converts(&columns) || values.len() > columns.len() {
        // Without a WHERE, an upsert's ON would read as a join's.
        let after = format!("{AFTER} {} FROM __tw_new WHERE 1 ", commas(values));
        edits.surround(insert.source.clone(), with_source(columns.len()), after);
    }
}

/// The assignments that begin at `start`, just after a `SET`, each with the columns that it sets.
pub fn assignments(tokens: &Tokens, start: usize) -> Vec<(Vec<String>, Span)> {
    let ends = ["FROM", "WHERE", "RETURNING", "ORDER", "LIMIT", "ON"];
    let all =
        tokens.until(start, |at| tokens.is_any(at, &ends) && !tokens.follows(at, &["DISTINCT"]));
    let columns = |at| if tokens.is(at, "(") { tokens.names_in(at) } else { vec![tokens.name(at)] };
    tokens.list(all).into_iter().map(|it| (columns(it.start), it)).collect()
}

/// Just the columns of those [`assignments`].
pub fn assigned_columns(tokens: &Tokens, start: usize) -> Vec<String> {
    assignments(tokens, start).into_iter().flat_map(|it| it.0).collect()
}

fn rewrite_assignments(tokens: &Tokens, start: usize, table: &TableMapping, edits: &mut Edits) {
    for (columns, Span { start, end }) in assignments(tokens, start) {
        for (column, other) in &table.forgotten {
            if columns.iter().any(|assigned| assigned.eq_ignore_ascii_case(column)) {
                edits.replace(start..start, format!(" {} = NULL, ", quote(other)));
            }
        }
        let mut value = tokens.after(start) + 1..end;
        if value.is_empty() || !table.converts(&columns) {
            continue;
        }
        let is_query = |at| tokens.is_any(at, &["SELECT", "WITH", "VALUES"]);
        let is_enclosed = |it: &Span| tokens.is(it.start, "(") && tokens.after(it.start) == it.end;
        while columns.len() > 1 && is_enclosed(&value) {
            value = tokens.inside(value.start);
        }
        if columns.len() > 1 && is_query(value.start) {
            let after = format!("{AFTER} {} FROM __tw_new", commas(table.values(&columns)));
            edits.surround(value, with_source(columns.len()), after);
            continue;
        }
        // A subquery around a value would run just once, if that names no column.
        for (item, column) in tokens.list(value).into_iter().zip(&columns) {
            let [before, after] = table.affinity(column).casting();
            edits.surround(item, before, after);
        }
    }
}
