//! The columns of the lake's Parquet files, and of the batches that scans return.
//!
//! Every file is sorted by database id, table, rowid, key, LSN and sequence. Every column has a
//! Parquet field id that never changes, so Iceberg readers can use the files as they are.

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::sync::Arc;
use tidewater_model::changes::Op;
use tidewater_model::{ColumnId, StorageClass};

/// The columns that every row has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Envelope {
    /// `UInt64`.
    DbId,
    /// `Utf8View`: the database's name.
    DbName,
    /// `UInt32`, null for a database with no app.
    App,
    /// `UInt32`.
    Table,
    /// `Int64`, zero in a WITHOUT ROWID table.
    Rowid,
    /// `BinaryView`: the primary key in a WITHOUT ROWID table, otherwise null.
    Key,
    /// `Int64`.
    Lsn,
    /// `Int32`: the change's place in its record.
    Sequence,
    /// `Timestamp(Microsecond, "UTC")`: the commit time.
    Time,
    /// `Int64`: the snapshot that first held the change.
    Snapshot,
    /// `Int32`: the database's version. The row is older than any column added after it.
    Version,
    /// `Int32`: the version that the writer spoke.
    Writer,
    /// `Int32`: an index into [`OPS`].
    Op,
    /// `BinaryView`, nullable: encoded fields that aren't shredded. In a shredded row that is only
    /// text with invalid UTF-8, whose typed column holds it with replacement characters.
    Residual,
    /// `Int32`: an index into [`Cause::ALL`](tidewater_model::record::Cause::ALL). The files of 0.3.1
    /// and earlier lack it, so it is null in their rows.
    Cause,
}

/// Operations, by their number in [`Envelope::Op`].
pub const OPS: [Op; 3] = [Op::Insert, Op::Update, Op::Delete];

pub const fn op_number(op: Op) -> i32 {
    match op {
        Op::Insert => 0,
        Op::Update => 1,
        Op::Delete => 2,
    }
}

impl Envelope {
    pub const ALL: [Self; 15] = [
        Self::DbId,
        Self::DbName,
        Self::App,
        Self::Table,
        Self::Rowid,
        Self::Key,
        Self::Lsn,
        Self::Sequence,
        Self::Time,
        Self::Snapshot,
        Self::Version,
        Self::Writer,
        Self::Op,
        Self::Residual,
        Self::Cause,
    ];

    pub fn field_id(self) -> i32 {
        self as i32 + 1
    }

    pub fn from_field_id(id: i32) -> Option<Self> {
        Self::ALL.into_iter().find(|column| column.field_id() == id)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::DbId => "_db_id",
            Self::DbName => "_db",
            Self::App => "_app",
            Self::Table => "_table",
            Self::Rowid => "_rowid",
            Self::Key => "_key",
            Self::Lsn => "_lsn",
            Self::Sequence => "_sequence",
            Self::Time => "_time",
            Self::Snapshot => "_snapshot",
            Self::Version => "_db_version",
            Self::Writer => "_schema_version",
            Self::Op => "_op",
            Self::Residual => "_residual",
            Self::Cause => "_cause",
        }
    }

    pub fn field(self) -> Field {
        let data_type = match self {
            Self::DbId => DataType::UInt64,
            Self::DbName => DataType::Utf8View,
            Self::App | Self::Table => DataType::UInt32,
            Self::Rowid | Self::Lsn | Self::Snapshot => DataType::Int64,
            Self::Key | Self::Residual => DataType::BinaryView,
            Self::Sequence | Self::Version | Self::Writer | Self::Op | Self::Cause => {
                DataType::Int32
            }
            Self::Time => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        };
        let nullable = matches!(self, Self::App | Self::Key | Self::Residual | Self::Cause);
        with_id(Field::new(self.name(), data_type, nullable), self.field_id())
    }
}

/// The typed column that holds one table column's values of one storage class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shred {
    pub column: ColumnId,
    pub class: StorageClass,
}

const FIRST_SHRED_ID: i32 = 100;

impl Shred {
    pub fn field_id(self) -> i32 {
        FIRST_SHRED_ID + 4 * self.column.0 as i32 + self.class as i32
    }

    /// `None` for an envelope column's id.
    pub fn from_field_id(id: i32) -> Option<Self> {
        let place = u32::try_from(id - FIRST_SHRED_ID).ok()?;
        Some(Self { column: ColumnId(place / 4), class: StorageClass::ALL[place as usize % 4] })
    }

    pub fn name(self) -> String {
        format!("c{}_{}", self.column, self.class.name())
    }

    pub fn data_type(self) -> DataType {
        match self.class {
            StorageClass::Integer => DataType::Int64,
            StorageClass::Real => DataType::Float64,
            StorageClass::Text => DataType::Utf8View,
            StorageClass::Blob => DataType::BinaryView,
        }
    }

    pub fn field(self) -> Field {
        with_id(Field::new(self.name(), self.data_type(), true), self.field_id())
    }
}

/// The envelope's columns in the order given, then the shreds.
pub fn schema(envelope: &[Envelope], shreds: &[Shred]) -> SchemaRef {
    let envelope = envelope.iter().map(|column| column.field());
    let fields: Vec<_> = envelope.chain(shreds.iter().map(|shred| shred.field())).collect();
    Arc::new(Schema::new(fields))
}

/// The typed columns of a schema, each with its place.
pub fn shreds_of(schema: &Schema) -> impl Iterator<Item = (usize, Shred)> {
    schema.fields().iter().enumerate().filter_map(|(place, field)| {
        let id = field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse().ok()?;
        Some((place, Shred::from_field_id(id)?))
    })
}

/// Columns that outside readers get beside the stored ones, and that are computed from those.
pub trait Derived: Sync {
    fn inputs(&self) -> Vec<Shred>;

    /// One that has a stored column's name takes its place.
    fn fields(&self) -> Vec<Field>;

    /// It is given each of a file's rows once, in order, with the residual and the inputs.
    fn arrays(&self, stored: &RecordBatch) -> Vec<ArrayRef>;
}

pub fn with_id(field: Field, id: i32) -> Field {
    field.with_metadata(HashMap::from([(PARQUET_FIELD_ID_META_KEY.into(), id.to_string())]))
}
