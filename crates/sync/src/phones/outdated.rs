//! Keeps a `REPLACE` from taking what its phone knew nothing of.
//!
//! The home does that itself for the clients of a live version. But a retired version's write runs as a later
//! version's, and a database's own tables have no versions.

use super::definition::{other_keys, triggers_on};
use tidewater_model::schema::{Schema, Table};
use tidewater_schema::sql::{Tokens, mentions};

/// How a write with `OR REPLACE` is carried out.
#[derive(Clone, Copy, PartialEq)]
pub enum Replacing {
    AsWritten,
    /// It displaces no row, and an insert updates the row that has its key.
    ByUpdate,
    /// Likewise, but its phone knew of triggers or cascades by which an update differs. So an insert is
    /// rejected if a row has its key.
    NotAtAll,
}

impl Replacing {
    /// For a table that was `known` to the phone as it is in the first schema, and is written as in the second.
    pub fn since(known: &Schema, now: &Schema, table: &Table) -> Self {
        let Some(old) = known.table(table.id) else { return Self::NotAtAll };
        let had = definitions(known, old);
        let is_same = table.columns.iter().all(|new| old.columns.iter().any(|it| it.id == new.id))
            && definitions(now, table).iter().all(|it| had.contains(it));
        if is_same { Self::AsWritten } else { Self::sparing(known, old) }
    }

    /// For a table that has gained something since the phone saw it.
    pub fn sparing(schema: &Schema, table: &Table) -> Self {
        match triggers_on(schema, table).chain(following_deletes(schema, table)).next() {
            None => Self::ByUpdate,
            Some(_) => Self::NotAtAll,
        }
    }
}

/// All that decides what a `REPLACE` does beyond its own row.
fn definitions(schema: &Schema, table: &Table) -> Vec<String> {
    let acting = triggers_on(schema, table).chain(following_deletes(schema, table));
    acting.cloned().chain(other_keys(schema, table.id)).collect()
}

/// The SQL of each table whose rows a foreign key may delete or change with this one's.
fn following_deletes<'a>(schema: &'a Schema, table: &'a Table) -> impl Iterator<Item = &'a String> {
    schema.tables.iter().map(|it| &it.sql).filter(|sql| {
        let tokens = Tokens::new(sql);
        tokens.all().any(|at| tokens.is(at, "REFERENCES") && tokens.names(at + 1, &table.name))
            && mentions(sql, "DELETE")
    })
}
