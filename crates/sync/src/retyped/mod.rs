//! An app's schema for stock SQLite, which has no way to store a value as written and yet compare it
//! by a declared type.
//!
//! A retyped column keeps `'007'` beside `7`, which SQLite allows only if it declares no type. So the
//! conversion moves into the expressions that read it.

mod expressions;
mod queries;
mod readers;
mod rows;
mod sources;
mod triggers;
mod values;

use crate::older::collation;
use readers::{Readers, gets_too_deep};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::schema::{AppVersion, Column, ObjectKind, Schema, Table};
use tidewater_model::{Code, ColumnId, Error, Result, TableId};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, mentions, quote, target};
use tidewater_schema::{PutAside, retyped_columns};
use values::{Kind, converted};

const COMPARISONS: [&str; 9] = ["=", "==", "<>", "!=", "<", "<=", ">", ">=", "IS"];

/// The columns that are to declare no type, each with the affinity that it had.
#[derive(Clone, Default)]
pub struct Retyped(BTreeMap<(TableId, ColumnId), Affinity>);

/// A column of a table or a view that has the values of a retyped column.
pub struct Untyped {
    pub source: String,
    pub column: String,
    /// The one that it is compared by.
    pub affinity: Affinity,
    pub collation: String,
}

impl Retyped {
    pub fn of(version: &AppVersion) -> Result<Self> {
        Self::in_schema(version, &version.schema)
    }

    /// Those of a database at `version`, as this schema of a live version declares them.
    pub fn in_schema(version: &AppVersion, schema: &Schema) -> Result<Self> {
        let mut retyped = Self::default();
        for table in &schema.tables {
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

    pub fn has_any(&self, table: &Table) -> bool {
        table.columns.iter().any(|column| self.affinity(table, column).is_some())
    }

    /// The schemas, the app's first, for a file in which only these of `all` its retyped columns
    /// declare no type. What is rewritten converts them all, so an import knows it by its text.
    pub fn portable(&self, all: &Self, schemas: &[&Schema]) -> Result<Vec<Schema>> {
        let mut portable = Vec::from_iter(schemas.iter().copied().cloned());
        if self.is_empty() {
            return Ok(portable);
        }
        portable[0].tables.iter_mut().for_each(|table| table.sql = self.table(table));
        let declared = readers::scratch(schemas.iter().copied()).map_err(failed)?;
        let objects = portable.iter_mut().flat_map(|it| &mut it.objects);
        for index in objects.filter(|it| it.kind == ObjectKind::Index) {
            if let Some(table) = schemas[0].table_named(&target(&index.sql)) {
                let sql = all.index(table, &index.sql);
                if !gets_too_deep(&declared, &index.sql, &sql) {
                    index.sql = sql;
                }
            }
        }
        let (scratch, none) = (readers::scratch(&portable).map_err(failed)?, Self::default());
        let [untyped, all, none] = [self, all, &none].map(|it| Readers::new(it, schemas, &scratch));
        let [of_untyped, of_all] = [&untyped, &all].map(Readers::involved);
        for object in portable.iter_mut().flat_map(|it| &mut it.objects) {
            let (judge, involved) = match object.kind {
                ObjectKind::View => (&untyped, &of_untyped),
                // An upsert must spell its index as that now is.
                ObjectKind::Trigger => (&all, &of_all),
                _ => continue,
            };
            let is_same =
                || judge.restated(object).is_some_and(|it| Some(it) == none.restated(object));
            if involved.iter().any(|name| mentions(&object.sql, name)) && !is_same() {
                object.sql = all.checked(object);
            }
        }
        Ok(portable)
    }

    /// For whoever rewrites the statements that run on a file with these schemas, the app's first.
    pub fn untyped(&self, schemas: &[&Schema]) -> Result<Vec<Untyped>> {
        let mut found = Vec::new();
        if self.is_empty() {
            return Ok(found);
        }
        let scratch = readers::scratch(schemas.iter().copied()).map_err(failed)?;
        let readers = Readers::new(self, schemas, &scratch);
        for source in BTreeSet::from_iter(readers.involved()) {
            for field in readers.fields(source).unwrap_or_default() {
                if let Kind::Retyped(affinity) = field.kind {
                    let (column, collation) = (field.name, field.collation);
                    found.push(Untyped { source: source.into(), column, affinity, collation });
                }
            }
        }
        Ok(found)
    }

    /// The columns that must keep their type, as converting them would make the definition of their
    /// table or of an index too deep. These are the ones to lose it, of `all` that are retyped.
    pub fn too_deep<'a>(
        &self,
        all: &Self,
        schemas: &[&'a Schema],
    ) -> Result<Vec<(&'a Table, &'a Column)>> {
        let mut found = Vec::new();
        if self.is_empty() {
            return Ok(found);
        }
        let scratch = readers::scratch(schemas.iter().copied()).map_err(failed)?;
        let objects = schemas.iter().flat_map(|it| &it.objects);
        let indexes = Vec::from_iter(objects.filter(|it| it.kind == ObjectKind::Index));
        for table in schemas[0].tables.iter().filter(|it| self.has_any(it)) {
            let on_it =
                indexes.iter().filter(|it| target(&it.sql).eq_ignore_ascii_case(&table.name));
            let deep =
                on_it.filter(|it| gets_too_deep(&scratch, &it.sql, &all.index(table, &it.sql)));
            let deep = Vec::from_iter(deep);
            for column in &table.columns {
                let Some(affinity) = self.affinity(table, column) else { continue };
                let alone = Self([((table.id, column.id), affinity)].into());
                if deep.iter().any(|it| alone.index(table, &it.sql) != it.sql)
                    || gets_too_deep(&scratch, &table.sql, &alone.table(table))
                {
                    found.push((table, column));
                }
            }
        }
        Ok(found)
    }

    pub fn table(&self, table: &Table) -> String {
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

    fn index(&self, table: &Table, sql: &str) -> String {
        let tokens = Tokens::new(sql);
        let mut edits = Edits::new(&tokens);
        let open = tokens.all().find(|at| tokens.is(*at, "(")).unwrap_or_default();
        self.convert_index(table, &tokens, open..tokens.all().end, &mut edits);
        edits.apply(tokens.all())
    }

    /// For an index's terms and its `WHERE`. A plain column stays one, so that the index serves
    /// queries and foreign keys.
    fn convert_index(&self, table: &Table, tokens: &Tokens, span: Span, edits: &mut Edits) {
        let is_plain =
            |it: &Span| it.len() == 1 || tokens.is_any(it.start + 1, &["ASC", "DESC", "COLLATE"]);
        let terms = tokens.list(tokens.inside(span.start)).into_iter().filter(|it| !is_plain(it));
        let filter = tokens.after(span.start)..span.end;
        terms.chain([filter]).for_each(|span| self.convert_in(table, tokens, span, edits));
    }

    /// For an expression that can name only this table's columns.
    fn convert_in(&self, table: &Table, tokens: &Tokens, span: Span, edits: &mut Edits) {
        let mut uses = Uses::new(tokens);
        let column_at = |at: usize| {
            let named = table.columns.iter().find(|it| tokens.names(at, &it.name));
            named.filter(|_| span.contains(&at) && is_name(tokens, at))
        };
        let retyped = |at| Some((at, self.affinity(table, column_at(at)?)?));
        let retyped = Vec::from_iter(span.clone().filter_map(retyped));
        for (at, affinity) in &retyped {
            uses.convert(*at, *affinity);
            // A conversion to a number also loses the column's collation, which counts on the left.
            let is_left = !tokens.follows(qualified(tokens, *at).start, &COMPARISONS);
            let is_compared = is_left && !compared_with(tokens, *at).is_empty();
            let column = column_at(*at).filter(|_| is_compared && *affinity != Affinity::Text);
            if let Some(name) = column.map(|it| collation(table, it.id)).filter(|it| it != "binary")
            {
                uses.edits
                    .entry(*at)
                    .and_modify(|it| it.1 += &format!(" COLLATE {}", quote(&name)));
            }
        }
        // A column of numbers converts any column that it is compared with, and its conversion doesn't.
        for (at, _) in retyped.iter().filter(|it| it.1 != Affinity::Text) {
            for other in compared_with(tokens, *at).into_iter().filter(|it| is_alone(tokens, *it)) {
                let affinity = column_at(other).map(|it| Affinity::of(&it.declared_type, true));
                if matches!(affinity, Some(Affinity::None | Affinity::Text)) {
                    uses.convert(other, Affinity::Numeric);
                }
            }
        }
        uses.write(edits);
    }
}

/// The statements that make a schema's tables, and then those that make everything else.
pub fn definitions(schema: &Schema) -> (Vec<String>, Vec<String>) {
    let tables = |shadow| schema.tables.iter().filter(move |table| table.shadow == shadow);
    let objects = schema.objects.iter().filter(|object| !PutAside::is_note(object));
    let (virtual_tables, others): (Vec<_>, Vec<_>) =
        objects.partition(|object| object.kind == ObjectKind::VirtualTable);
    let mut first: Vec<_> = tables(false).map(|table| table.sql.clone()).collect();
    first.extend(virtual_tables.iter().map(|object| object.sql.clone()));
    // Unless the connection is loading, a virtual table has made most of its shadow tables.
    first.extend(tables(true).map(|table| table.sql.replacen("TABLE", "TABLE IF NOT EXISTS", 1)));
    (first, others.iter().map(|object| object.sql.clone()).collect())
}

fn failed(cause: rusqlite::Error) -> Error {
    Code::Unavailable.error(format!("the schema could not be rewritten for stock SQLite: {cause}"))
}

/// Whether a token may mean a column.
fn is_name(tokens: &Tokens, at: usize) -> bool {
    !tokens.is_literal(at)
        && !tokens.is_any(at + 1, &["(", "."])
        && !tokens.follows(at, &["AS", "COLLATE"])
}

/// The name that ends at this token, with its table's.
fn qualified(tokens: &Tokens, at: usize) -> Span {
    let starts = std::iter::successors(Some(at), |at| tokens.follows(*at, &["."]).then(|| at - 2));
    starts.last().unwrap_or(at)..at + 1
}

/// The first token of each value that the name which ends at this token is compared with.
fn compared_with(tokens: &Tokens, at: usize) -> Vec<usize> {
    let start = qualified(tokens, at).start;
    let next = at + 1 + usize::from(tokens.is(at + 1, "NOT"));
    let mut others =
        Vec::from_iter(start.checked_sub(2).filter(|_| tokens.follows(start, &COMPARISONS)));
    if tokens.is(next, "IN") && tokens.is(next + 1, "(") {
        others.extend(
            tokens
                .list(tokens.inside(next + 1))
                .into_iter()
                .filter(|it| it.len() == 1)
                .map(|it| it.start),
        );
    } else if tokens.is(next, "BETWEEN") {
        others.extend([next + 1, next + 3]);
    } else if tokens.is_any(next, &COMPARISONS) {
        others.push(next + 1 + usize::from(tokens.is(next + 1, "NOT")));
    } else if tokens.follows(start, &["CASE"]) {
        let arms = tokens.until(next, |at| tokens.is_any(at, &["END", "CASE"]));
        others.extend(arms.filter(|at| tokens.follows(*at, &["WHEN"])));
    }
    others
}

/// Whether no operator binds this token more tightly than a comparison does.
fn is_alone(tokens: &Tokens, at: usize) -> bool {
    const TIGHTER: [&str; 12] = ["||", "->", "->>", "+", "-", "*", "/", "%", "&", "|", "<<", ">>"];
    !tokens.is_any(at + 1, &TIGHTER) && !tokens.follows(at, &TIGHTER)
}

/// What takes the place of the names that are converted, by where each ends.
struct Uses<'a> {
    tokens: &'a Tokens<'a>,
    edits: BTreeMap<usize, (Span, String)>,
}

impl<'a> Uses<'a> {
    fn new(tokens: &'a Tokens<'a>) -> Self {
        Self { tokens, edits: BTreeMap::new() }
    }

    /// A conversion to a number has no affinity, so a quoted number that it meets loses its quotes.
    fn convert(&mut self, at: usize, affinity: Affinity) {
        let (tokens, name) = (self.tokens, qualified(self.tokens, at));
        self.edits.insert(at, (name.clone(), in_definition(affinity, tokens.text(name))));
        for at in compared_with(tokens, at)
            .into_iter()
            .filter(|at| affinity != Affinity::Text && tokens.word(*at).starts_with('\''))
        {
            let text = tokens.name(at);
            let is_alone = !tokens.is(at + 1, "||") && !tokens.follows(at, &["||"]);
            if is_alone
                && text.trim().parse::<f64>().is_ok()
                && text.contains(|it: char| it.is_ascii_digit())
            {
                self.edits.insert(at, (at..at + 1, format!("({text})")));
            }
        }
    }

    fn write(self, edits: &mut Edits) {
        self.edits.into_values().for_each(|(span, text)| edits.replace(span, text));
    }
}

/// A bare cast to text keeps the column's affinity and collation.
fn in_definition(affinity: Affinity, name: &str) -> String {
    match affinity {
        Affinity::Text => format!("CAST({name} AS TEXT)"),
        _ => converted(affinity, name),
    }
}
