//! Ends the stream of a version's listener at a record that can't be
//! [expressed](tidewater_schema::following) in that version's tables.

use crate::{Follower, Transaction};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tidewater_catalog::Sql;
use tidewater_model::changes::Op;
use tidewater_model::follow::{Followed, Recall, reload};
use tidewater_model::record::{Event, Record};
use tidewater_model::schema::Schema;
use tidewater_model::updates::Since;
use tidewater_model::{Lsn, Result, Version};
use tidewater_schema::following::tells_row;
use tokio::time::timeout;

/// How long the record before an upgrade is waited for. Listeners go on while the lake is away.
const LOOK_BACK_TIME: Duration = Duration::from_secs(3);

impl Follower {
    /// `before` is the version of the record before, if that is known.
    pub(crate) async fn check_release(
        &mut self,
        transaction: &Transaction,
        before: Option<Version>,
    ) -> Result<()> {
        let (record, stored) = (transaction.record(), &transaction.stored_schema);
        if !Arc::ptr_eq(&transaction.schema, stored) {
            check_keys(transaction, (record.version, stored), |_| true)?;
        }
        if !transaction.has_version || record.event != Event::Upgrade {
            return Ok(());
        }
        // The rows that an upgrade found had the keys and tables of the version before.
        let is_of_older_row = |op| op != Op::Insert;
        if !record.changes.iter().any(|it| is_of_older_row(it.op))
            && stored.tables.iter().all(|it| transaction.earlier_shadow(it).is_none())
        {
            return Ok(());
        }
        for version in Box::pin(self.versions_before(record, before)).await.map(Version) {
            let (_, schema) = Box::pin(self.schemas_at(version)).await?;
            check_keys(transaction, (version, &schema), is_of_older_row)?;
            if let Some(table) = transaction.remade(&schema).find(|it| it.is_visible()) {
                return Err(reload(format_args!(
                    "record {} made {} again",
                    record.lsn, table.name
                )));
            }
        }
        Ok(())
    }

    /// Those that the database may have had before an upgrade.
    async fn versions_before(&self, upgrade: &Record, mut known: Option<Version>) -> Range<u32> {
        if known.is_none() {
            let read = self.version_at(Lsn(upgrade.lsn.0.max(2) - 1));
            known = timeout(LOOK_BACK_TIME, read).await.ok().flatten();
        }
        known.map_or(1..upgrade.version.0, |it| it.0.max(1)..it.0 + 1)
    }

    async fn version_at(&self, lsn: Lsn) -> Option<Version> {
        let (live, name) = (&self.live, &self.wanted.name);
        if let Ok(page) = live.page(name, &self.home, Lsn(lsn.0 - 1)).await {
            return page.place_after(Lsn(lsn.0 - 1)).map(|place| page.records[place].version);
        }
        // The state that a record left outlasts the record.
        let sql = Sql::new("SELECT in_force FROM cluster_version");
        let in_force = live.0.router.catalog().read(sql, |row| row.get()).await.ok()?.pop()?;
        match live.recall(name, Recall::Stand(Since::new(in_force, (self.db(), lsn))?)).await {
            Ok(Followed::Standing(standing)) => Some(standing.version),
            _ => None,
        }
    }
}

fn check_keys(
    transaction: &Transaction,
    (version, schema): (Version, &Schema),
    is_made_under_it: fn(Op) -> bool,
) -> Result<()> {
    for change in transaction.told().filter(|it| it.table.is_visible() && is_made_under_it(it.op)) {
        if schema.table(change.table.id).is_some_and(|it| !tells_row(change.table, it, change.op)) {
            let (table, lsn) = (&change.table.name, transaction.record().lsn);
            return Err(reload(format_args!(
                "record {lsn} changed {table}, which has another primary key in version {version}"
            )));
        }
    }
    Ok(())
}
