//! A table's Iceberg schema. Its field ids are those in the files, so a rename needs no rewrite.
//!
//! A column has its declared type. Iceberg has no mixed type, so a column that has no declared type
//! and has held several classes is a column for each. So is a retyped column, which must give each value
//! as it was written, and it has a column of its new type too.

use super::typed::{Typed, beside_id};
use crate::declared::DeclaredType;
use crate::sql::AppAt;
use crate::tables::{Column, Kind, Source, columns_of};
use serde_json::{Value, json};
use std::collections::{BTreeSet, HashSet};
use tidewater_lake::App;
use tidewater_lake::layout::{Envelope, Shred};
use tidewater_model::schema::{Generated, Table};

pub struct Field {
    id: i32,
    name: String,
    iceberg_type: String,
}

/// A table's columns, each with how it is computed if the lake's files don't have it as it is shown.
pub struct Shape(Vec<(Column, Option<Typed>)>);

impl Shape {
    pub fn of(app: &AppAt, table: &Table) -> Self {
        // Readers take values from files, and a virtual column is in none.
        let mut table = table.clone();
        table.columns.retain(|column| column.generated != Some(Generated::Virtual));
        let with_typed = |mut column: Column| {
            column.show_bare();
            let typed = column.declared.map(|it| Typed::new(it, column.source.shreds()));
            let is_stored =
                |it: &Typed| it.own_shred().map(Source::Typed).as_ref() == Some(&column.source);
            let typed = typed.filter(|it| !is_stored(it));
            (column, typed)
        };
        Self(columns_of(app, &table, Kind::Live, |_| false).into_iter().map(with_typed).collect())
    }

    /// The lake's columns that are shown as they are.
    pub fn shreds(&self) -> Vec<Shred> {
        let plain = self.0.iter().filter(|it| is_shown_as_stored(&it.1));
        plain.flat_map(|it| it.0.source.shreds()).copied().collect()
    }

    pub fn typed(&self) -> Vec<Typed> {
        self.0.iter().filter_map(|it| it.1.clone()).collect()
    }

    /// `with_strays` has the column and the class of each live value that doesn't fit. Such a column is
    /// NULL there, so it loses its name, and a reader that asks for it gets an error instead of a wrong sum.
    pub fn fields(&self, with_strays: &BTreeSet<Shred>) -> Vec<Field> {
        let mut taken: HashSet<_> =
            self.0.iter().map(|it| it.0.name.to_ascii_lowercase()).collect();
        let mut free = |mut name: String| {
            while !taken.insert(name.to_ascii_lowercase()) {
                name.push('_');
            }
            name
        };
        let mut fields = Vec::new();
        let mut add = |id, name, iceberg_type| fields.push(Field { id, name, iceberg_type });
        for (Column { name, source, .. }, typed) in &self.0 {
            let of_class = |it: &Shred| format!("{name}_{}", it.class.name());
            let type_of = |it: &Shred| declared_type(DeclaredType::holding(it.class));
            match (source, source.shreds(), typed) {
                (Source::Envelope(it), ..) => {
                    add(it.field_id(), name.clone(), envelope_type(*it).into())
                }
                (_, [only], None) => add(only.field_id(), name.clone(), type_of(only)),
                (_, shreds, _) if is_shown_as_stored(typed) => {
                    shreds.iter().for_each(|it| add(it.field_id(), free(of_class(it)), type_of(it)))
                }
                _ => {}
            }
            let Some(typed) = typed else { continue };
            let has_strays = with_strays.iter().any(|it| it.column == typed.column);
            let own = if has_strays { free(format!("{name}_fitting")) } else { name.clone() };
            add(typed.id(), own, declared_type(typed.declaration.of));
            for beside in typed.besides() {
                if typed.has_held_strays_in(beside) || with_strays.contains(&beside) {
                    add(beside_id(beside), free(of_class(&beside)), type_of(&beside));
                }
            }
        }
        fields
    }
}

fn is_shown_as_stored(typed: &Option<Typed>) -> bool {
    typed.as_ref().is_none_or(|it| it.is_retyped)
}

/// Its id follows from its fields, so that every node gives a schema the same id, and a changed
/// schema another.
pub fn to_json(fields: &[Field]) -> Value {
    let field = |it: &Field| json!({"id": it.id, "name": it.name, "required": false, "type": it.iceberg_type});
    let fields: Value = fields.iter().map(field).collect();
    let id = crc32fast::hash(fields.to_string().as_bytes()) >> 1;
    json!({"type": "struct", "schema-id": id, "fields": fields})
}

/// It counts dropped columns too, as long as they ever held a value.
pub fn last_field_id(app: &App, table: &Table, fields: &[Field]) -> i32 {
    let held = app.shreds.get(&table.id).into_iter().flatten().map(|shred| shred.field_id());
    held.chain(fields.iter().map(|field| field.id)).max().unwrap_or(0)
}

fn envelope_type(column: Envelope) -> &'static str {
    match column {
        Envelope::DbName => "string",
        Envelope::Time => "timestamptz",
        Envelope::Writer => "int",
        _ => "long",
    }
}

fn declared_type(of: DeclaredType) -> String {
    match of {
        DeclaredType::Boolean => "boolean".into(),
        DeclaredType::Date => "date".into(),
        DeclaredType::Timestamp => "timestamp".into(),
        DeclaredType::Timestamptz => "timestamptz".into(),
        DeclaredType::Numeric { precision, scale } => format!("decimal({precision}, {scale})"),
        DeclaredType::Bigint => "long".into(),
        DeclaredType::Double | DeclaredType::FreeNumeric => "double".into(),
        DeclaredType::Text => "string".into(),
        DeclaredType::Bytea => "binary".into(),
    }
}
