//! Compares what the triggers make of a sample with what the migration made of it.
//!
//! A NULL on either side proves nothing, since a migration may fill or leave out rows that no client writes.

use super::{Database, Migrated, Trial, Values};
use crate::departures::{Place, column_at, has};
use crate::names::Names;
use crate::plan::Plan;
use crate::publish::trial_rows::Row;
use crate::sql::definition::ClauseKind;
use crate::sql::{commas, mentions, quote};
use crate::storage::StoredTable;
use tidewater_model::schema::AppVersion;

/// A write after which an original and its copy disagree.
pub struct Disagreement {
    pub by_newest: bool,
    pub sql: String,
    pub heir: Place,
    /// What the copy has then, and what the migration makes of the original.
    pub values: [String; 2],
}

impl<'a> Trial<'a> {
    /// The first such write on a database `at` some version.
    pub fn disagreement(&self, at: &'a AppVersion) -> Option<Disagreement> {
        let mut empty = self.start()?.upgraded(at.version)?;
        self.groups.iter().find_map(|group| {
            let migrated =
                group.iter().filter_map(|row| self.migrated(row, at.version, self.heirs));
            let mut all = Vec::from_iter(migrated);
            // Otherwise the migration takes nothing from the original.
            all.iter().any(|it| it.copy != all[0].copy).then_some(())?;
            empty.speak(self.client)?;
            self.disagrees_forward(&all, &empty).or_else(|| self.disagrees_back(&mut all, at))
        })
    }

    fn disagrees_forward(&self, all: &[Migrated], empty: &Database) -> Option<Disagreement> {
        all.iter().find_map(|it| {
            let other = all.iter().find(|other| other.copy != it.copy)?;
            // A write that no trigger passes on is another fault.
            let inserted = empty.after(&other.row.insert(self.table), self.heirs);
            let tried = |database: &Database, sql: String, missed: Option<&Values>| {
                let has = database.after(&sql, self.heirs).filter(|it| Some(it) != missed)?;
                self.compared([&has, &it.copy], sql, false)
            };
            tried(empty, it.row.insert(self.table), inserted.as_ref()).or_else(|| {
                let found = tried(&other.database, self.update_to(it.row), Some(&other.copy))?;
                (self.original_after(other.row, &found.sql)? == it.database.read(&[self.from()])?)
                    .then_some(found)
            })
        })
    }

    /// What an update of a row leaves in the original at the client's version. The app's own triggers may tidy
    /// a value on insert and not on update, or the reverse, and the two copies then rightly differ.
    fn original_after(&self, row: &Row, update: &str) -> Option<Values> {
        let database = self.start()?;
        database.run(&row.insert(self.table))?;
        database.after(update, &[self.from()])
    }

    /// Whether the original has a format that the samples may lack, so that they need not survive a round trip.
    fn may_lack_format(&self) -> bool {
        let names = Names::of(&self.client.schema);
        let is_checked = |table: &StoredTable| {
            let mut checks = table.clauses().filter(|it| it.1.kind == ClauseKind::Check);
            checks.any(|it| mentions(&names.render(&it.1.template), &self.column.name))
        };
        self.ignores_checks
            && Plan::storage_of(self.client)
                .is_ok_and(|it| it.table(self.table.id).is_some_and(is_checked))
    }

    /// The newest client writes a copy that the migration has made. The original must then migrate to that.
    fn disagrees_back(&self, all: &mut [Migrated<'a>], at: &'a AppVersion) -> Option<Disagreement> {
        let heirs = self.heirs.iter().map(|it| column_at(&at.schema, *it));
        let heirs = heirs.collect::<Option<Vec<_>>>()?;
        let table = heirs[0].0;
        (heirs.iter().all(|it| it.0.id == table.id)
            && has(&at.schema, self.heirs[0])
            && !self.may_lack_format())
        .then_some(())?;
        all.iter_mut().try_for_each(|it| it.database.speak(at))?;
        let columns =
            self.table.columns.iter().filter(|it| {
                it.generated.is_none() && !self.heirs.contains(&(self.table.id, it.id))
            });
        let places = Vec::from_iter(columns.clone().map(|it| (self.table.id, it.id)));
        let is_one_row = |values: &Values| values.iter().all(|it| it.len() == 1);
        all.iter().filter(|it| is_one_row(&it.copy)).find_map(|it| {
            let other =
                all.iter().find(|other| other.copy != it.copy && is_one_row(&other.copy))?;
            let set = heirs.iter().zip(&it.copy);
            let set = commas(
                set.map(|((_, column), value)| format!("{} = {}", quote(&column.name), value[0])),
            );
            let sql = format!("UPDATE {} SET {set}", quote(&table.name));
            let original = other.database.after(&sql, &places).filter(is_one_row)?;
            let row = Row::from_iter(columns.clone().zip(original.concat()));
            // A write that doesn't come back at all is another fault.
            (row != *it.row && other.database.read(&places)? != original).then_some(())?;
            let again = self.migrated(&row, at.version, self.heirs)?;
            self.compared([&it.copy, &again.copy], sql, true)
        })
    }

    fn compared(
        &self,
        [has, wanted]: [&Values; 2],
        sql: String,
        by_newest: bool,
    ) -> Option<Disagreement> {
        let mut columns = self.heirs.iter().zip(has.iter().zip(wanted));
        let (heir, values) =
            columns.find_map(|(heir, (has, wanted))| match (&has[..], &wanted[..]) {
                ([has], [wanted]) if differ(has, wanted) => {
                    Some((*heir, [has.clone(), wanted.clone()]))
                }
                _ => None,
            })?;
        Some(Disagreement { by_newest, sql, heir, values })
    }
}

/// Numbers may differ in their type, and by the rounding of their arithmetic.
fn differ(one: &str, other: &str) -> bool {
    match [one, other]
        .map(|it| it.trim_matches('\'').parse::<f64>().ok().filter(|it| it.is_finite()))
    {
        [Some(one), Some(other)] => (one - other).abs() > 1e-12 * one.abs(),
        _ => one != other && one != "NULL" && other != "NULL",
    }
}
