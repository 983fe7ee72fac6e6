//! Which of an app's columns have a declared type, at one version.

use super::{Declaration, DeclaredType};
use crate::computed::{AppView, origins_in_view, tables_of_view};
use std::collections::{BTreeMap, HashSet};
use tidewater_lake::App;
use tidewater_model::schema::Table;
use tidewater_model::{ColumnId, Result, TableId};
use tidewater_schema::{retyped_columns_in, time_units};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DeclaredColumn {
    pub declaration: Declaration,
    /// Whether a release has changed what SQLite converts its values to.
    pub is_retyped: bool,
}

/// The default is for a snapshot from before declared types, and has none.
#[derive(Debug, Default)]
pub struct Declarations(Option<BTreeMap<(TableId, ColumnId), DeclaredColumn>>);

impl Declarations {
    pub fn of(app: &App, views: &[AppView]) -> Result<Self> {
        let (schema, units) = (&app.version.schema, time_units(&app.version)?);
        // What a staged retype writes is in the lake already.
        let retyped = retyped_columns_in(app.staged.as_ref().unwrap_or(&app.version))?;
        let mut all = BTreeMap::new();
        for table in &schema.tables {
            for column in &table.columns {
                let id = (table.id, column.id);
                let declared = DeclaredType::of(&column.declared_type);
                let declaration = match (declared, units.of_columns.get(&id).copied()) {
                    (Some(of), own) if of.is_time() => {
                        Declaration { of, unit: own.or(units.of_app) }
                    }
                    // Drizzle declares its times as integers.
                    (_, unit @ Some(_)) if declared != Some(DeclaredType::Text) => {
                        Declaration { of: DeclaredType::Timestamp, unit }
                    }
                    (Some(of), _) => of.into(),
                    (None, _) => continue,
                };
                all.insert(id, DeclaredColumn { declaration, is_retyped: retyped.contains(&id) });
            }
        }
        for view in views.iter().filter_map(|view| view.table.as_ref().ok()) {
            let (origins, tables) =
                (origins_in_view(schema, &view.name), tables_of_view(schema, &view.name));
            for (place, column) in view.columns.iter().enumerate() {
                let found = match origins.as_ref().and_then(|it| it.get(place)) {
                    Some(origin) => origin.and_then(|it| all.get(&it).copied()),
                    None => of_compounds_column(&all, &tables, &column.declared_type),
                };
                all.extend(found.map(|it| ((view.id, column.id), it)));
            }
        }
        Ok(Self(Some(all)))
    }

    /// Whether the snapshot has declared types at all.
    pub fn apply(&self) -> bool {
        self.0.is_some()
    }

    pub fn get(&self, table: TableId, column: ColumnId) -> Option<DeclaredColumn> {
        self.0.as_ref()?.get(&(table, column)).copied()
    }
}

/// SQLite gives a compound's column the declaration of one arm. Other arms may rightly give other
/// storage classes, so only a type that isn't one of those counts. A time has a unit only if all the
/// times in the view's tables agree on it.
fn of_compounds_column(
    known: &BTreeMap<(TableId, ColumnId), DeclaredColumn>,
    tables: &[&Table],
    declared: &str,
) -> Option<DeclaredColumn> {
    let of = DeclaredType::of(declared).filter(|it| it.own_class().is_none())?;
    let ids = tables.iter().flat_map(|table| table.columns.iter().map(|it| (table.id, it.id)));
    let is_alike = |it: DeclaredType| it == of || (it.is_time() && of.is_time());
    let alike = Vec::from_iter(
        ids.filter_map(|id| known.get(&id)).filter(|it| is_alike(it.declaration.of)),
    );
    let units = HashSet::<_>::from_iter(alike.iter().map(|it| it.declaration.unit));
    let unit = units.iter().next().copied().flatten().filter(|_| units.len() == 1);
    let is_retyped = alike.iter().any(|it| it.is_retyped);
    Some(DeclaredColumn { declaration: Declaration { of, unit }, is_retyped })
}
