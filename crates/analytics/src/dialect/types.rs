//! The dialect's types, and which of them turn into which without being asked.

use crate::declared::Declaration;
use crate::mixed;
use datafusion::arrow::datatypes::{DataType, Field, IntervalUnit, TimeUnit};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The most digits after the point that a numeric of fixed scale has.
pub const MAX_SCALE: i8 = 18;
/// The digits after the point of a numeric with no fixed scale, such as a quotient.
pub const FREE_SCALE: i8 = 36;
pub const FREE_NUMERIC: DataType = DataType::Decimal256(76, FREE_SCALE);

/// What it costs to pass an integer for its digits.
pub const SPELLING_COST: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Type {
    Boolean,
    Bigint,
    Numeric,
    Double,
    Text,
    Blob,
    Date,
    Time,
    Timestamp,
    Timestamptz,
    Interval,
    Json,
    /// Its text is tidied, and held as bytes only so that Arrow's type tells it from `json`.
    Jsonb,
    Array,
    Mixed,
    /// NULL, a quoted literal or a parameter, which takes its type from where it stands.
    Unknown,
    /// As a parameter's type: the argument is passed as it is.
    Any,
}

impl Type {
    pub fn of(data_type: &DataType) -> Self {
        use DataType::*;
        match data_type {
            Null => Self::Unknown,
            Boolean => Self::Boolean,
            Decimal128(..) | Decimal256(..) => Self::Numeric,
            Utf8 | Utf8View => Self::Text,
            LargeUtf8 => Self::Json,
            LargeBinary => Self::Jsonb,
            Binary | BinaryView => Self::Blob,
            Date32 => Self::Date,
            Time32(_) | Time64(_) => Self::Time,
            Timestamp(_, None) => Self::Timestamp,
            Timestamp(_, Some(_)) => Self::Timestamptz,
            Interval(_) => Self::Interval,
            List(_) => Self::Array,
            other if other.is_integer() => Self::Bigint,
            other if other.is_floating() => Self::Double,
            other if mixed::is_mixed(other) => Self::Mixed,
            _ => Self::Any,
        }
    }

    /// How functions hold it. The only arrays that they make or read for themselves are of text.
    pub fn data_type(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::Bigint => DataType::Int64,
            Self::Numeric => FREE_NUMERIC,
            Self::Double => DataType::Float64,
            Self::Text => DataType::Utf8View,
            Self::Blob => DataType::BinaryView,
            Self::Date => DataType::Date32,
            Self::Time => DataType::Time64(TimeUnit::Microsecond),
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Self::Json => DataType::LargeUtf8,
            Self::Jsonb => DataType::LargeBinary,
            Self::Array => DataType::new_list(DataType::Utf8View, true),
            Self::Mixed => mixed::data_type(),
            Self::Unknown | Self::Any => DataType::Null,
        }
    }

    /// What it costs to pass this type for another, if that is allowed. The cheapest overload wins.
    /// Costs under 5 are PostgreSQL's casts. The others serve tables that come from SQLite, which
    /// keeps times and JSON as text, and booleans as integers.
    pub fn cost_as(self, wanted: Self) -> Option<u32> {
        use Type::*;
        Some(match (self, wanted) {
            _ if self == wanted || wanted == Any => 0,
            (Unknown, Text) => 1,
            (Unknown, Double | Timestamptz) => 2,
            (Unknown, Jsonb) => 4,
            (Unknown, _) => 3,
            (Bigint, Numeric) | (Numeric, Double) | (Date | Timestamp, Timestamptz) => 1,
            (Bigint, Double) | (Date, Timestamp) => 2,
            (Time, Interval) | (Jsonb, Json) => 4,
            (Boolean, Bigint) | (Bigint, Boolean) | (Text, Json) => 6,
            (Boolean, Numeric | Double) | (Text | Json, Jsonb) => 8,
            (Text, Timestamp) => 10,
            (Text, Timestamptz) => 11,
            (Bigint, Text) => SPELLING_COST,
            _ => return None,
        })
    }

    pub fn is_json(self) -> bool {
        matches!(self, Self::Json | Self::Jsonb)
    }

    pub fn is_time(self) -> bool {
        matches!(self, Self::Date | Self::Timestamp | Self::Timestamptz)
    }

    pub fn is_number(self) -> bool {
        matches!(self, Self::Bigint | Self::Numeric | Self::Double)
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Blob => f.write_str("bytea"),
            other => f.write_str(&format!("{other:?}").to_lowercase()),
        }
    }
}

pub fn is_json(data_type: &DataType) -> bool {
    Type::of(data_type).is_json()
}

/// The digits after the point of an integer or a numeric, if they are fixed.
pub fn scale_of(data_type: &DataType) -> Option<i8> {
    match data_type {
        DataType::Decimal128(_, scale) => Some(*scale),
        other => (other.is_integer() || *other == DataType::Boolean).then_some(0),
    }
}

pub fn numeric(scale: Option<i8>) -> DataType {
    scale.filter(|it| *it <= MAX_SCALE).map_or(FREE_NUMERIC, |it| DataType::Decimal128(38, it))
}

/// What a column's values stand for, where their own type doesn't say so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// The column is a `BOOLEAN`. It stays one of integers, as SQLite lets it hold any.
    Boolean,
    /// The column has been retyped to `REAL`, and has held no real yet.
    Real,
    /// The column has held no value, and is text only for want of a declaration that says otherwise.
    Vacant,
    /// The column has been retyped, so it gives its values as written. An operation that needs its
    /// declared type converts them.
    Retyped(Declaration),
}

impl Role {
    const KEY: &str = "tidewater.role";

    pub fn given_to(self, field: Field) -> Field {
        let name = serde_json::to_string(&self).expect("it has only plain values");
        field.with_metadata([(Self::KEY.into(), name)].into())
    }

    pub fn of(field: &Field) -> Option<Self> {
        let (role, of) =
            (serde_json::from_str(field.metadata().get(Self::KEY)?).ok()?, field.data_type());
        let is_possible = match role {
            Self::Boolean | Self::Real => of.is_integer(),
            Self::Vacant => of.is_string(),
            Self::Retyped(_) => {
                of.is_integer() || of.is_floating() || of.is_string() || mixed::is_mixed(of)
            }
        };
        is_possible.then_some(role)
    }
}
