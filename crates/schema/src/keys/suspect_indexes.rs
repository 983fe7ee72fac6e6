//! The search indexes in which 0.4.1 or earlier may have left the entries of deleted rows, and the totals that may still count them.
//!
//! Those versions published drops whose [upkeep](super::upkeep) a cascade then skipped. Nothing records whose
//! an entry is, since any client may write an index itself. So no entry is ever taken out here. A home only
//! finds out whether its rows account for all of them.

use super::may_drop;
use super::upkeep::Upkeep;
use crate::effects::Write;
use crate::names::Names;
use crate::sql::{mentions, quote};
use crate::virtual_table::VirtualTable;
use crate::{App, published_under};
use rusqlite::Connection;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{ColumnId, Result, TableId, Version};

/// From this one on, no node skips a dropped table's trigger.
pub const KEEPS_INDEXES_UP: ClusterVersion = ClusterVersion(4);

/// A virtual table that a dropped table's trigger keeps.
#[derive(Clone, Debug)]
pub struct SuspectIndex {
    name: String,
    table: TableId,
    /// The column that the parent's delete sets to NULL, if it doesn't delete the row.
    emptied: Option<ColumnId>,
}

/// An ordinary table that a dropped table's trigger keeps. No server can tell what it should hold.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct SuspectTotal {
    /// The release that dropped the table.
    version: Version,
    dropped: String,
    parent: String,
    table: String,
}

/// Those of a database at one version.
#[derive(Debug, Default)]
pub struct SuspectIndexes {
    /// The last version whose upgrade or clients may have outdated one. It is zero if there are none.
    pub since: Version,
    /// Each with the newest version that still has its table.
    all: Vec<(SuspectIndex, Version)>,
}

impl App {
    pub fn suspect_indexes(&self, stored: Version) -> Result<SuspectIndexes> {
        let mut found = SuspectIndexes::default();
        let Some(oldest_live) = self.stored(stored).map(|it| it.oldest_live) else {
            return Ok(found);
        };
        for release in self.felt_releases(oldest_live, stored) {
            for index in self.suspects_of(release)?.iter() {
                let mut live = self.between(oldest_live, stored);
                if let Some(client) = live.rfind(|it| it.schema.table(index.table).is_some()) {
                    found.all.push((index.clone(), client.version));
                    found.since = found.since.max(release);
                }
            }
        }
        if !found.all.is_empty() {
            // Nor was a later migration kept from cascading, until the update was finalized.
            let later = Vec::from_iter((found.since.0 + 1..=stored.0).map(Version));
            found.since.0 += later.partition_point(|it| self.is_unguarded(*it)) as u32;
        }
        Ok(found)
    }

    /// Those that a live version still reads beside their dropped table.
    pub fn suspect_totals(&self) -> Result<BTreeSet<SuspectTotal>> {
        let releases = self.felt_releases(self.oldest_live(), self.newest());
        let drops = releases.filter(|it| self.may_drop_beside_clients(*it));
        let mut found = BTreeSet::new();
        for version in drops.take_while(|it| self.is_unguarded(*it)) {
            for (upkeep, is_index) in self.upkeep_left_by(version)? {
                let mut live = self.between(self.oldest_live(), self.newest());
                if !is_index && live.any(|it| it.schema.table(upkeep.key.child).is_some()) {
                    let Upkeep { table: dropped, parent, kept: table, .. } = upkeep;
                    found.insert(SuspectTotal { version, dropped, parent, table });
                }
            }
        }
        Ok(found)
    }

    /// Those whose drops a live version may feel. A withdrawal brings a table back for good, beside
    /// what was left meanwhile.
    fn felt_releases(
        &self,
        oldest_live: Version,
        stored: Version,
    ) -> impl Iterator<Item = Version> {
        let withdrawn = self.withdrawn().map(|run| run.start);
        let withdrawn = withdrawn.filter(move |it| self.first() < *it && *it <= oldest_live);
        withdrawn.chain((oldest_live.0 + 1..=stored.0).map(Version))
    }

    fn is_unguarded(&self, release: Version) -> bool {
        let under = self.version(release).map(|it| published_under(&it));
        under.is_some_and(|it| it.is_ok_and(|it| it < KEEPS_INDEXES_UP))
    }

    fn may_drop_beside_clients(&self, release: Version) -> bool {
        self.stored(release)
            .is_some_and(|it| !it.withdraws && it.oldest_live < release && may_drop(it))
    }

    /// Each says whether it keeps a virtual table.
    fn upkeep_left_by(&self, release: Version) -> Result<Vec<(Upkeep, bool)>> {
        let mut found = Vec::new();
        if self.may_drop_beside_clients(release)
            && let Some((last, next)) =
                self.version(Version(release.0 - 1)).zip(self.version(release))
        {
            for upkeep in self.skipped_upkeep([&last, &next])? {
                if !self.is_taken_over(&upkeep, &next.schema)? {
                    let is_index = VirtualTable::named(&next.schema, &upkeep.kept).is_some();
                    found.push((upkeep, is_index));
                }
            }
            crate::sql::effort::end_if_stopped();
        }
        Ok(found)
    }

    fn suspects_of(&self, release: Version) -> Result<Arc<[SuspectIndex]>> {
        if let Some(known) = self.known_suspects().get(&release) {
            return Ok(known.clone());
        }
        let indexes = self.upkeep_left_by(release)?.into_iter().filter(|it| it.1);
        let found = indexes.map(|(upkeep, _)| SuspectIndex {
            emptied: (!upkeep.deletes).then(|| upkeep.key.columns[0]),
            name: upkeep.kept,
            table: upkeep.key.child,
        });
        Ok(self.known_suspects().entry(release).or_insert(found.collect()).clone())
    }
}

impl SuspectIndexes {
    /// The names of those whose entries stand for rows that this client can see.
    pub(crate) fn names_for(&self, client: &Schema) -> Vec<String> {
        let seen = self.all.iter().filter(|it| client.table(it.0.table).is_some());
        BTreeSet::from_iter(seen.map(|it| it.0.name.clone())).into_iter().collect()
    }

    /// Whether one of them has an entry that no row accounts for, or may have. It deletes every row whose
    /// triggers keep one, and looks at what is left. So the caller must throw the database's changes away.
    pub fn have_stale_entries(
        &self,
        connection: &Connection,
        app: &App,
        stored: &AppVersion,
    ) -> rusqlite::Result<bool> {
        let indexes = BTreeSet::from_iter(self.all.iter().map(|it| &it.0.name));
        let indexes = indexes.into_iter().filter_map(|it| VirtualTable::named(&stored.schema, it));
        let indexes = Vec::from_iter(indexes);
        connection.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
        for client in BTreeSet::from_iter(self.all.iter().map(|it| it.1)) {
            let lens = app.past_lens(stored.version, client);
            let lens = lens.map_err(|error| crate::upgrade::unavailable(error.message))?;
            connection.execute_batch("PRAGMA writable_schema = RESET")?;
            lens.fit(connection)?;
            let names = Names::of(&app.version(client).expect("it has a lens").schema);
            for (index, _) in self.all.iter().filter(|it| it.1 == client) {
                // Such a row's entry may have the key that it lost, and would go with the row all the same.
                let Some(column) = index.emptied else { continue };
                let table = quote(&names.table(index.table));
                let column = quote(&names.column(index.table, column));
                if has_row(connection, &format!("main.{table} WHERE {column} IS NULL"))? {
                    return Ok(true);
                }
            }
            let keeping = lens.entries.iter().filter(|it| {
                it.kind == "trigger"
                    && lens.table(&it.table_name).is_some()
                    && Write::firing(&it.sql) == Write::Delete
                    && indexes.iter().any(|index| mentions(&it.sql, index.name))
            });
            for table in BTreeSet::from_iter(keeping.map(|it| &it.table_name)) {
                connection.execute(&format!("DELETE FROM main.{}", quote(table)), [])?;
            }
            connection.execute_batch(crate::upgrade::FLUSH)?;
        }
        indexes.iter().try_fold(false, |found, it| Ok(found || has_entries(connection, it)?))
    }
}

/// It goes by the words too, since a later row may have taken a stale entry's rowid, and gone with it.
fn has_entries(connection: &Connection, index: &VirtualTable) -> rusqlite::Result<bool> {
    for table in index.tables_of_entries() {
        if connection.table_exists(Some("main"), &table)?
            && has_row(connection, &format!("main.{}", quote(&table)))?
        {
            return Ok(true);
        }
    }
    let Some(listing) = index.listing_of_words() else { return Ok(false) };
    let words = format!("temp.{}", quote(&format!("__tw_words_of_{}", index.name)));
    connection.execute(&format!("CREATE VIRTUAL TABLE {words} USING {listing}"), [])?;
    has_row(connection, &words)
}

fn has_row(connection: &Connection, from: &str) -> rusqlite::Result<bool> {
    connection.prepare(&format!("SELECT 1 FROM {from}"))?.exists([])
}
