//! A table's Iceberg schema. Its field ids are those in the lake's files, so a rename needs no
//! rewrite. Iceberg has no mixed type, so a column with several classes is a column for each.

use crate::tables::{Kind, Source, columns_of};
use serde_json::{Value, json};
use std::collections::HashSet;
use tidewater_lake::App;
use tidewater_lake::layout::{Envelope, Shred};
use tidewater_model::StorageClass;
use tidewater_model::schema::{Generated, Table};

pub struct Field {
    id: i32,
    name: String,
    iceberg_type: &'static str,
}

pub fn fields(app: &App, table: &Table) -> Vec<Field> {
    // Readers take values from files, and a virtual column is in none.
    let mut table = table.clone();
    table.columns.retain(|column| column.generated != Some(Generated::Virtual));
    let columns = columns_of(app, &table, Kind::Live, |_| false);
    let mut taken: HashSet<_> = columns.iter().map(|it| it.name.to_ascii_lowercase()).collect();
    let mut fields = Vec::new();
    for column in columns {
        if let Source::Envelope(envelope) = column.source {
            let iceberg_type = match envelope {
                Envelope::DbName => "string",
                Envelope::Time => "timestamptz",
                Envelope::Writer => "int",
                _ => "long",
            };
            fields.push(Field { id: envelope.field_id(), name: column.name.clone(), iceberg_type });
        }
        for shred in column.source.shreds() {
            let mut name = column.name.clone();
            if column.source.shreds().len() > 1 {
                name = format!("{name}_{}", shred.class.name());
                while !taken.insert(name.to_ascii_lowercase()) {
                    name.push('_');
                }
            }
            fields.push(Field { id: shred.field_id(), name, iceberg_type: type_of(shred.class) });
        }
    }
    fields
}

/// Its id follows from its fields, so that every node gives a schema the same id, and a changed
/// schema another.
pub fn to_json(fields: &[Field]) -> Value {
    let field = |it: &Field| json!({"id": it.id, "name": it.name, "required": false, "type": it.iceberg_type});
    let fields: Value = fields.iter().map(field).collect();
    let id = crc32fast::hash(fields.to_string().as_bytes()) >> 1;
    json!({"type": "struct", "schema-id": id, "fields": fields})
}

/// The lake's columns behind the table's own fields.
pub fn shreds(fields: &[Field]) -> Vec<Shred> {
    fields.iter().filter_map(|field| Shred::from_field_id(field.id)).collect()
}

/// It counts dropped columns too, as long as they ever held a value.
pub fn last_field_id(app: &App, table: &Table, fields: &[Field]) -> i32 {
    let held = app.shreds.get(&table.id).into_iter().flatten().map(|shred| shred.field_id());
    held.chain(fields.iter().map(|field| field.id)).max().unwrap_or(0)
}

fn type_of(class: StorageClass) -> &'static str {
    match class {
        StorageClass::Integer => "long",
        StorageClass::Real => "double",
        StorageClass::Text => "string",
        StorageClass::Blob => "binary",
    }
}
