//! The hidden columns that a scan may have beside a table's own.

use super::{Column, Kind, Source, held_shreds};
use crate::declared::{Naming, Reading, Twin, bare_name, finalized};
use crate::mixed;
use tidewater_lake::App;
use tidewater_lake::layout::Envelope;
use tidewater_model::schema::Table;

/// It has each value as it was written, for a column that gives them otherwise.
pub fn written_twin(column: &Column) -> Option<Column> {
    matches!(column.source, Source::Widened(_) | Source::Declared(_)).then(|| {
        Column::new(mixed::twin_name(&column.name), Source::Mixed(column.source.shreds().into()))
    })
}

/// It has the values that a result shows for a retyped column, if those are not the column's own.
pub fn bare_twin(column: &Column) -> Option<Column> {
    let bare = column.bare.clone().filter(|it| *it != column.source)?;
    Some(Column::new(bare_name(&column.name), bare))
}

/// It has the refusal for each value that doesn't fit the column's declared type.
pub fn misfit_twin(app: &App, table: &Table, kind: Kind, column: &Column) -> Option<Column> {
    let (twin, reading) = match &column.source {
        Source::Declared(reading) => {
            (Twin::OfTyped, column.declared.map(|_| Reading::clone(reading))?)
        }
        other => {
            let declaration = column.unconverted()?.declaration;
            (Twin::OfRetyped, Reading::new(declaration, other.shreds().into(), &[]))
        }
    };
    let with_id = |id| table.columns.iter().find(|it| it.id == id);
    let key = table.primary_key.iter().filter_map(|id| with_id(*id));
    let key = Vec::from_iter(key.map(|it| (it.name.clone(), held_shreds(app, table, it.id))));
    let envelope = [
        (Envelope::DbName, true),
        (Envelope::Rowid, key.is_empty() && !table.without_rowid),
        (Envelope::Lsn, kind == Kind::History),
    ];
    let naming = Naming {
        table: table.name.clone(),
        column: column.name.clone(),
        declared_type: with_id(reading.shreds.first()?.column)?.declared_type.clone(),
        key,
        envelope: envelope.into_iter().filter(|it| it.1).map(|it| it.0).collect(),
    };
    let reading = reading.with_naming(naming);
    Some(Column::new(twin.name_for(&column.name), Source::Declared(finalized(reading))))
}
