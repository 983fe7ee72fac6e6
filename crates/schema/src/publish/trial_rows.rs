//! Makes up rows for a [trial](super::trial), from plain values and from the constants that stand near a
//! column's name in the app's SQL.

use crate::App;
use crate::sql::affinity::Affinity;
use crate::sql::{Tokens, commas, quote};
use std::fmt;
use tidewater_model::schema::{AppVersion, Column, ObjectKind, Table};

/// So many tokens after a column's name are searched for constants.
const NEAR: usize = 8;
const MOST_CONSTANTS: usize = 8;
/// Attempts at a first row that fits the table's constraints.
const MOST_ATTEMPTS: usize = 200;

/// Columns' names, each with an SQL literal.
#[derive(Clone, PartialEq)]
pub struct Row(Vec<(String, String)>);

impl<'a> FromIterator<(&'a Column, String)> for Row {
    fn from_iter<I: IntoIterator<Item = (&'a Column, String)>>(all: I) -> Self {
        Self(all.into_iter().map(|(column, value)| (column.name.clone(), value)).collect())
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "({})", commas(self.0.iter().map(|(name, value)| format!("{name} = {value}"))))
    }
}

impl Row {
    pub fn value(&self, column: &Column) -> &str {
        self.0.iter().find(|it| it.0 == column.name).map_or("NULL", |it| &it.1)
    }

    pub fn insert(&self, table: &Table) -> String {
        let (names, values) = (self.0.iter().map(|it| quote(&it.0)), self.0.iter().map(|it| &it.1));
        format!("INSERT INTO {}({}) VALUES ({})", quote(&table.name), commas(names), commas(values))
    }

    fn with(&self, column: &Column, value: &str) -> Self {
        let mut row = self.clone();
        row.0.iter_mut().filter(|it| it.0 == column.name).for_each(|it| it.1 = value.into());
        row
    }
}

pub struct SampleRows<'a> {
    table: &'a Table,
    choices: Vec<Choices<'a>>,
}

struct Choices<'a> {
    column: &'a Column,
    plain: &'static [&'static str],
    constants: Vec<String>,
}

impl Choices<'_> {
    /// The likeliest to show a fault come first.
    fn all(&self) -> Vec<&str> {
        let ((first, rest), constants) =
            (self.plain.split_at(2), self.constants.iter().map(|it| &**it));
        Vec::from_iter(
            first.iter().copied().chain(["NULL"]).chain(constants).chain(rest.iter().copied()),
        )
    }
}

impl<'a> SampleRows<'a> {
    /// The rows have no value for the columns that are `left_out`.
    pub fn new(
        app: &App,
        client: &AppVersion,
        table: &'a Table,
        left_out: &dyn Fn(&Column) -> bool,
    ) -> Self {
        let later = Vec::from_iter(app.between(client.version, app.newest()));
        let triggers = client.schema.objects.iter().filter(|it| it.kind == ObjectKind::Trigger);
        let texts = [&table.sql].into_iter().chain(later.iter().rev().map(|it| &it.sql));
        let texts =
            Vec::from_iter(texts.chain(triggers.map(|it| &it.sql)).map(|it| Tokens::new(it)));
        let columns = table.columns.iter().filter(|it| it.generated.is_none() && !left_out(it));
        let choices = columns.map(|column| Choices {
            column,
            plain: plain_values(column),
            constants: constants(column, &texts),
        });
        Self { table, choices: choices.collect() }
    }

    /// At `most` so many rows that `fit`. The first group has many values of `varied`. Each other has two, beside other
    /// values in the rest of the row. `None` if no row fits.
    pub fn groups(
        &self,
        varied: &Column,
        fits: &dyn Fn(&Row) -> bool,
        mut most: usize,
    ) -> Option<Vec<Vec<Row>>> {
        let own = self.choices.iter().find(|it| it.column.id == varied.id);
        let first = self.first_row(fits)?;
        let Some(own) = own else { return Some(Vec::new()) };
        // Triggers find a row by its key. Without a primary one, any column may serve as that.
        let key = &self.table.primary_key;
        let is_other = |it: &&Choices| {
            it.column.id != varied.id && !key.is_empty() && !key.contains(&it.column.id)
        };
        let others = Vec::from_iter(self.choices.iter().filter(is_other));
        let filled_with = |value| {
            others.iter().fold(first.clone(), |row, it| {
                Some(row.with(it.column, value)).filter(fits).unwrap_or(row)
            })
        };
        let with_constants = others
            .iter()
            .flat_map(|it| it.constants.iter().map(|value| first.with(it.column, value)));
        let mut groups = Vec::<Vec<Row>>::new();
        for row in
            [first.clone(), filled_with("NULL"), filled_with("0")].into_iter().chain(with_constants)
        {
            let rows = own.all().into_iter().map(|value| row.with(varied, value));
            let is_new = |row: &Row| !groups.iter().flatten().any(|it| it == row);
            let size = if groups.is_empty() { most } else { most.min(2) };
            let group = Vec::from_iter(rows.filter(fits).take(size).filter(is_new));
            most -= group.len();
            groups.extend((group.len() > 1).then_some(group));
        }
        Some(groups)
    }

    fn first_row(&self, fits: &dyn Fn(&Row) -> bool) -> Option<Row> {
        let mut state = 0u64;
        let mut rows = (0..MOST_ATTEMPTS).map(|attempt| {
            Row::from_iter(self.choices.iter().map(|it| {
                state = state
                    .wrapping_mul(6_364_136_223_846_793_005)
                    .wrapping_add(1_442_695_040_888_963_407);
                let all = Vec::from_iter(
                    it.plain.iter().copied().chain(it.constants.iter().map(|it| &**it)),
                );
                let pick = if attempt == 0 { 0 } else { (state >> 33) as usize % all.len() };
                (it.column, all[pick].to_owned())
            }))
        });
        rows.find(fits)
    }
}

fn plain_values(column: &Column) -> &'static [&'static str] {
    let declared = column.declared_type.to_ascii_uppercase();
    match Affinity::of(&declared, false) {
        _ if declared.contains("BOOL") => &["1", "0"],
        _ if declared.contains("DATE") || declared.contains("TIME") => {
            &["'2001-02-03 04:05:06'", "'2012-11-10 09:08:07'"]
        }
        _ if declared.contains("BLOB") => &["X'25'", "X'04B4'"],
        Affinity::Text => &["'Ab Cd'", "'37'", "''", "'1204'", "'2001-02-03 04:05:06'"],
        Affinity::Real => &["37.0", "1204.5", "0.0", "-3.0"],
        _ => &["37", "1204", "0", "1", "-3"],
    }
}

/// JSON that has a value at a path such as `'$.a.b'`.
fn documents(path: &str) -> Vec<String> {
    let keys = path.strip_prefix("'$.").and_then(|it| it.strip_suffix('\''));
    let keys = keys.filter(|it| it.chars().all(|it| it.is_alphanumeric() || "_.".contains(it)));
    let nested = |keys: &str, value: &str| {
        keys.rsplit('.').fold(value.to_owned(), |inner, key| format!(r#"{{"{key}":{inner}}}"#))
    };
    Vec::from_iter(
        keys.into_iter()
            .flat_map(|keys| ["37", "1204"].map(|it| format!("'{}'", nested(keys, it)))),
    )
}

/// A whole number comes with the next, for a condition with `>`.
fn constants(column: &Column, texts: &[Tokens]) -> Vec<String> {
    let (mut found, is_text) =
        (Vec::new(), Affinity::of(&column.declared_type, false) == Affinity::Text);
    for tokens in texts {
        let names =
            tokens.all().filter(|at| !tokens.is_literal(*at) && tokens.names(*at, &column.name));
        let near = names.flat_map(|at| {
            (at + 1..=at + NEAR)
                .take_while(|at| !tokens.is_any(*at, &[";", "AND", "OR", "BEGIN", "THEN", "WHERE"]))
        });
        for word in near.filter(|at| tokens.is_literal(*at)).map(|at| tokens.word(at)) {
            found.extend(
                documents(word).into_iter().filter(|it| !found.contains(it)).collect::<Vec<_>>(),
            );
            let next = word.parse::<i64>().ok().map(|it| it.saturating_add(1).to_string());
            let is_of_its_type =
                column.declared_type.is_empty() || word.starts_with('\'') == is_text;
            for value in [word.to_owned()].into_iter().chain(next).filter(|_| is_of_its_type) {
                found.extend((!found.contains(&value)).then_some(value));
            }
        }
    }
    found.truncate(MOST_CONSTANTS);
    found
}
