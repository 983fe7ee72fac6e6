//! The types that a declaration can give a column.

use crate::dialect::{FREE_NUMERIC, MAX_SCALE};
use datafusion::arrow::datatypes::{self, DataType, Field};
use serde::{Deserialize, Serialize};
use tidewater_model::StorageClass;
use tidewater_model::updates::Since;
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
    /// It is there under [`super::Rules::Revised`], by which more values fit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<Since<5, Revision>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Revision {
    /// Whether its text is JSON, which SQLite may also hold in a binary form.
    is_json: bool,
    /// A bit for each unit that some version has stated for it.
    units: u8,
    /// Whether some of its numbers may be in a unit that nobody has stated.
    is_in_doubt: bool,
    /// For a numeric with no fixed scale: a real that fits this scale is rounded to it.
    usual_scale: Option<u8>,
}

impl From<DeclaredType> for Declaration {
    fn from(of: DeclaredType) -> Self {
        Self { of, unit: None, revision: None }
    }
}

impl Declaration {
    pub fn json() -> Self {
        Self::from(DeclaredType::Text).with(Revision { is_json: true, ..Revision::default() })
    }

    pub fn revised(self) -> Self {
        self.with(Revision::default())
    }

    /// For a column whose numbers may be in these units too.
    pub fn with_units(self, units: impl IntoIterator<Item = TimeUnit>) -> Self {
        let units = units.into_iter().fold(0, |all, it| all | 1 << it as u8);
        self.with(Revision { units, ..Revision::default() })
    }

    /// For a column whose numbers may be in any unit.
    pub fn in_doubt(self) -> Self {
        self.with(Revision { is_in_doubt: true, ..Revision::default() })
    }

    /// For a column of numerics that may have any other numbers too.
    pub fn with_any_scale(self) -> Self {
        let DeclaredType::Numeric { scale, .. } = self.of else { return self };
        let free = Self { of: DeclaredType::FreeNumeric, ..self };
        free.with(Revision { usual_scale: Some(scale), ..Revision::default() })
    }

    pub fn usual_scale(self) -> Option<u8> {
        self.revision?.usual_scale
    }

    /// For a column that also has the values of `other`.
    pub fn also_as(self, other: Self) -> Self {
        let both = other.revision.map_or(self, |it| self.with(*it));
        if other.unit == self.unit { both } else { both.in_doubt() }
    }

    fn with(self, more: Revision) -> Self {
        let own = self.revision.map(Since::into_inner).unwrap_or_default();
        let both = Revision {
            is_json: own.is_json || more.is_json,
            units: own.units | more.units,
            is_in_doubt: own.is_in_doubt || more.is_in_doubt,
            usual_scale: own.usual_scale.max(more.usual_scale),
        };
        Self { revision: Some(super::revised(both)), ..self }
    }

    pub fn is_json(self) -> bool {
        self.revision.is_some_and(|it| it.is_json)
    }

    pub fn is_in_doubt(self) -> bool {
        self.revision.is_some_and(|it| it.is_in_doubt)
    }

    /// The units besides its own that have been stated for it.
    pub fn other_units(self) -> impl Iterator<Item = TimeUnit> {
        let units = self.revision.map_or(0, |it| it.units);
        let is_other = move |it: &TimeUnit| units & 1 << *it as u8 != 0 && Some(*it) != self.unit;
        TimeUnit::ALL.into_iter().filter(is_other)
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

    /// The narrowest type that has room for the values of both, if they are of one kind.
    pub fn wider(self, other: Self) -> Option<Self> {
        use DeclaredType::*;
        let digits = |of: Self| match of {
            Boolean => Some((1, 0)),
            Bigint => Some((19, 0)),
            Numeric { precision, scale } => Some((precision - scale, scale)),
            _ => None,
        };
        Some(match (self, other) {
            _ if self == other => self,
            (Date, it) | (it, Date) if it.is_time() => it,
            _ if self.is_time() && other.is_time() => Timestamptz,
            _ if !self.is_number() || !other.is_number() => return None,
            (Double, _) | (_, Double) => Double,
            (Boolean, Bigint) | (Bigint, Boolean) => Bigint,
            _ => match digits(self).zip(digits(other)).map(|(a, b)| (a.0.max(b.0), a.1.max(b.1))) {
                Some((whole, scale)) if whole + scale <= MAX_PRECISION => {
                    Numeric { precision: whole + scale, scale }
                }
                _ => FreeNumeric,
            },
        })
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
