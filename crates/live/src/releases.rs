//! Ends a listener's stream at a record that can't be [expressed](tidewater_schema::following) in the
//! tables of its version. One that names no version has the tables of the version before each record.

use crate::{Follower, Transaction};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tidewater_catalog::Sql;
use tidewater_model::changes::Op;
use tidewater_model::follow::{Followed, Recall, reload};
use tidewater_model::record::{Event, Record};
use tidewater_model::schema::{Column, Generated, Schema, Table};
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
        if record.event != Event::Upgrade {
            return Ok(());
        }
        if !transaction.has_version {
            for version in Box::pin(self.versions_before(record, before)).await.map(Version) {
                let (_, schema) = Box::pin(self.schemas_at(version)).await?;
                let what = match untold_change((version, &schema), stored) {
                    None => Box::pin(self.reused_name((version, &schema), stored)).await?,
                    what => what,
                };
                if let Some(what) = what {
                    return Err(reload(format_args!(
                        "the release in record {} {what}",
                        record.lsn
                    )));
                }
            }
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

    /// Finds a name that a release has given out, and that meant something else before an earlier one freed it.
    /// A listener may still have what it was told under that name.
    async fn reused_name(
        &mut self,
        (version, before): (Version, &Schema),
        after: &Schema,
    ) -> Result<Option<String>> {
        let (mut tables, mut columns) = (Vec::new(), Vec::new());
        for table in after.tables.iter().filter(|it| it.is_visible()) {
            tables.extend(before.table_named(&table.name).is_none().then_some(table));
            let Some(old) = before.table(table.id) else { continue };
            let is_new = |it: &&Column| {
                it.generated != Some(Generated::Virtual) && column_named(old, &it.name).is_none()
            };
            columns.extend(table.columns.iter().filter(is_new).map(|column| (table, column)));
        }
        if tables.is_empty() && columns.is_empty() {
            return Ok(None);
        }
        for earlier in (1..version.0).rev().map(Version) {
            let (_, schema) = self.schemas_at(earlier).await?;
            let had_table =
                |new: &&&Table| schema.table_named(&new.name).is_some_and(|it| it.id != new.id);
            if let Some(table) = tables.iter().find(had_table) {
                return Ok(Some(format!("gave the name {} to another table", table.name)));
            }
            let had_column = |(table, new): &&(&Table, &Column)| {
                let namesake = schema.table(table.id).and_then(|it| column_named(it, &new.name));
                namesake.is_some_and(|it| it.id != new.id)
            };
            if let Some((table, column)) = columns.iter().find(had_column) {
                return Ok(Some(changed_column(table, column)));
            }
        }
        Ok(None)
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

/// What a release did to the tables of the version before, if that leaves a listener with wrong rows.
/// A plain rename or a new column leaves it none, as on an app's stream.
fn untold_change((version, before): (Version, &Schema), after: &Schema) -> Option<String> {
    // Only a withdrawal gives a version what an earlier one had dropped.
    let is_back = |it: &Column| it.added_in <= version;
    let of_table = |old: &Table| {
        let name = &old.name;
        let Some(new) = after.table(old.id) else { return Some(format!("dropped {name}")) };
        if after.table_named(name).is_some_and(|it| it.id != old.id) {
            return Some(format!("gave the name {name} to another table"));
        }
        if !tells_row(old, new, Op::Delete)
            || old.primary_key.is_empty() != new.primary_key.is_empty()
        {
            return Some(format!("gave {name} another primary key"));
        }
        let is_untold = |column: &&Column| {
            column_named(old, &column.name).is_some_and(|it| it.id != column.id)
                || (is_back(column) && old.columns.iter().all(|it| it.id != column.id))
        };
        let mut sent = new.columns.iter().filter(|it| it.generated != Some(Generated::Virtual));
        Some(changed_column(old, sent.find(is_untold)?))
    };
    let mut added = after.tables.iter().filter(|it| before.table(it.id).is_none());
    before.tables.iter().filter(|it| it.is_visible()).find_map(of_table).or_else(|| {
        let back = added.find(|it| it.is_visible() && it.columns.iter().any(is_back))?;
        Some(format!("brought back {}", back.name))
    })
}

fn column_named<'a>(table: &'a Table, name: &str) -> Option<&'a Column> {
    table.columns.iter().find(|it| it.name.eq_ignore_ascii_case(name))
}

fn changed_column(table: &Table, column: &Column) -> String {
    format!("changed what the rows of {} have under {}", table.name, column.name)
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
