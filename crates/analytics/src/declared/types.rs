//! The types that a declaration can give a column.

use crate::dialect::{FREE_NUMERIC, MAX_SCALE};
use datafusion::arrow::datatypes::{self, DataType, Field};
use serde::{Deserialize, Serialize};
use tidewater_model::StorageClass;
use tidewater_schema::TimeUnit;
use tidewater_schema::sql::affinity::Affinity;

const MAX_PRECISION: u8 = 38;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DeclaredType {
    Boolean,
    Bigint,
    Double,
    Text,
    Bytea,
    Date,
    /// Its clock is UTC's.
    Timestamp,
    Timestamptz,
    Numeric {
        precision: u8,
        scale: u8,
    },
    /// A numeric with no fixed scale, as Prisma and Django declare theirs.
    FreeNumeric,
}

/// All that it takes to read a stored value as its column's type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Declaration {
    pub of: DeclaredType,
    /// What a number counts in a column of times. Without it, no number fits one.
    pub unit: Option<TimeUnit>,
}

impl From<DeclaredType> for Declaration {
    fn from(of: DeclaredType) -> Self {
        Self { of, unit: None }
    }
}

impl DeclaredType {
    const KEY: &str = "tidewater.declared";

    /// `None` for a declaration that says nothing certain, such as `JSON`, `ANY` or none at all.
    pub fn of(declared: &str) -> Option<Self> {
        let declared = declared.to_ascii_uppercase();
        let (before, rest) = declared.split_once('(').unwrap_or((&declared, ""));
        let (sizes, after) = rest.split_once(')').unwrap_or_default();
        let words = Vec::from_iter(before.split_whitespace().chain(after.split_whitespace()));
        Some(match words[..] {
            ["BOOL" | "BOOLEAN"] => Self::Boolean,
            ["DATE"] => Self::Date,
            ["DATETIME" | "TIMESTAMP"] | ["TIMESTAMP", "WITHOUT", "TIME", "ZONE"] => {
                Self::Timestamp
            }
            ["TIMESTAMPTZ"] | ["TIMESTAMP", "WITH", "TIME", "ZONE"] => Self::Timestamptz,
            ["DECIMAL" | "NUMERIC" | "DEC"] => Self::numeric(sizes).unwrap_or(Self::FreeNumeric),
            // These have the letters of `INT` by chance.
            _ if ["INTERVAL", "POINT"].iter().any(|it| declared.contains(it)) => return None,
            _ => match Affinity::of(&declared, false) {
                Affinity::Text => Self::Text,
                Affinity::Real => Self::Double,
                Affinity::Numeric if declared.contains("INT") => Self::Bigint,
                Affinity::None if declared.contains("BLOB") => Self::Bytea,
                Affinity::Numeric | Affinity::None => return None,
            },
        })
    }

    /// `None` unless the sizes are those of a numeric with a fixed scale.
    fn numeric(sizes: &str) -> Option<Self> {
        let (precision, scale) = sizes.split_once(',').unwrap_or((sizes, "0"));
        let (precision, scale): (u8, u8) =
            (precision.trim().parse().ok()?, scale.trim().parse().ok()?);
        ((1..=MAX_PRECISION).contains(&precision) && scale <= precision.min(MAX_SCALE as u8))
            .then_some(Self::Numeric { precision, scale })
    }

    /// How a query holds it.
    pub fn data_type(self) -> DataType {
        let micros = datatypes::TimeUnit::Microsecond;
        match self {
            Self::Boolean => DataType::Boolean,
            Self::Bigint => DataType::Int64,
            Self::Double => DataType::Float64,
            Self::Text => DataType::Utf8View,
            Self::Bytea => DataType::BinaryView,
            Self::Date => DataType::Date32,
            Self::Timestamp => DataType::Timestamp(micros, None),
            Self::Timestamptz => DataType::Timestamp(micros, Some("UTC".into())),
            Self::Numeric { scale, .. } => DataType::Decimal128(MAX_PRECISION, scale as i8),
            Self::FreeNumeric => FREE_NUMERIC,
        }
    }

    /// The storage class whose values are of this type just as they are stored, if there is one.
    pub fn own_class(self) -> Option<StorageClass> {
        match self {
            Self::Bigint => Some(StorageClass::Integer),
            Self::Double => Some(StorageClass::Real),
            Self::Text => Some(StorageClass::Text),
            Self::Bytea => Some(StorageClass::Blob),
            _ => None,
        }
    }

    /// The type whose [own class](Self::own_class) this is.
    pub fn holding(class: StorageClass) -> Self {
        match class {
            StorageClass::Integer => Self::Bigint,
            StorageClass::Real => Self::Double,
            StorageClass::Text => Self::Text,
            StorageClass::Blob => Self::Bytea,
        }
    }

    pub fn is_time(self) -> bool {
        matches!(self, Self::Date | Self::Timestamp | Self::Timestamptz)
    }

    pub fn is_number(self) -> bool {
        !self.is_time() && !matches!(self, Self::Text | Self::Bytea)
    }

    /// Notes the type on a field for the catalogs, since Arrow's type lacks a numeric's precision.
    pub fn noted_on(self, field: Field) -> Field {
        let noted = serde_json::to_string(&self).expect("it has only plain values");
        field.with_metadata([(Self::KEY.into(), noted)].into())
    }

    pub fn noted_in(field: &Field) -> Option<Self> {
        serde_json::from_str(field.metadata().get(Self::KEY)?).ok()
    }
}

#[test]
fn declarations_are_read_as_tools_write_them() {
    use DeclaredType::*;
    for (declared, expected) in [
        ("datetime", Some(Timestamp)),
        ("TIMESTAMP(3)", Some(Timestamp)),
        ("timestamp (6) with time zone", Some(Timestamptz)),
        ("bool", Some(Boolean)),
        ("NUMERIC(10, 2)", Some(Numeric { precision: 10, scale: 2 })),
        ("DECIMAL(5)", Some(Numeric { precision: 5, scale: 0 })),
        ("decimal", Some(FreeNumeric)),
        ("DECIMAL(65,30)", Some(FreeNumeric)),
        ("integer unsigned", Some(Bigint)),
        ("varchar(20)", Some(Text)),
        ("DOUBLE PRECISION", Some(Double)),
        ("BLOB", Some(Bytea)),
        ("POINT", None),
        ("JSONB", None),
        ("ANY", None),
        ("", None),
    ] {
        assert_eq!(DeclaredType::of(declared), expected, "{declared}");
    }
}
