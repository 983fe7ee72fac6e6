//! The collations that columns declare.

use tidewater_model::ColumnId;
use tidewater_model::schema::Table;
use tidewater_schema::sql::Tokens;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};

/// SQLite's, other than `BINARY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Collation {
    NoCase,
    RTrim,
}

impl Collation {
    pub fn declared_in(table: &Table) -> Vec<(ColumnId, Self)> {
        let tokens = Tokens::new(&table.sql);
        let definitions = TableDefinition::new(&tokens).columns;
        let declared = table.columns.iter().zip(definitions).filter_map(|(column, definition)| {
            let name = tokens.name(definition.clause(ClauseKind::Collate)?.end - 1);
            match name.to_ascii_lowercase().as_str() {
                "nocase" => Some((column.id, Self::NoCase)),
                "rtrim" => Some((column.id, Self::RTrim)),
                _ => None,
            }
        });
        declared.collect()
    }

    /// Changes the text at the end of `key` into bytes that compare as the collation does.
    pub fn fold(self, key: &mut Vec<u8>, text_bytes: usize) {
        let start = key.len() - text_bytes;
        match self {
            Self::NoCase => key[start..].make_ascii_lowercase(),
            Self::RTrim => {
                let spaces = key[start..].iter().rev().take_while(|byte| **byte == b' ').count();
                key.truncate(key.len() - spaces);
            }
        }
    }
}
