//! The columns of a table, their types, and how each is made from the lake's shredded columns.

use super::Kind;
use super::listed::{Listed, likely_class};
use super::written::{Written, stored};
use crate::computed;
use crate::declared::{DeclaredColumn, Reading, Rules, finalized};
use crate::mixed::{self, MixedBuilder};
use crate::sql::AppAt;
use datafusion::arrow::array::*;
use datafusion::arrow::compute::{cast, is_not_null, kernels::zip::zip, take};
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::{Result, internal_err};
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;
use tidewater_lake::layout::{Envelope, Shred};
use tidewater_lake::{App, COUNT_COLUMN, DELETED_DATABASES};
use tidewater_model::record::Cause;
use tidewater_model::schema::{self, Generated, Table};
use tidewater_model::updates::Since;
use tidewater_model::{ColumnId, StorageClass};
use tidewater_schema::sql::affinity::Affinity;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub source: Source,
    /// `None` if it has no declared type at this snapshot. Only planning needs it.
    #[serde(skip)]
    pub declared: Option<DeclaredColumn>,
    /// How a result shows it, if it is retyped and `source` has its declared type.
    #[serde(skip)]
    pub bare: Option<Source>,
    /// The type that it should be compared in, if `source` doesn't give it that.
    #[serde(skip)]
    pub lacks: Option<DeclaredColumn>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Envelope(Envelope),
    /// It has held one storage class, or none, and that is its type.
    Typed(Shred),
    /// It has held integers and reals, and a double holds each of them exactly.
    Widened([Shred; 2]),
    /// It has held any other mix, or text that isn't UTF-8.
    Mixed(Vec<Shred>),
    /// It is read as the type that a client was told.
    Fitted {
        name: String,
        shreds: Vec<Shred>,
        to: Listed,
    },
    /// Its values are converted to its declared type, and some may not fit.
    Declared(Since<4, Reading>),
    /// How many of the table's rows this one stands for. See [`crate::optimizer::Tallying`].
    Count(Since<4, ()>),
}

/// The table's own columns, then Tidewater's. `_db_id`, `_rowid`, `_seq` and `_cause` are there only if
/// `named` says that the query names them.
pub fn columns_of(
    app: &AppAt,
    table: &Table,
    kind: Kind,
    named: impl Fn(&str) -> bool,
) -> Vec<Column> {
    let (history, stored) = (kind == Kind::History, kind != Kind::View);
    let has_rows = table.id != DELETED_DATABASES;
    let envelope = [
        ("_db", Envelope::DbName, true),
        ("_db_id", Envelope::DbId, stored && (named("_db_id") || !has_rows)),
        ("_lsn", Envelope::Lsn, stored),
        ("_time", Envelope::Time, stored),
        ("_schema_version", Envelope::Writer, stored && has_rows),
        ("_op", Envelope::Op, history && has_rows),
        ("_snapshot", Envelope::Snapshot, history),
        ("_seq", Envelope::Sequence, history && named("_seq")),
        ("_cause", Envelope::Cause, history && has_rows && named("_cause")),
        ("_rowid", Envelope::Rowid, !table.without_rowid && named("_rowid")),
    ];
    // A column that had one of these names before there was one of ours keeps it.
    let is_taken = |name: &str| {
        ["_db_id", "_cause"].contains(&name)
            && table.columns.iter().any(|own| own.name.eq_ignore_ascii_case(name))
    };
    let envelope = Vec::from_iter(envelope.into_iter().filter(|it| !is_taken(it.0)));
    let is_reserved = |name: &str| envelope.iter().any(|ours| ours.0.eq_ignore_ascii_case(name));
    let own = table.columns.iter().map(|column| {
        let declared = app.declarations.get(table.id, column.id);
        let is_computed = kind == Kind::View || column.generated == Some(Generated::Virtual);
        let as_written = || match history && is_computed {
            // Finding out what it has held would take computing all of history.
            true => Source::Mixed(every_shred(column).collect()),
            false => by_values(&app.app, table, column),
        };
        let typed =
            declared.filter(|it| !it.is_retyped || app.declarations.rules == Rules::Revised);
        let source = match typed {
            Some(it) if is_computed => converted(app, table, it, every_shred(column).collect()),
            Some(it) => by_declaration(app, table, column, it),
            None => as_written(),
        };
        let bare = typed.filter(|it| it.is_retyped).map(|_| as_written());
        let lacks = app.declarations.lacked_by(table.id, column.id);
        let name = match is_reserved(&column.name) {
            true => free_name(table, column),
            false => column.name.clone(),
        };
        Column { name, source, declared, bare, lacks }
    });
    let ours = envelope.iter().filter(|(.., shown)| *shown);
    let ours = ours.map(|(name, of, _)| Column::new(*name, Source::Envelope(*of)));
    own.chain(ours).collect()
}

/// A column's name with its id added, as often as it takes to be no other column's.
fn free_name(table: &Table, column: &schema::Column) -> String {
    let mut name = column.name.clone();
    while table.columns.iter().any(|own| own.name.eq_ignore_ascii_case(&name)) {
        name = format!("{name}_{}", column.id);
    }
    name
}

/// `history._deleted_databases`, which tells a feed's consumer when to drop all of a database's rows.
pub fn deleted_databases() -> &'static Table {
    static TABLE: LazyLock<Table> = LazyLock::new(|| Table {
        id: DELETED_DATABASES,
        name: "_deleted_databases".into(),
        sql: "CREATE TABLE _deleted_databases(_db)".into(),
        columns: Vec::new(),
        primary_key: Vec::new(),
        without_rowid: true,
        shadow: false,
    });
    &TABLE
}

pub fn every_shred(column: &schema::Column) -> impl Iterator<Item = Shred> {
    StorageClass::ALL.into_iter().map(|class| Shred { column: column.id, class })
}

/// The storage classes that a column has held.
pub fn held_shreds(app: &App, table: &Table, column: ColumnId) -> Vec<Shred> {
    let held = app.shreds.get(&table.id).into_iter().flatten();
    held.filter(|shred| shred.column == column).copied().collect()
}

fn converted(app: &AppAt, table: &Table, to: DeclaredColumn, shreds: Vec<Shred>) -> Source {
    let other_units = app.declarations.other_units(table.id, shreds[0].column);
    Source::Declared(finalized(Reading::new(to.declaration, shreds, other_units)))
}

/// What the column has held decides only how it is read, and never its type.
fn by_declaration(
    app: &AppAt,
    table: &Table,
    column: &schema::Column,
    to: DeclaredColumn,
) -> Source {
    let (mut held, own) = (held_shreds(&app.app, table, column.id), to.declaration.of.own_class());
    if held.is_empty() {
        held.push(Shred { column: column.id, class: own.unwrap_or(StorageClass::Integer) });
    }
    let has_bad_text =
        own == Some(StorageClass::Text) && app.app.wide_columns.contains(&(table.id, column.id));
    match held[..] {
        [only] if Some(only.class) == own && !has_bad_text => Source::Typed(only),
        _ => converted(app, table, to, held),
    }
}

fn by_values(app: &App, table: &Table, column: &schema::Column) -> Source {
    let held = held_shreds(app, table, column.id);
    let is_exact = !app.wide_columns.contains(&(table.id, column.id));
    // As text, 7 and 7.0 differ.
    let is_text = Affinity::of(&column.declared_type, false) == Affinity::Text;
    match held[..] {
        [] => {
            Source::Typed(Shred { column: column.id, class: likely_class(&column.declared_type) })
        }
        [only] if is_exact || only.class != StorageClass::Text => Source::Typed(only),
        [integers, reals] if is_exact && !is_text && reals.class == StorageClass::Real => {
            Source::Widened([integers, reals])
        }
        _ => Source::Mixed(held),
    }
}

impl Column {
    pub fn new(name: impl Into<String>, source: Source) -> Self {
        Self { name: name.into(), source, declared: None, bare: None, lacks: None }
    }

    /// Whether it has the values of this one of the table's columns.
    pub fn is_of(&self, id: ColumnId) -> bool {
        self.source.shreds().iter().any(|it| it.column == id)
    }

    /// Makes it give the values that `SELECT *` shows.
    pub fn show_bare(&mut self) {
        if let Some(bare) = self.bare.take() {
            self.source = bare;
        }
    }

    /// Its declaration, if it is retyped and operations get it as it was written.
    pub fn unconverted(&self) -> Option<DeclaredColumn> {
        self.declared.filter(|it| it.is_retyped && self.bare.is_none())
    }

    pub fn field(&self) -> Field {
        let is_known = matches!(self.source, Source::Envelope(it) if it != Envelope::Cause)
            || matches!(self.source, Source::Count(_));
        Field::new(&self.name, self.source.data_type(), !is_known)
    }
}

impl Source {
    pub fn shreds(&self) -> &[Shred] {
        match self {
            Self::Envelope(_) | Self::Count(_) => &[],
            Self::Typed(shred) => std::slice::from_ref(shred),
            Self::Widened(shreds) => shreds,
            Self::Mixed(shreds) | Self::Fitted { shreds, .. } => shreds,
            Self::Declared(reading) => &reading.shreds,
        }
    }

    /// What a scan must have of the envelope.
    pub fn envelope(&self) -> Option<Envelope> {
        match self {
            Self::Envelope(column) => Some(*column),
            Self::Mixed(_) | Self::Fitted { .. } | Self::Declared(_) => Some(Envelope::Residual),
            _ => None,
        }
    }

    fn data_type(&self) -> DataType {
        match self {
            Self::Envelope(Envelope::DbName | Envelope::Op | Envelope::Cause) => DataType::Utf8View,
            Self::Envelope(Envelope::Time) => Envelope::Time.field().data_type().clone(),
            Self::Envelope(_) | Self::Count(_) => DataType::Int64,
            Self::Typed(shred) => match shred.class {
                StorageClass::Integer => DataType::Int64,
                StorageClass::Real => DataType::Float64,
                StorageClass::Text => DataType::Utf8View,
                StorageClass::Blob => DataType::BinaryView,
            },
            Self::Widened(_) => DataType::Float64,
            Self::Mixed(_) => mixed::data_type(),
            Self::Fitted { to, .. } => to.data_type(),
            Self::Declared(reading) => reading.data_type(),
        }
    }

    fn read_computed(&self, values: &ArrayRef) -> Result<ArrayRef> {
        if let Self::Mixed(_) = self {
            return Ok(values.clone());
        }
        let shreds = self.shreds().iter().map(|it| (it.name(), mixed::of_class(values, it.class)));
        let column = self.read(&RecordBatch::try_from_iter(shreds)?)?;
        match column.null_count() == values.null_count() {
            true => Ok(column),
            false => internal_err!("a computed column has changed its type within one snapshot"),
        }
    }

    /// Makes the column from a batch of a lake scan.
    pub fn read(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        if let Self::Fitted { name, shreds, to } = self {
            return to.fit(name, &Self::Mixed(shreds.clone()).read(batch)?);
        }
        let column = self.shreds().first().map(|shred| computed::name_of(shred.column));
        if let Some(values) = column.and_then(|name| batch.column_by_name(&name))
            && !matches!(self, Self::Declared(_))
        {
            return self.read_computed(values);
        }
        let stored = |name: &str| stored(batch, name);
        Ok(match self {
            Self::Envelope(Envelope::Op) => {
                let names = StringViewArray::from(vec!["insert", "update", "delete"]);
                take(&names, stored(Envelope::Op.name())?, None)?
            }
            Self::Envelope(Envelope::Cause) => {
                let names = StringViewArray::from_iter_values(Cause::ALL.map(Cause::name));
                take(&names, stored(Envelope::Cause.name())?, None)?
            }
            Self::Envelope(column) => cast(stored(column.name())?, &self.data_type())?,
            Self::Declared(reading) => reading.read(batch, None)?,
            Self::Count(_) => stored(COUNT_COLUMN)?.clone(),
            Self::Typed(shred) => cast(stored(&shred.name())?, &self.data_type())?,
            Self::Widened([integers, reals]) => {
                let integers = cast(stored(&integers.name())?, &DataType::Float64)?;
                zip(&is_not_null(&integers)?, &integers, stored(&reals.name())?)?
            }
            Self::Mixed(shreds) | Self::Fitted { shreds, .. } => {
                let (written, mut mixed) = (Written::of(batch, shreds)?, MixedBuilder::default());
                written.values().into_iter().for_each(|value| mixed.push(value));
                mixed.finish()
            }
        })
    }
}
