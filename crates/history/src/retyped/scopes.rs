//! Restates an expression from deep within a view or a trigger as a query of its own, in which its
//! names mean the same. SQLite can then say what affinity it has.

use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Tokens, quote, target};

pub const COMPOUNDS: [&str; 3] = ["UNION", "INTERSECT", "EXCEPT"];
const CLAUSES: [&str; 8] =
    ["WHERE", "GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT", "RETURNING", "SET"];

/// One `SELECT`, `UPDATE` or `DELETE`, or whatever else stands in one pair of parentheses.
pub struct Scope<'a> {
    tokens: &'a Tokens<'a>,
    /// Its `WITH` clause, or nothing.
    with: Span,
    /// From its first keyword on, or nothing if the token comes before that.
    pub body: Span,
    /// With the other parts of its compound.
    pub statement: Span,
}

impl<'a> Scope<'a> {
    /// Those around a token, from the inside out, each with what stands there for that token.
    pub fn around(tokens: &'a Tokens<'a>, at: usize) -> Vec<(Self, usize)> {
        let opens = (0..at).rev().filter(|open| tokens.is(*open, "(") && tokens.after(*open) > at);
        let (mut scopes, mut inner) = (Vec::new(), at);
        for open in opens {
            scopes.push((Self::new(tokens, tokens.inside(open), inner), inner));
            inner = open;
        }
        scopes.push((Self::new(tokens, tokens.all(), inner), inner));
        scopes
    }

    fn new(tokens: &'a Tokens<'a>, level: Span, at: usize) -> Self {
        let before = |word: &dyn Fn(usize) -> bool, from: usize| {
            tokens.level(from..at).filter(|at| word(*at)).last()
        };
        let start = before(&|at| tokens.is_any(at, &[";", "BEGIN"]), level.start);
        let start = start.map_or(level.start, |at| at + 1);
        let is_verb = |at: usize| {
            tokens.is_any(at, &["SELECT", "VALUES"])
                || (tokens.is_any(at, &["UPDATE", "DELETE"]) && at == start)
        };
        let with = before(&|at| tokens.is(at, "WITH"), start);
        let ends = |at: usize| {
            tokens.is_any(at, &COMPOUNDS) || (tokens.is(at, "ON") && tokens.is(at + 1, "CONFLICT"))
        };
        Self {
            tokens,
            statement: tokens.until(start, |_| false),
            with: with.map_or(0..0, |with| tokens.until(with, is_verb)),
            body: before(&is_verb, start).map_or(0..0, |verb| tokens.until(verb, ends)),
        }
    }

    pub fn from(&self) -> Option<Span> {
        let (tokens, end) = (self.tokens, self.body.end);
        let is_from = |at: &usize| tokens.is(*at, "FROM") && !tokens.follows(*at, &["DISTINCT"]);
        let from = tokens.level(self.body.clone()).find(is_from)?;
        Some(tokens.until(from + 1, |at| at >= end || tokens.is_any(at, &CLAUSES)))
    }

    /// What a `SELECT` gives, each with its alias.
    pub fn results(&self) -> Option<Vec<Span>> {
        let (tokens, mut at) = (self.tokens, self.body.start);
        (!self.body.is_empty() && tokens.eat(&mut at, &["SELECT"])).then_some(())?;
        at += usize::from(tokens.is_any(at, &["DISTINCT", "ALL"]));
        let end = self.from().map_or(self.body.end, |from| from.start - 1);
        Some(tokens.list(tokens.until(at, |at| at >= end || tokens.is_any(at, &CLAUSES))))
    }

    /// The tables whose columns are in reach of a token.
    fn tables(&self, at: usize) -> Vec<&'a str> {
        let (tokens, mut first) = (self.tokens, self.body.start);
        let mut tables = Vec::new();
        if !self.body.is_empty() && tokens.eat(&mut first, &["UPDATE"]) {
            first += 2 * usize::from(tokens.is(first, "OR"));
            tables.push(tokens.until(first, |at| tokens.is(at, "SET")));
        }
        let is_table = tokens.is(at, "(") && tokens.is_any(at - 1, &["FROM", "JOIN", ","]);
        tables.extend(self.from().filter(|from| !(is_table && from.contains(&at))));
        tables.into_iter().map(|span| tokens.text(span)).collect()
    }
}

/// A query whose one column is `expression`, as if that stood at a token.
pub fn query_for(tokens: &Tokens, at: usize, expression: &str) -> String {
    let mut query = format!("SELECT {expression}");
    for (scope, at) in Scope::around(tokens, at) {
        let with = if scope.with.is_empty() { "" } else { tokens.text(scope.with.clone()) };
        query = match scope.tables(at).join(", ") {
            tables if tables.is_empty() => format!("{with} SELECT ({query})"),
            tables => format!("{with} SELECT ({query}) FROM {tables}"),
        };
    }
    if tokens.is(1, "TRIGGER") {
        let table = quote(&target(tokens.text(tokens.all())));
        query = format!("SELECT ({query}) FROM {table} AS new, {table} AS old");
    }
    query
}
