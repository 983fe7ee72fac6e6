//! Tells whether a table's constraints, defaults and formulas differ between two moments, by more
//! than the renames, retypes, drops and additions that a diff reports by themselves.

use std::collections::{HashMap, HashSet};
use tidewater_model::schema::{Column, Table};
use tidewater_schema::sql::Tokens;
use tidewater_schema::sql::definition::TableDefinition;

/// The old and new names of tables and columns, in lower case, each after its table's old name.
/// SQLite rewrites them in every definition.
pub struct Renames(HashSet<[String; 3]>);

/// One word of a definition, and the table whose name or column it may be.
pub struct Word {
    table: String,
    text: String,
}

impl Renames {
    pub fn of<'a>(names: impl Iterator<Item = [&'a String; 3]>) -> Self {
        let renamed = names.filter(|[_, old, new]| old != new);
        Self(renamed.map(|names| names.map(|name| name.to_ascii_lowercase())).collect())
    }

    /// Whether two lists of [`rules`] differ by these alone.
    pub fn explain(&self, old: &[Word], new: &[Word]) -> bool {
        let is_same = |(old, new): (&Word, &Word)| {
            old.text == new.text
                || self.0.contains(&[&old.table, &old.text, &new.text].map(String::clone))
        };
        old.len() == new.len() && old.iter().zip(new).all(is_same)
    }
}

/// The words of a definition, whatever their case and quotes. It leaves out the table's name, the
/// columns' types, and the columns that aren't `kept`.
pub fn rules(table: &Table, is_kept: impl Fn(&Column) -> bool) -> Vec<Word> {
    let tokens = Tokens::new(&table.sql);
    let TableDefinition { columns, constraints, .. } = TableDefinition::new(&tokens);
    let mut places = Vec::new();
    for (definition, column) in columns.iter().zip(&table.columns) {
        if is_kept(column) {
            places.push(definition.span.start);
            places.extend(definition.clauses.iter().flat_map(|(_, span)| span.clone()));
        }
    }
    places.extend(constraints.into_iter().flat_map(|(_, span)| span));
    let open = tokens.all().find(|at| tokens.is(*at, "("));
    places.extend(open.into_iter().flat_map(|open| tokens.after(open)..tokens.all().end));
    let mut parents = HashMap::new();
    for name in tokens.all().filter(|at| tokens.follows(*at, &["REFERENCES"])) {
        let end = if tokens.is(name + 1, "(") { tokens.after(name + 1) } else { name + 1 };
        parents.extend((name..end).map(|at| (at, tokens.name(name))));
    }
    let names: HashSet<_> = columns.iter().map(|it| it.span.start).collect();
    let word = |at| Word {
        table: parents.get(&at).unwrap_or(&table.name).to_ascii_lowercase(),
        text: match tokens.is_literal(at) && !names.contains(&at) {
            true => tokens.word(at).to_owned(),
            false => tokens.name(at).to_ascii_lowercase(),
        },
    };
    places.into_iter().map(word).collect()
}
