//! What a `CREATE VIRTUAL TABLE` says about its columns and where their content is.
//!
//! All versions share the newest definition's data. An older one's columns are the first of those.

use crate::sql::{Tokens, quote};
use tidewater_model::schema::{Object, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, TableId};

pub struct VirtualTable<'a> {
    pub name: &'a str,
    pub tokens: Tokens<'a>,
    /// The token that names each column.
    pub places: Vec<usize>,
    /// The tokens that are the values of `content` and `content_rowid`.
    pub content: Option<usize>,
    pub key: Option<usize>,
    module: String,
    schema: &'a Schema,
}

/// The names that SQLite takes for those of the tables behind a virtual one, made or not.
pub fn shadow_names(table: &str, module: &str) -> Vec<String> {
    let endings: &[_] = match &*module.to_ascii_lowercase() {
        "fts5" => &["config", "content", "data", "docsize", "idx"],
        "fts3" | "fts4" => &["content", "docsize", "segdir", "segments", "stat"],
        "rtree" | "rtree_i32" => &["node", "parent", "rowid"],
        _ => &[],
    };
    endings.iter().map(|ending| format!("{table}_{ending}")).collect()
}

/// If a `CREATE VIRTUAL TABLE` makes a list of a full-text table's words, that table's name.
pub fn listed_by(definition: &str) -> Option<String> {
    let tokens = Tokens::new(definition);
    let module = tokens.all().find(|at| tokens.follows(*at, &["USING"]))?;
    let lists = ["fts5vocab", "fts4aux"].iter().any(|it| tokens.names(module, it));
    lists.then(|| tokens.name(module + 2))
}

impl<'a> VirtualTable<'a> {
    /// The one in `schema` that SQLite takes a table of this name to be behind.
    pub fn claiming(schema: &'a Schema, name: &str) -> Option<Self> {
        Self::all(schema).find(|table| {
            shadow_names(table.name, &table.module).iter().any(|it| it.eq_ignore_ascii_case(name))
        })
    }

    pub fn all(schema: &'a Schema) -> impl Iterator<Item = Self> {
        let all = schema.objects.iter().filter(|object| object.kind == ObjectKind::VirtualTable);
        all.map(|object| Self::new(object, schema))
    }

    pub fn named(schema: &'a Schema, name: &str) -> Option<Self> {
        Self::all(schema).find(|table| table.name.eq_ignore_ascii_case(name))
    }

    fn new(object: &'a Object, schema: &'a Schema) -> Self {
        let tokens = Tokens::new(&object.sql);
        let module = tokens.all().find(|at| tokens.follows(*at, &["USING"])).unwrap_or_default();
        let starts = tokens.list(tokens.inside(module + 1)).into_iter().filter(|it| !it.is_empty());
        let (options, columns): (Vec<_>, Vec<_>) = (starts.map(|argument| argument.start))
            .partition(|at| tokens.is(at + 1, "=") || tokens.is(*at, "tokenize"));
        let value = |name| options.iter().find(|at| tokens.is(**at, name)).map(|at| at + 2);
        Self {
            name: &object.name,
            // R*Tree puts a plus before a column that it doesn't index.
            places: columns.iter().map(|at| at + usize::from(tokens.is(*at, "+"))).collect(),
            content: value("content"),
            key: value("content_rowid"),
            module: tokens.name(module).to_ascii_lowercase(),
            tokens,
            schema,
        }
    }

    /// FTS5 alone stores nothing under its columns' names, so it can be given others.
    pub fn takes_other_names(&self) -> bool {
        self.module == "fts5"
    }

    /// The tables behind it that have a row for each of its entries, if it has made them.
    pub fn tables_of_entries(&self) -> Vec<String> {
        let mut tables = shadow_names(self.name, &self.module);
        // With content elsewhere, a table of that name is not its own.
        let is_own = |ending: &str| ending == "content" && self.content.is_none();
        tables.retain(|it| {
            it.rsplit('_').next().is_some_and(|it| is_own(it) || ["docsize", "rowid"].contains(&it))
        });
        tables
    }

    /// The module and arguments of a virtual table that lists its words, if it is a full-text one.
    pub fn listing_of_words(&self) -> Option<String> {
        match &*self.module {
            "fts5" => Some(format!("fts5vocab(main, {}, row)", quote(self.name))),
            "fts3" | "fts4" => Some(format!("fts4aux(main, {})", quote(self.name))),
            _ => None,
        }
    }

    pub fn columns(&self) -> Vec<String> {
        self.places.iter().map(|at| self.tokens.name(*at)).collect()
    }

    pub fn content_table(&self) -> Option<&'a Table> {
        self.schema.table_named(&self.tokens.name(self.content?)).filter(|table| !table.shadow)
    }

    /// The column of the content table that a token names.
    pub fn source(&self, at: usize) -> Option<(TableId, ColumnId)> {
        let table = self.content_table()?;
        let column = table.columns.iter().find(|column| self.tokens.names(at, &column.name))?;
        Some((table.id, column.id))
    }

    /// Whether it starts with each column of `older`, in order: `highlight` and `bm25` go by places.
    pub fn extends(&self, older: &VirtualTable) -> bool {
        let has = |table: &VirtualTable, name: &str| {
            table.places.iter().any(|at| table.tokens.names(*at, name))
        };
        let is_same = |(&new, &old): (&usize, &usize)| {
            let (name, old_name) = (self.tokens.name(new), older.tokens.name(old));
            let is_renamed = !name.eq_ignore_ascii_case(&old_name);
            (!is_renamed || self.takes_other_names())
                && match (self.source(new), older.source(old)) {
                    (Some(source), Some(old_source)) => source == old_source,
                    _ => !is_renamed || !(has(self, &old_name) || has(older, &name)),
                }
        };
        let may_grow = self.takes_other_names() && self.places.len() > older.places.len();
        self.module == older.module
            && (may_grow || self.places.len() == older.places.len())
            && self.places.iter().zip(&older.places).all(is_same)
    }
}
