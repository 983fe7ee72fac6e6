//! Which of an app's columns have a declared type, at one version.

use super::past::{OtherUnit, Past};
use super::views::{Verdict, by_arms, by_one_arm};
use super::{Declaration, DeclaredType, Rules};
use crate::computed::{AppView, arms_of_view};
use std::collections::BTreeMap;
use tidewater_lake::App;
use tidewater_model::schema::AppVersion;
use tidewater_model::{ColumnId, Result, TableId};
use tidewater_schema::{retyped_columns_in, time_units};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DeclaredColumn {
    pub declaration: Declaration,
    /// Whether its values were written for other types too, as after a release that changed what SQLite
    /// converts them to. A result then shows them as they were written.
    pub is_retyped: bool,
}

pub(super) type Columns = BTreeMap<(TableId, ColumnId), DeclaredColumn>;

#[derive(Debug, Default)]
pub struct Declarations {
    pub rules: Rules,
    columns: Columns,
    /// The columns that operations get as they were written, with the types that they lack.
    lacking: Columns,
    other_units: BTreeMap<(TableId, ColumnId), Vec<OtherUnit>>,
}

impl Declarations {
    /// Under [`Rules::Values`] there are none, as by default.
    pub fn of(rules: Rules, app: &App, past: &Past, views: &[AppView]) -> Result<Self> {
        // What a staged retype writes is in the lake already.
        let first = as_stated(&app.version, app.staged.as_ref().unwrap_or(&app.version))?;
        let (mut revised, mut other_units) =
            (as_stated(&app.version, &app.version)?, BTreeMap::new());
        for (id, column) in &mut revised {
            let others = past.other_units(*id, column.declaration.unit);
            column.declaration =
                column.declaration.revised().with_units(others.iter().map(|it| it.unit));
            column.is_retyped &= past.released_a_retype(*id);
            other_units.extend((!others.is_empty()).then_some((*id, others)));
        }
        add_json(&app.version, &mut revised);
        let [mut first, mut revised, mut doubtful] = [first, revised, Columns::new()];
        let schema = &app.version.schema;
        for view in views.iter().filter_map(|view| view.table.as_ref().ok()) {
            let (firsts, arms) =
                (by_one_arm(&first, schema, view), arms_of_view(schema, &view.name));
            for (place, (column, one_arm)) in view.columns.iter().zip(firsts).enumerate() {
                let id = (view.id, column.id);
                let arms = arms.as_ref().and_then(|it| it.get(place)).cloned().unwrap_or_default();
                first.extend(one_arm.map(|it| (id, it)));
                match by_arms(&revised, &arms, one_arm) {
                    Verdict::Typed(typed) => revised.insert(id, typed),
                    Verdict::Doubtful(typed) => {
                        doubtful.insert(id, DeclaredColumn { is_retyped: false, ..typed })
                    }
                    Verdict::Untyped => None,
                };
            }
        }
        if rules == Rules::Revised {
            return Ok(Self { rules, columns: revised, lacking: doubtful, other_units });
        }
        let mut lacking = doubtful;
        for (id, column) in revised {
            match first.get(&id) {
                Some(retyped) if retyped.is_retyped => lacking.insert(id, *retyped),
                Some(_) => None,
                // Its times are then kept from sorts and groups, as those of a retyped column are.
                None => lacking.insert(
                    id,
                    DeclaredColumn {
                        is_retyped: column.is_retyped || column.declaration.of.is_time(),
                        ..column
                    },
                ),
            };
        }
        Ok(Self { rules, columns: first, lacking, other_units })
    }

    pub fn get(&self, table: TableId, column: ColumnId) -> Option<DeclaredColumn> {
        self.columns.get(&(table, column)).copied()
    }

    /// Whether a result shows any column otherwise than operations get it.
    pub fn has_bare_columns(&self) -> bool {
        self.rules == Rules::Revised && self.columns.values().any(|it| it.is_retyped)
    }

    pub fn lacked_by(&self, table: TableId, column: ColumnId) -> Option<DeclaredColumn> {
        self.lacking.get(&(table, column)).copied()
    }

    /// The versions that have stated another unit for a column than the released one does.
    pub fn other_units(&self, table: TableId, column: ColumnId) -> &[OtherUnit] {
        self.other_units.get(&(table, column)).map_or(&[], Vec::as_slice)
    }
}

/// The tables' columns, as `version` declares them. They are retyped if the storage of `stored` says so.
fn as_stated(version: &AppVersion, stored: &AppVersion) -> Result<Columns> {
    let (units, retyped) = (time_units(version)?, retyped_columns_in(stored)?);
    let mut all = BTreeMap::new();
    for table in &version.schema.tables {
        for column in &table.columns {
            let id = (table.id, column.id);
            let declared = DeclaredType::of(&column.declared_type);
            let (of, unit) = match (declared, units.of_columns.get(&id).copied()) {
                (Some(of), own) if of.is_time() => (of, own.or(units.of_app)),
                // Drizzle declares its times as integers.
                (_, unit @ Some(_)) if declared != Some(DeclaredType::Text) => {
                    (DeclaredType::Timestamp, unit)
                }
                (Some(of), _) => (of, None),
                (None, _) => continue,
            };
            let declaration = Declaration { unit, ..of.into() };
            all.insert(id, DeclaredColumn { declaration, is_retyped: retyped.contains(&id) });
        }
    }
    Ok(all)
}

/// SQLite stores the JSON `12` as a number, so such a column is JSON's text however it was written.
fn add_json(version: &AppVersion, all: &mut Columns) {
    for table in &version.schema.tables {
        for column in &table.columns {
            if ["JSON", "JSONB"].iter().any(|it| it.eq_ignore_ascii_case(&column.declared_type)) {
                let json = DeclaredColumn { declaration: Declaration::json(), is_retyped: false };
                all.entry((table.id, column.id)).or_insert(json);
            }
        }
    }
}
