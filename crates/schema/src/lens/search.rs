//! An FTS5 table as one version sees it: with the columns that it knows under its own names, and
//! with external content read through a view, whatever that version calls it.

use crate::names::{HIDDEN, Names};
use crate::sql::insert::Insert;
use crate::sql::{Edits, Tokens, commas, quote};
use crate::text::Entry;
use crate::virtual_table::VirtualTable;
use tidewater_model::schema::Schema;

pub struct Search<'a> {
    newest: VirtualTable<'a>,
    /// What the client calls each column.
    columns: Vec<String>,
}

impl<'a> Search<'a> {
    /// Those that `client` doesn't define just as `newest` does.
    pub fn all(newest: &'a Schema, client: &Schema) -> Vec<Self> {
        let search = |newest: VirtualTable<'a>| {
            let columns = match VirtualTable::named(client, newest.name) {
                Some(known) if known.tokens.sql == newest.tokens.sql => return None,
                Some(known) if newest.extends(&known) => {
                    let hidden = (known.places.len()..newest.places.len())
                        .map(|place| format!("{HIDDEN}{place}"));
                    known.columns().into_iter().chain(hidden).collect()
                }
                _ => newest.columns(),
            };
            Some(Self { newest, columns })
        };
        VirtualTable::all(newest)
            .filter(VirtualTable::takes_other_names)
            .filter_map(search)
            .collect()
    }

    pub fn name(&self) -> &str {
        self.newest.name
    }

    /// The columns that the client doesn't know.
    pub fn hidden(&self) -> Vec<String> {
        self.columns.iter().filter(|column| column.starts_with(HIDDEN)).cloned().collect()
    }

    /// Whether it keeps no text, so that nothing can be read back from it.
    pub fn is_contentless(&self) -> bool {
        self.newest.content.is_some_and(|at| self.newest.tokens.name(at).is_empty())
    }

    /// The definition that stands in for the stored one, and its view. None if the stored one serves.
    pub fn entries(&self, names: &Names) -> Vec<Entry> {
        let VirtualTable { name, tokens, places, content, .. } = &self.newest;
        let entry = |kind, name: &str, sql| Entry {
            kind,
            name: name.to_owned(),
            table_name: name.to_owned(),
            sql,
            table: None,
            columns: Vec::new(),
        };
        let (mut entries, mut edits) = (Vec::new(), Edits::new(tokens));
        for (&at, column) in places.iter().zip(&self.columns) {
            if !tokens.names(at, column) {
                edits.replace(at..at + 1, quote(column));
            }
        }
        if let (Some(at), Some(query)) = (*content, self.content_query(names)) {
            let view = format!("{HIDDEN}content_{name}");
            edits.replace(at..at + 1, quote(&view));
            self.newest.key.inspect(|&at| edits.replace(at..at + 1, "rowid"));
            entries.push(entry("view", &view, format!("CREATE VIEW {} AS {query}", quote(&view))));
        }
        if !edits.is_empty() {
            entries.push(entry("table", name, edits.apply(tokens.all())));
        }
        entries
    }

    /// `None` if FTS5 would find the same by itself, or if the newest version's finds nothing.
    fn content_query(&self, names: &Names) -> Option<String> {
        let (newest, tokens) = (&self.newest, &self.newest.tokens);
        let table = names.table(newest.content_table()?.id);
        let source = |at| newest.source(at).map(|(table, column)| names.column(table, column));
        let sources: Vec<_> = newest.places.iter().map(|at| source(*at)).collect::<Option<_>>()?;
        let key = newest.key.map(|at| source(at).unwrap_or_else(|| tokens.name(at)));
        let is_same = tokens.names(newest.content?, &table)
            && newest.key.zip(key.as_ref()).is_none_or(|(at, key)| tokens.names(at, key))
            && sources.iter().zip(&self.columns).all(|(a, b)| a.eq_ignore_ascii_case(b));
        let column =
            |(source, name): (&String, &String)| format!("t.{} {}", quote(source), quote(name));
        let columns = commas(sources.iter().zip(&self.columns).map(column));
        let key = quote(key.as_deref().unwrap_or("rowid"));
        (!is_same).then(|| format!("SELECT t.{key} rowid, {columns} FROM {} t", quote(&table)))
    }

    /// Puts the client's names in a trigger's writes to the table. Publishing refuses a trigger that
    /// still names a column that the client lacks.
    pub fn rename_in(&self, trigger: String) -> String {
        let (table, columns) = (self.newest.name, self.newest.columns());
        if columns == self.columns {
            return trigger;
        }
        let tokens = Tokens::new(&trigger);
        let mut edits = Edits::new(&tokens);
        // The tokens in which a bare name is one of its columns.
        let mut scope = 0..0;
        for at in tokens.all() {
            if let Some(insert) = Insert::at(&tokens, at) {
                if insert.table.eq_ignore_ascii_case(table) {
                    scope = insert.column_list;
                    if scope.is_empty() {
                        let all = commas(self.columns.iter().map(|column| quote(column)));
                        edits.replace(scope.clone(), format!("({all}) "));
                    }
                }
            } else if tokens.names(at, table)
                && (tokens.is(at + 1, "SET") || tokens.is(at + 1, "WHERE"))
            {
                scope = tokens.until(at + 1, |_| false);
            } else if tokens.is(at, "SELECT") {
                scope = 0..0;
            }
            let is_column = match tokens.follows(at, &["."]) {
                true => tokens.names(at - 2, table),
                false => scope.contains(&at) && !tokens.is_literal(at),
            };
            let place = columns.iter().position(|column| is_column && tokens.names(at, column));
            if let Some(place) = place.filter(|_| !tokens.is_any(at + 1, &["(", "."])) {
                edits.replace(at..at + 1, quote(&self.columns[place]));
            }
        }
        edits.apply(tokens.all())
    }
}
