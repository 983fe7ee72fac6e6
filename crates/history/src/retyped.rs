//! An app's schema for stock SQLite, which has no way to store a value as written and yet compare it
//! by a declared type.
//!
//! A retyped column keeps `'007'` beside `7`, which SQLite allows only if it declares no type. So the
//! conversion moves into the expressions that read it.

use crate::tables;
use rusqlite::Connection;
use std::collections::BTreeMap;
use tidewater_model::schema::{AppVersion, Column, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, Result, TableId};
use tidewater_schema::retyped_columns;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, quote, target};

/// Begins the name that a retyped column has while the places that mean it are found.
const MARK: &str = "__tw_retyped_";
const OPERATORS: [&str; 16] =
    ["=", "==", "<>", "!=", "<", "<=", ">", ">=", "+", "-", "*", "/", "%", "BETWEEN", "IN", "IS"];

/// The columns that are to declare no type, each with the affinity that it had.
#[derive(Default)]
pub struct Retyped(BTreeMap<(TableId, ColumnId), Affinity>);

impl Retyped {
    pub fn of(version: &AppVersion) -> Result<Self> {
        let mut retyped = Self::default();
        for table in &version.schema.tables {
            let (ids, is_strict) = (
                retyped_columns(version, table)?,
                TableDefinition::new(&Tokens::new(&table.sql)).strict,
            );
            for column in table.columns.iter().filter(|it| ids.iter().any(|(id, _)| *id == it.id)) {
                let affinity = Affinity::of(&column.declared_type, is_strict);
                if affinity != Affinity::None && column.generated.is_none() {
                    retyped.0.insert((table.id, column.id), affinity);
                }
            }
        }
        Ok(retyped)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn affinity(&self, table: &Table, column: &Column) -> Option<Affinity> {
        self.0.get(&(table.id, column.id)).copied()
    }

    /// Lets a column keep its type after all, and gives that if it was to lose it.
    pub fn remove(&mut self, table: &Table, column: &Column) -> Option<Affinity> {
        self.0.remove(&(table.id, column.id))
    }

    pub fn portable(&self, schema: &Schema) -> Schema {
        let mut portable = schema.clone();
        if self.is_empty() {
            return portable;
        }
        portable.tables.iter_mut().for_each(|table| table.sql = self.table(table));
        // Only a view or trigger that SQLite can't follow keeps its comparisons as they are.
        let marked = self.marked(schema).unwrap_or_default();
        for object in &mut portable.objects {
            match (object.kind, marked.get(&object.name)) {
                (ObjectKind::Index, _) => {
                    let table = schema.table_named(&target(&object.sql));
                    table.into_iter().for_each(|table| object.sql = self.index(table, &object.sql));
                }
                (ObjectKind::View | ObjectKind::Trigger, Some(sql)) => {
                    object.sql = self.unmarked(schema, sql)
                }
                _ => {}
            }
        }
        portable
    }

    fn table(&self, table: &Table) -> String {
        let tokens = Tokens::new(&table.sql);
        let (definition, mut edits) = (TableDefinition::new(&tokens), Edits::new(&tokens));
        for (column, text) in table.columns.iter().zip(&definition.columns) {
            let end = text.clauses.first().map_or(text.span.end, |(_, span)| span.start);
            if self.affinity(table, column).is_some() {
                edits.replace(text.span.start + 1..end, if definition.strict { "ANY" } else { "" });
            }
        }
        let clauses = definition.columns.iter().flat_map(|it| &it.clauses);
        for (kind, clause) in clauses.chain(&definition.constraints) {
            if let (ClauseKind::Check | ClauseKind::Generated, Some(open)) =
                (kind, clause.clone().find(|at| tokens.is(*at, "(")))
            {
                self.convert_in(table, &tokens, tokens.inside(open), &mut edits);
            }
        }
        edits.apply(tokens.all())
    }

    /// A plain column stays one, so that the index serves queries and foreign keys.
    fn index(&self, table: &Table, sql: &str) -> String {
        let tokens = Tokens::new(sql);
        let mut edits = Edits::new(&tokens);
        let open = tokens.all().find(|at| tokens.is(*at, "(")).unwrap_or_default();
        let is_plain =
            |it: &Span| it.len() == 1 || tokens.is_any(it.start + 1, &["ASC", "DESC", "COLLATE"]);
        let computed = tokens.list(tokens.inside(open)).into_iter().filter(|it| !is_plain(it));
        let filter = tokens.after(open)..tokens.all().end;
        computed.chain([filter]).for_each(|span| self.convert_in(table, &tokens, span, &mut edits));
        edits.apply(tokens.all())
    }

    /// For an expression that can name only this table's columns.
    fn convert_in(&self, table: &Table, tokens: &Tokens, span: Span, edits: &mut Edits) {
        for at in span {
            let is_name = !tokens.is_literal(at)
                && !tokens.is_any(at + 1, &["(", "."])
                && !tokens.follows(at, &["AS", "COLLATE"]);
            let column = table.columns.iter().find(|it| is_name && tokens.names(at, &it.name));
            if let Some(affinity) = column.and_then(|column| self.affinity(table, column)) {
                let name = qualified(tokens, at);
                edits.replace(name.clone(), converted(affinity, tokens.text(name)));
            }
        }
    }

    /// The views and triggers that read a retyped column, by name. SQLite's own renaming marks each
    /// place that means one.
    fn marked(&self, schema: &Schema) -> rusqlite::Result<BTreeMap<String, String>> {
        let scratch = Connection::open_in_memory()?;
        let (first, rest) = tables::definitions(schema);
        first.iter().chain(&rest).try_for_each(|sql| scratch.execute_batch(sql))?;
        // With this, a view that is broken is passed over.
        scratch.execute_batch("PRAGMA writable_schema = ON")?;
        for (number, (table, column, _)) in self.columns(schema).enumerate() {
            let [table, column] = [&table.name, &column.name].map(|name| quote(name));
            scratch
                .execute_batch(&format!("ALTER TABLE {table} RENAME {column} TO {MARK}{number}"))?;
        }
        let select = "SELECT name, sql FROM sqlite_schema WHERE type IN ('view', 'trigger') AND instr(sql, ?)";
        scratch.prepare(select)?.query_map([MARK], |row| row.try_into())?.collect()
    }

    /// Converts what is compared, computed or sorted by. What is only passed on stays as written.
    fn unmarked(&self, schema: &Schema, sql: &str) -> String {
        let (tokens, columns) = (Tokens::new(sql), Vec::from_iter(self.columns(schema)));
        let is_compound =
            tokens.all().any(|at| tokens.is_any(at, &["UNION", "INTERSECT", "EXCEPT"]));
        let mut edits = Edits::new(&tokens);
        for at in tokens.all() {
            let number = tokens.name(at).strip_prefix(MARK).and_then(|it| it.parse::<usize>().ok());
            let Some((_, column, affinity)) = number.and_then(|number| columns.get(number)) else {
                continue;
            };
            let span = qualified(&tokens, at);
            let name = format!("{}{}", tokens.text(span.start..at), quote(&column.name));
            let is_used = match clause_of(&tokens, span.start) {
                // A compound can be sorted only by what it gives.
                Some("BY") if !is_compound => true,
                // An assignment, which converts nothing at the home either.
                Some("SET") if tokens.follows(span.start, &["SET", ","]) => false,
                Some("SET") if tokens.follows(span.start, &["="]) => {
                    tokens.is_any(at + 1, &OPERATORS)
                }
                _ => {
                    tokens.follows(span.start, &OPERATORS)
                        || tokens.is_any(at + 1, &OPERATORS)
                        || tokens.is(at + 1, "NOT")
                        || (tokens.follows(span.start, &["("])
                            && tokens.follows(span.start - 1, &["min", "max"]))
                }
            };
            edits.replace(span, if is_used { converted(*affinity, &name) } else { name });
        }
        edits.apply(tokens.all())
    }

    fn columns<'a>(
        &self,
        schema: &'a Schema,
    ) -> impl Iterator<Item = (&'a Table, &'a Column, Affinity)> {
        let all =
            schema.tables.iter().flat_map(|table| table.columns.iter().map(move |it| (table, it)));
        all.filter_map(|(table, column)| Some((table, column, self.affinity(table, column)?)))
    }
}

/// The name that ends at this token, with its table's.
fn qualified(tokens: &Tokens, at: usize) -> Span {
    let starts = std::iter::successors(Some(at), |at| tokens.follows(*at, &["."]).then(|| at - 2));
    starts.last().unwrap_or(at)..at + 1
}

/// The keyword of the clause that a token stands in, unless it stands within parentheses there.
fn clause_of(tokens: &Tokens, at: usize) -> Option<&'static str> {
    const CLAUSES: [&str; 10] =
        ["BY", "SET", "SELECT", "FROM", "WHERE", "HAVING", "LIMIT", "ON", "WHEN", ";"];
    let open = (0..at).rfind(|open| tokens.is(*open, "(") && tokens.after(*open) > at);
    let before = tokens.level(open.map_or(0, |open| open + 1)..at);
    before.filter_map(|at| CLAUSES.into_iter().find(|word| tokens.is(at, word))).last()
}

/// A cast to text keeps the column's affinity and collation. One to a number would make 0 of a word.
/// [`Affinity::convert`] won't do, as not every SQLite has the functions that it calls.
fn converted(affinity: Affinity, name: &str) -> String {
    let [number, whole] = ["NUMERIC", "INTEGER"].map(|class| format!("CAST({name} AS {class})"));
    let unless_a_word = |value| format!("(CASE WHEN {number} <> +{name} THEN {name} {value} END)");
    match affinity {
        Affinity::None => name.into(),
        Affinity::Text => format!("CAST({name} AS TEXT)"),
        Affinity::Real => unless_a_word(format!("ELSE CAST({name} AS REAL)")),
        Affinity::Numeric => {
            unless_a_word(format!("WHEN {number} = {whole} THEN {whole} ELSE {number}"))
        }
    }
}
