//! Names the results of own views and subqueries that are columns which a client's version lacks.
//!
//! Such a result would take its column's hidden name, and `*` leaves those out. Only a lens names it,
//! since no rename follows an alias in the stored text.

use super::renaming::{Scene, columns};
use super::{OwnRows, text};
use crate::names::HIDDEN;
use crate::sql::tokens::Span;
use crate::sql::{Edits, Tokens, commas, mentions, quote, results_of};
use crate::text::{Entry, Rename};
use std::collections::{BTreeMap, HashMap};

impl OwnRows<'_> {
    /// `last_names` has what each hidden column was last called. Returns whether any row changed.
    pub fn name_hidden_results(
        &mut self,
        entries: &[Entry],
        last_names: &HashMap<String, String>,
    ) -> rusqlite::Result<bool> {
        if self.own.iter().all(|row| hidden_results(text(row)).is_empty()) {
            return Ok(false);
        }
        let mut scene = Scene::new(entries, &self.modules, Vec::new());
        let tables = self.own.iter().filter(|row| row.kind == "table");
        scene.made.extend(tables.map(|row| text(row).to_owned()));
        let scratch = scene.with_views(entries)?;
        let views = self.own.iter().filter(|row| row.kind == "view");
        views.clone().for_each(|row| _ = scratch.execute(text(row), []));
        let of_app = entries.iter().filter(|it| it.kind == "view").map(|it| &it.name);
        for name in of_app.chain(views.map(|row| &row.name)) {
            scene.add_view(name, columns(&scratch, name), &[]);
        }
        for at in 0..self.own.len() {
            let row = &self.own[at];
            let had = if row.kind == "view" { columns(&scratch, &row.name) } else { Vec::new() };
            let (mut sql, mut aliases) = aliased(text(row), &had, entries, last_names);
            aliases.retain(|hidden, _| had.contains(hidden));
            let mut others = self.own.iter().filter(|it| it.name != row.name);
            if !aliases.is_empty() && others.any(|it| mentions(text(it), &row.name)) {
                sql = also_hidden(&sql, &aliases);
                let table = || row.name.clone();
                let rename = |(from, to)| Rename { table: table(), from, to, is_column: true };
                scene.renames.extend(aliases.into_iter().map(rename));
            }
            self.own[at].sql = Some(sql);
        }
        // A view's triggers must take the column that its writers now set.
        let triggers = Vec::from_iter((0..self.own.len()).filter(|at| {
            let row = &self.own[*at];
            row.kind == "trigger" && scene.renames.iter().any(|it| mentions(text(row), &it.table))
        }));
        if !triggers.is_empty() {
            self.pass(&mut scene, &triggers)?;
        }
        Ok(true)
    }
}

/// Each result with no alias that is nothing but a hidden column, and that column's name.
fn hidden_results(sql: &str) -> Vec<(Span, String)> {
    if !sql.contains(HIDDEN) {
        return Vec::new();
    }
    let tokens = Tokens::new(sql);
    let is_wrapping = |at: usize| {
        tokens.is_any(at, &["(", ")", ".", "COLLATE"])
            || tokens.is(at + 1, ".")
            || tokens.follows(at, &["COLLATE"])
            || tokens.is_any(at, &["likely", "unlikely"]) && tokens.is(at + 1, "(")
    };
    let column = |item: Span| {
        let mut rest = item.clone().filter(|at| !is_wrapping(*at));
        let only = rest.next().filter(|at| rest.next().is_none() && !tokens.is_literal(*at))?;
        Some((item, tokens.name(only))).filter(|it| it.1.starts_with(HIDDEN))
    };
    let selects = tokens.all().filter(|at| tokens.is(*at, "SELECT"));
    selects.flat_map(|at| tokens.list(results_of(&tokens, at))).filter_map(column).collect()
}

/// The text with its hidden results named, and those names. One that may mean another column by now gets
/// a number, as SQLite gives a namesake. `had` are the columns of the view that it makes.
fn aliased(
    sql: &str,
    had: &[String],
    entries: &[Entry],
    last_names: &HashMap<String, String>,
) -> (String, BTreeMap<String, String>) {
    let tokens = Tokens::new(sql);
    let (mut edits, mut aliases) = (Edits::new(&tokens), BTreeMap::<String, String>::new());
    for (item, hidden) in hidden_results(sql) {
        let Some(last) = last_names.get(&hidden) else { continue };
        let table = entries.iter().filter(|it| it.columns.iter().any(|it| it.1 == hidden));
        let siblings = table.flat_map(|it| &it.columns).map(|it| &it.1);
        let is_free = |name: &String| {
            let mut taken = siblings.clone().chain(had).chain(aliases.values());
            !taken.any(|it| it.eq_ignore_ascii_case(name))
                && !tokens.all().any(|at| tokens.names(at, name) && !tokens.follows(at, &["."]))
        };
        let numbered = (1..).map(|number| format!("{last}:{number}"));
        let free = || std::iter::once(last.clone()).chain(numbered).find(is_free);
        let alias = aliases.get(&hidden).cloned().or_else(free).expect("the numbers don't end");
        edits.replace(item.end..item.end, format!(" AS {} ", quote(&alias)));
        aliases.insert(hidden, alias);
    }
    (if edits.is_empty() { sql.to_owned() } else { edits.apply(tokens.all()) }, aliases)
}

/// A view that has those columns under their hidden names too, as other objects' stored text has them.
fn also_hidden(view: &str, aliases: &BTreeMap<String, String>) -> String {
    let tokens = Tokens::new(view);
    let start = tokens.until(0, |at| tokens.is(at, "AS")).end + 1;
    let (head, select) = (tokens.text(0..start), tokens.text(start..tokens.all().end));
    let again = aliases.iter().map(|(hidden, alias)| format!("{} AS {hidden}", quote(alias)));
    format!("{head} SELECT *, {} FROM ({select})", commas(again))
}
