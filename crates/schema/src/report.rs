//! What each live version would see, and what could go wrong for it, once migrations are published.

use crate::App;
use crate::departures::{Departure, column_at, name_of};
use crate::names::Names;
use crate::plan::{KEEPS_IN_STEP, Plan};
use crate::sql::affinity::Affinity;
use crate::sql::definition::ClauseKind;
use crate::sql::quote;
use crate::storage::{Storage, StoredTable, StoredTrigger};
use crate::{retyping, seeing};
use serde::Serialize;
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, ObjectKind, Table};
use tidewater_model::{Result, Version};

/// The outlook for the clients of one version.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Outlook {
    pub version: Version,
    /// Whether its clients would be refused.
    pub retired: bool,
    /// Each of its tables, as `name(column, …)`.
    pub sees: Vec<String>,
    /// How that differs from the newest version.
    pub differences: Vec<String>,
    /// What may make a statement fail that used to work.
    pub risks: Vec<String>,
}

/// One outlook for each of the app's versions from `oldest` on.
pub fn outlooks(app: &App, oldest: Version) -> Result<Vec<Outlook>> {
    let Some(newest) = &app.version(app.newest()) else { return Ok(Vec::new()) };
    let storage = Plan::storage_of(newest)?;
    let outlook = |live: Arc<AppVersion>| {
        let mut outlook = Outlook { version: live.version, ..Outlook::default() };
        outlook.retired = live.version < newest.oldest_live;
        if !outlook.retired {
            outlook.compare(&live, &Plan::storage_of(&live)?, newest, &storage);
            outlook.risks.extend(abandoned_writes(app, [&live, newest])?);
        }
        if live.version == newest.version {
            outlook.risks.extend(unconverted(app, oldest, newest)?);
        }
        Ok(outlook)
    };
    app.between(oldest, app.newest()).map(outlook).collect()
}

/// The columns that releases after `oldest` retype, and whose stored values keep an earlier type.
fn unconverted(app: &App, oldest: Version, newest: &AppVersion) -> Result<BTreeSet<String>> {
    let mut risks = BTreeSet::new();
    for [before, after] in app.steps(oldest, newest.version) {
        let (had, plan) = (Plan::storage_of(&before)?, Plan::of(&after)?);
        let converts = after.oldest_live == after.version && plan.cluster_version >= KEEPS_IN_STEP;
        for place @ (id, column) in seeing::retyped_in(&plan.storage) {
            let [was, is] = [&had, &plan.storage].map(|it| it.affinity(id, column));
            let is_converted = converts && !plan.retypes.is_altered(place);
            let columns = column_at(&before.schema, place).zip(column_at(&newest.schema, place));
            let Some(((_, old), (table, new))) = columns.filter(|_| was != is && !is_converted)
            else {
                continue;
            };
            // A migration sees each value as SQLite would have stored it, which is as it was if that loses anything.
            let (name, other) = (
                quote(&new.name),
                match is {
                    Some(Affinity::Text) => "'integer', 'real'",
                    Some(Affinity::Real) => "'integer', 'text'",
                    Some(Affinity::Numeric) => "'real', 'text'",
                    _ => continue,
                },
            );
            risks.insert(format!(
                "{}.{} is now {}, but it will read the values that were written as {}. Once no client writes \
                 those, convert them in a migration: UPDATE {} SET {name} = {name} WHERE typeof({name}) IN ({other})",
                table.name, new.name, new.declared_type, old.declared_type, quote(&table.name)
            ));
        }
    }
    Ok(risks)
}

/// The tables and columns whose writes by a live version a later release has abandoned.
fn abandoned_writes(app: &App, [live, newest]: [&AppVersion; 2]) -> Result<BTreeSet<String>> {
    let mut abandoned = Vec::new();
    let departures = app.departures([live, newest])?;
    for version in
        app.between(live.version.next(), newest.version).filter(|_| !departures.is_empty())
    {
        abandoned.extend(Plan::abandoned_by(&version)?);
    }
    let risk = |it: &Departure| {
        let (from, heir) =
            (name_of(&live.schema, it.from, it.with_table)?, *it.heirs.keys().next()?);
        let to = name_of(&newest.schema, heir, heir.0 != it.from.0)?;
        Some(format!("its writes to {from} won't reach the copy in {to}"))
    };
    Ok(departures.iter().filter(|it| abandoned.contains(&it.from)).filter_map(risk).collect())
}

impl Outlook {
    fn compare(&mut self, live: &AppVersion, had: &Storage, newest: &AppVersion, has: &Storage) {
        let names = Names::of(&newest.schema);
        for old in &live.schema.tables {
            let (Some(was), Some(is)) = (had.table(old.id), has.table(old.id)) else { continue };
            let columns = crate::sql::commas(old.columns.iter().map(|column| &column.name));
            self.sees.push(format!("{}({columns})", old.name));
            let Some(new) = newest.schema.table(old.id) else {
                self.differences.push(format!("{} is dropped, and is kept for it", old.name));
                continue;
            };
            if new.name != old.name {
                self.differences.push(format!("{} is now called {}", old.name, new.name));
            }
            self.compare_columns(old, new, is);
            self.compare_constraints(old, was, is, &names);
            let indexes = has.indexes.iter().filter(|index| index.table == old.id && index.unique);
            for index in indexes.filter(|index| !had.indexes.contains(index)) {
                self.risks
                    .push(format!("{} must satisfy the unique index {}", old.name, index.name));
            }
            let is_gone = |it: &&StoredTrigger| has.triggers.iter().all(|new| new.name != it.name);
            let keeps_columns =
                old.columns.iter().all(|it| new.columns.iter().any(|new| new.id == it.id));
            // It may go on firing those that are dropped with a column.
            for gone in
                had.triggers.iter().filter(|it| it.table == old.id && keeps_columns).filter(is_gone)
            {
                self.differences
                    .push(format!("the trigger {} on {} is dropped", gone.name, old.name));
            }
            let triggers = has.triggers.iter().filter(|trigger| trigger.table == old.id);
            for new in triggers.filter(|new| had.triggers.iter().all(|old| old.name != new.name)) {
                self.differences.push(format!("its writes to {} fire {}", old.name, new.name));
            }
        }
        let views =
            live.schema.objects.iter().filter(|object| {
                matches!(object.kind, ObjectKind::View | ObjectKind::VirtualTable)
            });
        self.sees.extend(views.map(|view| view.name.clone()));
        if newest.locked && !live.locked {
            self.risks
                .push("the app is locked: its DDL and values of the wrong type are refused".into());
        }
    }

    fn compare_columns(&mut self, old: &Table, new: &Table, stored: &StoredTable) {
        for column in &old.columns {
            let name = format!("{}.{}", old.name, column.name);
            let Some(now) = new.columns.iter().find(|now| now.id == column.id) else {
                self.differences.push(format!("{name} is dropped, so newer clients don't fill it"));
                continue;
            };
            if now.name != column.name {
                self.differences.push(format!("{name} is now called {}", now.name));
            }
            let is_retyped = stored.column(column.id).is_some_and(|column| column.retyped);
            if is_retyped && !now.declared_type.eq_ignore_ascii_case(&column.declared_type) {
                let (was, is) = (&column.declared_type, &now.declared_type);
                self.risks.push(format!(
                    "{name} is now {is}, so it will read {is} values beside {was} ones"
                ));
            }
        }
        for column in new.columns.iter().filter(|new| old.columns.iter().all(|c| c.id != new.id)) {
            self.differences.push(format!("{}.{} is hidden from it", old.name, column.name));
        }
    }

    fn compare_constraints(
        &mut self,
        old: &Table,
        was: &StoredTable,
        is: &StoredTable,
        names: &Names,
    ) {
        use ClauseKind::{Check, ForeignKey, NotNull, PrimaryKey, Unique};
        for (beside, clause) in is.clauses().filter(|rule| was.clauses().all(|had| had != *rule)) {
            let column = beside.map(|id| old.columns.iter().find(|column| column.id == id));
            let subject = match column {
                Some(Some(column)) => format!("{}.{}", old.name, column.name),
                Some(None) => continue,
                None => old.name.clone(),
            };
            if matches!(clause.kind, Check | ForeignKey | NotNull | PrimaryKey | Unique) {
                let rule = names.render(retyping::unstamped(&clause.template));
                self.risks.push(format!("{subject} must satisfy {rule}"));
            }
        }
    }
}
