//! What an app's other versions have said about its columns.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tidewater_lake::{App, Lake};
use tidewater_model::schema::AppVersion;
use tidewater_model::{ColumnId, Result, TableId, Version};
use tidewater_schema::sql::Tokens;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::TableDefinition;
use tidewater_schema::{TimeUnit, retyped_columns_in, time_units};

/// Some versions whose writers counted a column's times in another unit than the released one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OtherUnit {
    pub writers: RangeInclusive<Version>,
    pub unit: TimeUnit,
    /// The next unit, if its release left the column's rows alone. This one may then have been a mistake.
    pub corrected_to: Option<TimeUnit>,
}

/// It has every version up to the staged one, or none if they could change nothing.
#[derive(Default)]
pub struct Past {
    versions: Vec<Stated>,
    has_withdrawals: bool,
}

struct Stated {
    version: Arc<AppVersion>,
    unit_of_app: Option<TimeUnit>,
    units_of_columns: BTreeMap<(TableId, ColumnId), TimeUnit>,
    was_released: bool,
}

impl Stated {
    fn unit_of(&self, id: (TableId, ColumnId)) -> Option<TimeUnit> {
        let table = self.version.schema.table(id.0);
        let column = table.and_then(|it| it.columns.iter().find(|it| it.id == id.1));
        let declared = column.and_then(|it| super::DeclaredType::of(&it.declared_type));
        let of_app = self.unit_of_app.filter(|_| declared.is_some_and(|it| it.is_time()));
        self.units_of_columns.get(&id).copied().or(of_app)
    }
}

impl Past {
    pub async fn of(lake: &Lake, app: &App) -> Result<Self> {
        let now = &app.version;
        let has_withdrawals =
            !app.never_released.is_empty() && !retyped_columns_in(now)?.is_empty();
        if !has_withdrawals && time_units(now)? == Default::default() {
            return Ok(Self::default());
        }
        let mut all = Vec::new();
        for number in 1..now.version.0 {
            all.push(lake.version(now.app, Version(number)).await?);
        }
        let stated = |version: Arc<AppVersion>| {
            let was_released =
                version.version <= now.version && !app.never_released.contains(&version.version);
            let units = time_units(&version)?;
            Ok(Stated {
                unit_of_app: units.of_app,
                units_of_columns: units.of_columns,
                version,
                was_released,
            })
        };
        let all = all.into_iter().chain([now.clone()]).chain(app.staged.clone());
        Ok(Self { versions: all.map(stated).collect::<Result<_>>()?, has_withdrawals })
    }

    /// For a column that is stored as a retyped one, as it also is after a staged retype was withdrawn.
    pub fn released_a_retype(&self, (table, column): (TableId, ColumnId)) -> bool {
        let affinity = |stated: &Stated| {
            let table = stated.version.schema.table(table)?;
            let declared = &table.columns.iter().find(|it| it.id == column)?.declared_type;
            Some(Affinity::of(declared, TableDefinition::new(&Tokens::new(&table.sql)).strict))
        };
        let mut released = self.versions.iter().filter(|it| it.was_released).filter_map(affinity);
        !self.has_withdrawals || released.next().is_some_and(|first| released.any(|it| it != first))
    }

    /// `unit` is the released version's. A version that stated none goes by the next that did.
    pub fn other_units(&self, id: (TableId, ColumnId), unit: Option<TimeUnit>) -> Vec<OtherUnit> {
        let (mut all, mut first) = (Vec::<OtherUnit>::new(), Version(1));
        for (place, stated) in self.versions.iter().enumerate().filter(|_| unit.is_some()) {
            let Some(then) = stated.unit_of(id) else { continue };
            let last = stated.version.version;
            let mut writers = if stated.was_released { first..=last } else { last..=last };
            if stated.was_released {
                first = last.next();
            }
            if Some(then) == unit {
                continue;
            }
            let goes_on =
                |it: &mut OtherUnit| it.unit == then && it.writers.end().next() == *writers.start();
            if let Some(before) = all.pop_if(goes_on) {
                writers = *before.writers.start()..=last;
            }
            let next = self.versions.get(place + 1).filter(|it| !may_convert(&it.version, id));
            let corrected_to = next.and_then(|it| it.unit_of(id));
            all.push(OtherUnit { writers, unit: then, corrected_to });
        }
        all
    }
}

/// Whether a release has a statement that writes rows and names the column.
fn may_convert(version: &AppVersion, (table, column): (TableId, ColumnId)) -> bool {
    let mut columns = version.schema.table(table).into_iter().flat_map(|it| &it.columns);
    let (tokens, name) = (Tokens::new(&version.sql), columns.find(|it| it.id == column));
    tokens.statements().into_iter().any(|mut statement| {
        tokens.is_any(statement.start, &["UPDATE", "INSERT", "REPLACE", "WITH"])
            && statement.any(|at| name.is_some_and(|it| tokens.names(at, &it.name)))
    })
}
