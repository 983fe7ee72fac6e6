//! Reads columns in the types that a Postgres client was told, whatever they hold now.

use super::{Column, Kind, Source};
use crate::cells::{Cells, text_of};
use crate::declared::{DeclaredType, convert, finalized};
use datafusion::arrow::array::*;
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{Result, exec_err};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::schema::Table;
use tidewater_model::updates::Since;
use tidewater_model::{StorageClass, TableId, ValueRef};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Listed {
    Boolean,
    Bigint,
    Double,
    Text,
    Bytea,
    /// A date, a time or a numeric, which only a declaration gives a column.
    Declared(Since<4, DeclaredType>),
}

/// By the columns' names, in lower case.
pub type ColumnTypes = BTreeMap<String, Listed>;

/// What decides the types of an app's columns.
#[derive(Clone, Default)]
pub enum Typing {
    /// Their declarations, or else the values that they have held.
    #[default]
    Held,
    /// For a query of one table: these, and for any other column its values.
    Listed(Arc<ColumnTypes>),
    /// These for some tables, and for any other column its values.
    ByTable(Arc<[(Kind, TableId, ColumnTypes)]>),
    /// Their values, but some columns of integers are of doubles.
    Roomy(Room),
}

/// Which columns of integers are given room for fractions.
#[derive(Clone, Copy)]
pub enum Room {
    /// Those that are declared for fractions.
    Declared,
    /// All that aren't declared for integers.
    Possible,
}

impl Typing {
    pub fn apply(&self, table: &Table, kind: Kind, column: &mut Column) {
        let name = column.name.to_ascii_lowercase();
        match (self, &column.bare) {
            // The catalogs list a retyped column as results show it, and DuckDB compares it so.
            (Self::Listed(types), _) if types.contains_key(&name) => {
                column.show_bare();
                column.lacks = None;
            }
            (Self::ByTable(_), Some(bare)) => {
                let mut shown = Column::new(&column.name, bare.clone());
                self.apply(table, kind, &mut shown);
                column.bare = Some(shown.source);
                return;
            }
            _ => {}
        }
        let shreds = column.source.shreds();
        let own = table.columns.iter().find(|own| shreds.iter().any(|it| it.column == own.id));
        let Some(listed) = own.map(|own| Listed::of(&own.declared_type)) else { return };
        let has = column.field().data_type().clone();
        let to = match self {
            Self::Listed(types) => types.get(&name).copied(),
            Self::ByTable(all) => (all.iter().find(|it| (it.0, it.1) == (kind, table.id)))
                .and_then(|it| it.2.get(&name).copied()),
            Self::Roomy(_) if has != DataType::Int64 => None,
            Self::Roomy(Room::Declared) => (listed == Listed::Double).then_some(listed),
            Self::Roomy(Room::Possible) => (!listed.is_whole()).then_some(Listed::Double),
            Self::Held => None,
        };
        let Some(to) = to else { return };
        let is_as_told = match &column.source {
            Source::Declared(reading) => reading.declaration.of == to.declared(),
            // A declaration can make integers stand for booleans or reals.
            _ if has == DataType::Int64 => {
                to == Listed::Bigint && [to, Listed::Text].contains(&listed)
            }
            _ => has == to.data_type(),
        };
        if !is_as_told {
            column.declared = None;
            column.source = Source::Fitted { name: column.name.clone(), shreds: shreds.into(), to };
        }
    }
}

/// What a declared type mostly holds. It follows SQLite's rules of affinity, but dates are text.
pub fn likely_class(declared_type: &str) -> StorageClass {
    let declared = declared_type.to_ascii_uppercase();
    let has = |parts: &[&str]| parts.iter().any(|part| declared.contains(part));
    if has(&["INT", "BOOL"]) {
        StorageClass::Integer
    } else if has(&["BLOB"]) {
        StorageClass::Blob
    } else if has(&["REAL", "FLOA", "DOUB", "NUM", "DEC"]) {
        StorageClass::Real
    } else {
        StorageClass::Text
    }
}

impl Listed {
    /// The type of a column that the catalogs list.
    pub fn sent_as(field: &Field) -> Option<Self> {
        let all = [Self::Boolean, Self::Bigint, Self::Double, Self::Text, Self::Bytea];
        let declared = || DeclaredType::noted_in(field).map(|it| Self::Declared(finalized(it)));
        all.into_iter().find(|it| it.reads(field.data_type())).or_else(declared)
    }

    /// Whether a client that was told this type rightly reads a result's column of that one.
    pub fn reads(self, sent: &DataType) -> bool {
        let own = self.data_type();
        own == *sent
            || (own.is_string() && sent.is_string())
            || (own.is_decimal() && sent.is_decimal())
    }

    pub fn of(declared_type: &str) -> Self {
        let declared = declared_type.to_ascii_uppercase();
        match likely_class(declared_type) {
            _ if ["BOOL", "BOOLEAN"].contains(&&*declared) => Self::Boolean,
            // These have the letters of `INT` or `NUM` by chance.
            _ if ["INTERVAL", "POINT", "ENUM"].iter().any(|it| declared.contains(it)) => Self::Text,
            StorageClass::Integer => Self::Bigint,
            StorageClass::Real => Self::Double,
            StorageClass::Text => Self::Text,
            StorageClass::Blob => Self::Bytea,
        }
    }

    fn is_whole(self) -> bool {
        matches!(self, Self::Boolean | Self::Bigint)
    }

    pub fn data_type(self) -> DataType {
        self.declared().data_type()
    }

    fn declared(self) -> DeclaredType {
        match self {
            Self::Boolean => DeclaredType::Boolean,
            Self::Bigint => DeclaredType::Bigint,
            Self::Double => DeclaredType::Double,
            Self::Text => DeclaredType::Text,
            Self::Bytea => DeclaredType::Bytea,
            Self::Declared(it) => *it,
        }
    }

    /// Gives the column `name` this type. A value that would change is an error.
    pub fn fit(self, name: &str, array: &ArrayRef) -> Result<ArrayRef> {
        let cells = Cells::of(array)?;
        let values = cells.iter().map(|value| match (self, value) {
            (Self::Bytea, ValueRef::Text(bytes)) => ValueRef::Blob(bytes),
            _ => value,
        });
        let fitted: ArrayRef = match self {
            Self::Text => Arc::new(StringViewArray::from_iter(values.map(text_of))),
            _ => convert(self.declared().into(), values),
        };
        let is_lost =
            |(row, value): &(usize, ValueRef)| *value != ValueRef::Null && fitted.is_null(*row);
        let Some((_, lost)) = cells.iter().enumerate().find(is_lost) else { return Ok(fitted) };
        exec_err!(
            "the column {name} holds {:.40}, but the client was told that it is {}: have it ask \
             again, in DuckDB with CALL pg_clear_cache()",
            text_of(lost).unwrap_or_default(),
            format!("{:?}", self.declared()).to_lowercase()
        )
    }
}
