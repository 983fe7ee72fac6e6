//! The columns that outside engines get in their declared types, where the lake's files hold them otherwise.
//!
//! Such a column is computed from a file's stored values, and served in the file's appendix. A value
//! that doesn't fit is NULL in it, and is in a column of its own storage class beside it.

use crate::declared::{Declaration, DeclaredColumn, DeclaredType, convert};
use crate::tables::Written;
use datafusion::arrow::array::*;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Field};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_lake::layout::{Derived, Shred, with_id};
use tidewater_model::{ColumnId, StorageClass, ValueRef};

/// Far above the ids of the lake's own columns.
const FIRST_ID: i32 = 1 << 24;
/// Iceberg lets no field change its type, so a column has an id for each type that it may have.
const IDS_A_COLUMN: i32 = 32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Typed {
    pub column: ColumnId,
    pub declaration: Declaration,
    pub shreds: Vec<Shred>,
    /// Then all of its stored columns are shown beside it as they are, so it needs no others.
    pub is_retyped: bool,
}

/// The rows of a file whose values don't fit, by their columns and classes.
pub type Strays = BTreeMap<Shred, Vec<u32>>;

impl Typed {
    /// Iceberg has no numeric without a fixed scale. SQLite stores those as doubles anyway.
    pub fn new(
        DeclaredColumn { mut declaration, is_retyped }: DeclaredColumn,
        shreds: &[Shred],
    ) -> Self {
        if declaration.of == DeclaredType::FreeNumeric {
            declaration.of = DeclaredType::Double;
        }
        Self { column: shreds[0].column, declaration, shreds: shreds.into(), is_retyped }
    }

    /// The lake's own column of this type, if there is one.
    pub fn own_shred(&self) -> Option<Shred> {
        self.declaration.of.own_class().map(|class| Shred { column: self.column, class })
    }

    /// It takes that column's place, so that a tenant's first stray value changes no id.
    fn replaced(&self) -> Option<Shred> {
        self.own_shred().filter(|_| !self.is_retyped)
    }

    pub fn id(&self) -> i32 {
        let place = match self.declaration.of {
            _ if let Some(own) = self.replaced() => return own.field_id(),
            DeclaredType::Boolean => 4,
            DeclaredType::Bigint => 5,
            DeclaredType::Double | DeclaredType::FreeNumeric => 6,
            DeclaredType::Text => 7,
            DeclaredType::Bytea => 8,
            DeclaredType::Date => 9,
            DeclaredType::Timestamp => 10,
            DeclaredType::Timestamptz => 11,
            DeclaredType::Numeric { scale, .. } => 12 + i32::from(scale),
        };
        first_id(self.column) + place
    }

    /// The columns beside it, one for each class in which a stray may be.
    pub fn besides(&self) -> BTreeSet<Shred> {
        let held = self.shreds.iter().filter(|_| !self.is_retyped);
        let of_text = held.clone().filter(|it| it.class == StorageClass::Text);
        let bytes = of_text.map(|it| Shred { class: StorageClass::Blob, ..*it });
        held.copied().chain(bytes).filter(|it| Some(*it) != self.own_shred()).collect()
    }

    /// Whether the column has ever held this class, though values of it don't belong in its type.
    pub fn has_held_strays_in(&self, beside: Shred) -> bool {
        let belongs = match (self.declaration.of, beside.class) {
            _ if self.declaration.is_json() => true,
            (_, StorageClass::Blob) => false,
            (of, StorageClass::Text) => of.is_time(),
            (DeclaredType::Boolean | DeclaredType::Bigint, StorageClass::Real) => false,
            (of, _) => of.is_number() || of.is_time(),
        };
        !belongs && self.shreds.contains(&beside)
    }

    fn data_type(&self) -> DataType {
        match self.declaration.of {
            DeclaredType::Numeric { precision, scale } => {
                DataType::Decimal128(precision, scale as i8)
            }
            other => other.data_type(),
        }
    }

    fn fields(&self) -> impl Iterator<Item = Field> {
        let name = self.replaced().map_or_else(|| format!("c{}_typed", self.column), Shred::name);
        let beside = |it: Shred| {
            with_id(Field::new(format!("{}_stray", it.name()), it.data_type(), true), beside_id(it))
        };
        let typed = with_id(Field::new(name, self.data_type(), true), self.id());
        [typed].into_iter().chain(self.besides().into_iter().map(beside))
    }

    /// The typed column, and those beside it. `note` is given each stray's place.
    fn arrays(&self, stored: &RecordBatch, mut note: impl FnMut(Shred, usize)) -> Vec<ArrayRef> {
        let written = Written::of(stored, &self.shreds).expect("the batch has the inputs");
        let values = written.values();
        let mut typed = convert(self.declaration, values.iter().copied());
        if let Some(numerics) = typed.as_primitive_opt::<Decimal128Type>() {
            typed = Arc::new(numerics.clone().with_data_type(self.data_type()));
        }
        let stray = |(row, value): (usize, &_)| match typed.is_null(row) {
            true => with_exact_bytes(*value),
            false => ValueRef::Null,
        };
        let strays = Vec::from_iter(values.iter().enumerate().map(stray));
        for (row, class) in
            strays.iter().enumerate().filter_map(|(row, it)| Some((row, it.class()?)))
        {
            note(Shred { column: self.column, class }, row);
        }
        let beside = |Shred { class, .. }| {
            let own = |it: &ValueRef<'_>| it.class() == Some(class);
            let values = strays.iter().map(|it| if own(it) { *it } else { ValueRef::Null });
            convert(DeclaredType::holding(class).into(), values)
        };
        [typed.clone()].into_iter().chain(self.besides().into_iter().map(beside)).collect()
    }
}

fn first_id(column: ColumnId) -> i32 {
    FIRST_ID + IDS_A_COLUMN * column.0 as i32
}

pub fn beside_id(beside: Shred) -> i32 {
    first_id(beside.column) + beside.class as i32
}

/// Iceberg's strings are UTF-8, so any other text is given as bytes.
fn with_exact_bytes(value: ValueRef<'_>) -> ValueRef<'_> {
    match value {
        ValueRef::Text(bytes) if str::from_utf8(bytes).is_err() => ValueRef::Blob(bytes),
        other => other,
    }
}

/// Computes the typed columns of one file, and notes its strays on the way.
pub struct Deriving {
    columns: Vec<Typed>,
    /// With the number of rows so far.
    found: Mutex<(u32, Strays)>,
}

impl Deriving {
    pub fn new(columns: &[Typed]) -> Self {
        Self { columns: columns.into(), found: Mutex::default() }
    }

    pub fn into_strays(self) -> Strays {
        self.found.into_inner().1
    }
}

impl Derived for Deriving {
    fn inputs(&self) -> Vec<Shred> {
        self.columns.iter().flat_map(|it| &it.shreds).copied().collect()
    }

    fn fields(&self) -> Vec<Field> {
        self.columns.iter().flat_map(Typed::fields).collect()
    }

    fn arrays(&self, stored: &RecordBatch) -> Vec<ArrayRef> {
        let (rows_before, strays) = &mut *self.found.lock();
        let mut all = Vec::new();
        for column in &self.columns {
            all.extend(column.arrays(stored, |shred, row| {
                strays.entry(shred).or_default().push(*rows_before + row as u32)
            }));
        }
        *rows_before += stored.num_rows() as u32;
        all
    }
}
