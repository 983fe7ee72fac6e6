//! Reads columns in the types that a Postgres client was told, whatever they hold now.

use super::{Column, Kind, Source};
use crate::cells::{Cells, text_of};
use datafusion::arrow::array::*;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, exec_datafusion_err};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::schema::Table;
use tidewater_model::{StorageClass, TableId, ValueRef};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Listed {
    Boolean,
    Bigint,
    Double,
    Text,
    Bytea,
}

/// By the columns' names, in lower case.
pub type ColumnTypes = BTreeMap<String, Listed>;

/// What decides the types of an app's columns.
#[derive(Clone, Default)]
pub enum Typing {
    /// The values that they have held.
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
        let shreds = column.source.shreds();
        let own = table.columns.iter().find(|own| shreds.iter().any(|it| it.column == own.id));
        let Some(listed) = own.map(|own| Listed::of(&own.declared_type)) else { return };
        let has = column.field().data_type().clone();
        let to = match self {
            Self::Listed(types) => types.get(&column.name.to_ascii_lowercase()).copied(),
            Self::ByTable(all) => (all.iter().find(|it| (it.0, it.1) == (kind, table.id)))
                .and_then(|it| it.2.get(&column.name.to_ascii_lowercase()).copied()),
            Self::Roomy(_) if has != DataType::Int64 => None,
            Self::Roomy(Room::Declared) => (listed == Listed::Double).then_some(listed),
            Self::Roomy(Room::Possible) => (!listed.is_whole()).then_some(Listed::Double),
            Self::Held => None,
        };
        let Some(to) = to else { return };
        // A declaration can make integers stand for booleans or reals.
        if has != to.data_type()
            || (has == DataType::Int64 && ![to, Listed::Text].contains(&listed))
        {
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
    pub fn sent_as(data_type: &DataType) -> Option<Self> {
        let all = [Self::Boolean, Self::Bigint, Self::Double, Self::Text, Self::Bytea];
        let is_text = data_type.is_string().then_some(Self::Text);
        all.into_iter().find(|it| it.data_type() == *data_type).or(is_text)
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
        match self {
            Self::Boolean => DataType::Boolean,
            Self::Bigint => DataType::Int64,
            Self::Double => DataType::Float64,
            Self::Text => DataType::Utf8View,
            Self::Bytea => DataType::BinaryView,
        }
    }

    /// Gives the column `name` this type. A value that would change is an error.
    pub fn fit(self, name: &str, array: &ArrayRef) -> Result<ArrayRef> {
        fn each<'a, T, A: Array + FromIterator<Option<T>> + 'static>(
            cells: &'a Cells,
            convert: impl Fn(ValueRef<'a>) -> Option<T>,
        ) -> Result<ArrayRef, ValueRef<'a>> {
            let cell = |value| match value {
                ValueRef::Null => Ok(None),
                _ => convert(value).map(Some).ok_or(value),
            };
            Ok(Arc::new(cells.iter().map(cell).collect::<Result<A, _>>()?))
        }
        let cells = Cells::of(array)?;
        let fitted = match self {
            Self::Boolean => each::<_, BooleanArray>(&cells, |value| {
                integer(value).filter(|n| matches!(n, 0 | 1)).map(|n| n == 1)
            }),
            Self::Bigint => each::<_, Int64Array>(&cells, integer),
            Self::Double => each::<_, Float64Array>(&cells, real),
            Self::Text => each::<_, StringViewArray>(&cells, text_of),
            Self::Bytea => each::<_, BinaryViewArray>(&cells, |value| match value {
                ValueRef::Text(bytes) | ValueRef::Blob(bytes) => Some(bytes),
                _ => None,
            }),
        };
        fitted.map_err(|value| {
            exec_datafusion_err!(
                "the column {name} holds {:.40}, but the client was told that it is {}: have \
                 it ask again, in DuckDB with CALL pg_clear_cache()",
                text_of(value).unwrap_or_default(),
                format!("{self:?}").to_lowercase()
            )
        })
    }
}

/// Text that spells a number is from before a retype, and counts as that number.
fn as_number(value: ValueRef<'_>) -> Option<ValueRef<'_>> {
    let ValueRef::Text(text) = value else { return Some(value) };
    let text = str::from_utf8(text).ok()?.trim_ascii();
    let real = || text.parse().ok().filter(|x: &f64| x.is_finite()).map(ValueRef::Real);
    text.parse().ok().map(ValueRef::Integer).or_else(real)
}

fn integer(value: ValueRef<'_>) -> Option<i64> {
    match as_number(value)? {
        ValueRef::Integer(n) => Some(n),
        ValueRef::Real(x) if x.fract() == 0.0 => i64::try_from(x as i128).ok(),
        _ => None,
    }
}

fn real(value: ValueRef<'_>) -> Option<f64> {
    match as_number(value)? {
        ValueRef::Integer(n) => Some(n as f64).filter(|x| *x as i128 == i128::from(n)),
        ValueRef::Real(x) => Some(x),
        _ => None,
    }
}
