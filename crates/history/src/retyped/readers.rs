//! Converts a retyped column where a view or a trigger compares it, computes with it or sorts by it.
//! What is only passed on stays as written.

use super::{COMPARISONS, Retyped, Uses, is_name, qualified};
use crate::tables;
use rusqlite::Connection;
use std::collections::HashMap;
use tidewater_model::schema::{Object, ObjectKind, Schema};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::{Edits, Tokens, commas, quote};

/// The name that a column has while the places that mean it are found.
const MARK: &str = "__tw_retyped";
const OPERATORS: [&str; 7] = ["+", "-", "*", "/", "%", "BETWEEN", "IN"];

struct Reader<'a> {
    place: usize,
    object: &'a Object,
    tokens: Tokens<'a>,
    /// By token, what the table's column that it means is converted to, if anything.
    meanings: HashMap<usize, Option<Affinity>>,
}

/// The new text of each object that changes, by its place in the schema.
pub fn converting(retyped: &Retyped, schema: &Schema) -> rusqlite::Result<Vec<(usize, String)>> {
    let scratch = Connection::open_in_memory()?;
    let (first, rest) = tables::definitions(schema);
    first.iter().chain(&rest).try_for_each(|sql| scratch.execute_batch(sql))?;
    let objects = schema.objects.iter().enumerate();
    let objects =
        objects.filter(|(_, it)| matches!(it.kind, ObjectKind::View | ObjectKind::Trigger));
    let mut readers = Vec::from_iter(objects.map(|(place, object)| Reader {
        place,
        object,
        tokens: Tokens::new(&object.sql),
        meanings: HashMap::new(),
    }));

    // What a name is converted to wherever it stands, unless that is not always the same.
    let mut names = HashMap::new();
    let agree =
        |names: &mut HashMap<String, Option<Affinity>>, name: &str, affinity: Option<Affinity>| {
            let known = names.entry(name.to_ascii_lowercase()).or_insert(affinity);
            *known = affinity.filter(|_| *known == affinity);
        };
    for (table, column) in
        schema.tables.iter().flat_map(|table| table.columns.iter().map(move |it| (table, it)))
    {
        let affinity = retyped.affinity(table, column);
        agree(&mut names, &column.name, affinity);
        if affinity.is_some() {
            mark(&scratch, [&table.name, &column.name], affinity, &mut readers)?;
        }
    }
    for reader in &readers {
        for (name, affinity) in reader.aliases(&names.clone()) {
            agree(&mut names, &name, affinity);
        }
    }
    let converted = |reader: &Reader| {
        Some((reader.place, reader.checked(&scratch, reader.converted(&names)?).ok()?))
    };
    Ok(readers.iter().filter_map(converted).collect())
}

/// Runs `work` on the schema as `sql` changes it, and then undoes that.
fn trying<T>(
    scratch: &Connection,
    sql: &str,
    work: impl FnOnce() -> rusqlite::Result<T>,
) -> rusqlite::Result<T> {
    scratch.execute_batch("BEGIN")?;
    let outcome = scratch.execute_batch(sql).and_then(|()| work());
    scratch.execute_batch("ROLLBACK").and(outcome)
}

/// SQLite's own renaming finds each place that means a table's column.
fn mark(
    scratch: &Connection,
    names: [&str; 2],
    affinity: Option<Affinity>,
    readers: &mut [Reader],
) -> rusqlite::Result<()> {
    let [table, column] = names.map(quote);
    // With a writable schema, a view that is broken is passed over.
    let rename =
        format!("PRAGMA writable_schema = ON; ALTER TABLE {table} RENAME {column} TO {MARK}");
    trying(scratch, &rename, || {
        let mut select =
            scratch.prepare("SELECT sql FROM sqlite_schema WHERE name = ? AND type = ?")?;
        for reader in readers {
            let sql: String =
                select.query_row([reader.object.name.as_str(), reader.kind()], |row| row.get(0))?;
            let tokens = Tokens::new(&sql);
            reader
                .meanings
                .extend(tokens.all().filter(|at| tokens.names(*at, MARK)).map(|at| (at, affinity)));
        }
        Ok(())
    })
}

impl Reader<'_> {
    fn kind(&self) -> &'static str {
        if self.object.kind == ObjectKind::View { "view" } else { "trigger" }
    }

    /// A name that no table's column answers for comes through a subquery or another view.
    fn affinity_at(
        &self,
        at: usize,
        names: &HashMap<String, Option<Affinity>>,
    ) -> Option<Affinity> {
        let by_name = || names.get(&self.tokens.name(at).to_ascii_lowercase());
        *self.meanings.get(&at).or_else(by_name).filter(|_| is_name(&self.tokens, at))?
    }

    /// The names that it gives to results, each with what it is converted to if it is just a column.
    fn aliases(
        &self,
        names: &HashMap<String, Option<Affinity>>,
    ) -> Vec<(String, Option<Affinity>)> {
        let tokens = &self.tokens;
        let alias = |at: usize| {
            let is_bare =
                tokens.follows(qualified(tokens, at - 1).start, &["SELECT", "DISTINCT", ","]);
            (tokens.name(at + 1), self.affinity_at(at - 1, names).filter(|_| is_bare))
        };
        let mut aliases = Vec::from_iter(tokens.all().filter(|at| tokens.is(*at, "AS")).map(alias));
        // The columns that a view or a common table lists may be anything.
        let lists =
            tokens.all().filter(|at| tokens.is(*at, "(") && tokens.is(tokens.after(*at), "AS"));
        let lists = lists
            .filter(|at| tokens.is_any(tokens.after(*at) + 1, &["(", "SELECT", "WITH", "VALUES"]));
        aliases.extend(lists.flat_map(|open| tokens.names_in(open)).map(|name| (name, None)));
        aliases
    }

    /// `None` if it converts nothing.
    fn converted(&self, names: &HashMap<String, Option<Affinity>>) -> Option<String> {
        let (tokens, mut uses) = (&self.tokens, Uses::new(&self.tokens));
        for at in tokens.all() {
            if let Some(affinity) = self.affinity_at(at, names).filter(|_| is_used(tokens, at)) {
                uses.convert(at, affinity);
            }
        }
        let mut edits = Edits::new(tokens);
        uses.write(&mut edits);
        (!edits.is_empty()).then(|| edits.apply(tokens.all()))
    }

    /// Fails unless SQLite takes the new text. A view's columns keep their names.
    fn checked(&self, scratch: &Connection, sql: String) -> rusqlite::Result<String> {
        let name = quote(&self.object.name);
        let columns = || match self.object.kind {
            ObjectKind::View => Ok(commas(
                scratch.prepare(&format!("SELECT * FROM {name}"))?.column_names().map(quote),
            )),
            _ => Ok(String::new()),
        };
        let before = columns()?;
        let replace = format!("PRAGMA writable_schema = OFF; DROP {} {name}; {sql}", self.kind());
        if trying(scratch, &replace, columns)? == before {
            return Ok(sql);
        }
        let tokens = Tokens::new(&sql);
        let mut edits = Edits::new(&tokens);
        edits.surround(2..3, "", format!("({before})"));
        Ok(edits.apply(tokens.all()))
    }
}

fn is_used(tokens: &Tokens, at: usize) -> bool {
    let start = qualified(tokens, at).start;
    let is_operator = |at: usize| tokens.is_any(at, &COMPARISONS) || tokens.is_any(at, &OPERATORS);
    let is_compound =
        || tokens.all().any(|at| tokens.is_any(at, &["UNION", "INTERSECT", "EXCEPT"]));
    let is_assigned = |start: usize| tokens.follows(start, &["SET", ","]);
    match clause_of(tokens, start) {
        // A compound can be sorted only by what it gives.
        Some("BY") if !is_compound() => true,
        // An assignment converts nothing at the home either.
        Some("SET") if is_assigned(start) => false,
        Some("SET") if tokens.follows(start, &["="]) && is_assigned(start - 2) => {
            is_operator(at + 1)
        }
        _ => {
            let is_argument = tokens.is(at + 1, ")")
                && (tokens.follows(start, &["DISTINCT"])
                    || (tokens.follows(start, &["("])
                        && tokens.follows(start - 1, &["min", "max"])));
            is_operator(start - 1)
                || is_operator(at + 1)
                || tokens.is(at + 1, "NOT")
                || tokens.follows(start, &["CASE"])
                || is_argument
        }
    }
}

/// The keyword of the clause that a token stands in, unless it stands within parentheses there.
fn clause_of(tokens: &Tokens, at: usize) -> Option<&'static str> {
    const CLAUSES: [&str; 9] =
        ["BY", "SET", "SELECT", "FROM", "WHERE", "HAVING", "LIMIT", "ON", ";"];
    let open = (0..at).rfind(|open| tokens.is(*open, "(") && tokens.after(*open) > at);
    let before = tokens
        .level(open.map_or(0, |open| open + 1)..at)
        .filter(|at| !tokens.follows(*at, &["DISTINCT"]));
    before.filter_map(|at| CLAUSES.into_iter().find(|word| tokens.is(at, word))).last()
}
