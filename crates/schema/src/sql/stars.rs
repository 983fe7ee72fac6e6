//! Spells out `*` for tables whose stored columns are in another order than the reader's.

use super::tokens::Span;
use super::writes::{TableMapping, TableMappings};
use super::{Edits, Tokens, commas, quote};
use crate::names::ORDERED;

/// Bounds the stack.
const NESTED_JOINS: u32 = 32;
const AFTER_FROM: &[&str] = &[
    "WHERE",
    "GROUP",
    "HAVING",
    "ORDER",
    "LIMIT",
    "UNION",
    "INTERSECT",
    "EXCEPT",
    "RETURNING",
    "SELECT",
];
const JOIN_WORDS: &[&str] = &[
    "JOIN", "LEFT", "RIGHT", "FULL", "INNER", "CROSS", "NATURAL", "ON", "USING", "INDEXED", "NOT",
];

/// SQLite lets `window` and `conflict` be names too.
fn ends_from(tokens: &Tokens, at: usize) -> bool {
    tokens.is_any(at, AFTER_FROM)
        || (tokens.is(at, "WINDOW") && tokens.is(at + 2, "AS") && tokens.is(at + 3, "("))
        || (tokens.is(at, "CONFLICT")
            && tokens.follows(at, &["ON"])
            && tokens.is_any(at + 1, &["(", "DO"]))
}

/// One item of a `FROM` clause.
struct Source<'a> {
    /// Empty for a subquery that has no name.
    alias: String,
    /// Set if its columns are in another order.
    table: Option<&'a TableMapping>,
    /// Where the table is named.
    name: Span,
    /// The columns that a bare `*` leaves out, or `None` if only SQLite can tell.
    joined_on: Option<Vec<String>>,
}

impl Source<'_> {
    fn spell_out(&self, without: &[String]) -> Option<String> {
        let alias = quote(&self.alias);
        let Some(table) = self.table else {
            return (without.is_empty() && !self.alias.is_empty()).then(|| format!("{alias}.*"));
        };
        let shown = table
            .columns
            .iter()
            .filter(|column| !without.iter().any(|joined| joined.eq_ignore_ascii_case(column)));
        Some(commas(shown.map(|column| format!("{alias}.{}", quote(column)))))
    }
}

pub fn expand_returning(tokens: &Tokens, at: usize, table: &TableMapping, edits: &mut Edits) {
    for item in tokens.list(tokens.until(at + 1, |_| false)) {
        if table.reordered && tokens.text(item.clone()) == "*" {
            edits.replace(item, format!(" {}", commas(table.columns.iter().map(|c| quote(c)))));
        }
    }
}

/// `IN table`, at `at`, compares with all of its columns in order.
pub fn expand_in(tokens: &Tokens, at: usize, tables: &TableMappings, edits: &mut Edits) {
    let mut end = at + 1;
    let name = tokens.eat_name(&mut end);
    let table = tables.get(&name).filter(|it| it.reordered && !tokens.is(end, "("));
    if let Some(table) = table.filter(|_| !is_common_table(tokens, at + 1..end)) {
        let columns = commas(table.columns.iter().map(|column| quote(column)));
        edits.surround(at + 1..end, tokens.tally.made(format!(" (SELECT {columns} FROM ")), ")");
    }
}

/// The list of results of the `SELECT` at `at`.
pub fn results_of(tokens: &Tokens, at: usize) -> Span {
    let first = at + 1 + usize::from(tokens.is_any(at + 1, &["DISTINCT", "ALL"]));
    tokens.until(first, |at| {
        ends_from(tokens, at) || (tokens.is(at, "FROM") && !tokens.follows(at, &["DISTINCT"]))
    })
}

/// Expands the stars of the `SELECT` at `at`.
pub fn expand_select(tokens: &Tokens, at: usize, tables: &TableMappings, edits: &mut Edits) {
    let results = results_of(tokens, at);
    if !tokens.is(results.end, "FROM")
        || !tokens.level(results.clone()).any(|at| tokens.is(at, "*"))
    {
        return;
    }
    let from = tokens.until(results.end + 1, |at| ends_from(tokens, at));
    let sources = sources(tokens, from, tables, 0);
    if sources.iter().all(|source| source.table.is_none()) {
        return;
    }
    let mut is_unclear = false;
    for item in tokens.list(results).into_iter().filter(|item| tokens.follows(item.end, &["*"])) {
        let columns = if item.len() == 1 {
            let each = sources.iter().map(|source| {
                source.spell_out(source.joined_on.as_ref()?).map(|text| tokens.tally.made(text))
            });
            each.collect::<Option<Vec<_>>>()
                .map(|each| commas(each.iter().filter(|s| !s.is_empty())))
        } else {
            let named = sources.iter().find(|source| tokens.names(item.start, &source.alias));
            named.and_then(|source| source.spell_out(&[]))
        };
        match columns {
            Some(columns) => edits.replace(item, format!(" {columns} ")),
            None => is_unclear |= item.len() == 1,
        }
    }
    // SQLite can expand the rest, once each table's name tells it the order.
    for Source { table, name, .. } in sources.iter().filter(|_| is_unclear) {
        let Some(table) = table else { continue };
        let own = tokens.name(name.end - 1);
        let names = [&own].into_iter().chain(&table.columns).map(|it| format!("{}:{it}", it.len()));
        let marked = quote(&format!("{ORDERED}{}", names.collect::<String>()));
        edits.replace(name.end - 1..name.end, format!(" {marked} "));
    }
}

fn sources<'a>(
    tokens: &Tokens,
    from: Span,
    tables: &'a TableMappings,
    depth: u32,
) -> Vec<Source<'a>> {
    let mut found = Vec::new();
    let starts = |at: &usize| *at == from.start || tokens.follows(*at, &[",", "JOIN"]);
    for at in tokens.level(from.clone()).filter(starts) {
        if depth < NESTED_JOINS
            && tokens.is(at, "(")
            && !tokens.is_any(at + 1, &["SELECT", "WITH", "VALUES"])
        {
            let mut joined = sources(tokens, tokens.inside(at), tables, depth + 1);
            let mut after = tokens.after(at);
            if let [only] = &mut joined[..]
                && after < from.end
                && (tokens.eat(&mut after, &["AS"]) || tokens.is_alias(after))
            {
                only.alias = tokens.name(after);
            }
            found.extend(joined.into_iter().map(|source| Source { joined_on: None, ..source }));
        } else {
            found.push(source(tokens, at..from.end, tables));
        }
    }
    found
}

fn source<'a>(tokens: &Tokens, rest: Span, tables: &'a TableMappings) -> Source<'a> {
    let mut at = rest.start;
    let mut alias = if tokens.is(at, "(") { String::new() } else { tokens.eat_name(&mut at) };
    let name = rest.start..at;
    let is_table = || !tokens.is(at, "(") && !is_common_table(tokens, name.clone());
    let table = tables.get(&alias).filter(|table| table.reordered && is_table());
    at = if tokens.is(at, "(") { tokens.after(at) } else { at };
    tokens.eat(&mut at, &["AS"]);
    if at < rest.end && !tokens.is(at, ",") && !tokens.is_any(at, JOIN_WORDS) {
        alias = tokens.name(at);
    }
    let mut own = tokens.level(at..rest.end).take_while(|at| !tokens.is_any(*at, &[",", "JOIN"]));
    let using = own.find(|at| tokens.is(*at, "USING")).map(|at| tokens.names_in(at + 1));
    let mut kinds = (0..rest.start)
        .rev()
        .take_while(|at| tokens.is_any(*at, JOIN_WORDS) || tokens.is(*at, "OUTER"));
    let merges = kinds.any(|at| {
        tokens.is(at, "NATURAL") || (using.is_some() && tokens.is_any(at, &["RIGHT", "FULL"]))
    });
    Source { alias, table, name, joined_on: (!merges).then(|| using.unwrap_or_default()) }
}

/// Whether a `WITH` around these tokens takes the name that they spell.
fn is_common_table(tokens: &Tokens, name: Span) -> bool {
    let defines = |at: &usize| {
        let next = if tokens.is(at + 1, "(") { tokens.after(at + 1) } else { at + 1 };
        tokens.follows(*at, &["WITH", "RECURSIVE", ","])
            && tokens.is(next, "AS")
            && tokens.is_any(next + 1, &["(", "NOT", "MATERIALIZED"])
            && tokens.names(*at, &tokens.name(name.start))
    };
    let takes = |with: usize| {
        let scope = tokens.until(with, |_| false);
        let list = tokens
            .until(with, |at| tokens.is_any(at, &["SELECT", "VALUES", "INTO", "UPDATE", "DELETE"]));
        scope.contains(&name.start) && tokens.level(list).any(|at| defines(&at))
    };
    name.len() == 1 && (0..name.start).any(|at| tokens.is(at, "WITH") && takes(at))
}
