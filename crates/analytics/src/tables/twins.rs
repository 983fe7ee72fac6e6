//! The hidden columns that a scan may have beside a table's own.

use super::{Column, Kind, Source, held_shreds};
use crate::declared::{Naming, Reading, Twin, finalized};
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

/// It has the refusal for each value that doesn't fit the column's declared type.
pub fn misfit_twin(app: &App, table: &Table, kind: Kind, column: &Column) -> Option<Column> {
    let declared = column.declared?;
    let twin = match column.source {
        Source::Declared(_) => Twin::OfTyped,
        _ if declared.is_retyped => Twin::OfRetyped,
        _ => return None,
    };
    let shreds = column.source.shreds().to_vec();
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
        declared_type: with_id(shreds.first()?.column)?.declared_type.clone(),
        key,
        envelope: envelope.into_iter().filter(|it| it.1).map(|it| it.0).collect(),
    };
    let reading = Reading { declaration: declared.declaration, shreds, naming: Some(naming) };
    Some(Column::new(twin.name_for(&column.name), Source::Declared(finalized(reading))))
}
