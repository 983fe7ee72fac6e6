//! Keeps a database's own objects true to their meaning, as the app's change around them.

mod hidden_results;
mod older;
mod renaming;

pub use older::own_views_for;

use crate::names::HIDDEN;
use crate::sql::definition::{ClauseKind, TableDefinition};
use crate::sql::{Edits, Tokens};
use crate::text::{Entry, Row, listed};

/// The rows of `sqlite_schema` that are none of the app's entries.
pub struct OwnRows<'a> {
    own: Vec<&'a mut Row>,
    /// The app's virtual tables, which own objects may name.
    modules: Vec<String>,
}

impl<'a> OwnRows<'a> {
    pub fn new(rows: &'a mut [Row], of_app: &[Entry], is_apps: &dyn Fn(&str) -> bool) -> Self {
        let (is_listed, mut found) =
            (listed(of_app), Self { own: Vec::new(), modules: Vec::new() });
        for row in rows.iter_mut().filter(|row| !row.name.starts_with("sqlite_") && !is_listed(row))
        {
            match &row.sql {
                Some(sql) if row.kind == "table" && is_apps(&row.name) => {
                    found.modules.extend(is_virtual(sql).then(|| sql.clone()));
                }
                Some(_) => found.own.push(row),
                None => {}
            }
        }
        found
    }

    /// Gives each row the text that `edit` makes of it, if any. Returns whether one changed.
    fn edit(&mut self, edit: impl Fn(&str, &str) -> Option<String>) -> bool {
        let mut changed = false;
        for row in &mut self.own {
            if let Some(sql) = edit(&row.kind, text(row)) {
                (row.sql, changed) = (Some(sql), true);
            }
        }
        changed
    }

    /// Takes out each foreign key whose parent is among the `dropped`, or is hidden and in no entry.
    /// The text keeps its length, by which SQLite finds where to add a column.
    pub fn forget_parents(&mut self, entries: &[Entry], dropped: &[String]) -> bool {
        let is_gone = |name: String| {
            dropped.iter().any(|it| it.eq_ignore_ascii_case(&name))
                || (name.starts_with(HIDDEN) && entries.iter().all(|entry| entry.name != name))
        };
        self.edit(|kind, sql| {
            let may_refer = !dropped.is_empty() || sql.contains(HIDDEN);
            (kind == "table" && may_refer && !is_virtual(sql)).then_some(())?;
            let tokens = Tokens::new(sql);
            let (definition, mut edits) = (TableDefinition::new(&tokens), Edits::new(&tokens));
            let beside = definition.columns.into_iter().flat_map(|column| column.clauses);
            for (kind, mut span) in beside.chain(definition.constraints) {
                let parent = span.clone().find(|at| tokens.follows(*at, &["REFERENCES"]));
                if kind == ClauseKind::ForeignKey
                    && parent.is_some_and(|at| is_gone(tokens.name(at)))
                {
                    let is_alone =
                        tokens.follows(span.start, &[","]) && tokens.is_any(span.end, &[",", ")"]);
                    span.start -= usize::from(is_alone);
                    edits.replace(span.clone(), " ".repeat(tokens.bytes(span).len()));
                }
            }
            (!edits.is_empty()).then(|| edits.apply(tokens.all()))
        })
    }

    /// A hidden column goes when its last version is retired. SQLite would then take its name for a
    /// string, were that in double quotes.
    pub fn expose_hidden_names(&mut self) -> bool {
        self.edit(|kind, sql| {
            (matches!(kind, "trigger" | "view") && sql.contains(HIDDEN)).then_some(())?;
            as_names(sql, |name| name.starts_with(HIDDEN))
        })
    }
}

fn text(row: &Row) -> &str {
    row.sql.as_deref().unwrap_or_default()
}

fn is_virtual(sql: &str) -> bool {
    sql.starts_with("CREATE VIRTUAL")
}

/// The text with these double-quoted words in quotes that only a name can have, if it has any.
fn as_names(sql: &str, is_wanted: impl Fn(&str) -> bool) -> Option<String> {
    let tokens = Tokens::new(sql);
    let mut edits = Edits::new(&tokens);
    for at in tokens.all().filter(|at| tokens.word(*at).starts_with('"')) {
        let name = tokens.name(at);
        if is_wanted(&name) {
            edits.replace(at..at + 1, format!("`{}`", name.replace('`', "``")));
        }
    }
    (!edits.is_empty()).then(|| edits.apply(tokens.all()))
}
