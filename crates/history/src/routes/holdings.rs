//! Everything that has rows at one moment, as support should see it.

use super::json;
use super::trees::Tree;
use crate::{Shared, tables};
use tidewater_lake::Database;
use tidewater_model::schema::{Column, Object, ObjectKind, Schema, Table};
use tidewater_model::{Result, TableId};
use tidewater_schema::{COUNTERS, PutAside};

pub struct Holdings {
    pub state: Database,
    pub tables: Vec<Held>,
    pub objects: Vec<Object>,
}

#[derive(Clone, PartialEq)]
pub struct Held {
    pub table: Table,
    /// The columns that were dropped, and that older clients can still write.
    pub remnants: Vec<Column>,
    pub kind: Kind,
}

#[derive(Clone, PartialEq)]
pub enum Kind {
    Plain,
    /// Older clients can still write it.
    Dropped,
    /// It lists the rows of a full-text table that keeps no content. Of one that keeps no sizes
    /// either, only the index can show a change.
    Sizes,
    Tree(Box<Tree>),
}

impl Holdings {
    pub fn at(shared: &Shared, state: Database) -> Result<Self> {
        let release = shared.live_release(state.app, state.version)?;
        let (app, mut all, mut objects) = (release.app.as_ref(), Vec::new(), Vec::new());
        let schemas = tables::schemas(app, &state);
        for schema in schemas.iter() {
            let visible = schema.tables.iter().filter(|table| tables::is_visible(table));
            all.extend(visible.map(|table| Held::new(table.clone(), Kind::Plain)));
            all.extend(schema.objects.iter().filter_map(|object| Held::of_virtual(schema, object)));
            objects.extend(
                schema
                    .objects
                    .iter()
                    .filter(|it| it.name != COUNTERS && !PutAside::is_note(it))
                    .cloned(),
            );
        }
        for stored in tables::as_last_named(app, state.version)?.into_iter().filter(|it| !it.shadow)
        {
            match all.iter_mut().find(|held| held.table.id == stored.id) {
                Some(Held { table, remnants, .. }) => {
                    *remnants = json::stored_columns(&stored);
                    remnants.retain(|column| table.columns.iter().all(|it| it.id != column.id));
                }
                None => all.push(Held::new(stored, Kind::Dropped)),
            }
        }
        Ok(Self { state, tables: all, objects })
    }
}

impl Held {
    fn new(table: Table, kind: Kind) -> Self {
        Self { table, remnants: Vec::new(), kind }
    }

    /// For a virtual table that keeps its rows in no plain table.
    fn of_virtual(schema: &Schema, object: &Object) -> Option<Self> {
        let object = Some(object).filter(|it| it.kind == ObjectKind::VirtualTable)?;
        if let Some((tree, table)) = Tree::of(schema, object) {
            return Some(Self::new(table, Kind::Tree(tree.into())));
        }
        let part = |suffix| {
            schema.table_named(&format!("{}_{suffix}", object.name)).filter(|it| it.shadow)
        };
        let sizes = ["docsize", "data", "segdir"].into_iter().find_map(part)?;
        tables::is_contentless(&object.sql).then(|| Self::new(sizes.clone(), Kind::Sizes))
    }

    pub fn name(&self) -> String {
        match self.kind {
            Kind::Dropped => format!("{} (dropped)", self.table.name),
            _ => self.table.name.clone(),
        }
    }

    /// The lake's tables that hold its rows.
    pub fn sources(&self) -> Vec<TableId> {
        match &self.kind {
            Kind::Tree(tree) => tree.parts.iter().map(|part| part.id).collect(),
            _ => vec![self.table.id],
        }
    }

    /// Those whose values the lake has, and then the remnants.
    pub fn columns(&self) -> Vec<Column> {
        [json::stored_columns(&self.table), self.remnants.clone()].concat()
    }

    /// Whether two rows with one key are always stored in the same place.
    pub fn is_stored_by_key(&self) -> bool {
        self.table.without_rowid
            || json::is_keyed_by_rowid(&self.table)
            || matches!(self.kind, Kind::Tree(_))
    }
}

/// The places of a table's primary key among some columns.
pub fn key_places(table: &Table, columns: &[Column]) -> Vec<usize> {
    let place = |id| columns.iter().position(|column| column.id == id);
    table.primary_key.iter().copied().filter_map(place).collect()
}
