//! What an affinity does to a value before it is compared.

use super::MixedBuilder;
use datafusion::arrow::array::ArrayRef;
use datafusion::common::{DataFusionError, Result};
use rusqlite::Connection;
use tidewater_model::{StorageClass, ValueRef};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::{from_sqlite, to_sqlite};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Conversion {
    ToNumber,
    ToText,
}

impl Conversion {
    pub fn of(affinity: Affinity) -> Option<Self> {
        match affinity {
            Affinity::None => None,
            Affinity::Text => Some(Self::ToText),
            Affinity::Numeric | Affinity::Real => Some(Self::ToNumber),
        }
    }

    /// What SQLite does to both sides of a comparison. An expression has no affinity at all.
    pub fn between(left: Option<Affinity>, right: Option<Affinity>) -> Option<Self> {
        match (left, right) {
            (Some(left), Some(right)) => {
                [left, right].into_iter().filter_map(Self::of).find(|it| *it == Self::ToNumber)
            }
            _ => Self::of(left.or(right)?),
        }
    }

    pub fn changes(self, class: StorageClass) -> bool {
        match self {
            Self::ToNumber => class == StorageClass::Text,
            Self::ToText => matches!(class, StorageClass::Integer | StorageClass::Real),
        }
    }

    /// Gives a mixed array.
    pub fn apply<'a>(self, values: impl Iterator<Item = ValueRef<'a>>) -> Result<ArrayRef> {
        self.convert(values).map_err(|error| DataFusionError::External(error.into()))
    }

    /// SQLite reads and prints reals in its own way, so it is asked about all but plain integers.
    fn convert<'a>(self, values: impl Iterator<Item = ValueRef<'a>>) -> rusqlite::Result<ArrayRef> {
        let affinity = if self == Self::ToText { Affinity::Text } else { Affinity::Numeric };
        let connection = Connection::open_in_memory()?;
        let mut statement = connection.prepare(&format!("SELECT {}", affinity.convert("?1")))?;
        let mut converted = MixedBuilder::default();
        for value in values {
            match value {
                _ if !value.class().is_some_and(|class| self.changes(class)) => {
                    converted.push(value)
                }
                ValueRef::Integer(n) => converted.push(ValueRef::Text(n.to_string().as_bytes())),
                ValueRef::Text(text) if let Some(n) = plain_integer(text) => {
                    converted.push(ValueRef::Integer(n))
                }
                _ => statement.query_row([to_sqlite(value)], |row| {
                    row.get_ref(0).map(|value| converted.push(from_sqlite(value)))
                })?,
            }
        }
        Ok(converted.finish())
    }
}

fn plain_integer(text: &[u8]) -> Option<i64> {
    str::from_utf8(text).ok()?.parse().ok()
}
