//! An app's schema for stock SQLite, which has no way to store a value as written and yet compare it
//! by a declared type.
//!
//! A retyped column keeps `'007'` beside `7`, which SQLite allows only if it declares no type. So the
//! conversion moves into the expressions that read it.

mod places;
mod readers;
mod results;
mod scopes;

use std::collections::BTreeMap;
use tidewater_model::schema::{AppVersion, Column, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, Result, TableId};
use tidewater_schema::retyped_columns;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, target};

const COMPARISONS: [&str; 9] = ["=", "==", "<>", "!=", "<", "<=", ">", ">=", "IS"];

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
        for index in portable.objects.iter_mut().filter(|it| it.kind == ObjectKind::Index) {
            if let Some(table) = schema.table_named(&target(&index.sql)) {
                index.sql = self.index(table, &index.sql);
            }
        }
        // A view or trigger that SQLite can't follow keeps its comparisons as they are.
        for (place, sql) in readers::converting(self, schema, &portable).unwrap_or_default() {
            portable.objects[place].sql = sql;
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
        let mut uses = Uses::new(tokens);
        for at in span.filter(|at| is_name(tokens, *at)) {
            let column = table.columns.iter().find(|it| tokens.names(at, &it.name));
            if let Some(affinity) = column.and_then(|column| self.affinity(table, column)) {
                uses.convert(at, affinity, converted);
            }
        }
        uses.write(edits);
    }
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

/// What takes the place of the names that are converted, by where each ends.
struct Uses<'a> {
    tokens: &'a Tokens<'a>,
    edits: BTreeMap<usize, (Span, String)>,
    /// What goes after some tokens.
    endings: Vec<(usize, String)>,
}

impl<'a> Uses<'a> {
    fn new(tokens: &'a Tokens<'a>) -> Self {
        Self { tokens, edits: BTreeMap::new(), endings: Vec::new() }
    }

    /// A conversion to a number has no affinity, so a quoted number that it meets loses its quotes.
    fn convert(&mut self, at: usize, affinity: Affinity, spell: fn(Affinity, &str) -> String) {
        let (tokens, name) = (self.tokens, qualified(self.tokens, at));
        let start = name.start;
        self.edits.insert(at, (name.clone(), spell(affinity, tokens.text(name))));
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
        for at in others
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

    fn write(mut self, edits: &mut Edits) {
        for (at, ending) in self.endings {
            let word = || (at..at + 1, self.tokens.word(at).to_owned());
            self.edits.entry(at).or_insert_with(word).1.push_str(&ending);
        }
        self.edits.into_values().for_each(|(span, text)| edits.replace(span, text));
    }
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

/// As [`converted`], but it also converts what it is compared with. A subquery has the affinity of its
/// last `SELECT`, and only views and triggers may have one.
fn with_affinity(affinity: Affinity, name: &str) -> String {
    let value = converted(affinity, name);
    if matches!(affinity, Affinity::None | Affinity::Text) {
        return value;
    }
    let word = format!("SELECT {name} WHERE CAST({name} AS NUMERIC) <> +{name}");
    format!("({word} UNION ALL SELECT CAST({value} AS NUMERIC) LIMIT 1)")
}
