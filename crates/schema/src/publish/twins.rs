//! Whether two tables differ in nothing but their names and those of their columns.

use crate::sql::{Tokens, mentions, target};
use std::collections::BTreeSet;
use tidewater_model::TableId;
use tidewater_model::schema::{ObjectKind, Schema, Table};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Word {
    /// By its place in the table.
    Column(Option<usize>),
    Other(String),
}

/// A table's columns, constraints and options.
pub fn definition(table: &Table) -> Vec<Word> {
    outline(&table.sql, table, table)
}

/// The unique indexes that a table has in `schema`, which may be from before or after it was `like` this.
pub fn unique_indexes(schema: &Schema, like: &Table) -> BTreeSet<Vec<Word>> {
    let Some(table) = schema.table(like.id) else { return BTreeSet::new() };
    let unique = schema.objects.iter().filter(|it| {
        it.kind == ObjectKind::Index
            && Tokens::new(&it.sql).is(1, "UNIQUE")
            && target(&it.sql).eq_ignore_ascii_case(&table.name)
    });
    unique.map(|index| outline(&index.sql, table, like)).collect()
}

/// Whether a trigger, a virtual table or a foreign key names a table. Those follow a rename, but no copy.
pub fn has_dependents(schema: &Schema, table: TableId) -> bool {
    let Some(Table { name, .. }) = schema.table(table) else { return false };
    let kinds = [ObjectKind::Trigger, ObjectKind::VirtualTable];
    let refers = |child: &Table| {
        let tokens = Tokens::new(&child.sql);
        tokens.all().any(|at| tokens.follows(at, &["REFERENCES"]) && tokens.names(at, name))
    };
    schema.objects.iter().any(|it| kinds.contains(&it.kind) && mentions(&it.sql, name))
        || schema.tables.iter().any(refers)
}

/// A `CREATE` from its first bracket on.
fn outline(sql: &str, table: &Table, like: &Table) -> Vec<Word> {
    let tokens = Tokens::new(sql);
    let word = |at| match table.columns.iter().find(|it| tokens.names(at, &it.name)) {
        _ if tokens.is_literal(at) => Word::Other(tokens.word(at).into()),
        Some(column) => Word::Column(like.columns.iter().position(|it| it.id == column.id)),
        None => Word::Other(tokens.name(at).to_ascii_uppercase()),
    };
    tokens.all().skip_while(|at| !tokens.is(*at, "(")).map(word).collect()
}
