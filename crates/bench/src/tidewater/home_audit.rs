//! Checks that each database's home has what was acknowledged, row by row.

use super::{AUDITS_AT_ONCE, Edges, Tidewater};
use crate::fleet::{Answer, Fleet};
use crate::hrana;
use crate::phases::timed;
use crate::rows::Cell;
use crate::table::Table;
use anyhow::{Context, Result};
use futures::future::try_join_all;

const TABLES_PER_AUDIT: usize = 8;

impl Tidewater {
    /// Returns how many rows differ from what was acknowledged.
    pub fn audit_homes(&self, fleet: &Fleet, threads: usize) -> Result<u64> {
        timed("the homes' audit", || self.read_homes(fleet, threads, false))
    }

    /// Goes on from what earlier runs with this seed have left. Returns how many rows they can't have.
    pub fn adopt_homes(&self, fleet: &Fleet, threads: usize) -> Result<u64> {
        let last = format!("/v1/databases/{}-{}", self.layout.prefix, fleet.databases() - 1);
        let found = self.admin.patiently(|admin| admin.get(&last));
        found.context("--loaded needs the --seed, --databases and --rows of an earlier run")?;
        self.read_homes(fleet, threads, true)
    }

    /// Most of a small workspace's tables are empty, so it counts all of them first.
    fn read_homes(&self, fleet: &Fleet, threads: usize, adopts: bool) -> Result<u64> {
        let changed_rows = Vec::from_iter(fleet.rows.tables.iter().map(changed_rows));
        let count = |table: &Table| format!("(SELECT count(*) FROM {})", table.name);
        let counts = Vec::from_iter(fleet.rows.tables.iter().map(count)).join(", ");
        let count_all = hrana::encode([(&*format!("SELECT {counts}"), Vec::new())]);
        let audit_tables = async |edges: &Edges, db, tables: &[(usize, i64)]| {
            let statements = tables.iter().map(|&(table, _)| {
                (&*changed_rows[table], vec![Cell::Integer(fleet.preloaded(db, table).into())])
            });
            let audit_table = |(&(table, count), changed): (&(usize, i64), Answer<'_>)| {
                if adopts {
                    fleet.adopt(db, table, &changed.rows);
                }
                fleet.audit(db, table, &changed.rows, count)
            };
            let audit = |all: Vec<Answer<'_>>| tables.iter().zip(all).map(audit_table).sum::<u64>();
            edges.insist(db, &hrana::encode(statements), audit).await
        };
        self.for_each_database(fleet, (threads, AUDITS_AT_ONCE), async |edges, db| {
            let counts = edges.insist(db, &count_all, |all| numbers(&all[0].rows[0])).await?;
            let (empty, filled): (Vec<_>, Vec<_>) =
                (0..changed_rows.len()).map(|it| (it, counts[it])).partition(|it| it.1 == 0);
            // All at once, since a database that has been moved away is a long round trip off.
            let audits = filled.chunks(TABLES_PER_AUDIT).map(|it| audit_tables(edges, db, it));
            let missing = empty.iter().map(|&(table, count)| fleet.audit(db, table, &[], count));
            Ok(try_join_all(audits).await?.into_iter().chain(missing).sum())
        })
    }
}

/// Selects those that differ from a preload of so many rows as its parameter says.
fn changed_rows(table: &Table) -> String {
    let (name, order) = (&table.name, table.order());
    let columns = table.written_columns().collect::<Vec<_>>().join(", ");
    format!("SELECT {columns} FROM {name} WHERE revision <> 1 OR {order} >= ?1 ORDER BY {order}")
}

/// Anything else gives a count that no table has.
fn numbers(row: &[Cell<'_>]) -> Vec<i64> {
    row.iter().map(|cell| if let Cell::Integer(number) = cell { *number } else { -1 }).collect()
}
