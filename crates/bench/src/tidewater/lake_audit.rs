//! Checks that the lake has each acknowledged write once, by sums over every table and its history.

use super::Tidewater;
use crate::app::FIRST_VERSION;
use crate::fleet::{Fleet, Totals};
use crate::phases::timed;
use crate::table::{Content, Table};
use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tidewater_model::Timestamp;

/// The updates at the end of a stage share the LSN of their database's last record, from this `_seq` on.
const END_OF_STAGE: i32 = 7 << 28;

/// A query, and the one row that it must give. Several generators' rows of one name add up.
#[derive(Serialize)]
pub struct LakeCheck {
    name: String,
    sql: String,
    sums: Vec<i64>,
}

impl LakeCheck {
    /// `ours` is empty, or a `WHERE` clause that picks the fleet's databases.
    pub fn all(fleet: &Fleet, ours: &str) -> Vec<Self> {
        let (columns, totals, mut checks) = (Totals::SQL, fleet.all_totals(), Vec::new());
        let mut add = |name, sql, sums: &[i64]| checks.push(Self { name, sql, sums: sums.into() });
        for (table, totals) in fleet.rows.tables.iter().zip(&totals) {
            let name = &table.name;
            add(name.clone(), format!("SELECT {columns} FROM {name} {ours}"), &totals.live);
            let mut history = format!("history.{name} {ours}");
            if has_gained_a_default(table, fleet.newest_version()) {
                // An upgrade may show a revision again, but no record shows a row twice.
                let twice =
                    format!("GROUP BY _db, _lsn, id, _seq >= {END_OF_STAGE} HAVING count(*) > 1");
                let sql = format!("SELECT count(*) FROM (SELECT 1 FROM {history} {twice}) t");
                add(format!("doubles in history.{name}"), sql, &[0]);
                history = format!("(SELECT DISTINCT _db, id, revision, updated FROM {history}) t");
            }
            let sql = format!("SELECT {columns} FROM {history}");
            add(format!("history.{name}"), sql, &totals.history);
        }
        if fleet.is_app() {
            let sql = format!("SELECT count(*) FROM activity {ours}");
            add("activity".into(), sql, &[fleet.activity(&totals)]);
        }
        checks
    }
}

impl Tidewater {
    /// Returns how many tables' live rows or histories differ from what was acknowledged.
    pub fn audit_lake(&self, fleet: &Fleet) -> Result<u64> {
        timed("the lake's audit", || self.check_lake(fleet))
    }

    fn check_lake(&self, fleet: &Fleet) -> Result<u64> {
        let checks = LakeCheck::all(fleet, &format!("WHERE _db LIKE '{}-%'", self.layout.prefix));
        let (at, mut wrong) = (json!(Timestamp::now().to_string()), 0);
        for LakeCheck { sql, sums, .. } in checks {
            let answer =
                self.admin.persistently(|admin| admin.query(&self.app, &sql, at.clone()))?;
            let found =
                (0..sums.len()).map(|column| answer["rows"][0][column].as_i64().unwrap_or(0));
            let found: Vec<_> = found.collect();
            if found != sums {
                eprintln!("wrong: {sql} gave {found:?}, and {sums:?} was acknowledged");
                wrong += 1;
            }
        }
        Ok(wrong)
    }
}

/// Whether a release since the load has given the table's rows a new column with a default.
fn has_gained_a_default(table: &Table, newest_version: u32) -> bool {
    let shipped = FIRST_VERSION + 1..=newest_version;
    table.extras.iter().any(|it| it.content == Content::Flag && shipped.contains(&it.since))
}
