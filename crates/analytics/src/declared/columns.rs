//! Which of an app's columns have a declared type, at one version.

use super::{Declaration, DeclaredType};
use crate::computed::{AppView, sources_of_view};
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
            let (tables, is_compound) = sources_of_view(schema, &view.name);
            for column in &view.columns {
                let found = of_views_column(&all, &tables, is_compound, &column.declared_type);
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

/// SQLite gives a view's column the declaration of the column that it repeats, but doesn't say which
/// one that is. So it has a unit only if all the columns that it could repeat agree on that.
fn of_views_column(
    known: &BTreeMap<(TableId, ColumnId), DeclaredColumn>,
    tables: &[&Table],
    is_compound: bool,
    declared: &str,
) -> Option<DeclaredColumn> {
    // A compound's other arms may rightly give other classes than its declaration's.
    let of = DeclaredType::of(declared).filter(|it| !is_compound || it.own_class().is_none())?;
    let columns =
        tables.iter().flat_map(|table| table.columns.iter().map(move |it| (table.id, it)));
    let alike = columns.filter(|(_, it)| {
        let own = DeclaredType::of(&it.declared_type);
        own == Some(of) || (is_compound && of.is_time() && own.is_some_and(DeclaredType::is_time))
    });
    let alike = Vec::from_iter(alike.filter_map(|(table, it)| known.get(&(table, it.id))));
    let units = HashSet::<_>::from_iter(alike.iter().map(|it| it.declaration.unit));
    let unit = units.iter().next().copied().flatten().filter(|_| units.len() == 1 && of.is_time());
    let is_retyped = alike.iter().any(|it| it.is_retyped);
    Some(DeclaredColumn { declaration: Declaration { of, unit }, is_retyped })
}
