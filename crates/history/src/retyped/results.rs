//! Converts a retyped column where a `SELECT` compares it without an expression that names it: by
//! `DISTINCT`, in a compound, or in a join on names.

use super::readers::Scratch;
use super::scopes::{COMPOUNDS, Scope, query_for};
use super::{Uses, converted, with_affinity};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Tokens, commas, quote};

pub struct Select<'a> {
    tokens: &'a Tokens<'a>,
    scratch: &'a Scratch,
    scope: Scope<'a>,
    /// Its keyword.
    at: usize,
    results: Vec<Span>,
}

impl<'a> Select<'a> {
    pub fn all(tokens: &'a Tokens<'a>, scratch: &'a Scratch) -> impl Iterator<Item = Self> {
        tokens.all().filter(|at| tokens.is(*at, "SELECT")).filter_map(move |at| {
            let (scope, _) = Scope::around(tokens, at + 1).swap_remove(0);
            Some(Self { tokens, scratch, results: scope.results()?, scope, at })
        })
    }

    pub fn convert(&self, uses: &mut Uses) {
        let tokens = self.tokens;
        let has_star = self.results.iter().any(|it| tokens.is(it.end - 1, "*"));
        let columns = Vec::from_iter(self.results.iter().map(|it| self.column(it)));
        let is_distinct = tokens.is(self.at + 1, "DISTINCT");
        let is_grouped = is_distinct && !has_star && self.group(&columns, uses).is_some();
        let (is_set, order) = self.compound();
        let compares_all = is_set || (is_distinct && !is_grouped);
        for (place, (result, column)) in self.results.iter().zip(&columns).enumerate() {
            let name = tokens.name(result.end - 1);
            let is_sorted =
                |at: &usize| tokens.names(*at, &name) || tokens.is(*at, &(place + 1).to_string());
            if let Some((column, affinity)) =
                column.clone().filter(|_| compares_all || order.iter().any(is_sorted))
            {
                let (last, value) =
                    (column.end - 1, with_affinity(affinity, tokens.text(column.clone())));
                let alias = if column == *result {
                    format!(" AS {}", tokens.word(last))
                } else {
                    String::new()
                };
                uses.edits.insert(last, (column, value + &alias));
            }
        }
        let is_compared = |name: &str| {
            self.joins_on(name)
                || (has_star && (compares_all || order.iter().any(|at| tokens.names(*at, name))))
        };
        for at in self.sources() {
            uses.edits.extend(self.source(at, is_compared).map(|it| (at, (at..at + 1, it))));
        }
    }

    /// The retyped column that a result just passes on.
    fn column(&self, result: &Span) -> Option<(Span, Affinity)> {
        let column = bare_name(self.tokens, result)?;
        let query = query_for(self.tokens, column.start, self.tokens.text(column.clone()));
        Some((column, self.scratch.lost_affinity(&query).ok()??))
    }

    /// Makes a `GROUP BY` of a `DISTINCT`, so that its values stay as they were written.
    fn group(&self, columns: &[Option<(Span, Affinity)>], uses: &mut Uses) -> Option<()> {
        let tokens = self.tokens;
        let body = || tokens.level(self.scope.body.clone());
        let is_plain = !body().any(|at| tokens.is_any(at, &["GROUP", "HAVING", "OVER"]));
        columns.iter().flatten().next().filter(|_| is_plain)?;
        let end = body()
            .find(|at| tokens.is_any(*at, &["ORDER", "LIMIT"]))
            .unwrap_or(self.scope.body.end);
        let terms = columns.iter().zip(1..).map(|(column, place): (_, u32)| match column {
            Some((column, affinity)) => converted(*affinity, tokens.text(column.clone())),
            None => place.to_string(),
        });
        uses.edits.insert(self.at + 1, (self.at + 1..self.at + 2, "ALL".into()));
        uses.endings.push((end - 1, format!(" GROUP BY {}", commas(terms))));
        Some(())
    }

    /// Whether it is part of a compound that compares whole rows, and the tokens that such is sorted by.
    fn compound(&self) -> (bool, Vec<usize>) {
        let tokens = self.tokens;
        let level = || tokens.level(self.scope.statement.clone());
        let mut joints = level().filter(|at| tokens.is_any(*at, &COMPOUNDS)).peekable();
        let order = level()
            .skip_while(|at| !tokens.is(*at, "ORDER"))
            .take_while(|at| !tokens.is(*at, "LIMIT"));
        let order = if joints.peek().is_some() { order.collect() } else { Vec::new() };
        (joints.any(|at| !tokens.is(at + 1, "ALL")), order)
    }

    fn joins_on(&self, name: &str) -> bool {
        let (tokens, from) = (self.tokens, self.scope.from().unwrap_or_default());
        let is_listed = |at: usize| {
            tokens.is(at, "USING") && tokens.inside(at + 1).any(|at| tokens.names(at, name))
        };
        let is_shared = || {
            let words =
                from.clone().filter(|at| !tokens.is(*at, "NATURAL")).map(|at| tokens.word(at));
            let select = format!("SELECT {} FROM {}", quote(name), Vec::from_iter(words).join(" "));
            self.scratch
                .typed
                .prepare(&select)
                .is_err_and(|it| it.to_string().contains("ambiguous"))
        };
        tokens
            .level(from.clone())
            .any(|at| is_listed(at) || (tokens.is(at, "NATURAL") && is_shared()))
    }

    /// The tokens that name its tables and views. A query in one's place would have no rowids or
    /// indexes, which SQLite wouldn't notice in a trigger until that fired.
    fn sources(&self) -> Vec<usize> {
        let tokens = self.tokens;
        let is_stored = |at: usize| {
            ["rowid", "_rowid_", "oid", "INDEXED"].iter().any(|it| tokens.names(at, it))
        };
        let from = self.scope.from().filter(|_| !self.scope.body.clone().any(is_stored));
        let is_common = |name: &str| {
            tokens.all().filter(|at| tokens.names(*at, name)).any(|at| {
                let next = if tokens.is(at + 1, "(") { tokens.after(at + 1) } else { at + 1 };
                tokens.is(next, "AS") && tokens.is_any(next + 1, &["(", "MATERIALIZED", "NOT"])
            })
        };
        let is_source = |at: &usize| {
            tokens.follows(*at, &["FROM", "JOIN", ","])
                && !tokens.is(*at, "(")
                && !tokens.is_any(at + 1, &["(", "."])
                && !is_common(&tokens.name(*at))
        };
        tokens.level(from.unwrap_or_default()).filter(is_source).collect()
    }

    /// A query to take the place of a table or a view, if some of its columns must leave it converted.
    fn source(&self, at: usize, is_compared: impl Fn(&str) -> bool) -> Option<String> {
        let source = self.tokens.word(at);
        let names = self.scratch.columns_of(source)?;
        let lost = |name: &String| {
            let select = format!("SELECT {} FROM {source}", quote(name));
            is_compared(name).then(|| self.scratch.lost_affinity(&select).ok())??
        };
        let lost = Vec::from_iter(names.iter().map(lost));
        lost.iter().flatten().next()?;
        let values =
            names.iter().map(|name| quote(name)).zip(lost).map(|(name, lost)| match lost {
                Some(affinity) => format!("{} AS {name}", with_affinity(affinity, &name)),
                None => name,
            });
        let has_alias = self.tokens.is_alias(at + 1);
        let alias = if has_alias { String::new() } else { format!(" AS {source}") };
        Some(format!("(SELECT {} FROM {source}){alias}", commas(values)))
    }
}

/// A result without its alias, if that is just a name.
pub fn bare_name(tokens: &Tokens, result: &Span) -> Option<Span> {
    let parts =
        std::iter::successors(Some(result.start), |at| tokens.is(at + 1, ".").then_some(at + 2));
    let end = parts.last()? + 1;
    let has_alias = tokens.is(end, "AS") || (result.end == end + 1 && tokens.is_identifier(end));
    (result.end == end || has_alias).then_some(result.start..end)
}
