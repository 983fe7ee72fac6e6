//! Makes a column of its declared type from a scan's batch, and the refusal for each of its misfits.

use super::past::OtherUnit;
use super::{Declaration, convert};
use crate::cells::{Cells, text_of};
use crate::computed::add_missing;
use crate::tables::{Written, stored};
use datafusion::arrow::array::*;
use datafusion::arrow::compute::{is_not_null, kernels::zip::zip};
use datafusion::arrow::datatypes::{DataType, Int32Type, Int64Type};
use datafusion::common::Result;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_lake::Scan;
use tidewater_lake::layout::{Envelope, Shred};
use tidewater_model::updates::Since;
use tidewater_model::{Error, ValueRef, Version};
use tidewater_schema::sql::literal;

/// How much of a value a refusal quotes.
const QUOTED_CHARS: usize = 60;

const WAY_TO_READ: &str = "Or read each value as it was written with as_written";

/// Whether an error refuses a misfit. One from another node has nothing but its words to tell that by.
pub fn is_misfit(error: &Error) -> bool {
    error.message.contains(WAY_TO_READ)
}

/// One column of a scan. It has the typed values, with NULL for each misfit, unless it has a `naming`.
/// Then it has the words that refuse each misfit, and NULL for all other rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub declaration: Declaration,
    pub shreds: Vec<Shred>,
    pub naming: Option<Naming>,
    /// The rows of these writers are read in their own units.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    other_units: Option<Since<5, Vec<OtherUnit>>>,
}

/// How a refusal names a column and a row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Naming {
    pub table: String,
    pub column: String,
    pub declared_type: String,
    /// The primary key's columns, by their names.
    pub key: Vec<(String, Vec<Shred>)>,
    /// `_db`, and those of `_rowid` and `_lsn` that it takes to tell the row from others.
    pub envelope: Vec<Envelope>,
}

impl Reading {
    pub fn new(declaration: Declaration, shreds: Vec<Shred>, other_units: &[OtherUnit]) -> Self {
        let has_others = declaration.revision.is_some() && !other_units.is_empty();
        let other_units = has_others.then(|| super::revised(other_units.into()));
        Self { declaration, shreds, naming: None, other_units }
    }

    /// The twin that has this one's refusals.
    pub fn with_naming(self, naming: Naming) -> Self {
        Self { naming: Some(naming), ..self }
    }

    /// Has the scan read what it takes besides the column.
    pub fn widen(&self, scan: &mut Scan) {
        add_missing(&mut scan.envelope, self.other_units.iter().map(|_| Envelope::Writer));
        self.naming.iter().for_each(|it| it.widen(scan));
    }

    fn typed(&self, batch: &RecordBatch, values: &[ValueRef<'_>]) -> Result<ArrayRef> {
        let mut typed = convert(self.declaration, values.iter().copied());
        for other in self.other_units.iter().flat_map(|it| it.iter()) {
            let in_unit = |unit| {
                let then = Declaration { unit: Some(unit), ..self.declaration };
                convert(then.with_units(self.declaration.unit), values.iter().copied())
            };
            let mut then = in_unit(other.unit);
            if let Some(unit) = other.corrected_to {
                then = zip(&is_not_null(&then)?, &then, &in_unit(unit))?;
            }
            let writers = stored(batch, Envelope::Writer.name())?.as_primitive::<Int32Type>();
            let is_theirs = |writer: &i32| Some(other.writers.contains(&Version(*writer as u32)));
            let theirs: BooleanArray = writers.values().iter().map(is_theirs).collect();
            typed = zip(&theirs, &then, &typed)?;
        }
        Ok(typed)
    }

    pub fn data_type(&self) -> DataType {
        match self.naming {
            None => self.declaration.of.data_type(),
            Some(_) => DataType::Utf8View,
        }
    }

    /// `typed` is the column's typed values, if they have been made already.
    pub fn read(&self, batch: &RecordBatch, typed: Option<&ArrayRef>) -> Result<ArrayRef> {
        let written = Written::of(batch, &self.shreds)?;
        if let Some(typed) = typed.filter(|it| it.len() - it.null_count() == written.count()) {
            return Ok(new_null_array(&DataType::Utf8View, typed.len()));
        }
        let values = written.values();
        let typed = typed.cloned().map_or_else(|| self.typed(batch, &values), Ok)?;
        let Some(naming) = &self.naming else { return Ok(typed) };
        let key = naming.key.iter().map(|(_, shreds)| Written::of(batch, shreds));
        let key = key.collect::<Result<Vec<_>>>()?;
        let key = Vec::from_iter(key.iter().map(Written::values));
        let mut refusals = StringViewBuilder::with_capacity(values.len());
        for (row, value) in values.into_iter().enumerate() {
            if value == ValueRef::Null || typed.is_valid(row) {
                refusals.append_null();
                continue;
            }
            let place = naming.place_of(batch, &key, row)?;
            let Naming { table, column, declared_type, .. } = naming;
            refusals.append_value(format!(
                "the column {column} of {table} is {declared_type}, but {place} holds {}",
                self.declaration.misfit(value, column)
            ));
        }
        Ok(Arc::new(refusals.finish()))
    }
}

impl Naming {
    /// Has the scan read what it takes to name a row.
    fn widen(&self, scan: &mut Scan) {
        add_missing(&mut scan.envelope, self.envelope.iter().copied());
        add_missing(&mut scan.shreds, self.key.iter().flat_map(|it| &it.1).copied());
    }

    fn place_of(&self, batch: &RecordBatch, key: &[Vec<ValueRef>], row: usize) -> Result<String> {
        let of_key = self.key.iter().zip(key);
        let mut parts =
            Vec::from_iter(of_key.map(|((name, _), it)| format!("{name} = {}", quoted(it[row]))));
        for column in self.envelope.iter().filter(|it| **it != Envelope::DbName) {
            let number = stored(batch, column.name())?.as_primitive::<Int64Type>().value(row);
            parts.push(format!("{} = {number}", column.name()));
        }
        let database = stored(batch, Envelope::DbName.name())?.as_string_view().value(row);
        Ok(match parts.is_empty() {
            true => format!("a row in the database {database}"),
            false => format!("the row with {} in the database {database}", parts.join(" and ")),
        })
    }
}

impl Declaration {
    /// Quotes a value that doesn't fit, and says what can be done about it.
    pub fn misfit(self, value: ValueRef<'_>, column: &str) -> String {
        let is_count =
            self.of.is_time() && matches!(value, ValueRef::Integer(_) | ValueRef::Real(_));
        let remedy = match self.unit {
            None if is_count => {
                "whose unit is not known. Publish a migration with PRAGMA time_unit = \
                 'milliseconds', or 'seconds'. If a view has a UNION of tables whose times have \
                 several units, query those tables instead"
            }
            Some(_) if is_count && (self.is_in_doubt() || self.other_units().next().is_some()) => {
                "which seems to be in another unit than it should have. Mend the row"
            }
            _ => "which doesn't fit that type. Mend the row",
        };
        format!(
            "{}, {remedy}. {WAY_TO_READ}({column}), or leave such rows out with WHERE fits({column})",
            quoted(value)
        )
    }

    /// Whether each value of an array of any stored type fits.
    pub fn fitting(self, values: &Cells) -> (ArrayRef, BooleanArray) {
        let typed = convert(self, values.iter());
        let fits = |(row, value)| Some(value == ValueRef::Null || typed.is_valid(row));
        let fitting = values.iter().enumerate().map(fits).collect();
        (typed, fitting)
    }
}

/// As SQL spells it.
fn quoted(value: ValueRef<'_>) -> String {
    let spelled = match value {
        ValueRef::Text(bytes) if str::from_utf8(bytes).is_err() => text_of(ValueRef::Blob(bytes)),
        other => text_of(other),
    };
    let spelled = spelled.unwrap_or("NULL".into());
    let short: String = spelled.chars().take(QUOTED_CHARS).collect();
    let rest = if short.len() < spelled.len() { "…" } else { "" };
    match value {
        ValueRef::Text(_) | ValueRef::Blob(_) => literal(&(short.replace('\0', "\\0") + rest)),
        _ => short,
    }
}
