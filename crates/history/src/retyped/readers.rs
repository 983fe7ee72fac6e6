//! Converts a retyped column where a view or a trigger compares it, computes with it or sorts by it.
//! What is only passed on stays as written.

use super::places::{is_sorted_by, is_used};
use super::results::{Select, bare_name};
use super::scopes::{Scope, query_for};
use super::{Retyped, Uses, converted, is_name, qualified, with_affinity};
use crate::tables;
use rusqlite::Connection;
use std::collections::HashMap;
use tidewater_model::schema::{Object, ObjectKind, Schema};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, commas, quote};

/// The name that a column has while the places that mean it are found.
const MARK: &str = "__tw_retyped";

struct Reader<'a> {
    place: usize,
    object: &'a Object,
    tokens: Tokens<'a>,
    /// By token, what the retyped column that it means is converted to.
    meanings: HashMap<usize, Affinity>,
}

/// The schema with its types, and as it is exported.
pub struct Scratch {
    pub typed: Connection,
    portable: Connection,
}

/// The new text of each object that changes, by its place in the schema. `portable` has the tables
/// as they are exported.
pub fn converting(
    retyped: &Retyped,
    schema: &Schema,
    portable: &Schema,
) -> rusqlite::Result<Vec<(usize, String)>> {
    let scratch = Scratch { typed: make(schema)?, portable: make(portable)? };
    let objects = schema.objects.iter().enumerate();
    let objects =
        objects.filter(|(_, it)| matches!(it.kind, ObjectKind::View | ObjectKind::Trigger));
    let mut readers = Vec::from_iter(objects.map(|(place, object)| Reader {
        place,
        object,
        tokens: Tokens::new(&object.sql),
        meanings: HashMap::new(),
    }));

    for table in &schema.tables {
        for column in &table.columns {
            if let Some(affinity) = retyped.affinity(table, column) {
                // SQLite refuses to rename a column that a join is on. It is then followed as any name is.
                _ = mark(&scratch.typed, [&table.name, &column.name], affinity, &mut readers);
            }
        }
    }
    let converted = |reader: &Reader| {
        let mut tries = [true, false].into_iter().filter_map(|it| reader.converted(&scratch, it));
        Some((reader.place, tries.find_map(|sql| reader.checked(&scratch.typed, sql).ok())?))
    };
    Ok(readers.iter().filter_map(converted).collect())
}

fn make(schema: &Schema) -> rusqlite::Result<Connection> {
    let scratch = Connection::open_in_memory()?;
    let (first, rest) = tables::definitions(schema);
    first.iter().chain(&rest).try_for_each(|sql| scratch.execute_batch(sql))?;
    Ok(scratch)
}

impl Scratch {
    pub fn columns_of(&self, tables: &str) -> Option<Vec<String>> {
        let all = self.typed.prepare(&format!("SELECT * FROM {tables}")).ok()?;
        Some(all.column_names().map(String::from).collect())
    }

    /// The affinity that a query's column has at the home and lacks in the export, if any. It fails
    /// if SQLite refuses the query.
    pub fn lost_affinity(&self, query: &str) -> rusqlite::Result<Option<Affinity>> {
        let of = |scratch: &Connection| {
            trying(scratch, &format!("CREATE VIEW {MARK} AS {query}"), || {
                let select = "SELECT type FROM pragma_table_info(?)";
                let declared: String = scratch.query_row(select, [MARK], |row| row.get(0))?;
                Ok(Affinity::of(&declared, false))
            })
        };
        let (typed, portable) = (of(&self.typed)?, of(&self.portable)?);
        Ok(Some(typed).filter(|typed| ![portable, Affinity::None].contains(typed)))
    }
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
    affinity: Affinity,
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

    /// A name that no table's column answers for comes through a subquery or another view, or is
    /// the alias of a result.
    fn affinity_at(&self, at: usize, scratch: &Scratch) -> Option<Affinity> {
        let (tokens, name) = (&self.tokens, qualified(&self.tokens, at));
        if let Some(affinity) = self.meanings.get(&at) {
            return Some(*affinity);
        }
        let lost = |span: Span| scratch.lost_affinity(&query_for(tokens, at, tokens.text(span)));
        let is_aliased = |result: &Span| {
            let alias = result.end - 1;
            name.len() == 1
                && result.len() > 1
                && tokens.names(alias, &tokens.name(at))
                && !tokens.follows(alias, &["."])
                && !result.contains(&at)
        };
        let as_alias = self.results_at(at).into_iter().find(is_aliased).map(|result| {
            let end = result.end - 1 - usize::from(tokens.is(result.end - 2, "AS"));
            lost(result.start..end)
        });
        // An alias comes before a column only where it is sorted by.
        match as_alias {
            Some(Ok(affinity)) if is_sorted_by(&self.tokens, at) => affinity,
            as_alias => lost(name).ok().or(as_alias.and_then(Result::ok))?,
        }
    }

    /// Those of the `SELECT` that a token stands in.
    fn results_at(&self, at: usize) -> Vec<Span> {
        let scopes = Scope::around(&self.tokens, at);
        scopes.iter().find_map(|(scope, _)| scope.results()).unwrap_or_default()
    }

    /// The column that a result's number stands for.
    fn numbered(&self, at: usize, scratch: &Scratch) -> Option<String> {
        let tokens = &self.tokens;
        let number: usize = tokens.word(at).parse().ok().filter(|_| is_sorted_by(tokens, at))?;
        let (scope, _) = Scope::around(tokens, at).swap_remove(0);
        let (results, place) = (scope.results()?, number.checked_sub(1)?);
        if matches!(&results[..], [only] if tokens.text(only.clone()) == "*") {
            return Some(quote(scratch.columns_of(tokens.text(scope.from()?))?.get(place)?));
        }
        let is_counted = results.get(..=place)?.iter().all(|it| !tokens.is(it.end - 1, "*"));
        Some(tokens.text(bare_name(tokens, &results[place]).filter(|_| is_counted)?).into())
    }

    /// `None` if it converts nothing.
    fn converted(&self, scratch: &Scratch, with_results: bool) -> Option<String> {
        let tokens = &self.tokens;
        let mut uses = Uses::new(tokens);
        let is_word = |at: &usize| tokens.word(*at).contains(char::is_alphanumeric);
        let words = tokens.all().skip(1).filter(is_word);
        for at in words.filter(|at| is_used(tokens, qualified(tokens, *at))) {
            if let Some(name) = self.numbered(at, scratch) {
                if let Ok(Some(affinity)) = scratch.lost_affinity(&query_for(tokens, at, &name)) {
                    uses.edits.insert(at, (at..at + 1, converted(affinity, &name)));
                }
            } else if is_name(tokens, at)
                && let Some(affinity) = self.affinity_at(at, scratch)
            {
                let start = qualified(tokens, at).start;
                // A trigger's row has no affinity.
                let is_bare = is_sorted_by(tokens, start)
                    || (start < at && tokens.is_any(start, &["NEW", "OLD"]));
                uses.convert(at, affinity, if is_bare { converted } else { with_affinity });
            }
        }
        Select::all(tokens, scratch).filter(|_| with_results).for_each(|it| it.convert(&mut uses));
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
