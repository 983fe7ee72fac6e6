//! A table's columns and keys, as a copy has them.

use rusqlite::{Connection, Result, Row};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, quote};

/// Its columns and their collations.
pub type UniqueKey = Vec<(String, String)>;

pub struct Layout {
    pub columns: Vec<Column>,
    /// In alphabetical order, as clients differ in theirs.
    pub primary_key: Vec<String>,
    pub key_is_rowid: bool,
    /// Those that are not partial, and have no expression.
    pub unique_keys: Vec<UniqueKey>,
    /// Those of them that have `ON CONFLICT REPLACE`.
    pub replacing_keys: Vec<UniqueKey>,
    /// For each of the others, SQL for whether a trigger's `new` clashes in it with a row.
    pub computed_clashes: Vec<String>,
}

pub struct Column {
    pub name: String,
    pub default: Option<String>,
    pub is_text: bool,
    pub is_required: bool,
}

impl Layout {
    pub fn read(copy: &Connection, table: &str) -> Result<Self> {
        let columns = "SELECT name, dflt_value, type, \"notnull\" FROM temp.pragma_table_info(?)";
        let columns = rows(copy, columns, table, |row| {
            let is_text = Affinity::of(&row.get::<_, String>(2)?, false) == Affinity::Text;
            Ok(Column {
                name: row.get(0)?,
                default: row.get(1)?,
                is_text,
                is_required: row.get(3)?,
            })
        })?;
        let key = "SELECT name FROM temp.pragma_table_info(?) WHERE pk ORDER BY lower(name)";
        let primary_key: Vec<String> = rows(copy, key, table, |row| row.get(0))?;
        let indexes = "SELECT name, origin = 'pk', partial FROM temp.pragma_index_list(?)
                       WHERE \"unique\"";
        let indexes: Vec<(String, bool, bool)> = rows(copy, indexes, table, |row| row.try_into())?;
        let (mut unique_keys, mut computed_clashes) = (Vec::new(), Vec::new());
        for (index, _, is_partial) in &indexes {
            let parts = "SELECT name, coll FROM temp.pragma_index_xinfo(?) WHERE key";
            let parts: Vec<(Option<String>, String)> =
                rows(copy, parts, index, |row| row.try_into())?;
            let plain = parts.iter().cloned().map(|(name, collation)| Some((name?, collation)));
            if let Some(key) = plain.collect::<Option<Vec<_>>>().filter(|_| !is_partial) {
                unique_keys.push(key);
                continue;
            }
            let sql = definition(copy, "index", index)?;
            let collations = Vec::from_iter(parts.iter().map(|it| &*it.1));
            // It is left out if it reads a rowid, or has a keyword that is also a column's name.
            let is_understood = |test: &String| copy.prepare(&format!("SELECT {test}")).is_ok();
            if is_understood(&clash_in(&sql, &collations, &columns, |_, _| "NULL".into())) {
                let read = |row: &str, column: &str| format!("{row}{}", quote(column));
                computed_clashes.push(clash_in(&sql, &collations, &columns, read));
            }
        }
        let replacing = replacing_constraints(&definition(copy, "table", table)?);
        let replaces = |key: &&UniqueKey| {
            replacing.contains(&Vec::from_iter(key.iter().map(|it| it.0.to_ascii_lowercase())))
        };
        let replacing_keys = unique_keys.iter().filter(replaces).cloned().collect();
        let key_is_rowid = !primary_key.is_empty() && !indexes.iter().any(|it| it.1);
        unique_keys.extend(key_is_rowid.then(|| vec![(primary_key[0].clone(), "BINARY".into())]));
        Ok(Self {
            columns,
            primary_key,
            key_is_rowid,
            unique_keys,
            replacing_keys,
            computed_clashes,
        })
    }
}

fn definition(copy: &Connection, kind: &str, name: &str) -> Result<String> {
    let sql = "SELECT sql FROM sqlite_schema WHERE type = ? AND name = ? COLLATE NOCASE";
    copy.query_row(sql, [kind, name], |row| row.get(0))
}

/// The columns of each of a table's `UNIQUE … ON CONFLICT REPLACE`, in lower case.
fn replacing_constraints(table: &str) -> Vec<Vec<String>> {
    let tokens = Tokens::new(table);
    let TableDefinition { columns, constraints, .. } = TableDefinition::new(&tokens);
    let replaces = |(kind, span): &(ClauseKind, Span)| {
        *kind == ClauseKind::Unique && tokens.is(span.end - 1, "REPLACE")
    };
    let alone = columns.iter().filter(|it| it.clauses.iter().any(replaces));
    let lists = constraints.iter().filter(|it| replaces(it));
    let lists = lists.filter_map(|it| it.1.clone().find(|at| tokens.is(*at, "(")));
    let keys = alone.map(|it| vec![tokens.name(it.span.start)]);
    keys.chain(lists.map(|open| tokens.names_in(open)))
        .map(|key| key.iter().map(|it| it.to_ascii_lowercase()).collect())
        .collect()
}

/// SQL for whether a row and `new` clash in an index. `read` gives a column after its row's prefix.
fn clash_in(
    index: &str,
    collations: &[&str],
    columns: &[Column],
    read: fn(&str, &str) -> String,
) -> String {
    let tokens = Tokens::new(index);
    let of = |row: &str, span: Span| {
        let mut edits = Edits::new(&tokens);
        for at in span.clone() {
            if tokens.is_literal(at)
                || tokens.is_any(at + 1, &["(", "."])
                || tokens.is_any(at - 1, &["AS", "COLLATE"])
            {
                continue;
            }
            let Some(column) = columns.iter().find(|it| tokens.names(at, &it.name)) else {
                continue;
            };
            let start = if tokens.is(at - 1, ".") { at - 2 } else { at };
            edits.replace(start..at + 1, read(row, &column.name));
        }
        // Turso uses no index for a column in brackets.
        if span.len() == 1 { edits.apply(span) } else { format!("({})", edits.apply(span)) }
    };
    let open = tokens.all().find(|at| tokens.is(*at, "(")).unwrap_or_default();
    let filter = Some(tokens.after(open) + 1..tokens.all().end).filter(|it| !it.is_empty());
    let terms = tokens.list(tokens.inside(open)).into_iter().zip(collations);
    let tests = terms.map(|(mut term, collation)| {
        term.end -= usize::from(term.len() > 1 && tokens.is_any(term.end - 1, &["ASC", "DESC"]));
        term.end -= 2 * usize::from(tokens.is(term.end - 2, "COLLATE"));
        let mut new = of("new.", term.clone());
        if let Some(filter) = &filter {
            new = format!("CASE WHEN {} THEN {new} END", of("new.", filter.clone()));
        }
        if *collation != "BINARY" {
            new += &format!(" COLLATE {collation}");
        }
        format!("{} = {new}", of("", term))
    });
    let filter = filter.clone().map(|it| of("", it));
    Vec::from_iter(filter.into_iter().chain(tests)).join(" AND ")
}

pub fn rows<T>(
    copy: &Connection,
    sql: &str,
    argument: &str,
    read: impl FnMut(&Row<'_>) -> Result<T>,
) -> Result<Vec<T>> {
    copy.prepare(sql)?.query_map([argument], read)?.collect()
}
